//! How much strangers may ask, from one address and all together.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use tallow_net::Source;
use tallow_wire::{Budget, Time};

use super::{Cause, Failure};

const PER_SOURCE: Budget = Budget::new(200, 400);
const IN_ALL: Budget = Budget::new(1_000, 2_000);
/// Addresses share this many budgets at random, so the table never grows.
const BUCKETS: usize = 256;
/// In requests. Fetching a client's keys costs a connection, and aims a request at a host of the caller's choice.
const FETCH_COST: u32 = 20;
const MAX_FETCHES: usize = 64;
const MAX_FETCHES_PER_SOURCE: usize = 16;

pub struct Limits {
    started: Instant,
    hasher: RandomState,
    state: Mutex<State>,
}

struct State {
    /// Empty until the first call, which most nodes never get.
    by_source: Vec<Budget>,
    in_all: Budget,
    fetching: Vec<Source>,
}

/// Counts a fetch while it lives.
pub struct Fetch<'a>(&'a Limits, Source);

impl Limits {
    pub fn new() -> Self {
        let state = State { by_source: Vec::new(), in_all: IN_ALL, fetching: Vec::new() }.into();
        Self { started: Instant::now(), hasher: RandomState::new(), state }
    }

    pub(super) fn charge_request(&self, source: Source) -> Result<(), Failure> {
        self.charge(source, 1).map(drop)
    }

    pub(super) fn begin_fetch(&self, source: Source) -> Result<Fetch<'_>, Failure> {
        let fetching = &mut self.charge(source, FETCH_COST)?.fetching;
        let own = fetching.iter().filter(|other| **other == source).count();
        if fetching.len() == MAX_FETCHES || own == MAX_FETCHES_PER_SOURCE {
            return Err(Failure::new(Cause::Busy, "too many clients' keys are being fetched"));
        }
        fetching.push(source);
        Ok(Fetch(self, source))
    }

    pub(super) fn number_of(&self, source: Source) -> u64 {
        self.hasher.hash_one(source)
    }

    /// What one address is refused takes nothing from the others.
    fn charge(&self, source: Source, cost: u32) -> Result<MutexGuard<'_, State>, Failure> {
        let (now, mut state) = (Time(self.started.elapsed().as_micros() as u64), self.state());
        state.by_source.resize(BUCKETS, PER_SOURCE);
        let bucket = self.number_of(source) as usize % BUCKETS;
        let fits = state.by_source[bucket].take(now, cost) && state.in_all.take(now, cost);
        fits.then_some(state).ok_or_else(|| Failure::new(Cause::Busy, "too many Open Payments requests"))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl Drop for Fetch<'_> {
    fn drop(&mut self) {
        let fetching = &mut self.0.state().fetching;
        let index = fetching.iter().position(|other| *other == self.1);
        fetching.swap_remove(index.expect("it was counted"));
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn a_flood_from_one_address_leaves_room_for_others() {
        let (limits, source) = (Limits::new(), |last| Source::from(IpAddr::from([192, 0, 2, last])));
        let held: Vec<_> = std::iter::from_fn(|| limits.begin_fetch(source(0)).ok()).collect();
        assert_eq!(held.len(), MAX_FETCHES_PER_SOURCE);
        assert!((0..10_000).filter(|_| limits.charge_request(source(0)).is_err()).count() > 5_000);
        // One of them may share the flood's budget.
        assert!((1..5).any(|last| limits.begin_fetch(source(last)).is_ok()));
        drop(held);
        assert!(limits.state().fetching.is_empty());
    }
}
