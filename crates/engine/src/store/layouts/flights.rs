use super::*;
use crate::prices::Fill;
use crate::store::{Claim, Departure, Pair, Source};

layout!(
    struct Pair {
        from: LaneId,
        to: LaneId,
    }
);
layout!(
    struct Departure {
        source: Source,
        lane: LaneId,
        taken: Amount,
        given: Amount,
        fill: Option<Fill>,
        parts: usize,
        weight: usize,
        conditions: u128,
        life_ms: u32,
        is_packet: bool,
        question: Option<Vec<u8>>,
    }
);
layout!(
    struct Claim {
        covered: Total,
        lost: Total,
        unanswered: Total,
        advanced: Option<(NodeId, Total)>,
    }
);
layout!(enum FlightRecord {
    0 => Left(id: BundleId, departure: Departure),
    1 => Overdue(id: BundleId),
    2 => Ended(id: BundleId),
    8 => Due(id: BundleId, lane: LaneId, given: Amount),
    9 => Answered(id: BundleId, is_owed: bool),
    3 => Blamed(pair: Pair, taken: Total),
    4 => Lost(account: Name, method: Method, taken: Total),
    5 => Claim(payment: EntryKey, account: Name, method: Method, claim: Claim),
    16 => Overtaken(id: BundleId, receiver: NodeId),
    17 => TakesBoth(receiver: NodeId),
    18 => TakenTwice(asset: Name, lost: Total),
    173 => OldDoubtEnded(pair: Pair),
    235 => Unanswered(account: Name, method: Method, taken: Total),
});
