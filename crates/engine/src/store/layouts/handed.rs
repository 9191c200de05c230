use super::*;
use crate::business::Id;
use crate::prices::Fill;
use crate::store::{Fate, Source, Unpaid};

layout!(
    struct Handed {
        account: Name,
        method: Method,
        amount: Amount,
        condition: [u8; 32],
        destination: String,
        expires: WallTime,
        is_once: bool,
        fate: Fate,
    }
);
layout!(enum Fate { 0 => Open { source: Source, taken: Amount, fill: Option<Fill> }, 1 => Rejected, 2 => Unknown });
layout!(enum Source {
    0 => Peer { lane: LaneId, id: BundleId },
    1 => Client { account: Name, method: Method },
    2 => Payment { account: Name, method: Method, key: EntryKey, number: u32 },
});
layout!(
    struct Unpaid {
        id: Id,
        account: Name,
        method: Method,
        amount: Amount,
        due: Amount,
        advanced: Amount,
        condition: [u8; 32],
        destination: String,
        expires: WallTime,
        // Version 3 had an option here, which has the bytes of a list of at most one.
        outages: Vec<(Party, Amount)>,
        is_rejected: bool,
        older: Option<Id>,
        newer: Option<Id>,
    }
);
layout!(
    struct UnpaidList {
        oldest: Option<Id>,
        newest: Option<Id>,
        count: usize,
    }
);
