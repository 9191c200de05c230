//! A drilled process's faults, on the run's clock.

use std::sync::Arc;
use std::time::Duration;

use tallow_lab::plan::{Condition, Episode};

use super::notes::Notes;
use crate::mesh::RunClock;

/// How often a process that has faults to come looks for the run's start.
const LOOK_FOR_START: Duration = Duration::from_millis(250);
/// How far a process's idea of the run's time may be from its launcher's.
const CLOCK_ERROR: Duration = Duration::from_millis(100);

/// What is wrong with this process, and when that changes.
pub struct Cues {
    pub episodes: Vec<Episode>,
    notes: Notes,
    clock: RunClock,
}

impl Cues {
    pub fn new(episodes: Vec<Episode>, notes: Notes) -> Self {
        Self { episodes, notes, clock: RunClock::default() }
    }

    pub fn condition(&self) -> Condition {
        Condition::at(&self.episodes, self.now())
    }

    pub fn until_change(&self) -> Option<Duration> {
        let now = self.now();
        let next = Episode::next_edge(&self.episodes, now)?;
        Some(if self.clock.is_set() { next - now } else { LOOK_FOR_START })
    }

    /// A process with no fault of its own is killed only after the traffic, when the drill is over.
    pub fn may_be_killed(self: Arc<Self>, traffic_ends: Duration) -> impl Fn() -> bool {
        move || !self.episodes.is_empty() || self.run_time() + CLOCK_ERROR >= traffic_ends
    }

    /// Only faults depend on it, so a process that has none does not look.
    pub fn now(&self) -> Duration {
        if self.episodes.is_empty() { Duration::ZERO } else { self.run_time() }
    }

    fn run_time(&self) -> Duration {
        if !self.clock.is_set()
            && let Some(start) = self.notes.start()
        {
            self.clock.start_at(start);
        }
        self.clock.now()
    }
}
