//! Lets the threads that most payments wait for go before their neighbours: a mirror's, and a busy node's.
//!
//! They use more CPU than the rest, so a fair scheduler keeps them waiting longest. A priority that the operator has
//! set stays, and a process that may not raise its own carries on without. See `journal/gateways.md`.

use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};
use rustix::time::{ClockId, clock_gettime};

const MIRROR_NICE: i32 = -10;
const BUSY_NICE: i32 = -5;
/// The shares of a core at which a thread becomes busy, and stops being so.
const BUSY: f64 = 0.25;
const QUIET: f64 = 0.15;
/// A reading waits for both of these, so that most rounds read no clock.
const SAMPLE: Duration = Duration::from_millis(500);
const SAMPLE_ROUNDS: u32 = 32;

/// For this thread and those that it starts.
pub fn raise_for_mirror() {
    if getpriority_process(None) == Ok(0)
        && let Err(error) = setpriority_process(None, MIRROR_NICE)
    {
        tracing::info!(%error, "running at the usual priority: on a crowded machine, allow a nice value of {MIRROR_NICE}");
    }
}

/// The calling thread's priority, which follows its load.
pub struct Priority {
    rounds: u32,
    read: (Instant, Duration),
    is_busy: bool,
}

impl Priority {
    pub fn new() -> Self {
        Self { rounds: 0, read: (Instant::now(), cpu_time()), is_busy: false }
    }

    pub fn end_round(&mut self) {
        self.rounds = (self.rounds + 1) % SAMPLE_ROUNDS;
        if self.rounds > 0 || self.read.0.elapsed() < SAMPLE {
            return;
        }
        let (since, used) = std::mem::replace(&mut self.read, (Instant::now(), cpu_time()));
        let share = (self.read.1 - used).div_duration_f64(self.read.0 - since);
        let is_busy = share > if self.is_busy { QUIET } else { BUSY };
        let nice = |is_busy| if is_busy { BUSY_NICE } else { 0 };
        if is_busy != self.is_busy && getpriority_process(None) == Ok(nice(self.is_busy)) {
            setpriority_process(None, nice(is_busy)).ok();
        }
        self.is_busy = is_busy;
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
