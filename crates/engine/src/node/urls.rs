//! Payments to a URL. Only the API can ask one, so it does that last, when nothing else stands in the payment's way.

use std::time::Duration;

use tallow_journal::Context;

use super::Node;
use crate::types::payee::{Bill, StreamDetails};
use crate::types::request::{Minimum, Order, Refusal, Reply, Ticket};

impl Node {
    /// `None` if the payment will answer.
    pub(super) fn pay_url(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        (order, pays_due): (Order, bool),
        details: Option<Box<StreamDetails>>,
        wait: Duration,
    ) -> Result<Option<Reply>, Refusal> {
        // A payment that a restore has lost may be just why its URL would refuse the repeat.
        let may_be_repeat = self.payments.may_repeat_outside(cx, &order);
        let mut details = details.filter(|it| it.is_payable() || may_be_repeat);
        let due = match (self.payments.find(cx, order.account, &order.key), &mut details) {
            (Ok(Reply::Payment(first)), _) => first.order.exact().filter(|_| first.is_for_due),
            (_, Some(details)) => match (details.due(), order.minimum) {
                (Some(due), Minimum::Exact(least) | Minimum::Amount(least)) if least > due => {
                    if !may_be_repeat {
                        return Err(Refusal::Invalid(format!("the incoming payment lacks only {due}")));
                    }
                    **details = StreamDetails::unpayable(details.bill.map(|bill| Bill { due: None, ..bill }));
                    None
                }
                (due, _) => due,
            },
            // A wallet keeps the incoming payment that is opened for it, even if the payment is then refused.
            (_, None) => {
                self.with_payments(|payments, host| payments.check_order(cx, host, order.clone()))?;
                return Ok(Some(Reply::Unresolved(order.into())));
            }
        };
        let order =
            Order { minimum: due.filter(|_| pays_due).map_or(order.minimum, Minimum::Exact), ..order };
        let details = details.map(|details| *details);
        self.with_payments(|payments, host| payments.pay(cx, host, ticket, order.into(), details, wait))?;
        Ok(None)
    }
}
