//! Stops payments before their time: one at its owner's word, or all of a frozen or closed account's.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};
use tallow_wire::WallTime;

use crate::business::RemittanceState;
use crate::containers::timers::DUE_PER_ROUND;
use crate::payments::host::Host;
use crate::payments::{Payments, TryKey};
use crate::types::cause::Stock;
use crate::types::failure::Failure;
use crate::types::history::{Activity, News, PaymentOutcome, PaymentState};
use crate::types::request::{Mode, PendingCursor, Refusal, Reply, Ticket};

impl Payments {
    /// Nothing more is sent, and the caller waits for the end as a repeat of the payment would. A bundle that has
    /// already left may still arrive, so only the payment's state says whether it was stopped in time.
    pub(crate) fn cancel(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        (account, key): (Name, &str),
        keeps_cover: bool,
        wait: Duration,
    ) -> Result<(), Refusal> {
        let Reply::Payment(mut payment) = self.find(cx, account, key)? else {
            unreachable!("it finds payments")
        };
        let is_in_pieces = payment.order.mode == Mode::Atomic && payment.state != PaymentState::Complete;
        let entry = payment.order.entry_key();
        self.check_cancel_at_home(cx, entry)?;
        self.note_cancel(cx, host, entry, (payment.may_await_payee(), keeps_cover));
        let may_have_arrived = matches!(payment.state, PaymentState::Complete | PaymentState::Abandoned);
        if may_have_arrived && payment.order.payee.is_some() && !self.sending.contains_key(&entry) {
            payment.cancelled |= self.cancel_ended(cx, entry);
            return self.ask_status(cx, host, ticket, payment, true);
        }
        if payment.sent > Total::ZERO && !payment.cancelled && !is_in_pieces && !payment.goes_back() {
            return Err(Refusal::Invalid(
                "money has already arrived, so it is too late to cancel: ask the receiver for a refund"
                    .into(),
            ));
        }
        if let Some(sending) =
            self.sending.get_mut(&entry).filter(|it| keeps_cover && !it.progress.is_granted)
        {
            (sending.progress.is_granted, sending.progress.payment.covered) =
                (true, sending.progress.cover.is_some());
            sending.record(cx);
        }
        if let Some(sending) = self.sending.get_mut(&entry).filter(|_| !payment.cancelled) {
            // One that had already given up would have come back anyway.
            sending.progress.payment.covered &= keeps_cover || sending.is_closing(cx.now.time);
            (sending.progress.payment.cancelled, sending.progress.payment.failure) =
                (true, Some(Failure::cancelled()));
            sending.give_up(cx.now.time);
            sending.record(cx);
            TryKey::of(key).stop_row(cx, account);
            self.wake(cx.now.time, entry);
        }
        self.cancel_ended(cx, entry);
        self.pay(cx, host, ticket, payment.order.into(), None, wait)
    }

    /// Marks one that has failed or goes back for another reason, so that no try follows it. Returns whether it did.
    /// So too one that may wait at its receiver, since it may come back before the receiver answers.
    pub(crate) fn cancel_ended(&self, cx: &mut Context<'_>, key: EntryKey) -> bool {
        let Some(Activity::Sent(mut payment)) = Activity::find(cx, &key) else { return false };
        let shown = self.with_return(&key, payment.clone());
        let is_unpaid = (shown.outcome() == PaymentOutcome::Nothing || shown.goes_back())
            && !(payment.is_superseded() || payment.is_paid_otherwise());
        if !(is_unpaid || shown.may_await_payee()) || self.sending.contains_key(&key) {
            return false;
        }
        TryKey::of(&payment.order.key).stop_row(cx, payment.order.account);
        if payment.cancelled || payment.said() == Some(RemittanceState::Cancelled) {
            return false;
        }
        if payment.was_cut_short() {
            payment.failure = Some(Failure::cancelled());
        }
        (payment.cancelled, payment.news) = (true, News::Cancelled);
        Activity::Sent(payment).archive(cx, key);
        true
    }

    /// They send nothing further, even if the account may pay again before they have ended. A round stops only so many,
    /// and the account's state holds back the rest, so [`Payments::finish_stopping`] must come before that changes.
    pub(crate) fn stop_all(&mut self, cx: &mut Context<'_>, account: Name, cause: Stock) {
        self.stopping.insert(account, (PendingCursor(account, WallTime(0), EntryKey::default()), cause));
        self.stop_some(cx);
    }

    pub(super) fn stop_some(&mut self, cx: &mut Context<'_>) {
        while self.stopped_in_round < DUE_PER_ROUND
            && let Some(&account) = self.stopping.keys().next()
        {
            self.stopped_in_round += usize::from(self.stop_next(cx, account));
        }
    }

    pub(crate) fn finish_stopping(&mut self, cx: &mut Context<'_>, account: Name) {
        while self.stop_next(cx, account) {}
    }

    /// The frozen and closed accounts that have payments, and why. The last run may not have stopped them all.
    pub(crate) fn barred_accounts(&self, host: &Host<'_>) -> BTreeMap<Name, Stock> {
        let accounts = self.sending.values().map(|sending| sending.progress.payment.order.account);
        accounts.filter_map(|account| Some((account, host.parts.obstacle_to_paying(account)?))).collect()
    }

    /// Returns whether there was one.
    fn stop_next(&mut self, cx: &mut Context<'_>, account: Name) -> bool {
        let Some((last, cause)) = self.stopping.remove(&account) else { return false };
        self.listed.sort(|_| true);
        let next = self.listed.sorted().range((Excluded(last), Unbounded)).next();
        let Some(&place) = next.filter(|place| place.0 == account) else { return false };
        self.stopping.insert(account, (place, cause));
        let sending = self.sending.get_mut(&place.2).expect("it is listed");
        if !sending.is_closing(cx.now.time) && !sending.progress.is_made_again() {
            sending.set_back(cx.now.time, None, &cause.into());
            sending.progress.is_stopped = true;
            sending.record(cx);
        }
        self.wake(cx.now.time, place.2);
        true
    }
}
