//! Puts one node's terms into the graph, in time that follows its own lanes.

use std::ops::Range;

use tallow_wire::NodeId;

use super::{CONVERTER, Edge, Graph, LOOSE, MethodIndex, Node, NodeIndex, Vertex, VertexIndex};
use crate::frame::MAX_PARTS;
use crate::routes::terms::{Held, Lane, Lanes, Terms};

/// Less waste than this many edges and vertices is not worth a new graph.
const TOLERATED_WASTE: usize = 16_384;
/// What a port counts as. It may leave the name of an invented method behind too.
const PORT_WASTE: usize = 16;

impl Graph {
    /// `lanes` are those of `terms`. Returns the node's place, which it keeps, and whether its ports have moved.
    pub fn put(&mut self, id: NodeId, terms: &Terms<'_>, lanes: Lanes) -> (NodeIndex, bool) {
        let node = *self.index.entry(id).or_insert(self.nodes.len() as NodeIndex);
        if node as usize == self.nodes.len() {
            self.nodes.push(Node {
                id,
                fee: terms.fee,
                spread: terms.spread,
                is_maker: false,
                vertices: 0..0,
            });
            self.claims.push(Default::default());
        }
        let held = &mut self.nodes[node as usize];
        (held.fee, held.spread) = (terms.fee, terms.spread);
        let (had_ports, has_same_ports) = (!held.vertices.is_empty(), self.has_ports(node, &terms.methods));
        let before = std::mem::replace(&mut self.claims[node as usize].lanes, lanes);
        self.version += 1;
        if !has_same_ports || before != self.claims[node as usize].lanes {
            self.unlink(node);
            if !has_same_ports {
                self.add_ports(node, &terms.methods);
            }
            self.lay_edges(node, terms);
            self.link(node, terms);
        }
        self.gaps.take();
        (node, had_ports && !has_same_ports)
    }

    /// Whether what changes have left behind takes half as much room as the rest.
    pub fn is_wasteful(&self) -> bool {
        self.waste > TOLERATED_WASTE.max((self.edges.len() + self.vertices.len()) / 3)
    }

    fn has_ports(&self, node: NodeIndex, methods: &[Held]) -> bool {
        let ports = self.ports(node).map(|port| (self.method(port), self.is_converted(port)));
        ports.eq(methods.iter().map(|held| (held.method, held.converted)))
    }

    fn add_ports(&mut self, node: NodeIndex, methods: &[Held]) {
        let first = self.vertices.len() as VertexIndex;
        for held in methods {
            let method = *self.method_index.entry(held.method).or_insert(self.methods.len() as MethodIndex);
            if method as usize == self.methods.len() {
                self.methods.push(held.method);
            }
            self.vertices.push(Vertex { node, method, ..Vertex::default() });
        }
        self.nodes[node as usize].is_maker = methods.iter().any(|held| held.converted);
        if self.is_maker(node) {
            self.vertices.push(Vertex { node, method: CONVERTER, ..Vertex::default() });
        }
        let vertices = first..self.vertices.len() as VertexIndex;
        for old in std::mem::replace(&mut self.nodes[node as usize].vertices, vertices) {
            self.vertices[old as usize].edges = 0;
            self.waste += PORT_WASTE;
        }
    }

