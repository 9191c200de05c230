//! The cheapest legal path under the tolls of the moment.
//!
//! The usual answer is a branch of the source's [`Tree`]. When a toll lies on that branch, an A* search runs
//! back from the destination with the tree's costs as its estimate. They are exact wherever no toll is in
//! the way, so the search looks at little more than the path that it returns.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::LONGEST_PATH;
use super::graph::{Graph, Hop, NodeIndex, VertexIndex};
use super::tree::{Cost, Tolls, Tree, UNREACHED, add};

/// How often a search starts again without a port that made it pass some node twice.
const MOST_RESTARTS: usize = 4;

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
    queue: BinaryHeap<Reverse<(Cost, VertexIndex)>>,
    searches: u32,
    /// The edges looked at, for the caller to read and reset.
    pub work: usize,
}

impl Search {
    pub fn cheapest(
        &mut self,
        graph: &Graph,
        tree: &Tree,
        target: VertexIndex,
        tolls: &impl Tolls,
    ) -> Option<Vec<Hop>> {
        if let Some(hops) = tree.branch(graph, target, tolls) {
            return Some(hops);
        }
        let mut barred = Vec::new();
        while barred.len() <= MOST_RESTARTS {
            self.reset(graph);
            let destination = graph.owner(target);
            let mut run =
                Run { space: self, graph, tree, tolls, destination, barred: &barred, obstacle: None };
            match run.back_from(target) {
                Some(hops) => return Some(hops),
                None => barred.push(run.obstacle?),
            }
        }
        None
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

struct Run<'a, T> {
    space: &'a mut Search,
    graph: &'a Graph,
    tree: &'a Tree,
    tolls: &'a T,
    destination: NodeIndex,
    barred: &'a [VertexIndex],
    /// The first port whose place on a path kept the search from another port of the same node.
    obstacle: Option<VertexIndex>,
}

impl<T: Tolls> Run<'_, T> {
    fn back_from(&mut self, target: VertexIndex) -> Option<Vec<Hop>> {
        // The destination's ports get no labels, because in a swap they are also where the search ends.
        let spread = self.graph.node(self.destination).spread.0;
        self.expand(target, 0, 0);
        self.graph.conversions(target).for_each(|port| self.expand(port, spread, 0));

        while let Some(Reverse((_, vertex))) = self.space.queue.pop() {
            let label = &mut self.space.labels[vertex as usize];
            if std::mem::replace(&mut label.closed, true) {
                continue;
            }
            let Label { cost, hops, .. } = *label;
            if self.graph.owner(vertex) == self.tree.home {
                let is_lane = |hop: &Hop| self.graph.owner(hop.from) != self.graph.owner(hop.to);
                return Some(self.onward(vertex).filter(is_lane).collect());
            }
            self.expand(vertex, cost, hops);
        }
        None
    }

    /// Labels the vertices from which an edge leads to `to`.
    fn expand(&mut self, to: VertexIndex, cost: Cost, hops: u8) {
        let (graph, search) = (self.graph, self.space.searches);
        self.space.work += graph.edges(to).len();
        for from in graph.edges(to).iter().map(|edge| edge.to) {
            let (owner, estimate) = (graph.owner(from), self.tree.cost(from));
            let is_lane = owner != graph.owner(to);
            let ends_a_swap = is_lane && owner == self.tree.home;
            if estimate == UNREACHED || (owner == self.destination && !ends_a_swap) {
                continue;
            }
            let known = self.space.labels[from as usize];
            if known.search == search && (known.closed || known.cost <= cost) {
                continue;
            }
            let cost = add(cost, self.tree.price(graph, Hop { from, to }, self.tolls));
            let label = Label { search, cost, next: to, hops: hops + u8::from(is_lane), closed: false };
            if (known.search != search || cost < known.cost) && (!is_lane || self.is_legal(from, &label)) {
                self.space.labels[from as usize] = label;
                self.space.queue.push(Reverse((add(cost, estimate), from)));
            }
        }
    }

    /// Whether a path may go on from the port `from` as `label` says.
    fn is_legal(&mut self, from: VertexIndex, label: &Label) -> bool {
        if usize::from(label.hops) > LONGEST_PATH || self.barred.contains(&from) {
            return false;
        }
        let owner = self.graph.owner(from);
        if label.hops == 1 || self.graph.node(owner).vertices.len() == 1 {
            return true;
        }
        let again = self.onward(label.next).map(|hop| hop.from).find(|port| self.graph.owner(*port) == owner);
        self.obstacle = self.obstacle.or(again);
        again.is_none()
    }

    /// The edges from a labelled vertex to the destination.
    fn onward(&self, vertex: VertexIndex) -> impl Iterator<Item = Hop> {
        let edge = |from: VertexIndex| Hop { from, to: self.space.labels[from as usize].next };
        let after = move |last: &Hop| (self.graph.owner(last.to) != self.destination).then(|| edge(last.to));
        std::iter::successors(Some(edge(vertex)), after)
    }
}
