//! Builds a graph in passes over its nodes, and can stop between any two of them.

use std::collections::BTreeSet;

use tallow_money::Method;
use tallow_wire::NodeId;

use super::{Adjacency, CONVERTER, Edge, Graph, HalfOpen, Node, NodeIndex, Unheard, Vertex, VertexIndex};
use crate::frame::MAX_PARTS;
use crate::routes::terms::{Lane, Terms};

/// What a pass spends on a node beside its lanes, counted in lanes.
const NODE_WORK: usize = 8;

/// The terms are read in each pass and never collected, because an allocator tends to keep what a build has used,
/// in each of thousands of processes.
#[derive(Default)]
pub(in crate::routes) struct Builder {
    graph: Graph,
    pass: Pass,
    next: usize,
    methods: BTreeSet<Method>,
    vertices: usize,
    edges: usize,
    /// The edges that either end claims, and for each whether the other end does too.
    offered: Adjacency,
    mutual: Vec<bool>,
    unheard: Unheard,
    half_open: HalfOpen,
}

#[derive(Clone, Copy, Default)]
enum Pass {
    #[default]
    Count,
    AddNodes,
    OfferEdges,
    MatchEdges,
}

impl Builder {
    /// Goes on for about `work` lanes. `announced` gives each of the `nodes` in rising order of id, and is the
    /// same in every call.
    pub fn step<'a>(
        &mut self,
        nodes: usize,
        announced: impl Fn(usize) -> (NodeId, Terms<'a>),
        mut work: usize,
    ) -> Option<Graph> {
        while work > 0 {
            if self.next == nodes {
                match self.end_pass(nodes) {
                    Some(graph) => return Some(graph),
                    None => continue,
                }
            }
            let lanes = match self.pass {
                Pass::Count => self.count(&announced(self.next).1),
                Pass::AddNodes => self.graph.add_node(announced(self.next)),
                Pass::OfferEdges => self.graph.offer_edges(
                    self.next,
                    &announced(self.next).1,
                    &mut self.offered,
                    &mut self.unheard,
                    &mut self.half_open,
                ),
                Pass::MatchEdges => self.match_edges(),
            };
            (self.next, work) = (self.next + 1, work.saturating_sub(NODE_WORK + lanes));
        }
        None
    }

    fn end_pass(&mut self, nodes: usize) -> Option<Graph> {
        self.next = 0;
        self.pass = match self.pass {
            Pass::Count => {
                self.graph.methods.extend(std::mem::take(&mut self.methods));
                self.graph.method_index.extend(self.graph.methods.iter().copied().zip(0..));
                self.graph.nodes.reserve_exact(nodes);
                self.graph.index.reserve(nodes);
                self.graph.vertices.reserve_exact(self.vertices);
                self.offered.ends.reserve_exact(self.vertices);
                self.offered.edges.reserve_exact(self.edges);
                self.mutual.reserve_exact(self.edges);
                Pass::AddNodes
            }
            Pass::AddNodes => Pass::OfferEdges,
            Pass::OfferEdges => Pass::MatchEdges,
            Pass::MatchEdges => {
                let Self { graph, mut offered, mutual, unheard, half_open, .. } = std::mem::take(self);
                offered.keep(&mutual);
                return Some(Graph { edges: offered, unheard, half_open, ..graph });
            }
        };
        None
    }

    /// Each pass returns the lanes or methods that it looked at.
    fn count(&mut self, terms: &Terms<'_>) -> usize {
        self.methods.extend(terms.methods.iter().map(|held| held.method));
        let converted = terms.methods.iter().filter(|held| held.converted).count();
        self.vertices += terms.methods.len() + usize::from(converted > 0);
        self.edges += terms.lanes().len() + 2 * converted;
        terms.methods.len()
    }

