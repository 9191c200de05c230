//! When the next round may begin.
//!
//! A round costs a sync and a write for each link, however little it carries. So rounds are immediate while they
//! take a small share of the time, and beyond that they are spaced out, so that each carries more. The
//! busier the machine, the smaller that share, and the further apart they go.

use std::time::Duration;

use tallow_wire::Time;

/// On a crowded machine, rounds are spaced out once they take more than one part in this many of the time.
const SHARE: u32 = 50;
/// The share of its cores at which a machine is crowded. On a quieter one, spacing shrinks in proportion.
const CROWDED: f64 = 0.6;
const LEAST_STRETCH: f64 = 0.1;
/// An idle process saves up this much time, so that a burst of rounds is not held back.
const SAVED: Duration = Duration::from_millis(50);
/// Processes that wait for a core make each other's commits late, until they refuse packets. Fewer rounds end the
/// wait, so the longest spacing grows to this many times the wait, and to at most so many times its setting.
const PER_WAIT: u32 = 8;
const MOST_STARVED: u32 = 4;
const RECENT: u32 = 16;

pub struct Pace {
    longest: Duration,
    /// By how much the last few pauses overran.
    wait: Duration,
    began: Time,
    /// When the rounds so far will have been paid for.
    paid_at: Time,
}

impl Pace {
    /// No round is held back further than `longest` from the start of the one before, unless cores are short.
    pub fn new(longest: Duration) -> Self {
        Self { longest, wait: Duration::ZERO, began: Time(0), paid_at: Time(0) }
    }

    pub fn begin_round(&mut self, now: Time) {
        self.began = now;
    }

    pub fn woke_late(&mut self, by: Duration) {
        self.wait = (self.wait * (RECENT - 1) + by.min(self.longest * MOST_STARVED)) / RECENT;
    }

    /// How long to leave input to gather, after a round that ended at `now`.
    pub fn pause(&mut self, now: Time, crowding: f64) -> Duration {
        let stretch = (crowding / CROWDED).clamp(LEAST_STRETCH, 1.0);
        let longest = (self.wait * PER_WAIT).clamp(self.longest, self.longest * MOST_STARVED);
        let cost = (now.since(self.began) * SHARE).min(longest).mul_f64(stretch);
        // A caller with a backlog skips its pauses, and must not have to make up for them all afterwards.
        self.paid_at = (self.paid_at.max(self.began - SAVED) + cost).min(self.began + longest);
        self.paid_at.since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pauses between rounds of `work`, with input always waiting.
    fn pauses(work: Duration, crowding: f64) -> Vec<Duration> {
        let (mut pace, mut now) = (Pace::new(Duration::from_millis(5)), Time(1_000_000));
        let round = |_| {
            pace.begin_round(now);
            let pause = pace.pause(now + work, crowding);
            now = now + work + pause;
            pause
        };
        (0..1_000).map(round).collect()
    }

    #[test]
    fn rounds_are_immediate_after_a_rest_and_stretch_under_load() {
        let light = pauses(Duration::from_micros(40), 1.0);
        assert_eq!(light[..20], [Duration::ZERO; 20]);
        assert_eq!(light[99], Duration::from_micros(1960));
    }

    #[test]
    fn a_quiet_machine_hardly_holds_rounds_back() {
        let spacing = |crowding| pauses(Duration::from_micros(40), crowding)[999].as_micros() + 40;
        assert_eq!([0.0, 0.3, 0.6].map(spacing), [200, 1000, 2000]);
    }

    #[test]
    fn rounds_go_further_apart_only_while_the_process_waits_for_a_core() {
        let (mut pace, mut now) = (Pace::new(Duration::from_millis(5)), Time(0));
        let mut spacing_ms = |late| {
            let round = |_| {
                pace.woke_late(Duration::from_micros(late));
                pace.begin_round(now);
                let spacing = Duration::from_millis(1) + pace.pause(now + Duration::from_millis(1), 1.0);
                now = now + spacing;
                spacing.as_millis()
            };
            (0..200).map(round).collect::<Vec<_>>()[199]
        };
        assert_eq!([300, 1_550, 90_000, 300].map(&mut spacing_ms), [5, 12, 20, 5]);
    }

    #[test]
    fn a_round_is_never_stretched_past_the_longest() {
        assert_eq!(pauses(Duration::from_millis(2), 1.0)[99], Duration::from_millis(3));
        assert_eq!(pauses(Duration::from_millis(6), 1.0)[99], Duration::ZERO);
    }

    #[test]
    fn pauses_that_were_skipped_are_not_made_up_for() {
        let (longest, work) = (Duration::from_millis(5), Duration::from_millis(2));
        let mut pace = Pace::new(longest);
        for began in (0..1_000).map(|round| Time(0) + work * round) {
            pace.begin_round(began);
            assert!(work + pace.pause(began + work, 1.0) <= longest);
        }
    }
}
