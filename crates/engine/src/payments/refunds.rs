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
        let amount = receipt.delivered - receipt.withheld;
        let series = Order::new(account, format!("refund:{id}"), receipt.method, *to, amount);
        let order = self.next_try(cx, Order { memo: format!("refund of {id}"), ..series })?;
        self.pay(cx, host, ticket, order.into(), None, wait)
    }

    /// Pays what a review is returning, from the node's own account. It goes in pieces if it must, since it may
    /// have come so.
    pub(crate) fn send_back(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        &Review { id, account, method, amount, .. }: &Review,
        to: Address,
        wait: Duration,
    ) -> Result<(), Refusal> {
        let series = Order::new(own_account(), format!("return:{account}:{id}"), method, to, amount);
        let order =
            self.next_try(cx, Order { memo: format!("return of {id}"), mode: Mode::Auto, ..series })?;
        self.pay(cx, host, ticket, order.into(), None, wait)
    }

    /// The order to pay or repeat, of those whose keys begin with that of `series`. The next key is used only when the
    /// last has ended short, which is final, and only for what that left. So nothing is sent twice.
    fn next_try(&mut self, cx: &mut Context<'_>, series: Order) -> Result<Order, Refusal> {
        let mut amount = series.amount;
        for key in (1..=MAX_TRIES).map(|number| format!("{}:{number}", series.key)) {
            match self.find(cx, series.account, &key) {
                Ok(Reply::Payment(it))
                    if matches!(it.state, PaymentState::Failed | PaymentState::Partial) =>
                {
                    amount = amount.saturating_sub(it.sent)
                }
                Ok(Reply::Payment(it)) => return Ok(it.order),
                _ => return Ok(Order { key, amount, ..series }),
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
