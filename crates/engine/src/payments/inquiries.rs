//! A customer's questions to a receiver: a check, a status, or a cancellation. Each is asked until it is answered, or its
//! few seconds are up. None survives a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Method, Name};
use tallow_wire::Time;

use super::Payments;
use super::host::Host;
use super::notes::{Answer, Asker, Note};
use super::orders::KIND;
use crate::address::Address;
use crate::business::{Check, CheckResult, PayeeDetails, check_name};
use crate::history::{Activity, Payment, PaymentState};
use crate::origin::Recall;
use crate::request::{Output, Refusal, Reply, Ticket};
use crate::store::entry_key;
use crate::timers::{DUE_PER_ROUND, Timers};

/// An account holds no more of these places than it leaves free.
const MAX_OPEN: usize = 16_384;
const PATIENCE: Duration = Duration::from_secs(3);
/// A note that has had no answer for this long is sent again.
const SILENCE: Duration = Duration::from_secs(1);
/// After a note that was lost or put off. It grows with each.
const PAUSE: Duration = Duration::from_millis(25);

#[derive(Debug, Default)]
pub(super) struct Inquiries {
    open: BTreeMap<Ticket, Inquiry>,
    by_account: BTreeMap<Name, usize>,
    timers: Timers<Ticket>,
}

#[derive(Debug)]
struct Inquiry {
    account: Name,
    ends: (Method, Address),
    note: Note,
    /// Of the payment that it is about, unless it is a check.
    key: Option<String>,
    until: Time,
    tries: u32,
    due: Option<Time>,
}

impl Inquiries {
    pub fn deadline(&self) -> Option<Time> {
        self.timers.next()
    }
}

impl Inquiry {
    fn new(now: Time, account: Name, ends: (Method, Address), note: Note) -> Self {
        Self { account, ends, note, key: None, until: now + PATIENCE, tries: 0, due: None }
    }
}

impl Payments {
    pub(crate) fn check(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (ticket, account): (Ticket, Name),
        (from, to): (Method, Address),
        payee: Option<PayeeDetails>,
    ) -> Result<Option<Reply>, Refusal> {
        payee.iter().try_for_each(|payee| payee.check()).map_err(Refusal::Invalid)?;
        if host.knows_remittances(to.node) == Some(false) {
            return Ok(Some(Reply::Check(Check::default())));
        }
        let inquiry = Inquiry::new(cx.now.time, account, (from, to), Note::Check(payee));
        self.begin_inquiry(cx, host, ticket, inquiry).map(|()| None)
    }

    /// The caller gets the payment as it stands once the receiver has answered, or has not in time.
    pub(crate) fn ask_status(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        payment: Box<Payment>,
        cancels: bool,
    ) -> Result<(), Refusal> {
        let order = &payment.order;
        let Some(&to) = order.to.address().filter(|_| order.payee.is_some()) else {
            return Err(Refusal::Invalid("only a payment that names a payee has a status".into()));
        };
        let may_change = matches!(payment.state, PaymentState::Complete | PaymentState::Abandoned)
            && payment.status.as_ref().is_none_or(|status| !status.state.is_decided());
        let announced = || Some(host.parts.routes.node(to.node)?.exchange_key);
        let Some((id, receiver)) =
            payment.id.filter(|_| may_change).zip(self.secrets.receiver(to.node, announced))
        else {
            host.parts.gate.reply(cx, ticket, Ok(Reply::Payment(payment)));
            return Ok(());
        };
        let recall = Recall { id, ticket: self.seals.pad(id, &receiver, order.entry_key()) };
        let inquiry =
            Inquiry::new(cx.now.time, order.account, (order.from, to), Note::Status { recall, cancels });
        self.begin_inquiry(cx, host, ticket, Inquiry { key: Some(payment.order.key), ..inquiry })
    }

    fn begin_inquiry(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        inquiry: Inquiry,
    ) -> Result<(), Refusal> {
        let Inquiries { open, by_account, .. } = &mut self.inquiries;
        if by_account.get(&inquiry.account).unwrap_or(&0) + open.len() >= MAX_OPEN {
            return Err(Refusal::Busy("too many checks and questions wait for their receivers"));
        }
        *by_account.entry(inquiry.account).or_default() += 1;
        open.insert(ticket, inquiry);
        self.inquire(cx, host, ticket);
        Ok(())
    }

    pub(super) fn repeat_inquiries(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        for _ in 0..DUE_PER_ROUND {
            let Some(ticket) = self.inquiries.timers.pop_due(cx.now.time) else { break };
            self.inquire(cx, host, ticket);
        }
    }

    fn inquire(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, ticket: Ticket) {
        let (now, Inquiries { open, timers, .. }) = (cx.now.time, &mut self.inquiries);
        let inquiry = open.get_mut(&ticket).expect("an inquiry that ends cancels its timer");
        // Every quote asks whether the account exists, and must not wait long for a receiver that is down.
        let is_spent = inquiry.tries > 0 && matches!(inquiry.note, Note::Check(None));
        if now >= inquiry.until || is_spent || host.parts.is_draining {
            return self.end_inquiry(cx, host, ticket, Check::default());
        }
        inquiry.tries += 1;
        timers.reset(&mut inquiry.due, Some(inquiry.until.min(now + SILENCE)), ticket);
        let ((from, to), note) = (inquiry.ends, inquiry.note.clone());
        if !self.send_note(cx, host, from, &to, note, Asker::Inquiry(ticket)) {
            self.hear_inquiry(cx, host, ticket, None);
        }
    }

    pub(super) fn hear_inquiry(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        answer: Option<Answer>,
    ) {
        let Inquiries { open, timers, .. } = &mut self.inquiries;
        let Some(inquiry) = open.get_mut(&ticket) else { return };
        match (answer, &inquiry.key) {
            (Some(Answer::Check(check, decimals)), None) => {
                decimals.into_iter().for_each(|it| self.remittances.note_decimals(&inquiry.ends.1, it));
                self.end_inquiry(cx, host, ticket, within_limits(check));
            }
            (Some(Answer::Status(status)), Some(key)) => {
                let key = entry_key(KIND, inquiry.account, key);
                if let Some(Activity::Sent(payment)) = Activity::find(cx, &key) {
                    self.record_status(cx, host, (key, payment), *status);
                }
                self.end_inquiry(cx, host, ticket, Check::default());
            }
            _ => {
                let next = inquiry.until.min(cx.now.time + PAUSE * inquiry.tries);
                timers.reset(&mut inquiry.due, Some(next), ticket);
            }
        }
    }

    fn end_inquiry(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, ticket: Ticket, check: Check) {
        let Inquiries { open, by_account, timers } = &mut self.inquiries;
        let Inquiry { account, key, mut due, .. } = open.remove(&ticket).expect("it is open");
        timers.reset(&mut due, None, ticket);
        if let Some(count @ 2..) = by_account.remove(&account) {
            by_account.insert(account, count - 1);
        }
        match key {
            Some(key) => {
                let reply = self.find(cx, account, &key);
                host.parts.gate.reply(cx, ticket, reply);
            }
            None => host.parts.gate.pass(Output::Reply(ticket, Ok(Reply::Check(check)))),
        }
    }
}

/// The receiver may say anything.
fn within_limits(check: Check) -> Check {
    let name = check.name.filter(|name| check.result == CheckResult::Close && check_name(name).is_ok());
    if check.no_account { Check::NO_ACCOUNT } else { Check { name, ..check } }
}
