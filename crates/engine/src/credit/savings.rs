//! A lane's share of a short account, while it adds up to a large packet at the hub.
//!
//! Paid in crumbs, it would all go to small packets. Paid ahead, it could be more than the lane will ever be due.

use std::mem;
use std::time::Duration;

use tallow_money::Total;
use tallow_wire::Time;

/// A share that is too thin to make up a large packet is paid after this long.
const LONGEST: Duration = Duration::from_millis(2400);

#[derive(Default)]
pub struct Savings {
    pub sum: Total,
    pub due: Option<Time>,
}

impl Savings {
    /// An advance is making up the rest, so the wait begins again.
    pub fn extend(&mut self) {
        self.due = None;
    }

    /// Returns what is to be paid now: nothing, or all once it comes to `goal` or is due.
    pub fn add(&mut self, now: Time, share: Total, goal: Total) -> Total {
        self.sum += share;
        let due = *self.due.get_or_insert(now + LONGEST);
        let waits = Total::ZERO < self.sum && self.sum < goal && now < due;
        if waits { Total::ZERO } else { mem::take(self).sum }
    }
}
