//! How much searching a node may do, counted in edges looked at.
//!
//! When an outage leaves no path, every node's every retry would search the whole graph, just when the
//! machines have least to spare. So a node gets about a hundredth of a core for nothing, and earns the rest
//! by delivering. Beyond that it offers only its trees' branches.

use tallow_wire::{Budget, Time};

const FREE_PER_SECOND: u32 = 300_000;
const FREE_AT_ONCE: u32 = 1_000_000;
/// About a third of what a second choice takes among 3,000 nodes.
const EARNED_PER_DELIVERY: u32 = 300;
const MOST_EARNED: u32 = 8_000_000;

pub(super) struct Effort {
    free: Budget,
    earned: u32,
    /// A search's size is known only afterwards, so it is paid for before the next.
    unpaid: u32,
}

impl Effort {
    pub fn new() -> Self {
        Self { free: Budget::new(FREE_PER_SECOND, FREE_AT_ONCE), earned: 0, unpaid: 0 }
    }

    pub fn earn(&mut self) {
        self.earned = (self.earned + EARNED_PER_DELIVERY).min(MOST_EARNED);
    }

    pub fn spend(&mut self, edges: usize) {
        self.unpaid = edges.min(FREE_AT_ONCE as usize) as u32;
    }

    pub fn allows_search(&mut self, now: Time) -> bool {
        if self.free.take(now, self.unpaid) {
            return true;
        }
        self.earned.checked_sub(self.unpaid).inspect(|left| self.earned = *left).is_some()
    }
}
