//! What is journalled of a packet with money that an ILP client is given.

use tallow_journal::EntryKey;
use tallow_money::{Amount, Method, Name};
use tallow_wire::WallTime;

use super::LaneId;
use crate::frame::BundleId;
use crate::prices::Fill;

#[derive(Clone, Debug)]
pub(crate) struct Handed {
    pub account: Name,
    pub method: Method,
    pub amount: Amount,
    pub condition: [u8; 32],
    pub destination: String,
    pub expires: WallTime,
    /// Its sender asks the receiver about it, and pays for it afterwards if it arrived.
    pub is_once: bool,
    pub fate: Fate,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every packet is open, and only for a moment")]
pub(crate) enum Fate {
    /// In flight. A Fulfill takes this much from its source.
    Open { source: Source, taken: Amount, fill: Option<Fill> },
    /// The client says that it did not take it.
    Rejected,
    /// No answer came in time, or none that says whether it was taken. What is owed is in its [`super::Unpaid`].
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    Peer { lane: LaneId, id: BundleId },
    Client { account: Name, method: Method },
    Payment { account: Name, method: Method, key: EntryKey, number: u32 },
}
