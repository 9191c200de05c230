//! The paths that nodes will choose, worked out from their profiles alone, for sizing limits in advance.

use tallow_money::Method;
use tallow_wire::NodeId;

use super::detour::Detour;
use super::graph::{Builder, Graph, VertexIndex};
use super::search::Search;
use super::terms::Terms;
use super::tree::Tree;
use super::{Path, Profile};

/// A whole network, without keys or signatures. Threads can share it.
pub struct Planner {
    graph: Graph,
}

/// One node's choices when it pays in one method.
pub struct Choices<'a> {
    graph: &'a Graph,
    tree: Tree,
    search: Search,
    detour: Detour,
}

impl Planner {
    pub fn new<'a>(profiles: impl IntoIterator<Item = (NodeId, &'a Profile)>) -> Self {
        let mut announced: Vec<_> = profiles.into_iter().collect();
        announced.sort_by_key(|(id, _)| *id);
        announced.dedup_by_key(|(id, _)| *id);
        let terms = |node: usize| (announced[node].0, Terms::pack(announced[node].1));
        let graph = Builder::default().step(announced.len(), terms, usize::MAX);
        Self { graph: graph.expect("its work has no limit") }
    }

    /// Searches the whole network once, so keep the result for all of this source's destinations.
    /// It is `None` if the source neither has a lane in the method nor converts it.
    pub fn from(&self, source: NodeId, method: Method) -> Option<Choices<'_>> {
        let tree = Tree::grow(&self.graph, self.graph.port(source, method)?, &|_| 0);
        Some(Choices { graph: &self.graph, tree, search: Search::default(), detour: Detour::default() })
    }
}

impl Choices<'_> {
    /// What [`super::Routes::find`] gives for a small amount, while all links are up, makers' prices are equal
    /// and nothing has failed: the first choice if
    /// `avoid` is empty, the second if it holds the first, and so on.
    pub fn path(&mut self, to: NodeId, to_method: Method, avoid: &[Path]) -> Option<Path> {
        let graph = self.graph;
        let target = graph.port(to, to_method)?;
        self.detour.reset(graph, [self.tree.source, target], avoid);
        let first = self.cheapest(target)?;
        if avoid.contains(&first) && self.detour.widen() {
            return self.cheapest(target).filter(|other| !avoid.contains(other)).or(Some(first));
        }
        Some(first)
    }

    fn cheapest(&mut self, target: VertexIndex) -> Option<Path> {
        let graph = self.graph;
        let tolls = |hop| self.detour.toll(graph, self.tree.home, hop);
        let branch =
            self.tree.branch(graph, target, &tolls).and_then(|(hops, extra)| (extra == 0).then_some(hops));
        Some(graph.path(&branch.or_else(|| self.search.cheapest(graph, &self.tree, target, &tolls).0)?))
    }
}
