//! Tells which makers could convert for a payment. A node hears the prices of others too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::successors;
use std::sync::Arc;

use tallow_money::Method;
use tallow_wire::NodeId;

use super::graph::{Graph, NodeIndex, VertexIndex};
use super::{MAX_PATH_STEPS, Want};

/// The announced lanes. It can be kept while the routes offer paths.
pub struct Reach {
    pub(super) graph: Arc<Graph>,
    pub(super) home: NodeId,
}

/// The part of a path before its conversion, or the part after it taken backwards.
#[derive(Clone, Copy)]
struct Leg {
    start: VertexIndex,
    /// The node at which the other leg starts. No way passes it.
    end: NodeIndex,
    /// The method in which it meets the maker.
    method: Method,
    /// The other leg's. Nothing on this one is converted to that.
    other: Method,
}

/// The nodes from a leg's start to each maker, both included.
type Ways = BTreeMap<NodeIndex, Vec<NodeIndex>>;

impl Reach {
    /// Those of the `candidates` for which a whole path is found, on which they convert `from` to `to`.
    pub fn makers(
        &self,
        want: &Want<'_>,
        (from, to): (Method, Method),
        candidates: impl Iterator<Item = NodeId>,
    ) -> BTreeSet<NodeId> {
        let graph = &self.graph;
        let (Some(source), Some(target)) =
            (graph.port(self.home, want.from), graph.port(want.to, want.to_method))
        else {
            return BTreeSet::new();
        };
        let inward = Leg { start: source, end: graph.owner(target), method: from, other: to };
        let outward = Leg { start: target, end: graph.owner(source), method: to, other: from };
        let makers = BTreeSet::from_iter(candidates.filter_map(|id| graph.node_index(id)));
        let [ways_in, ways_out] = [inward, outward].map(|leg| self.ways(leg, makers.clone(), &[]));
        let has_path = |maker: &NodeIndex| {
            let (Some(way_in), Some(way_out)) = (ways_in.get(maker), ways_out.get(maker)) else {
                return false;
            };
            // Where the shortest ways cross, one of them may have a way round the other.
            let goes_round = |leg, way: &[NodeIndex]| {
                let passed = way.get(1..way.len() - 1).unwrap_or_default();
                self.ways(leg, [*maker].into(), passed).get(maker).is_some_and(|other| is_legal(way, other))
            };
            is_legal(way_in, way_out) || goes_round(outward, way_in) || goes_round(inward, way_out)
        };
        makers.into_iter().filter(has_path).map(|maker| graph.node(maker).id).collect()
    }

    /// The shortest ways to `makers` that pass no `barred` node.
    fn ways(&self, leg: Leg, mut makers: BTreeSet<NodeIndex>, barred: &[NodeIndex]) -> Ways {
        let graph = &self.graph;
        let (mut before, mut open) = (vec![None; graph.vertex_count()], VecDeque::from([leg.start]));
        before[leg.start as usize] = Some(leg.start);
        let mut ways = Ways::new();
        while let Some(vertex) = open.pop_front().filter(|_| !makers.is_empty()) {
            let (node, is_converter) = (graph.owner(vertex), graph.is_converter(vertex));
            if !is_converter
                && graph.method(vertex) == leg.method
                && graph.is_maker(node)
                && makers.remove(&node)
            {
                let back = successors(Some(vertex), |at| before[*at as usize].filter(|_| *at != leg.start));
                let mut way = Vec::from_iter(back.map(|at| graph.owner(at)));
                way.dedup();
                way.reverse();
                ways.insert(node, way);
            }
            let is_end = node == leg.end && leg.end != graph.owner(leg.start);
            for hop in graph.hops_from(vertex) {
                let is_open = match is_converter {
                    // Another maker's conversion may lack room too, so a leg that needs none has none.
                    true => graph.method(hop.to) != leg.other && graph.method(leg.start) != leg.method,
                    false if is_end => !graph.is_lane(hop),
                    false => !barred.contains(&graph.owner(hop.to)),
                };
                if is_open && before[hop.to as usize].is_none() {
                    before[hop.to as usize] = Some(vertex);
                    open.push_back(hop.to);
                }
            }
        }
        ways
    }
}

/// Whether two ways to one maker make a path. Only a swap comes to a node twice, when it ends where it began.
fn is_legal(one: &[NodeIndex], other: &[NodeIndex]) -> bool {
    let nodes = Vec::from_iter(one.iter().chain(other.iter().rev().skip(1)));
    let is_distinct = |nodes: &[&NodeIndex]| BTreeSet::from_iter(nodes).len() == nodes.len();
    let steps = nodes.len() - 1;
    steps <= MAX_PATH_STEPS && is_distinct(&nodes[1..]) && is_distinct(&nodes[..steps])
}
