//! Plain STREAM, with senders and receivers that are not Tallow nodes.
//!
//! They know nothing of bundles or tallies, so each packet stands alone and meets the minimum by itself. It counts
//! if its Fulfill comes back, or if the receiver's total shows that it arrived.

mod change;
mod crumb;
mod doubt;
mod exact;
mod fair;
mod grain;
mod incoming;
mod misses;
mod offers;
mod packets;
mod receiver;
mod sender;

pub(super) use self::doubt::Connections;
pub(super) use self::exact::Sample;
pub(super) use self::grain::Grain;
pub(super) use self::misses::Misses;
pub use self::receiver::Invitations;
pub use crate::types::payee::StreamDetails;
