//! The operator's routes for the node's own money, and for control over an account's.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{BalanceSheet, FeeSchedule, IncomeStatement, Request};
use tallow_engine::{CreditView, PayoutView, Seen, Stop};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, WallTime};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, KeyHeader, Path, Query, Was};
use super::history::period;
use super::{ApiError, Freeze, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(books))
        .routes(routes!(income))
        .routes(routes!(withdraw_capital))
        .routes(routes!(freeze_account))
        .routes(routes!(set_account_fee, remove_account_fee))
        .routes(routes!(reverse_credit))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWithdrawal {
    /// The idempotency key, unless it is in the header.
    #[serde(default)]
    pub key: String,
    pub amount: Total,
    /// An account at the method's hub. Without one, the money leaves the hub.
    pub to: Option<PublicKey>,
    /// If `to` is another node: the account there to credit.
    pub memo: Option<Name>,
}

/// For each method: what is owed, what backs it, and the operator's equity
#[utoipa::path(get, path = "/v1/books", responses((status = OK, body = Vec<BalanceSheet>)))]
async fn books(_: Operator, State(api): Shared) -> Result<Json<Vec<BalanceSheet>>, ApiError> {
    Ok(Json(ask!(api, Request::Books.into() => Books)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Period {
    /// Each is rounded down to a quarter of an hour, unless it is yet to come.
    since: Option<WallTime>,
    until: Option<WallTime>,
}

/// For each method: fees, spread and losses in a period
#[utoipa::path(get, path = "/v1/income", params(Period), responses((status = OK, body = IncomeStatement)))]
async fn income(
    _: Operator,
    State(api): Shared,
    Query(query): Query<Period>,
) -> Result<Json<IncomeStatement>, ApiError> {
    let (since, until) = period(query.since, query.until)?;
    Ok(Json(ask!(api, Request::Income { since, until }.into() => Income)))
}

/// Withdraw or transfer some of the operator's equity, once for each key
///
/// The answer comes once it is durable. The same request again gives its state then.
#[utoipa::path(
    post,
    path = "/v1/capital/{method}/withdrawals",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewWithdrawal,
    responses((status = OK, body = PayoutView)),
)]
async fn withdraw_capital(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    header: KeyHeader,
    Json(NewWithdrawal { key, amount, to, memo }): Json<NewWithdrawal>,
) -> Result<Json<PayoutView>, ApiError> {
    if to.is_none() && memo.is_some() {
        return Err(ApiError::invalid("a memo needs a `to`: without one, the money would leave the hub"));
    }
    let request = Request::WithdrawCapital { key: header.or_field(key)?, method, amount, to, memo };
    Ok(Json(*ask!(api, request.into() => Payout)))
}

/// Stop all money from leaving an account, or let it go on
#[utoipa::path(put, path = "/v1/accounts/{account}/freeze", params(Was), request_body = Freeze, responses((status = NO_CONTENT)))]
async fn freeze_account(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Query(was): Query<Was>,
    Json(Freeze { frozen }): Json<Freeze>,
) -> Result<StatusCode, ApiError> {
    let seen = |at| Seen::Stop(Stop::AccountFrozen(account), at);
    api.order(was.guard(Request::Freeze { account, frozen }, seen)?).await
}

/// Charge an account for each of its later payments
#[utoipa::path(put, path = "/v1/accounts/{account}/fee", request_body = FeeSchedule, responses((status = NO_CONTENT)))]
async fn set_account_fee(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Json(fee): Json<FeeSchedule>,
) -> Result<StatusCode, ApiError> {
    api.ask_with_hub(Request::SetFee { account, fee: Some(fee) }.into()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Stop charging an account
#[utoipa::path(delete, path = "/v1/accounts/{account}/fee", responses((status = NO_CONTENT)))]
async fn remove_account_fee(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
) -> Result<StatusCode, ApiError> {
    api.order(Request::SetFee { account, fee: None }.into()).await
}

/// Take back a mistaken credit. It happens once, however often it is asked for
#[utoipa::path(post, path = "/v1/accounts/{account}/credits/{key}/reversal", responses((status = OK, body = CreditView)))]
async fn reverse_credit(
    _: Operator,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
) -> Result<Json<CreditView>, ApiError> {
    Ok(Json(ask!(api, Request::Reverse { account, key }.into() => Credit)))
}
