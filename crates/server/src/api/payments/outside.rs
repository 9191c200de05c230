//! Payments to a URL: a payment pointer, a wallet address or an incoming payment.

use std::sync::Arc;
use std::time::Duration;

use tallow_engine::{Minimum, Order, Payment, PaymentState, Request};
use tokio::time::timeout;

use crate::api::auth::Sender;
use crate::api::{Api, ApiError, Cause, NewPayment, ask};
use crate::interledger::open_payments::{Resolved, Wish};

/// How long after the payment's timeout an incoming payment that was opened for it expires.
const EXPIRY_MARGIN: Duration = Duration::from_secs(120);
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn pay(
    api: &Arc<Api>,
    sender: &Sender,
    new: NewPayment,
    wait: Duration,
) -> Result<Payment, ApiError> {
    let pays_due = new.minimum.is_none() && new.slippage_ppm.is_none() && new.deliver.is_none();
    let (named, order) = (new.from, new.into_order(api, sender)?);
    order.check()?;
    let with_due = |due: Option<_>| Order {
        minimum: due.filter(|_| pays_due).map_or(order.minimum, Minimum::Exact),
        ..order.clone()
    };

    // A repeat is answered from the books, even if the receiver's server has gone since.
    let mut first = find(api, &order).await?;
    if first.is_none() {
        let lifetime = Duration::from_secs(order.timeout_s.into()) + EXPIRY_MARGIN;
        let (payer, wish) =
            (api.payer(order.account), Wish { amount: order.exact(), memo: &order.memo, lifetime });
        let resolved = payer.resolve(order.account, &order.to.to_string(), &wish).await;
        // If the same request has come twice, the other may have changed what is due.
        first = find(api, &order).await?;
        if first.is_none() {
            let Resolved { details, due, opened, .. } = resolved?;
            if let Some((due, _)) = due.zip(order.exact()).filter(|(due, wanted)| wanted > due) {
                return Err(ApiError::invalid(format!("the incoming payment lacks only {due}")));
            }
            let payment = ask!(api, Request::PayOutside { order: with_due(due), details: details.into(), wait } => Payment);
            // The receiver's wallet hears of the money now. If this fails, it hears at the expiry.
            if let Some(opened) =
                opened.filter(|_| matches!(payment.state, PaymentState::Complete | PaymentState::Partial))
            {
                _ = timeout(COMPLETION_TIMEOUT, payer.complete(opened)).await;
            }
            return Ok(*payment);
        }
    }
    let order = with_due(first.and_then(|it| it.order.exact()));
    Ok(*ask!(api, sender.request(named, |_| Request::Pay { order, wait }) => Payment))
}

async fn find(api: &Api, order: &Order) -> Result<Option<Box<Payment>>, ApiError> {
    let request = Request::Payment { account: order.account, key: order.key.clone() };
    match async { Ok::<_, ApiError>(ask!(api, request => Payment)) }.await {
        Err(unknown) if unknown.error.code == Cause::NotFound => Ok(None),
        found => found.map(Some),
    }
}
