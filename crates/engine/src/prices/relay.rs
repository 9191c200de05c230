//! Which asks a node passes on for its peers.

use std::collections::BTreeMap;

use tallow_wire::{Budget, NodeId, Time};

/// What a node answers on each link. A relay may speak for many senders, each with many makers.
pub(super) const REQUESTS: Budget = Budget::new(500, 500);
/// The part of that which peers' asks may use, so that the rest is always there for this node's own.
const RELAYED: Budget = Budget::new(300, 300);
/// One peer's part of that.
const RELAYED_FOR_ONE: Budget = Budget::new(100, 150);

/// The budgets for relayed asks on one outgoing link.
pub(super) struct RelayBudget {
    all: Budget,
    by_asker: BTreeMap<NodeId, Budget>,
}

impl RelayBudget {
    pub fn new() -> Self {
        Self { all: RELAYED, by_asker: BTreeMap::new() }
    }

    pub fn take(&mut self, now: Time, asker: NodeId) -> bool {
        self.by_asker.entry(asker).or_insert(RELAYED_FOR_ONE).take(now, 1) && self.all.take(now, 1)
    }
}

/// Whether an ask that goes `onward` from `home` would visit any node twice, its asker included.
pub(super) fn loops(asker: NodeId, home: NodeId, onward: &[NodeId]) -> bool {
    (0..onward.len()).any(|at| [asker, home].contains(&onward[at]) || onward[..at].contains(&onward[at]))
}
