//! A limit on something cheap to ask for: a little is free, and the rest is earned by work that was of use.

use tallow_wire::{Budget, Time};

#[derive(Debug)]
pub(crate) struct Allowance {
    free: Budget,
    /// Of one use, in the units that are earned.
    price: u32,
    earned: u32,
    most_earned: u32,
}

impl Allowance {
    /// At most `most_saved` uses can be earned in advance.
    pub const fn new(free: Budget, price: u32, most_saved: u32) -> Self {
        Self { free, price, earned: 0, most_earned: most_saved * price }
    }

    pub fn earn(&mut self, units: u32) {
        self.earned = (self.earned + units).min(self.most_earned);
    }

    pub fn take(&mut self, now: Time) -> bool {
        self.take_many(now, 1)
    }

    /// The free part goes first, since it only refills once it has been used.
    pub fn take_many(&mut self, now: Time, uses: u32) -> bool {
        self.free.take(now, uses)
            || self.earned.checked_sub(uses * self.price).inspect(|left| self.earned = *left).is_some()
    }
}
