use super::*;
use crate::store::{ExitCount, Repeat, Seam, Search};

layout!(
    struct Restore {
        epoch: u64,
        finished_at: Option<WallTime>,
    }
);
layout!(
    struct Seam {
        at: WallTime,
        last_trade: u64,
    }
);
layout!(enum Repeat { 0 => No, 1 => Maybe, 2 => Completed, 11 => Stated, 23 => Awaited, 24 => Resumed, 25 => Undecided, 26 => Tried });
layout!(
    struct ExitCount {
        last: Option<u32>,
        search: Option<Search>,
    }
);
layout!(
    struct Search {
        found: u32,
        shown: u32,
        is_counted: bool,
        ended_at: Option<WallTime>,
    }
);
