//! What the pending payments add up to.

use std::collections::{BTreeMap, BTreeSet};

use super::Payments;
use super::send::wait::Wait;
use crate::recount::{Checked, Recount, agree};

impl Payments {
    pub(crate) fn recount(&self, sums: &mut Recount) -> Checked {
        self.remittances.recount(sums);
        let seats = self
            .sending
            .iter()
            .map(|(key, it)| (*key, it.progress.payment.order.account, it.progress.corridor(), &it.seat));
        self.admission.recount(seats)?;
        self.recount_timers()?;
        let mut pending = BTreeMap::new();
        for sending in self.sending.values() {
            let line =
                if let Wait::Line(bottleneck) = sending.waiting.on() { Some(*bottleneck) } else { None };
            agree(format_args!("the line of a payment"), sending.seat.waits_for(), line)?;
            let progress = &sending.progress;
            let order = &progress.payment.order;
            let claims = sums.accounts.entry((order.account, order.from)).or_default();
            claims.reserved += sending.own_reserve();
            claims.unbooked += progress.charged();
            progress
                .cover
                .iter()
                .for_each(|it| *sums.covers.entry((order.account, order.from)).or_default() += it.amount);
            *pending.entry(order.account).or_default() += 1;
        }
        let kept = self.pending_by_account.iter().filter(|(_, count)| **count > 0);
        agree(
            format_args!("the number of pending payments"),
            kept.map(|(name, count)| (*name, *count)).collect(),
            pending,
        )
    }

    fn recount_timers(&self) -> Checked {
        // A probe outlives its timer.
        let is_probes = |(at, key): &_| self.probes.get(key).is_some_and(|probe| probe.overdue.at() == *at);
        let kept = BTreeSet::from_iter(self.retries.iter().filter(|timer| !is_probes(timer)));
        let counted = self.sending.iter().filter_map(|(key, it)| Some((it.waiting.looks_at()?, *key)));
        agree(format_args!("the payments' timers"), kept, counted.collect())?;
        let counted = (self.sending.iter())
            .flat_map(|(key, it)| it.waiters.iter().map(|(timer, ticket)| (timer.at(), (*key, *ticket))));
        agree(format_args!("the callers' timers"), BTreeSet::from_iter(self.waits.iter()), counted.collect())
    }
}
