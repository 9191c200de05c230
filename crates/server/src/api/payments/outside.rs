//! Payments to a URL: a payment pointer, a wallet address or an incoming payment.

use std::sync::Arc;
use std::time::Duration;

use tallow_engine::{Order, Payment, PaymentState, Reply, Request, StreamDetails};
use tallow_money::Total;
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
    if new.edition.is_some() {
        return Err(ApiError::invalid("a payment to a URL is no row of a file, so it takes no edition"));
    }
    let pays_due = new.minimum.is_none() && new.slippage_ppm.is_none() && new.deliver.is_none();
    let (named, order) = (new.from, new.into_order(api, sender)?);
    let request = |details| {
        sender.request(named, |_| Request::PayUrl { order: order.clone(), pays_due, details, wait })
    };
    // A repeat is answered from the books, even if the receiver's server has gone since.
    let reply = match api.ask(request(None)).await? {
        Reply::Unresolved(order) => resolve_for(api, *order, request).await?,
        reply => reply,
    };
    let Reply::Payment(payment) = reply else { unreachable!("a payment was answered with {reply:?}") };
    Ok(*payment)
}

/// Asks the order's URL, and makes the `request` that pays it: the caller's own, or its approval.
pub async fn resolve_for(
    api: &Arc<Api>,
    order: Order,
    request: impl FnOnce(Option<Box<StreamDetails>>) -> Request,
) -> Result<Reply, ApiError> {
    let lifetime = Duration::from_secs(order.timeout_s.into()) + EXPIRY_MARGIN;
    let (payer, wish) =
        (api.payer(order.account), Wish { amount: order.exact(), memo: &order.memo, lifetime });
    let Resolved { details, opened, .. } =
        match payer.resolve(order.account, &order.to.to_string(), &wish).await {
            Ok(resolved) => resolved,
            // If the same request has come twice, the other may have paid the bill.
            Err(error) => {
                let reply = api.ask(request(None)).await?;
                return if matches!(reply, Reply::Unresolved(_)) { Err(error.into()) } else { Ok(reply) };
            }
        };
    let (api, request, expiry) = (api.clone(), request(Some(details.into())), Instant::now() + lifetime);
    // In a task, which goes on if the caller hangs up.
    let paying = tokio::spawn(Asker::present().does(async move {
        let reply = api.ask(request).await?;
        if let Some(opened) = opened {
            let payment = match &reply {
                Reply::Payment(payment) => Some(payment.clone()),
                _ => find(&api, &order).await.ok().flatten(),
            };
            if let Some(payment) = payment {
                let has_ended = payment.state != PaymentState::Pending;
                let completion = tokio::spawn(complete(api, *payment, opened, expiry));
                if has_ended {
                    _ = timeout(COMPLETION_TIMEOUT, completion).await;
                }
            }
        }
        Ok(reply)
    }));
    paying.await.map_err(|_| ApiError::new(Cause::Unavailable, "the node is stopping"))?
}

/// Tells the receiver's wallet of the money, once the payment has ended. Otherwise it hears only at the expiry.
async fn complete(api: Arc<Api>, mut payment: Payment, opened: Opened, expiry: Instant) {
    let Order { account, key, .. } = payment.order.clone();
    let completion = async {
        while payment.state == PaymentState::Pending || payment.in_doubt > Total::ZERO {
            sleep(RECHECK).await;
            if let Ok(Some(latest)) = find(&api, &payment.order).await {
                payment = *latest;
            }
        }
        let is_filled =
            payment.order.exact().is_some_and(|exact| payment.reported.unwrap_or(payment.delivered) >= exact);
        if payment.state == PaymentState::Failed || is_filled {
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
