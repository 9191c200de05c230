//! Offers paths to a payment, within a bounded share of the node's time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallow_money::Amount;
use tallow_wire::{Budget, NodeId, Time};

use super::cost::{Cost, HOP_PRICE, Journey, UNREACHED, add};
use super::detour::{Detour, LAST_RESORT};
use super::effort::{Effort, Need};
use super::graph::{Graph, Hop, NodeIndex};
use super::memory::Memory;
use super::room::{self, Demand};
use super::search::Search;
use super::shunned::Shunned;
use super::survey::{SLICE, Survey};
use super::table::Table;
use super::view::View;
use super::{Fit, NoRoute, Outcome, Path, Reach, Refusal, Want, errand, makers};
use crate::prices::Board;

/// The most paths that one call offers to its caller.
const MAX_OFFERS: usize = 8;
/// Searches that only show that the detour must be wider.
const WIDENINGS: usize = 2;
/// A payment that has failed on this many paths has nothing more to hope for nearby.
const MANY_PATHS: usize = 8;
/// A remembered path is taken without a search if it costs no more than this above the least that any could.
const SLACK: Cost = HOP_PRICE;
/// One that costs less than this above the usual is only worth a search if there is time to spare.
const TOLERABLE: Cost = 4 * HOP_PRICE;
/// In boards read. A node that uses every maker gets news of them far more often than it is worth ranking them.
const RANKED_AT_ONCE: u32 = 200;
const RANKING: Budget = Budget::new(50, RANKED_AT_ONCE);

pub(super) struct Finder {
    home: NodeId,
    linked: BTreeSet<NodeId>,
    view: View,
    /// The next graph, while it is being built. Only a pruned table or a wasteful graph needs one.
    survey: Option<(Survey, Graph)>,
    /// The lanes that this round may still put into a graph.
    work: usize,
    memory: Memory,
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
    journey: Journey,
    amount: f32,
    divisible: bool,
    /// It is for a probe, a closing or a client's packet.
    shuns: bool,
}

