//! Offers paths to a payment, within a bounded share of the node's time.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_money::Amount;
use tallow_wire::{Budget, NodeId, Time};

use super::detour::{Detour, LAST_RESORT};
use super::effort::{Effort, Need};
use super::forest::{Age, Forest, SizeClass};
use super::graph::{Hop, NodeIndex, VertexIndex};
use super::room::{self, Demand};
use super::search::Search;
use super::shunned::Shunned;
use super::survey::Survey;
use super::table::Table;
use super::tree::{Cost, HOP_PRICE, add};
use super::view::View;
use super::{NoRoute, Outcome, Path, Reach, Refusal, Want, errand, makers};
use crate::prices::Board;

/// The most paths that one call offers to its caller.
const MAX_OFFERS: usize = 8;
/// Searches that only show that the detour must be wider.
const WIDENINGS: usize = 2;
/// A payment that has failed on this many paths has nothing more to hope for nearby.
const MANY_PATHS: usize = 8;
/// While paths are being found, a table that keeps changing is rebuilt into a graph only this often.
const REBUILD_GAP_S: u32 = 4;
const PROMPT_REBUILDS: u32 = 3;
/// When an old graph has no path it is rebuilt sooner, at up to this many nodes a second.
const REBUILT_PER_SECOND: u32 = 4_096;
const REBUILT_AT_ONCE: u32 = 16_384;
/// A tree's branch is taken without a search if it has become no dearer than this.
const SLACK: Cost = HOP_PRICE;
/// A branch that has become dearer by less than this is only worth a search if there is time to spare.
const TOLERABLE: Cost = 4 * HOP_PRICE;
/// In boards read. A node that uses every maker gets news of them far more often than it is worth ranking them.
const RANKED_AT_ONCE: u32 = 200;
const RANKING: Budget = Budget::new(50, RANKED_AT_ONCE);

pub(super) struct Finder {
    home: NodeId,
    linked: BTreeSet<NodeId>,
    view: View,
    /// The next view, while it is being built.
    survey: Option<Survey>,
    routine_rebuilds: Budget,
    urgent_rebuilds: Budget,
    forest: Forest,
    search: Search,
    effort: Effort,
    detour: Detour,
    shunned: Shunned,
    /// In this call, a search was skipped for want of time, or gave up.
    is_cut_short: bool,
    /// The version of the boards by which the makers were ranked, unless a try has failed since.
    ranked_by: Option<u64>,
    ranking: Budget,
    /// How many boards that was. It is paid for before the next ranking.
    boards_read: u32,
}

/// What one call looks for.
#[derive(Clone, Copy)]
struct Goal {
    source: VertexIndex,
    target: VertexIndex,
    amount: f32,
    divisible: bool,
    /// It is for a probe, a closing or a client's packet.
    shuns: bool,
}

impl Finder {
    pub fn new(home: NodeId) -> Self {
        let (linked, view, survey, forest, search, detour) = Default::default();
        let routine_rebuilds = Budget::new(1, PROMPT_REBUILDS * REBUILD_GAP_S);
        let urgent_rebuilds = Budget::new(REBUILT_PER_SECOND, REBUILT_AT_ONCE);
        let effort = Effort::new();
        Self {
            home,
            linked,
            view,
            survey,
            routine_rebuilds,
            urgent_rebuilds,
            forest,
            search,
            effort,
            detour,
            shunned: Shunned::default(),
            is_cut_short: false,
            ranked_by: None,
            ranking: RANKING,
            boards_read: 0,
        }
    }

    pub fn set_link(&mut self, peer: NodeId, up: bool) {
        match up {
            true => self.linked.insert(peer),
            false => self.linked.remove(&peer),
        };
        self.view.set_link(peer, up);
    }

    pub fn set_relays(&mut self, relays: super::Relays) {
        self.view.relays = relays;
    }

    pub fn grow_wary(&mut self, now: Time) {
        self.view.reputation.grow_wary(now);
    }

    pub fn patience(&self) -> Duration {
        self.view.reputation.patience()
    }

