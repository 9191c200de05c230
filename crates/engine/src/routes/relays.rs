//! The nodes that an operator lets carry its payments.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallow_wire::NodeId;
use utoipa::ToSchema;

/// It holds for each node between the two ends of a route that this node picks, makers included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Relays {
    /// No other node may relay. Without it, any may. If it is empty, only peers can be paid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub only: Option<BTreeSet<NodeId>>,
    /// These never relay, even if `only` lists them.
    pub never: BTreeSet<NodeId>,
}

impl Relays {
    pub fn with(&self, node: NodeId, may_relay: bool) -> Self {
        let mut amended = self.clone();
        if may_relay {
            amended.never.remove(&node);
            amended.only.iter_mut().for_each(|only| _ = only.insert(node));
        } else {
            amended.never.insert(node);
            amended.only.iter_mut().for_each(|only| _ = only.remove(&node));
        }
        amended
    }

    pub fn allows(&self, node: NodeId) -> bool {
        !self.never.contains(&node) && self.only.as_ref().is_none_or(|only| only.contains(&node))
    }

    pub fn allows_all(&self) -> bool {
        self.only.is_none() && self.never.is_empty()
    }

    pub(crate) fn allows_path(&self, path: &super::Path) -> bool {
        path.steps.iter().rev().skip(1).all(|step| self.allows(step.node))
    }

    pub(crate) fn listed(&self) -> usize {
        self.never.len() + self.only.as_ref().map_or(0, BTreeSet::len)
    }
}
