//! The cheapest legal path under the tolls of the moment.
//!
//! Dijkstra's search runs from both ends until they meet, so it sees about the square root of the graph. Thin and dry
//! lanes lie at the ends, where it learns of their tolls first.

use std::iter::successors;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::MAX_PATH_STEPS;
use super::cost::{Cost, HOP_PRICE, Journey, Queue, Tolls, UNREACHED, Walk, add};
use super::graph::{Graph, Hop, VertexIndex};

/// The most searches that go into finding one path that passes no node twice.
const MAX_SEARCHES: usize = 16;
/// While the cheapest walk is too long, each lane costs the next of these more. The last is above any toll.
const SURCHARGES: [Cost; 8] = [0, 1 << 9, 1 << 12, 1 << 15, 1 << 18, 1 << 21, 1 << 24, 1 << 27];
/// Room for more labels than this is not kept for the next search.
const KEPT_LABELS: usize = 8_192;

const FORWARD: usize = 0;
const BACKWARD: usize = 1;
const NO_LABEL: u32 = u32::MAX;

/// A way between a vertex and one end of the journey.
#[derive(Clone, Copy)]
struct Label {
    vertex: VertexIndex,
    cost: Cost,
    /// The edge towards that end, and the label there.
    via: Option<(Hop, u32)>,
}

/// Space that one search after another works in.
#[derive(Default)]
pub(super) struct Search {
    /// Their order breaks ties, so the order in which announcements came does not.
    labels: Vec<Label>,
    /// Each vertex's best label, by side.
    best: FxHashMap<VertexIndex, [u32; 2]>,
    queues: [Queue; 2],
    /// The edges looked at.
    work: usize,
    /// The last search did not rule out every walk.
    pub gave_up: bool,
}

/// The cheapest walk that keeps off the `barred` ports.
struct Found {
    cost: Cost,
    walk: Walk,
    barred: Vec<VertexIndex>,
}

impl Search {
    /// Returns the path, and the number of edges looked at.
    pub fn cheapest(&mut self, graph: &Graph, journey: Journey, tolls: &impl Tolls) -> (Option<Walk>, usize) {
        self.gave_up = false;
        (self.legal_walk(graph, journey, tolls), std::mem::take(&mut self.work))
    }

    fn legal_walk(&mut self, graph: &Graph, journey: Journey, tolls: &impl Tolls) -> Option<Walk> {
        // The cheapest walk may pass a node in two methods. A legal path then lacks one of those two ports,
        // so try without each, always going on from the cheapest walk so far.
        let mut walks = Vec::from_iter(self.short_walk(graph, journey, tolls, Vec::new(), false));
        for _ in 0..MAX_SEARCHES / 2 {
            let found = walks.swap_remove((0..walks.len()).min_by_key(|place| walks[*place].cost)?);
            let Some(ports) = graph.repeat(&found.walk.lanes(graph)) else { return Some(found.walk) };
            for port in ports {
                walks.extend(self.short_walk(
                    graph,
                    journey,
                    tolls,
                    [&found.barred[..], &[port]].concat(),
                    false,
                ));
            }
        }
        // Anyone can announce more such walks than that, so the last search does not follow them at all.
        self.gave_up = !walks.is_empty();
        if self.gave_up {
            walks.extend(self.short_walk(graph, journey, tolls, Vec::new(), true));
        }
        let legal = walks.into_iter().filter(|found| graph.repeat(&found.walk.lanes(graph)).is_none());
        legal.min_by_key(|found| found.cost).map(|found| found.walk)
    }

