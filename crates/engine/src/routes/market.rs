//! Makers' ladders as tolls: how much less each one gives than the best, at the amount to be sent.
//!
//! Each side of a ladder is compared with other makers' for the same method, so a conversion costs the sum of two
//! tolls, and the search needs no pairs. Only the ranking rests on this. A payment is priced from live snapshots.

use std::time::Duration;

use tallow_money::{Name, Ppm};
use tallow_wire::{NodeId, Time};

use super::cost::Cost;
use super::graph::{Graph, Hop, MethodIndex, NodeIndex, VertexIndex};
use super::room::{self, NO_FIT};
use crate::prices::{Board, Price, RUNGS};

const MILLION: f32 = Ppm::WHOLE.0 as f32;
/// The better half of the makers count as equal, if they are this near to the best. Otherwise every sender would
/// pile onto one.
const NEAR_EQUAL: f32 = 0.003;
/// Makers read one market at different moments, so a smaller shortfall means nothing.
const NOISE: Cost = 250;
/// A price that beats the median by more sets no standard: it is likelier a lie than a bargain.
const MAX_LEAD: f32 = 0.05;
/// A maker whose snapshot is no longer at hand keeps its rank for this long.
const MEMORY: Duration = Duration::from_secs(60);

/// The maker takes the method, or gives it.
const BID: usize = 0;
const ASK: usize = 1;

#[derive(Default)]
pub(super) struct Market {
    /// The asset in which values are counted: the unit of most makers.
    unit: Option<Name>,
    /// By method.
    standards: Vec<Standard>,
    /// By node. Most stay empty.
    makers: Vec<Option<Box<Maker>>>,
    ranked_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Standard {
    /// The median mid price, or zero if no maker has given one.
    mid: f32,
    /// The median maker's tolls, which stand for those of a maker that is not known.
    usual: [Cost; 2],
}

struct Maker {
    ranked_at: Time,
    /// The value that one rung holds, and how much worse each further one is.
    rung: f32,
    step: f32,
    /// By port, from the node's first.
    sides: Vec<[Side; 2]>,
}

#[derive(Clone, Copy, Default)]
struct Side {
    toll: Cost,
    depth: f32,
}

/// One side of one ladder, beside the others for its method.
struct Entry {
    group: (MethodIndex, usize),
    /// What a unit of value buys there. More is better.
    rate: f32,
    mid: f32,
    port: VertexIndex,
    is_reliable: bool,
}

impl Market {
    pub fn new(graph: &Graph) -> Self {
        let mut market = Self::default();
        market.extend(graph);
        market
    }

    /// Makes places for the nodes and methods that the graph has gained.
    pub fn extend(&mut self, graph: &Graph) {
        self.makers.resize_with(graph.nodes().len(), || None);
        self.standards.resize(graph.method_count(), Standard::default());
    }

    /// The node's ports have changed.
    pub fn forget(&mut self, node: NodeIndex) {
        self.makers[node as usize] = None;
    }

    /// What one unit of the method is worth, or zero if that is not known.
    pub fn mid(&self, method: MethodIndex) -> f32 {
        self.standards[method as usize].mid
    }

    /// A maker that is not `reliable` sets no standard, so a good price that it does not honour draws nothing in.
    pub fn rank(
        &mut self,
        now: Time,
        graph: &Graph,
        boards: &[(NodeId, &Board)],
        reliable: impl Fn(NodeIndex) -> bool,
    ) {
        let mut units: Vec<_> = boards.iter().map(|(_, board)| board.unit).collect();
        units.sort_unstable();
        let Some(&[unit, ..]) =
            units.chunk_by(Name::eq).max_by_key(|same| (same.len(), Some(same[0]) == self.unit))
        else {
            return;
        };
        if self.unit.replace(unit).is_some_and(|old| old != unit) {
            *self = Self { unit: Some(unit), ..Self::new(graph) };
        }
        self.ranked_at = now;
        let mut entries = Vec::new();
        for &(id, board) in boards {
            let own_unit = (board.unit == unit).then_some(Price::ONE);
            let in_unit = own_unit.or_else(|| Some(board.mids().find(|(asset, _)| *asset == unit)?.1));
            if let Some((node, in_unit)) = graph.node_index(id).zip(in_unit) {
                let maker =
                    read(now, graph, node, (board, 1.0 / float(in_unit)), reliable(node), &mut entries);
                self.makers[node as usize] = Some(Box::new(maker));
            }
        }
        entries.sort_unstable_by(|a, b| a.group.cmp(&b.group).then(b.rate.total_cmp(&a.rate)));
        entries.chunk_by(|a, b| a.group == b.group).for_each(|rivals| self.compare(graph, rivals));
    }

