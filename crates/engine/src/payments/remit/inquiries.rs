//! A customer's questions to a receiver: a check, a status, or a cancellation. Each is asked until it is answered, or its
//! few seconds are up. None survives a restart.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use tallow_journal::Context;
use tallow_money::{Method, Name};
use tallow_wire::Time;

use crate::business::{Check, CheckResult, FirmOrder, PayeeDetails, check_name};
use crate::containers::timers::{DUE_PER_ROUND, Timers};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Answer, Asker, Note};
use crate::payments::send::orders::KIND;
use crate::store::entry_key;
use crate::types::address::Address;
use crate::types::history::{Activity, Payment, PaymentState};
use crate::types::origin::Recall;
use crate::types::request::{Output, Refusal, Reply, Request, Ticket};

/// An account holds no more of these places than it leaves free.
const MAX_OPEN: usize = 16_384;
const PATIENCE: Duration = Duration::from_secs(3);
/// A note that has had no answer for this long is sent again.
const SILENCE: Duration = Duration::from_secs(1);
/// After a note that was lost or put off. It grows with each.
const PAUSE: Duration = Duration::from_millis(25);
const FOUND_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(in crate::payments) struct Inquiries {
    open: BTreeMap<Ticket, Inquiry>,
    by_account: BTreeMap<Name, usize>,
    timers: Timers<Ticket>,
    found: Found,
    /// Those that have ended, and whose payments must be fetched from the store for the answer.
    unread: Vec<(Ticket, Request)>,
}

/// The accounts whose nodes have just said that they exist. A run of quotes for one need not each ask.
#[derive(Debug, Default)]
struct Found {
    addresses: HashSet<Address>,
    until: Time,
}

impl Found {
    fn at(&mut self, now: Time) -> &mut HashSet<Address> {
        if now >= self.until {
            *self = Self { addresses: HashSet::new(), until: now + FOUND_FOR };
        }
        &mut self.addresses
    }
}

#[derive(Debug)]
struct Inquiry {
    account: Name,
    ends: (Method, Address),
    note: Note,
    /// Of the payment that it is about, unless it is a check.
    key: Option<String>,
    /// It follows a check.
    quote: Option<Box<FirmOrder>>,
    until: Time,
    tries: u32,
    has_reminded: bool,
    due: Option<Time>,
}

impl Inquiries {
    pub fn deadline(&self) -> Option<Time> {
        self.timers.next()
    }
}

impl Inquiry {
    fn new(now: Time, account: Name, ends: (Method, Address), note: Note) -> Self {
        Self {
            account,
            ends,
            note,
            key: None,
            quote: None,
            until: now + PATIENCE,
            tries: 0,
            has_reminded: false,
            due: None,
        }
    }

    fn check(
        now: Time,
        account: Name,
        ends: (Method, Address),
        payee: Option<PayeeDetails>,
    ) -> Result<Self, Refusal> {
        payee.iter().try_for_each(|payee| payee.check()).map_err(Refusal::Invalid)?;
        Ok(Self::new(now, account, ends, Note::Check(payee)))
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
    ) -> Result<(), Refusal> {
        self.begin_inquiry(cx, host, ticket, Inquiry::check(cx.now.time, account, (from, to), payee)?)
    }

    /// The quote is made in the round that brings the check's answer.
    pub(crate) fn check_and_quote(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        order: Box<FirmOrder>,
        payee: Option<PayeeDetails>,
    ) -> Result<(), Refusal> {
        let check = Inquiry::check(cx.now.time, order.account, (order.from, order.to), payee)?;
        self.begin_inquiry(cx, host, ticket, Inquiry { quote: Some(order), ..check })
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
        if order.to.address().is_none() || order.payee.is_none() {
            return Err(Refusal::Invalid("only a payment that names a payee has a status".into()));
        }
        let Some((to, recall)) = self.recall_of(host, &payment).filter(|_| payment.awaits_status()) else {
            host.parts.gate.reply(cx, ticket, Ok(Reply::Payment(payment)));
            return Ok(());
        };
        let inquiry =
            Inquiry::new(cx.now.time, order.account, (order.from, to), Note::Status { recall, cancels });
        self.begin_inquiry(cx, host, ticket, Inquiry { key: Some(payment.order.key), ..inquiry })
    }

