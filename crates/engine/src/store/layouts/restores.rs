use super::*;
use crate::store::Repeat;

layout!(
    struct Restore {
        epoch: u64,
        is_from_backup: bool,
        finished_at: Option<WallTime>,
    }
);
layout!(enum Repeat { 0 => No, 1 => Maybe, 2 => Completed });
