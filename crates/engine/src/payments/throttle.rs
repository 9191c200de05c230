//! Bounds how many tries one balance has under way, once the mesh has been overloaded for a while.
//!
//! The window shrinks with each try that meets a busy hop and grows with each delivery, so it settles where about one
//! in nine meets one. Tries that find it full wait in line. A new payment is refused while the line is as long as the
//! window, so no backlog forms.
//!
//! That much is lenient, because the trouble may be only a stall. Once the window has been needed for long it is an
//! overload, and the throttle turns strict until the window is lifted.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_wire::Time;

use super::patience::Patience;

/// The window counts in these parts of a try.
const PLACE: usize = 16;
const GROWTH: usize = 1;
/// This long after the last trouble, a window that is in the way doubles with each round trip.
const CALM: Duration = Duration::from_secs(1);
const SHRINKAGE: usize = 8;
/// So a quiet sender is not refused, and a busy one always finds out when the overload is over.
const SMALLEST_WINDOW: usize = 8 * PLACE;
/// When every node is short of time, hundreds of quiet senders with the window above would keep it so.
const SMALLEST_STRICT_WINDOW: usize = 2 * PLACE;
const STRICT_AFTER: Duration = Duration::from_secs(2);
/// A window that has not been needed for this long has no bound again.
const LIFTED_AFTER: Duration = Duration::from_secs(3);
const WHOLE: u32 = 1 << 10;
/// The mesh is in trouble while this share of the last few tries has met a busy hop.
const TROUBLING_SHARE: u32 = WHOLE / 5;
const RECENT: u32 = 8;
/// A hop is not busy until it is 125 ms behind, so this rides out a stall of over 400 ms.
const LONGEST_TROUBLE: Duration = Duration::from_millis(300);
/// One spell of refusals hits every try, so the window halves only once in this long.
const SPELL: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(crate) struct Throttle {
    busy_share: u32,
    troubled_at: Time,
    patience: Patience,
    window: usize,
    bounded_at: Option<Time>,
    /// When the mesh was last in trouble for too long, or a try last waited in line.
    needed_at: Time,
    /// The least that the window may shrink to, and until when.
    floor: (usize, Time),
    under_way: usize,
    line: VecDeque<EntryKey>,
    /// Payments whose last try met a busy hop. Between tries they are neither under way nor in line.
    turned_back: usize,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            busy_share: 0,
            troubled_at: Time(0),
            patience: Patience::new(LONGEST_TROUBLE),
            window: usize::MAX,
            bounded_at: None,
            needed_at: Time(0),
            floor: (SMALLEST_WINDOW, Time(0)),
            under_way: 0,
            line: VecDeque::new(),
            turned_back: 0,
        }
    }
}

impl Throttle {
    pub fn admits(&self, now: Time) -> bool {
        let turned_back = if self.is_overloaded(now) { self.turned_back } else { 0 };
        self.line.len().max(turned_back) < self.places()
    }

    /// Whether the window has been needed for too long for the cause to be a stall.
    pub fn is_strict(&self) -> bool {
        self.bounded_at.is_some_and(|at| self.needed_at >= at + STRICT_AFTER)
    }

    /// Whether even a small window is too much. Refusals come back at once, so it does not bound their rate.
    pub fn is_swamped(&self, now: Time) -> bool {
        self.is_overloaded(now) && self.window <= SMALLEST_WINDOW
    }

    /// Notes whether one payment counted as turned back, and whether it does now.
    pub fn recount(&mut self, was_turned_back: bool, is_turned_back: bool) {
        self.turned_back = self.turned_back + usize::from(is_turned_back) - usize::from(was_turned_back);
    }

    /// Gives the payment a place in the window, or else one in the line.
    pub fn enter(&mut self, key: EntryKey) -> bool {
        let has_room = self.under_way < self.places() && self.line.is_empty();
        if has_room {
            self.under_way += 1
        } else {
            self.line.push_back(key)
        }
        has_room
    }

    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// Gives the first in line a place, if there is one.
    pub fn call_next(&mut self) -> Option<EntryKey> {
        let has_room = self.under_way < self.places();
        self.line.pop_front_if(|_| has_room).inspect(|_| self.under_way += 1)
    }

    pub fn delivered(&mut self, now: Time) {
        self.look_back(now);
        self.busy_share -= self.busy_share.div_ceil(RECENT);
        if !self.line.is_empty() {
            self.needed_at = now;
        }
        let may_double = !self.line.is_empty() && now >= self.troubled_at + CALM;
        self.window = self.window.saturating_add(if may_double { PLACE } else { GROWTH });
        if now >= self.needed_at + LIFTED_AFTER {
            (self.window, self.bounded_at) = (usize::MAX, None);
        }
    }

