//! Slows one balance's new payments to the pace at which the mesh delivers them, while the mesh is overloaded.
//!
//! Each delivery then pays for a little more than one try, so the tries settle where about a fifth meet a busy hop.
//! Retries come first, and a new payment that finds nothing left is refused at once.

use std::time::Duration;

use tallow_wire::{Budget, Time};

use super::patience::Patience;

/// In credits.
const TRY: i64 = 4;
const DELIVERY: i64 = 5;
/// Tries beyond those of the payments that are pending, for which credit may be saved or owed.
const SPARE_TRIES: i64 = 4;
/// New payments that pass without credit, to find out whether the overload is over.
const PROBES: Budget = Budget::new(1, 1);
const WHOLE: u32 = 1 << 10;
/// The mesh is in trouble while this share of the last few payments has met a busy hop.
const TROUBLING_SHARE: u32 = WHOLE / 5;
const RECENT: u32 = 8;
/// A hop is not busy until it is 125 ms behind, so this rides out a stall of over 400 ms.
const LONGEST_TROUBLE: Duration = Duration::from_millis(300);
/// One answer speaks for no more of the time before it than this.
const LONGEST_SAMPLE: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct Throttle {
    busy_share: u32,
    patience: Patience,
    credit: i64,
    probes: Budget,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { busy_share: 0, patience: Patience::new(LONGEST_TROUBLE), credit: 0, probes: PROBES }
    }
}

impl Throttle {
    pub fn admits(&mut self, now: Time) -> bool {
        !self.patience.is_lost(now) || self.credit >= TRY || self.probes.take(now, 1)
    }

    pub fn tried(&mut self, pending: usize) {
        self.credit = (self.credit - TRY).max(-most_credit(pending));
    }

    /// A try that found a node down or a lane dry says nothing about load. Charging for it would make an outage
    /// an overload.
    pub fn refund(&mut self, pending: usize) {
        self.credit = (self.credit + TRY).min(most_credit(pending));
    }

    pub fn delivered(&mut self, now: Time, pending: usize) {
        self.look_back(now);
        self.busy_share -= self.busy_share.div_ceil(RECENT);
        self.credit = (self.credit + DELIVERY).min(most_credit(pending));
    }

    /// A payment has met a busy hop. Its later tries do not count, or one slow receiver would close the throttle.
    pub fn met_busy(&mut self, now: Time) {
        self.look_back(now);
        self.busy_share += (WHOLE - self.busy_share) / RECENT;
    }

    fn look_back(&mut self, now: Time) {
        if !self.patience.is_lost(now) {
            // What was let in freely is no debt.
            self.credit = self.credit.max(0);
        }
        let trouble = if self.busy_share >= TROUBLING_SHARE { LONGEST_SAMPLE } else { Duration::ZERO };
        self.patience.wear(now, trouble);
    }
}

fn most_credit(pending: usize) -> i64 {
    (pending as i64 + SPARE_TRIES) * TRY
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tenth of a second offers 200 payments to a mesh that can deliver `capacity`. Returns how many were let in.
    fn step(throttle: &mut Throttle, tenth: u64, capacity: u32) -> u32 {
        let now = Time(tenth * 100_000);
        let admitted =
            (0..200).filter(|_| throttle.admits(now).then(|| throttle.tried(200)).is_some()).count() as u32;
        (0..admitted.min(capacity)).for_each(|_| throttle.delivered(now, 200));
        (capacity..admitted).for_each(|_| throttle.met_busy(now));
        admitted
    }

    #[test]
    fn an_overload_is_held_to_a_little_over_what_gets_through_and_then_let_go() {
        let mut throttle = Throttle::default();
        let overloaded: Vec<_> = (0..50).map(|tenth| step(&mut throttle, tenth, 80)).collect();
        assert!(overloaded[5..].iter().all(|admitted| (80..=102).contains(admitted)), "{overloaded:?}");
        let afterwards: Vec<_> = (50..70).map(|tenth| step(&mut throttle, tenth, 1_000)).collect();
        assert!(afterwards[5..].iter().all(|admitted| *admitted == 200), "{afterwards:?}");
    }

    #[test]
    fn a_stall_of_300_ms_every_two_seconds_refuses_nothing() {
        let mut throttle = Throttle::default();
        assert!(
            (0..200).all(|tenth| step(&mut throttle, tenth, if tenth % 20 < 3 { 0 } else { 200 }) == 200)
        );
    }

    #[test]
    fn a_trickle_of_busy_answers_does_not_keep_the_throttle_closed() {
        let mut throttle = Throttle::default();
        (0..20).for_each(|tenth| _ = step(&mut throttle, tenth, 80));
        (20..50).for_each(|tenth| _ = step(&mut throttle, tenth, 199));
        assert!((50..53).all(|tenth| step(&mut throttle, tenth, 0) == 200));
    }
}
