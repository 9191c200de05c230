//! Decides which nodes a full table drops.
//!
//! A node's standing is how often a random walk from this node, as long as the longest path, visits it. Keys are
//! free but lanes to honest nodes are not, so however many nodes an attacker invents, they share the few walks that
//! cross its real lanes.

use std::sync::Arc;

use tallow_wire::NodeId;

use super::MAX_PATH_STEPS;
use super::graph::{Graph, NodeIndex};
use super::survey::SLICE;
use super::table::Table;

const ALL_WALKS: u64 = 1 << 56;
/// The real network is larger than the table if, in so many steps, so many walks would take a lane that leads out of it.
const NEAR_STEPS: usize = 4;
const MANY_WALKS: u64 = ALL_WALKS / 4;

/// Works a slice at a time. The graph does not change while this holds it.
pub(super) struct Pruning {
    graph: Arc<Graph>,
    /// By node: the walks that are there now, those that will be after this step, and the visits so far.
    here: Vec<u64>,
    next: Vec<u64>,
    visits: Vec<u64>,
    steps: usize,
    /// The walks at the nodes before this one have taken the step.
    node: usize,
    would_leave: u64,
}

impl Pruning {
    pub fn new(graph: Arc<Graph>, home: NodeId) -> Self {
        let here: Vec<_> = graph.nodes().iter().map(|node| u64::from(node.id == home) * ALL_WALKS).collect();
        let [next, visits] = [(); 2].map(|()| vec![0; here.len()]);
        Self { graph, here, next, visits, steps: 0, node: 0, would_leave: 0 }
    }

    /// Returns true once the table has room.
    pub fn step(&mut self, table: &mut Table) -> bool {
        let is_done = self.advance();
        if is_done && !(self.would_leave > MANY_WALKS && table.grow_vast()) {
            table.prune(|node| self.graph.node_index(node).map_or(0, |index| self.visits[index as usize]));
        }
        is_done
    }

    /// Returns whether the walks have ended.
    fn advance(&mut self) -> bool {
        let mut work = SLICE;
        while work > 0 && self.steps < MAX_PATH_STEPS {
            if self.node == self.here.len() {
                std::mem::swap(&mut self.here, &mut self.next);
                self.visits.iter_mut().zip(&self.here).for_each(|(visits, here)| *visits += here);
                (self.steps, self.node) = (self.steps + 1, 0);
                continue;
            }
            let (node, walks) = (self.node as NodeIndex, std::mem::take(&mut self.here[self.node]));
            (self.node, work) = (self.node + 1, work - 1);
            if walks > 0 {
                let (joined, loose) = self.graph.lane_counts(node);
                self.graph.peers(node).for_each(|peer| self.next[peer as usize] += walks / joined);
                if self.steps < NEAR_STEPS && loose > 0 {
                    self.would_leave += walks / (joined + loose) * loose;
                }
                work = work.saturating_sub((joined + loose) as usize);
            }
        }
        self.steps == MAX_PATH_STEPS
    }
}
