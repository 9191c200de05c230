//! What a path costs, and the cheapest way from one port to every vertex.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use tallow_wire::NodeId;

use super::MAX_PATH_STEPS;
use super::graph::{Graph, Hop, NodeIndex, VertexIndex};

/// Parts per million of the amount sent.
pub(super) type Cost = u32;

/// What a hop costs beside its fee. Each one is a sync, two messages and a chance to fail.
pub const HOP_PRICE: u32 = 500;
/// Each source adds less than this to each node's price, always the same for the pair. So ties fall
/// differently for different senders, and the same way for all of one sender's payments.
pub const TIE_SPREAD: u32 = 64;

pub(super) const UNREACHED: Cost = Cost::MAX;

/// What experience, prices and the amount add to the announced cost of an edge.
pub(super) trait Tolls: Fn(Hop) -> Cost {}
impl<T: Fn(Hop) -> Cost> Tolls for T {}

pub(super) struct Tree {
    pub source: VertexIndex,
    pub home: NodeIndex,
    salt: u64,
    cost: Vec<Cost>,
    parent: Vec<VertexIndex>,
    fewest_hops: OnceCell<Vec<u8>>,
}

impl Tree {
    /// Dijkstra's search. Its paths never return to the source's node, but may pass another twice.
    pub fn grow(graph: &Graph, source: VertexIndex, tolls: &impl Tolls) -> Self {
        let (home, vertices) = (graph.owner(source), graph.vertex_count());
        let salt = bits(graph.node(home).id).rotate_left(32);
        let (cost, parent) = (vec![UNREACHED; vertices], vec![0; vertices]);
        let mut tree = Self { source, home, salt, cost, parent, fewest_hops: OnceCell::new() };
        tree.cost[source as usize] = 0;
        let mut queue = Queue::default();
        queue.push(0, source);
        while let Some((cost, from)) = queue.pop() {
            if cost > tree.cost(from) {
                continue;
            }
            for hop @ Hop { to, .. } in graph.hops_from(from) {
                if tree.cost(to) <= cost || (graph.owner(to) == home && graph.owner(from) != home) {
                    continue;
                }
                let cost = add(cost, tree.price(graph, hop, tolls));
                if cost < tree.cost(to) {
                    (tree.cost[to as usize], tree.parent[to as usize]) = (cost, from);
                    queue.push(cost, to);
                }
            }
        }
        tree
    }

    pub fn cost(&self, vertex: VertexIndex) -> Cost {
        self.cost[vertex as usize]
    }

    /// The fewest lanes from the source to each vertex, whatever they cost. It is seldom needed.
    pub fn fewest_hops(&self, graph: &Graph) -> &[u8] {
        self.fewest_hops.get_or_init(|| {
            let mut hops = vec![u8::MAX; graph.vertex_count()];
            hops[self.source as usize] = 0;
            let mut queue = VecDeque::from([self.source]);
            while let Some(from) = queue.pop_front() {
                for hop @ Hop { to, .. } in graph.hops_from(from) {
                    let is_lane = graph.is_lane(hop);
                    let through = hops[from as usize].saturating_add(is_lane.into());
                    if through < hops[to as usize] && !(is_lane && graph.owner(to) == self.home) {
                        hops[to as usize] = through;
                        if is_lane { queue.push_back(to) } else { queue.push_front(to) }
                    }
                }
            }
            hops
        })
    }

    /// The cost of one edge. A node is paid for on the way out, so a destination costs nothing.
    pub fn price(&self, graph: &Graph, edge: Hop, tolls: &impl Tolls) -> Cost {
        let owner = graph.owner(edge.from);
        let node = graph.node(owner);
        if owner == graph.owner(edge.to) {
            return add(if graph.is_converter(edge.to) { node.spread.0 } else { 0 }, tolls(edge));
        }
        let tie =
            (bits(node.id) ^ self.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - TIE_SPREAD.ilog2());
        add(HOP_PRICE + node.fee.0 + tie as Cost, tolls(edge))
    }

    /// The tree's own way to `target`, if it is a legal path, and how much dearer it is than when the tree was grown.
    pub fn branch(&self, graph: &Graph, target: VertexIndex, tolls: &impl Tolls) -> Option<(Vec<Hop>, Cost)> {
        if self.cost(target) == UNREACHED {
            return None;
        }
        let (mut hops, mut cost, mut to) = (Vec::new(), 0, target);
        while to != self.source {
            let edge = graph.hop(self.parent[to as usize], to);
            hops.extend(graph.is_lane(edge).then_some(edge));
            (cost, to) = (add(cost, self.price(graph, edge, tolls)), edge.from);
        }
        hops.reverse();
        let ends_once = hops.iter().all(|hop| graph.owner(hop.from) != graph.owner(target));
        let is_legal = hops.len() <= MAX_PATH_STEPS && ends_once && graph.repeat(&hops).is_none();
        is_legal.then_some((hops, cost.saturating_sub(self.cost(target))))
    }
}

/// Vertices, cheapest first. One word for each makes the heap markedly faster than a pair does.
#[derive(Default)]
pub(super) struct Queue(BinaryHeap<Reverse<u64>>);

impl Queue {
    pub fn push(&mut self, cost: Cost, vertex: VertexIndex) {
        self.0.push(Reverse(u64::from(cost) << 32 | u64::from(vertex)));
    }

    pub fn pop(&mut self) -> Option<(Cost, VertexIndex)> {
        self.0.pop().map(|Reverse(word)| ((word >> 32) as Cost, word as VertexIndex))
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
