//! Answers [`Remit`] requests. What an account is to pay out is a review, so one record of that decides each step.

use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_oversight::Caller;

use super::Node;
use super::operator::taker_name;
use super::screening::{check_amount, stop_arrivals};
use crate::business::{
    Disbursement, Id, Remit, RemittanceState, Review, ReviewState, SignedStatus, WayBack, check_name,
};
use crate::store::Needs;
use crate::types::history::Receipt;
use crate::types::request::{LONGEST_MEMO, Refusal, Reply, Ticket, check_key};

const AWAITS_FINISH: Refusal =
    Refusal::Busy("the node has been restored: this waits for `tallow restore --finish`");
const MAY_BE_DECIDED: Refusal =
    Refusal::Busy("the node's books may be old, and later ones may have decided on it");

impl Node {
    /// `None` if it will be answered later.
    pub(super) fn on_remit(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        (caller, account): (Option<Caller>, Name),
        request: Remit,
    ) -> Result<Option<Reply>, Refusal> {
        let shown = |review: Review| Some(Reply::Review(review.into()));
        match request {
            Remit::SetHolder(holder) => {
                self.account_view(cx, account)?;
                holder.iter().try_for_each(|name| check_name(name)).map_err(Refusal::Invalid)?;
                self.count_policy_change(cx, account);
                self.accounts.policies.amend(cx, account, |policy| policy.holder = holder);
                Ok(Some(Reply::Done))
            }
            Remit::SetPaysOut(pays_out) => {
                self.account(account)?;
                self.count_policy_change(cx, account);
                self.accounts.policies.amend(cx, account, |policy| policy.pays_out = pays_out);
                Ok(Some(Reply::Done))
            }
            Remit::Check { from, to, payee } => self.with_payments(|payments, host| {
                payments.check(cx, host, (ticket, account), (from, to), payee).map(|()| None)
            }),
            Remit::Quote(order, payee) => self
                .with_payments(|payments, host| payments.check_and_quote(cx, host, ticket, order, payee))
                .map(|()| None),
            Remit::Refresh(key) => {
                let Reply::Payment(payment) = self.payments.find(cx, account, &key)? else {
                    unreachable!("it finds payments")
                };
                self.with_payments(|payments, host| payments.ask_status(cx, host, ticket, payment, false))
                    .map(|()| None)
            }
            Remit::OpenChecks(wait) => self.with_payments(|payments, host| {
                payments.checks.listen(cx.now.time, host, (ticket, account), wait)
            }),
            Remit::AnswerCheck(id, finding) => {
                self.payments.checks.answer(cx.now.time, account, id, finding).map(|()| Some(Reply::Done))
            }
            Remit::List { after, limit } => {
                Ok(Some(Reply::Reviews(self.accounts.reviews.page_to_pay_out(account, after, limit))))
            }
            Remit::Take { id, key, amount } => {
                let answer = self.take(cx, (account, id), (caller, key.clone()), amount).map(shown);
                self.note_if_repeat(cx, ticket, (account, id), Some(key), answer)
            }
            Remit::PaidOut { id, reference } => {
                let answer = self.note_paid_out(cx, (account, id), reference).map(shown);
                self.note_if_repeat(cx, ticket, (account, id), None, answer)
            }
            Remit::Return { id, reason, way, seen, wait } => {
                let answer = self.give_back(cx, ticket, (account, id), (reason, seen), way, wait);
                self.await_disk_if_noted(cx, ticket, answer, false)
            }
        }
    }

    /// For a take under `key`, or else a paid-out. One that is refused may repeat a lost one, so it is kept.
    fn note_if_repeat(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        (account, id): (Name, Id),
        key: Option<String>,
        answer: Result<Option<Reply>, Refusal>,
    ) -> Result<Option<Reply>, Refusal> {
        let may_be_repeat = match &answer {
            Err(Refusal::NotFound(_)) => self.payments.may_yet_be_made_again(),
            Err(refusal) if *refusal == under_review() => {
                self.payments.may_have_lost_steps(cx, (account, id))
            }
            Err(refusal) => *refusal == AWAITS_FINISH && self.payments.restore.has_taker(id.bytes),
            Ok(_) => false,
        };
        let is_noted = may_be_repeat
            && self.with_payments(|payments, host| payments.note_claim(cx, host, (account, id), key))?;
        self.await_disk_if_noted(cx, ticket, answer, is_noted)
    }

    fn await_disk_if_noted(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        answer: Result<Option<Reply>, Refusal>,
        is_noted: bool,
    ) -> Result<Option<Reply>, Refusal> {
        match answer {
            Err(refusal) if (is_noted || refusal == AWAITS_FINISH) && ticket != Ticket::APPROVED => {
                self.gate.reply(cx, ticket, Err(refusal));
                Ok(None)
            }
            answer => answer,
        }
    }