    /// Gives each edge that has a reverse the lower of the two ends' hints.
    fn match_edges(&mut self) -> usize {
        let (offered, before) = (&mut self.offered, self.mutual.len());
        for vertex in self.graph.nodes[self.next].vertices.clone() {
            for place in offered.places(vertex) {
                let back = offered.between(offered.edges[place].to, vertex).copied();
                self.mutual.push(back.is_some());
                self.half_open.joins_ports |= back.is_none();
                if let Some(back) = back {
                    let edge = &mut offered.edges[place];
                    edge.largest_packet = edge.largest_packet.min(back.largest_packet);
                    let in_packets = edge.largest_packet.times(MAX_PARTS as u64);
                    edge.largest_bundle = edge.largest_bundle.min(back.largest_bundle_in).min(in_packets);
                    edge.largest_bundle_in = edge.largest_bundle_in.min(back.largest_bundle).min(in_packets);
                    let [out, inward] = &mut self.graph.vertices[vertex as usize].widest;
                    (*out, *inward) = (edge.largest_bundle.max(*out), edge.largest_bundle_in.max(*inward));
                }
            }
        }
        self.mutual.len() - before
    }
}

impl Graph {
    fn add_node(&mut self, (id, terms): (NodeId, Terms<'_>)) -> usize {
        let (node, first) = (self.nodes.len() as NodeIndex, self.vertices.len() as VertexIndex);
        for held in &terms.methods {
            let method = self.methods.binary_search(&held.method).expect("every method was listed") as u32;
            self.vertices.push(Vertex { node, method, widest: Default::default() });
        }
        if terms.methods.iter().any(|held| held.converted) {
            self.vertices.push(Vertex { node, method: CONVERTER, widest: Default::default() });
        }
        let vertices = first..self.vertices.len() as VertexIndex;
        self.nodes.push(Node { id, fee: terms.fee, spread: terms.spread, vertices });
        self.index.insert(id, node);
        terms.methods.len()
    }

    /// Adds the edges that one node claims for its vertices.
    fn offer_edges(
        &self,
        node: usize,
        terms: &Terms<'_>,
        offered: &mut Adjacency,
        unheard: &mut Unheard,
        half_open: &mut HalfOpen,
    ) -> usize {
        let node = &self.nodes[node];
        let inner = |to| Edge { to, ..Edge::default() };
        let ports = || node.vertices.clone().zip(&terms.methods);
        let mut lanes = terms.lanes().filter(|lane| lane.peer != node.id).peekable();
        for (place, (port, held)) in ports().enumerate() {
            let method = self.vertices[port as usize].method;
            let in_method = std::iter::from_fn(|| lanes.next_if(|lane| usize::from(lane.method) == place));
            let to_peers = in_method.filter_map(|lane| {
                let Some(peer) = self.node_index(lane.peer) else {
                    unheard.note(lane.peer, node.id);
                    return None;
                };
                let Some(to) = self.vertex(peer, method) else {
                    half_open.ports.insert((peer, held.method));
                    return None;
                };
                let Lane { largest_packet, largest_bundle, largest_bundle_in, .. } = lane;
                Some(Edge { to, largest_packet, largest_bundle, largest_bundle_in })
            });
            offered.push_vertex(to_peers.chain(held.converted.then(|| inner(node.vertices.end - 1))));
        }
        if node.vertices.len() > terms.methods.len() {
            offered.push_vertex(ports().filter(|(_, held)| held.converted).map(|(port, _)| inner(port)));
        }
        terms.lanes().len() + terms.methods.len()
    }
}

impl Adjacency {
    fn push_vertex(&mut self, edges: impl Iterator<Item = Edge>) {
        let start = self.edges.len();
        self.edges.extend(edges);
        self.edges[start..].sort_unstable_by_key(|edge| edge.to);
        self.ends.push(self.edges.len() as u32);
    }

    fn keep(&mut self, wanted: &[bool]) {
        let (mut start, mut kept) = (0, 0);
        for end in &mut self.ends {
            kept += wanted[start..*end as usize].iter().filter(|wanted| **wanted).count() as u32;
            start = std::mem::replace(end, kept) as usize;
        }
        let mut wanted = wanted.iter();
        self.edges.retain(|_| wanted.next() == Some(&true));
    }
}
