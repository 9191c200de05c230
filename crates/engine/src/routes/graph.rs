//! The lanes that both ends announce, laid out for searching.
//!
//! A vertex is a *port*, one method at one node, or a maker's *desk*. Lanes join ports of the same method,
//! and a desk joins the ports that its maker converts. Every edge has its reverse. Nodes are in order of id,
//! so the same announcements give the same graph wherever it is built.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use tallow_money::{Method, Ppm};
use tallow_wire::NodeId;

use super::terms::{Hint, Terms};
use super::{LONGEST_PATH, Path, Step};

pub(super) type NodeIndex = u32;
pub(super) type VertexIndex = u32;

/// Stands for the method of a desk.
const DESK: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Graph {
    nodes: Vec<Node>,
    index: HashMap<NodeId, NodeIndex>,
    methods: Vec<Method>,
    vertices: Vec<Vertex>,
    edges: Adjacency,
}

pub(super) struct Node {
    pub id: NodeId,
    pub fee: Ppm,
    pub spread: Ppm,
    /// Its ports in order of method, then its desk if it has one.
    pub vertices: Range<VertexIndex>,
}

#[derive(Clone, Copy)]
struct Vertex {
    node: NodeIndex,
    method: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Edge {
    pub to: VertexIndex,
    largest_packet: Hint,
    largest_bundle: Hint,
}

/// An edge in the direction of travel. Those of a path are all lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hop {
    pub from: VertexIndex,
    pub to: VertexIndex,
}

/// The edges of each vertex in turn, in order of where they lead.
#[derive(Default)]
struct Adjacency {
    edges: Vec<Edge>,
    ends: Vec<u32>,
}

impl Adjacency {
    fn with_capacity(vertices: usize, edges: usize) -> Self {
        Self { edges: Vec::with_capacity(edges), ends: Vec::with_capacity(vertices) }
    }

    fn push_vertex(&mut self, edges: impl Iterator<Item = Edge>) {
        let start = self.edges.len();
        self.edges.extend(edges);
        self.edges[start..].sort_unstable_by_key(|edge| edge.to);
        self.ends.push(self.edges.len() as u32);
    }

