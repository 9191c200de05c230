//! Plain STREAM, with senders and receivers that are not Tallow nodes.
//!
//! They know nothing of bundles or tallies, so each packet stands alone: it meets the minimum by itself, and
//! counts if and only if its Fulfill comes back.

mod receiver;
mod sender;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::receiver::Invitations;
pub(crate) use self::receiver::is_invited;
pub(super) use self::sender::Outside;

/// What a STREAM sender needs from its receiver. SPSP carries it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamDetails {
    pub destination: String,
    pub secret: [u8; 32],
}

impl fmt::Debug for StreamDetails {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("StreamDetails").field("destination", &self.destination).finish_non_exhaustive()
    }
}
