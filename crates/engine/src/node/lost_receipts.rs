//! The operator's credit for a receipt that a restore has lost.
//!
//! If its payer was restored too, it pays again. Whichever comes second, that or the credit, one payment becomes a review.

use tallow_journal::Context;
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::WallTime;

use super::Node;
use crate::accounts::Cause;
use crate::business::{Id, Invoice, InvoiceState, Review, ReviewState};
use crate::store::{Seam, Side, entry_key};
use crate::types::address::Address;
use crate::types::history::{Activity, Credit, Receipt, own_account};
use crate::types::request::{LostReceipt, Purpose, Refusal, Reply, check_new_key};
use crate::types::view::CreditView;

impl Node {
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
        let restored_at = Seam::last(cx).map(|it| it.at);
        let again = self.second_payment(cx, id, method, restored_at).filter(|_| first.is_none());
        if again.is_some() && !self.accounts.reviews.has_room(own_account(), method) {
            return Err(Refusal::Busy("too many of the node's own reviews are open"));
        }
        if again.as_ref().is_some_and(|it| !it.short || it.delivered - it.apart >= amount) {
            check_new_key(&key)?;
            self.review_first_payment(cx, (account, &key), id, (method, amount))?;
            let credit = Credit { account, key, method, amount: Total::ZERO, at: cx.now.wall };
            Activity::Credit(credit.clone()).archive(cx, entry_key("credit", account, &credit.key));
            named.write(cx, &asked);
            return Ok(Reply::Credit(CreditView { credit, reversed: false }));
        }
        // A release closes an outside sender's receipt, whatever had yet to come.
        let has_ended = |it: &Receipt| it.closed && !(is_released && it.taken == Total::ZERO);
        let is_whole = part.as_ref().is_some_and(|it| has_ended(it) && !it.short);
        // An outside sender's money comes under a lost id whether it is sent again or is more.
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
        let credit = self.credit(cx, account, key.clone(), method, lacking)?;
        stand_in.write(cx, &Some(said));
        named.write(cx, &asked);
        if let Some(part) = again {
            self.review_first_payment(cx, (account, &key), id, (method, part.delivered - part.apart))?;
        }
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

    /// The receipt with a lost one's id, if another node has paid it from its beginning since the restore, and no review
    /// says so yet.
    fn second_payment(
        &self,
        cx: &mut Context<'_>,
        id: Id,
        method: Method,
        restored_at: Option<WallTime>,
    ) -> Option<Receipt> {
        let receipt = Receipt::of_any_account(cx, id)?;
        let is_second = Some(receipt.at) >= restored_at
            && receipt.method == method
            && receipt.taken > Total::ZERO
            && receipt.delivered > receipt.apart
            && !receipt.is_from(self.id);
        let first = Receipt::of_any_account(cx, id.of_first_payment());
        (is_second && first.is_none_or(|it| it.delivered == Total::ZERO)).then_some(receipt)
    }

    /// The account keeps the second payment. The first is in the equity once it has been claimed, and is not the operator's.
    fn review_first_payment(
        &mut self,
        cx: &mut Context<'_>,
        (account, key): (Name, &str),
        lost: Id,
        (method, amount): (Method, Total),
    ) -> Result<(), Refusal> {
        if amount == Total::ZERO {
            return Err(Refusal::Invalid("a credit is above zero".into()));
        }
        let (id, own) = (lost.of_first_payment(), own_account());
        let memo = format!(
            "the receipt {lost} of {account} was lost in a restore and then paid again. If its payer's node was restored \
             too, return this to that node's operator, and otherwise to an address of your own"
        );
        let blank = Receipt::with_id(cx, &Address { node: self.id, method, account: own }, id);
        Activity::Received(Receipt { delivered: amount, apart: amount, closed: true, ..blank })
            .hide(cx, id.bytes);
        let review = Review { memo, ..Review::new(id, own, method, amount, cx.now.wall) };
        self.accounts.post(cx, Side::Equity, Side::Held(own), (method, amount), Cause::Review(&review));
        Credit::review_of(account, key).write(cx, &id);
        Ok(())
    }

    /// The review that this credit has opened, which its reversal must end. Money that has left cannot be taken back.
    pub(super) fn review_to_withdraw(
        cx: &mut Context<'_>,
        credit: &Credit,
    ) -> Result<Option<Review>, Refusal> {
        let Some(id) = Credit::review_of(credit.account, &credit.key).find(cx) else { return Ok(None) };
        let review = Review::find(cx, own_account(), id)?;
        let is_held = review.state == ReviewState::Held;
        if !is_held && credit.amount == Total::ZERO {
            return Err(Refusal::Invalid(format!(
                "that credit only opened the review {id}, which you have returned: nothing is left to take back"
            )));
        }
        Ok(is_held.then_some(review))
    }

    /// Its receipt then has nothing, so another credit can open it again.
    pub(super) fn withdraw_review(&mut self, cx: &mut Context<'_>, review: Review) {
        let Review { id, account, method, amount, .. } = review;
        let blank = Receipt::with_id(cx, &Address { node: self.id, method, account }, id);
        Activity::Received(Receipt { delivered: Total::ZERO, apart: Total::ZERO, closed: true, ..blank })
            .hide(cx, id.bytes);
        let memo = "the credit that opened this review has been reversed, and nothing was sent".into();
        let review = Review { state: ReviewState::Returned, memo, ..review };
        self.accounts.post(cx, Side::Held(account), Side::Equity, (method, amount), Cause::Review(&review));
    }
}
