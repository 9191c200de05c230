//! Judges the bundles that [`super::stakes`] has put in doubt, once their next hop has had time to capture for them.
//!
//! The hub shows what a lane has lost, but not for which bundles. So each pair into that lane is blamed for all of the
//! new loss that its own doubt could explain, and is cleared of the rest.
//!
//! Whatever is fulfilled after a capture was planned hides as much of a loss. So a capture is held against `owed` as it
//! stood at the next hop's [`Capturing`](crate::frame::Frame::Capturing).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, Urgency};
use tallow_money::{Amount, Method, Round, Total};
use tallow_wire::{PublicKey, Time, earliest};
use utoipa::ToSchema;

use super::stakes::{Stage, Tally, write};
use super::{Books, Lane, LaneId};
use crate::store::{Pair, PairCounters, Stake, StakeRecord};

/// Over twice as long as a node waits before it captures.
pub(super) const TIME_TO_CAPTURE: Duration = Duration::from_secs(5);

/// What bundles from one lane have cost on another, or may have. Both count against the first lane's bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Charge {
    pub next_hop: PublicKey,
    pub next_method: Method,
    pub in_doubt: Total,
    pub blamed: Total,
}

/// The peer's latest capture of what this node pays it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Capture {
    total: Total,
    /// What had been counted of the packets that it is for.
    carried: Total,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    at: Time,
    /// Its time has come, and the next hop was asked for its word.
    has_inquired: bool,
    /// What had been counted when it was adjourned, all of which the next hop has since had time to capture.
    adjourned_with: Option<Total>,
}

impl Lane {
    fn carried(&self) -> Total {
        self.counters.owed.saturating_sub(self.counters.written_off)
    }

    /// The capture up to `total` is for no later Fulfill.
    pub(super) fn place_capture(&mut self, total: Total) {
        self.last_capture = Capture { total, carried: self.carried() };
    }

    /// The same, on the peer's word.
    pub(crate) fn date_capture(&mut self, total: Total) {
        self.place_capture(total);
        self.announced = Some(self.last_capture);
    }

    /// The hub's report dates a capture that the peer has not.
    pub(super) fn note_capture(&mut self) {
        if self.counters.hold_out.captured > self.last_capture.total {
            self.place_capture(self.counters.hold_out.captured);
        }
    }

    /// The peer may have fulfilled a bundle that was sent again before it announced its capture.
    pub(crate) fn backdate(&mut self, amount: Amount) {
        self.announced.iter_mut().for_each(|capture| capture.carried += amount);
    }

    /// What the peer has said that it takes beyond its due, and [`Lane::loss`] lacks: the hub has yet to show the
    /// capture, or later packets hide it.
    pub(crate) fn foretold_loss(&self) -> Total {
        self.announced_loss().saturating_sub(self.shown_loss())
    }

    /// All that it has ever lost, by the peer's word.
    pub(super) fn announced_loss(&self) -> Total {
        let Capture { total, carried } = self.announced.unwrap_or_default();
        total.saturating_sub(carried)
    }

    /// All that the hub shows this lane to have ever lost.
    pub(super) fn shown_loss(&self) -> Total {
        self.loss() + self.counters.written_off
    }

    /// A claim costs nothing to make, so it is believed only as far as the next hop could take the money.
    fn most_loss(&self) -> Total {
        self.exposure() + self.counters.written_off
    }

    /// All that it has lost, with what later Fulfills hide. Those that were only slow count too, until a trial is adjourned.
    fn likely_loss(&self, trial: Trial) -> Total {
        let Capture { total, carried, .. } = self.last_capture;
        let carried = carried.max(trial.adjourned_with.unwrap_or_default());
        total.saturating_sub(carried).min(self.most_loss()).max(self.shown_loss())
    }
}

