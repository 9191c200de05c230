//! A payment's flights that had no answer in time, and what they mean for its account.
//!
//! The account is held for the larger of two sums, and never for both: what the payment may still spend, and all its
//! flights that are neither rejected nor paid for. So only a try beside an overdue flight needs more than the amount.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Total};

use super::second_copies::tell_taken_twice;
use super::sending::Sending;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::types::history::PaymentState;

impl Sending {
    /// What the account must have for the payment, if `more` were in flight too.
    fn need(&self, more: Amount) -> Total {
        let (progress, unsettled) = (&self.progress, self.unsettled.total());
        if unsettled == Total::ZERO {
            return progress.reserved();
        }
        let open: Total = progress.attempts.iter().map(|attempt| attempt.value).sum();
        progress.reserved().max(progress.payment.fee + unsettled + open + more)
    }

    /// The part of that which the switch does not hold.
    pub(in crate::payments) fn own_reserve(&self) -> Total {
        self.need(Amount::ZERO) - self.unsettled.total()
    }

    /// Brings the account's reserve up to date. Call it after any change to what the payment has sent or may send.
    pub(in crate::payments) fn hold(&mut self, host: &mut Host<'_>) {
        self.unsettled = host.switch.claims.of(&self.key);
        let (held, order) = (self.own_reserve(), &self.progress.payment.order);
        if held != self.held {
            let reserved = &mut host.parts.accounts.under_way_mut(order.account, order.from).reserved;
            (*reserved, self.held) = (*reserved + held - self.held, held);
        }
    }

    /// Whether the account can afford a bundle of `value` beside the payment's overdue flights.
    pub(super) fn check_spare(&self, host: &Host<'_>, value: Amount) -> Result<(), Rejection> {
        let (more, order) = (self.need(value) - self.need(Amount::ZERO), &self.progress.payment.order);
        let home = || host.parts.settings.accounts.get(&order.account).filter(|it| it.method == order.from);
        let allowance = || home().map_or(Total::ZERO, |account| account.overdraft + account.retry_allowance);
        // The rest of the node's own account is other people's.
        if more == Total::ZERO
            || self.progress.recall.is_none()
                && more <= host.parts.accounts.available_with(order.account, order.from, allowance())
        {
            return Ok(());
        }
        let cause = "the next hop has yet to answer for an earlier try, and the account has too little for another beside it";
        Err(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, cause))
    }

    /// Marks the payment as abandoned, and gives its account back all that cannot have arrived.
    pub(in crate::payments) fn reserve_only_doubt(&mut self, host: &mut Host<'_>) {
        let in_doubt = self.progress.doubt().max(self.unsettled.overdue);
        (self.progress.payment.state, self.progress.payment.in_doubt) = (PaymentState::Abandoned, in_doubt);
        self.progress.payment.in_doubt = in_doubt.max(self.progress.price_in_doubt());
        self.hold(host);
    }
}

impl Payments {
    /// Tells payments that the next hop has at last answered an overdue flight.
    pub(super) fn absorb_late(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        while let Some((key, fulfill)) = host.switch.claims.next_news() {
            match self.sending.get_mut(&key) {
                Some(sending) => {
                    fulfill.into_iter().for_each(|fulfill| sending.read_late_reply(&fulfill));
                    sending.hold(host);
                    // The relay that seemed to sit on a piece has answered, and its route is the best again.
                    if sending.unsettled.total() == Total::ZERO && sending.stalled_at.take().is_some() {
                        sending.avoid.clear();
                    }
                    self.wake(cx.now.time, key);
                }
                None => {
                    let twice = host.switch.claims.hand_over(cx, host.parts.accounts, key);
                    tell_taken_twice(cx, key, twice);
                }
            }
        }
    }

    /// A late Fulfill proves that its bundle arrived, so the customer pays for it unless it has paid its whole amount.
    /// Only while nothing is in flight. Returns whether there was anything to pay.
    pub(super) fn charge_late(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> bool {
        self.forgive_if_receipt_is_lost(cx, host, sending);
        let progress = &mut sending.progress;
        let value = sending.unsettled.arrived.min(progress.principal().saturating_sub(progress.payment.sent));
        // An exact amount that has arrived does not grow by a second copy, which is charged when the payment ends.
        let is_second = sending.unsettled.is_advanced && progress.remaining() == Total::ZERO;
        if value == Total::ZERO || is_second || (progress.awaits_total() && sending.late_reply.is_none()) {
            return false;
        }
        let until = progress.payment.sent + value;
        progress.reached = progress.reached.max(until);
        if progress.outside.is_some() {
            self.settle_late_packet(cx, host, sending, value);
        } else {
            progress.count_late(value);
            self.charge_until(cx, host, sending, until);
        }
        true
    }

    /// The account pays for what no counted Fulfill has taken. The node keeps that, against what it has lost by it.
    pub(in crate::payments) fn charge_until(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        until: Total,
    ) {
        let payment = &sending.progress.payment;
        let (account, method, amount) =
            (payment.order.account, payment.order.from, until.saturating_sub(payment.sent));
        host.switch.claims.cover(cx, host.parts.accounts, sending.key, amount);
        host.parts.accounts.charge(cx, account, method, amount);
        self.spend(cx, host, sending, until);
        host.parts.books.recover(cx, method, amount);
    }

    /// The payment would end short, but for a flight that the next hop may yet fulfil. Only its answer or the operator
    /// ends the wait that follows.
    pub(super) fn stop_for_overdue(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        let progress = &mut sending.progress;
        // The receiver has said that it took no more.
        progress.reached = progress.reached.min(progress.payment.sent + sending.unsettled.overdue);
        let shown = (progress.payment.state, progress.payment.in_doubt);
        sending.give_up(cx.now.time);
        sending.reserve_only_doubt(host);
        if shown != (PaymentState::Abandoned, sending.progress.payment.in_doubt) {
            self.publish_doubt(cx, host, sending.key, sending);
        }
    }
}