    fn take(
        &mut self,
        cx: &mut Context<'_>,
        (account, id): (Name, Id),
        (caller, key): (Option<Caller>, String),
        amount: Option<Total>,
    ) -> Result<Review, Refusal> {
        check_key(&key)?;
        check_amount(cx, account, id, amount)?;
        let (mut review, mut payout) = find(cx, account, id)?;
        let may_have_it = matches!(payout.state, RemittanceState::Waiting | RemittanceState::Taken)
            && payout.key.as_ref().is_none_or(|first| *first == key);
        if may_have_it && self.may_repeat_lost_local(cx, id) {
            self.payments.restore.expect_takers(cx, id.bytes);
        }
        let is_noted = may_have_it && self.payments.restore.note_taker(cx, id.bytes, &key);
        let is_asked_back = self.payments.restore.is_asked_back(id.bytes);
        match payout.state {
            // It may repeat a lost one. That is known only once all have had their chance to.
            _ if is_noted && (payout.key.is_none() || is_asked_back) => return Err(AWAITS_FINISH),
            RemittanceState::Taken if payout.key.as_ref() == Some(&key) => {
                return if is_asked_back { Err(MAY_BE_DECIDED) } else { Ok(review) };
            }
            RemittanceState::Waiting if may_have_it => {}
            RemittanceState::Waiting => {
                return Err(Refusal::Invalid(
                    "a restore may have lost its taking under another key: use that, or have the operator release it".into(),
                ));
            }
            RemittanceState::Taken => {
                return Err(Refusal::Invalid("it has been taken under another key".into()));
            }
            state => return Err(too_late(state)),
        }
        self.account(account)?;
        self.check_may_decide(account, id)?;
        if review.short && amount.is_none() {
            return Err(Refusal::Invalid(
                "only a part of the payment has come: to take that, name its amount".into(),
            ));
        }
        stop_arrivals(cx, &mut review)?;
        payout.advance(RemittanceState::Taken, String::new(), cx.now.wall);
        review.payout =
            Some(Disbursement { key: Some(key), taken_by: Some(taker_name(caller)), ..payout }.into());
        self.accounts.reviews.amend(cx, &review);
        Ok(review)
    }

    fn note_paid_out(
        &mut self,
        cx: &mut Context<'_>,
        (account, id): (Name, Id),
        reference: String,
    ) -> Result<Review, Refusal> {
        check_note("reference", &reference)?;
        let (mut review, mut payout) = find(cx, account, id)?;
        match payout.state {
            RemittanceState::PaidOut if payout.note == reference => return Ok(review),
            // A restore may have lost its taking.
            RemittanceState::Waiting if !self.payments.restore.is_restoring() => {
                return Err(Refusal::Invalid("take it first: until then its sender can cancel it".into()));
            }
            RemittanceState::Waiting | RemittanceState::Taken => {
                stop_arrivals(cx, &mut review)?;
                payout.advance(RemittanceState::PaidOut, reference, cx.now.wall);
            }
            state => return Err(too_late(state)),
        }
        self.credit_review(cx, Review { payout: Some(payout.into()), ..review })
    }

    fn give_back(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        (account, id): (Name, Id),
        (reason, seen): (String, Option<RemittanceState>),
        way: WayBack,
        wait: Duration,
    ) -> Result<Option<Reply>, Refusal> {
        check_note("reason", &reason)?;
        let review = Review::find(cx, account, id)?;
        let mut payout = review.payout.as_deref().cloned().ok_or_else(under_review)?;
        let is_taken = payout.may_be_taken();
        // Only the operator's staff can ask this of one that is under review.
        let overrides = seen == Some(RemittanceState::Taken) && (is_taken || payout.state.goes_back());
        if payout.screened && !overrides {
            if way.to.is_none() {
                self.payments.note_wish_to_return(cx, (account, id), (RemittanceState::Returned, reason));
            }
            return Err(under_review());
        }
        match payout.state {
            RemittanceState::PaidOut => return Err(too_late(payout.state)),
            state if state.goes_back() => {}
            _ if seen.is_some_and(|seen| seen != RemittanceState::Taken) && is_taken => {
                return Err(Refusal::Invalid(
                    "it has been taken, and its payee may have the money: ask whoever took it, and only then return it as taken".into(),
                ));
            }
            _ if way.to.is_none() && self.may_repeat_lost_local(cx, id) => {
                self.accounts.policies.check_not_frozen(account)?;
                let decision = (RemittanceState::Returned, reason);
                self.payments.note_wish_to_return(cx, (account, id), decision.clone());
                self.payments.restore.ask_back(cx, id.bytes, decision);
                return Err(AWAITS_FINISH);
            }
            _ => payout.advance(RemittanceState::Returned, reason, cx.now.wall),
        }
        self.check_may_decide(account, id)?;
        self.send_review_back(cx, ticket, Review { payout: Some(payout.into()), ..review }, way, wait)
    }

