//! Invoices in the history, which is the only place where they are kept.

use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};

use super::rows::entry_key;
use crate::address::Address;
use crate::business::{Id, Invoice, InvoiceState, Unpayable};
use crate::history::Activity;
use crate::request::{LONGEST_MEMO, Refusal, check_key};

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

    /// The invoice, if a payment to `to` of exactly `amount` would pay it.
    pub(crate) fn payable(
        cx: &mut Context<'_>,
        to: &Address,
        id: Id,
        amount: Option<Total>,
    ) -> Result<Box<Self>, Unpayable> {
        let invoice =
            Self::find(cx, to.account, id).filter(|it| it.address == *to).ok_or(Unpayable::Unknown)?;
        invoice.check_open()?;
        if amount.is_some() && amount == invoice.due() { Ok(invoice) } else { Err(Unpayable::OtherAmount) }
    }

    pub(crate) fn mark_paid(mut self, cx: &mut Context<'_>, payment: Id) {
        self.receive(cx, payment, self.due().unwrap_or_default());
    }

    /// In the round that credits the account, so that both commit or neither.
    pub(crate) fn receive(&mut self, cx: &mut Context<'_>, payment: Id, amount: Total) {
        (self.received, self.payment) = ((self.received + amount).min(Total::MAX), Some(payment));
        if self.due() == Some(Total::ZERO) {
            self.state = InvoiceState::Paid;
        }
        self.archive(cx);
    }

    /// Only money that has arrived buys the row that this writes.
    pub(crate) fn complete(mut self: Box<Self>, cx: &mut Context<'_>) -> Result<Box<Self>, Refusal> {
        let cause = match self.state {
            InvoiceState::Paid | InvoiceState::Closed => return Ok(self),
            InvoiceState::Open if self.received > Total::ZERO => {
                self.state = if self.amount.is_none() { InvoiceState::Paid } else { InvoiceState::Closed };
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

fn key_of(account: Name, id: Id) -> EntryKey {
    entry_key("invoice", account, &id.to_string())
}