impl Finder {
    pub fn new(home: NodeId) -> Self {
        let (linked, view, survey, memory, search, detour) = Default::default();
        let effort = Effort::new();
        Self {
            home,
            linked,
            view,
            survey,
            work: SLICE,
            memory,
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

    pub fn patience(&self, path: &Path) -> Duration {
        self.view
            .reputation
            .patience_for(path.steps.iter().filter_map(|step| self.view.graph.node_index(step.node)))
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
            Outcome::Delivered { took, .. } => self
                .effort
                .note_load(took > self.view.reputation.patience() && !self.view.reputation.is_wary(now)),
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

    pub fn gone_round(&self, now: Time, late: &Path, other: &Path) -> Option<NodeId> {
        let node = self.view.reputation.gone_round(now, &self.nodes_of(late)?, &self.nodes_of(other)?)?;
        Some(self.view.graph.node(node).id)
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
        self.follow(table);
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

    pub fn find(
        &mut self,
        now: Time,
        table: &Table,
        want: &Want<'_>,
        demand: Demand,
        fit: &mut dyn FnMut(&Path) -> Fit,
    ) -> Result<Path, NoRoute> {
        if want.to == self.home && want.from == want.to_method {
            return Some(Path::default()).filter(|path| fit(path) == Fit::Taken).ok_or(NoRoute::Refused);
        }
        self.follow(table);
        let found = self.offer(now, want, demand, fit);
        found.map_err(|why| if self.is_behind(table) { NoRoute::Unexplored } else { why })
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
        if self.view.graph.gaps().has_unheard_relay {
            return true;
        }
        if !self.view.graph.node_index(self.home).is_some_and(|home| self.view.has_link_down(home)) {
            return false;
        }
        self.view.is_hopeful = true;
        let found = self.offer(now, &Want { avoid: &[], ..*want }, demand, &mut |path| usable(path).into());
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

    pub fn graph(&self) -> &Arc<Graph> {
        &self.view.graph
    }

    pub fn edges_searched(&self) -> u64 {
        self.effort.spent
    }

    pub fn is_behind(&self, table: &Table) -> bool {
        self.view.survey.head != table.head()
    }

    pub fn begin_round(&mut self, table: &Table) {
        self.work = SLICE;
        self.follow(table);
    }

    /// Brings the graph up to date, as far as the round allows. An old one stays in use until the new one is whole.
    pub fn follow(&mut self, table: &Table) {
        if !self.is_behind(table) {
            return;
        }
        if self.view.survey.prunings == table.prunings() && !self.view.graph.is_wasteful() {
            if self.view.follow(table, &mut self.work, &self.linked) {
                self.ranked_by = None;
            }
            return;
        }
        self.survey.take_if(|(survey, _)| survey.prunings != table.prunings());
        let (survey, graph) = self.survey.get_or_insert_with(|| (Survey::new(table), Graph::default()));
        survey.step(graph, table, &mut self.work);
        if let Some((survey, graph)) = self.survey.take_if(|(survey, _)| survey.head == table.head()) {
            (self.memory, self.ranked_by, self.boards_read) = (Memory::default(), None, 0);
            self.view = std::mem::take(&mut self.view).rebuild(survey, graph, &self.linked);
        }
    }

    /// Offers paths, each as far from those before as it can cheaply be, until one is taken.
    fn offer(
        &mut self,
        now: Time,
        want: &Want<'_>,
        demand: Demand,
        fit: &mut dyn FnMut(&Path) -> Fit,
    ) -> Result<Path, NoRoute> {
        let source = self.view.graph.port(self.home, want.from).ok_or(NoRoute::Unknown)?;
        let graph = &self.view.graph;
        let unheard = || if graph.gaps().has_unheard { NoRoute::Unexplored } else { NoRoute::Unknown };
        let node = graph.node_index(want.to).ok_or_else(unheard)?;
        let Some(target) = graph.port_of(node, want.to_method) else {
            let may_open = graph.gaps().closed_ports.contains(&(node, want.to_method));
            return Err(if may_open { NoRoute::Refused } else { NoRoute::Unknown });
        };
        let home = graph.owner(source);
        let mut goal = Goal {
            journey: Journey::new(graph, source, target),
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
                why = if refused.is_empty() { self.why_no_path() } else { why };
                break;
            };
            if hops.iter().any(|hop| self.view.is_closed(home, *hop)) || self.detour.begins_full(&hops) {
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
            match fit(&path) {
                Fit::Taken => return Ok(path),
                Fit::FirstLaneFull if !self.detour.close_first_lane(&self.view.graph, &hops) => break,
                Fit::FirstLaneFull => {}
                Fit::Refused => {
                    self.detour.avoid(&self.view.graph, &path);
                    refused.push(hops);
                }
            }
        }
        let last = failed.map(|(_, path)| path).filter(|path| fit(path) == Fit::Taken);
        // Tolls for room, lateness and earlier tries can hide the path with the best rate, and it may be the only one that will do.
        let last = last.or_else(|| {
            let path = (!refused.is_empty()).then(|| self.best_rate(goal.journey, &refused)).flatten();
            path.filter(|path| fit(path) == Fit::Taken)
        });
        last.ok_or(if self.is_cut_short { NoRoute::Unexplored } else { why })
    }

    /// The cheapest path by fees and prices alone, unless it has been refused.
    fn best_rate(&mut self, journey: Journey, refused: &[Vec<Hop>]) -> Option<Path> {
        let Self { view, memory, .. } = self;
        let (graph, home) = (&view.graph, view.graph.owner(journey.source));
        let hops = memory.of(graph, journey).first.as_ref()?.lanes(graph);
        let is_new = !refused.contains(&hops) && !hops.iter().any(|hop| view.is_closed(home, *hop));
        (is_new && view.verify(&hops)).then(|| view.graph.path(&hops))
    }

    pub fn way_to(&mut self, table: &Table, maker: NodeId, failed: &[Vec<NodeId>]) -> Option<Vec<NodeId>> {
        self.follow(table);
        let graph = &self.view.graph;
        let (home, maker) = (graph.node_index(self.home)?, graph.node_index(maker)?);
        makers::way_to(graph, home, |peer| self.linked.contains(&peer), maker, failed)
    }

    pub fn nearest_makers(
        &mut self,
        table: &Table,
        count: usize,
        route: &[NodeId],
        trusted: &BTreeSet<NodeId>,
    ) -> Vec<Vec<NodeId>> {
        self.follow(table);
        let Some(home) = self.view.graph.node_index(self.home) else { return Vec::new() };
        makers::nearest(&self.view.graph, home, |peer| self.linked.contains(&peer), count, route, trusted)
    }

    fn why_no_path(&self) -> NoRoute {
        match self.view.graph.gaps() {
            gaps if gaps.has_unheard => NoRoute::Unexplored,
            gaps if gaps.has_half_open => NoRoute::Refused,
            _ => NoRoute::Unknown,
        }
    }

    /// Sees to it that the journey's first choice is known. After a change of the graph, the old one does while time is short.
    fn seek_first(&mut self, now: Time, journey: Journey) {
        let (graph, known) = (&self.view.graph, self.memory.of(&self.view.graph, journey));
        let need = if known.first.is_some() { Need::Improve } else { Need::Begin };
        if !known.is_current && self.effort.allows_search(now, need) {
            let (first, edges) = self.search.cheapest(graph, journey, &|_| 0);
            self.effort.spend(need, edges);
            self.memory.make_room();
            let known = self.memory.of(graph, journey);
            (known.is_current, known.is_sure, known.first) = (true, !self.search.gave_up, first);
        }
    }

    /// It is an error if there was no time to look.
    fn cheapest(&mut self, now: Time, goal: Goal, paths_tried: usize) -> Result<Option<Vec<Hop>>, NoRoute> {
        let Goal { journey: journey @ Journey { source, target, .. }, amount, divisible, shuns } = goal;
        self.seek_first(now, journey);
        let Self { view, memory, search, detour, shunned, .. } = self;
        let (graph, home, known) = (&view.graph, view.graph.owner(source), memory.of(&view.graph, journey));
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

        let (price, first) = match &known.first {
            Some(first) => (first.price, Some((first.cost(&tolls), first.lanes(graph)))),
            None if known.is_current && known.is_sure => return Ok(None),
            None => (0, None),
        };
        let cost_of = |path: &Option<(Cost, _)>| path.as_ref().map_or(UNREACHED, |(cost, _)| *cost);
        let hops_of = |path: Option<(Cost, _)>| path.map(|(_, hops)| hops);
        // Even the widest last lane has a toll.
        let least = || add(price, view.last_toll(source, target, amount, divisible));
        if cost_of(&first) <= price + SLACK || cost_of(&first) <= least() + SLACK {
            return Ok(hops_of(first));
        }
        let may_recall = self.effort.allows_search(now, Need::Recall);
        let other = may_recall.then(|| {
            self.effort.spend(Need::Recall, known.edges());
            known.other_under(cost_of(&first), &tolls).map(|(cost, walk)| (cost, walk.lanes(graph)))
        });
        let (best, least) = (other.flatten().or(first), least());
        let tolerable = if known.is_well_known() { 4 * TOLERABLE } else { TOLERABLE };
        let is_shut_in = best.as_ref().is_some_and(|(_, hops)| detour.begins_full(hops));
        let is_retry = usize::from(paths_tried > 0);
        let need = match cost_of(&best) {
            cost if cost <= least + SLACK => return Ok(hops_of(best)),
            cost if cost < least.max(known.usual[is_retry]) + tolerable
                && (paths_tried == 0 || known.usual[is_retry] > 0) =>
            {
                Need::Improve
            }
            _ if is_shut_in && !known.has_no_way_out => Need::Begin,
            _ => Need::after(paths_tried),
        };
        if !self.effort.allows_search(now, need) {
            self.is_cut_short = true;
            return hops_of(best).map(Some).ok_or(NoRoute::Unexplored);
        }
        let (found, edges) = search.cheapest(graph, journey, &tolls);
        self.effort.spend(need, edges);
        self.is_cut_short |= found.is_none() && search.gave_up;
        let Some(found) = found else { return Ok(hops_of(best)) };
        let (cost, hops) = (found.cost(&tolls), found.lanes(graph));
        if cost < room::NO_FIT {
            known.note_cost(is_retry, cost);
        }
        known.has_no_way_out |= detour.begins_full(&hops);
        known.add(graph, found);
        memory.make_room();
        Ok(Some(hops))
    }
}
