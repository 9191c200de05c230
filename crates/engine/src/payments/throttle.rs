//! Bounds how many payments one balance has under way, once the mesh has been overloaded for a while.
//!
//! Busy hops alone do not show an overload, since a few nodes may be ill or lying. It is one only if the payments that
//! do get through are slow as well. Then the window shrinks with each try that meets a busy hop and grows a little
//! with each delivery, so it settles where about one in nine meets one. Prompt deliveries double it.
//!
//! Payments that find it full wait in line. A new one is refused while the line is as long as the window, so no
//! backlog forms.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_wire::Time;

use super::patience::Patience;

/// The window counts in these parts of a place.
const PLACE: usize = 16;
const SHRINKAGE: usize = 8;
const SLOW_GROWTH: usize = 1;
const PROMPT_GROWTH: usize = 16;
/// A sender always finds out when the overload is over, and hundreds of quiet ones do not keep it going.
const MIN_WINDOW: usize = 2 * PLACE;
/// Between spells of trouble a line may be this long, or chance alone would get a sender with a small window refused.
const SHORT_LINE: usize = 8;
/// This long after the last trouble, any delivery counts as prompt.
const CALM: Duration = Duration::from_secs(1);
/// A window that has not been needed for this long has no bound again.
const LIFTED_AFTER: Duration = Duration::from_secs(3);
const WHOLE: u32 = 1 << 10;
/// The mesh is in trouble while this share of the last few tries has met a busy hop.
const TROUBLING_SHARE: u32 = WHOLE / 5;
const RECENT: u32 = 8;
/// A hop is not busy until it is 125 ms behind, so this rides out a stall of over 400 ms.
const MAX_TROUBLE: Duration = Duration::from_millis(300);
/// One spell of refusals hits every try, so the window halves only once in this long.
const SPELL: Duration = Duration::from_millis(200);
/// A delivery is slow if it took this much longer than usual.
const QUEUEING: Duration = Duration::from_millis(50);
/// The usual delay moves this many times slower than the clock, so the start of an overload hardly shifts it.
const INERTIA: u32 = 16;

#[derive(Debug)]
pub(crate) struct Throttle {
    busy_share: u32,
    troubled_at: Time,
    patience: Patience,
    /// About the median time of a delivery, when there is no window.
    usual_delay: Duration,
    delivered_at: Time,
    was_prompt: bool,
    /// The least that the window may shrink to, and until when.
    floor: (usize, Time),
    window: Option<usize>,
    /// When the mesh was last in trouble for too long, or a payment last waited in line.
    needed_at: Time,
    under_way: usize,
    line: VecDeque<EntryKey>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            busy_share: 0,
            troubled_at: Time(0),
            patience: Patience::new(MAX_TROUBLE),
            usual_delay: Duration::ZERO,
            delivered_at: Time(0),
            was_prompt: false,
            floor: (MIN_WINDOW, Time(0)),
            window: None,
            needed_at: Time(0),
            under_way: 0,
            line: VecDeque::new(),
        }
    }
}

