//! Rule 6: a bundle that this node relays counts against the bound of the lane that it came from, until it is known
//! to have cost nothing.
//!
//! If the next hop counts a Fulfill and this node does not, the loss shows on the next hop's lane, though the previous
//! hop may have arranged it. So a bundle is *at stake* until its Fulfill is durable or it is rejected. One that ends in
//! any other way is *in doubt*, until [`super::blame`] has judged it.
//!
//! A crash must not wipe that out. So the journal has a ceiling for each pair, under which bundles leave at once, and all
//! of which is in doubt after a crash. Ceilings cover only part of a lane, or an honest peer would have no room left then.
//! A bundle beyond that part is *listed*: it waits for a record of its own, which its repeat takes over.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Add, Sub};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tallow_journal::{Context, Position, Urgency};
use tallow_money::{Round, Total};
use tallow_wire::{Time, WallTime};

use super::blame::{TIME_TO_CAPTURE, Trial};
use super::{Books, Lane, LaneId};
use crate::frame::LONGEST_EXPIRY;
use crate::frame::{Bundle, BundleId};
use crate::store::{Listed, Pair, PairCounters, Record, Stake, StakeRecord};

/// A ceiling comes down to the most that it has covered in this time.
const CEILING_KEPT: Duration = Duration::from_secs(10);
/// With this many bundles listed, one that falls into doubt is only added to its pair's sum.
const MAX_LISTED: usize = 65_536;

#[derive(Debug, Default)]
pub(super) struct Stakes {
    pub pairs: BTreeMap<Pair, Tally>,
    pub listed: FxHashMap<BundleId, (Listed, Stage)>,
    /// Bundles that stay at stake until a record is durable, and whether each was listed.
    landing: VecDeque<(Position, Pair, Stake, bool)>,
    /// When the last run's bundles, and the questions about them, can no longer be counted, until that has come.
    pub resumed_at: Option<Time>,
    /// When the last run's ceilings should have been judged, until every lane has been told.
    pub overdue_at: Option<Time>,
    pub lower_at: Option<Time>,
    /// The lanes on which bundles in doubt have left. Each has a trial for as long as its peer can capture.
    pub trials: BTreeMap<LaneId, Option<Trial>>,
}

/// Sums over the pairs that begin with one lane.
#[derive(Debug, Default)]
pub(super) struct Relayed {
    at_stake: Total,
    unlisted: Total,
    /// What is blamed, or in doubt bundle by bundle.
    charged: Total,
    /// The most that earlier runs had unlisted and is not yet judged. The pairs' ceilings can add up to more.
    pub forgotten: Total,
    /// A next hop is holding up the trial of that, or a repeat cannot wait for it.
    pub is_overdue: bool,
}

impl Relayed {
    /// What is nearly always cleared within seconds, so that nothing gives way for it.
    fn fleeting(&self) -> Total {
        if self.is_overdue { Total::ZERO } else { self.forgotten }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub counters: PairCounters,
    /// The listed bundles that are not in flight.
    pub listed_doubt: Stake,
    at_stake: Total,
    unlisted: Stake,
    peak: Stake,
    /// Where the ceiling was last raised, and how high it is on disk until that has committed.
    raised: (Position, Stake),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Flying,
    InDoubt,
    /// The next hop has sent a Fulfill that was not counted.
    Claimed,
}

/// How a relayed bundle's flight has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// Its Fulfill is durable at this position.
    Counted(Position),
    /// It was rejected, or never left.
    Void,
    /// Its Fulfill came too late to count.
    Late,
    Unknown,
}

impl Add for Stake {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { taken: self.taken + other.taken, given: self.given + other.given }
    }
}

impl Sub for Stake {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self { taken: self.taken - other.taken, given: self.given - other.given }
    }
}

/// Each lane is compared by itself, since no one bundle's rate holds for the others.
impl Stake {
    fn covers(self, other: Self) -> bool {
        self.taken >= other.taken && self.given >= other.given
    }

    fn max(self, other: Self) -> Self {
        Self { taken: self.taken.max(other.taken), given: self.given.max(other.given) }
    }

