use super::*;
use crate::store::{BackupNews, Repeat};

layout!(
    struct Restore {
        epoch: u64,
        is_from_backup: bool,
        may_lack_exits: bool,
        finished_at: Option<WallTime>,
    }
);
layout!(enum Repeat { 0 => No, 1 => Maybe, 2 => Completed, 11 => Stated });
layout!(enum BackupNews { 0 => Never, 1 => On, 2 => Off, 3 => OffAndTold });
