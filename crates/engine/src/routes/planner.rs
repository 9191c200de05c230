//! The paths that nodes will choose, worked out from their profiles alone: for sizing limits in advance, and for
//! peers that ask the way.

use tallow_money::Method;
use tallow_wire::NodeId;

use super::cost::Journey;
use super::detour::Detour;
use super::graph::{Graph, VertexIndex};
use super::search::Search;
use super::terms::{Lanes, Terms};
use super::{Path, Profile};

/// A whole network, without keys or signatures. Threads can share it.
pub struct Planner {
    graph: Graph,
}

/// One node's choices when it pays in one method.
pub struct Choices<'a> {
    graph: &'a Graph,
    source: VertexIndex,
    /// Ties fall as they do for this node.
    chooser: NodeId,
    search: Search,
    detour: Detour,
    /// The edges looked at.
    pub(super) work: usize,
}

impl Planner {
    pub fn new<'a>(profiles: impl IntoIterator<Item = (NodeId, &'a Profile)>) -> Self {
        let mut graph = Graph::default();
        for (id, profile) in profiles {
            let terms = Terms::pack(profile);
            graph.put(id, &terms, Lanes::copied(&terms));
        }
        Self { graph }
    }

    /// It is `None` if the source neither has a lane in the method nor converts it.
    pub fn from(&self, source: NodeId, method: Method) -> Option<Choices<'_>> {
        Some(Choices::new(&self.graph, self.graph.port(source, method)?, source))
    }
}

impl<'a> Choices<'a> {
    pub(super) fn new(graph: &'a Graph, source: VertexIndex, chooser: NodeId) -> Self {
        Self { graph, source, chooser, search: Search::default(), detour: Detour::default(), work: 0 }
    }

    /// What [`super::Routes::find`] gives for a small amount, while all links are up, makers' prices are equal
    /// and nothing has failed: the first choice if `avoid` is empty, the second if it holds the first, and so on.
    pub fn path(&mut self, to: NodeId, to_method: Method, avoid: &[Path]) -> Option<Path> {
        self.path_to(self.graph.port(to, to_method)?, avoid)
    }

    pub(super) fn path_to(&mut self, target: VertexIndex, avoid: &[Path]) -> Option<Path> {
        if target == self.source {
            return Some(Path::default());
        }
        self.detour.reset(self.graph, [self.source, target], avoid);
        let first = self.cheapest(target)?;
        if avoid.contains(&first) && self.detour.widen() {
            return self.cheapest(target).filter(|other| !avoid.contains(other)).or(Some(first));
        }
        Some(first)
    }

    fn cheapest(&mut self, target: VertexIndex) -> Option<Path> {
        let (graph, home) = (self.graph, self.graph.owner(self.source));
        let journey = Journey::new(graph, self.source, target).with_ties_of(self.chooser);
        let (walk, edges) = self.search.cheapest(graph, journey, &|hop| self.detour.toll(graph, home, hop));
        self.work += edges;
        Some(graph.path(&walk?.lanes(graph)))
    }
}
