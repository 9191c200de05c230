//! The network's nodes, for an operator who chooses peers or relays.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Ppm};
use tallow_wire::{NodeId, PublicKey};
use utoipa::ToSchema;

use super::Routes;
use super::relays::Relays;

/// Each may cost the check of a signature, while payments wait.
const PAGE: usize = 100;

/// What a node has signed about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KnownNode {
    pub id: NodeId,
    pub key: PublicKey,
    pub fee_ppm: Ppm,
    /// Those of its lanes, and those that it converts.
    pub methods: Vec<Method>,
    /// What a conversion usually costs, if it is a maker.
    pub spread_ppm: Option<Ppm>,
    pub peers: BTreeSet<NodeId>,
    /// Whether this node's settings let it carry payments.
    pub may_relay: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodePage {
    pub nodes: Vec<KnownNode>,
    /// The `after` of the next page, if there is one.
    pub next: Option<NodeId>,
}

impl Routes {
    pub fn list(&self, after: Option<NodeId>, relays: &Relays) -> NodePage {
        let mut held = Vec::from_iter(self.table.announcements().filter(|it| Some(it.node) > after));
        let next =
            (held.len() > PAGE).then(|| held.select_nth_unstable_by_key(PAGE - 1, |it| it.node).1.node);
        held.truncate(PAGE);
        held.sort_by_key(|it| it.node);
        let nodes = held.into_iter().filter_map(|announcement| {
            let (id, key, terms) = (announcement.node, announcement.info()?.key, announcement.terms());
            Some(KnownNode {
                id,
                key,
                fee_ppm: terms.fee,
                methods: terms.methods.iter().map(|held| held.method).collect(),
                spread_ppm: terms.methods.iter().any(|held| held.converted).then_some(terms.spread),
                peers: terms.lanes().map(|lane| lane.peer).collect(),
                may_relay: relays.allows(id),
            })
        });
        NodePage { nodes: nodes.collect(), next }
    }
}
