//! The lanes that both ends announce, laid out for searching.
//!
//! A vertex is a *port*, one method at one node, or a maker's *converter*. Lanes join ports of the same method,
//! and a converter joins the ports that its maker converts. Every edge has its reverse.
//!
//! The graph is changed in place. A node keeps its number for as long as the graph lasts, and a vertex its meaning.

mod gaps;
mod patch;

use std::ops::Range;
use std::sync::OnceLock;

use foldhash::HashMap;
use tallow_money::{Method, Ppm};
use tallow_wire::NodeId;

use self::gaps::Gaps;
use super::terms::{Hint, Lanes};
use super::{Path, Step};

pub(super) type NodeIndex = u32;
pub(super) type VertexIndex = u32;
pub(super) type MethodIndex = u32;

/// Stands for the method of a converter.
const CONVERTER: u32 = u32::MAX;
/// Where an edge leads whose lane the other end does not announce.
const LOOSE: VertexIndex = VertexIndex::MAX;

#[derive(Default)]
pub(super) struct Graph {
    nodes: Vec<Node>,
    index: HashMap<NodeId, NodeIndex>,
    methods: Vec<Method>,
    method_index: HashMap<Method, MethodIndex>,
    vertices: Vec<Vertex>,
    edges: Vec<Edge>,
    /// By node.
    claims: Vec<Claim>,
    loose: usize,
    /// The edges and vertices that changes have left behind.
    waste: usize,
    version: u64,
    gaps: OnceLock<Gaps>,
}

/// What a node announces. Each of its lanes has an edge, in the same order.
#[derive(Default)]
struct Claim {
    lanes: Lanes,
    /// The node's place among the edges.
    room: Range<u32>,
    loose: u16,
}

pub(super) struct Node {
    pub id: NodeId,
    pub fee: Ppm,
    pub spread: Ppm,
    is_maker: bool,
    /// Its ports in order of method, then its converter if it has one.
    pub vertices: Range<VertexIndex>,
}

#[derive(Clone, Copy, Default)]
struct Vertex {
    node: NodeIndex,
    method: MethodIndex,
    first_edge: u32,
    /// A port's lanes come first, and then its way into the converter.
    edges: u16,
    /// Among the lanes that its node announces.
    first_lane: u16,
}

/// Packed, because edges are most of a graph.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(2))]
struct Edge {
    to: VertexIndex,
    largest_packet: Hint,
    /// Towards `to`, and back from there.
    largest_bundle: Hint,
    largest_bundle_in: Hint,
}

/// An edge in the direction of travel. Those of a path are all lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hop {
    pub from: VertexIndex,
    pub to: VertexIndex,
    pub largest_bundle: Hint,
}

impl Vertex {
    fn places(self) -> Range<usize> {
        self.first_edge as usize..self.first_edge as usize + usize::from(self.edges)
    }
}

impl Edge {
    fn reversed(self, to: VertexIndex) -> Self {
        Self { to, largest_bundle: self.largest_bundle_in, largest_bundle_in: self.largest_bundle, ..self }
    }
}

impl Graph {
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn node(&self, node: NodeIndex) -> &Node {
        &self.nodes[node as usize]
    }

    pub fn node_index(&self, id: NodeId) -> Option<NodeIndex> {
        self.index.get(&id).copied()
    }

    pub fn vertex_count(&self) -> usize {
        self.vertices.len()
    }

