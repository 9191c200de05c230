//! Tolls that steer one payment away from the paths that it has tried.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::Path;
use super::cost::{Cost, HOP_PRICE};
use super::graph::{Graph, Hop, NodeIndex, VertexIndex};
use super::room::NO_FIT;

/// A path goes this far out of its way to keep off one node or lane that was tried.
const DETOUR: Cost = 3 * HOP_PRICE;
/// How many times further it goes when every path that is near has been refused. It then also keeps off the very
/// lanes and conversions that were tried, whatever that costs.
const WIDE: Cost = 16;
/// Above what a path pays for having been tried in every lane.
pub(super) const LAST_RESORT: Cost = 16 * NO_FIT;
/// Only a payment's latest paths count.
const MAX_AVOIDED: usize = 16;

#[derive(Default)]
pub(super) struct Detour {
    /// How many of the paths tried went through each node.
    visits: Vec<u8>,
    visited: Vec<NodeIndex>,
    /// Where each path's first lane led. The other lanes leave a node that is counted in `visits`.
    first_lanes: Vec<VertexIndex>,
    /// The lanes that were tried, and the ways into the converters.
    edges: FxHashSet<(VertexIndex, VertexIndex)>,
    /// Where the first lanes lead that are kept off before all else.
    pub barred: Vec<VertexIndex>,
    /// Where those lead that have no room.
    full: Vec<VertexIndex>,
    /// The nodes that converted on the paths tried.
    makers: BTreeSet<NodeIndex>,
    /// For each turn so far, those of them whose conversions were kept off. The last holds.
    maker_turns: Vec<BTreeSet<NodeIndex>>,
    /// The ports at which all paths begin and end.
    ends: [VertexIndex; 2],
    pub is_wide: bool,
}

impl Detour {
    pub fn reset(&mut self, graph: &Graph, ends: [VertexIndex; 2], tried: &[Path]) {
        self.visited.drain(..).for_each(|node| self.visits[node as usize] = 0);
        self.visits.resize(graph.nodes().len(), 0);
        self.first_lanes.clear();
        self.edges.clear();
        self.barred.clear();
        self.full.clear();
        self.makers.clear();
        self.maker_turns.clear();
        (self.ends, self.is_wide) = (ends, false);
        tried.iter().rev().take(MAX_AVOIDED).for_each(|path| self.avoid(graph, path));
    }

    pub fn avoid(&mut self, graph: &Graph, path: &Path) {
        let mut at = self.ends[0];
        for step in path.steps.iter() {
            let lane = graph.port_of(graph.owner(at), step.method).zip(graph.port(step.node, step.method));
            let Some((from, to)) = lane else { break };
            self.note_conversion(graph, at, from);
            self.edges.insert((from, to));
            at = to;
        }
        self.note_conversion(graph, at, self.ends[1]);

        let [first, ..] = *path.steps else { return };
        self.first_lanes.extend(graph.port(first.node, first.method));
        for node in path.steps.iter().rev().skip(1).filter_map(|step| graph.node_index(step.node)) {
            self.visits[node as usize] = self.visits[node as usize].saturating_add(1);
            self.visited.push(node);
        }
    }

    /// The first lane of `hops` has no room. Returns whether the source has another.
    pub fn close_first_lane(&mut self, graph: &Graph, hops: &[Hop]) -> bool {
        self.full.extend(hops.first().map(|first| first.to));
        let ports = graph.conversions(self.ends[0]).chain([self.ends[0]]);
        ports
            .flat_map(|port| graph.hops_from(port))
            .any(|hop| graph.is_lane(hop) && !self.full.contains(&hop.to))
    }

    pub fn begins_full(&self, hops: &[Hop]) -> bool {
        hops.first().is_some_and(|first| self.full.contains(&first.to))
    }

    fn note_conversion(&mut self, graph: &Graph, from: VertexIndex, to: VertexIndex) {
        if from != to && graph.owner(from) == graph.owner(to) {
            self.edges.insert((from, graph.node(graph.owner(from)).vertices.end - 1));
            self.makers.insert(graph.owner(from));
        }
    }

    /// A path may have been refused for its way to a good maker, while each lane of the right way was tried with a bad
    /// one. So the makers of each refused path have a turn without the others. False once all have had theirs.
    pub fn turn_to_next_makers(&mut self, graph: &Graph, refused: &[Vec<Hop>]) -> bool {
        let others = |hops: &Vec<Hop>| {
            let takes = [self.ends[0]].into_iter().chain(hops.iter().map(|hop| hop.to));
            let gives = hops.iter().map(|hop| hop.from).chain([self.ends[1]]);
            let own = takes.zip(gives).filter(|(from, to)| from != to).map(|(from, _)| graph.owner(from));
            &self.makers - &own.collect()
        };
        let next = refused.iter().map(others).find(|it| !it.is_empty() && !self.maker_turns.contains(it));
        next.map(|others| self.maker_turns.push(others)).is_some()
    }

    /// False if it was wide already.
    pub fn widen(&mut self) -> bool {
        !std::mem::replace(&mut self.is_wide, true)
    }

    pub fn toll(&self, graph: &Graph, home: NodeIndex, hop: Hop) -> Cost {
        if graph.owner(hop.from) == home && self.full.contains(&hop.to) {
            return 2 * LAST_RESORT;
        }
        if graph.owner(hop.from) == home && self.barred.contains(&hop.to) {
            return LAST_RESORT;
        }
        if !graph.is_lane(hop)
            && self.maker_turns.last().is_some_and(|it| it.contains(&graph.owner(hop.from)))
        {
            return LAST_RESORT / 2;
        }
        let again = if self.is_wide && self.edges.contains(&(hop.from, hop.to)) { NO_FIT } else { 0 };
        let times = match graph.owner(hop.from) {
            _ if self.first_lanes.is_empty() || !graph.is_lane(hop) => return again,
            node if node == home => self.first_lanes.iter().filter(|port| **port == hop.to).count() as Cost,
            node => self.visits[node as usize].into(),
        };
        again + times * DETOUR * if self.is_wide { WIDE } else { 1 }
    }
}
