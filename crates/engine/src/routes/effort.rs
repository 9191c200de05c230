//! How much searching a node may do, counted in edges looked at.
//!
//! When an outage leaves no path, every node's every retry would search the whole graph, just when the
//! machines have least to spare. So a node gets well under a hundredth of a core for nothing, and earns the rest
//! by delivering. Beyond that it offers only its trees' branches.

use tallow_wire::{Budget, Time};

use crate::allowance::Allowance;

/// A payment that has tried more paths than this is probably hopeless, and each of its searches costs more.
const FEW_PATHS: usize = 2;
const FREE_AT_ONCE: u32 = 250_000;
const FREE_AFTER_FEW: Budget = Budget::new(100_000, FREE_AT_ONCE);
const FREE_AFTER_MANY: Budget = Budget::new(20_000, FREE_AT_ONCE);
/// About a third of what a second choice takes among 3,000 nodes.
const EARNED_AFTER_FEW: u32 = 300;
const EARNED_AFTER_MANY: u32 = 50;
const MOST_EARNED: u32 = 2_000_000;

/// Hopeless payments have a quota of their own, so that the others can still go round what is broken.
pub(super) struct Effort {
    after_few: Quota,
    after_many: Quota,
}

pub(super) struct Quota {
    edges: Allowance,
    /// A search's size is known only afterwards, so it is paid for before the next.
    unpaid: u32,
}

impl Effort {
    pub fn new() -> Self {
        let quota = |free| Quota { edges: Allowance::new(free, 1, MOST_EARNED), unpaid: 0 };
        Self { after_few: quota(FREE_AFTER_FEW), after_many: quota(FREE_AFTER_MANY) }
    }

    pub fn earn(&mut self) {
        self.after_few.edges.earn(EARNED_AFTER_FEW);
        self.after_many.edges.earn(EARNED_AFTER_MANY);
    }

    pub fn quota(&mut self, paths_tried: usize) -> &mut Quota {
        if paths_tried <= FEW_PATHS { &mut self.after_few } else { &mut self.after_many }
    }
}

impl Quota {
    pub fn spend(&mut self, edges: usize) {
        self.unpaid = edges.min(FREE_AT_ONCE as usize) as u32;
    }

    pub fn allows_search(&mut self, now: Time) -> bool {
        self.edges.take_many(now, self.unpaid)
    }
}
