//! Slows one balance's new payments to the pace at which the mesh delivers them, while the mesh is overloaded.
//!
//! Each delivery then pays for a little more than one try, so the tries settle where about a fifth fail. Retries
//! come first, and a new payment that finds nothing left is refused at once.

use std::time::Duration;

use tallow_wire::{Budget, Time};

/// In credits.
const TRY: i64 = 4;
const DELIVERY: i64 = 5;
/// Tries beyond those of the payments that are pending, for which credit may be saved or owed.
const SPARE_TRIES: i64 = 4;
/// New payments that pass without credit, to find out whether the overload is over.
const PROBES: Budget = Budget::new(1, 1);
const WHOLE: u32 = 1 << 10;
/// The throttle closes when this share of the last few payments has met a busy hop.
const CLOSING_SHARE: u32 = WHOLE / 5;
const RECENT: u32 = 8;
/// It opens again this long after the last of them.
const CALM: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Throttle {
    busy_share: u32,
    open_at: Time,
    credit: i64,
    probes: Budget,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { busy_share: 0, open_at: Time(0), credit: 0, probes: PROBES }
    }
}

impl Throttle {
    pub fn admits(&mut self, now: Time) -> bool {
        now >= self.open_at || self.credit >= TRY || self.probes.take(now, 1)
    }

    pub fn tried(&mut self, pending: usize) {
        self.credit = (self.credit - TRY).max(-most_credit(pending));
    }

    /// A try that found a node down says nothing about load. Charging for it would make an outage an overload.
    pub fn refund(&mut self, pending: usize) {
        self.credit = (self.credit + TRY).min(most_credit(pending));
    }

    pub fn delivered(&mut self, pending: usize) {
        self.busy_share -= self.busy_share.div_ceil(RECENT);
        self.credit = (self.credit + DELIVERY).min(most_credit(pending));
    }

    /// A payment has met a busy hop. Its later tries do not count, or one slow receiver would close the throttle.
    pub fn met_busy(&mut self, now: Time, pending: usize) {
        self.busy_share += (WHOLE - self.busy_share) / RECENT;
        if now < self.open_at {
            self.open_at = now + CALM;
        } else if self.busy_share >= CLOSING_SHARE {
            // This much rides out a stall at one hop.
            (self.open_at, self.credit) = (now + CALM, most_credit(pending));
        }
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
        (0..admitted.min(capacity)).for_each(|_| throttle.delivered(200));
        (capacity..admitted).for_each(|_| throttle.met_busy(now, 200));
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
}
