//! The beginning and the end of a restore. Nothing that came with restored books moves by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::WallTime;

use super::Node;
use crate::business::{RemittanceState, Review};
use crate::payments::PreparedOrder;
use crate::settings::Versions;
use crate::store::{Memo, Seam, entry_key};
use crate::types::history::own_account;
use crate::types::request::{Order, Purpose, Request, Ticket};

impl Node {
    /// Before a start writes any other row.
    pub(super) fn leave_lost_numbers(&mut self, cx: &mut Context<'_>) {
        if !self.payments.restore.is_first_start(cx) {
            return;
        }
        let seam = Seam { at: cx.now.wall, last_trade: self.prices.last_open_trade() };
        seam.archive(cx);
        // The lost books have listed these too, and a desk must not get them under a second number.
        self.current_period(cx);
        self.list_trades(cx);
        self.prices.number_trades_after(seam.leap(seam.last_trade));
        if self.versions != Versions::NONE {
            self.set_versions(cx, Versions { current: seam.leap(self.versions.current), ..self.versions });
        }
    }

    /// Before payments resume. Returns whether all that the books have open came with a restore.
    pub(super) fn begin_restore(&mut self, cx: &mut Context<'_>) -> bool {
        let payments = &mut self.payments;
        let is_first_start = payments.restore.begin(cx, self.funding.would_tell_of_exits());
        for review in self.accounts.reviews.all_held().filter(|_| is_first_start) {
            if review.payee.is_some() {
                payments.status_outbox.doubt(cx, review.id);
            }
            if review.payout.is_some() {
                payments.restore.expect_takers(cx, review.id.bytes);
            }
        }
        if payments.restore.expects_repeats(cx.now.wall) {
            payments.lost_statuses.seek();
        }
        self.follow_lost_swaps(cx);
        is_first_start
    }

    pub(super) fn share_exits_with_hubs(&mut self, cx: &mut Context<'_>) {
        self.payments.restore.share_exits(cx, |cx, count| self.funding.tell_of_exits(cx, count));
    }

    /// A maker's lost swaps show only as money that its lanes have gained and lost without a packet. What was merely
    /// forwarded cancels out, and so does a customer's payment once it is repeated.
    pub(super) fn follow_lost_swaps(&mut self, cx: &Context<'_>) {
        let follows = self.settings.maker.is_some() && self.payments.restore.expects_repeats(cx.now.wall);
        let before = std::mem::replace(&mut self.unexplained, follows.then(|| self.books.unexplained()));
        let Some((before, now)) = before.zip(self.unexplained.as_ref()) else { return };
        for method in BTreeSet::from_iter(before.keys().chain(now.keys())) {
            let [before, now] = [&before, now].map(|sums| sums.get(method).map_or(0, |sum| sum.0));
            self.prices.note_lost_swaps(*method, now - before);
        }
    }

    /// An order that was turned down while it waited may repeat one that has arrived. Returns whether it became a payment
    /// that asks its receiver, or the operator if it goes to this node.
    pub(super) fn ask_if_lost(
        &mut self,
        cx: &mut Context<'_>,
        order: &Order,
        asked_at: WallTime,
        is_rejected: bool,
    ) -> bool {
        let mut question = PreparedOrder::from(order.clone());
        (question.purpose, question.is_turned_down, question.is_rejected) =
            (Purpose::Lost, true, is_rejected);
        self.payments.restore.serve_as_of(Some(asked_at));
        let restore = &self.payments.restore;
        let asks = restore.expects_repeats(cx.now.wall)
            && order.to.address().is_some_and(|to| to.node != self.id || restore.was_asked_before_finish())
            && self
                .with_payments(|payments, host| {
                    payments.pay(cx, host, Ticket::APPROVED, question, None, Duration::ZERO)
                })
                .is_ok();
        self.payments.restore.serve_as_of(None);
        asks
    }

    /// A file's id is its last row's. So if the lost books had added a row, the repeat of their approval finds nothing.
    pub(super) fn note_unknown_approval(&self, cx: &mut Context<'_>, id: Name) {
        let memo = unknown_approval();
        if self.payments.restore.is_restoring()
            && tallow_oversight::is_file(id)
            && memo.find(cx) != Some(true)
        {
            memo.write(cx, &true);
        }
    }

    /// The rows that came with the restore, and that such an approval may have paid. To ask their receivers moves nothing.
    fn take_rows_of_unknown_approval(&self, cx: &mut Context<'_>) -> Vec<(Order, WallTime)> {
        if unknown_approval().find(cx) != Some(true) {
            return Vec::new();
        }
        unknown_approval().write(cx, &false);
        let rows = self.oversight.inherited_rows();
        rows.filter_map(|it| Some((Request::from_stored(it.request).order()?.clone(), it.at))).collect()
    }

    /// Before anything else sees that the operator has finished.
    pub(super) fn finish_restore(&mut self, cx: &mut Context<'_>) {
        let Some(takers) = self.payments.restore.finish(cx) else { return };
        let unapproved = self.take_rows_of_unknown_approval(cx);
        self.oversight.expire(cx);
        for (order, asked_at) in unapproved {
            self.ask_if_lost(cx, &order, asked_at, false);
        }
        self.payments.lost_statuses.seek();
        // Its sender may hide a return, and knows no status of a payment that names no payee.
        let may_lack_returns = self.payments.restore.may_lack_exits();
        let settle = |old: &Review| {
            let (mut review, keys) = (old.clone(), takers.get(&old.id.bytes)?);
            let payout = review.payout.as_mut()?;
            payout.screened |= !keys.is_empty() && self.payments.restore.is_asked_back(old.id.bytes);
            if payout.key.is_none() {
                payout.keep_for(keys);
                payout.screened |= may_lack_returns && payout.state == RemittanceState::Waiting;
            }
            (review != *old).then_some(review)
        };
        for review in Vec::from_iter(self.accounts.reviews.all_held().filter_map(settle)) {
            self.accounts.reviews.amend(cx, &review);
            // It is now the operator's, whose word no earlier request may undo.
            if self.payments.restore.is_asked_back(review.id.bytes) {
                self.payments.restore.take_asked_back(cx, review.id.bytes);
            }
        }
    }
}

/// It holds until a finish, however many restores come before that.
fn unknown_approval() -> Memo<bool> {
    Memo::new(entry_key("unknown approval", own_account(), ""))
}
