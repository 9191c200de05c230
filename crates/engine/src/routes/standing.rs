//! Decides which nodes a full table drops.
//!
//! A node's standing is how often a random walk from this node, as long as the longest path, visits it. Keys are
//! free but lanes to honest nodes are not, so however many nodes an attacker invents, they share the few walks that
//! cross its real lanes.

use tallow_wire::NodeId;

use super::MAX_PATH_STEPS;
use super::graph::{Graph, NodeIndex};
use super::survey::Survey;
use super::table::Table;

/// Works a slice at a time, as its survey does.
pub(super) struct Pruning {
    survey: Survey,
    walks: Option<Walks>,
}

struct Walks {
    graph: Graph,
    /// By node: the walks that are there now, those that will be after this step, and the visits so far.
    here: Vec<u64>,
    next: Vec<u64>,
    visits: Vec<u64>,
    steps: usize,
    /// The walks at the nodes before this one have taken the step.
    node: usize,
}

impl Pruning {
    pub fn new(table: &Table) -> Self {
        Self { survey: Survey::new(table), walks: None }
    }

    /// Returns true once the table has been pruned.
    pub fn step(&mut self, table: &mut Table) -> bool {
        if self.walks.is_none() {
            self.walks = self.survey.step_without_methods().map(|graph| Walks::new(graph, table.home));
        }
        let Some(walks) = &mut self.walks else { return false };
        let is_done = walks.advance(self.survey.slice);
        if is_done {
            table.prune(|node| walks.graph.node_index(node).map_or(0, |index| walks.visits[index as usize]));
        }
        is_done
    }
}

impl Walks {
    fn new(graph: Graph, home: NodeId) -> Self {
        let here: Vec<_> = graph.nodes().iter().map(|node| u64::from(node.id == home) << 56).collect();
        Self { graph, next: vec![0; here.len()], visits: vec![0; here.len()], here, steps: 0, node: 0 }
    }

    /// Goes on for about `work` lanes, and returns whether the walks have ended.
    fn advance(&mut self, mut work: usize) -> bool {
        while work > 0 && self.steps < MAX_PATH_STEPS {
            if self.node == self.here.len() {
                std::mem::swap(&mut self.here, &mut self.next);
                self.visits.iter_mut().zip(&self.here).for_each(|(visits, here)| *visits += here);
                (self.steps, self.node) = (self.steps + 1, 0);
                continue;
            }
            let (node, walks) = (self.node as NodeIndex, std::mem::take(&mut self.here[self.node]));
            let lanes = self.graph.peers(node).count().max(1);
            self.graph.peers(node).for_each(|peer| self.next[peer as usize] += walks / lanes as u64);
            (self.node, work) = (self.node + 1, work.saturating_sub(lanes));
        }
        self.steps == MAX_PATH_STEPS
    }
}
