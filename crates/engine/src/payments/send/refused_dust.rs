//! The dust that receivers have lately refused. More of it would only wait for its timeout, so it gets `busy`.

use std::collections::BTreeMap;

use tallow_money::{Amount, Name};
use tallow_wire::Time;

use crate::admission::{CorridorId, MEMORY};
use crate::payments::Progress;

/// The largest bundle that each account was refused on each corridor, and until when that counts.
#[derive(Debug, Default)]
pub(in crate::payments) struct RefusedDust(BTreeMap<(Name, CorridorId), (Amount, Time)>);

impl RefusedDust {
    pub fn note(&mut self, now: Time, progress: &Progress, value: Amount) {
        let largest = value.max(self.largest(now, progress));
        self.0.insert(key(progress), (largest, now + MEMORY));
    }

    pub fn covers(&self, now: Time, progress: &Progress) -> bool {
        let largest = self.largest(now, progress);
        largest > Amount::ZERO && progress.remaining() <= largest.total()
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, (_, until)| now < *until);
    }

    fn largest(&self, now: Time, progress: &Progress) -> Amount {
        self.0.get(&key(progress)).filter(|(_, until)| now < *until).map_or(Amount::ZERO, |(value, _)| *value)
    }
}

fn key(progress: &Progress) -> (Name, CorridorId) {
    (progress.payment.order.account, progress.corridor())
}
