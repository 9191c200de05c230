//! What this node's own payments have taught it about others, as tolls that fade.
//!
//! A refusal costs one quick retry, so its toll is gone in seconds. A stall or a skim costs time or money,
//! and its toll lasts longer each time. Nobody's word on who was at fault is taken as proof: the blame is
//! shared among the nodes of the path, and those that have been delivering take little of it.
//!
//! A bundle that stalls cannot be sent again until it expires. So doubt does not fade: a node that may have sat on
//! one carries no more value until it has delivered something, and a worthless probe will do.

use std::time::Duration;

use tallow_money::Ppm;
use tallow_wire::Time;

use super::cost::{Cost, HOP_PRICE};
use super::graph::{Graph, NodeIndex};
use super::lateness::{Lateness, Usual};
use super::{Outcome, Refusal, Trip};

/// The toll on a node that is said to be dead, busy or unable to convert.
const NODE_REFUSAL: Cost = 16 * HOP_PRICE;
/// The toll on a link that is said to be full.
const LINK_REFUSAL: Cost = 4 * HOP_PRICE;
/// About half a second.
const REFUSAL_HALF_LIFE: HalfLife = HalfLife(19);

/// About eight seconds, for the same toll on a node that may be sitting on a bundle. Any delivery lifts it.
const OVERDUE_HALF_LIFE: HalfLife = HalfLife(23);

/// The toll on a node that takes all the blame for a stall or a short delivery.
const HARM: Cost = 20 * HOP_PRICE;
/// The same for a refusal, which may be a lie about who refused, or the end of a false route.
const REFUSAL_HARM: Cost = 2 * HOP_PRICE;
/// By the number of strikes: about 1, 4, 17, 67 and 268 seconds.
const HARM_HALF_LIVES: [HalfLife; 5] = [HalfLife(20), HalfLife(22), HalfLife(24), HalfLife(26), HalfLife(28)];
const MAX_STRIKES: u8 = HARM_HALF_LIVES.len() as u8 - 1;
/// Failures closer together than this are one strike: a crash fails all that was in flight at once.
const STRIKE_GAP: Duration = Duration::from_secs(4);

/// A smaller toll counts as none, so that first choices come back.
const MIN_TOLL: Cost = HOP_PRICE / 8;
/// A run of this many deliveries takes back a strike.
const PROVEN: u8 = 32;
/// Prices move while a packet travels, so a smaller shortfall is nobody's fault.
const FAIR_SHORTFALL: Ppm = Ppm(1_000);
/// A wait is a stall if it has lasted this long, and eight times as long as usual.
const SLOW: Duration = Duration::from_millis(500);
/// A try is overdue after this long, and three times as long as usual. Being wrong about that costs only a probe.
const MIN_PATIENCE: Duration = Duration::from_millis(150);
/// For this long after a stall, there may be other stallers about, and a relay needs a recent delivery to its name.
const WARY_FOR: Duration = Duration::from_secs(30);
const PROOF_LASTS: Duration = Duration::from_secs(1);
/// Meanwhile, the toll on a node that has never delivered or is suspected.
const UNPROVEN: Cost = 3 * HOP_PRICE;

#[derive(Default)]
pub(super) struct Reputation {
    /// One place for each node of the graph. Most stay empty.
    records: Vec<Option<Box<Record>>>,
    usual_delay: Option<Duration>,
    /// How long recent deliveries that were thought overdue took. It fades with each one that is prompt.
    late_delay: Duration,
    usual: Usual,
    /// The node through which money is latest.
    slowest: Option<NodeIndex>,
    /// Of the paths that keep off that node. If they are late too the mesh is crowded, and detours only add to that.
    common: Lateness,
    /// The relays of the last bundle that was overdue.
    last_overdue: Vec<NodeIndex>,
    wary_until: Time,
    suspects: usize,
}

