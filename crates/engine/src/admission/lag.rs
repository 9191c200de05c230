//! The admission test for the node's own journal. A stall of a moment refuses nothing, and lateness that lasts does.

use std::time::Duration;

use tallow_wire::Time;

use super::corridor::{LASTING, MAX_PAUSE, probe_gap};
use super::line::MAX_DELAY;
use crate::switch::MAX_LAG;

/// The latest spell of late commits. Lag rises and falls with each commit, so a spell outlasts short gaps.
#[derive(Debug, Default)]
pub(super) struct Lag {
    since: Time,
    last: Time,
    /// Of the oldest record that is not yet durable.
    written_at: Option<Time>,
    /// When a commit last ended on time.
    timely_at: Time,
    /// How long that one took.
    timely: Duration,
}

impl Lag {
    /// Returns whether the journal is behind just now.
    pub fn watch(&mut self, now: Time, lag: Duration) -> bool {
        let written_at = (!lag.is_zero()).then(|| now - lag);
        if let Some(before) = std::mem::replace(&mut self.written_at, written_at)
            && written_at.is_none_or(|at| at > before)
            && now <= before + MAX_LAG
        {
            (self.timely_at, self.timely) = (now, now.since(before));
        }
        let Some(excess) = lag.checked_sub(MAX_LAG) else { return false };
        if now - excess >= self.ends_at() {
            self.since = now - excess;
        }
        self.last = now;
        true
    }

    /// A node that refuses payments commits little, so no lag proves little. As in CoDel, refusals resume at the first
    /// sign that the same overload is still there.
    pub fn is_overloaded(&mut self, now: Time, lag: Duration) -> bool {
        self.watch(now, lag);
        // Until a commit has been on time, each is a test, and takes no more payments. After that only one that is
        // clearly slower is a sign, since some disks always take most of the limit.
        let tolerated = if self.timely_at > self.last { self.timely + MAX_LAG / 4 } else { Duration::ZERO };
        // A relay goes on committing, and so need not wait for a test.
        let awaits_test = now < self.tested_at() && self.timely_at < self.last + LASTING;
        self.has_lasted() && (awaits_test || (now < self.ends_at() && lag > tolerated))
    }

    fn has_lasted(&self) -> bool {
        self.last >= self.since + MAX_DELAY
    }

    fn tested_at(&self) -> Time {
        self.last + probe_gap(self.last.since(self.since))
    }

    fn ends_at(&self) -> Time {
        if self.has_lasted() { self.tested_at() + MAX_PAUSE } else { self.last + LASTING }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_stall_refuses_nothing_and_a_lasting_one_refuses_until_soon_after_its_end() {
        let (mut lag, ms) = (Lag::default(), Duration::from_millis);
        let mut refused = |at, late| lag.is_overloaded(Time(0) + ms(at), ms(late));
        assert!((0..600).all(|stalled| !refused(10_000 + stalled, stalled)));
        assert!(!refused(10_600, 5));
        let lasting: Vec<_> = (0..2_000).map(|since| refused(20_000 + since, 200)).collect();
        assert!(lasting[500..].iter().all(|refused| *refused));
        assert_eq!([(22_300, 0), (22_305, 5)].map(|(at, late)| refused(at, late)), [false, true]);
        assert_eq!([(22_310, 2), (22_358, 50)].map(|(at, late)| refused(at, late)), [false, true]);
        assert!(!refused(24_000, 50));
    }

    #[test]
    fn a_disk_that_is_slow_but_on_time_is_no_sign_of_the_last_overload() {
        let (mut lag, ms) = (Lag::default(), Duration::from_millis);
        let mut refused = |at, late| lag.is_overloaded(Time(0) + ms(at), ms(late));
        (0..1_000).for_each(|since| _ = refused(10_000 + since, 200));
        let later: Vec<_> = (0..800).map(|since| refused(11_200 + since, 1 + since % 80)).collect();
        assert!(later[80..].iter().all(|refused| !refused), "{later:?}");
    }
}
