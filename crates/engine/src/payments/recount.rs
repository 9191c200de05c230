//! What the pending payments add up to.

use std::collections::BTreeMap;

use super::Payments;
use crate::recount::{Checked, Recount, agree};

impl Payments {
    pub(crate) fn recount(&self, sums: &mut Recount) -> Checked {
        self.remittances.recount(sums);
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
}
