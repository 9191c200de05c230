//! When the next round may begin, and when a long one commits.
//!
//! A round costs a commit and a write for each link, however little it carries. So on a busy machine rounds are
//! spaced out, and each carries more. For a given cost in all, the total wait is least when each process spaces its
//! rounds by the inverse square root of its inputs a second: the busy ones, which most payments cross, get the short ones.

mod callers;
mod crowding;
mod rate;

use std::time::Duration;

use callers::Callers;
use crowding::Crowding;
pub use crowding::Ticks;
use rate::Rate;
use tallow_journal::Heard;
use tallow_wire::{Conn, Time};

/// How far a node's or hub's round may be stretched, unless its config says otherwise.
pub const LONGEST_ROUND_MS: u8 = 40;
/// A mirror's delay adds to every commit, so a busy machine holds its rounds back no further than this.
const MIRROR_ROUND: Duration = Duration::from_millis(1);
/// While many call, these keep their rounds this far apart on any machine, so that each sync or commit serves several.
const MIRROR_GATHERS: Duration = Duration::from_millis(2);
const HUB_GATHERS: Duration = Duration::from_millis(5);
/// A long round commits this often as it goes, so that its end finds most of its answers durable and sends them.
const EARLY_COMMIT: Duration = Duration::from_millis(4);
/// On a crowded machine, rounds are this far apart, over the square root of the inputs a second.
const SPACING: Duration = Duration::from_millis(400);
/// This is added to that rate, so that a quiet process does not wait long for inputs that are not coming.
const BASE_INPUTS_PER_S: f64 = 200.0;
/// The share of its cores at which a machine is crowded.
const CROWDED: f64 = 0.77;
/// Below that, spacing goes by this power of the share. It grows no further above it, since the fullest machine
/// would then set the tail for all: see `journal/rounds.md`.
const STEEPNESS: i32 = 5;
/// Rounds that take under one part in this many of the time are not worth spacing.
const SHARE: u32 = 200;
/// An idle process saves up this much time, so that a burst of rounds is not held back.
const SAVED: Duration = Duration::from_millis(50);
/// Processes that wait for a core make each other's commits late, until they refuse packets. Only fewer rounds end
/// the wait, and most rounds are those of quiet processes. So all keep their rounds this many times the wait apart,
/// however little each takes.
const PER_WAIT: u32 = 32;
/// Below this share of its cores, a late wake-up is more and more likely the timer's fault.
const BUSY: f64 = 0.65;
/// A machine that is busy but keeps up has waits of up to this long.
const FAIR_WAIT: Duration = Duration::from_micros(500);
/// That spacing is at most this many times the setting.
const MAX_STARVED: u32 = 2;
/// The wait is an average of about this many samples, each cut to the length below, so one stall changes little.
const RECENT: u32 = 16;
const LONGEST_SAMPLE: Duration = Duration::from_millis(5);
/// Only a pause shows the wait, and a quiet process needs none. So on a machine this full, it naps now and then.
const FULL: f64 = 0.8;
const NAP: Duration = Duration::from_micros(100);
const NAP_EVERY: Duration = Duration::from_millis(40);

/// How far a process lacks cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    #[default]
    None,
    /// Its machine has little idle time.
    Full,
    /// It has also lately had to wait for a core. A busy node's priority spares it that.
    Starved,
}

pub struct Pace {
    longest: Duration,
    gathers: Duration,
    callers: Callers,
    /// By how much the last few pauses overran.
    wait: Duration,
    paused_at: Time,
    shortage: Shortage,
    began: Time,
    committed_at: Time,
    crowding: Crowding,
    inputs: Rate,
    /// When the rounds so far will have been paid for.
    paid_at: Time,
}

impl Pace {
    /// No round is held back further than `longest` from the start of the one before, unless cores are short.
    pub fn new(longest: Duration) -> Self {
        let (wait, paused_at, began, committed_at, crowding, inputs, paid_at) = Default::default();
        Self {
            longest,
            wait,
            paused_at,
            began,
            committed_at,
            crowding,
            inputs,
            paid_at,
            shortage: Shortage::None,
            gathers: Duration::ZERO,
            callers: Callers::default(),
        }
    }

