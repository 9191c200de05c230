//! The swaps that a maker's last run may have relayed.
//!
//! They are not journalled one by one, but their stakes are. Until they can no longer be repeated, new swaps leave room
//! for them, and a peer's repeat is asked about only as far as they go. Any peer can call a bundle re-sent.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tallow_money::{Amount, Method, Total};
use tallow_wire::WallTime;

use super::{Books, Ending};
use crate::frame::BundleId;
use crate::store::{Pair, Stake};

#[derive(Debug, Default)]
pub(super) struct LastSwaps {
    /// What each pair's repeats may yet take.
    left: BTreeMap<Pair, Total>,
    /// What each question in flight has drawn of that.
    drawn: FxHashMap<BundleId, Total>,
}

impl Books {
    /// Call this at a start. Returns what the swaps may have taken and given, by their two methods.
    pub(crate) fn doubt_last_swaps(&mut self, now: WallTime) -> BTreeMap<(Method, Method), Stake> {
        let ceilings = self.stakes.pairs.iter().map(|(pair, tally)| (*pair, tally.counters.forgotten));
        let listed = self.stakes.listed.values().filter(|(it, _)| now < it.repeats_until);
        let (mut last, mut sums) = (LastSwaps::default(), BTreeMap::<_, Stake>::new());
        for (pair, stake) in ceilings.chain(listed.map(|(it, _)| (it.pair, it.stake))) {
            let (from, to) = (self[pair.from].method, self[pair.to].method);
            if from != to {
                // A maker before this one may have priced its repeats higher.
                *last.left.entry(pair).or_default() += (stake + stake.quarter()).taken;
                let sum = sums.entry((from, to)).or_default();
                *sum = *sum + stake;
            }
        }
        self.last_swaps = last;
        sums
    }

    pub(crate) fn may_have_taken(&self, pair: Pair, taken: Amount) -> bool {
        self.last_swaps.left.get(&pair).is_some_and(|left| taken.total() <= *left)
    }

    /// A question about one leaves.
    pub(crate) fn draw_last_swap(&mut self, id: BundleId, pair: Pair, taken: Total) {
        let left = self.last_swaps.left.entry(pair).or_default();
        let drawn = taken.min(*left);
        *left -= drawn;
        self.last_swaps.drawn.insert(id, drawn);
    }

    /// One that was rejected was no such swap.
    pub(super) fn end_last_swap(&mut self, id: BundleId, pair: Pair, ending: Ending) {
        if let Some(drawn) = self.last_swaps.drawn.remove(&id).filter(|_| ending == Ending::Void) {
            *self.last_swaps.left.entry(pair).or_default() += drawn;
        }
    }
}
