//! Sends a receipt back to its payer, at most once.

use std::time::Duration;

use tallow_journal::Context;
use tallow_money::Name;

use super::Payments;
use super::host::Host;
use crate::business::Id;
use crate::history::{PaymentState, Receipt};
use crate::request::{Order, Refusal, Reply, Ticket};

const MAX_TRIES: u32 = 100;

impl Payments {
    /// A refund is a whole payment whose key follows from the receipt. The next key is used only when the last has
    /// failed, which is final, so no two can both arrive.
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
        let mut has_failed = |key: &str| matches!(self.find(cx, account, key), Ok(Reply::Payment(it)) if it.state == PaymentState::Failed);
        let key = (1..=MAX_TRIES).map(|number| format!("refund:{id}:{number}")).find(|key| !has_failed(key));
        let key =
            key.ok_or_else(|| invalid("the refund has failed too often: pay the return address yourself"))?;
        let order = Order::new(account, key, receipt.method, *to, receipt.delivered);
        self.pay(cx, host, ticket, Order { memo: format!("refund of {id}"), ..order }.into(), None, wait)
    }
}