    fn min(self, other: Self) -> Self {
        Self { taken: self.taken.min(other.taken), given: self.given.min(other.given) }
    }

    pub(super) fn quarter(self) -> Self {
        Self { taken: Total(self.taken.0 / 4), given: Total(self.given.0 / 4) }
    }
}

impl Tally {
    fn doubted_bundles(&self) -> Stake {
        self.counters.doubt + self.listed_doubt
    }

    pub fn in_doubt(&self) -> Total {
        self.doubted_bundles().taken + self.counters.forgotten.taken
    }

    fn durable_ceiling(&self, committed: Position) -> Stake {
        let ((at, before), ceiling) = (self.raised, self.counters.ceiling);
        if at <= committed { ceiling } else { before.min(ceiling) }
    }

    fn charged(&self) -> Total {
        self.doubted_bundles().taken + self.counters.blamed
    }
}

impl Lane {
    /// `H`, less what must give way so that a lane that is charged keeps room to relay. Zero on a closed lane.
    pub fn allowed_hold(&self) -> Total {
        let Some(limits) = &self.limits else { return Total::ZERO };
        if self.charged() == Total::ZERO {
            return limits.hold;
        }
        let left = limits.bound().saturating_sub(self.charged());
        let room = limits.cap_in().saturating_sub(self.relayed.fleeting());
        limits.hold.min(left - room.min(Total(left.0 / 2)))
    }

    /// A hold that is empty now may be filled while a bundle is at stake.
    fn held(&self) -> Total {
        self.limits.map_or(Total::ZERO, |limits| self.committed().min(limits.hold)).max(self.allowed_hold())
    }

    fn charged(&self) -> Total {
        self.relayed.charged + self.relayed.forgotten
    }

    /// What no one next hop may take of the lane's `room` to relay. The peer keeps a share of the cap for its other senders,
    /// but cannot know that charges have left less than the cap.
    fn spared_of(&self, room: Total, largest_packet: Total) -> Total {
        let beyond_a_packet = room.saturating_sub(largest_packet).max(Total(room.0 / 8));
        let lacking = self.cap_in().saturating_sub(room + self.relayed.fleeting());
        beyond_a_packet.min(largest_packet).min(lacking).min(self.charged() - self.relayed.fleeting())
    }

    fn most_unlisted(&self) -> Total {
        Total(self.cap_in().0 / 2)
    }
}

impl Books {
    /// What more the pair may put at stake: now, and once all is quiet.
    pub(crate) fn room_to_relay(
        &mut self,
        cx: &mut Context<'_>,
        bundle: &Bundle<'_>,
        pair: Pair,
        stake: Stake,
    ) -> (Total, Total) {
        self.finish_landings(cx);
        let lane = &self[pair.from];
        let Some(limits) = &lane.limits else { return Default::default() };
        if self.is_repeat(cx, bundle, pair, stake) {
            return (stake.taken, stake.taken);
        }
        let Some((of_hop, hop)) = self.share_of_hop(pair) else { return Default::default() };
        let of_hop = of_hop.saturating_sub(hop.charged + hop.forgotten);
        let of_lane = limits.bound().saturating_sub(lane.charged());
        let (room, lasting) =
            (of_lane.saturating_sub(lane.held()), of_lane.saturating_sub(lane.allowed_hold()));
        let for_hop = |room| of_hop.min(room - lane.spared_of(room, limits.largest_packet.total()));
        (
            for_hop(room).saturating_sub(hop.at_stake).min(room.saturating_sub(lane.relayed.at_stake)),
            for_hop(lasting),
        )
    }

