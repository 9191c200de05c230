//! Finds paths for this node: keeps the graph and the trees fresh, and checks the signatures on a path.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallow_wire::{Budget, NodeId, Time};

use super::announcement::Announcement;
use super::detour::Detour;
use super::graph::{Graph, Hop, NodeIndex, VertexIndex};
use super::reputation::Reputation;
use super::search::Search;
use super::table::{Position, Table};
use super::tree::{Cost, Tree, add};
use super::{NoRoute, Outcome, Path, Want};

/// The most paths that one call offers to its caller.
const MOST_OFFERS: usize = 8;
/// The most trees kept, one for each method that this node pays in.
const MOST_TREES: usize = 32;
/// How long a tree that was grown with tolls is used. They fade, and it does not.
const TOLLED_TREE_LIFE: Duration = Duration::from_secs(1);
/// The toll on a hop that cannot be used at all. It is above the announced cost of any path.
const CLOSED: Cost = 1 << 26;
/// A table that keeps changing is rebuilt into a graph at this many nodes a second.
const REBUILT_PER_SECOND: u32 = 4_096;
const REBUILT_AT_ONCE: u32 = 16_384;

pub(super) struct Finder {
    home: NodeId,
    linked: BTreeSet<NodeId>,
    view: View,
    rebuilds: Budget,
    /// The one used last is last.
    trees: Vec<Kept>,
    search: Search,
    detour: Detour,
}

/// The graph, and what this node knows of each node in it.
#[derive(Default)]
struct View {
    /// The head of the table that the graph was built from.
    head: Position,
    graph: Graph,
    announcements: Vec<Arc<Announcement>>,
    linked: Vec<bool>,
    forged: Vec<bool>,
    reputation: Reputation,
}

struct Kept {
    tree: Tree,
    /// Set if it was grown with tolls.
    expires: Option<Time>,
    /// The edges that searches have looked at where the tree's own branch would not do.
    work: usize,
}

impl Finder {
    pub fn new(home: NodeId) -> Self {
        let (linked, view, trees, search, detour) = Default::default();
        let rebuilds = Budget::new(REBUILT_PER_SECOND, REBUILT_AT_ONCE);
        Self { home, linked, view, rebuilds, trees, search, detour }
    }

    pub fn set_link(&mut self, peer: NodeId, up: bool) {
        match up {
            true => self.linked.insert(peer),
            false => self.linked.remove(&peer),
        };
        if let Some(node) = self.view.graph.node_index(peer) {
            self.view.linked[node as usize] = up;
        }
    }

    pub fn report(&mut self, now: Time, path: &Path, outcome: Outcome) {
        let ids = std::iter::once(self.home).chain(path.steps.iter().map(|step| step.node));
        if let Some(nodes) = ids.map(|id| self.view.graph.node_index(id)).collect::<Option<Vec<_>>>() {
            self.view.reputation.learn(now, &nodes, outcome);
        }
    }

    pub fn find(
        &mut self,
        now: Time,
        table: &Table,
        want: &Want<'_>,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Path, NoRoute> {
        if want.to == self.home && want.from == want.to_method {
            return Some(Path::default()).filter(|path| usable(path)).ok_or(NoRoute::Refused);
        }
        self.refresh(now, table);
        let unknown = if self.view.head == table.head() { NoRoute::Unknown } else { NoRoute::Refused };
        let source = self.view.graph.port(self.home, want.from).ok_or(unknown)?;
        let target = self.view.graph.port(want.to, want.to_method).ok_or(unknown)?;

        let mut kept = self.take_tree(now, source);
        self.detour.reset(&self.view.graph, want.avoid);
        let found = self.offer(now, &kept.tree, target, usable);
        kept.work += std::mem::take(&mut self.search.work);
        self.trees.push(kept);
        found.map_err(|why| if why == NoRoute::Unknown { unknown } else { why })
    }

    /// Offers paths, each as far from those before as it can cheaply be, until one is taken.
    fn offer(
        &mut self,
        now: Time,
        tree: &Tree,
        target: VertexIndex,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Path, NoRoute> {
        let Self { view, search, detour, .. } = self;
        let mut refused = Vec::new();
        for _ in 0..MOST_OFFERS {
            let tolls = |hop| add(view.toll(now, tree.home, hop), detour.toll(&view.graph, tree.home, hop));
            let Some(hops) = search.cheapest(&view.graph, tree, target, &tolls) else {
                return Err(if refused.is_empty() { NoRoute::Unknown } else { NoRoute::Refused });
            };
            if refused.contains(&hops) || hops.iter().any(|hop| view.is_closed(tree.home, *hop)) {
                break;
            }
            if !view.verify(&hops) {
                continue;
            }
            let path = view.graph.path(&hops);
            if usable(&path) {
                return Ok(path);
            }
            detour.avoid(&view.graph, &path);
            refused.push(hops);
        }
        Err(NoRoute::Refused)
    }

    fn refresh(&mut self, now: Time, table: &Table) {
        let size = (table.len() as u32).min(REBUILT_AT_ONCE);
        if self.view.head == table.head() || !self.rebuilds.take(now, size) {
            return;
        }
        self.trees.clear();
        let (graph, announcements) = table.graph();
        let old = std::mem::take(&mut self.view);
        self.view = View {
            head: table.head(),
            linked: graph.nodes().iter().map(|node| self.linked.contains(&node.id)).collect(),
            forged: vec![false; graph.nodes().len()],
            reputation: old.reputation.carry_over(&old.graph, &graph),
            graph,
            announcements,
        };
    }

    /// A tree is grown without tolls, so that it lasts. Once searching round the tolls has cost as much as
    /// a new tree would, it is grown again with them in it.
    fn take_tree(&mut self, now: Time, source: VertexIndex) -> Kept {
        let graph = &self.view.graph;
        let place = self.trees.iter().rposition(|kept| kept.tree.source == source);
        match place.map(|place| self.trees.remove(place)) {
            Some(kept) if kept.work > graph.edge_count() => {
                let tree = Tree::grow(graph, source, &|hop| self.view.toll(now, kept.tree.home, hop));
                Kept { tree, expires: Some(now + TOLLED_TREE_LIFE), work: 0 }
            }
            Some(kept) if kept.expires.is_none_or(|expires| now < expires) => kept,
            _ => {
                if self.trees.len() == MOST_TREES {
                    self.trees.remove(0);
                }
                Kept { tree: Tree::grow(graph, source, &|_| 0), expires: None, work: 0 }
            }
        }
    }
}

impl View {
    fn toll(&self, now: Time, home: NodeIndex, hop: Hop) -> Cost {
        if self.is_closed(home, hop) {
            return CLOSED;
        }
        self.reputation.toll(now, self.graph.owner(hop.from), self.graph.owner(hop.to))
    }

    fn is_closed(&self, home: NodeIndex, hop: Hop) -> bool {
        let to = self.graph.owner(hop.to) as usize;
        self.forged[to] || (self.graph.owner(hop.from) == home && !self.linked[to])
    }

    /// Whether every node on the path really announced it. One that did not is closed.
    fn verify(&mut self, hops: &[Hop]) -> bool {
        let mut nodes = hops.iter().map(|hop| self.graph.owner(hop.to) as usize);
        let forged = nodes.find(|node| !self.announcements[*node].is_genuine());
        forged.inspect(|node| self.forged[*node] = true).is_none()
    }
}
