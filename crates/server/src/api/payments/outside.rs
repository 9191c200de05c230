//! Payments to a URL: a payment pointer, a wallet address or an incoming payment.

use std::sync::Arc;
use std::time::Duration;

use tallow_engine::{Minimum, Order, Payment, PaymentState, Request};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::api::asker::Asker;
use crate::api::auth::Sender;
use crate::api::{Api, ApiError, Cause, NewPayment, ask};
use crate::interledger::open_payments::{Opened, Resolved, Wish};

/// How long after the payment's timeout an incoming payment that was opened for it expires.
const EXPIRY_MARGIN: Duration = Duration::from_secs(120);
/// How long a caller waits for the receiver's wallet to be told.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);
const RECHECK: Duration = Duration::from_secs(1);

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
        // A wallet keeps the incoming payment that is opened for it, even if the payment is then refused.
        api.order(Request::CheckOrder(order.clone())).await?;
        let lifetime = Duration::from_secs(order.timeout_s.into()) + EXPIRY_MARGIN;
        let (payer, wish) =
            (api.payer(order.account), Wish { amount: order.exact(), memo: &order.memo, lifetime });
        let resolved = payer.resolve(order.account, &order.to.to_string(), &wish).await;
        // If the same request has come twice, the other may have changed what is due.
        first = find(api, &order).await?;
        if first.is_none() {
            let Resolved { details, opened, .. } = resolved?;
            let due = details.due();
            if let (Some(due), Minimum::Exact(least) | Minimum::Amount(least)) = (due, order.minimum)
                && least > due
            {
                return Err(ApiError::invalid(format!("the incoming payment lacks only {due}")));
            }
            let (api, order, expiry) = (api.clone(), with_due(due), Instant::now() + lifetime);
            // In a task, which goes on if the caller hangs up.
            let paying = tokio::spawn(Asker::present().does(async move {
                let payment =
                    *ask!(api, Request::PayOutside { order, details: details.into(), wait } => Payment);
                if let Some(opened) = opened {
                    let completion = tokio::spawn(complete(api, payment.clone(), opened, expiry));
                    if payment.state != PaymentState::Pending {
                        _ = timeout(COMPLETION_TIMEOUT, completion).await;
                    }
                }
                Ok(payment)
            }));
            return paying.await.map_err(|_| ApiError::new(Cause::Unavailable, "the node is stopping"))?;
        }
    }
    let order = with_due(first.filter(|it| it.is_for_due).and_then(|it| it.order.exact()));
    Ok(*ask!(api, sender.request(named, |_| Request::Pay { order, wait }) => Payment))
}

/// Tells the receiver's wallet of the money, once the payment has ended. Otherwise it hears only at the expiry.
async fn complete(api: Arc<Api>, mut payment: Payment, opened: Opened, expiry: Instant) {
    let Order { account, key, .. } = payment.order.clone();
    let completion = async {
        while matches!(payment.state, PaymentState::Pending | PaymentState::Abandoned) {
            sleep(RECHECK).await;
            if let Ok(Some(latest)) = find(&api, &payment.order).await {
                payment = *latest;
            }
        }
        if payment.state == PaymentState::Failed {
            return Ok(());
        }
        api.payer(account).complete(account, opened).await
    };
    let error = match timeout_at(expiry, completion).await {
        Ok(Ok(())) => return,
        Ok(Err(error)) => error.to_string(),
        Err(_) => "it has expired".into(),
    };
    tracing::warn!(%account, key, error, "a wallet's incoming payment was not completed");
}

async fn find(api: &Api, order: &Order) -> Result<Option<Box<Payment>>, ApiError> {
    let request = Request::Payment { account: order.account, key: order.key.clone() };
    match async { Ok::<_, ApiError>(ask!(api, request => Payment)) }.await {
        Err(unknown) if unknown.error.code == Cause::NotFound => Ok(None),
        found => found.map(Some),
    }
}
