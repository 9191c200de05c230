//! Sends a receipt back to its payer, at most once: its owner's refund, or the operator's return of what was screened.

use std::time::Duration;

use tallow_journal::Context;
use tallow_money::Name;

use super::Payments;
use super::host::Host;
use crate::address::Address;
use crate::business::{Id, Review, ReviewState};
use crate::history::{OWN_ACCOUNT, Payment, PaymentState, Receipt, own_account};
use crate::order::Mode;
use crate::request::{Order, Refusal, Reply, Ticket};

const MAX_TRIES: u32 = 100;

impl Payments {
    /// A refund is a whole payment whose key follows from the receipt.
    pub(crate) fn refund(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        (account, id): (Name, Id),
        wait: Duration,
    ) -> Result<(), Refusal> {
        let invalid = |cause: &str| Refusal::Invalid(cause.into());
        let receipt = Receipt::find(cx, account, id)?;
        let to = receipt.return_address.ok_or_else(|| invalid("the payer gave no return address"))?;
        if !receipt.closed {
            return Err(invalid("the payment is still arriving"));
        }
        let (key, _) = self.latest_try(cx, account, &format!("refund:{id}"))?;
        let order = Order::new(account, key, receipt.method, *to, receipt.delivered - receipt.withheld);
        self.pay(cx, host, ticket, Order { memo: format!("refund of {id}"), ..order }.into(), None, wait)
    }

    /// Pays what a review is returning, from the node's own account. It goes in pieces if it must, since it may
    /// have come so. A later try pays what the earlier ones left.
    pub(crate) fn send_back(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        &Review { id, account, method, amount, .. }: &Review,
        to: Address,
        wait: Duration,
    ) -> Result<(), Refusal> {
        let (key, last) = self.latest_try(cx, own_account(), &format!("return:{account}:{id}"))?;
        let left = last.as_ref().map_or(amount, |last| last.order.amount - last.sent);
        let order = match last {
            Some(last) if last.order.key == key => last.order,
            _ => Order {
                memo: format!("return of {id}"),
                mode: Mode::Auto,
                ..Order::new(own_account(), key, method, to, left)
            },
        };
        self.pay(cx, host, ticket, order.into(), None, wait)
    }

    /// The key to use of a series, and the last payment that the series has had. The next key is used only when the
    /// last has ended short, which is final, so nothing is sent twice.
    fn latest_try(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        series: &str,
    ) -> Result<(String, Option<Box<Payment>>), Refusal> {
        let mut last = None;
        for key in (1..=MAX_TRIES).map(|number| format!("{series}:{number}")) {
            match self.find(cx, account, &key) {
                Ok(Reply::Payment(it))
                    if matches!(it.state, PaymentState::Failed | PaymentState::Partial) =>
                {
                    last = Some(it)
                }
                Ok(Reply::Payment(it)) => return Ok((key, Some(it))),
                _ => return Ok((key, last)),
            }
        }
        Err(Refusal::Invalid("it has failed too often: pay the return address yourself".into()))
    }
}

impl Host<'_> {
    /// Closes the review, if this payment has completed its return.
    pub(super) fn note_return(&mut self, cx: &mut Context<'_>, Payment { order, .. }: &Payment) {
        if order.account.as_str() != OWN_ACCOUNT {
            return;
        }
        let mut parts = order.key.split(':').skip(1);
        let named = parts
            .next()
            .and_then(|account| account.parse().ok())
            .zip(parts.next().and_then(|id| id.parse().ok()));
        let Some(review) = named.and_then(|(account, id)| Review::find(cx, account, id).ok()) else { return };
        let return_address = order.to.address().copied().map(Box::new);
        self.parts
            .accounts
            .reviews
            .write(cx, &Review { state: ReviewState::Returned, return_address, ..review });
    }
}
