//! What is stored of the bundles with money that have left on lanes, and of what they have cost.

use tallow_journal::{Context, EntryKey, Position, Urgency};
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::NodeId;

use super::{LaneId, Record, Source};
use crate::frame::BundleId;
use crate::prices::Fill;

/// The lane that bundles come in on, and the lane that they leave on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pair {
    pub from: LaneId,
    pub to: LaneId,
}

/// All that a later run needs to count a bundle's answer. Its packets are not stored.
#[derive(Clone, Debug)]
pub(crate) struct Departure {
    pub source: Source,
    pub lane: LaneId,
    pub taken: Amount,
    pub given: Amount,
    pub fill: Option<Fill>,
    pub parts: usize,
    pub weight: usize,
    /// The fingerprint of its conditions.
    pub conditions: u128,
    pub life_ms: u32,
    /// A customer's ILP packet, of which only the next hop can say whether it arrived.
    pub is_packet: bool,
    /// For a peer that has no `Open`: the Prepare that asks for its answer.
    pub question: Option<Vec<u8>>,
}

/// What is left of one payment's bundles that had no answer in time, in the method that it pays from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Claim {
    /// What the account has paid for its overdue and unanswered flights, on the receiver's word or the operator's.
    pub covered: Total,
    /// What was fulfilled too late, and the account has not paid for.
    pub lost: Total,
    /// What the next hop never answered, and the hub showed it to have taken. It may not have arrived.
    pub unanswered: Total,
    /// The receiver, and what the node has paid for overtaken flights that it fulfilled.
    pub advanced: Option<(NodeId, Total)>,
}

/// Flights go by their outgoing ids. One that is counted ends in its [`Record::Fulfilled`].
#[derive(Debug)]
pub(crate) enum FlightRecord {
    Left(BundleId, Departure),
    Overdue(BundleId),
    Ended(BundleId),
    /// In a checkpoint: a flight that [`Record::Proved`] has left due.
    Due(BundleId, LaneId, Amount),
    /// The next hop has answered a due flight, and whether with a Fulfill.
    Answered(BundleId, bool),
    /// What the pair's lost flights would have earned, less write-offs.
    Blamed(Pair, Total),
    /// What version 3 had in doubt for the pair has been judged.
    OldDoubtEnded(Pair),
    /// What an account's lost flights have cost, until the operator settles it.
    Lost(Name, Method, Total),
    /// The part of that which no Fulfill has shown to have arrived.
    Unanswered(Name, Method, Total),
    Claim(EntryKey, Name, Method, Claim),
    /// Its payment, which is to this node, no longer waits for it.
    Overtaken(BundleId, NodeId),
    /// This receiver has fulfilled both copies of a piece.
    TakesBoth(NodeId),
    /// All that receivers have so taken in an asset.
    TakenTwice(Name, Total),
}

impl FlightRecord {
    pub fn append(self, cx: &mut Context<'_>) -> Position {
        Record::Flight(self).append(cx, Urgency::Now)
    }
}