    /// Where and how to ask about a payment.
    pub(in crate::payments) fn recall_of(
        &mut self,
        host: &mut Host<'_>,
        payment: &Payment,
    ) -> Option<(Address, Recall)> {
        let (id, to) = (payment.id?, *payment.order.to.address()?);
        let receiver =
            self.secrets.receiver(to.node, || Some(host.parts.routes.node(to.node)?.exchange_key))?;
        Some((to, Recall { id, ticket: self.seals.pad(id, &receiver, payment.order.entry_key()) }))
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

    pub(in crate::payments) fn repeat_inquiries(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        for _ in 0..DUE_PER_ROUND {
            let Some(ticket) = self.inquiries.timers.pop_due(cx.now.time) else { break };
            self.inquire(cx, host, ticket);
        }
    }

    fn inquire(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, ticket: Ticket) {
        let (now, Inquiries { open, timers, found, .. }) = (cx.now.time, &mut self.inquiries);
        let inquiry = open.get_mut(&ticket).expect("an inquiry that ends cancels its timer");
        // Every quote asks whether the account exists, and must not wait long for a receiver that is down.
        let (from, to) = inquiry.ends;
        let is_spent = match inquiry.note {
            Note::Check(None) if inquiry.tries > 0 || found.at(now).contains(&to) => true,
            Note::Check(_) => host.knows_remittances(to.node) == Some(false),
            _ => false,
        };
        if now >= inquiry.until || is_spent || host.parts.is_draining {
            return self.end_inquiry(cx, host, ticket, Check::default());
        }
        inquiry.tries += 1;
        timers.reset(&mut inquiry.due, Some(inquiry.until.min(now + SILENCE)), ticket);
        let note = inquiry.note.clone();
        if !self.send_note(cx, host, from, &to, note, Asker::Inquiry(ticket)) {
            self.hear_inquiry(cx, host, ticket, None);
        }
    }

    pub(in crate::payments) fn hear_inquiry(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        answer: Option<Answer>,
    ) {
        let Inquiries { open, timers, found, .. } = &mut self.inquiries;
        let Some(inquiry) = open.get_mut(&ticket) else { return };
        match (answer, &inquiry.key) {
            (Some(Answer::Check(check, decimals)), None) => {
                found.at(cx.now.time).extend((!check.no_account).then_some(inquiry.ends.1));
                decimals.into_iter().for_each(|it| self.remittances.note_decimals(&inquiry.ends.1, it));
                self.end_inquiry(cx, host, ticket, within_limits(check));
            }
            (Some(Answer::Status(status)), Some(key)) if !is_in_store(cx, inquiry.account, key) => {
                let key = entry_key(KIND, inquiry.account, key);
                if let Some(Activity::Sent(payment)) = Activity::find(cx, &key) {
                    self.record_status(cx, host, (key, payment), *status);
                }
                self.end_inquiry(cx, host, ticket, Check::default());
            }
            (answer, key) => {
                let next = inquiry.until.min(cx.now.time + PAUSE * inquiry.tries);
                timers.reset(&mut inquiry.due, Some(next), ticket);
                if let (Some(Answer::Unknown), Some(key)) = (answer, key)
                    && !std::mem::replace(&mut inquiry.has_reminded, true)
                {
                    let key = entry_key(KIND, inquiry.account, key);
                    self.remind(cx, host, key, None);
                }
            }
        }
    }

    pub(crate) fn next_unread(&mut self) -> Option<(Ticket, Request)> {
        self.inquiries.unread.pop()
    }

    fn end_inquiry(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, ticket: Ticket, check: Check) {
        let Inquiries { open, by_account, timers, .. } = &mut self.inquiries;
        let Inquiry { account, note, key, quote, mut due, .. } = open.remove(&ticket).expect("it is open");
        timers.reset(&mut due, None, ticket);
        if let Some(count @ 2..) = by_account.remove(&account) {
            by_account.insert(account, count - 1);
        }
        match (key, quote) {
            (Some(key), _) if is_in_store(cx, account, &key) => {
                self.inquiries.unread.push((ticket, Request::Payment { account, key }))
            }
            (Some(key), _) => {
                if matches!(note, Note::Status { cancels: true, .. }) {
                    self.cancel_ended(cx, entry_key(KIND, account, &key));
                }
                let reply = self.find(cx, account, &key);
                host.parts.gate.reply(cx, ticket, reply);
            }
            (_, None) => host.parts.gate.pass(Output::Reply(ticket, Ok(Reply::Check(check)))),
            (_, Some(order)) => {
                let has_payee = matches!(note, Note::Check(Some(_)));
                // A quote that is open reserves money, whatever its receiver says now.
                let check = match self.firm_quote(account, &order.key) {
                    Ok(_) => Ok(has_payee.then_some(check)),
                    Err(_) => check.for_quote(has_payee),
                };
                let quoted = check.and_then(|check| self.quote_firm(cx, host, ticket, order, check));
                quoted.unwrap_or_else(|refusal| host.parts.gate.reply(cx, ticket, Err(refusal)));
            }
        }
    }
}

/// The payment's rows may have left the disk while its receiver was being asked. They are then sent for.
fn is_in_store(cx: &mut Context<'_>, account: Name, key: &str) -> bool {
    let mut needs = crate::store::Needs::default();
    needs.payment(cx, entry_key(KIND, account, key));
    needs.is_in_store()
}

impl Payment {
    pub(in crate::payments) fn awaits_status(&self) -> bool {
        self.order.payee.is_some()
            && matches!(self.state, PaymentState::Complete | PaymentState::Abandoned)
            && self.status.as_ref().is_none_or(|status| !status.state.is_decided())
    }
}

impl Check {
    /// A quote is refused if its receiver has no such account. Without a payee there is no more to say.
    pub fn for_quote(self, has_payee: bool) -> Result<Option<Self>, Refusal> {
        if self.no_account {
            return Err(Refusal::Unreachable(
                crate::FailureCause::NoSuchAccount,
                "the receiver has no such account".into(),
            ));
        }
        Ok(has_payee.then_some(self))
    }
}

/// The receiver may say anything.
fn within_limits(check: Check) -> Check {
    let name = check.name.filter(|name| check.result == CheckResult::Close && check_name(name).is_ok());
    if check.no_account { Check::NO_ACCOUNT } else { Check { name, ..check } }
}