    /// Gives each lane a loose edge, in the node's old place if they fit there.
    fn lay_edges(&mut self, node: NodeIndex, terms: &Terms<'_>) {
        let vertices = self.node(node).vertices.clone();
        let needed = terms.lanes().len() + 2 * terms.methods.iter().filter(|held| held.converted).count();
        let claim = &mut self.claims[node as usize];
        if claim.room.len() < needed {
            self.waste += claim.room.len();
            claim.room = self.edges.len() as u32..(self.edges.len() + needed) as u32;
            self.edges.resize(claim.room.end as usize, Edge::default());
        }
        self.loose = self.loose + terms.lanes().len() - usize::from(claim.loose);
        claim.loose = terms.lanes().len() as u16;

        let (mut next, mut lanes) = (claim.room.start, terms.lanes().peekable());
        let mut lay =
            |vertex: VertexIndex, first_lane: usize, ends: &mut dyn Iterator<Item = VertexIndex>| {
                let first_edge = next;
                for to in ends {
                    self.edges[next as usize] = Edge { to, ..Edge::default() };
                    next += 1;
                }
                let (vertex, edges) = (&mut self.vertices[vertex as usize], (next - first_edge) as u16);
                *vertex = Vertex { first_edge, edges, first_lane: first_lane as u16, ..*vertex };
            };
        let ports = || vertices.clone().zip(&terms.methods);
        for (place, (port, held)) in ports().enumerate() {
            let first_lane = terms.lanes().len() - lanes.len();
            let own = std::iter::from_fn(|| lanes.next_if(|lane| usize::from(lane.method) == place));
            lay(port, first_lane, &mut own.map(|_| LOOSE).chain(held.converted.then(|| vertices.end - 1)));
        }
        if vertices.len() > terms.methods.len() {
            lay(vertices.end - 1, 0, &mut ports().filter(|(_, held)| held.converted).map(|(port, _)| port));
        }
    }

    /// Joins each of the node's lanes that its peer announces too.
    fn link(&mut self, node: NodeIndex, terms: &Terms<'_>) {
        let Node { id, vertices: Range { start, .. }, .. } = *self.node(node);
        for (number, lane) in terms.lanes().enumerate().filter(|(_, lane)| lane.peer != id) {
            let port = start + VertexIndex::from(lane.method);
            let Some((far, far_number, back)) = self.claim_of(lane.peer, self.method_index(port), id) else {
                continue;
            };
            self.join(port, number, Edge::between(lane, back, far));
            self.join(far, far_number, Edge::between(back, lane, port));
        }
    }

    /// The port, the number and the hints of the lane to `peer` that `node` announces.
    fn claim_of(
        &self,
        node: NodeId,
        method: MethodIndex,
        peer: NodeId,
    ) -> Option<(VertexIndex, usize, Lane)> {
        let node = self.node_index(node)?;
        let port = self.vertex(node, method)?;
        let (Vertex { first_lane, edges, .. }, place) =
            (self.vertices[port as usize], port - self.node(node).vertices.start);
        let among = first_lane.into()..(first_lane + edges).into();
        let (number, lane) = self.claims[node as usize].lanes.find(among, place as u8, peer)?;
        Some((port, number, lane))
    }

    fn join(&mut self, port: VertexIndex, lane: usize, edge: Edge) {
        let Vertex { node, first_edge, first_lane, .. } = self.vertices[port as usize];
        self.edges[first_edge as usize + lane - usize::from(first_lane)] = edge;
        self.claims[node as usize].loose -= 1;
        self.loose -= 1;
    }

    /// Makes the peers' edges to the node loose.
    fn unlink(&mut self, node: NodeIndex) {
        let lanes = self.ports(node).flat_map(|port| self.hops_from(port)).filter(|hop| self.is_lane(*hop));
        for hop in Vec::from_iter(lanes) {
            let far = self.vertices[hop.to as usize];
            let back = self.edges[far.places()].iter_mut().find(|edge| { edge.to } == hop.from);
            back.expect("every edge has its reverse").to = LOOSE;
            self.claims[far.node as usize].loose += 1;
            self.loose += 1;
        }
    }
}

impl Edge {
    /// With the lower of the two ends' hints.
    fn between(own: Lane, back: Lane, to: VertexIndex) -> Self {
        let largest_packet = own.largest_packet.min(back.largest_packet);
        let in_packets = largest_packet.times(MAX_PARTS as u64);
        Self {
            to,
            largest_packet,
            largest_bundle: own.largest_bundle.min(back.largest_bundle_in).min(in_packets),
            largest_bundle_in: own.largest_bundle_in.min(back.largest_bundle).min(in_packets),
        }
    }
}