    /// Whether a repeat that has no room may still ask the next hop for its first copy's answer. Anyone can call a bundle a repeat, so
    /// the last run must have had room for that copy: rule 6 must hold without the charges that stand for it.
    pub(crate) fn may_ask(&self, id: BundleId, pair: Pair, stake: Stake) -> bool {
        let lane = &self[pair.from];
        let (Some(limits), Some((of_hop, hop))) = (&lane.limits, self.share_of_hop(pair)) else {
            return false;
        };
        let more = match self.first_copy(id, pair, stake) {
            Some(listed) if listed.repeats_until > WallTime(0) => Total::ZERO,
            _ if stake.taken <= hop.forgotten => stake.taken,
            _ => return false,
        };
        let fits = |it: &Relayed, room| it.charged + it.at_stake + more <= room;
        fits(&hop, of_hop) && fits(&lane.relayed, limits.bound().saturating_sub(lane.held()))
    }

    /// The lane's hold gives way for the last run's ceilings, as for any other charge.
    pub(crate) fn charge_ceilings(&mut self, id: LaneId) {
        self[id].relayed.is_overdue = true;
        self.touch(id);
    }

    /// How much of the bound the pair's next hop may use, and the sums over all its lanes.
    fn share_of_hop(&self, pair: Pair) -> Option<(Total, Relayed)> {
        let (lane, mut hop) = (&self[pair.from], Relayed::default());
        let limits = lane.limits?;
        let doubted = self.stakes.pairs.get(&pair).map(Tally::doubted_bundles).unwrap_or_default();
        // Or a next hop with a small bound could tie up much of a large one, by never answering.
        if self[pair.to].limits.is_some_and(|limits| doubted.given > limits.bound()) {
            return None;
        }
        for tally in self.to_same_peer(pair) {
            hop.at_stake += tally.at_stake;
            hop.charged += tally.charged();
            hop.forgotten = (hop.forgotten + tally.counters.forgotten.taken).min(lane.relayed.forgotten);
        }
        // What no one next hop can use up, so that the peer's other routes stay open.
        let spared = Total((limits.hold.0 / 2).max(limits.bound().0 / 8));
        Some((limits.bound() - spared, hop))
    }

    /// The pairs from the same lane to each of the next hop's lanes.
    fn to_same_peer(&self, Pair { from, to }: Pair) -> impl Iterator<Item = &Tally> {
        let key = (self[to].peer, self[to].method);
        let is_same = move |((peer, _), _): &(&(_, _), _)| *peer == key.0;
        let before = self.by_peer.range(..key).rev().take_while(is_same);
        let lanes = before.chain(self.by_peer.range(key..).take_while(is_same));
        lanes.filter_map(move |(_, &to)| self.stakes.pairs.get(&Pair { from, to }))
    }

    /// Whether the next hop's answer to this bundle will be its answer to one from before the restart. It rejects a
    /// copy that is not marked `resent`, even if it has fulfilled the first.
    fn is_repeat(&self, cx: &Context<'_>, bundle: &Bundle<'_>, pair: Pair, stake: Stake) -> bool {
        bundle.resent
            && self.first_copy(bundle.id, pair, stake).is_some_and(|it| cx.now.wall < it.repeats_until)
    }

    /// A maker that has restarted too prices its repeat anew. Returns the lesser of that and what its listed copy took,
    /// which the repeat is to take over. The rest of that copy stays in doubt.
    pub(crate) fn match_first_copy(
        &mut self,
        cx: &mut Context<'_>,
        id: BundleId,
        from: LaneId,
        taken: Total,
    ) -> Total {
        let may_repeat = |it: &Listed| it.pair.from == from && cx.now.wall < it.repeats_until;
        let Some(&(first, stage)) = self.stakes.listed.get(&id).filter(|(it, _)| may_repeat(it)) else {
            return taken;
        };
        if taken >= first.stake.taken {
            return first.stake.taken;
        }
        let stake = Stake { taken, given: first.stake.given.share(taken, first.stake.taken, Round::Down) };
        self.amend_pair(cx, first.pair, |tally| {
            tally.counters.doubt = tally.counters.doubt + (first.stake - stake)
        });
        self.set_stage(id, Stage::Flying);
        self.stakes.listed.insert(id, (Listed { stake, ..first }, Stage::Flying));
        self.set_stage(id, stage);
        write(cx, Urgency::Soon, StakeRecord::Listed(id, Some(Listed { stake, ..first })));
        taken
    }