impl Books {
    /// `hears_hub` says whether a capture in that method would be heard of.
    pub(crate) fn judge(&mut self, cx: &mut Context<'_>, hears_hub: impl Fn(Method) -> bool) {
        let now = cx.now.time;
        self.finish_landings(cx);
        if self.stakes.resumed_at.take_if(|at| *at <= now).is_some() {
            for id in Vec::from_iter(self.iter().map(|(id, _)| id)) {
                self[id].sure_loss = None;
                self.note_loss(cx, id);
            }
        }
        if self.stakes.overdue_at.take_if(|at| *at <= now).is_some() {
            self.mark_overdue(now, &hears_hub);
        }
        let not_before = self.stakes.resumed_at.unwrap_or(now);
        if self.stakes.lower_at.is_some_and(|at| at <= now) {
            self.lower_ceilings(cx, false);
        }
        for (id, trial) in std::mem::take(&mut self.stakes.trials) {
            let lane = &self[id];
            let can_capture = lane.limits.is_none() || (lane.agreed && hears_hub(lane.method));
            let new = Trial { at: not_before + TIME_TO_CAPTURE, has_inquired: false, adjourned_with: None };
            let trial = can_capture.then(|| trial.unwrap_or(new));
            let Some(trial) = trial.filter(|trial| trial.at <= now) else {
                self.stakes.trials.insert(id, trial);
                continue;
            };
            if !trial.has_inquired && lane.announced.is_some() {
                self.inquire(now, id);
            }
            let (lane, trial) = (&self[id], Trial { has_inquired: true, ..trial });
            if self.awaits_word(id) {
                self.stakes.trials.insert(id, Some(trial));
                continue;
            }
            let lost = lane.likely_loss(trial);
            if trial.adjourned_with.is_none() && lost > lane.shown_loss().max(lane.judged) {
                let adjourned =
                    Trial { at: now + TIME_TO_CAPTURE, adjourned_with: Some(lane.carried()), ..trial };
                self.stakes.trials.insert(id, Some(adjourned));
            } else {
                self.judge_lane(cx, id, lost);
            }
        }
    }

    /// Ceilings that are still in doubt become a charge like any other. No hold can give way without its hub.
    fn mark_overdue(&mut self, now: Time, hears_hub: impl Fn(Method) -> bool) {
        let doubted = self.iter().filter(|(_, lane)| lane.relayed.forgotten > Total::ZERO);
        for id in Vec::from_iter(doubted.map(|(id, _)| id)) {
            if hears_hub(self[id].method) {
                self.charge_ceilings(id);
            } else {
                self.stakes.overdue_at = Some(now + TIME_TO_CAPTURE);
            }
        }
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        let trials = self.stakes.trials.iter().filter(|(id, _)| !self.awaits_word(**id));
        earliest([
            self.stakes.resumed_at,
            self.stakes.lower_at,
            self.stakes.overdue_at,
            trials.filter_map(|(_, trial)| trial.map(|trial| trial.at)).min(),
        ])
    }

    /// A loss that shows while nothing is in doubt is no relayed bundle's, and later doubts must not be blamed for it.
    /// But a peer that does not announce its captures may have hidden it from the last trial.
    pub(super) fn acquit(&mut self, cx: &mut Context<'_>, id: LaneId) {
        let (lane, lost) = (&self[id], self[id].shown_loss());
        if lost > lane.judged && lane.announced.is_some() && !self.stakes.trials.contains_key(&id) {
            self[id].judged = lost;
            write(cx, Urgency::Soon, StakeRecord::Judged(id, lost));
        }
    }

    fn judge_lane(&mut self, cx: &mut Context<'_>, to: LaneId, lost: Total) {
        let listed =
            self.stakes.listed.iter().filter(|(_, (it, stage))| it.pair.to == to && *stage != Stage::Flying);
        let mut ids = Vec::from_iter(listed.map(|(id, _)| *id));
        ids.sort_unstable();
        let mut judged = self[to].judged.max(self[to].counters.written_off);
        let most = self[to].most_loss();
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
        let unexplained = lost.saturating_sub(judged);
        for pair in Vec::from_iter(self.stakes.pairs.keys().copied().filter(|pair| pair.to == to)) {
            let explains = |Stake { taken, given }| taken.share(unexplained.min(given), given, Round::Up);
            let PairCounters { doubt, forgotten, .. } = self.stakes.pairs[&pair].counters;
            judged += (doubt + forgotten).given.min(lost.saturating_sub(judged));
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
        // The rest of `lost` may only be Fulfills that the capture overtook, and must not excuse a later loss.
        self[to].judged = judged.max(self[to].shown_loss());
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
