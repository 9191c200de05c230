//! Invoices in the history, which is the only place where they are kept.

use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};

use super::rows::entry_key;
use crate::business::{Id, Invoice, InvoiceState, Review, ReviewState, Unpayable};
use crate::types::address::Address;
use crate::types::history::Activity;
use crate::types::refusal::{LONGEST_MEMO, Refusal, check_key};

const MAX_LIFETIME: Duration = Duration::from_secs(366 * 86_400);

impl Invoice {
    pub(crate) fn find(cx: &mut Context<'_>, account: Name, id: Id) -> Option<Box<Self>> {
        let Activity::Invoice(mut invoice) = Activity::find(cx, &key_of(account, id))? else { return None };
        invoice.expire_by(cx.now.wall);
        Some(invoice)
    }

    /// Stores it, or gives the one that already has its key.
    pub(crate) fn open(self, cx: &mut Context<'_>) -> Result<Box<Self>, Refusal> {
        check_key(&self.key)?;
        let lifetime = |invoice: &Self| invoice.expires_at.since(invoice.at);
        if let Some(first) = Self::find(cx, self.address.account, self.id) {
            let is_same = (first.address, first.amount, &first.reference, lifetime(&first))
                == (self.address, self.amount, &self.reference, lifetime(&self));
            return if is_same { Ok(first) } else { Err(Refusal::KeyReused(self.key)) };
        }
        let cause = if self.amount == Some(Total::ZERO) {
            "the amount must be above zero".into()
        } else if self.reference.len() > LONGEST_MEMO {
            format!("the reference is over {LONGEST_MEMO} bytes")
        } else if lifetime(&self).is_zero() || lifetime(&self) > MAX_LIFETIME {
            format!("an invoice expires in 1 to {} seconds", MAX_LIFETIME.as_secs())
        } else {
            self.archive(cx);
            return Ok(Box::new(self));
        };
        Err(Refusal::Invalid(cause))
    }

    /// The invoice, if a payment to `to` of exactly `amount` would pay it. One that `was_paid` before a restore came in time.
    pub(crate) fn payable(
        cx: &mut Context<'_>,
        to: &Address,
        id: Id,
        amount: Option<Total>,
        was_paid: bool,
    ) -> Result<Box<Self>, Unpayable> {
        let invoice =
            Self::find(cx, to.account, id).filter(|it| it.address == *to).ok_or(Unpayable::Unknown)?;
        if !(was_paid && invoice.state == InvoiceState::Expired) {
            invoice.check_open()?;
        }
        if amount.is_some() && amount == invoice.due() { Ok(invoice) } else { Err(Unpayable::OtherAmount) }
    }

    pub(crate) fn mark_paid(mut self, cx: &mut Context<'_>, payment: Id, is_withheld: bool) {
        self.receive(cx, payment, self.due().unwrap_or_default(), is_withheld);
    }

    /// In the round that credits the account, so that both commit or neither.
    pub(crate) fn receive(&mut self, cx: &mut Context<'_>, payment: Id, amount: Total, is_withheld: bool) {
        if is_withheld {
            self.withheld = (self.withheld + amount).min(Total::MAX);
        }
        self.received = (self.received + amount).min(Total::MAX);
        // What is withheld may go back, and must not then take the name of a part that stays with it.
        self.payment = self.payment.filter(|_| is_withheld).or(Some(payment));
        if self.due() == Some(Total::ZERO) {
            self.state = self.state_when_whole();
        }
        self.archive(cx);
    }

    /// The credit for a lost `payment` has been reversed.
    pub(crate) fn take_back(mut self, cx: &mut Context<'_>, payment: Id, amount: Total) {
        self.received = self.received.saturating_sub(amount);
        self.payment.take_if(|it| *it == payment);
        self.state = match self.state {
            InvoiceState::Paid | InvoiceState::Processing if self.due() > Some(Total::ZERO) => {
                InvoiceState::Open
            }
            InvoiceState::Closed if self.received == Total::ZERO => InvoiceState::Void,
            state => state,
        };
        self.archive(cx);
    }

    fn state_when_whole(&self) -> InvoiceState {
        if self.withheld > Total::ZERO { InvoiceState::Processing } else { InvoiceState::Paid }
    }

    /// The review has just been released or returned.
    pub(crate) fn end_review(cx: &mut Context<'_>, review: &Review) {
        let Some(mut invoice) = review.invoice.and_then(|id| Self::find(cx, review.account, id)) else {
            return;
        };
        let is_returned = review.state != ReviewState::Released;
        invoice.withheld = invoice.withheld.saturating_sub(review.amount);
        if is_returned {
            invoice.received = invoice.received.saturating_sub(review.amount);
            invoice.payment.take_if(|payment| *payment == review.id);
        } else {
            invoice.payment = Some(review.id);
        }
        if invoice.state == InvoiceState::Processing {
            // One without an amount is processing because its client has ended it.
            invoice.state = match invoice.due() {
                Some(due) if due > Total::ZERO && is_returned => InvoiceState::Open,
                None if invoice.received == Total::ZERO => InvoiceState::Void,
                _ => invoice.state_when_whole(),
            };
        } else if invoice.state == InvoiceState::Closed && invoice.received == Total::ZERO {
            invoice.state = InvoiceState::Void;
        }
        invoice.archive(cx);
    }

    pub(crate) fn void(cx: &mut Context<'_>, account: Name, id: Id) -> Result<Box<Self>, Refusal> {
        let mut invoice = Self::get(cx, account, id)?;
        if matches!(invoice.state, InvoiceState::Paid | InvoiceState::Processing) {
            return Err(Refusal::Invalid("the invoice has been paid: refund that instead".into()));
        }
        let state = if invoice.received > Total::ZERO { InvoiceState::Closed } else { InvoiceState::Void };
        if std::mem::replace(&mut invoice.state, state) != state {
            invoice.archive(cx);
        }
        Ok(invoice)
    }

    pub(crate) fn get(cx: &mut Context<'_>, account: Name, id: Id) -> Result<Box<Self>, Refusal> {
        Self::find(cx, account, id)
            .ok_or_else(|| Refusal::NotFound(format!("account {account} has no invoice with the id {id}")))
    }

    /// Only money that has arrived buys the row that this writes.
    pub(crate) fn complete(mut self: Box<Self>, cx: &mut Context<'_>) -> Result<Box<Self>, Refusal> {
        let cause = match self.state {
            _ if self.is_complete() => return Ok(self),
            InvoiceState::Open if self.received > Total::ZERO => {
                self.completed = true;
                self.state =
                    if self.amount.is_none() { self.state_when_whole() } else { InvoiceState::Closed };
                self.archive(cx);
                return Ok(self);
            }
            InvoiceState::Open => "nothing has arrived: the incoming payment ends when it expires",
            _ => "the incoming payment has already ended",
        };
        Err(Refusal::Invalid(cause.into()))
    }

    pub(crate) fn archive(&self, cx: &mut Context<'_>) {
        Activity::Invoice(Box::new(self.clone())).archive(cx, key_of(self.address.account, self.id));
    }
}

pub(super) fn key_of(account: Name, id: Id) -> EntryKey {
    entry_key("invoice", account, &id.to_string())
}