    /// `pending` is how many payments the balance has.
    pub fn met_busy(&mut self, now: Time, pending: usize) {
        self.look_back(now);
        self.busy_share += (WHOLE - self.busy_share) / RECENT;
        if self.patience.is_lost(now) {
            (self.window, self.needed_at) = (self.window.min(pending * PLACE), now);
            self.bounded_at.get_or_insert(now);
        }
        if now >= self.floor.1 || self.window < self.floor.0 {
            let smallest = if self.is_strict() { SMALLEST_STRICT_WINDOW } else { SMALLEST_WINDOW };
            self.floor = ((self.window / 2).max(smallest), now + SPELL);
        }
        self.window = self.window.saturating_sub(SHRINKAGE).max(self.floor.0);
    }

    fn is_overloaded(&self, now: Time) -> bool {
        self.is_strict() && self.patience.is_lost(now)
    }

    fn places(&self) -> usize {
        self.window / PLACE
    }

    fn look_back(&mut self, now: Time) {
        let is_troubled = self.busy_share >= TROUBLING_SHARE;
        if is_troubled {
            self.troubled_at = now;
        }
        self.patience.wear(now, if is_troubled { Duration::MAX } else { Duration::ZERO });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tenth of a second offers 200 payments, and answers every try that is under way.
    #[derive(Default)]
    struct Sender {
        throttle: Throttle,
        pending: usize,
        now: Time,
    }

    impl Sender {
        /// The mesh delivers `capacity` tries, and the rest are made again. Returns how many payments were let in.
        fn step(&mut self, capacity: usize) -> usize {
            let Self { throttle, pending, now } = self;
            let admitted =
                (0..200).filter(|_| throttle.admits(*now).then(|| throttle.enter([0; 16])).is_some()).count();
            (*pending, *now) = (*pending + admitted, *now + Duration::from_millis(100));
            for answer in 0..throttle.under_way {
                throttle.leave();
                if answer < capacity {
                    throttle.delivered(*now);
                    *pending -= 1;
                } else {
                    throttle.met_busy(*now, *pending);
                    throttle.line.push_back([0; 16]);
                }
            }
            while throttle.call_next().is_some() {}
            admitted
        }

        fn run(&mut self, tenths: usize, capacity: usize) -> Vec<usize> {
            (0..tenths).map(|_| self.step(capacity)).collect()
        }
    }

    #[test]
    fn an_overload_is_held_to_what_gets_through_with_no_backlog_and_then_let_go() {
        let mut sender = Sender::default();
        let overloaded = sender.run(50, 80);
        assert!(overloaded[5..].iter().all(|admitted| *admitted <= 84), "{overloaded:?}");
        assert!(overloaded[13..].iter().all(|admitted| (76..=84).contains(admitted)), "{overloaded:?}");
        let delivered = overloaded.iter().sum::<usize>() - sender.pending;
        assert_eq!(delivered, 50 * 80, "the mesh is never short of tries");
        assert!(sender.pending < 200, "{}", sender.pending);
        let afterwards = sender.run(30, 1_000);
        assert!(afterwards[13..].iter().all(|admitted| *admitted == 200), "{afterwards:?}");
    }

    #[test]
    fn a_stall_of_300_ms_every_two_seconds_refuses_nothing() {
        let mut sender = Sender::default();
        for _ in 0..10 {
            assert_eq!([sender.run(3, 0), sender.run(17, 1_000)].concat(), [200; 20]);
        }
    }

    #[test]
    fn payments_that_wait_to_retry_shut_out_new_ones_only_while_an_overload_lasts() {
        let (mut throttle, at) = (Throttle::default(), |ms| Time(0) + Duration::from_millis(ms));
        (0..50).for_each(|_| throttle.recount(false, true));
        for ms in (0..2_000).step_by(10) {
            throttle.met_busy(at(ms), 50);
            assert!(throttle.admits(at(ms)) && !throttle.is_swamped(at(ms)), "it may be a stall");
        }
        (2_000..4_000).step_by(10).for_each(|ms| throttle.met_busy(at(ms), 50));
        assert!(!throttle.admits(at(4_000)) && throttle.is_swamped(at(4_000)));
        assert_eq!(throttle.places(), 2);
        assert!(throttle.admits(at(5_000)) && !throttle.is_swamped(at(5_000)));
        throttle.delivered(at(7_000));
        assert!(!throttle.is_strict());
    }

    #[test]
    fn a_window_at_its_floor_soon_opens_again() {
        let mut sender = Sender::default();
        sender.run(50, 0);
        let afterwards = sender.run(40, 1_000);
        assert!(afterwards[25..].iter().all(|admitted| *admitted == 200), "{afterwards:?}");
    }

    #[test]
    fn a_trickle_of_busy_answers_does_not_keep_the_window_bounded() {
        let mut sender = Sender::default();
        sender.run(20, 80);
        (0..100).for_each(|_| _ = sender.step(sender.throttle.under_way + 199));
        assert_eq!(sender.run(3, 0), [200; 3]);
    }
}