    fn short_walk(
        &mut self,
        graph: &Graph,
        journey: Journey,
        tolls: &impl Tolls,
        barred: Vec<VertexIndex>,
        never_returns: bool,
    ) -> Option<Found> {
        for surcharge in SURCHARGES {
            let ends =
                [journey.source, journey.target].map(|port| graph.node(graph.owner(port)).vertices.clone());
            let rules = Rules { graph, journey, tolls, ends, barred: &barred, surcharge, never_returns };
            let walk = Run { space: self, rules, cheapest: UNREACHED, meeting: None, work: [0; 2] }.run();
            self.reset();
            if let Some(walk) = Some(walk?).filter(|walk| walk.lanes(graph).len() <= MAX_PATH_STEPS) {
                return Some(Found { cost: walk.cost(tolls), walk, barred });
            }
        }
        None
    }

    fn reset(&mut self) {
        if self.labels.len() > KEPT_LABELS {
            (self.labels, self.best, self.queues) = Default::default();
        }
        self.labels.clear();
        self.best.clear();
        self.queues.iter_mut().for_each(Queue::clear);
    }

    fn label(&mut self, side: usize, label: Label) -> u32 {
        let place = self.labels.len() as u32;
        self.labels.push(label);
        self.best.entry(label.vertex).or_insert([NO_LABEL; 2])[side] = place;
        place
    }

    fn cost(&self, label: u32) -> Cost {
        self.labels.get(label as usize).map_or(UNREACHED, |label| label.cost)
    }

    /// The edges from a label to its end of the journey.
    fn way(&self, label: u32) -> impl Iterator<Item = Hop> {
        let via = |label: u32| self.labels[label as usize].via;
        successors(via(label), move |(_, next)| via(*next)).map(|(edge, _)| edge)
    }
}

struct Rules<'a, T> {
    graph: &'a Graph,
    journey: Journey,
    tolls: &'a T,
    /// The vertices of the first node and of the last. No walk passes through either.
    ends: [Range<VertexIndex>; 2],
    barred: &'a [VertexIndex],
    surcharge: Cost,
    /// It runs only backward, and enters no node that the way onward passes. The path is then legal, though perhaps
    /// not the cheapest.
    never_returns: bool,
}

struct Run<'a, T> {
    space: &'a mut Search,
    rules: Rules<'a, T>,
    /// The cost of the best walk so far, and the edge at which its two labels meet.
    cheapest: Cost,
    meeting: Option<(Hop, [u32; 2])>,
    work: [usize; 2],
}

impl<T: Tolls> Rules<'_, T> {
    /// Half of the least that any edge of the vertex costs. A walk that the two sides have not found has an edge between
    /// them, so each counts this much ahead, and they stop a layer sooner.
    fn half_step(&self, vertex: VertexIndex) -> Cost {
        let node = self.graph.owner(vertex);
        let into_converter = self.graph.node(node).spread.0 / 2;
        match self.graph.is_maker(node) {
            true if self.graph.is_converter(vertex) => into_converter / 2,
            true => into_converter.min(HOP_PRICE) / 2,
            false => HOP_PRICE / 2,
        }
    }

    fn cost(&self, edge: Hop) -> Cost {
        add(self.journey.price(self.graph, edge), (self.tolls)(edge))
    }
}

