//! Keeps a graph in step with the table, one announcement at a time.

use std::sync::Arc;

use super::announcement::Announcement;
use super::graph::{Graph, NodeIndex};
use super::table::{Position, Table};

/// The lanes that one round may look at. It takes a few milliseconds, and packets go on between the slices.
pub(super) const SLICE: usize = 24_576;
/// What a node costs beside its lanes and methods, counted in lanes.
const NODE_WORK: usize = 8;

#[derive(Default)]
pub(super) struct Survey {
    /// The graph has all that the table got up to here.
    pub head: Position,
    /// How often the table had been pruned when the graph was begun. A graph cannot drop nodes.
    pub prunings: u32,
    /// The announcement behind each node of the graph.
    pub sources: Vec<Arc<Announcement>>,
}

impl Survey {
    pub fn new(table: &Table) -> Self {
        Self { prunings: table.prunings(), ..Self::default() }
    }

    /// Goes on while there is `work` left. Returns what [`Graph::put`] did.
    pub fn step(&mut self, graph: &mut Graph, table: &Table, work: &mut usize) -> Vec<(NodeIndex, bool)> {
        let mut changed = Vec::new();
        for (position, announcement) in table.arrivals_after(self.head) {
            if *work == 0 {
                return changed;
            }
            let (terms, lanes) = announcement.terms_and_lanes();
            let (node, _) = *changed.push_mut(graph.put(announcement.node, &terms, lanes));
            match self.sources.get_mut(node as usize) {
                Some(source) => *source = announcement.clone(),
                None => self.sources.push(announcement.clone()),
            }
            self.head = position;
            *work = work.saturating_sub(NODE_WORK + terms.lanes().len() + terms.methods.len());
        }
        self.head = table.head();
        changed
    }
}