#[derive(Default)]
struct Record {
    refusals: Fading,
    overdue: Fading,
    lateness: Lateness,
    /// Refusals on the links that leave this node.
    links: Vec<(NodeIndex, Fading)>,
    harm: Fading,
    strikes: u8,
    struck: Option<Time>,
    deliveries: u8,
    delivered_at: Option<Time>,
    /// About the shortest of its recent round trips, which says how far away it is.
    quickest: Option<Duration>,
    /// Since when it may have been sitting on bundles, with no delivery to clear it.
    suspected: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct Fading {
    toll: Cost,
    at: Time,
}

/// Two to this power, in microseconds: a search fades a toll at every edge, and cannot afford to divide.
#[derive(Clone, Copy)]
struct HalfLife(u32);

impl Fading {
    /// Halves in each half-life, along a straight line.
    fn get(self, now: Time, half_life: HalfLife) -> Cost {
        let sixteenths = now.0.saturating_sub(self.at.0) >> (half_life.0 - 4);
        let whole = self.toll >> (sixteenths / 16).min(31);
        whole - whole * (sixteenths % 16) as Cost / 32
    }

    fn change(&mut self, now: Time, half_life: HalfLife, change: impl FnOnce(Cost) -> Cost) {
        *self = Self { toll: change(self.get(now, half_life)).min(HARM), at: now };
    }

    /// Refusals that come together have one cause, so they do not add up.
    fn refuse(&mut self, now: Time, toll: Cost) {
        self.change(now, REFUSAL_HALF_LIFE, |before| before.max(toll));
    }
}

impl Record {
    fn half_life(&self) -> HalfLife {
        HARM_HALF_LIVES[usize::from(self.strikes)]
    }

    /// How likely this node is to be the cause of a failure, against others on the same path.
    fn suspicion(&self, now: Time) -> u64 {
        let unproven = 4 * HOP_PRICE / (1 + Cost::from(self.deliveries));
        (unproven + self.harm.get(now, self.half_life()) + self.suspected.map_or(0, |_| UNPROVEN)).into()
    }

    fn toll(&self, now: Time) -> Cost {
        self.refusals.get(now, REFUSAL_HALF_LIFE)
            + self.overdue.get(now, OVERDUE_HALF_LIFE)
            + self.harm.get(now, self.half_life())
    }

    fn has_delivered_after(&self, time: Time) -> bool {
        self.delivered_at.is_some_and(|at| at > time)
    }

    fn deliver(&mut self, now: Time) {
        self.refusals = Fading::default();
        self.harm.change(now, self.half_life(), |harm| harm * 3 / 4);
        self.deliveries = (self.deliveries + 1).min(PROVEN);
        if self.deliveries == PROVEN {
            self.strikes = self.strikes.saturating_sub(1);
        }
    }

    /// The toll goes by the square of the share, so that it falls on the likely culprit and spares the rest.
    fn blame(&mut self, now: Time, harm: Cost, percent: Cost) {
        self.harm.change(now, self.half_life(), |before| before + harm * percent * percent / 10_000);
        self.deliveries -= (Cost::from(self.deliveries) * percent).div_ceil(100) as u8;
        if harm > 2 * REFUSAL_HARM && percent >= 25 && self.struck.is_none_or(|at| at + STRIKE_GAP <= now) {
            (self.strikes, self.struck) = ((self.strikes + 1).min(MAX_STRIKES), Some(now));
        }
    }
}

impl Reputation {
    /// Makes places for the nodes that the graph has gained.
    pub fn extend(&mut self, graph: &Graph) {
        self.records.resize_with(graph.nodes().len(), || None);
    }

    /// Moves the records to their nodes' places in a new graph. Tolls on links are brief, and are dropped.
    pub fn carry_over(mut self, old: &Graph, new: &Graph) -> Self {
        let mut take = |id| self.records[old.node_index(id)? as usize].take();
        let mut records: Vec<_> = new.nodes().iter().map(|node| take(node.id)).collect();
        records.iter_mut().flatten().for_each(|record| record.links.clear());
        let suspects = records.iter().flatten().filter(|record| record.suspected.is_some()).count();
        Self { records, suspects, slowest: None, ..self }
    }

