//! The operator's decision on what a screened account has received. Each review gets one, and it is final.

use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Name, Total};

use super::Node;
use crate::accounts::Cause;
use crate::business::{Earnings, Id, Invoice, RemittanceState, Review, ReviewState, WayBack};
use crate::store::{OwnDoubt, PayoutDoubt, Side};
use crate::types::history::{Activity, Credit, Receipt, has_just_begun, own_account};
use crate::types::request::{Refusal, Reply, Ticket};

const CREDITED_AS_LOST: &str =
    "you have credited it as lost: reverse that credit first, or return this to an address of your own";

impl Node {
    pub(super) fn release_review(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        id: Id,
    ) -> Result<Review, Refusal> {
        let mut review = Review::find(cx, account, id)?;
        let was_arriving = review.is_arriving;
        match review.state {
            ReviewState::Held if Receipt::has_stand_in(cx, account, id) => {
                return Err(Refusal::Invalid(CREDITED_AS_LOST.into()));
            }
            ReviewState::Held if review.payout.is_some() => stop_arrivals(cx, &mut review)?,
            ReviewState::Held => {
                self.check_is_latest(id)?;
                close(cx, &mut review)?
            }
            ReviewState::Released => return Ok(review),
            _ => return Err(Refusal::Invalid("it has been returned, so it cannot be released".into())),
        }
        if let Some(doubt) = OwnDoubt::find(cx, id) {
            self.funding.end_own_doubt(cx, &mut self.accounts, (&mut review, doubt), ReviewState::Released);
            return Ok(review);
        }
        if let Some(doubt) = PayoutDoubt::find(cx, id) {
            self.with_funding(cx, |funding, cx, parts| {
                funding.end_payout_doubt(cx, parts, (&mut review, doubt), ReviewState::Released)
            })?;
            return Ok(review);
        }
        if account == own_account() && review.deposit.is_none() {
            return Err(Refusal::Invalid(
                "it belongs to its payer: return it again, or to an address that you name".into(),
            ));
        }
        let Some(payout) = &mut review.payout else { return self.credit_review(cx, review) };
        // It goes on waiting, now for its account, and for any of that one's keys.
        let is_waiting = payout.state == RemittanceState::Waiting;
        payout.released |= payout.screened;
        if payout.screened && is_waiting && payout.key.is_none() {
            payout.key = self.payments.follow_repeated_steps(cx, (account, id));
        }
        if std::mem::take(&mut payout.screened)
            || payout.key.take_if(|_| is_waiting).is_some()
            || was_arriving
        {
            self.accounts.reviews.amend(cx, &review);
        }
        Ok(review)
    }

    pub(super) fn credit_review(
        &mut self,
        cx: &mut Context<'_>,
        mut review: Review,
    ) -> Result<Review, Refusal> {
        let Review { id, account, method, amount, at, .. } = review;
        if review.deposit.is_some_and(|deposit| self.funding.may_have_returned(method, deposit)) {
            return Err(Refusal::Busy("the lost books may have returned it: its hub has yet to show that"));
        }
        let activity = match review.deposit {
            Some(deposit) => match Activity::find(cx, &id.bytes) {
                Some(payout @ Activity::Payout(_)) => payout,
                _ => Activity::Credit(Credit { account, key: deposit.key(method.hub()), method, amount, at }),
            },
            None if let Some(back @ Activity::Return(_)) = Activity::find(cx, &id.bytes) => back,
            None => Activity::Received(Receipt { withheld: Total::ZERO, ..closed_receipt(cx, id) }),
        };
        (review.state, review.decided_at) = (ReviewState::Released, Some(cx.now.wall));
        // A payee already has what is paid out, so no term of the account can refuse that.
        let terms = || self.settings.accounts.get(&account).ok_or_else(|| Refusal::no_account(account));
        let terms = review.payout.is_none().then(terms).transpose()?;
        let cause = Cause::Release(&review, &activity, terms);
        self.accounts.try_post(cx, Side::Held(account), Side::Customer(account), (method, amount), cause)?;
        if review.deposit.is_some() {
            self.funding.note_decision(method);
        }
        Invoice::end_review(cx, &review);
        Ok(review)
    }