    /// A refusal `is_general` if whatever else took this path would meet it too.
    pub fn report(&mut self, now: Time, path: &Path, outcome: Outcome, is_general: bool) {
        let ids = || std::iter::once(self.home).chain(path.steps.iter().map(|step| step.node));
        let mut links = ids().zip(ids().skip(1));
        match outcome {
            Outcome::Delivered { .. } if !self.shunned.is_empty() => {
                // Only where it converted: a maker with no price still relays.
                let makers =
                    path.steps.windows(2).filter(|it| it[0].method != it[1].method).map(|it| it[0].node);
                links.chain(makers.map(|maker| (maker, maker))).for_each(|link| self.shunned.clear(link));
            }
            Outcome::Refused { by, kind } if is_general => {
                let link = match kind {
                    Refusal::Full | Refusal::Unreachable => links.nth(by),
                    Refusal::Price => ids().nth(by).map(|maker| (maker, maker)),
                    Refusal::Busy | Refusal::Other => None,
                };
                link.into_iter().for_each(|link| self.shunned.refuse(now, link));
            }
            _ => {}
        }
        match outcome {
            // Among stallers, a search is what gets a payment through, however late other deliveries are.
            Outcome::Delivered { took, .. } => {
                self.effort.note_load(took > self.patience() && !self.view.reputation.is_wary(now))
            }
            Outcome::Refused { kind, .. } => self.effort.note_load(kind == Refusal::Busy),
            Outcome::Overdue | Outcome::TimedOut { .. } | Outcome::Short => {}
        }
        if matches!(outcome, Outcome::Delivered { .. }) {
            self.effort.earn();
        } else {
            self.ranked_by = None;
        }
        if let Some(nodes) = self.nodes_of(path) {
            self.view.reputation.learn(now, &nodes, outcome);
        }
    }

    pub fn time(&mut self, now: Time, path: &Path, trip: super::Trip) {
        if let Some(nodes) = self.nodes_of(path) {
            self.view.reputation.time(now, &nodes, trip);
        }
    }

    pub fn goes_round(&self, now: Time, late: &Path, other: &Path) -> bool {
        let both = self.nodes_of(late).zip(self.nodes_of(other));
        both.is_some_and(|(late, other)| self.view.reputation.goes_round(now, &late, &other))
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.view.reputation.is_crowded(now)
    }

    pub fn is_shunned(&self, now: Time, path: &Path) -> bool {
        let ids = || std::iter::once(self.home).chain(path.steps.iter().map(|step| step.node));
        ids().zip(ids().skip(1)).any(|link| self.shunned.contains(now, link))
    }

    pub fn is_doubtful(&self, now: Time, path: &Path) -> bool {
        self.view.reputation.has_doubts(now)
            && self.nodes_of(path).is_some_and(|nodes| self.view.reputation.is_doubtful(now, &nodes))
    }

    pub fn is_blamed(&self, now: Time, node: NodeId) -> bool {
        self.view.graph.node_index(node).is_some_and(|node| self.view.reputation.is_blamed(now, node))
    }

    /// This node and then each step's, if the graph still has them all.
    fn nodes_of(&self, path: &Path) -> Option<Vec<NodeIndex>> {
        let ids = std::iter::once(self.home).chain(path.steps.iter().map(|step| step.node));
        ids.map(|id| self.view.graph.node_index(id)).collect()
    }

    pub fn rank_makers<'a>(
        &mut self,
        now: Time,
        table: &Table,
        version: u64,
        boards: impl Iterator<Item = (NodeId, &'a Board)>,
    ) {
        self.refresh(now, table);
        if self.ranked_by == Some(version) || !self.ranking.take(now, self.boards_read) {
            return;
        }
        let boards = Vec::from_iter(boards);
        (self.ranked_by, self.boards_read) = (Some(version), RANKED_AT_ONCE.min(boards.len() as u32));
        let View { market, graph, reputation, .. } = &mut self.view;
        market.rank(now, graph, &boards, |node| reputation.is_reliable(now, node));
    }

    /// Counts a bundle as in flight on its path, or as in flight no longer.
    pub fn count_load(&mut self, path: &Path, amounts: &[Amount], is_added: bool) {
        let View { graph, in_flight, .. } = &mut self.view;
        let payers = std::iter::once(self.home).chain(path.steps.iter().map(|step| step.node));
        for ((payer, step), amount) in payers.zip(path.steps.iter()).zip(amounts) {
            let lane = || graph.port(payer, step.method).zip(graph.port(step.node, step.method));
            match room::is_worth_counting(*amount, step.largest_bundle).then(lane).flatten() {
                Some(lane) if is_added => in_flight.add(lane, *amount),
                Some(lane) => in_flight.remove(lane, *amount),
                None => {}
            }
        }
    }

