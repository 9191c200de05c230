//! The places at which the clock was set back. Between two of them, rows lie in the order of their times.
//!
//! A clock that was wrong for a while also leapt forward at least as far: before the step if it was ahead, and after it
//! if it was behind. A quiet time looks like a leap too, so the one is believed that has it wrong for less time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::WallTime;

/// A smaller step misplaces next to nothing.
const LEAST_STEP_MS: u64 = 1_000;
/// Beyond this the smallest is forgotten. The first release dated rows by their beginnings, which looks like many.
const MAX_STEPS: usize = 64;
/// Any quiet night explains a shorter step. A leap is proof only if the step ends within one such part of its length
/// from where the leap began.
const CLOSE_MATCH: u32 = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Steps {
    steps: Vec<Step>,
    /// Since the last step.
    latest: WallTime,
    /// Each is longer than all that came after it.
    leaps: Vec<Leap>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Step {
    place: u64,
    from: WallTime,
    to: WallTime,
    /// A leap that ends before this shows that the rows after the step were the wrong ones.
    undone_by: WallTime,
    is_undone: bool,
    /// Where the leap ended that put the clock ahead, unless the step is undone.
    ahead_from: Option<WallTime>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Leap {
    from: WallTime,
    to: WallTime,
}

impl Leap {
    fn length(&self) -> Duration {
        self.to.since(self.from)
    }
}

impl Step {
    fn is_undone_after(&self, leap: Leap) -> bool {
        self.is_undone
            || (leap.length() >= self.from.since(self.to) && (self.from..self.undone_by).contains(&leap.to))
    }
}

/// Rows between two steps, and the first and last of their times.
pub struct Span {
    pub start: u64,
    pub end: u64,
    pub earliest: WallTime,
    pub latest: WallTime,
    /// Its rows from before this were written on a clock that was behind.
    pub right_from: WallTime,
    /// Those from this on were written on one that was ahead.
    pub right_until: WallTime,
}

impl Steps {
    pub fn note_row(&mut self, place: u64, at: WallTime) {
        if self.latest.0.saturating_sub(at.0) < LEAST_STEP_MS {
            if at.0.saturating_sub(self.latest.0) >= LEAST_STEP_MS && place > 0 {
                self.note_leap(Leap { from: self.latest, to: at });
            }
            self.latest = self.latest.max(at);
            return;
        }
        let from = std::mem::replace(&mut self.latest, at);
        let before = self.leaps.iter().rfind(|leap| leap.length() >= from.since(at));
        let ahead_for = before.map_or(from.since(at), |leap| at.since(leap.from));
        let is_close = ahead_for <= from.since(at) / CLOSE_MATCH;
        let (undone_by, ahead_from) = (from + ahead_for, before.filter(|_| is_close).map(|leap| leap.to));
        self.steps.push(Step { place, from, to: at, undone_by, is_undone: false, ahead_from });
        if self.steps.len() > MAX_STEPS {
            let size = |index: &usize| self.steps[*index].from.since(self.steps[*index].to);
            self.steps.remove((0..self.steps.len()).min_by_key(size).expect("there are steps"));
        }
    }

    fn note_leap(&mut self, leap: Leap) {
        self.steps.iter_mut().for_each(|step| step.is_undone = step.is_undone_after(leap));
        self.leaps.retain(|earlier| earlier.length() > leap.length());
        self.leaps.truncate(MAX_STEPS - 1);
        self.leaps.push(leap);
    }

    /// They adjoin, from the first row to `end`.
    pub fn spans(&self, end: u64, now: WallTime) -> Vec<Span> {
        let (earliest, future) = (WallTime(0), WallTime(now.0 + 1));
        let whole =
            Span { start: 0, end, earliest, latest: self.latest, right_from: earliest, right_until: future };
        let mut spans = vec![whole];
        for step in &self.steps {
            let last = spans.last_mut().expect("it began with one");
            let mut next = Span { start: step.place, earliest: step.to, ..*last };
            (last.end, last.latest) = (step.place, step.from);
            if step.is_undone_after(Leap { from: self.latest, to: now }) {
                next.right_from = next.right_from.max(step.from);
            } else if let Some(ahead_from) = step.ahead_from {
                spans.iter_mut().for_each(|span| span.right_until = span.right_until.min(ahead_from));
            }
            spans.push(next);
        }
        spans
    }
}
