//! The graph as this node sees it: with its own links, the forgeries that it has found, its experience, its
//! bundles in flight and the prices that it holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallow_wire::{NodeId, Time};

use super::cost::{Cost, Tolls};
use super::graph::{Graph, Hop, NodeIndex, VertexIndex};
use super::market::Market;
use super::relays::Relays;
use super::reputation::Reputation;
use super::room::{self, Demand, InFlight};
use super::survey::Survey;
use super::table::Table;

/// The toll on a hop that cannot be used at all. It is above the announced cost of any path.
const CLOSED: Cost = 1 << 26;

#[derive(Default)]
pub(super) struct View {
    pub survey: Survey,
    pub graph: Arc<Graph>,
    pub reputation: Reputation,
    pub market: Market,
    pub in_flight: InFlight,
    pub relays: Relays,
    /// While this is set, links that are down count as up.
    pub is_hopeful: bool,
    linked: Vec<bool>,
    forged: Vec<bool>,
}

impl View {
    pub fn rebuild(self, survey: Survey, graph: Graph, linked: &BTreeSet<NodeId>) -> Self {
        Self {
            linked: graph.nodes().iter().map(|node| linked.contains(&node.id)).collect(),
            forged: vec![false; graph.nodes().len()],
            reputation: self.reputation.carry_over(&self.graph, &graph),
            market: Market::new(&graph),
            in_flight: self.in_flight.carry_over(&self.graph, &graph),
            graph: graph.into(),
            relays: self.relays,
            is_hopeful: false,
            survey,
        }
    }

    /// Takes in what the table has got since, unless somebody holds the graph. Returns whether a maker is among that.
    pub fn follow(&mut self, table: &Table, work: &mut usize, linked: &BTreeSet<NodeId>) -> bool {
        let Some(graph) = Arc::get_mut(&mut self.graph) else { return false };
        let changed = self.survey.step(graph, table, work);
        let added = &graph.nodes()[self.linked.len()..];
        self.linked.extend(added.iter().map(|node| linked.contains(&node.id)));
        self.forged.resize(self.linked.len(), false);
        self.reputation.extend(graph);
        self.market.extend(graph);
        for &(node, has_moved) in &changed {
            self.forged[node as usize] = false;
            if has_moved {
                self.market.forget(node);
            }
        }
        if changed.iter().any(|(_, has_moved)| *has_moved) {
            self.in_flight = std::mem::take(&mut self.in_flight).carry_over(graph, graph);
        }
        changed.iter().any(|(node, _)| graph.is_maker(*node))
    }

    pub fn set_link(&mut self, peer: NodeId, up: bool) {
        if let Some(node) = self.graph.node_index(peer) {
            self.linked[node as usize] = up;
        }
    }

    /// The most of a demand that one bundle could carry. A bottleneck at either end is the same for all paths, and
    /// is no reason to prefer a wider one.
    pub fn bundle_size(&self, source: VertexIndex, target: VertexIndex, demand: Demand) -> f32 {
        let ([leaves, _], [_, arrives]) = (self.graph.widest(source), self.graph.widest(target));
        // A little less, so that rounding does not put it over that very lane.
        let arrives = 0.999 * arrives / self.carried(source, target, 1.0);
        (demand.amount.0 as f32).min(leaves).min(arrives)
    }

    /// The toll for room on the widest lane into `target`.
    pub fn last_toll(&self, source: VertexIndex, target: VertexIndex, amount: f32, divisible: bool) -> Cost {
        room::toll(self.carried(source, target, amount), 0.0, self.graph.widest(target)[1], divisible)
    }

    /// The tolls of the moment for `amount` in the method of `source`.
    pub fn tolls(&self, now: Time, source: VertexIndex, amount: f32, divisible: bool) -> impl Tolls {
        let (graph, home) = (&self.graph, self.graph.owner(source));
        let value = amount * self.market.mid(graph.method_index(source));
        // What every first lane costs is left out, or a search would look everywhere for a way round it.
        let unavoidable = room::toll(amount, 0.0, graph.widest(source)[0], divisible);
        move |hop: Hop| {
            if !graph.is_lane(hop) {
                // A bundle of nothing needs no price.
                return if amount > 0.0 { self.market.toll(graph, hop, value, divisible) } else { 0 };
            }
            if self.is_closed(home, hop) {
                return CLOSED;
            }
            let carried = self.carried(source, hop.to, amount);
            let narrow = room::toll(carried, self.in_flight.on(hop), hop.largest_bundle.float(), divisible);
            narrow.saturating_sub(if hop.from == source { unavoidable } else { 0 })
                + self.reputation.toll(now, graph.owner(hop.from), graph.owner(hop.to))
        }
    }

    /// What `amount` in the method of `source` comes to in that of `port`, or zero if that is not known.
    fn carried(&self, source: VertexIndex, port: VertexIndex, amount: f32) -> f32 {
        match [source, port].map(|port| self.graph.method_index(port)) {
            [from, to] if from == to => amount,
            [_, to] if self.market.mid(to) == 0.0 => 0.0,
            [from, to] => amount * self.market.mid(from) / self.market.mid(to),
        }
    }

    pub fn is_closed(&self, home: NodeIndex, hop: Hop) -> bool {
        let (from, to) = (self.graph.owner(hop.from), self.graph.owner(hop.to) as usize);
        let is_barred =
            !self.relays.allows_all() && from != home && !self.relays.allows(self.graph.node(from).id);
        self.forged[to] || is_barred || (from == home && !self.linked[to] && !self.is_hopeful)
    }

    pub fn has_link_down(&self, home: NodeIndex) -> bool {
        self.graph.peers(home).any(|peer| !self.linked[peer as usize])
    }

    /// Whether every node on the path really announced it. One that did not is closed.
    pub fn verify(&mut self, hops: &[Hop]) -> bool {
        let mut nodes = hops.iter().map(|hop| self.graph.owner(hop.to) as usize);
        let forged = nodes.find(|node| !self.survey.sources[*node].is_genuine());
        forged.inspect(|node| self.forged[*node] = true).is_none()
    }
}