    /// A table that `is_filling` is not worth a graph yet, beyond the routine ones.
    pub fn find(
        &mut self,
        now: Time,
        table: &Table,
        is_filling: bool,
        want: &Want<'_>,
        demand: Demand,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Path, NoRoute> {
        if want.to == self.home && want.from == want.to_method {
            return Some(Path::default()).filter(|path| usable(path)).ok_or(NoRoute::Refused);
        }
        self.refresh(now, table);
        let found = self.offer(now, want, demand, usable);
        if found.is_ok() || self.view.head == table.head() {
            return found;
        }
        let nodes = REBUILT_AT_ONCE.min(table.len() as u32);
        if !is_filling && self.survey.is_none() && self.urgent_rebuilds.take(now, nodes) {
            self.rebuild(table);
        }
        if self.view.head == table.head() {
            self.offer(now, want, demand, usable)
        } else {
            Err(NoRoute::Unexplored)
        }
    }

    pub fn may_find_later(
        &mut self,
        now: Time,
        want: &Want<'_>,
        demand: Demand,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> bool {
        if want.to == self.home && want.from == want.to_method {
            return false;
        }
        if self.view.graph.unheard.has_relay {
            return true;
        }
        if !self.view.graph.node_index(self.home).is_some_and(|home| self.view.has_link_down(home)) {
            return false;
        }
        self.view.is_hopeful = true;
        let found = self.offer(now, &Want { avoid: &[], ..*want }, demand, usable);
        self.view.is_hopeful = false;
        matches!(found, Ok(_) | Err(NoRoute::Unexplored))
    }

    pub fn find_for_errand(&mut self, now: Time, want: &Want<'_>) -> Option<Path> {
        if want.to == self.home {
            return Some(Path::default());
        }
        let Self { view, detour, shunned, effort, .. } = self;
        let (graph, home, to) =
            (&view.graph, view.graph.node_index(self.home)?, view.graph.node_index(want.to)?);
        let port = |node| graph.node(node).vertices.clone().next();
        let (source, need) = (port(home)?, Need::Reroute);
        detour.reset(graph, [source, port(to)?], want.avoid);
        detour.widen();
        effort.allows_search(now, need).then_some(())?;
        let (hops, edges) = {
            let live = view.tolls(now, source, 0.0, false);
            let tolls = |hop| add(live(hop), detour.toll(graph, home, hop) + shunned.toll(now, graph, hop));
            errand::cheapest(graph, home, to, &tolls)
        };
        effort.spend(need, edges);
        let hops = hops.filter(|hops| !hops.iter().any(|hop| view.is_closed(home, *hop)))?;
        view.verify(&hops).then(|| view.graph.path(&hops))
    }

    pub fn reach(&self) -> Reach {
        Reach { graph: self.view.graph.clone(), home: self.home }
    }

    pub fn is_rebuilding(&self) -> bool {
        self.survey.is_some()
    }

    /// The old graph stays in use until the new one is whole.
    pub fn go_on_rebuilding(&mut self) {
        if let Some(graph) = self.survey.as_mut().and_then(Survey::step)
            && let Some(survey) = self.survey.take()
        {
            (self.forest, self.ranked_by, self.boards_read) = (Forest::default(), None, 0);
            self.view = std::mem::take(&mut self.view).rebuild(survey, graph, &self.linked);
        }
    }

    /// Offers paths, each as far from those before as it can cheaply be, until one is taken.
    fn offer(
        &mut self,
        now: Time,
        want: &Want<'_>,
        demand: Demand,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Path, NoRoute> {
        let source = self.view.graph.port(self.home, want.from).ok_or(NoRoute::Unknown)?;
        let graph = &self.view.graph;
        let unknown = if graph.unheard.is_empty() { NoRoute::Unknown } else { NoRoute::Unexplored };
        let node = graph.node_index(want.to).ok_or(unknown)?;
        let Some(target) = graph.port_of(node, want.to_method) else {
            let may_open = graph.half_open.ports.contains(&(node, want.to_method));
            return Err(if may_open { NoRoute::Refused } else { NoRoute::Unknown });
        };
        let may_open = unknown == NoRoute::Unknown && graph.half_open.joins_ports;
        let unknown = if may_open { NoRoute::Refused } else { unknown };
        let home = graph.owner(source);
        let mut goal = Goal {
            source,
            target,
            amount: self.view.bundle_size(source, target, demand),
            divisible: demand.divisible,
            shuns: demand.amount == Amount::ZERO && !self.shunned.is_empty(),
        };

        self.detour.reset(graph, [source, target], want.avoid);
        self.detour.is_wide = demand.is_wide || want.avoid.len() >= MANY_PATHS;
        self.is_cut_short = false;
        // The best path, if the payment has failed on it before. It is offered only when no new one will do.
        let mut failed = None;
        let (mut refused, mut why) = (Vec::<Vec<Hop>>::new(), NoRoute::Refused);
        for _ in 0..MAX_OFFERS + WIDENINGS {
            if refused.len() == MAX_OFFERS {
                break;
            }
            let tried = if failed.is_some() { MANY_PATHS } else { want.avoid.len() + refused.len() };
            let Ok(found) = self.cheapest(now, goal, tried) else { break };
            let Some(mut hops) = found else {
                // Tolls can make so many walks that pass a node twice look cheap that the search gives up.
                if std::mem::take(&mut goal.amount) > 0.0 {
                    continue;
                }
                why = if refused.is_empty() { unknown } else { why };
                break;
            };
            if hops.iter().any(|hop| self.view.is_closed(home, *hop)) {
                break;
            }
            if refused.contains(&hops) {
                if self.detour.widen() {
                    continue;
                }
                // Each lane of a new path may have been part of an old one. Who confirms a price depends on the first.
                if self.detour.barred.is_empty() && !hops.is_empty() {
                    self.detour.barred.extend(refused.iter().filter_map(|hops| Some(hops.first()?.to)));
                    continue;
                }
                if self.detour.turn_to_next_makers(&self.view.graph, &refused) {
                    continue;
                }
                break;
            }
            if !self.view.verify(&hops) {
                continue;
            }
            let mut path = self.view.graph.path(&hops);
            if want.avoid.contains(&path) {
                if self.detour.widen() {
                    failed = Some((hops, path));
                    continue;
                }
                if self.detour.turn_to_next_makers(&self.view.graph, &refused) {
                    failed.get_or_insert((hops, path));
                    continue;
                }
                (hops, path) = failed.take().unwrap_or((hops, path));
            }
            if usable(&path) {
                return Ok(path);
            }
            self.detour.avoid(&self.view.graph, &path);
            refused.push(hops);
        }
        let last = failed.map(|(_, path)| path).filter(|path| usable(path));
        last.ok_or(if self.is_cut_short { NoRoute::Unexplored } else { why })
    }

    pub fn nearest_makers(
        &mut self,
        now: Time,
        table: &Table,
        count: usize,
        route: &[NodeId],
        trusted: &BTreeSet<NodeId>,
    ) -> Vec<Vec<NodeId>> {
        self.refresh(now, table);
        let Some(home) = self.view.graph.node_index(self.home) else { return Vec::new() };
        makers::nearest(&self.view.graph, home, |peer| self.linked.contains(&peer), count, route, trusted)
    }

    fn refresh(&mut self, now: Time, table: &Table) {
        if self.view.head != table.head()
            && self.survey.is_none()
            && self.routine_rebuilds.take(now, REBUILD_GAP_S)
        {
            self.rebuild(table);
        }
    }

    fn rebuild(&mut self, table: &Table) {
        self.survey = Some(Survey::new(table));
        self.go_on_rebuilding();
    }

    /// It is an error if there was no time to look.
    fn cheapest(&mut self, now: Time, goal: Goal, paths_tried: usize) -> Result<Option<Vec<Hop>>, NoRoute> {
        let Self { view, forest, search, detour, shunned, .. } = self;
        let Goal { source, target, amount, divisible, shuns } = goal;
        let (graph, home, size) = (&view.graph, view.graph.owner(source), SizeClass::of(amount, divisible));
        let of_size = view.tolls(now, source, size.amount(), divisible);
        let (tree, age, work) = forest.tree(now, graph, source, size, (!view.is_hopeful).then_some(&of_size));
        let live = view.tolls(now, source, amount, divisible);
        let shun = |hop| match shuns {
            true => shunned.toll(now, graph, hop),
            false
                if !detour.barred.is_empty() && !graph.is_lane(hop) && shunned.toll(now, graph, hop) > 0 =>
            {
                LAST_RESORT / 2
            }
            false => 0,
        };
        let tolls = |hop| add(live(hop), detour.toll(graph, home, hop) + shun(hop));

        // A plain tree knows nothing of the toll that even the widest last lane has.
        let unavoidable =
            if age == Age::Plain { view.last_toll(source, target, amount, divisible) } else { 0 };
        let tolerable = if age == Age::Young { room::NO_FIT } else { unavoidable + TOLERABLE };
        let (branch, need) = match tree.branch(graph, target, &tolls) {
            Some((hops, extra)) if extra <= unavoidable + SLACK => return Ok(Some(hops)),
            Some((hops, extra)) if extra < tolerable && paths_tried == 0 => (Some(hops), Need::Improve),
            branch => (branch.map(|(hops, _)| hops), Need::after(paths_tried)),
        };
        if !self.effort.allows_search(now, need) {
            self.is_cut_short = true;
            return branch.map(Some).ok_or(NoRoute::Unexplored);
        }
        let (found, edges) = search.cheapest(graph, tree, target, &tolls);
        *work += edges;
        self.effort.spend(need, edges);
        self.is_cut_short |= found.is_none() && search.gave_up;
        Ok(found.or(branch))
    }
}
