//! What version 3 had in doubt when it stopped. It kept sums and no ids, so the next hop is asked for its total.

use std::collections::{BTreeMap, BTreeSet};

use tallow_journal::Context;
use tallow_money::{Round, Total};
use tallow_wire::Conn;

use crate::books::{Books, LaneId};
use crate::frame::BundleId;
use crate::store::{FlightRecord, Listed, Pair, PairCounters, Stake, StakeRecord};

#[derive(Debug, Default)]
pub(crate) struct OldDoubts {
    pairs: BTreeMap<Pair, Stake>,
    /// How much of all that each lane had ever lost is blamed already.
    pub(super) judged: BTreeMap<LaneId, Total>,
    /// Where each lane's peer was asked, and what it has said there that it counts beyond this node's books.
    asked: BTreeMap<LaneId, (Conn, Option<Total>)>,
    /// The records that later ones of a replay replace.
    counters: BTreeMap<Pair, PairCounters>,
    listed: BTreeMap<BundleId, Listed>,
}

fn doubt_of(PairCounters { ceiling, forgotten, doubt, .. }: PairCounters) -> Stake {
    Stake {
        taken: ceiling.taken + forgotten.taken + doubt.taken,
        given: ceiling.given + forgotten.given + doubt.given,
    }
}

impl OldDoubts {
    fn replace(&mut self, books: &mut Books, pair: Pair, old: Stake, new: Stake) {
        books.restake(pair, |stakes| stakes.unjudged = stakes.unjudged + new.taken - old.taken);
        let sum = self.pairs.remove(&pair).unwrap_or_default();
        let sum =
            Stake { taken: sum.taken + new.taken - old.taken, given: sum.given + new.given - old.given };
        if sum != Stake::default() {
            self.pairs.insert(pair, sum);
        }
    }

    pub(super) fn replay_pair(&mut self, books: &mut Books, pair: Pair, new: PairCounters) {
        let old = self.counters.insert(pair, new).unwrap_or_default();
        books.restake(pair, |stakes| stakes.blamed = stakes.blamed + new.blamed - old.blamed);
        self.replace(books, pair, doubt_of(old), doubt_of(new));
    }

    pub(super) fn replay_listed(&mut self, books: &mut Books, id: BundleId, new: Option<Listed>) {
        if let Some(old) = self.listed.remove(&id) {
            self.replace(books, old.pair, old.stake, Stake::default());
        }
        if let Some(new) = new {
            self.listed.insert(id, new);
            self.replace(books, new.pair, Stake::default(), new.stake);
        }
    }

    pub(super) fn end_replay(&mut self) {
        (self.counters, self.listed) = Default::default();
    }

    /// Those on which the bundles left.
    pub fn lanes(&self) -> BTreeSet<LaneId> {
        self.pairs.keys().map(|pair| pair.to).collect()
    }

    /// Whether the question has yet to be put on this connection.
    pub fn ask(&mut self, lane: LaneId, conn: Conn) -> bool {
        let is_new = self.asked.get(&lane).is_none_or(|(on, _)| *on != conn);
        if is_new {
            self.asked.insert(lane, (conn, None));
        }
        is_new
    }

    /// The total is for the Fulfills before it, so it is compared with the books at once.
    pub fn hear_total(&mut self, books: &Books, lane: LaneId, total: Total) {
        if let Some((_, beyond)) = self.asked.get_mut(&lane) {
            let counters = books[lane].counters();
            *beyond = Some(total.saturating_sub(counters.owed + counters.lost));
        }
    }

    /// A peer of release 7ee4699c ends its answer without a total, which shows nothing.
    pub fn hear_end(&mut self, cx: &mut Context<'_>, books: &mut Books, lane: LaneId) {
        if let Some(&(_, Some(beyond))) = self.asked.get(&lane) {
            self.judge(cx, books, lane, beyond.max(books[lane].unexplained()));
        }
    }

    /// Each pair into the lane is blamed for as much of a new loss as its doubt could explain, and is cleared of the rest.
    pub fn judge(&mut self, cx: &mut Context<'_>, books: &mut Books, lane: LaneId, unexplained: Total) {
        let judged = self.judged.get(&lane).copied().unwrap_or_default();
        let lost = unexplained.saturating_sub(judged.saturating_sub(books[lane].counters().written_off));
        for (pair, Stake { taken, given }) in self.pairs.clone() {
            if pair.to == lane {
                self.end(books, pair);
                FlightRecord::OldDoubtEnded(pair).append(cx);
                let blamed = if lost >= given { taken } else { taken.share(lost, given, Round::Up) };
                books.blame(cx, pair, blamed);
            }
        }
    }

    pub(super) fn end(&mut self, books: &mut Books, pair: Pair) {
        let doubt = self.pairs.get(&pair).copied().unwrap_or_default();
        self.replace(books, pair, doubt, Stake::default());
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = StakeRecord> {
        let pairs = (self.pairs.iter())
            .map(|(&pair, &doubt)| StakeRecord::Pair(pair, PairCounters { doubt, ..Default::default() }));
        let judged = |lane| Some(StakeRecord::Judged(lane, *self.judged.get(&lane)?));
        pairs.chain(self.lanes().into_iter().filter_map(judged))
    }
}
