//! Which nodes and lanes exist, and which path a payment should take.
//!
//! Nodes gossip signed announcements of what changes rarely, and the first node of a payment picks its whole
//! path. Nothing here is journalled: a restarted node pulls the table from its peers and learns again whom
//! to avoid. No path or key is handed out until the signatures behind it have been checked.

mod announcement;
mod cost;
mod detour;
mod effort;
mod errand;
mod finder;
mod gossip;
mod graph;
mod guidance;
mod lateness;
mod listing;
mod lookup;
mod makers;
mod market;
mod memory;
mod message;
mod misquotes;
mod neighbour;
mod pace;
mod path;
mod planner;
mod profile;
mod pull;
mod reach;
mod relays;
mod reputation;
mod room;
mod search;
mod serve;
mod shunned;
mod standing;
mod survey;
mod table;
mod terms;
#[cfg(test)]
mod tests;
mod view;

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_money::Amount;
use tallow_wire::{Malformed, NodeId, Now, SecretKey, Time};

use announcement::Announcement;
pub(crate) use announcement::MARKS;
pub use cost::{HOP_PRICE, TIE_SPREAD};
use finder::Finder;
use gossip::Gossip;
pub use lateness::Trip;
pub use listing::{KnownNode, NodePage};
use lookup::Question;
pub use message::MAX_GOSSIP_BYTES;
use misquotes::Misquotes;
pub use path::{Fit, MAX_PATH_STEPS, NoRoute, Outcome, Path, Refusal, Step, Want};
pub use planner::{Choices, Planner};
pub use profile::{Conversions, NodeInfo, Offer, Profile};
pub use reach::Reach;
pub use relays::Relays;
pub use room::Demand;
use table::Table;
pub use table::{GUIDE_PEERS, TABLE_BYTES};
pub use terms::{MAX_LANES, MAX_METHODS};

use crate::prices::Board;

/// A table that has caught up counts as settled once it has gained no node for this long.
const QUIET: Duration = Duration::from_secs(1);
/// After this long it counts as settled whatever the peers do.
const MAX_UNSETTLED: Duration = Duration::from_secs(30);

pub struct Routes {
    pub(crate) misquotes: Misquotes,
    key: SecretKey,
    table: Table,
    gossip: Gossip,
    finder: Finder,
    /// When this node first announced a lane. Without one it has nobody to hear from.
    joined: Option<Time>,
}

impl Routes {
    pub fn new(key: &SecretKey) -> Self {
        Self::with_capacity(key, TABLE_BYTES)
    }

    /// With a bound on the table other than [`TABLE_BYTES`].
    pub fn with_capacity(key: &SecretKey, table_bytes: usize) -> Self {
        let home = key.public().node_id();
        let (table, finder) = (Table::new(home, table_bytes), Finder::new(home));
        Self {
            misquotes: Misquotes::default(),
            key: key.clone(),
            table,
            gossip: Gossip::new(),
            finder,
            joined: None,
        }
    }

    /// A changed profile needs a higher sequence than any before it. The same pair again causes no gossip.
    pub fn announce(&mut self, now: Now, sequence: u64, profile: Profile) {
        if self.table.set_own(Announcement::sign(&self.key, sequence, &profile)) {
            self.gossip.note_own_change(&self.table);
        }
        self.gossip.wake(now.time);
        if !profile.lanes.is_empty() {
            self.joined.get_or_insert(now.time);
        }
    }

    /// Takes all that another table in this process holds, as gossip would but at once.
    pub fn adopt(&mut self, now: Now, other: &Self) {
        other.table.announcements().for_each(|held| _ = self.table.admit(Announcement::clone(held)));
        self.gossip.wake(now.time);
    }

    pub fn set_relays(&mut self, relays: Relays) {
        self.finder.set_relays(relays);
    }

    /// Paths begin only on links that are up.
    pub fn link_up(&mut self, now: Now, peer: NodeId) {
        self.gossip.link_up(now.time, peer);
        self.finder.set_link(peer, true);
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.gossip.link_down(peer);
        self.finder.set_link(peer, false);
    }

    /// Nor on one that is up, but does not answer.
    pub fn set_silent(&mut self, peer: NodeId, is_silent: bool) {
        self.finder.set_link(peer, !is_silent);
    }