    /// `rivals` are in order, best first.
    fn compare(&mut self, graph: &Graph, rivals: &[Entry]) {
        let ((method, side), median) = (rivals[0].group, &rivals[(rivals.len() - 1) / 2]);
        let credible =
            || rivals.iter().filter(|it| it.is_reliable && it.rate <= median.rate * (1.0 + MAX_LEAD));
        let rate_at = |place| credible().nth(place).map_or(0.0, |it| it.rate);
        let standard =
            rate_at((credible().count() / 2).saturating_sub(1)).max(rate_at(0) * (1.0 - NEAR_EQUAL));
        let toll = |entry: &Entry| (((1.0 - entry.rate / standard) * MILLION) as Cost).saturating_sub(NOISE);
        for entry in rivals {
            let node = graph.owner(entry.port);
            let maker = self.makers[node as usize].as_mut().expect("it has just been read");
            maker.sides[(entry.port - graph.node(node).vertices.start) as usize][side].toll = toll(entry);
        }
        let known = &mut self.standards[method as usize];
        (known.mid, known.usual[side]) = (median.mid, toll(median));
    }

    /// The toll between one of a maker's ports and its converter, for a bundle that is worth `value`.
    pub fn toll(&self, graph: &Graph, hop: Hop, value: f32, divisible: bool) -> Cost {
        let (port, side) = if graph.is_converter(hop.to) { (hop.from, BID) } else { (hop.to, ASK) };
        let node = graph.owner(port);
        let known =
            self.makers[node as usize].as_ref().filter(|maker| self.ranked_at < maker.ranked_at + MEMORY);
        let Some(maker) = known else { return self.standards[graph.method_index(port) as usize].usual[side] };
        let Side { toll, depth } = maker.sides[(port - graph.node(node).vertices.start) as usize][side];
        // Its depth is refilled at each repricing, so only a recent snapshot says anything of that.
        if maker.ranked_at < self.ranked_at {
            return toll;
        }
        let climb =
            (1..RUNGS).map(|rung| (1.0 - maker.rung * rung as f32 / value.min(depth)).max(0.0)).sum::<f32>();
        let room = if depth > 0.0 { room::toll(value, 0.0, depth, divisible) } else { NO_FIT };
        toll + (climb * maker.step) as Cost + room
    }
}

/// `scale` turns the maker's unit into the market's.
fn read(
    now: Time,
    graph: &Graph,
    node: NodeIndex,
    (board, scale): (&Board, f32),
    is_reliable: bool,
    entries: &mut Vec<Entry>,
) -> Maker {
    let announced = graph.node(node);
    // The search charges the announced spread already.
    let kept =
        |spread: Ppm| (1.0 - spread.0 as f32 / MILLION) * (1.0 + announced.spread.0 as f32 / 2.0 / MILLION);
    let mut sides = vec![[Side::default(); 2]; announced.vertices.len()];
    for ladder in &board.ladders {
        let Some((port, mid)) = graph.port_of(node, ladder.method).zip(ladder.mid) else { continue };
        let (mid, depth) = (float(mid) * scale, board.depth(ladder));
        let [bid, ask] = board.spreads(ladder).map(kept);
        for (side, rate, depth) in [(BID, bid * mid, depth.bid), (ASK, ask / mid, depth.ask)] {
            sides[(port - announced.vertices.start) as usize][side].depth = depth.0 as f32 * scale;
            let group = (graph.method_index(port), side);
            entries.push(Entry { group, rate, mid, port, is_reliable: is_reliable && depth.0 > 0 });
        }
    }
    Maker { ranked_at: now, rung: board.shape.rung.0 as f32 * scale, step: board.shape.step.0 as f32, sides }
}

fn float(price: Price) -> f32 {
    price.steps() as u64 as f32 / Price::STEPS as f32
}
