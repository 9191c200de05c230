//! Ordered sets of deadlines.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_wire::{Time, earliest};

use crate::containers::lazy_set::{LazySet, Spot};

/// A round ends only so many due things of a kind, and leaves the rest due. Any sender can have many thousands fall
/// due at once, and a Fulfill that waited behind them all would be late.
pub(crate) const DUE_PER_ROUND: usize = 1_024;

#[derive(Debug)]
pub(crate) struct Timers<K>(BTreeSet<(Time, K)>);

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Ord + Copy> Timers<K> {
    pub fn set(&mut self, at: Time, key: K) {
        self.0.insert((at, key));
    }

    pub fn cancel(&mut self, at: Time, key: K) {
        self.0.remove(&(at, key));
    }

    /// Moves the one timer whose time its owner keeps in `slot`.
    pub fn reset(&mut self, slot: &mut Option<Time>, at: Option<Time>, key: K) {
        if let Some(old) = std::mem::replace(slot, at) {
            self.cancel(old, key);
        }
        if let Some(at) = at {
            self.set(at, key);
        }
    }

    pub fn next(&self) -> Option<Time> {
        self.0.first().map(|(at, _)| *at)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<K> {
        self.next().filter(|at| *at <= now)?;
        self.0.pop_first().map(|(_, key)| key)
    }
}

/// For timers that are nearly all cancelled long before they are due. They fire as [`Timers`] do.
///
/// They are sorted `AHEAD_MS` ahead, and so are gone through no more often.
#[derive(Debug)]
pub(crate) struct LazyTimers<K, const AHEAD_MS: u64 = 50> {
    set: LazySet<(Time, K)>,
    sorted_until: Time,
    /// None of the unsorted is due before this.
    sort_at: Option<Time>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timer(Time, Spot);

impl Timer {
    pub fn at(self) -> Time {
        self.0
    }
}

impl<K, const AHEAD_MS: u64> Default for LazyTimers<K, AHEAD_MS> {
    fn default() -> Self {
        Self { set: LazySet::default(), sorted_until: Time(0), sort_at: None }
    }
}

impl<K: Ord + Copy, const AHEAD_MS: u64> LazyTimers<K, AHEAD_MS> {
    pub fn set(&mut self, at: Time, key: K) -> Timer {
        if at <= self.sorted_until {
            return Timer(at, self.set.insert_sorted((at, key)));
        }
        let spot = self.set.insert((at, key));
        self.sort_at = earliest([self.sort_at, Some(at)]).filter(|_| !self.set.is_all_sorted());
        Timer(at, spot)
    }

    pub fn cancel(&mut self, Timer(at, spot): Timer, key: K) {
        self.set.remove(spot, &(at, key));
        self.sort_at.take_if(|_| self.set.is_all_sorted());
    }

    /// Moves the one timer that its owner keeps in `slot`.
    pub fn reset(&mut self, slot: &mut Option<Timer>, at: Option<Time>, key: K) {
        slot.iter().for_each(|old| self.cancel(*old, key));
        *slot = at.map(|at| self.set(at, key));
    }

    /// It may be that of a timer which has been cancelled.
    pub fn next(&self) -> Option<Time> {
        earliest([self.set.sorted().first().map(|(at, _)| *at), self.sort_at])
    }

    pub fn pop_due(&mut self, now: Time) -> Option<K> {
        if self.sort_at.take_if(|at| *at <= now).is_some() {
            self.sorted_until = now + Duration::from_millis(AHEAD_MS);
            self.set.sort(|(at, _)| {
                let is_near = *at <= self.sorted_until;
                self.sort_at = earliest([self.sort_at, (!is_near).then_some(*at)]);
                is_near
            });
        }
        self.next().filter(|at| *at <= now)?;
        self.set.pop_sorted().map(|(_, key)| key)
    }

    /// Those that have neither fired nor been cancelled, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (Time, K)> {
        self.set.iter().copied()
    }

    #[cfg(test)]
    pub fn sort_at(&self) -> Option<Time> {
        self.sort_at
    }

    #[cfg(test)]
    pub fn sorted(&self) -> usize {
        self.set.sorted().len()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn lazy_timers_fire_when_and_in_the_order_that_plain_ones_do() {
        let (mut plain, mut lazy) = (Timers::default(), LazyTimers::<_>::default());
        let (mut slots, mut rng) = (vec![(None, None); 500], ChaCha8Rng::seed_from_u64(1));
        let (mut fired, mut unsorted) = (0, 0);
        for now in (0..100_000).map(|step| Time(step * 100)) {
            let key = rng.random_range(0..slots.len());
            let at = rng.random_bool(0.7).then(|| now + Duration::from_millis(rng.random_range(0..300)));
            plain.reset(&mut slots[key].0, at, key);
            lazy.reset(&mut slots[key].1, at, key);
            assert!(plain.next().is_none_or(|next| lazy.next().is_some_and(|early| early <= next)));
            while let Some(key) = plain.pop_due(now) {
                assert_eq!(lazy.pop_due(now), Some(key));
                fired += 1;
            }
            assert_eq!(lazy.pop_due(now), None);
            assert!(lazy.next().is_none_or(|next| next > now));
            unsorted += u32::from(!lazy.set.is_all_sorted());
        }
        assert!(fired > 1_000 && unsorted > 50_000, "{fired} {unsorted}");
    }
}