    /// Takes what the peer's [`Routes::poll`] sent. An honest peer never causes an error.
    pub fn receive(&mut self, now: Now, peer: NodeId, bytes: &[u8]) -> Result<(), Malformed> {
        self.gossip.receive(now.time, peer, bytes, &mut self.table)
    }

    /// Call it every round: it returns at once when nothing is due. Payloads must arrive in order, and may be
    /// lost only with their link.
    pub fn poll(&mut self, now: Now, send: &mut dyn FnMut(NodeId, &[u8])) {
        self.finder.begin_round(&self.table);
        let graph = (self.finder.graph(), !self.finder.is_behind(&self.table));
        self.gossip.poll(now.time, &mut self.table, graph, send);
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.finder.is_behind(&self.table) { Some(Time(0)) } else { self.gossip.deadline }
    }

    /// The nodes for which [`NoRoute::Asked`] was given, and which are worth another search.
    pub fn take_answered(&mut self) -> Vec<NodeId> {
        if self.finder.is_behind(&self.table) {
            Vec::new()
        } else {
            std::mem::take(&mut self.gossip.lookups.news)
        }
    }

    /// What all its searches have cost.
    pub fn edges_searched(&self) -> u64 {
        self.finder.edges_searched()
    }

    /// This node included.
    pub fn known_nodes(&self) -> usize {
        self.table.len()
    }

    /// Whether [`NoRoute::Unknown`] can be believed. Paths can be found well before.
    pub fn settled(&self, now: Now) -> bool {
        self.joined.is_none_or(|joined| {
            let quiet = self.gossip.last_learnt + QUIET <= now.time;
            joined + MAX_UNSETTLED <= now.time || (quiet && self.gossip.caught_up())
        })
    }

    pub fn node(&self, node: NodeId) -> Option<NodeInfo> {
        self.table.get(node)?.info()
    }

    pub fn knows_remittances(&self, node: NodeId) -> Option<bool> {
        self.table.get(node)?.knows_remittances()
    }

    /// [`Routes::find_for`] a bundle of nothing.
    pub fn find(
        &mut self,
        now: Now,
        want: &Want<'_>,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Path, NoRoute> {
        self.find_for(now, want, Demand::default(), usable)
    }

