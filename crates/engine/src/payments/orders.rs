//! A payment as its caller sees it: accepted once for each key, reported on, and ended.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::Name;

use super::sending::{Phase, Sending};
use super::{Progress, StreamDetails};
use crate::history::{Activity, Failure, Payment, PaymentState};
use crate::node::Node;
use crate::request::{Order, Refusal, Reply, Ticket};
use crate::store::Record;
use crate::store::entry_key;

const MOST_PENDING: usize = 262_144;
const MOST_PENDING_PER_ACCOUNT: usize = 65_536;
/// Further callers hear "pending" at once.
const MOST_WAITERS: usize = 16;
const KIND: &str = "sent";

impl Node {
    pub(crate) fn pay(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        order: Order,
        details: Option<StreamDetails>,
        wait: Duration,
    ) -> Result<(), Refusal> {
        order.check()?;
        let (key, until) = (order.entry_key(), cx.now.time + wait);
        if let Some(sending) = self.payments.sending.get_mut(&key) {
            order.check_repeats(&sending.progress.payment.order)?;
            let until = if sending.waiters.len() < MOST_WAITERS { until } else { cx.now.time };
            sending.waiters.push((until, ticket));
            self.payments.waits.set(until, (key, ticket));
            return Ok(());
        }
        if let Some(Activity::Sent(payment)) = Activity::find(cx, &key) {
            order.check_repeats(&payment.order)?;
            self.reply(cx, ticket, Ok(Reply::Payment(payment)));
            return Ok(());
        }

        self.check_new(&order)?;
        let outside = self.outside_of(&order, details)?;
        let mut sending = Box::new(Sending::new(Progress::new(order, outside, cx.now.wall)));
        self.check_load(cx, &sending)?;
        sending.waiters.push((until, ticket));
        self.payments.waits.set(until, (key, ticket));
        self.take_on(cx, &mut sending);
        self.advance(cx, key, sending);
        Ok(())
    }

    fn check_new(&self, order: &Order) -> Result<(), Refusal> {
        self.account(order.account)?;
        let (available, needed) = (self.accounts.available(order.account, order.from), order.amount.total());
        if available < needed {
            return Err(Refusal::Insufficient { method: order.from, available, needed });
        }
        if !has_slot(self.accounts.payments(order.account), self.payments.pending()) {
            return Err(Refusal::Busy("too many payments are pending"));
        }
        if self.draining.is_some() {
            return Err(Refusal::Busy("the node is shutting down"));
        }
        Ok(())
    }

    /// Sets aside what the payment may still spend, and starts its clock.
    fn take_on(&mut self, cx: &Context<'_>, sending: &mut Sending) {
        let Payment { order, at, .. } = &sending.progress.payment;
        let balance = self.accounts.balance(order.account, order.from);
        balance.reserved += sending.progress.remaining();
        balance.payments += 1;
        let timeout = Duration::from_secs(order.timeout_s.into());
        sending.taken_at = cx.now.time;
        sending.give_up_at = cx.now.time + timeout.saturating_sub(cx.now.wall.since(*at));
    }

    /// Carries on with the payments that the journal left unfinished.
    pub(crate) fn resume_payments(&mut self, cx: &Context<'_>) {
        let keys: Vec<_> =
            self.payments.checkpoint().map(|progress| progress.payment.order.entry_key()).collect();
        for key in keys {
            let mut sending = self.payments.sending.remove(&key).expect("just listed");
            self.take_on(cx, &mut sending);
            sending.recover(cx.now.time);
            self.park(key, sending, Some(cx.now.time));
        }
    }

    pub(crate) fn find_payment(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        key: &str,
    ) -> Result<Reply, Refusal> {
        let entry = entry_key(KIND, account, key);
        if let Some(sending) = self.payments.sending.get_mut(&entry) {
            return Ok(sending.report(cx));
        }
        match Activity::find(cx, &entry) {
            Some(Activity::Sent(payment)) => Ok(Reply::Payment(payment)),
            _ => Err(Refusal::NotFound(format!("account {account} has no payment with the key {key:?}"))),
        }
    }

    pub(crate) fn abandon(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        key: &str,
    ) -> Result<Reply, Refusal> {
        let entry = entry_key(KIND, account, key);
        if self
            .payments
            .sending
            .get(&entry)
            .is_some_and(|sending| matches!(sending.phase, Phase::Flying { .. }))
        {
            return Err(Refusal::Busy("the payment has a bundle in flight"));
        }
        if let Some(sending) = self.payments.sending.remove(&entry) {
            self.end(cx, entry, *sending, PaymentState::Abandoned);
        }
        self.find_payment(cx, account, key)
    }

    /// Tells callers who have waited long enough that their payment is still pending.
    pub(super) fn end_waits(&mut self, cx: &mut Context<'_>) {
        while let Some((key, ticket)) = self.payments.waits.pop_due(cx.now.time) {
            let sending = self.payments.sending.get_mut(&key).expect("a payment that ends cancels its waits");
            sending.waiters.retain(|(_, waiter)| *waiter != ticket);
            let reply = sending.report(cx);
            self.reply(cx, ticket, Ok(reply));
        }
    }

    pub(super) fn end(
        &mut self,
        cx: &mut Context<'_>,
        key: EntryKey,
        mut sending: Sending,
        state: PaymentState,
    ) {
        self.payments.retries.reset(&mut sending.retry_at, None, key);
        self.give_up_place(cx.now.time, &mut sending);
        let unspent = sending.progress.remaining();
        let mut payment = Box::new(sending.progress.payment);
        let balance = self.accounts.balance(payment.order.account, payment.order.from);
        balance.reserved -= unspent;
        balance.payments -= 1;

        payment.state = state;
        if state == PaymentState::Complete {
            payment.failure = None;
            self.traffic.payments_complete += 1;
        } else {
            self.traffic.payments_incomplete += 1;
            if state != PaymentState::Abandoned {
                payment.failure.get_or_insert_with(|| Failure {
                    code: Code::R00_TRANSFER_TIMED_OUT.to_string(),
                    message: "the payment's time ran out".into(),
                });
            }
        }
        Record::PaymentEnded(key).append(cx, Urgency::Now);
        Activity::Sent(payment.clone()).archive(cx, key);
        for (until, ticket) in sending.waiters {
            self.payments.waits.cancel(until, (key, ticket));
            self.reply(cx, ticket, Ok(Reply::Payment(payment.clone())));
        }
    }
}

/// A receiver that never answers keeps a payment pending for ever, at no cost to a customer in league with it.
/// So an account holds no more slots than it leaves free.
fn has_slot(own: usize, pending: usize) -> bool {
    own < MOST_PENDING_PER_ACCOUNT.min(MOST_PENDING.saturating_sub(pending))
}

impl Order {
    pub(super) fn entry_key(&self) -> EntryKey {
        entry_key(KIND, self.account, &self.key)
    }

    /// The timeout may differ: it does not change what is paid.
    fn check_repeats(&self, first: &Self) -> Result<(), Refusal> {
        let same = *self == Self { timeout_s: self.timeout_s, ..first.clone() };
        if same { Ok(()) } else { Err(Refusal::KeyReused(self.key.clone())) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_customers_cannot_take_every_slot() {
        let mut pending = 0;
        for _ in 0..8 {
            pending += (0..).take_while(|own| has_slot(*own, pending + own)).count();
        }
        assert!(has_slot(1_000, pending + 1_000) && pending < MOST_PENDING);
    }
}
