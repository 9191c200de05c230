//! Running totals of what the node has earned. A forward adds to its own lanes', so it looks nothing up.

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Signed, Total};

use super::Books;
use crate::business::{Earnings, Totals};
use crate::store::{LaneId, Party, Record, Transfer};

/// Where it counts that a party was given less than had come for it.
fn kept_from(to: Party, earnings: &mut Earnings) -> &mut Signed {
    if matches!(to, Party::Lane(_)) { &mut earnings.forwarding_fees } else { &mut earnings.surplus }
}

impl Books {
    /// Replay comes here too.
    pub(crate) fn count_earnings(&mut self, &Transfer { from, taken, to, given, fill }: &Transfer) {
        let Some(fill) = fill else {
            if taken != given {
                *kept_from(to, self.earnings_of(from)) += taken.total() - given;
            }
            return;
        };
        let inward = self.earnings_of(from);
        inward.forwarding_fees += taken.total() - fill.taken;
        inward.bought += fill.taken.total();
        let outward = self.earnings_of(to);
        *kept_from(to, outward) += fill.given.total() - given;
        outward.spread += fill.spread.total();
        outward.sold += fill.given.total() + fill.spread;
    }

    /// For what no transfer shows.
    pub(crate) fn earn(&mut self, cx: &mut Context<'_>, method: Method, earnings: Earnings) {
        Record::Earned(method, earnings).append(cx, Urgency::Now);
        self.replay_earnings(method, earnings);
    }

    pub(crate) fn recover(&mut self, cx: &mut Context<'_>, method: Method, amount: Total) {
        self.earn(cx, method, Earnings { recovered: amount.into(), ..Earnings::default() });
    }

    pub(crate) fn replay_earnings(&mut self, method: Method, earnings: Earnings) {
        *self.earnings.entry(method).or_default() += earnings;
    }

    /// Without the losses, which follow from the lanes' counters.
    pub(crate) fn earned(&self) -> Totals {
        let mut totals = self.earnings.clone();
        for (_, lane) in self.iter().filter(|(_, lane)| lane.earnings != Earnings::default()) {
            *totals.entry(lane.method).or_default() += lane.earnings;
        }
        totals
    }

    pub(crate) fn earned_and_lost(&self) -> Totals {
        let mut totals = self.earned();
        for (_, lane) in self.iter() {
            let lost = lane.counters.written_off + lane.loss();
            if lost > Total::ZERO {
                totals.entry(lane.method).or_default().losses += lost;
            }
        }
        totals
    }

    pub(crate) fn note_found(&mut self, (method, earned): (Method, Signed)) {
        *self.found.entry(method).or_default() += earned;
    }

    /// What the lanes have brought, less what they have cost, that no packet and no customer's charge explains. Only its
    /// changes within one run mean anything.
    pub(crate) fn unexplained(&self) -> std::collections::BTreeMap<Method, Signed> {
        let mut sums = self.found.clone();
        for (method, Earnings { recovered, losses, .. }) in self.earned_and_lost() {
            *sums.entry(method).or_default() += recovered - losses;
        }
        sums
    }

    /// What the method's lanes have earned, less what they owe. The postings to [`Side::Lanes`] must come to the same.
    ///
    /// [`Side::Lanes`]: crate::store::Side::Lanes
    pub(crate) fn net(&self, method: Method) -> Signed {
        self.net.get(&method).copied().unwrap_or_default()
    }

    pub(super) fn count_net(&mut self, lane: LaneId, change: Signed) {
        *self.net.entry(self[lane].method).or_default() += change;
    }

    fn earnings_of(&mut self, party: Party) -> &mut Earnings {
        match party {
            Party::Lane(lane) => &mut self[lane].earnings,
            Party::Account(_, method) => self.earnings.entry(method).or_default(),
        }
    }
}
