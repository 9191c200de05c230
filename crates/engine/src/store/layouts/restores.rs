use super::*;
use crate::store::{BackupNews, Leap, Repeat};

layout!(
    struct Restore {
        epoch: u64,
        is_from_backup: bool,
        may_lack_exits: bool,
        finished_at: Option<WallTime>,
    }
);
layout!(enum Repeat { 0 => No, 1 => Maybe, 2 => Completed, 11 => Stated });
layout!(enum Leap { 0 => Never, 1 => Untold, 2 => Told });
layout!(
    struct BackupNews {
        store: Option<u32>,
        leap: Leap,
    }
);
