//! The beginning and the end of a restore. Nothing that came with restored books moves by itself.

use tallow_journal::Context;

use super::Node;
use crate::business::{RemittanceState, Review};

impl Node {
    /// Before payments resume. Returns whether all that the books have open came with a restore.
    pub(super) fn begin_restore(&mut self, cx: &mut Context<'_>) -> bool {
        let payments = &mut self.payments;
        let is_first_start = payments.aftermath.begin(cx);
        for review in self.accounts.reviews.all_held().filter(|_| is_first_start) {
            if review.payee.is_some() {
                payments.untold.doubt(cx, review.id);
            }
            if review.payout.is_some() {
                payments.aftermath.expect_takers(cx, review.id.bytes);
            }
        }
        if payments.aftermath.expects_repeats(cx.now.wall) && !payments.aftermath.is_restoring() {
            payments.lost_statuses.seek();
        }
        is_first_start
    }

    pub(super) fn finish_restore(&mut self, cx: &mut Context<'_>) {
        let Some((restore, takers)) = self.payments.aftermath.finish(cx) else { return };
        self.payments.lost_statuses.seek();
        let settle = |old: &Review| {
            let (mut review, keys) = (old.clone(), takers.get(&old.id.bytes)?);
            let payout = review.payout.as_mut().filter(|it| it.key.is_none())?;
            payout.key = keys.first().filter(|_| keys.len() == 1).cloned();
            // Only a backup is sure to have a return whose money has left. Its sender may hide it.
            let is_unknown = keys.len() > 1 || !restore.is_from_backup;
            payout.screened |= is_unknown && payout.state == RemittanceState::Waiting;
            (review != *old).then_some(review)
        };
        for review in Vec::from_iter(self.accounts.reviews.all_held().filter_map(settle)) {
            self.accounts.reviews.amend(cx, &review);
        }
    }
}
