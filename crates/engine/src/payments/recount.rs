//! What the pending payments add up to.

use std::collections::{BTreeMap, BTreeSet};

use super::Payments;
use crate::recount::{Checked, Recount, agree};

impl Payments {
    pub(crate) fn recount(&self, sums: &mut Recount) -> Checked {
        self.remittances.recount(sums);
        self.recount_places()?;
        self.recount_timers()?;
        let mut pending = BTreeMap::new();
        for sending in self.sending.values() {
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

    fn recount_places(&self) -> Checked {
        let (mut in_node, mut in_corridors, mut in_lines) = (0, BTreeMap::new(), BTreeMap::new());
        for (key, sending) in &self.sending {
            in_node += usize::from(sending.admitted_at.is_some());
            if sending.has_place {
                *in_corridors.entry(sending.progress.corridor()).or_default() += 1;
            }
            if let Some((bottleneck, place)) = sending.place {
                let account = sending.progress.payment.order.account;
                in_lines.entry(bottleneck).or_insert_with(BTreeMap::new).insert(place, (*key, account));
            }
        }
        agree(format_args!("the node's window"), self.window.under_way(), in_node)?;
        let kept =
            self.corridors.iter().map(|(id, it)| (*id, it.under_way())).filter(|(_, count)| *count > 0);
        agree(format_args!("the corridors' windows"), kept.collect(), in_corridors)?;
        self.lines.values().try_for_each(|line| line.recount())?;
        let kept = self.lines.iter().map(|(bottleneck, line)| (*bottleneck, line.waiting().clone()));
        agree(format_args!("the lines"), kept.collect(), in_lines)
    }

    fn recount_timers(&self) -> Checked {
        // A probe outlives its timer.
        let is_probes = |(at, key): &_| self.probes.get(key).is_some_and(|probe| probe.overdue.at() == *at);
        let kept = BTreeSet::from_iter(self.retries.iter().filter(|timer| !is_probes(timer)));
        let counted = self.sending.iter().filter_map(|(key, it)| Some((it.retry_at?.at(), *key)));
        agree(format_args!("the payments' timers"), kept, counted.collect())?;
        let counted = (self.sending.iter())
            .flat_map(|(key, it)| it.waiters.iter().map(|(timer, ticket)| (timer.at(), (*key, *ticket))));
        agree(format_args!("the callers' timers"), BTreeSet::from_iter(self.waits.iter()), counted.collect())
    }
}
