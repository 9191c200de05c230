//! The cheapest legal path under the tolls of the moment.
//!
//! It is needed where the branch of the source's [`Tree`] has a toll on it or is not legal. An A* search runs
//! back from the destination with the tree's costs as its estimate. They are exact wherever no toll is in
//! the way, so the search looks at a small part of the graph.

use super::MAX_PATH_STEPS;
use super::graph::{Graph, Hop, NodeIndex, VertexIndex};
use super::tree::{Cost, Queue, Tolls, Tree, UNREACHED, add};

/// The most searches that go into finding one path that passes no node twice.
const MAX_SEARCHES: usize = 16;

/// The best way known from a vertex to the destination.
#[derive(Clone, Copy, Default)]
struct Label {
    /// Labels of earlier searches are left in place, and told apart by this.
    search: u32,
    cost: Cost,
    next: VertexIndex,
    hops: u8,
    closed: bool,
}

/// Space that one search after another works in.
#[derive(Default)]
pub(super) struct Search {
    labels: Vec<Label>,
    queue: Queue,
    searches: u32,
    /// The edges looked at.
    work: usize,
    /// The last search did not rule out every walk.
    pub gave_up: bool,
}

impl Search {
    /// Returns the path, and the number of edges looked at.
    pub fn cheapest(
        &mut self,
        graph: &Graph,
        tree: &Tree,
        target: VertexIndex,
        tolls: &impl Tolls,
    ) -> (Option<Vec<Hop>>, usize) {
        self.gave_up = false;
        (self.legal_walk(graph, tree, target, tolls), std::mem::take(&mut self.work))
    }

    fn legal_walk(
        &mut self,
        graph: &Graph,
        tree: &Tree,
        target: VertexIndex,
        tolls: &impl Tolls,
    ) -> Option<Vec<Hop>> {
        // The cheapest walk may pass a node in two methods. A legal path then lacks one of those two ports,
        // so try without each, always going on from the cheapest walk so far.
        let mut walks = Vec::from_iter(self.walk(graph, tree, target, tolls, Vec::new(), false));
        for _ in 0..MAX_SEARCHES / 2 {
            let walk = walks.swap_remove((0..walks.len()).min_by_key(|place| walks[*place].cost)?);
            let Some(ports) = graph.repeat(&walk.hops) else { return Some(walk.hops) };
            for port in ports {
                walks.extend(self.walk(
                    graph,
                    tree,
                    target,
                    tolls,
                    [&walk.barred[..], &[port]].concat(),
                    false,
                ));
            }
        }
        // Anyone can announce more such walks than that, so the last search does not follow them at all.
        self.gave_up = !walks.is_empty();
        if self.gave_up {
            walks.extend(self.walk(graph, tree, target, tolls, Vec::new(), true));
        }
        let legal = walks.into_iter().filter(|walk| graph.repeat(&walk.hops).is_none());
        legal.min_by_key(|walk| walk.cost).map(|walk| walk.hops)
    }

    fn walk(
        &mut self,
        graph: &Graph,
        tree: &Tree,
        target: VertexIndex,
        tolls: &impl Tolls,
        barred: Vec<VertexIndex>,
        never_returns: bool,
    ) -> Option<Walk> {
        let mut run = |barred, fewest_hops| {
            self.reset(graph);
            let destination = graph.owner(target);
            Run { space: self, graph, tree, tolls, destination, barred, fewest_hops, never_returns }
                .back_from(target)
        };
        match run(barred, None)? {
            walk if walk.hops.len() <= MAX_PATH_STEPS => Some(walk),
            too_long => run(too_long.barred, Some(tree.fewest_hops(graph))),
        }
    }

    fn reset(&mut self, graph: &Graph) {
        if self.searches == u32::MAX {
            *self = Self::default();
        }
        self.searches += 1;
        self.labels.resize(graph.vertex_count(), Label::default());
        self.queue.clear();
    }
}

