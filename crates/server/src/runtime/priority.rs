//! Lets a mirror go before the processes whose commits wait for it.
//!
//! A mirror uses more CPU than most of its neighbours, so a fair scheduler keeps it waiting behind them, and every commit
//! with it. See `journal/gateways.md`.

use rustix::process::{getpriority_process, setpriority_process};

const NICE: i32 = -10;

/// For this thread and those that it starts. A priority that the operator has set stays.
pub fn raise() {
    if getpriority_process(None) == Ok(0)
        && let Err(error) = setpriority_process(None, NICE)
    {
        tracing::info!(%error, "running at the usual priority: on a crowded machine, allow a nice value of {NICE}");
    }
}
