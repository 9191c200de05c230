//! The swaps that a maker's last run may have relayed.
//!
//! They are not journalled one by one, but their stakes are. Until they can no longer be repeated, all that is priced
//! leaves room for them, and a peer's repeat is asked about only as far as they go. Any peer can call a bundle re-sent.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tallow_money::{Amount, Method, Total};
use tallow_wire::WallTime;

use super::{Books, Ending, Lane, LaneId};
use crate::frame::BundleId;
use crate::store::{Pair, Stake};

#[derive(Debug, Default)]
pub(super) struct LastSwaps {
    /// What each pair may have taken, less what its repeats have.
    taken: BTreeMap<Pair, Total>,
    /// The own money that they can have been paid from, less what repeats have given.
    funds: BTreeMap<Method, Total>,
    /// What each repeat in flight has drawn of the two.
    drawn: FxHashMap<BundleId, Stake>,
}

impl Books {
    /// Call this at a start. Returns what the swaps may have taken and given, by their two methods.
    pub(crate) fn doubt_last_swaps(
        &mut self,
        now: WallTime,
        own_money: impl Fn(&Self, Method) -> Total,
    ) -> BTreeMap<(Method, Method), Stake> {
        let ceilings = self.stakes.pairs.iter().map(|(pair, tally)| (*pair, tally.counters.forgotten));
        let listed = self.stakes.listed.values().filter(|(it, _)| now < it.repeats_until);
        let (mut last, mut sums) = (LastSwaps::default(), BTreeMap::<_, Stake>::new());
        for (pair, stake) in ceilings.chain(listed.map(|(it, _)| (it.pair, it.stake))) {
            let (from, to) = (self[pair.from].method, self[pair.to].method);
            if from != to && stake.taken > Total::ZERO {
                *last.taken.entry(pair).or_default() += stake.taken;
                // What a next hop has captured for one already seems a loss, but was never noted as drift.
                let unnoted = |lane: &Lane| lane.loss().saturating_sub(lane.counters.drift);
                let seeming = || self.in_method(to).map(unnoted).sum::<Total>();
                last.funds.entry(to).or_insert_with(|| own_money(self, to) + seeming());
                let sum = sums.entry((from, to)).or_default();
                *sum = *sum + stake;
            }
        }
        self.last_swaps = last;
        sums
    }

    /// The most that a repeat can have given. Zero if the last run cannot have relayed it.
    pub(crate) fn last_swap_funds(&self, pair: Pair, taken: Amount) -> Amount {
        let LastSwaps { taken: left, funds, .. } = &self.last_swaps;
        let is_covered = left.get(&pair).is_some_and(|left| taken.total() <= *left);
        if is_covered { funds[&self[pair.to].method].saturating_amount() } else { Amount::ZERO }
    }

    /// A question about one leaves.
    pub(crate) fn draw_last_swap(&mut self, id: BundleId, pair: Pair, stake: Stake) {
        let (method, LastSwaps { taken, funds, drawn }) = (self[pair.to].method, &mut self.last_swaps);
        let (taken, funds) = (taken.entry(pair).or_default(), funds.entry(method).or_default());
        let stake = Stake { taken: stake.taken.min(*taken), given: stake.given.min(*funds) };
        (*taken, *funds) = (*taken - stake.taken, *funds - stake.given);
        drawn.insert(id, stake);
    }

    /// One that was rejected was no such swap.
    pub(super) fn end_last_swap(&mut self, id: BundleId, pair: Pair, ending: Ending) {
        if let Some(stake) = self.last_swaps.drawn.remove(&id).filter(|_| ending == Ending::Void) {
            *self.last_swaps.taken.entry(pair).or_default() += stake.taken;
            self.give_back_last_funds(pair.to, stake.given);
        }
    }

    /// A question offers the best recent rate, and the next hop may have counted less.
    pub(crate) fn give_back_last_funds(&mut self, to: LaneId, amount: Total) {
        let method = self[to].method;
        self.last_swaps.funds.entry(method).and_modify(|funds| *funds += amount);
    }
}
