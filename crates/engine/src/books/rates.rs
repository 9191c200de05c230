//! The best rate that a maker has lately given on each lane.
//!
//! Swaps in flight are not journalled, so after a crash a repeat is converted at the new price, while the next hop has
//! counted the old one. Its word for that is believed as far as this rate, and for no more than can have been in flight.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Amount, Method, Round, Total};
use tallow_wire::WallTime;

use super::stakes::write;
use super::{Books, LaneId};
use crate::frame::LONGEST_EXPIRY;
use crate::prices::Fill;
use crate::store::{Stake, StakeRecord};

#[derive(Debug, Default)]
pub(super) struct Rates {
    /// By the method that was taken, and the lane that was given on.
    best: BTreeMap<(Method, LaneId), Best>,
    /// The value that each lane's peer has been believed for in this run.
    believed: BTreeMap<LaneId, Total>,
}

/// Rates are kept as the swaps that had them, so none is ever rounded.
#[derive(Clone, Copy, Debug)]
struct Best {
    swap: Stake,
    /// By then no swap that it stands for can be sent again.
    until: WallTime,
    /// The best since `until` was set.
    next: Stake,
}

fn at_rate_of(swap: Stake, taken: Total) -> Total {
    swap.given.scale(taken, swap.taken, Round::Down).unwrap_or_default()
}

fn better(old: Stake, new: Stake) -> Stake {
    if new.given > at_rate_of(old, new.taken) { new } else { old }
}

impl Rates {
    pub fn replay(&mut self, key: (Method, LaneId), swap: Stake, until: WallTime) {
        self.best.insert(key, Best { swap, until, next: swap });
    }

    pub fn records(&self) -> impl Iterator<Item = StakeRecord> {
        self.best.iter().map(|(&(from, to), best)| StakeRecord::Rate(from, to, best.swap, best.until))
    }
}

impl Books {
    /// The swap does not wait for the record.
    pub(crate) fn note_swap(&mut self, cx: &mut Context<'_>, to: LaneId, fill: Fill) {
        let (now, swap) = (cx.now.wall, Stake { taken: fill.taken.total(), given: fill.given.total() });
        let (key, until) = ((fill.from, to), now + LONGEST_EXPIRY * 2);
        // One from the future was dated by a clock that has since been put back.
        let old = self.rates.best.get(&key).copied().filter(|old| now < old.until && old.until <= until);
        let new = match old {
            Some(old) if now + LONGEST_EXPIRY <= old.until => {
                Best { swap: better(old.swap, swap), next: better(old.next, swap), ..old }
            }
            Some(old) => Best { swap: better(old.next, swap), until, next: swap },
            None => Best { swap, until, next: swap },
        };
        self.rates.best.insert(key, new);
        if old.is_none_or(|old| (old.swap, old.until) != (new.swap, new.until)) {
            write(cx, Urgency::Now, StakeRecord::Rate(fill.from, to, new.swap, new.until));
        }
    }

    /// Whether a peer's repeat that gives this much can be a swap of the last run. Those were recent, and came to no more than the cap.
    pub(crate) fn may_have_swapped(&self, now: WallTime, from: Method, to: LaneId, given: Amount) -> bool {
        let believed = self.rates.believed.get(&to).copied().unwrap_or_default();
        self.rates.best.get(&(from, to)).is_some_and(|best| now < best.until)
            && self[to]
                .limits
                .is_some_and(|limits| believed + self[to].flying_out.value + given <= limits.cap)
    }

    /// The most that a swap of the last run can have given on the lane for `taken`.
    pub(crate) fn most_given(&self, from: Method, to: LaneId, taken: Amount) -> Amount {
        let most = self.rates.best.get(&(from, to)).map(|best| at_rate_of(best.swap, taken.total()));
        most.unwrap_or_default().min(self[to].sendable()).saturating_amount()
    }

    /// The swap as it was first made, if the next hop has `counted` more for a repeat than this run has agreed to.
    pub(crate) fn first_swap(&mut self, to: LaneId, fill: Fill, counted: Amount) -> Option<Fill> {
        let (given, cap) = (counted.min(self.most_given(fill.from, to, fill.taken)), self[to].limits?.cap);
        let believed = self.rates.believed.entry(to).or_default();
        // A recalled one met these limits when it left, and the next hop may count all that it offered.
        let given = if fill.is_recalled() {
            counted.min(fill.given)
        } else {
            given.min(cap.saturating_sub(*believed).saturating_amount())
        };
        (given > fill.given || fill.is_recalled()).then(|| {
            *believed += given;
            Fill { given, spread: fill.spread.saturating_sub(given.saturating_sub(fill.given)), ..fill }
        })
    }
}