    pub fn of_hub(longest: Duration) -> Self {
        Self { gathers: HUB_GATHERS.min(longest), ..Self::new(longest) }
    }

    /// One that keeps no journals is a gateway, which each commit passes twice.
    pub fn of_mirror(keeps_journals: bool) -> Self {
        Self {
            gathers: if keeps_journals { MIRROR_GATHERS } else { MIRROR_ROUND },
            ..Self::new(MIRROR_ROUND)
        }
    }

    pub(crate) fn hear(&mut self, conn: Conn) {
        self.hear_all(Heard::default().and(conn));
    }

    pub(crate) fn hear_all(&mut self, heard: Heard) {
        self.callers.hear(heard);
    }

    pub(crate) fn begin_round(&mut self, now: Time) {
        (self.began, self.committed_at) = (now, now);
    }

    /// Takes a number of frames or requests that this round has handled.
    pub(crate) fn count_inputs(&mut self, inputs: usize) {
        self.inputs.add(inputs);
    }

    /// Whether to commit now, in the middle of a round. Ask after each batch of frames.
    pub(crate) fn commits_early(&mut self, now: Time) -> bool {
        let is_due = now >= self.committed_at + EARLY_COMMIT;
        if is_due {
            self.committed_at = now;
        }
        is_due
    }

    /// How long to leave input to gather, after a round that ended at `now`. A caller with a backlog has nothing
    /// to gain by that, and gives the `latest` time for its next round.
    pub(crate) fn rest(
        &mut self,
        now: Time,
        latest: Option<Time>,
        cpus: impl FnOnce() -> Option<Ticks>,
    ) -> Duration {
        let crowding = self.crowding.share(now, cpus);
        self.shortage = match crowding >= FULL {
            true if self.wait > FAIR_WAIT => Shortage::Starved,
            true => Shortage::Full,
            false => Shortage::None,
        };
        let pause = self.pause(now, crowding).max(self.nap(now, crowding));
        latest.map_or(pause, |latest| pause.min(latest.since(now)))
    }

    pub(crate) fn shortage(&self) -> Shortage {
        self.shortage
    }

    /// Takes by how much a rest overran.
    pub(crate) fn woke_late(&mut self, by: Duration) {
        self.wait = (self.wait * (RECENT - 1) + by.min(LONGEST_SAMPLE)) / RECENT;
        self.paused_at = self.began;
    }

    fn pause(&mut self, now: Time, crowding: f64) -> Duration {
        let stretch = (crowding / CROWDED).min(1.0);
        let inputs_per_s = BASE_INPUTS_PER_S + self.inputs.per_second(now);
        let spacing = SPACING.mul_f64(stretch.powi(STEEPNESS) / inputs_per_s.sqrt());
        let cost = spacing.min(now.since(self.began) * SHARE).min(self.longest);
        // A caller with a backlog skips its pauses, and must not have to make up for them all afterwards.
        self.paid_at = (self.paid_at.max(self.began - SAVED) + cost).min(self.began + self.longest);
        let starved = (self.wait.saturating_sub(FAIR_WAIT) * PER_WAIT).min(self.longest * MAX_STARVED);
        let gathering = self.gathers.mul_f64(self.callers.share(now));
        self.paid_at.max(self.began + starved.mul_f64((crowding / BUSY).min(1.0)).max(gathering)).since(now)
    }

