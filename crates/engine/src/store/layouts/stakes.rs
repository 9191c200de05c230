use super::*;
use crate::prices::Fill;
use crate::store::{ClientPacket, Listed, Pair, PairCounters, Stake};

layout!(
    struct Stake {
        taken: Total,
        given: Total,
    }
);
layout!(
    struct PairCounters {
        ceiling: Stake,
        forgotten: Stake,
        doubt: Stake,
        blamed: Total,
    }
);
layout!(
    struct Listed {
        pair: Pair,
        stake: Stake,
        repeats_until: WallTime,
    }
);
layout!(
    struct ClientPacket {
        account: Name,
        method: Method,
        taken: Amount,
        fill: Option<Fill>,
        lane: LaneId,
        question: Vec<u8>,
    }
);
layout!(enum StakeRecord {
    0 => Pair(pair: Pair, counters: PairCounters),
    1 => Listed(id: BundleId, listed: Option<Listed>),
    2 => Judged(lane: LaneId, lost: Total),
    3 => Rate(from: Method, to: LaneId, swap: Stake, until: WallTime),
    4 => Client(id: BundleId, packet: Option<ClientPacket>),
    5 => Feared(lane: LaneId, lost: Total),
});