/// The cheapest way that keeps off the `barred` ports.
struct Walk {
    cost: Cost,
    hops: Vec<Hop>,
    barred: Vec<VertexIndex>,
}

struct Run<'a, T> {
    space: &'a mut Search,
    graph: &'a Graph,
    tree: &'a Tree,
    tolls: &'a T,
    destination: NodeIndex,
    barred: Vec<VertexIndex>,
    /// If given, the search keeps to vertices from which the source is near enough for a legal path.
    fewest_hops: Option<&'a [u8]>,
    /// It enters no node that the way onward passes. The path is then legal, though perhaps not the cheapest.
    never_returns: bool,
}

impl<T: Tolls> Run<'_, T> {
    fn back_from(mut self, target: VertexIndex) -> Option<Walk> {
        // The destination's ports get no labels, because in a swap they are also where the search ends.
        let (graph, tree, tolls) = (self.graph, self.tree, self.tolls);
        let converter = graph.node(self.destination).vertices.end - 1;
        let price = |from, to| tree.price(graph, graph.hop(from, to), tolls);
        self.expand(target, 0, 0);
        for port in graph.conversions(target) {
            self.expand(port, add(price(port, converter), price(converter, target)), 0);
        }

        while let Some((whole_cost, vertex)) = self.space.queue.pop() {
            let label = &mut self.space.labels[vertex as usize];
            if std::mem::replace(&mut label.closed, true) {
                continue;
            }
            let Label { cost, hops, .. } = *label;
            if self.graph.owner(vertex) == self.tree.home {
                let hops = self.onward(vertex).filter(|edge| self.graph.is_lane(*edge)).collect();
                return Some(Walk { cost: whole_cost, hops, barred: self.barred });
            }
            self.expand(vertex, cost, hops);
        }
        None
    }

    /// Labels the vertices from which an edge leads to `to`.
    fn expand(&mut self, to: VertexIndex, cost: Cost, hops: u8) {
        let (graph, search) = (self.graph, self.space.searches);
        self.space.work += graph.edges(to).len();
        let has_way = self.never_returns && graph.owner(to) != self.destination;
        let passed = Vec::from_iter(
            has_way.then(|| self.onward(to)).into_iter().flatten().map(|hop| graph.owner(hop.from)),
        );
        for hop @ Hop { from, .. } in graph.hops_into(to) {
            let (owner, estimate) = (graph.owner(from), self.tree.cost(from));
            let is_lane = owner != graph.owner(to);
            let ends_a_swap = is_lane && owner == self.tree.home;
            if estimate == UNREACHED
                || (is_lane && passed.contains(&owner))
                || (owner == self.destination && !ends_a_swap)
            {
                continue;
            }
            let known = self.space.labels[from as usize];
            if known.search == search && (known.closed || known.cost <= cost) {
                continue;
            }
            let cost = add(cost, self.tree.price(graph, hop, self.tolls));
            let label =
                Label { search, cost, next: to, hops: hops.saturating_add(is_lane.into()), closed: false };
            if (known.search != search || cost < known.cost) && self.allows(from, label.hops) {
                self.space.labels[from as usize] = label;
                self.space.queue.push(add(cost, estimate), from);
            }
        }
    }

    fn allows(&self, vertex: VertexIndex, hops: u8) -> bool {
        let is_near =
            |fewest: &[u8]| usize::from(hops) + usize::from(fewest[vertex as usize]) <= MAX_PATH_STEPS;
        self.fewest_hops.is_none_or(is_near) && !self.barred.contains(&vertex)
    }

    /// The edges from a labelled vertex to the destination.
    fn onward(&self, vertex: VertexIndex) -> impl Iterator<Item = Hop> {
        let edge = |from: VertexIndex| self.graph.hop(from, self.space.labels[from as usize].next);
        let after = move |last: &Hop| (self.graph.owner(last.to) != self.destination).then(|| edge(last.to));
        std::iter::successors(Some(edge(vertex)), after)
    }
}