    /// Drops the edges that have no reverse, and gives the others the lower of the two ends' hints.
    fn keep_mutual(&mut self) {
        let mut mutual = Vec::with_capacity(self.edges.len());
        for vertex in 0..self.ends.len() as VertexIndex {
            for place in self.places(vertex) {
                let back = self.between(self.edges[place].to, vertex).copied();
                mutual.push(back.is_some());
                if let Some(back) = back {
                    let edge = &mut self.edges[place];
                    edge.largest_packet = edge.largest_packet.min(back.largest_packet);
                    edge.largest_bundle = edge.largest_bundle.min(back.largest_bundle);
                }
            }
        }
        let (mut start, mut kept) = (0, 0);
        for end in &mut self.ends {
            kept += mutual[start..*end as usize].iter().filter(|mutual| **mutual).count() as u32;
            start = std::mem::replace(end, kept) as usize;
        }
        let mut mutual = mutual.into_iter();
        self.edges.retain(|_| mutual.next() == Some(true));
    }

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
    /// `announced` is in rising order of id. It is read three times and never collected, because an
    /// allocator tends to keep what a build has used, in each of thousands of processes.
    pub fn new<'a>(announced: impl ExactSizeIterator<Item = (NodeId, Terms<'a>)> + Clone) -> Self {
        let (mut methods, mut vertices, mut edges) = (BTreeSet::new(), 0, 0);
        for (_, terms) in announced.clone() {
            methods.extend(terms.methods.iter().map(|held| held.method));
            let converted = terms.methods.iter().filter(|held| held.converted).count();
            vertices += terms.methods.len() + usize::from(converted > 0);
            edges += terms.lanes().len() + 2 * converted;
        }
        let mut graph = Self {
            nodes: Vec::with_capacity(announced.len()),
            index: HashMap::with_capacity(announced.len()),
            methods: methods.into_iter().collect(),
            vertices: Vec::with_capacity(vertices),
            edges: Adjacency::default(),
        };
        announced.clone().for_each(|(id, terms)| graph.add_node(id, &terms));

        let mut offered = Adjacency::with_capacity(vertices, edges);
        for (node, (_, terms)) in graph.nodes.iter().zip(announced) {
            graph.offer_edges(node, &terms, &mut offered);
        }
        offered.keep_mutual();
        Self { edges: offered, ..graph }
    }

    fn add_node(&mut self, id: NodeId, terms: &Terms<'_>) {
        let (node, first) = (self.nodes.len() as NodeIndex, self.vertices.len() as VertexIndex);
        for held in &terms.methods {
            let method = self.methods.binary_search(&held.method).expect("every method was listed") as u32;
            self.vertices.push(Vertex { node, method });
        }
        if terms.methods.iter().any(|held| held.converted) {
            self.vertices.push(Vertex { node, method: DESK });
        }
        let vertices = first..self.vertices.len() as VertexIndex;
        self.nodes.push(Node { id, fee: terms.fee, spread: terms.spread, vertices });
        self.index.insert(id, node);
    }

    /// Adds the edges that one node claims for its vertices.
    fn offer_edges(&self, node: &Node, terms: &Terms<'_>, offered: &mut Adjacency) {
        let inner = |to| Edge { to, largest_packet: Hint::default(), largest_bundle: Hint::default() };
        let ports = || node.vertices.clone().zip(&terms.methods);
        let mut lanes = terms.lanes().filter(|lane| lane.peer != node.id).peekable();
        for (place, (port, held)) in ports().enumerate() {
            let method = self.vertices[port as usize].method;
            let in_method = std::iter::from_fn(|| lanes.next_if(|lane| usize::from(lane.method) == place));
            let to_peers = in_method.filter_map(|lane| {
                let to = self.vertex(self.node_index(lane.peer)?, method)?;
                Some(Edge { to, largest_packet: lane.largest_packet, largest_bundle: lane.largest_bundle })
            });
            offered.push_vertex(to_peers.chain(held.converted.then(|| inner(node.vertices.end - 1))));
        }
        if node.vertices.len() > terms.methods.len() {
            offered.push_vertex(ports().filter(|(_, held)| held.converted).map(|(port, _)| inner(port)));
        }
    }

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

    pub fn is_desk(&self, vertex: VertexIndex) -> bool {
        self.vertices[vertex as usize].method == DESK
    }

    /// Whether the edge joins two nodes, and not a port and a desk.
    pub fn is_lane(&self, edge: Hop) -> bool {
        self.owner(edge.from) != self.owner(edge.to)
    }

    pub fn edges(&self, vertex: VertexIndex) -> &[Edge] {
        self.edges.of(vertex)
    }

    pub fn port(&self, id: NodeId, method: Method) -> Option<VertexIndex> {
        self.vertex(self.node_index(id)?, self.methods.binary_search(&method).ok()? as u32)
    }

    fn vertex(&self, node: NodeIndex, method: u32) -> Option<VertexIndex> {
        let Range { start, end } = self.node(node).vertices;
        let own = &self.vertices[start as usize..end as usize];
        own.binary_search_by_key(&method, |vertex| vertex.method).ok().map(|place| start + place as u32)
    }

    /// The other ports that the owner of `port` converts it to and from.
    pub fn conversions(&self, port: VertexIndex) -> impl Iterator<Item = VertexIndex> {
        let desk = self.node(self.owner(port)).vertices.end - 1;
        let converted = self.is_desk(desk) && self.edges.between(desk, port).is_some();
        let ports = if converted { self.edges(desk) } else { &[] };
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
            let Vertex { node, method } = self.vertices[hop.to as usize];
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

    /// How often a random walk from `home`, as long as the longest path, visits each node. Keys are free but
    /// lanes to honest nodes are not, so however many nodes an attacker invents, they share the few walks
    /// that cross its real lanes.
    pub fn standing(&self, home: NodeId) -> Vec<u64> {
        let mut standing = vec![0; self.nodes.len()];
        let mut walks: Vec<u64> = self.nodes.iter().map(|node| u64::from(node.id == home) << 56).collect();
        for _ in 0..LONGEST_PATH {
            let before = std::mem::replace(&mut walks, vec![0; self.nodes.len()]);
            for (node, here) in (0..).zip(before).filter(|(_, here)| *here > 0) {
                let share = here / self.peers(node).count().max(1) as u64;
                self.peers(node).for_each(|peer| walks[peer as usize] += share);
            }
            standing.iter_mut().zip(&walks).for_each(|(visits, here)| *visits += here);
        }
        standing
    }

    /// The far end of each of a node's lanes.
    pub fn peers(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let edges = self.node(node).vertices.clone().flat_map(|vertex| self.edges(vertex));
        edges.map(|edge| self.owner(edge.to)).filter(move |peer| *peer != node)
    }
}