impl Throttle {
    pub fn admits(&mut self, now: Time) -> bool {
        if !self.line.is_empty() {
            self.needed_at = now;
        } else if now >= self.needed_at + LIFTED_AFTER {
            self.window = None;
        }
        let waiting = (self.under_way + self.line.len()).saturating_sub(self.places());
        waiting < self.places() || (waiting < SHORT_LINE && !self.is_troubled())
    }

    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    /// Whether the last delivery was recent and prompt. If so, a hop that is busy holds up only its own corridors.
    pub fn is_flowing(&self, now: Time) -> bool {
        self.was_prompt && now < self.delivered_at + CALM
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

    pub fn delivered(&mut self, now: Time, took: Duration) {
        self.look_back(now);
        self.busy_share -= self.busy_share.div_ceil(RECENT);
        let step = now.since(std::mem::replace(&mut self.delivered_at, now)) / INERTIA;
        self.was_prompt = took <= self.usual_delay + QUEUEING;
        let Some(window) = &mut self.window else {
            self.usual_delay = took.clamp(self.usual_delay.saturating_sub(step), self.usual_delay + step);
            return;
        };
        let is_prompt = self.was_prompt || now >= self.troubled_at + CALM;
        *window += if is_prompt { PROMPT_GROWTH } else { SLOW_GROWTH };
    }

    pub fn met_busy(&mut self, now: Time) {
        self.look_back(now);
        self.busy_share += (WHOLE - self.busy_share) / RECENT;
        if self.patience.is_lost(now) {
            let in_use = (self.under_way + self.line.len()) * PLACE;
            (self.window, self.needed_at) = (Some(self.window.unwrap_or(in_use).min(in_use)), now);
        }
        let Some(window) = &mut self.window else { return };
        if now >= self.floor.1 || *window < self.floor.0 {
            self.floor = ((*window / 2).max(MIN_WINDOW), now + SPELL);
        }
        *window = window.saturating_sub(SHRINKAGE).max(self.floor.0);
    }

    fn is_troubled(&self) -> bool {
        self.busy_share >= TROUBLING_SHARE
    }

    fn places(&self) -> usize {
        self.window.map_or(usize::MAX, |window| window / PLACE)
    }

    fn look_back(&mut self, now: Time) {
        let is_troubled = self.is_troubled();
        if is_troubled {
            self.troubled_at = now;
        }
        self.patience.wear(now, if is_troubled { Duration::MAX } else { Duration::ZERO });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENTH: Duration = Duration::from_millis(100);

    /// What the mesh does with a tenth of a second's tries: how many it delivers, and how long those took.
    type Mesh = (usize, Duration);
    const WELL: Mesh = (1_000, TENTH);
    const OVERLOADED: Mesh = (80, Duration::from_millis(225));
    const STALLED: Mesh = (0, TENTH);

    /// Each tenth of a second offers 200 payments, and answers every try that is under way.
    #[derive(Default)]
    struct Sender {
        throttle: Throttle,
        pending: usize,
        now: Time,
    }

    impl Sender {
        fn warm() -> Self {
            let mut sender = Self::default();
            sender.run(20, WELL);
            sender
        }

        /// Tries beyond the capacity are made again. Returns how many payments were let in.
        fn step(&mut self, (capacity, took): Mesh) -> usize {
            let Self { throttle, pending, now } = self;
            let admitted =
                (0..200).filter(|_| throttle.admits(*now).then(|| throttle.enter([0; 16])).is_some()).count();
            (*pending, *now) = (*pending + admitted, *now + TENTH);
            for answer in 0..throttle.under_way {
                if answer < capacity {
                    throttle.delivered(*now, took);
                    *pending -= 1;
                    throttle.leave();
                } else {
                    throttle.met_busy(*now);
                    throttle.leave();
                    throttle.line.push_back([0; 16]);
                }
            }
            while throttle.call_next().is_some() {}
            admitted
        }

        fn run(&mut self, tenths: usize, mesh: Mesh) -> Vec<usize> {
            (0..tenths).map(|_| self.step(mesh)).collect()
        }
    }

    #[test]
    fn an_overload_is_held_to_what_gets_through_with_no_backlog_and_then_let_go() {
        let mut sender = Sender::warm();
        let overloaded = sender.run(50, OVERLOADED);
        assert!(overloaded[5..].iter().all(|admitted| *admitted <= 84), "{overloaded:?}");
        assert!(overloaded[13..].iter().all(|admitted| (76..=84).contains(admitted)), "{overloaded:?}");
        let delivered = overloaded.iter().sum::<usize>() - sender.pending;
        assert_eq!(delivered, 50 * 80, "the mesh is never short of tries");
        assert!(sender.pending < 200, "{}", sender.pending);
        let afterwards = sender.run(30, WELL);
        assert!(afterwards[5..].iter().all(|admitted| *admitted == 200), "{afterwards:?}");
    }

    #[test]
    fn a_stall_of_300_ms_every_two_seconds_refuses_nothing() {
        let mut sender = Sender::default();
        for _ in 0..10 {
            assert_eq!([sender.run(3, STALLED), sender.run(17, WELL)].concat(), [200; 20]);
        }
    }

    #[test]
    fn a_window_at_its_floor_soon_opens_again_though_it_never_learnt_the_usual_delay() {
        let mut sender = Sender::default();
        sender.run(50, STALLED);
        let afterwards = sender.run(40, WELL);
        assert!(afterwards[25..].iter().all(|admitted| *admitted == 200), "{afterwards:?}");
    }

    #[test]
    fn a_trickle_of_busy_answers_does_not_keep_the_window_bounded() {
        let mut sender = Sender::default();
        sender.run(20, OVERLOADED);
        (0..100).for_each(|_| _ = sender.step((sender.throttle.under_way + 199, TENTH)));
        assert_eq!(sender.run(3, STALLED), [200; 3]);
    }

    #[test]
    fn a_window_does_not_outlast_a_lull() {
        let mut sender = Sender::warm();
        sender.run(50, STALLED);
        while sender.throttle.call_next().is_some() || sender.throttle.under_way > 0 {
            sender.throttle.leave();
        }
        sender.now = sender.now + LIFTED_AFTER;
        assert_eq!(sender.step(WELL), 200);
    }
}