    /// Whether it returns as taken what is under review. That is a decision of the operator's.
    pub(super) fn overrides_review(cx: &mut Context<'_>, account: Name, request: &Remit) -> bool {
        matches!(request, Remit::Return { id, seen: Some(RemittanceState::Taken), .. }
            if Review::find(cx, account, *id).is_ok_and(|it| it.payout.is_some_and(|it| it.screened)))
    }

    /// Whether a request about it may repeat one that was lost with its sender's books, even if the backup lacked it.
    fn may_repeat_lost_local(&self, cx: &mut Context<'_>, id: Id) -> bool {
        self.payments.restore.is_restoring()
            && Receipt::of_any_account(cx, id).is_some_and(|it| it.is_from(self.id))
    }

    /// A return goes again under the keys of the lost one, so it arrives only once.
    pub(super) fn repeat_lost_decisions(&mut self, cx: &mut Context<'_>) {
        while let Some(SignedStatus { to, id, state, note, at, .. }) =
            self.payments.status_outbox.recovered.pop()
        {
            let Ok(mut review @ Review { state: ReviewState::Held, .. }) = Review::find(cx, to.account, id)
            else {
                continue;
            };
            if let Some(payout) = review.payout.as_mut().filter(|it| it.state.number() < state.number()) {
                payout.advance(state, note, at);
                payout.screened &= state == RemittanceState::Returned;
            }
            if state.goes_back() {
                self.with_payments(|payments, host| payments.return_to_origin(cx, host, &review));
            } else if state.is_decided() {
                // A release that is refused is tried again at the sender's next answer.
                _ = self.credit_review(cx, review);
            } else {
                self.accounts.reviews.amend(cx, &review);
            }
        }
    }

    /// What the finish has left to the operator stays where it is.
    pub(super) fn return_what_was_asked_back(&mut self, cx: &mut Context<'_>) {
        while !self.payments.may_have_old_books()
            && let Some(id) = self.payments.restore.next_asked_back()
            && !Needs::awaits_receipt(cx, id)
        {
            let ((state, note), id) = (self.payments.restore.take_asked_back(cx, id), Id { bytes: id });
            let account = Receipt::of_any_account(cx, id).expect("a review has its receipt").account;
            if let Ok((review, mut payout)) = find(cx, account, id)
                && review.state == ReviewState::Held
            {
                payout.advance(state, note, cx.now.wall);
                let review = Review { payout: Some(payout.into()), ..review };
                self.with_payments(|payments, host| payments.return_to_origin(cx, host, &review));
            }
        }
    }

    /// Before anybody's request lets a review leave `held`.
    pub(super) fn check_is_latest(&self, id: Id) -> Result<(), Refusal> {
        if self.payments.status_outbox.may_be_old(id) {
            return Err(Refusal::Busy(
                "a restore may have lost a decision on it: its sender's node has yet to say",
            ));
        }
        Ok(())
    }

    fn check_may_decide(&self, account: Name, id: Id) -> Result<(), Refusal> {
        self.check_is_latest(id)?;
        if self.payments.restore.is_restoring() {
            return Err(AWAITS_FINISH);
        }
        if self.payments.may_have_old_books() || self.payments.restore.is_asked_back(id.bytes) {
            return Err(MAY_BE_DECIDED);
        }
        self.accounts.policies.check_not_frozen(account)
    }
}

impl Disbursement {
    /// One that waits has a key if a restore may have lost its taking.
    pub(super) fn may_be_taken(&self) -> bool {
        self.state == RemittanceState::Taken || self.key.is_some()
    }
}

fn find(cx: &mut Context<'_>, account: Name, id: Id) -> Result<(Review, Disbursement), Refusal> {
    let review = Review::find(cx, account, id)?;
    match review.payout.as_deref().cloned() {
        Some(payout) if !payout.screened => Ok((review, payout)),
        _ => Err(under_review()),
    }
}

pub(super) fn under_review() -> Refusal {
    Refusal::Invalid(
        "it is held for screening, or after a restore, so the node's operator decides on it".into(),
    )
}

fn too_late(state: RemittanceState) -> Refusal {
    Refusal::Invalid(format!("it has already been {}", state.as_str().replace('_', " ")))
}

fn check_note(what: &str, text: &str) -> Result<(), Refusal> {
    if text.is_empty() || text.len() > LONGEST_MEMO {
        return Err(Refusal::Invalid(format!("the {what} has 1 to {LONGEST_MEMO} bytes")));
    }
    Ok(())
}
