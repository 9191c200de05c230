//! Turns the table as it stood at one moment into a graph.
//!
//! Invented nodes can fill any table, and a full one takes a fifth of a second. So a large one is done a slice in
//! each round, and packets go on between the slices.

use std::sync::Arc;

use tallow_money::Method;

use super::announcement::Announcement;
use super::graph::{Builder, Graph};
use super::table::{Position, Table};
use super::terms::Terms;

/// A table of up to this many bytes, which is about 4,500 nodes, is done in one step.
const SMALL_TABLE: usize = 4 << 20;
/// In lanes. It takes a few milliseconds.
const SLICE: usize = 32_768;

pub(super) struct Survey {
    /// The table's, when the survey began.
    pub head: Position,
    /// The announcement behind each node of the graph.
    pub sources: Vec<Arc<Announcement>>,
    /// How many lanes one step may look at.
    pub slice: usize,
    builder: Builder,
}

impl Survey {
    pub fn new(table: &Table) -> Self {
        let mut sources: Vec<_> = table.announcements().cloned().collect();
        sources.sort_by_cached_key(|held| held.node);
        let slice = if table.bytes() <= SMALL_TABLE { usize::MAX } else { SLICE };
        Self { head: table.head(), sources, slice, builder: Builder::default() }
    }

    pub fn step(&mut self) -> Option<Graph> {
        self.step_with(|terms| terms)
    }

    /// For a graph that says only who is whose peer. It takes far less time, if the table has many methods.
    pub fn step_without_methods(&mut self) -> Option<Graph> {
        let one = Method::new("any", "any").expect("it is a method");
        self.step_with(|terms| terms.in_one_method(one))
    }

    fn step_with(&mut self, edit: impl Fn(Terms<'_>) -> Terms<'_>) -> Option<Graph> {
        let announced = |node: usize| (self.sources[node].node, edit(self.sources[node].terms()));
        self.builder.step(self.sources.len(), announced, self.slice)
    }
}