    fn first_copy(&self, id: BundleId, pair: Pair, stake: Stake) -> Option<&Listed> {
        let (listed, _) = self.stakes.listed.get(&id)?;
        ((listed.pair, listed.stake.taken) == (pair, stake.taken)).then_some(listed)
    }

    /// Returns the position that must be durable before the bundle leaves, if it has to wait.
    pub(crate) fn put_at_stake(
        &mut self,
        cx: &mut Context<'_>,
        bundle: &Bundle<'_>,
        pair: Pair,
        stake: Stake,
    ) -> Option<Position> {
        let (id, is_repeat) = (bundle.id, self.is_repeat(cx, bundle, pair, stake));
        if is_repeat {
            self.set_stage(id, Stage::Flying);
        } else if let Some((old, _)) = self.unlist(cx, id) {
            // From here on, an answer with this id says nothing of the earlier bundle.
            self.amend_pair(cx, old.pair, |tally| tally.counters.doubt = tally.counters.doubt + old.stake);
        }
        if stake.taken == Total::ZERO {
            return None;
        }
        self.stakes.lower_at.get_or_insert(cx.now.time + CEILING_KEPT);
        let (most_unlisted, relayed) = (self[pair.from].most_unlisted(), &mut self[pair.from].relayed);
        let is_unlisted = !is_repeat && relayed.forgotten + relayed.unlisted + stake.taken <= most_unlisted;
        let unlisted = if is_unlisted { stake } else { Stake::default() };
        (relayed.at_stake, relayed.unlisted) =
            (relayed.at_stake + stake.taken, relayed.unlisted + unlisted.taken);
        let tally = self.stakes.pairs.entry(pair).or_default();
        (tally.at_stake, tally.unlisted) = (tally.at_stake + stake.taken, tally.unlisted + unlisted);
        tally.peak = tally.peak.max(tally.unlisted);
        let covered = tally.durable_ceiling(cx.journal.committed());
        if !tally.counters.ceiling.covers(tally.unlisted) {
            // A quarter more, so that a growing load writes few records.
            tally.counters.ceiling = tally.counters.ceiling.max(tally.unlisted + tally.unlisted.quarter());
            tally.raised = (write(cx, Urgency::Now, StakeRecord::Pair(pair, tally.counters)), covered);
        }
        if is_repeat || is_unlisted {
            return (is_unlisted && !covered.covers(tally.unlisted)).then_some(tally.raised.0);
        }
        let listed = Listed { pair, stake, repeats_until: cx.now.wall + LONGEST_EXPIRY };
        self.stakes.listed.insert(id, (listed, Stage::Flying));
        Some(write(cx, Urgency::Now, StakeRecord::Listed(id, Some(listed))))
    }

    pub(crate) fn end_stake(
        &mut self,
        cx: &mut Context<'_>,
        id: BundleId,
        (pair, stake): (Pair, Stake),
        ending: Ending,
    ) {
        if stake.taken == Total::ZERO {
            return;
        }
        self.end_last_swap(id, pair, ending);
        let was_listed = self.unlist(cx, id).is_some();
        let durable_at = match ending {
            Ending::Void => return self.free_stake(pair, stake, was_listed),
            Ending::Counted(durable_at) => durable_at,
            _ if self.stakes.listed.len() >= MAX_LISTED => {
                self.amend_pair(cx, pair, |tally| tally.counters.doubt = tally.counters.doubt + stake);
                cx.journal.flush()
            }
            Ending::Late | Ending::Unknown => {
                let listed = Listed { pair, stake, repeats_until: WallTime(0) };
                self.stakes.listed.insert(id, (listed, Stage::Flying));
                self.set_stage(id, if ending == Ending::Late { Stage::Claimed } else { Stage::InDoubt });
                write(cx, Urgency::Now, StakeRecord::Listed(id, Some(listed)))
            }
        };
        if !matches!(ending, Ending::Counted(_)) {
            self.stakes.trials.insert(pair.to, None);
        }
        self.stakes.landing.push_back((durable_at, pair, stake, was_listed));
    }

