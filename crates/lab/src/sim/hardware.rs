//! The speeds of the simulated machines.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use tallow_journal::{Eager, Sizes};

use super::cpu::Costs;

/// How fast the simulated machines are when nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// One way, and up to as much again.
    pub delay: Duration,
    /// What a line between two honest nodes carries each way. By default there is no limit.
    pub line_kbit: Option<NonZeroU32>,
    /// A write and its sync, and up to as much again.
    pub sync: Duration,
    pub costs: Costs,
    /// All processes share them. By default there are 32, or more for a network that would need several machines.
    pub cores: Option<NonZeroUsize>,
    /// The least time from one of a process's rounds to the next, whatever its pacing says.
    pub round: Duration,
    /// What each frame costs a node on top of `costs`, so that a small network can be overloaded.
    pub frame: Duration,
    /// A process tries to commit after every frame, as a real one does now and then in a long round.
    pub commits_early: bool,
    pub sizes: Sizes,
    pub eager: Eager,
}

impl Default for Hardware {
    fn default() -> Self {
        let micros = Duration::from_micros;
        Self {
            delay: micros(200),
            line_kbit: None,
            sync: micros(500),
            costs: Costs::MEASURED,
            cores: None,
            round: Duration::ZERO,
            frame: Duration::ZERO,
            commits_early: false,
            sizes: Sizes::SMALL,
            eager: Eager::default(),
        }
    }
}

impl Hardware {
    /// Work is free and rounds are a millisecond apart, so that a test can count on when things happen.
    pub fn steady() -> Self {
        Self { costs: Costs::default(), round: Duration::from_millis(1), ..Self::default() }
    }

    /// 300 nodes get 32 cores, and 3,000 get 256, as in drills.
    pub fn cores_for(&self, processes: usize) -> usize {
        self.cores.map_or((processes / 16).next_power_of_two().max(32), usize::from)
    }
}