    /// Moves with every change.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn owner(&self, vertex: VertexIndex) -> NodeIndex {
        self.vertices[vertex as usize].node
    }

    pub fn is_converter(&self, vertex: VertexIndex) -> bool {
        self.vertices[vertex as usize].method == CONVERTER
    }

    pub fn is_maker(&self, node: NodeIndex) -> bool {
        self.node(node).is_maker
    }

    /// Whether the edge joins two nodes, and not a port and a converter.
    pub fn is_lane(&self, edge: Hop) -> bool {
        self.owner(edge.from) != self.owner(edge.to)
    }

    /// The edges that a search looks at, loose ones included.
    pub fn degree(&self, vertex: VertexIndex) -> usize {
        self.vertices[vertex as usize].edges.into()
    }

    /// How many of a node's lanes the other end announces too, and how many it does not.
    pub fn lane_counts(&self, node: NodeIndex) -> (u64, u64) {
        let Claim { lanes, loose, .. } = &self.claims[node as usize];
        (lanes.len() as u64 - u64::from(*loose), (*loose).into())
    }

    fn edges(&self, vertex: VertexIndex) -> impl DoubleEndedIterator<Item = Edge> {
        self.edges[self.vertices[vertex as usize].places()].iter().copied().filter(|edge| edge.to != LOOSE)
    }

    /// Each edge from the vertex, and its reverse.
    pub fn both_ways(&self, from: VertexIndex) -> impl Iterator<Item = [Hop; 2]> {
        self.edges(from).map(move |Edge { to, largest_bundle, largest_bundle_in, .. }| {
            [Hop { from, to, largest_bundle }, Hop { from: to, to: from, largest_bundle: largest_bundle_in }]
        })
    }

    pub fn hops_from(&self, from: VertexIndex) -> impl Iterator<Item = Hop> {
        self.both_ways(from).map(|[hop, _]| hop)
    }

    pub fn hop(&self, from: VertexIndex, to: VertexIndex) -> Option<Hop> {
        self.between(from, to).map(|Edge { largest_bundle, .. }| Hop { from, to, largest_bundle })
    }

    fn between(&self, from: VertexIndex, to: VertexIndex) -> Option<Edge> {
        let find = |from, to: VertexIndex| self.edges(from).find(|edge| { edge.to } == to);
        match self.degree(from) <= self.degree(to) {
            true => find(from, to),
            false => find(to, from).map(|back| back.reversed(to)),
        }
    }

    /// The largest bundle that can leave by `port`, and the largest that can arrive there. A maker has other
    /// ports for that.
    pub fn widest(&self, port: VertexIndex) -> [f32; 2] {
        if self.is_maker(self.owner(port)) {
            [f32::INFINITY; 2]
        } else {
            let wider =
                |most: [Hint; 2], hops: [Hop; 2]| [0, 1].map(|way| most[way].max(hops[way].largest_bundle));
            self.both_ways(port).fold(Default::default(), wider).map(Hint::float)
        }
    }

    pub fn method_count(&self) -> usize {
        self.methods.len()
    }

    pub fn method_index(&self, port: VertexIndex) -> MethodIndex {
        self.vertices[port as usize].method
    }

    pub fn method(&self, port: VertexIndex) -> Method {
        self.methods[self.method_index(port) as usize]
    }

    pub fn port(&self, id: NodeId, method: Method) -> Option<VertexIndex> {
        self.port_of(self.node_index(id)?, method)
    }

    pub fn port_of(&self, node: NodeIndex, method: Method) -> Option<VertexIndex> {
        self.vertex(node, *self.method_index.get(&method)?)
    }

    fn vertex(&self, node: NodeIndex, method: u32) -> Option<VertexIndex> {
        self.node(node).vertices.clone().find(|vertex| self.method_index(*vertex) == method)
    }

    pub fn ports(&self, node: NodeIndex) -> Range<VertexIndex> {
        let Range { start, end } = self.node(node).vertices;
        start..end - u32::from(self.is_maker(node))
    }

    pub fn is_converted(&self, port: VertexIndex) -> bool {
        let last = self.node(self.owner(port)).vertices.end - 1;
        self.edges[self.vertices[port as usize].places()].last().is_some_and(|edge| { edge.to } == last)
    }

    /// The other ports that the owner of `port` converts it to and from.
    pub fn conversions(&self, port: VertexIndex) -> impl Iterator<Item = VertexIndex> {
        let converter = self.is_converted(port).then(|| self.node(self.owner(port)).vertices.end - 1);
        let ports = converter.into_iter().flat_map(|converter| self.edges(converter));
        ports.map(|edge| edge.to).filter(move |other| *other != port)
    }

    /// If the hops come to some node twice, the ports by which they first enter it and last leave it.
    pub fn repeat(&self, hops: &[Hop]) -> Option<[VertexIndex; 2]> {
        hops.iter().enumerate().find_map(|(place, entry)| {
            let exit =
                hops.iter().skip(place + 2).rfind(|exit| self.owner(exit.from) == self.owner(entry.to))?;
            Some([entry.to, exit.from])
        })
    }

    pub fn path(&self, hops: &[Hop]) -> Path {
        let steps = hops.iter().map(|hop| {
            let edge = self.between(hop.from, hop.to).expect("a hop is an edge");
            let Vertex { node, method, .. } = self.vertices[hop.to as usize];
            Step {
                node: self.node(node).id,
                method: self.methods[method as usize],
                fee: self.node(node).fee,
                largest_packet: edge.largest_packet.amount(),
                largest_bundle: edge.largest_bundle.amount(),
            }
        });
        Path { steps: steps.collect() }
    }

    /// The far end of each of a node's lanes.
    pub fn peers(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let edges = self.node(node).vertices.clone().flat_map(|vertex| self.edges(vertex));
        edges.map(|edge| self.owner(edge.to)).filter(move |peer| *peer != node)
    }
}