    /// The toll for leaving `from` on its link to `to`.
    pub fn toll(&self, now: Time, from: NodeIndex, to: NodeIndex) -> Cost {
        let unproven = if self.is_wary(now) { UNPROVEN } else { 0 };
        let Some(record) = &self.records[from as usize] else { return unproven };
        let link = record.links.iter().find(|(peer, _)| *peer == to);
        let toll = record.delivered_at.filter(|_| record.suspected.is_none()).map_or(unproven, |_| 0)
            + record.toll(now)
            + record.lateness.toll(now, self.common)
            + link.map_or(0, |(_, refusals)| refusals.get(now, REFUSAL_HALF_LIFE));
        if toll < MIN_TOLL { 0 } else { toll }
    }

    /// Whether nothing of weight is held against the node itself.
    pub fn is_reliable(&self, now: Time, node: NodeIndex) -> bool {
        self.records[node as usize].as_ref().is_none_or(|record| record.toll(now) < REFUSAL_HARM)
    }

    /// Whether it bears lasting blame of weight. A brief penalty, which rests on hearsay, does not count.
    pub fn is_blamed(&self, now: Time, node: NodeIndex) -> bool {
        self.records[node as usize]
            .as_ref()
            .is_some_and(|it| it.harm.get(now, it.half_life()) >= REFUSAL_HARM)
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.common.is_high(now)
    }

    pub fn patience(&self) -> Duration {
        self.usual_delay.map_or(SLOW, |usual| MIN_PATIENCE.max(usual * 3).max(self.late_delay))
    }

    /// No round trip is quicker than that to its farthest node, however near the sender's other receivers are.
    pub fn patience_for(&self, nodes: impl Iterator<Item = NodeIndex>) -> Duration {
        let quickest = |node: NodeIndex| self.records[node as usize].as_ref()?.quickest;
        nodes
            .map(|node| quickest(node).map_or(SLOW, |it| (it * 3).min(self.slow())))
            .fold(self.patience(), Duration::max)
    }

    fn slow(&self) -> Duration {
        SLOW.max(self.usual_delay.unwrap_or_default() * 8)
    }

    pub fn grow_wary(&mut self, now: Time) {
        self.wary_until = now + WARY_FOR;
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
    }

    /// If not, no path is doubtful.
    pub fn has_doubts(&self, now: Time) -> bool {
        self.suspects > 0 || self.is_wary(now)
    }

    /// Whether a path should be probed before it carries value. `nodes` is as for [`Reputation::learn`].
    pub fn is_doubtful(&self, now: Time, nodes: &[NodeIndex]) -> bool {
        let record = |node: &NodeIndex| self.records[*node as usize].as_deref();
        let is_proven =
            |node| record(node).is_some_and(|record| record.has_delivered_after(now - PROOF_LASTS));
        nodes.iter().filter_map(record).any(|record| record.suspected.is_some())
            || (self.is_wary(now) && !relays_of(nodes).iter().all(is_proven))
    }

    /// `nodes` is this node and then each step's, so that an outcome's `by` is a place in it.
    pub fn learn(&mut self, now: Time, nodes: &[NodeIndex], outcome: Outcome) {
        if let Outcome::TimedOut { .. } = outcome {
            self.grow_wary(now);
        }
        match outcome {
            Outcome::Delivered { shortfall, took } => self.delivered(now, nodes, shortfall, took),
            Outcome::Refused { by, kind } => self.refused(now, nodes, by, kind),
            Outcome::Overdue => self.overdue(now, nodes),
            Outcome::Short => self.share_blame(now, nodes, HARM, |_| 1),
            Outcome::TimedOut { by: None } => self.share_blame(now, nodes, HARM, |_| 1),
            // An honest hop gives up in time to say so. The silent one is next, or one before it is lying.
            Outcome::TimedOut { by: Some(by) } => {
                self.share_blame(now, nodes, HARM, |place| match place - 1 {
                    before if before == by => 8,
                    before if before < by => 2,
                    _ => 1,
                })
            }
        }
    }

