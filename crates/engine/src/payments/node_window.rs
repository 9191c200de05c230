//! A congestion window for the whole node, while its machine is short of cores.
//!
//! Hops refuse bundles once their commits are [`MAX_LAG`] late, and that wastes all the work done before. Processes that
//! share cores all see their commits slow down together, so each sender takes on less just before that point.

use std::time::Duration;

use tallow_journal::{Context, Position};
use tallow_wire::Time;

use super::corridor::MAX_PAUSE;
use crate::switch::MAX_LAG;

/// A commit that takes longer is late. A payment waits for two at each hop.
const TARGET: Duration = Duration::from_micros(MAX_LAG.as_micros() as u64 * 9 / 16);
/// The same while the window is turning payments away. With less margin, an overload swings in and out of refusals
/// at the hops.
const TARGET_WHEN_FULL: Duration = MAX_LAG.checked_div(2).unwrap();
/// What is left of the window after each [`MAX_LAG`] of late commits.
const KEPT: f32 = 0.9;
const MIN_SIZE: f32 = 2.0;

#[derive(Debug, Default)]
pub(super) struct NodeWindow {
    /// Payments that have a place in their corridors.
    pub under_way: u32,
    /// The process waits for a core. Otherwise a late commit is the disk's doing, and fewer payments would not help.
    pub is_starved: bool,
    size: Option<f32>,
    cut_at: Time,
    full_at: Time,
    /// It has refused a payment since the last commit that was timed.
    was_full: bool,
    was_late: bool,
    timed: Option<(Position, Time)>,
}

impl NodeWindow {
    pub fn admits(&mut self) -> bool {
        let is_full = self.size.is_some_and(|size| self.under_way >= size as u32);
        self.was_full |= is_full;
        !is_full
    }

    pub fn is_congested(&self, now: Time) -> bool {
        self.size.is_some() && now < self.cut_at.max(self.full_at) + MAX_PAUSE
    }

    /// One commit is timed at a time.
    pub fn time_commit(&mut self, now: Time, position: Position) {
        self.timed.get_or_insert((position, now));
    }

    pub fn watch(&mut self, cx: &Context<'_>) {
        let Some((position, since)) = self.timed else { return };
        let has_ended = cx.journal.committed() >= position;
        self.timed.take_if(|_| has_ended);
        self.adjust(cx.now.time, cx.now.time.since(since).saturating_sub(cx.journal.round_trip()), has_ended);
    }

    fn adjust(&mut self, now: Time, took: Duration, has_ended: bool) {
        let is_late = took > if self.was_full { TARGET_WHEN_FULL } else { TARGET } && self.is_starved;
        if is_late {
            // One late commit is a hiccup, however long it takes.
            if (self.was_late || self.size.is_some()) && now >= self.cut_at + MAX_LAG {
                let in_use = self.size.unwrap_or(f32::MAX).min(self.under_way as f32);
                (self.size, self.cut_at) = (Some(MIN_SIZE.max(in_use * KEPT)), now);
            }
        } else if has_ended {
            let was_full = std::mem::take(&mut self.was_full);
            if was_full {
                self.full_at = now;
            }
            // A window that nothing has tested for a while says nothing of the machine as it is now.
            self.size.take_if(|_| !self.is_starved || now >= self.cut_at.max(self.full_at) + MAX_PAUSE);
            if let Some(size) = self.size.as_mut().filter(|_| was_full) {
                *size += if now < self.cut_at + MAX_PAUSE { 1.0 } else { 1.0 + *size / 32.0 };
            }
        }
        if has_ended {
            self.was_late = is_late;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_late_commits_on_a_starved_machine_shrink_it_and_it_goes_with_the_shortage() {
        let (mut window, ms) =
            (NodeWindow { under_way: 100, ..NodeWindow::default() }, Duration::from_millis);
        let at = |millis| Time(10_000_000) + ms(millis);
        window.adjust(at(0), ms(400), true);
        assert_eq!(window.size, None, "a slow disk");

        window.is_starved = true;
        window.adjust(at(0), ms(400), true);
        assert_eq!(window.size, None, "a hiccup");
        [0, 50, 130].into_iter().for_each(|millis| window.adjust(at(millis), ms(100), false));
        assert_eq!((window.size, window.admits()), (Some(81.0), false));
        [200, 300].into_iter().for_each(|millis| window.adjust(at(millis), ms(50), true));
        assert_eq!(window.size, Some(82.0), "it grows only while it is full");

        window.is_starved = false;
        window.adjust(at(400), ms(5), true);
        assert!(window.admits());
    }

    #[test]
    fn a_window_that_has_had_room_for_a_second_refuses_nothing_more() {
        let mut window = NodeWindow { is_starved: true, size: Some(MIN_SIZE), ..NodeWindow::default() };
        window.adjust(Time(0) + MAX_PAUSE, Duration::from_millis(5), true);
        window.under_way = 2;
        assert!(window.admits());
    }
}
