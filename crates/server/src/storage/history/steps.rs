//! The places at which the clock was set back. Between two of them, rows lie in the order of their times.

use serde::{Deserialize, Serialize};
use tallow_wire::WallTime;

/// A smaller step misplaces next to nothing.
const LEAST_STEP_MS: u64 = 1_000;
/// Beyond this the smallest is forgotten. The first release dated rows by their beginnings, which looks like many.
const MAX_STEPS: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Steps {
    steps: Vec<Step>,
    /// Since the last step.
    latest: WallTime,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Step {
    place: u64,
    from: WallTime,
    to: WallTime,
}

/// Rows between two steps, and the first and last of their times.
pub struct Span {
    pub start: u64,
    pub end: u64,
    pub earliest: WallTime,
    pub latest: WallTime,
}

impl Steps {
    pub fn note_row(&mut self, place: u64, at: WallTime) {
        if self.latest.0.saturating_sub(at.0) < LEAST_STEP_MS {
            self.latest = self.latest.max(at);
            return;
        }
        self.steps.push(Step { place, from: std::mem::replace(&mut self.latest, at), to: at });
        if self.steps.len() > MAX_STEPS {
            let size = |index: &usize| self.steps[*index].from.since(self.steps[*index].to);
            self.steps.remove((0..self.steps.len()).min_by_key(size).expect("there are steps"));
        }
    }

    /// They adjoin, from the first row to `end`.
    pub fn spans(&self, end: u64) -> Vec<Span> {
        let starts = [(0, WallTime(0))].into_iter().chain(self.steps.iter().map(|it| (it.place, it.to)));
        let ends = self.steps.iter().map(|it| (it.place, it.from)).chain([(end, self.latest)]);
        starts
            .zip(ends)
            .map(|((start, earliest), (end, latest))| Span { start, end, earliest, latest })
            .collect()
    }
}
