//! The beginning and the end of a restore. Nothing that came with restored books moves by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::WallTime;

use super::Node;
use crate::business::{Invoice, InvoiceState, RemittanceState, Review, ReviewState};
use crate::payments::PreparedOrder;
use crate::settings::Versions;
use crate::store::{Seam, entry_key};
use crate::types::history::{Activity, Credit, Receipt, own_account};
use crate::types::request::{LostReceipt, Order, Purpose, Refusal, Reply, Ticket};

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

    /// `amount` is all that the receipt had brought, and the account gets what the books lack of that. Its invoice counts
    /// it, and it can be refunded, as the receipt could.
    pub(super) fn credit_lost(
        &mut self,
        cx: &mut Context<'_>,
        (account, key): (Name, String),
        (method, amount): (Method, Total),
        LostReceipt { id, return_address, invoice }: LostReceipt,
    ) -> Result<Reply, Refusal> {
        let (stand_in, said) =
            (Receipt::stand_in(account, id), ((method, amount), return_address.map(Box::new)));
        let (first, named, asked) =
            (stand_in.find(cx).flatten(), Receipt::lost_of(account, &key), (id, (invoice, amount)));
        if let Some(Activity::Credit(made)) = Activity::find(cx, &entry_key("credit", account, &key)) {
            let is_same = first.is_none_or(|first| first == said) && named.find(cx) == Some(asked);
            return if is_same {
                self.credit(cx, account, key, method, made.amount)
            } else {
                Err(Refusal::KeyReused(key))
            };
        }
        let review = Review::find(cx, account, id).ok();
        let part = Receipt::find(cx, account, id).ok();
        let is_released =
            part.is_some() && review.as_ref().is_some_and(|it| it.state == ReviewState::Released);
        let lacking = amount.saturating_sub(part.as_ref().map_or(Total::ZERO, |it| it.delivered));
        self.payments.check_purpose(cx, Purpose::Lost)?;
        if let Some(other) = Receipt::of_any_account(cx, id).filter(|it| it.account != account) {
            return Err(Refusal::Invalid(format!("the receipt {id} is of the account {}", other.account)));
        }
        // A release closes an outside sender's receipt, whatever had yet to come.
        let has_ended = |it: &Receipt| it.closed && !(is_released && it.taken == Total::ZERO);
        let is_whole = part.as_ref().is_some_and(|it| has_ended(it) && !it.short);
        // An outside sender's money comes under a lost id whether it is sent again or is more.
        let restored_at = Seam::last(cx).map(|it| it.at);
        let has_grown = Receipt::grown_since_restore(cx, account, id).find(cx).is_some();
        let may_be_new = |it: &&Receipt| {
            it.taken == Total::ZERO && (has_grown || has_ended(it) || Some(it.at) >= restored_at)
        };
        if let Some(it) = part.as_ref().filter(may_be_new).filter(|_| first.is_none()) {
            return Err(Refusal::Invalid(format!(
                "the receipt {id} has {} {}, which its outside payer may have sent since the restore: ask that \
                 payer what it has paid in all, and credit what is missing without `--lost`",
                it.delivered, it.method
            )));
        }
        if review.as_ref().is_some_and(|it| it.state == ReviewState::Held && it.payout.is_none())
            && first.is_none()
        {
            return Err(Refusal::Invalid(format!(
                "the books already have the receipt {id} as a review: release that, and then credit any more"
            )));
        }
        if first.is_some() || is_whole || review.is_some() && !is_released {
            return Err(Refusal::Invalid(format!(
                "the books already have the receipt {id}, or a credit for it"
            )));
        }
        if Review::find(cx, own_account(), id).is_ok_and(|it| it.goes_to_origin) {
            return Err(Refusal::Invalid(format!("you have returned the receipt {id} to its sender")));
        }
        if let Some(it) = part.filter(|it| it.method != method || lacking == Total::ZERO) {
            return Err(Refusal::Invalid(format!(
                "the books already have {} {} of the receipt {id}: if more arrived, give the total",
                it.delivered, it.method
            )));
        }
        let invoice = invoice.map(|id| Invoice::get(cx, account, id)).transpose()?;
        if let Some(other) = invoice.as_ref().filter(|it| it.address.method != method) {
            return Err(Refusal::Invalid(format!("the invoice is in {}", other.address.method)));
        }
        let counted_by = Credit::counted_by(account, &key);
        let credit = self.credit(cx, account, key, method, lacking)?;
        stand_in.write(cx, &Some(said));
        named.write(cx, &asked);
        // What its outside sender sends from now on has a receipt of its own.
        if let Some(it) = Receipt::of_any_account(cx, id).filter(|it| it.taken == Total::ZERO && !it.closed) {
            self.accounts.book_receipt(cx, (id.bytes, Receipt { closed: true, ..it }), Amount::ZERO, None);
        }
        if let Some(mut invoice) = invoice.filter(|it| {
            matches!(it.state, InvoiceState::Open | InvoiceState::Expired | InvoiceState::Processing)
        }) {
            invoice.receive(cx, id, lacking, false);
            counted_by.write(cx, &invoice.id);
        }
        Ok(credit)
    }

    pub(super) fn finish_restore(&mut self, cx: &mut Context<'_>) {
        let Some(takers) = self.payments.restore.finish(cx) else { return };
        self.oversight.expire(cx);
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
