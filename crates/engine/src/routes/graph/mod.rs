//! The lanes that both ends announce, laid out for searching.
//!
//! A vertex is a *port*, one method at one node, or a maker's *converter*. Lanes join ports of the same method,
//! and a converter joins the ports that its maker converts. Every edge has its reverse. Nodes are in order of id,
//! so the same announcements give the same graph wherever it is built.

mod build;

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use tallow_money::{Method, Ppm};
use tallow_wire::NodeId;

pub(super) use self::build::Builder;
use super::terms::Hint;
use super::{Path, Step};

pub(super) type NodeIndex = u32;
pub(super) type VertexIndex = u32;
pub(super) type MethodIndex = u32;

/// Stands for the method of a converter.
const CONVERTER: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Graph {
    nodes: Vec<Node>,
    index: HashMap<NodeId, NodeIndex>,
    methods: Vec<Method>,
    method_index: HashMap<Method, MethodIndex>,
    vertices: Vec<Vertex>,
    edges: Adjacency,
    pub unheard: Unheard,
    pub half_open: HalfOpen,
}

/// Lanes between known nodes that only one end announces. That is how a freeze looks, which may have ended already.
#[derive(Default)]
pub(super) struct HalfOpen {
    /// One of them joins two ports.
    pub joins_ports: bool,
    /// The ports that the others would add.
    pub ports: HashSet<(NodeIndex, Method)>,
}

/// Nodes that a peer announces a lane with, and whose own announcement has not come. Tables are not journalled, so
/// that is how a node looks that has been down since the others restarted, and all that lies behind it is unknown.
#[derive(Default)]
pub(super) struct Unheard {
    /// With the first node that named each.
    named_by: HashMap<NodeId, NodeId>,
    /// One of them lies between two known nodes.
    pub has_relay: bool,
}

impl Unheard {
    fn note(&mut self, node: NodeId, by: NodeId) {
        self.has_relay |= *self.named_by.entry(node).or_insert(by) != by;
    }

    pub fn is_empty(&self) -> bool {
        self.named_by.is_empty()
    }
}

pub(super) struct Node {
    pub id: NodeId,
    pub fee: Ppm,
    pub spread: Ppm,
    /// Its ports in order of method, then its converter if it has one.
    pub vertices: Range<VertexIndex>,
}

#[derive(Clone, Copy)]
struct Vertex {
    node: NodeIndex,
    method: MethodIndex,
    /// The largest bundle that any of its lanes sends, and that any takes in.
    widest: [Hint; 2],
}

/// Packed, because edges are most of a graph.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(2))]
pub(super) struct Edge {
    pub to: VertexIndex,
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

/// The edges of each vertex in turn, in order of where they lead.
#[derive(Default)]
struct Adjacency {
    edges: Vec<Edge>,
    ends: Vec<u32>,
}

impl Adjacency {
    fn places(&self, vertex: VertexIndex) -> Range<usize> {
        let start = vertex.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        start as usize..self.ends[vertex as usize] as usize
    }

    fn of(&self, vertex: VertexIndex) -> &[Edge] {
        &self.edges[self.places(vertex)]
    }

    fn between(&self, from: VertexIndex, to: VertexIndex) -> Option<&Edge> {
        let edges = self.of(from);
        edges.binary_search_by_key(&to, |edge| edge.to).ok().map(|at| &edges[at])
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

    pub fn edge_count(&self) -> usize {
        self.edges.edges.len()
    }

    pub fn owner(&self, vertex: VertexIndex) -> NodeIndex {
        self.vertices[vertex as usize].node
    }

    pub fn is_converter(&self, vertex: VertexIndex) -> bool {
        self.vertices[vertex as usize].method == CONVERTER
    }

    pub fn is_maker(&self, node: NodeIndex) -> bool {
        self.node(node).vertices.clone().next_back().is_some_and(|last| self.is_converter(last))
    }

    /// Whether the edge joins two nodes, and not a port and a converter.
    pub fn is_lane(&self, edge: Hop) -> bool {
        self.owner(edge.from) != self.owner(edge.to)
    }

    pub fn edges(&self, vertex: VertexIndex) -> &[Edge] {
        self.edges.of(vertex)
    }

    pub fn hops_from(&self, from: VertexIndex) -> impl Iterator<Item = Hop> {
        self.edges(from).iter().map(move |edge| Hop {
            from,
            to: edge.to,
            largest_bundle: edge.largest_bundle,
        })
    }

    pub fn hops_into(&self, to: VertexIndex) -> impl Iterator<Item = Hop> {
        self.edges(to).iter().map(move |edge| Hop {
            from: edge.to,
            to,
            largest_bundle: edge.largest_bundle_in,
        })
    }

    /// There must be such an edge.
    pub fn hop(&self, from: VertexIndex, to: VertexIndex) -> Hop {
        Hop {
            from,
            to,
            largest_bundle: self.edges.between(from, to).expect("a hop is an edge").largest_bundle,
        }
    }

    /// The largest bundle that can leave by `port`, and the largest that can arrive there. A maker has other
    /// ports for that.
    pub fn widest(&self, port: VertexIndex) -> [f32; 2] {
        if self.is_maker(self.owner(port)) {
            [f32::INFINITY; 2]
        } else {
            self.vertices[port as usize].widest.map(Hint::float)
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
        let Range { start, end } = self.node(node).vertices;
        let own = &self.vertices[start as usize..end as usize];
        own.binary_search_by_key(&method, |vertex| vertex.method).ok().map(|place| start + place as u32)
    }

    /// The other ports that the owner of `port` converts it to and from.
    pub fn conversions(&self, port: VertexIndex) -> impl Iterator<Item = VertexIndex> {
        let converter = self.node(self.owner(port)).vertices.end - 1;
        let converted = self.is_converter(converter) && self.edges.between(converter, port).is_some();
        let ports = if converted { self.edges(converter) } else { &[] };
        ports.iter().map(|edge| edge.to).filter(move |other| *other != port)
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
            let edge = self.edges.between(hop.from, hop.to).expect("a hop is an edge");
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
