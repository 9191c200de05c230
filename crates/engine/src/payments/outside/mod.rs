//! Plain STREAM, with senders and receivers that are not Tallow nodes.
//!
//! They know nothing of bundles or tallies, so each packet stands alone: it meets the minimum by itself, and
//! counts if and only if its Fulfill comes back.

mod receiver;
mod sender;

pub use self::receiver::Invitations;
pub(crate) use self::receiver::is_invited;
pub use crate::payee::StreamDetails;