    /// The least pause that keeps the wait for a core known.
    fn nap(&self, now: Time, crowding: f64) -> Duration {
        if crowding >= FULL && now >= self.paused_at + NAP_EVERY {
            NAP.min(self.longest)
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pauses between rounds of `work` that each handle `inputs`, with more always waiting.
    fn pauses(work: Duration, inputs: usize, crowding: f64) -> Vec<Duration> {
        let (mut pace, mut now) = (Pace::new(Duration::from_millis(5)), Time(1_000_000));
        let round = |_| {
            pace.begin_round(now);
            pace.count_inputs(inputs);
            let pause = pace.pause(now + work, crowding);
            now = now + work + pause;
            pause
        };
        (0..1_000).map(round).collect()
    }

    /// How far apart rounds of 0.5 ms settle under a steady load.
    fn spacing_ms(inputs_per_s: f64, crowding: f64) -> f64 {
        let (mut pace, mut now) = (Pace::new(Duration::from_millis(20)), Time(0));
        let (work, mut spacing, mut waiting) = (Duration::from_micros(500), Duration::ZERO, 0.0);
        for _ in 0..5_000 {
            waiting += inputs_per_s * spacing.as_secs_f64();
            pace.begin_round(now);
            pace.count_inputs(waiting as usize);
            waiting = waiting.fract();
            spacing = work + pace.pause(now + work, crowding);
            now = now + spacing;
        }
        (spacing.as_secs_f64() * 2e3).round() / 2.0
    }

    #[test]
    fn rounds_are_immediate_after_a_rest_and_stretch_under_load() {
        let light = pauses(Duration::from_micros(10), 1, 1.0);
        assert_eq!(light[..20], [Duration::ZERO; 20]);
        assert_eq!(light[99], Duration::from_micros(1990));
    }

    #[test]
    fn a_busier_process_gets_shorter_rounds() {
        assert_eq!([700.0, 3_400.0].map(|rate| spacing_ms(rate, CROWDED)), [13.5, 6.5]);
    }

    #[test]
    fn a_quiet_machine_holds_no_round_back() {
        assert_eq!(
            [0.3, 0.65, 0.8, 0.9, 1.0].map(|crowding| spacing_ms(2_300.0, crowding)),
            [0.5, 3.5, 8.0, 8.0, 8.0]
        );
        assert_eq!(pauses(Duration::from_micros(200), 1, 0.25)[999], Duration::ZERO);
    }

    #[test]
    fn even_the_lightest_rounds_go_further_apart_while_the_process_waits_for_a_core() {
        let (mut pace, mut now) = (Pace::new(Duration::from_millis(10)), Time(0));
        let mut spacing_ms = |late| {
            let round = |_| {
                pace.woke_late(Duration::from_micros(late));
                pace.begin_round(now);
                let spacing = Duration::from_micros(20) + pace.pause(now + Duration::from_micros(20), 1.0);
                now = now + spacing;
                spacing.as_millis()
            };
            (0..200).map(round).collect::<Vec<_>>()[199]
        };
        assert_eq!([450, 890, 90_000, 450].map(&mut spacing_ms), [4, 12, 20, 4]);
    }

    #[test]
    fn a_coarse_timer_on_an_idle_machine_is_not_taken_for_a_wait() {
        let (mut pace, now) = (Pace::new(Duration::from_millis(5)), Time(1_000_000));
        (0..100).for_each(|_| pace.woke_late(Duration::from_millis(2)));
        pace.begin_round(now);
        assert_eq!(pace.pause(now, 0.0), Duration::ZERO);
    }

    #[test]
    fn a_process_that_never_pauses_naps_but_only_on_a_full_machine() {
        let (mut pace, now) = (Pace::new(Duration::from_millis(5)), Time(1_000_000));
        assert_eq!([0.7, 0.9].map(|crowding| pace.nap(now, crowding)), [Duration::ZERO, NAP]);
        pace.begin_round(now);
        pace.woke_late(Duration::ZERO);
        assert_eq!([now, now + NAP_EVERY].map(|at| pace.nap(at, 0.9)), [Duration::ZERO, NAP]);
    }

    #[test]
    fn a_mirror_gathers_the_commits_of_many_journals_and_holds_back_none_of_a_few() {
        let pause_among = |journals: u64| {
            let mut pace = Pace::of_mirror(true);
            let round = |number| {
                let now = Time(number * 500);
                pace.begin_round(now);
                pace.hear(Conn(number % journals * 2));
                pace.pause(now, 0.0)
            };
            (0..2_000).map(round).collect::<Vec<_>>()[1_999]
        };
        assert_eq!([1, 16, 200].map(pause_among), [Duration::ZERO, Duration::ZERO, MIRROR_GATHERS]);
    }

    #[test]
    fn a_round_is_never_stretched_past_the_longest() {
        assert_eq!(pauses(Duration::from_millis(2), 1, 1.0)[99], Duration::from_millis(3));
        assert_eq!(pauses(Duration::from_millis(6), 1, 1.0)[99], Duration::ZERO);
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