    /// The best path for this amount that `usable` accepts. Each refusal steers the next offer away from that path.
    pub fn find_for(
        &mut self,
        now: Now,
        want: &Want<'_>,
        demand: Demand,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Path, NoRoute> {
        self.find_fitting(now, want, demand, &mut |path| usable(path).into())
    }

    /// As [`Routes::find_for`], for a caller that can tell when only its own lane is at fault.
    pub fn find_fitting(
        &mut self,
        now: Now,
        want: &Want<'_>,
        demand: Demand,
        fit: &mut dyn FnMut(&Path) -> Fit,
    ) -> Result<Path, NoRoute> {
        let found = self.finder.find(now.time, &self.table, want, demand, fit);
        let question =
            Question { from: self.table.home, to: want.to, methods: Some((want.from, want.to_method)) };
        let is_asked = self.gossip.want(now.time, question, found.is_err() || !want.avoid.is_empty());
        found.map_err(|why| if is_asked { NoRoute::Asked } else { why })
    }

    /// Whether a path that `usable` might accept could be found once the links that are down, and the relays that have
    /// not been heard from, are back.
    pub fn may_find_later(
        &mut self,
        now: Now,
        want: &Want<'_>,
        demand: Demand,
        usable: &mut dyn FnMut(&Path) -> bool,
    ) -> bool {
        !self.settled(now) || self.finder.may_find_later(now.time, want, demand, usable)
    }

    /// The graph takes in no news while this is held.
    pub fn reach(&mut self) -> Reach {
        self.finder.follow(&self.table);
        self.finder.reach()
    }

    /// A path for a bundle of nothing, over lanes of any methods.
    pub fn find_for_errand(&mut self, now: Now, want: &Want<'_>) -> Option<Path> {
        self.finder.find_for_errand(now.time, want)
    }

    /// Call it before a search, with the makers' recent boards. They are read only if `version` has changed, or a
    /// try has failed.
    pub fn rank_makers<'a>(
        &mut self,
        now: Now,
        version: u64,
        boards: impl Iterator<Item = (NodeId, &'a Board)>,
    ) {
        self.finder.rank_makers(now.time, &self.table, version, boards);
    }

    /// A bundle has left, with these amounts on the path's lanes. Later paths keep off the lanes that it fills.
    pub fn occupy(&mut self, path: &Path, amounts: &[Amount]) {
        self.finder.count_load(path, amounts, true);
    }

    /// That bundle has ended.
    pub fn vacate(&mut self, path: &Path, amounts: &[Amount]) {
        self.finder.count_load(path, amounts, false);
    }

    /// Ways to up to `count` makers, each from a peer to the maker, and through as many peers as possible.
    /// The nearest few that are `trusted` come on top. Ways from other peers go round `route`.
    /// From a peer to the maker, and as far as can be from the ways that have `failed`.
    pub fn way_to(&mut self, now: Now, maker: NodeId, failed: &[Vec<NodeId>]) -> Option<Vec<NodeId>> {
        self.gossip.want(now.time, Question { from: self.table.home, to: maker, methods: None }, false);
        self.finder.way_to(&self.table, maker, failed)
    }

    pub fn nearest_makers(
        &mut self,
        now: Now,
        count: usize,
        route: &[NodeId],
        trusted: &BTreeSet<NodeId>,
    ) -> Vec<Vec<NodeId>> {
        for to in trusted {
            self.gossip.want(now.time, Question { from: self.table.home, to: *to, methods: None }, false);
        }
        self.finder.nearest_makers(&self.table, count, route, trusted)
    }

    /// Later paths keep off the nodes through which money is late.
    pub fn time(&mut self, now: Now, path: &Path, trip: Trip) {
        self.finder.time(now.time, path, trip);
    }

    /// The relay that has probably made the `late` path so, if `other` keeps off it.
    pub fn gone_round(&self, now: Now, late: &Path, other: &Path) -> Option<NodeId> {
        self.finder.gone_round(now.time, late, other)
    }

    /// Whether money is late whichever way it goes.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.finder.is_crowded(now)
    }

    /// How long a try on this path may go unanswered before it is [`Outcome::Overdue`].
    pub fn patience(&self, path: &Path) -> Duration {
        self.finder.patience(path)
    }

    /// A node that has restarted has forgotten who stalls, so it probes as if it had just met such a node.
    pub fn note_restart(&mut self, now: Now) {
        self.finder.grow_wary(now.time);
    }

    /// Whether the path must deliver a worthless probe before it carries value. Report a probe as any other try,
    /// even when its answer comes late.
    pub fn is_doubtful(&self, now: Now, path: &Path) -> bool {
        self.finder.is_doubtful(now.time, path)
    }

    /// Whether a link of the path has just refused, or the path is doubtful.
    pub fn is_failing(&self, now: Now, path: &Path) -> bool {
        self.finder.is_shunned(now.time, path) || self.is_doubtful(now, path)
    }

    /// Whether the node has lately been blamed for stalls, short deliveries or many refusals.
    pub fn is_blamed(&self, now: Now, node: NodeId) -> bool {
        self.finder.is_blamed(now.time, node)
    }

    /// Less came through the first `count` nodes of the path than they have announced, so they are asked for their fees.
    pub fn refetch_fees(&mut self, now: Now, path: &Path, count: usize) {
        let relays = path.steps.iter().take(count.min(path.steps.len().saturating_sub(1)));
        self.gossip.trace(now.time, &self.table, relays.map(|step| step.node).collect());
    }

    /// Report every try, deliveries too: they are what clears a node that only passed a failure on.
    pub fn report(&mut self, now: Now, path: &Path, outcome: Outcome) {
        self.finder.report(now.time, path, outcome, true);
    }

    /// As [`Routes::report`], for a payment's bundle. That one of its size or minimum was refused says little of others.
    pub fn report_bundle(&mut self, now: Now, path: &Path, outcome: Outcome) {
        let is_general = matches!(outcome, Outcome::Refused { kind: Refusal::Unreachable, .. });
        self.finder.report(now.time, path, outcome, is_general);
    }
}