    /// `None` if a payment will answer it. The money first moves to the node's own account, so that neither a freeze
    /// nor a fee touches it, and a payment that fails gives the customer nothing.
    pub(super) fn return_review(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        (account, id): (Name, Id),
        way: WayBack,
        wait: Duration,
    ) -> Result<Option<Reply>, Refusal> {
        let mut review = Review::find(cx, account, id)?;
        if let Some(payout) = review.payout.as_mut().filter(|payout| !payout.state.is_decided()) {
            if payout.may_be_taken() || self.payments.restore.has_taker(id.bytes) {
                return Err(Refusal::Invalid(
                    "its account has taken it, or has asked to after a restore, and may have paid it out: \
                     ask, and then return it as a remittance that was taken"
                        .into(),
                ));
            }
            // A restore may have put it before the operator again.
            if payout.released && !payout.screened {
                return Err(Refusal::Invalid(
                    "it has been released, and waits for its account: return it as a remittance".into(),
                ));
            }
            payout.advance(RemittanceState::Returned, String::new(), cx.now.wall);
        }
        self.send_review_back(cx, ticket, review, way, wait)
    }

    pub(super) fn send_review_back(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        mut review: Review,
        way: WayBack,
        wait: Duration,
    ) -> Result<Option<Reply>, Refusal> {
        let invalid = |cause: &str| Err(Refusal::Invalid(cause.into()));
        check_minimum(cx, &review, &way)?;
        let Review { id, account, method, amount, state, .. } = review;
        if state == ReviewState::Released {
            return invalid("it has been released, so only a refund can send it back");
        }
        if state == ReviewState::Held {
            self.check_is_latest(id)?;
        }
        if let Some(doubt) = OwnDoubt::find(cx, id) {
            if state == ReviewState::Held {
                self.funding.end_own_doubt(
                    cx,
                    &mut self.accounts,
                    (&mut review, doubt),
                    ReviewState::Returned,
                );
            }
            return Ok(Some(Reply::Review(review.into())));
        }
        if let Some(doubt) = PayoutDoubt::find(cx, id) {
            if way.to.is_some() || way.minimum.is_some() {
                return invalid("the review of a payout takes no address, minimum or slippage");
            }
            if state == ReviewState::Held {
                self.with_funding(cx, |funding, cx, parts| {
                    funding.end_payout_doubt(cx, parts, (&mut review, doubt), ReviewState::Returned)
                })?;
            }
            return Ok(Some(Reply::Review(review.into())));
        }
        if let Some(deposit) = review.deposit {
            if way.to.is_some() {
                return invalid("a deposit goes back through the hub to its sender, and takes no address");
            }
            if matches!(Activity::find(cx, &id.bytes), Some(Activity::Payout(_))) {
                return invalid(
                    "this is the account's own payout, which came back: reopen the account or make room, and release it",
                );
            }
            if state == ReviewState::Held {
                let is_repeat =
                    id.is_possible_repeat(cx) && self.funding.take_repeat(cx, account, method, amount);
                let to = if is_repeat {
                    review.state = ReviewState::Returned;
                    self.funding.count_as_made_good(cx, method, amount)
                } else {
                    self.funding.send_back(cx, method, amount, deposit)?;
                    self.funding.expect_no_repeat(cx, &review);
                    review.state = ReviewState::Returning;
                    Side::Payouts
                };
                self.accounts.post(cx, Side::Held(account), to, (method, amount), Cause::Review(&review));
                if is_repeat {
                    self.funding.move_to_repeat(cx, &mut self.accounts, &review);
                }
            }
            return Ok(Some(Reply::Review(review.into())));
        }
        if let Some(Activity::Return(row)) = Activity::find(cx, &id.bytes) {
            if row.doubt_id() == id {
                return self.drop_credited_return(cx, review, &row, &way).map(Some);
            }
            return invalid(
                "this is the account's own payment, which came back: reopen the account or make room, and release it",
            );
        }
        if (review.goes_to_origin || review.payee.is_some()) && way.to.is_some() {
            return invalid("it is going back to the node that it came from, and takes no address");
        }
        let may_go = state == ReviewState::Held && way.to.is_none();
        if may_go && account == own_account() && is_credited_as_lost(cx, id) {
            return invalid(CREDITED_AS_LOST);
        }
        if review.goes_to_origin
            || may_go && self.with_payments(|payments, host| payments.return_to_origin(cx, host, &review))
        {
            return Ok(Some(Reply::Review(Review::find(cx, account, id)?.into())));
        }
        let order = self.with_payments(|payments, host| payments.return_of(cx, host, &review, way))?;
        let address = order.to.address().copied().map(Box::new);
        review.payers_address =
            closed_receipt(cx, id).return_address.filter(|own| Some(own) != address.as_ref());
        if state == ReviewState::Held {
            close(cx, &mut review)?;
            Activity::Received(closed_receipt(cx, id)).archive(cx, id.bytes);
            (review.state, review.return_address) = (ReviewState::Returning, address);
            self.with_payments(|_, host| host.begin_return(cx, &review));
        } else if state == ReviewState::Returning && review.return_address != address {
            self.accounts.reviews.amend(cx, &Review { return_address: address, ..review });
        }
        self.with_payments(|payments, host| payments.pay(cx, host, ticket, order.into(), None, wait))?;
        Ok(None)
    }

