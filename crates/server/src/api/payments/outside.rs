//! Payments to a URL: a payment pointer, a wallet address or an incoming payment.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::{Order, Payment, PaymentState, Reply, Request, StreamDetails};
use tallow_money::Name;
use tallow_money::Total;
use tallow_wire::WallTime;
use tokio::time::{sleep, timeout};

use crate::api::asker::Asker;
use crate::api::auth::Sender;
use crate::api::{Api, ApiError, Cause, NewPayment, ask};
use crate::clock::wall_time;
use crate::config::random_bytes;
use crate::interledger::open_payments::{Opened, Resolved, Wish};

/// How long after the payment's timeout an incoming payment that was opened for it expires.
const EXPIRY_MARGIN: Duration = Duration::from_secs(120);
/// How long a caller waits for the receiver's wallet to be told.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);
const RECHECK: Duration = Duration::from_secs(1);
/// How the name of each [`Duty`]'s bookmark begins.
const DUTIES: &str = "completion ";

/// An incoming payment to complete. It is journalled before its payment begins, so that it outlasts this process.
#[derive(Serialize, Deserialize)]
struct Duty {
    account: Name,
    key: String,
    opened: Opened,
    expiry: WallTime,
}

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
            // If the same request has come twice, the other may have paid the bill. So may books that a restore has lost.
            Err(error) => {
                let reply = api.ask(request(error.if_paid_before().map(Box::new))).await?;
                return if matches!(reply, Reply::Unresolved(_)) { Err(error.into()) } else { Ok(reply) };
            }
        };
    let (api, request, expiry) = (api.clone(), request(Some(details.into())), wall_time() + lifetime);
    // In a task, which goes on if the caller hangs up.
    let paying = tokio::spawn(Asker::present().does(async move {
        let Some(opened) = opened else { return api.ask(request).await };
        let duty = Duty { account: order.account, key: order.key, opened, expiry };
        let name = format!("{DUTIES}{:x}", u128::from_le_bytes(random_bytes()));
        mark(&api, &name, Some(&duty)).await?;
        let reply = api.ask(request).await;
        let completion = tokio::spawn(carry_out(api, name, duty));
        if reply
            .as_ref()
            .is_ok_and(|it| !matches!(it, Reply::Payment(it) if it.state == PaymentState::Pending))
        {
            _ = timeout(COMPLETION_TIMEOUT, completion).await;
        }
        reply
    }));
    paying.await.map_err(|_| ApiError::new(Cause::Unavailable, "the node is stopping"))?
}

/// Takes up what earlier runs have left.
pub async fn resume_completions(api: Arc<Api>) {
    let marks = loop {
        match api.node.ask(Request::Bookmarks(DUTIES.into())).await {
            Ok(Ok(Reply::Bookmarks(marks))) => break marks,
            _ => sleep(RECHECK / 10).await,
        }
    };
    for (name, duty) in marks {
        let duty = serde_json::from_str(&duty).expect("the journal holds what we wrote");
        tokio::spawn(carry_out(api.clone(), name, duty));
    }
}

async fn carry_out(api: Arc<Api>, name: String, duty: Duty) {
    loop {
        match find(&api, duty.account, &duty.key).await {
            Ok(Some(payment)) => break complete(&api, *payment, duty).await,
            Ok(None) => break,
            Err(_) if wall_time() >= duty.expiry => break,
            Err(_) => sleep(RECHECK).await,
        }
    }
    // If this fails, the next start does it.
    _ = mark(&api, &name, None).await;
}

async fn mark(api: &Api, name: &str, duty: Option<&Duty>) -> Result<(), ApiError> {
    let value = duty.map(|duty| serde_json::to_string(duty).expect("it has no maps"));
    Asker::Trusted.does(api.ask(Request::Mark(vec![(name.into(), value)]))).await.map(drop)
}

/// Tells the receiver's wallet of the money, once the payment has ended. Otherwise it hears only at the expiry.
async fn complete(api: &Api, mut payment: Payment, Duty { account, key, opened, expiry }: Duty) {
    let completion = async {
        while payment.state == PaymentState::Pending || payment.in_doubt > Total::ZERO {
            sleep(RECHECK).await;
            if let Ok(Some(latest)) = find(api, account, &key).await {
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
    let error = match timeout(expiry.since(wall_time()), completion).await {
        Ok(Ok(())) => return,
        Ok(Err(error)) => error.to_string(),
        Err(_) => "it has expired".into(),
    };
    tracing::warn!(%account, key, error, "a wallet's incoming payment was not completed");
}

async fn find(api: &Api, account: Name, key: &str) -> Result<Option<Box<Payment>>, ApiError> {
    let request = Request::Payment { account, key: key.into() };
    match async { Ok::<_, ApiError>(ask!(api, request => Payment)) }.await {
        Err(unknown) if unknown.error.code == Cause::NotFound => Ok(None),
        found => found.map(Some),
    }
}
