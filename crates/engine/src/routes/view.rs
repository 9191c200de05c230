//! The graph as this node sees it: with its own links, the forgeries that it has found, and its experience.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallow_wire::{NodeId, Time};

use super::announcement::Announcement;
use super::graph::{Graph, Hop, NodeIndex};
use super::reputation::Reputation;
use super::survey::Survey;
use super::table::Position;
use super::tree::Cost;

/// The toll on a hop that cannot be used at all. It is above the announced cost of any path.
const CLOSED: Cost = 1 << 26;

#[derive(Default)]
pub(super) struct View {
    /// The head of the table that the graph was built from.
    pub head: Position,
    pub graph: Graph,
    pub reputation: Reputation,
    announcements: Vec<Arc<Announcement>>,
    linked: Vec<bool>,
    forged: Vec<bool>,
}

impl View {
    pub fn rebuild(self, survey: Survey, graph: Graph, linked: &BTreeSet<NodeId>) -> Self {
        Self {
            head: survey.head,
            linked: graph.nodes().iter().map(|node| linked.contains(&node.id)).collect(),
            forged: vec![false; graph.nodes().len()],
            reputation: self.reputation.carry_over(&self.graph, &graph),
            graph,
            announcements: survey.sources,
        }
    }

    pub fn set_link(&mut self, peer: NodeId, up: bool) {
        if let Some(node) = self.graph.node_index(peer) {
            self.linked[node as usize] = up;
        }
    }

    pub fn toll(&self, now: Time, home: NodeIndex, hop: Hop) -> Cost {
        if self.is_closed(home, hop) {
            return CLOSED;
        }
        self.reputation.toll(now, self.graph.owner(hop.from), self.graph.owner(hop.to))
    }

    pub fn is_closed(&self, home: NodeIndex, hop: Hop) -> bool {
        let to = self.graph.owner(hop.to) as usize;
        self.forged[to] || (self.graph.owner(hop.from) == home && !self.linked[to])
    }

    /// Whether every node on the path really announced it. One that did not is closed.
    pub fn verify(&mut self, hops: &[Hop]) -> bool {
        let mut nodes = hops.iter().map(|hop| self.graph.owner(hop.to) as usize);
        let forged = nodes.find(|node| !self.announcements[*node].is_genuine());
        forged.inspect(|node| self.forged[*node] = true).is_none()
    }
}