    /// The equity has paid for it twice, and gets one back.
    fn drop_credited_return(
        &mut self,
        cx: &mut Context<'_>,
        mut review: Review,
        row: &Credit,
        way: &WayBack,
    ) -> Result<Reply, Refusal> {
        if way.to.is_some() || way.minimum.is_some() {
            return Err(Refusal::Invalid(
                "the review of a lost return takes no address, minimum or slippage".into(),
            ));
        }
        if std::mem::replace(&mut review.state, ReviewState::Returned) == ReviewState::Held {
            let (held, sum) = (Side::Held(review.account), (review.method, review.amount));
            self.accounts.post(cx, held, Side::Equity, sum, Cause::CreditedReturn(&review));
            // The charge stands after all.
            if let Some(charge) = Credit::unproven(row.account, &row.key).find(cx) {
                let recovered = charge.min(review.amount).into();
                self.books.earn(cx, review.method, Earnings { recovered, ..Earnings::default() });
            }
        }
        Ok(Reply::Review(review.into()))
    }
}

/// Only for what was kept apart. What arrived whole after such a credit was paid twice, and may go back.
fn is_credited_as_lost(cx: &mut Context<'_>, id: Id) -> bool {
    matches!(Activity::find(cx, &id.bytes), Some(Activity::Received(it))
        if it.apart == it.delivered && Receipt::has_stand_in(cx, it.account, id))
}

/// Refuses a minimum that the return would ignore.
pub(super) fn check_minimum(cx: &mut Context<'_>, review: &Review, way: &WayBack) -> Result<(), Refusal> {
    if review.state == ReviewState::Held && way.to.is_none() && way.minimum.is_some() {
        let has_origin = matches!(Activity::find(cx, &review.id.bytes), Some(Activity::Received(it)) if it.origin.is_some());
        if has_origin || review.deposit.is_some() {
            return Err(Refusal::Invalid(
                "it goes back the way it came, and takes no minimum or slippage".into(),
            ));
        }
    }
    Ok(())
}

/// A review grows while its payment arrives, and a decision holds only for the amount that was `seen`.
pub(super) fn check_amount(
    cx: &mut Context<'_>,
    account: Name,
    id: Id,
    seen: Option<Total>,
) -> Result<(), Refusal> {
    let Some(seen) = seen else { return Ok(()) };
    match Review::find(cx, account, id)?.amount {
        amount if amount == seen => Ok(()),
        amount => Err(Refusal::Invalid(format!("the review is of {amount}, and not of {seen}"))),
    }
}

/// For a review that stays held: nothing more is added to it.
pub(super) fn stop_arrivals(cx: &mut Context<'_>, review: &mut Review) -> Result<(), Refusal> {
    if review.is_arriving {
        close(cx, review)?;
        Activity::Received(closed_receipt(cx, review.id)).archive(cx, review.id.bytes);
    }
    Ok(())
}

fn close(cx: &Context<'_>, review: &mut Review) -> Result<(), Refusal> {
    if std::mem::take(&mut review.is_arriving) && has_just_begun(review.at, cx.now.wall) {
        return Err(Refusal::Busy("the payment is still arriving: ask again within a minute"));
    }
    Ok(())
}

fn closed_receipt(cx: &mut Context<'_>, id: Id) -> Receipt {
    let Some(Activity::Received(mut receipt)) = Activity::find(cx, &id.bytes) else {
        unreachable!("a payment's review commits with its receipt");
    };
    receipt.close();
    receipt
}