    /// Money on this path has been away for this long. Each node is charged with as much of the excess as it is
    /// likely to be its cause, beside the likeliest. So one that is known to be slow spares the others.
    pub fn time(&mut self, now: Time, nodes: &[NodeIndex], trip: Trip) {
        let excess_ms = match trip {
            Trip::Took(took) => self.usual.excess_ms(took),
            // It is as likely as not to take as long again.
            Trip::Lasts(so_far) => self.usual.excess_ms(so_far * 2),
        };
        if let Trip::Took(took) = trip {
            self.usual.add(now, took);
        }
        // A bundle that a dead receiver sits on counts only once, and so do all that one relay may be sitting on.
        let is_news = match trip {
            Trip::Took(_) => true,
            Trip::Lasts(so_far) => {
                let before = std::mem::replace(&mut self.last_overdue, relays_of(nodes).into());
                so_far < self.patience() * 2 && !before.iter().any(|relay| nodes.contains(relay))
            }
        };
        if is_news && self.slowest.is_some_and(|node| !nodes.contains(&node)) {
            self.common.add(now, excess_ms);
        }
        let others = || nodes.iter().copied().filter(|node| *node != nodes[0]);
        let most = others().map(|node| self.suspicion(now, node)).fold(0.0, f32::max);
        for node in others() {
            let lateness = &mut self.record(node).lateness;
            lateness.add(now, excess_ms * lateness.suspicion(now) / most);
        }
        let by_lateness =
            |a: &NodeIndex, b: &NodeIndex| self.suspicion(now, *a).total_cmp(&self.suspicion(now, *b));
        self.slowest = others().chain(self.slowest).max_by(by_lateness);
    }

    fn suspicion(&self, now: Time, node: NodeIndex) -> f32 {
        self.records[node as usize].as_ref().map(|record| record.lateness).unwrap_or_default().suspicion(now)
    }

    /// A relay that `other` keeps off, and that is about as likely as any to be why the path of `nodes` is late. It is for
    /// a probe to clear the receiver, which always looks the worst: few bundles end there, so each weighs more.
    pub fn gone_round(&self, now: Time, nodes: &[NodeIndex], other: &[NodeIndex]) -> Option<NodeIndex> {
        let suspicion = |node: &NodeIndex| self.suspicion(now, *node);
        let most = relays_of(nodes).iter().map(suspicion).fold(0.0, f32::max);
        let passed = relays_of(nodes)
            .iter()
            .copied()
            .filter(|node| !other.contains(node) && suspicion(node) * 2.0 >= most);
        passed.max_by(|a, b| suspicion(a).total_cmp(&suspicion(b)))
    }

    fn delivered(&mut self, now: Time, nodes: &[NodeIndex], shortfall: Ppm, took: Duration) {
        let sample = took.min(self.patience() * 2);
        // False alarms would send probes and detours into a mesh that is only crowded.
        self.late_delay =
            if took > self.patience() { sample * 3 / 2 } else { self.late_delay * 31 / 32 }.min(self.slow());
        self.usual_delay = Some((self.usual_delay.unwrap_or(sample) * 15 + sample) / 16);
        // However slow, or a path that is merely long would never carry value.
        for node in nodes {
            let record = self.record(*node);
            (record.delivered_at, record.overdue) = (Some(now), Fading::default());
            record.quickest = Some(record.quickest.map_or(took, |it| took.min(it + it / 16)));
            self.suspects -= usize::from(record.suspected.take().is_some());
        }
        if shortfall > FAIR_SHORTFALL {
            self.share_blame(now, nodes, shortfall.0.saturating_mul(8).min(HARM), |_| 1);
        } else {
            nodes.iter().skip(1).for_each(|node| self.record(*node).deliver(now));
        }
    }