impl<T: Tolls> Run<'_, T> {
    fn run(mut self) -> Option<Walk> {
        let Rules { graph, journey, never_returns, .. } = self.rules;
        let [first, last] = [self.seed(FORWARD, journey.source), self.seed(BACKWARD, journey.target)];
        first.filter(|_| !never_returns).for_each(|label| self.expand(FORWARD, label, 0));
        last.for_each(|label| self.expand(BACKWARD, label, 0));
        while let Some((side, beyond)) = self.next_side() {
            let (_, label) = self.space.queues[side].pop()?;
            if self.space.best[&self.space.labels[label as usize].vertex][side] == label {
                self.expand(side, label, beyond);
            }
        }
        self.space.work += self.work[FORWARD] + self.work[BACKWARD];
        let (edge, [before, after]) = self.meeting?;
        let mut edges = Vec::from_iter(self.space.way(before));
        edges.reverse();
        edges.extend([edge].into_iter().chain(self.space.way(after)));
        Some(journey.walk(graph, edges.into()))
    }

    /// Labels an end's port, and those that its node converts to it.
    fn seed(&mut self, side: usize, port: VertexIndex) -> Range<u32> {
        let (graph, first) =
            (self.rules.graph, self.space.label(side, Label { vertex: port, cost: 0, via: None }));
        let mut step = |label: u32, vertex| {
            let near = self.space.labels[label as usize];
            let [from, to] = if side == FORWARD { [near.vertex, vertex] } else { [vertex, near.vertex] };
            let edge = Hop { from, to, largest_bundle: Default::default() };
            let cost = add(near.cost, self.rules.cost(edge));
            self.space.label(side, Label { vertex, cost, via: Some((edge, label)) })
        };
        if graph.is_converted(port) {
            let converter = step(first, graph.node(graph.owner(port)).vertices.end - 1);
            graph.conversions(port).for_each(|other| _ = step(converter, other));
        }
        first..self.space.labels.len() as u32
    }

    /// The side that will have done less, and the least that a way costs which the other has yet to find.
    fn next_side(&self) -> Option<(usize, Cost)> {
        let (behind, backward) = self.space.queues[BACKWARD].peek()?;
        if self.rules.never_returns {
            return (behind < self.cheapest).then_some((BACKWARD, 0));
        }
        let (ahead, forward) = self.space.queues[FORWARD].peek()?;
        let work = |side: usize, label: u32| {
            self.work[side] + self.rules.graph.degree(self.space.labels[label as usize].vertex)
        };
        let goes_forward = work(FORWARD, forward) <= work(BACKWARD, backward);
        (add(ahead, behind) < self.cheapest).then_some(if goes_forward {
            (FORWARD, behind)
        } else {
            (BACKWARD, ahead)
        })
    }

    /// Labels the vertices next to a label's, and looks for the other side among them.
    fn expand(&mut self, side: usize, label: u32, beyond: Cost) {
        let (rules, Label { vertex, cost: so_far, .. }) = (&self.rules, self.space.labels[label as usize]);
        let (graph, own) = (rules.graph, &rules.graph.node(rules.graph.owner(vertex)).vertices);
        self.work[side] += graph.degree(vertex);
        let onward = rules.never_returns.then(|| self.space.way(label)).into_iter().flatten();
        let passed = Vec::from_iter(onward.map(|edge| graph.owner(edge.from)));
        for edges in graph.both_ways(vertex) {
            let (edge, next) = (edges[side], edges[FORWARD].to);
            let (is_lane, is_end) = (!own.contains(&next), rules.ends.iter().any(|end| end.contains(&next)));
            let mut labels = self.space.best.get(&next).copied().unwrap_or([NO_LABEL; 2]);
            let known = if is_end { UNREACHED } else { self.space.cost(labels[side]) };
            let rest = self.space.cost(labels[1 - side]);
            let surcharged = add(so_far, if is_lane { rules.surcharge } else { 0 });
            let least_rest = if is_end { rest } else { rest.min(beyond) };
            let is_useless = |cost: Cost| cost >= known || cost.saturating_add(least_rest) >= self.cheapest;
            // Tolls are most of the work, so they come last.
            if is_useless(add(surcharged, if is_lane { HOP_PRICE } else { 0 }))
                || rules.barred.contains(&next)
                || (is_lane && passed.iter().any(|node| *node == graph.owner(next)))
            {
                continue;
            }
            let cost = add(surcharged, rules.cost(edge));
            if is_useless(cost) {
                continue;
            }
            if cost.saturating_add(rest) < self.cheapest {
                labels[side] = label;
                (self.cheapest, self.meeting) = (cost + rest, Some((edge, labels)));
            }
            if !is_end {
                let place = self.space.label(side, Label { vertex: next, cost, via: Some((edge, label)) });
                self.space.queues[side].push(add(cost, rules.half_step(next)), place);
            }
        }
    }
}
