//! Judges the bundles that [`super::stakes`] has put in doubt, once their next hop has had time to capture for them.
//!
//! The hub shows what a lane has lost, but not for which bundles. So each pair into that lane is blamed for all of the
//! new loss that its own doubt could explain, and is cleared of the rest.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Round, Total};
use tallow_wire::{PublicKey, Time, earliest};
use utoipa::ToSchema;

use super::stakes::{Stage, Tally, write};
use super::{Books, LaneId};
use crate::store::{Pair, PairCounters, Stake, StakeRecord};

/// Over twice as long as a node waits before it captures.
const TIME_TO_CAPTURE: Duration = Duration::from_secs(5);

/// What bundles from one lane have cost on another, or may have. Both count against the first lane's bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Charge {
    pub next_hop: PublicKey,
    pub next_method: Method,
    pub in_doubt: Total,
    pub blamed: Total,
}

impl Books {
    /// `hears_hub` says whether a capture in that method would be heard of.
    pub(crate) fn judge(&mut self, cx: &mut Context<'_>, hears_hub: impl Fn(Method) -> bool) {
        let now = cx.now.time;
        self.finish_landings(cx);
        if self.stakes.resumed_at.take_if(|at| *at <= now).is_some() {
            self.lanes.values_mut().for_each(|lane| lane.sure_loss = None);
        }
        let not_before = self.stakes.resumed_at.unwrap_or(now);
        if self.stakes.lower_at.is_some_and(|at| at <= now) {
            self.lower_ceilings(cx, false);
        }
        for (id, at) in std::mem::take(&mut self.stakes.trials) {
            let lane = &self[id];
            let can_capture = lane.limits.is_none() || (lane.agreed && hears_hub(lane.method));
            let at = can_capture.then(|| at.unwrap_or(not_before + TIME_TO_CAPTURE));
            if at.is_none_or(|at| now < at) {
                self.stakes.trials.insert(id, at);
            } else if lane.may_hide_loss() {
                self.stakes.trials.insert(id, Some(now + TIME_TO_CAPTURE));
            } else {
                self.judge_lane(cx, id);
            }
        }
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        earliest([
            self.stakes.resumed_at,
            self.stakes.lower_at,
            self.stakes.trials.values().flatten().min().copied(),
        ])
    }

    fn judge_lane(&mut self, cx: &mut Context<'_>, to: LaneId) {
        let listed =
            self.stakes.listed.iter().filter(|(_, (it, stage))| it.pair.to == to && *stage != Stage::Flying);
        let mut ids = Vec::from_iter(listed.map(|(id, _)| *id));
        ids.sort_unstable();
        let mut judged = self[to].judged.max(self[to].counters.written_off);
        // A claim costs nothing to make, so it is believed only as far as the next hop could take the money.
        let most = self[to].exposure() + self[to].counters.written_off;
        for id in ids {
            let (listed, stage) = self.unlist(cx, id).expect("it was just found");
            self.amend_pair(cx, listed.pair, |Tally { counters, .. }| match stage {
                Stage::Claimed => {
                    let part = listed.stake.given.min(most.saturating_sub(judged));
                    counters.blamed += listed.stake.taken.share(part, listed.stake.given, Round::Up);
                    judged += part;
                }
                _ => counters.doubt = counters.doubt + listed.stake,
            });
        }
        let lost = self[to].loss() + self[to].counters.written_off;
        let unexplained = lost.saturating_sub(judged);
        for pair in Vec::from_iter(self.stakes.pairs.keys().copied().filter(|pair| pair.to == to)) {
            let explains = |Stake { taken, given }| taken.share(unexplained.min(given), given, Round::Up);
            let PairCounters { doubt, forgotten, .. } = self.stakes.pairs[&pair].counters;
            let left = self[pair.from].relayed.forgotten;
            let of_forgotten = explains(forgotten).min(left);
            self.amend_pair(cx, pair, |Tally { counters, .. }| {
                counters.blamed += (explains(doubt) + of_forgotten).min(explains(doubt + forgotten));
                (counters.doubt, counters.forgotten) = Default::default();
            });
            let elsewhere = self.pairs_from(pair.from).map(|(_, tally)| tally.counters.forgotten.taken).sum();
            self[pair.from].relayed.forgotten = (left - of_forgotten).min(elsewhere);
            self.touch(pair.from);
        }
        self[to].judged = judged.max(lost);
        write(cx, Urgency::Soon, StakeRecord::Judged(to, self[to].judged));
    }

    fn pairs_from(&self, from: LaneId) -> impl Iterator<Item = (&Pair, &Tally)> {
        self.stakes.pairs.range(Pair { from, to: LaneId(0) }..=Pair { from, to: LaneId(u32::MAX) })
    }

    pub fn charges(&self, from: LaneId) -> Vec<Charge> {
        let charges = self.pairs_from(from).map(|(pair, tally)| Charge {
            next_hop: self[pair.to].peer,
            next_method: self[pair.to].method,
            in_doubt: tally.in_doubt(),
            blamed: tally.counters.blamed,
        });
        charges.filter(|charge| charge.in_doubt + charge.blamed > Total::ZERO).collect()
    }

    /// The lane's own loss, and what it is blamed for on others.
    pub fn cost(&self, id: LaneId) -> Total {
        self[id].known_loss() + self.pairs_from(id).map(|(_, tally)| tally.counters.blamed).sum::<Total>()
    }

    /// Takes `amount` off the lane's blame, and off its most blamed pairs first.
    pub(super) fn forgive(&mut self, cx: &mut Context<'_>, from: LaneId, mut amount: Total) {
        let mut pairs =
            Vec::from_iter(self.pairs_from(from).map(|(pair, tally)| (tally.counters.blamed, *pair)));
        pairs.sort_unstable();
        for (blamed, pair) in pairs.into_iter().rev() {
            let part = amount.min(blamed);
            self.amend_pair(cx, pair, |tally| tally.counters.blamed -= part);
            amount -= part;
        }
    }
}