    /// Any node on the path may be sitting on the bundle, unless it has delivered another meanwhile. Its good
    /// record lapses too, or a trusted node that turns bad would leave the blame for its stalls to strangers.
    fn overdue(&mut self, now: Time, nodes: &[NodeIndex]) {
        let since = now - self.patience();
        let others = || nodes.iter().copied().filter(|node| *node != nodes[0]);
        let suspected = |record: &Record| record.suspected.filter(|at| *at <= since);
        // Those that were suspected already explain it, or a silent receiver would discredit every way to itself.
        let longest = others().filter_map(|node| suspected(self.record(node))).min();
        if longest.is_some_and(|longest| now.since(longest) >= self.slow()) {
            self.grow_wary(now);
        }
        for node in others() {
            let record = self.record(node);
            if !record.has_delivered_after(since) && (longest.is_none() || suspected(record).is_some()) {
                record.overdue = Fading { toll: NODE_REFUSAL, at: now };
                record.deliveries /= 2;
                let is_new = record.suspected.is_none();
                record.suspected.get_or_insert(now);
                self.suspects += usize::from(is_new);
            }
        }
    }

    fn refused(&mut self, now: Time, nodes: &[NodeIndex], by: usize, kind: Refusal) {
        // A `by` beyond the path is a lie, and leaves only the shared blame.
        let at = |place: Option<usize>| nodes.get(place?).copied();
        let (before, refuser, after) = (at(by.checked_sub(1)), at(Some(by)), at(by.checked_add(1)));
        match kind {
            Refusal::Full => {
                self.refuse_link(now, before.zip(refuser), LINK_REFUSAL);
                self.refuse_link(now, refuser.zip(after), LINK_REFUSAL);
            }
            Refusal::Unreachable => {
                self.refuse_link(now, refuser.zip(after), NODE_REFUSAL);
                self.refuse_node(now, after.filter(|node| *node != nodes[0]));
            }
            Refusal::Busy | Refusal::Price | Refusal::Other => {
                self.refuse_node(now, refuser.filter(|node| *node != nodes[0]));
            }
        }
        if by > 0 {
            self.share_blame(now, nodes, REFUSAL_HARM, |place| if place == by { 2 } else { 1 });
        }
    }

    fn refuse_node(&mut self, now: Time, node: Option<NodeIndex>) {
        if let Some(node) = node {
            self.record(node).refusals.refuse(now, NODE_REFUSAL);
        }
    }

    fn refuse_link(&mut self, now: Time, link: Option<(NodeIndex, NodeIndex)>, toll: Cost) {
        let Some((from, to)) = link else { return };
        let links = &mut self.record(from).links;
        links.retain(|(peer, refusals)| *peer != to && refusals.get(now, REFUSAL_HALF_LIFE) >= MIN_TOLL);
        links.push((to, Fading { toll, at: now }));
    }

    /// `hearsay` weighs each place on the path, from 1.
    fn share_blame(&mut self, now: Time, nodes: &[NodeIndex], harm: Cost, hearsay: impl Fn(usize) -> u64) {
        let others = nodes.iter().enumerate().filter(|(_, node)| **node != nodes[0]);
        let weights: Vec<_> =
            others.map(|(place, node)| (*node, hearsay(place) * self.record(*node).suspicion(now))).collect();
        let total: u64 = weights.iter().map(|(_, weight)| weight).sum();
        for (node, weight) in weights {
            self.record(node).blame(now, harm, (100 * weight / total) as Cost);
        }
    }

    fn record(&mut self, node: NodeIndex) -> &mut Record {
        self.records[node as usize].get_or_insert_default()
    }
}

fn relays_of(nodes: &[NodeIndex]) -> &[NodeIndex] {
    nodes.get(1..nodes.len() - 1).unwrap_or_default()
}
