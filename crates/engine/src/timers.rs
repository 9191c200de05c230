//! An ordered set of deadlines.

use std::collections::BTreeSet;

use tallow_wire::Time;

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
