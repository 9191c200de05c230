//! What a path costs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tallow_wire::NodeId;

use super::graph::{Graph, Hop, MethodIndex, VertexIndex};

/// Parts per million of the amount sent.
pub(super) type Cost = u32;

/// What a hop costs beside its fee. Each one is a sync, two messages and a chance to fail.
pub const HOP_PRICE: u32 = 500;
/// Each source adds no more than this to each node's price, always the same for the pair. So ties fall
/// differently for different senders, and the same way for all of one sender's payments.
pub const TIE_SPREAD: u32 = 64;

pub(super) const UNREACHED: Cost = Cost::MAX;

/// What experience, prices and the amount add to the announced cost of an edge.
pub(super) trait Tolls: Fn(Hop) -> Cost {}
impl<T: Fn(Hop) -> Cost> Tolls for T {}

/// From one port to another.
#[derive(Clone, Copy)]
pub(super) struct Journey {
    pub source: VertexIndex,
    pub target: VertexIndex,
    salt: u64,
    /// The source's method, if the target has another.
    sold: Option<MethodIndex>,
}

/// The edges of a journey, conversions included.
#[derive(Clone)]
pub(super) struct Walk {
    /// By the announcements alone.
    pub price: Cost,
    pub edges: Box<[Hop]>,
}

impl Journey {
    pub fn new(graph: &Graph, source: VertexIndex, target: VertexIndex) -> Self {
        let sold = Some(graph.method_index(source)).filter(|method| *method != graph.method_index(target));
        Self { source, target, salt: 0, sold }.with_ties_of(graph.node(graph.owner(source)).id)
    }

    pub fn with_ties_of(self, chooser: NodeId) -> Self {
        Self { salt: bits(chooser).rotate_left(32), ..self }
    }

    /// The announced cost of one edge. A node is paid for on the way out, so a destination costs nothing.
    pub fn price(&self, graph: &Graph, edge: Hop) -> Cost {
        let node = graph.node(graph.owner(edge.from));
        if node.vertices.contains(&edge.to) {
            return (node.spread.0 + Cost::from(graph.is_converter(edge.to))) / 2;
        }
        let tie =
            (bits(node.id) ^ self.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - TIE_SPREAD.ilog2());
        // Of equal makers the first converts, so a sender needs the prices of few.
        let is_unsold = self.sold == Some(graph.method_index(edge.from));
        HOP_PRICE + node.fee.0 + tie as Cost + Cost::from(is_unsold)
    }

    pub fn walk(&self, graph: &Graph, edges: Box<[Hop]>) -> Walk {
        Walk { price: edges.iter().map(|edge| self.price(graph, *edge)).fold(0, add), edges }
    }
}

impl Walk {
    pub fn cost(&self, tolls: &impl Tolls) -> Cost {
        self.edges.iter().copied().map(tolls).fold(self.price, add)
    }

    pub fn lanes(&self, graph: &Graph) -> Vec<Hop> {
        self.edges.iter().copied().filter(|edge| graph.is_lane(*edge)).collect()
    }
}

/// Places, cheapest first. One word for each makes the heap markedly faster than a pair does.
#[derive(Default)]
pub(super) struct Queue(BinaryHeap<Reverse<u64>>);

impl Queue {
    pub fn push(&mut self, cost: Cost, place: u32) {
        self.0.push(Reverse(u64::from(cost) << 32 | u64::from(place)));
    }

    pub fn peek(&self) -> Option<(Cost, u32)> {
        self.0.peek().map(|&Reverse(word)| ((word >> 32) as Cost, word as u32))
    }

    pub fn pop(&mut self) -> Option<(Cost, u32)> {
        self.peek().inspect(|_| _ = self.0.pop())
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// However dear a path is, it still counts as reached.
pub(super) fn add(a: Cost, b: Cost) -> Cost {
    a.saturating_add(b).min(UNREACHED - 1)
}

fn bits(id: NodeId) -> u64 {
    u128::from_le_bytes(id.0) as u64
}
