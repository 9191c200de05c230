//! What version 3 stored of bundles that it had sent on for others. Checkpoints carry its doubts until they are judged.

use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::WallTime;

use super::{LaneId, Pair};
use crate::frame::BundleId;
use crate::prices::Fill;

/// What relayed bundles are worth on each lane of their pair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stake {
    pub taken: Total,
    pub given: Total,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PairCounters {
    /// At least what is in flight without being listed.
    pub ceiling: Stake,
    /// The ceilings of earlier runs, until they are judged.
    pub forgotten: Stake,
    /// Bundles in doubt that are no longer listed one by one.
    pub doubt: Stake,
    pub blamed: Total,
}

/// A bundle that has a record of its own.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Listed {
    pub pair: Pair,
    pub stake: Stake,
    /// Until then the next hop would give a repeat the answer of the first copy.
    pub repeats_until: WallTime,
}

/// A packet with money from an account's ILP client, which has left on a lane and has had no answer.
#[derive(Clone, Debug)]
pub(crate) struct ClientPacket {
    pub account: Name,
    pub method: Method,
    pub taken: Amount,
    pub fill: Option<Fill>,
    pub lane: LaneId,
    /// A Prepare that only asks for its answer.
    pub question: Vec<u8>,
}

#[derive(Debug)]
pub(crate) enum StakeRecord {
    Pair(Pair, PairCounters),
    /// By its outgoing id.
    Listed(BundleId, Option<Listed>),
    /// How much of all that this lane has ever lost has been judged.
    Judged(LaneId, Total),
    /// The swap from this method onto this lane that has had the best rate, of those that can be sent again until then.
    Rate(Method, LaneId, Stake, WallTime),
    /// By its outgoing id.
    Client(BundleId, Option<ClientPacket>),
    /// All that this lane may have ever lost, until its peer has said.
    Feared(LaneId, Total),
}