    /// A question has expired. A next hop that has restarted too may keep it for as long as it resumes, and count it then.
    pub(crate) fn await_question(&mut self, now: Time) {
        self.stakes.resumed_at = self.stakes.resumed_at.max(Some(now + LONGEST_EXPIRY));
    }

    /// The peer with these lanes has answered a bundle that is not in flight.
    pub(crate) fn hear_late(
        &mut self,
        cx: &mut Context<'_>,
        id: BundleId,
        mut lanes: impl Iterator<Item = LaneId>,
        is_fulfilled: bool,
    ) {
        let Some((listed, Stage::InDoubt)) = self.stakes.listed.get(&id) else { return };
        match (lanes.any(|lane| lane == listed.pair.to), is_fulfilled) {
            (false, _) => {}
            (true, true) => self.set_stage(id, Stage::Claimed),
            (true, false) => _ = self.unlist(cx, id),
        }
    }

    pub(super) fn finish_landings(&mut self, cx: &Context<'_>) {
        while let Some((_, pair, stake, was_listed)) =
            self.stakes.landing.pop_front_if(|(at, ..)| *at <= cx.journal.committed())
        {
            self.free_stake(pair, stake, was_listed);
        }
    }

    fn free_stake(&mut self, pair: Pair, stake: Stake, was_listed: bool) {
        let (taken, unlisted) = (stake.taken, if was_listed { Stake::default() } else { stake });
        let relayed = &mut self[pair.from].relayed;
        (relayed.at_stake, relayed.unlisted) = (relayed.at_stake - taken, relayed.unlisted - unlisted.taken);
        let tally = self.stakes.pairs.get_mut(&pair).expect("a pair is kept while it has a stake");
        (tally.at_stake, tally.unlisted) = (tally.at_stake - taken, tally.unlisted - unlisted);
    }

    /// A node that `is_stopping` keeps only what is in use, so its next run has nothing to doubt.
    pub(crate) fn lower_ceilings(&mut self, cx: &mut Context<'_>, is_stopping: bool) {
        self.finish_landings(cx);
        for pair in Vec::from_iter(self.stakes.pairs.keys().copied()) {
            self.amend_pair(cx, pair, |tally| {
                let needed = if is_stopping { tally.unlisted } else { tally.peak };
                tally.counters.ceiling = tally.counters.ceiling.min(needed);
                tally.peak = tally.unlisted;
            });
        }
        let is_used = |tally: &Tally| tally.at_stake + tally.counters.ceiling.taken > Total::ZERO;
        self.stakes
            .pairs
            .retain(|_, tally| is_used(tally) || tally.in_doubt() + tally.counters.blamed > Total::ZERO);
        self.stakes.lower_at = self.stakes.pairs.values().any(is_used).then_some(cx.now.time + CEILING_KEPT);
    }

    /// Whatever the last run may have had in flight is now in doubt.
    pub(crate) fn doubt_last_run(&mut self, now: Time) {
        self.stakes.resumed_at = Some(now + LONGEST_EXPIRY);
        self.stakes.overdue_at = Some(now + LONGEST_EXPIRY + TIME_TO_CAPTURE * 3);
        for lane in self.lanes.values_mut() {
            lane.sure_loss = Some(lane.loss());
            lane.note_capture();
        }
        for id in Vec::from_iter(self.stakes.listed.keys().copied()) {
            self.set_stage(id, Stage::InDoubt);
        }
        for pair in Vec::from_iter(self.stakes.pairs.keys().copied()) {
            // This needs no record: a replay comes to the same.
            self.change_pair(pair, |Tally { counters, .. }| {
                counters.forgotten = counters.forgotten + std::mem::take(&mut counters.ceiling);
            });
            let (tally, lane) = (self.stakes.pairs[&pair], &mut self[pair.from]);
            lane.relayed.forgotten =
                (lane.relayed.forgotten + tally.counters.forgotten.taken).min(lane.most_unlisted());
            if tally.in_doubt() > Total::ZERO {
                self.stakes.trials.insert(pair.to, None);
            }
        }
    }

