//! Keeps a person from paying twice under two keys: from two tabs, or after a reload. Only the node sees them all.

use std::io;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallow_engine::{Activity, Order, Payment, PaymentState, Refusal, Reply, Request};
use tallow_journal::Entry;
use tallow_wire::WallTime;
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

use super::answer;
use crate::api::asker::Asker;
use crate::api::auth::Sender;
use crate::api::extract::Json;
use crate::api::history::unreadable;
use crate::api::paging::MAX_PAGE;
use crate::api::{Api, ApiError, Cause, NewPayment, Problem, ask};
use crate::clock::wall_time;
use crate::handle::FromParty;
use crate::storage::HistoryReader;

/// Twice as long as a quote lasts, so it covers all that was paid since the quote was given.
const LATELY: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RepeatCheck {
    /// The key of the `earlier` payment in a refusal, once the payer has seen it and wants to pay again.
    pub confirmed: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Conflict {
    error: Problem,
    /// With `possible_repeat`: the latest payment of this amount to this receiver. One that waits for approval shows as pending.
    #[serde(skip_serializing_if = "Option::is_none")]
    earlier: Option<Payment>,
}

pub(super) async fn pay(
    api: &Api,
    sender: &Sender,
    new: NewPayment,
    check: RepeatCheck,
    wait: Duration,
) -> Result<Response, ApiError> {
    let request = |wait| new.clone().into_request(api, sender, wait, |request| request);
    let (order, at_once) = (new.clone().into_order(api, sender)?, request(Duration::ZERO)?);
    let share = api.shares.of(sender.name);
    // Of two that come together, the second must see the first.
    let turn = share.checking.lock().await;
    let lookup = Request::Payment { account: order.account, key: order.key.clone() };
    let is_free = match api.answer(lookup.party(), lookup).await? {
        Err(Refusal::NotFound(_)) => true,
        Ok(_) | Err(Refusal::PaymentWaits(..) | Refusal::Rejected(_)) => false,
        Err(refusal) => return Err(api.explain(refusal)),
    };
    if is_free
        // The payees are compared whether or not the caller may read them.
        && let Some((earlier, what)) = Asker::Trusted.does(latest_like(api, order)).await?
        && check.confirmed.as_ref() != Some(&earlier.order.key)
    {
        let message = format!("the same amount {what} to this receiver, with the key {}", earlier.order.key);
        let error = Problem::new(Cause::PossibleRepeat, message);
        let earlier = Some(api.sight(Asker::present()).of(earlier));
        return Ok((error.code.status(), Json(Conflict { error, earlier })).into_response());
    }
    api.ask(at_once).await?;
    drop(turn);
    // It has been taken on, so no answer from here on may say that nothing changed.
    let ended = async { Ok(*ask!(api, request(wait)? => Payment)) };
    let payment = ended.await.map_err(|it: ApiError| ApiError::new(Cause::Unavailable, it.error))?;
    Ok(answer(payment).into_response())
}

fn is_like(order: &Order, payment: &Payment) -> bool {
    !payment.standing().is_void() && order.may_repeat(payment)
}

/// With how it stands. Payments are read in the order of their life, so that one which moves on meanwhile is not missed.
async fn latest_like(api: &Api, order: Order) -> Result<Option<(Payment, &'static str)>, ApiError> {
    let waiting = latest_waiting(api, &order).await?.map(|it| (it, "waits for approval to go"));
    let begun = latest_begun(api, order).await?.map(|it| match it.state {
        PaymentState::Pending => (it, "is still on its way"),
        _ => (it, "has just gone"),
    });
    Ok(waiting.into_iter().chain(begun).max_by_key(|(it, _)| it.at))
}

async fn latest_waiting(api: &Api, order: &Order) -> Result<Option<Payment>, ApiError> {
    let (mut found, mut after) = (None, None);
    loop {
        let request = Request::WaitingPayments { account: order.account, after, limit: MAX_PAGE };
        let (waiting, next) = ask!(api, request => WaitingPayments);
        found = latest(waiting.into_iter().map(Payment::from).filter(|it| is_like(order, it)).chain(found));
        after = next;
        if after.is_none() {
            return Ok(found);
        }
    }
}

async fn latest_begun(api: &Api, order: Order) -> Result<Option<Payment>, ApiError> {
    let (mut alike, mut after) = (Vec::new(), None);
    loop {
        let request = Request::Pending { account: Some(order.account), after, limit: MAX_PAGE };
        let Reply::Pending(payments, next) = api.ask(request).await? else {
            unreachable!("a list is answered with a list");
        };
        alike.extend(latest(payments.into_iter().filter(|payment| is_like(&order, payment))));
        after = next;
        if after.is_none() {
            break;
        }
    }
    let history = api.history.clone();
    let ended = spawn_blocking(move || latest_ended(&history, &order)).await;
    alike.extend(ended.map_err(io::Error::other).flatten().map_err(unreadable)?);
    Ok(latest(alike))
}

fn latest_ended(history: &HistoryReader, order: &Order) -> io::Result<Option<Payment>> {
    let since = WallTime(wall_time().0.saturating_sub(LATELY.as_millis() as u64));
    // A remittance's row is written again with each status, however long ago it went.
    let is_recent = |payment: &Payment| payment.ended_at.is_none_or(|at| at >= since);
    let like = |entry: &Entry| match Activity::open(&entry.value, &history.day_keys()) {
        Ok(Activity::Sent(payment)) if is_recent(&payment) && is_like(order, &payment) => Some(*payment),
        _ => None,
    };
    let (mut found, mut before) = (None, None);
    loop {
        let is_wanted = |entry: &Entry| like(entry).is_some();
        let walk =
            history.walk_page(order.account.as_str(), before, MAX_PAGE, (Some(since), None), is_wanted)?;
        before = walk.next;
        found = latest(history.entries_of(walk)?.iter().filter_map(like).chain(found));
        if before.is_none() {
            return Ok(found);
        }
    }
}

fn latest(payments: impl IntoIterator<Item = Payment>) -> Option<Payment> {
    payments.into_iter().max_by(|one, other| (one.at, &one.order.key).cmp(&(other.at, &other.order.key)))
}
