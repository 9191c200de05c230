//! The paths that searches have found, so that a busy sender only weighs a few against the tolls of the moment.

use rustc_hash::FxHashMap;

use super::cost::{Cost, Journey, Tolls, Walk};
use super::graph::{Graph, Hop, VertexIndex};

/// For one journey, beside its first choice.
const MAX_OTHERS: usize = 8;
/// Journeys and paths in all, which take about 6 MiB. Then all are forgotten.
const MAX_KEPT: usize = 49_152;

#[derive(Default)]
pub(super) struct Memory {
    journeys: FxHashMap<[VertexIndex; 2], Known>,
    /// No less than the number of journeys and paths.
    added: usize,
}

#[derive(Default)]
pub(super) struct Known {
    /// The cheapest path by the announcements alone.
    pub first: Option<Walk>,
    /// The graph has not changed since that was sought.
    pub is_current: bool,
    /// That search ruled out every other walk.
    pub is_sure: bool,
    /// A search has found none by this node's lanes that had room.
    pub has_no_way_out: bool,
    /// The one used last is last.
    others: Vec<Walk>,
    /// About the most that the best path has lately cost, with its tolls: for a first try, and for a retry.
    pub usual: [Cost; 2],
    /// Of the graph in which all these paths exist.
    version: u64,
}

impl Memory {
    pub fn of(&mut self, graph: &Graph, journey: Journey) -> &mut Known {
        let known = self.journeys.entry([journey.source, journey.target]).or_insert_with(|| {
            self.added += 1;
            Known::default()
        });
        if known.version != graph.version() {
            let renewed = |walk: &Walk| {
                let edges = walk.edges.iter().map(|edge| graph.hop(edge.from, edge.to));
                Some(journey.walk(graph, edges.collect::<Option<_>>()?)).filter(|new| new.price <= walk.price)
            };
            known.first = known.first.as_ref().and_then(renewed);
            known.others = known.others.iter().filter_map(renewed).collect();
            (known.version, known.is_current, known.has_no_way_out) = (graph.version(), false, false);
        }
        known
    }

    /// Call it for each search, which may add a path.
    pub fn make_room(&mut self) {
        self.added += 1;
        if self.added > MAX_KEPT {
            self.added = self.journeys.values().map(|known| 2 + known.others.len()).sum();
            if self.added > MAX_KEPT / 8 * 7 {
                *self = Self::default();
            }
        }
    }
}

impl Known {
    /// The cheapest of the other paths, if it costs less than `bound`.
    pub fn other_under(&mut self, bound: Cost, tolls: &impl Tolls) -> Option<(Cost, &Walk)> {
        let costs = self.others.iter().map(|walk| walk.cost(tolls)).enumerate();
        let (place, cost) = costs.rev().min_by_key(|(_, cost)| *cost).filter(|(_, cost)| *cost < bound)?;
        self.others[place..].rotate_left(1);
        Some((cost, self.others.last()?))
    }

    /// Of the other paths.
    pub fn edges(&self) -> usize {
        self.others.iter().map(|walk| walk.edges.len()).sum()
    }

    /// Whether another search is unlikely to find much better.
    pub fn is_well_known(&self) -> bool {
        self.others.len() >= MAX_OTHERS / 2
    }

    pub fn add(&mut self, graph: &Graph, walk: Walk) {
        if self.first.iter().chain(&self.others).any(|known| known.edges == walk.edges) {
            return;
        }
        self.others.push(walk);
        if self.others.len() > MAX_OTHERS {
            // The ends have the fewest lanes, so the only path by one of those stays longest.
            let ends = |lanes: Vec<Hop>| [lanes.first().copied(), lanes.last().copied()];
            let all = Vec::from_iter(self.others.iter().map(|walk| ends(walk.lanes(graph))));
            let is_spare =
                |own: &[_; 2]| (0..2).all(|end| all.iter().filter(|it| it[end] == own[end]).count() > 1);
            let has_twin = |own: &[_; 2]| all.iter().filter(|it| it[0] == own[0]).count() > 1;
            let older = || all[..MAX_OTHERS].iter();
            self.others
                .remove(older().position(is_spare).or_else(|| older().position(has_twin)).unwrap_or(0));
        }
    }

    /// A search has found nothing cheaper than `cost`.
    pub fn note_cost(&mut self, is_retry: usize, cost: Cost) {
        self.usual[is_retry] = cost.max(self.usual[is_retry] / 8 * 7 + cost / 8);
    }
}