    fn set_stage(&mut self, id: BundleId, new: Stage) {
        let (Listed { pair, stake, .. }, stage) = self.stakes.listed.get_mut(&id).expect("it is listed");
        let (pair, stake, old) = (*pair, *stake, std::mem::replace(stage, new));
        let doubt = |stage| if stage == Stage::Flying { Stake::default() } else { stake };
        if doubt(old) != doubt(new) {
            self.change_pair(pair, |tally| tally.listed_doubt = tally.listed_doubt + doubt(new) - doubt(old));
        }
    }

    pub(super) fn unlist(&mut self, cx: &mut Context<'_>, id: BundleId) -> Option<(Listed, Stage)> {
        let entry = *self.stakes.listed.get(&id)?;
        self.set_stage(id, Stage::Flying);
        self.stakes.listed.remove(&id);
        write(cx, Urgency::Soon, StakeRecord::Listed(id, None));
        Some(entry)
    }

    pub(super) fn amend_pair(&mut self, cx: &mut Context<'_>, pair: Pair, change: impl FnOnce(&mut Tally)) {
        if let Some(counters) = self.change_pair(pair, change) {
            write(cx, Urgency::Soon, StakeRecord::Pair(pair, counters));
        }
    }

    /// Keeps the lane's sums in step. Returns the pair's counters if they have changed.
    fn change_pair(&mut self, pair: Pair, change: impl FnOnce(&mut Tally)) -> Option<PairCounters> {
        let tally = self.stakes.pairs.entry(pair).or_default();
        let old = *tally;
        change(tally);
        let (new, lane) = (*tally, &mut self[pair.from]);
        lane.relayed.charged = lane.relayed.charged + new.charged() - old.charged();
        if new.charged() != old.charged() {
            self.touch(pair.from);
        }
        (new.counters != old.counters).then_some(new.counters)
    }

    pub(crate) fn replay_stake(&mut self, record: StakeRecord) {
        match record {
            StakeRecord::Pair(pair, counters) => {
                _ = self.change_pair(pair, |tally| tally.counters = counters)
            }
            StakeRecord::Listed(id, Some(listed)) => {
                _ = self.stakes.listed.insert(id, (listed, Stage::Flying))
            }
            StakeRecord::Listed(id, None) => _ = self.stakes.listed.remove(&id),
            StakeRecord::Judged(lane, lost) => self[lane].judged = lost,
            StakeRecord::Feared(lane, lost) => self.replay_fear(lane, lost),
            StakeRecord::Rate(from, to, swap, until) => self.rates.replay((from, to), swap, until),
            StakeRecord::Client(id, Some(packet)) => _ = self.client_packets.insert(id, packet),
            StakeRecord::Client(id, None) => _ = self.client_packets.remove(&id),
        }
    }

    pub(crate) fn stake_records(&self) -> impl Iterator<Item = StakeRecord> {
        let pairs = self.stakes.pairs.iter().filter(|(_, tally)| tally.counters != PairCounters::default());
        let listed = BTreeMap::from_iter(self.stakes.listed.iter().map(|(id, (listed, _))| (*id, *listed)));
        let judged = self.iter().filter(|(_, lane)| lane.judged > Total::ZERO);
        let feared = self.iter().filter(|(_, lane)| lane.feared > Total::ZERO);
        (pairs.map(|(pair, tally)| StakeRecord::Pair(*pair, tally.counters)))
            .chain(listed.into_iter().map(|(id, listed)| StakeRecord::Listed(id, Some(listed))))
            .chain(judged.map(|(id, lane)| StakeRecord::Judged(id, lane.judged)))
            .chain(feared.map(|(id, lane)| StakeRecord::Feared(id, lane.feared)))
            .chain(self.rates.records())
            .chain(self.client_packets().map(|(id, packet)| StakeRecord::Client(id, Some(packet))))
    }
}

pub(super) fn write(cx: &mut Context<'_>, urgency: Urgency, record: StakeRecord) -> Position {
    Record::Stake(record).append(cx, urgency)
}
