//! The routes for an account that pays out what it receives, and for a sender that asks what became of a payment.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{self, Id, Remit, RemittanceState, Review, WayBack};
use tallow_engine::{Address, Minimum, Payment, Proviso, Request, Seen};
use tallow_money::{Name, Total};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::{Operator, Viewer};
use super::extract::{Json, KeyHeader, Path, Query, Was};
use super::paging::Paging;
use super::payments::Wait;
use super::{ApiError, Cause, ReviewPage, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(set_holder))
        .routes(routes!(set_paying_out))
        .routes(routes!(remittances))
        .routes(routes!(take))
        .routes(routes!(paid_out))
        .routes(routes!(returned))
        .routes(routes!(refresh_status))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountHolder {
    /// Up to 256 bytes. Without one, checks get `unknown`.
    pub holder: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayingOut {
    pub pays_out: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Taking {
    /// The idempotency key, unless it is in the header. Of two workers with different keys, only one gets the remittance.
    #[serde(default)]
    pub key: String,
    /// It is refused if another amount is held. A payment that fell short is taken only with this.
    pub amount: Option<Total>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaidOut {
    /// The payout's name in your own system, of up to 256 bytes. The sender is told it.
    pub reference: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NotPaidOut {
    /// Up to 256 bytes. The sender is told it.
    pub reason: String,
    /// For a plain payment that came with no return address: where it goes.
    pub to: Option<Address>,
    /// For a plain payment: the least that must arrive, if not 1% under the quote.
    pub minimum: Option<Total>,
    /// The `payout.state` that you saw. Unless that is `taken`, it is refused if anybody has taken it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<RemittanceState>,
    /// The key under which you took it. It tells apart clerks who share a token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub taken_under: Option<String>,
    /// Returns it though somebody else has taken it. That takes a token which also has the role `accounts`.
    #[serde(default, rename = "override", skip_serializing_if = "std::ops::Not::not")]
    pub overrides: bool,
}

/// Set the name that payers' checks of an account are held against
#[utoipa::path(put, path = "/v1/accounts/{account}/holder", params(Was), request_body = AccountHolder, responses((status = NO_CONTENT)))]
async fn set_holder(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Query(was): Query<Was>,
    Json(AccountHolder { holder }): Json<AccountHolder>,
) -> Result<StatusCode, ApiError> {
    let request = Request::Remit(account, Remit::SetHolder(holder));
    api.order(was.guard(request, |it| Seen::Holder(account, it))?).await
}

/// Have what arrives for an account wait until the account has paid it out, or stop doing so
#[utoipa::path(put, path = "/v1/accounts/{account}/paying-out", request_body = PayingOut, responses((status = NO_CONTENT)))]
async fn set_paying_out(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Json(PayingOut { pays_out }): Json<PayingOut>,
) -> Result<StatusCode, ApiError> {
    api.order(Request::Remit(account, Remit::SetPaysOut(pays_out))).await
}

/// A page of what the account is to pay out: those that wait, those that it has taken, and plain payments whose return has yet to arrive
#[utoipa::path(get, path = "/v1/accounts/{account}/remittances", params(Paging), responses((status = OK, body = ReviewPage)))]
async fn remittances(
    viewer: Viewer,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Json<ReviewPage>, ApiError> {
    let (after, limit) = (paging.after()?, paging.limit()?);
    Ok(Json(ReviewPage::of(
        ask!(api, Request::Remit(viewer.name, Remit::List { after, limit }) => Reviews),
        limit,
    )))
}

/// Take a remittance, so that its sender can no longer cancel it
///
/// Hand nothing over unless this has succeeded.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/remittances/{id}/take",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = Taking,
    responses((status = OK, body = Review)),
)]
async fn take(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    header: KeyHeader,
    Json(Taking { key, amount }): Json<Taking>,
) -> Result<Json<Review>, ApiError> {
    let take = Remit::Take { id, key: header.or_field(key)?, amount };
    Ok(Json(*ask!(api, Request::Remit(account, take) => Review)))
}

/// Say that the payee has the money. The amount goes into the account's balance
#[utoipa::path(post, path = "/v1/accounts/{account}/remittances/{id}/paid-out", request_body = PaidOut, responses((status = OK, body = Review)))]
async fn paid_out(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    Json(PaidOut { reference }): Json<PaidOut>,
) -> Result<Json<Review>, ApiError> {
    Ok(Json(*ask!(api, Request::Remit(account, Remit::PaidOut { id, reference }) => Review)))
}

/// Say that the payee will not get the money. It goes back to its sender
///
/// The answer comes once that is durable. The review is `returning` until the money has arrived.
/// Unless it `goes_to_origin`, each request makes one try, so ask again while it is listed.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/remittances/{id}/returned",
    params(("wait_s" = Option<u32>, Query, description = "How long to wait for that try to end. Defaults to 0.")),
    request_body = NotPaidOut,
    responses((status = OK, body = Review)),
)]
async fn returned(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    Query(Wait { wait_s }): Query<Wait>,
    Json(NotPaidOut { reason, to, minimum, state: seen, taken_under, overrides }): Json<NotPaidOut>,
) -> Result<Json<Review>, ApiError> {
    let way = WayBack { to, minimum: minimum.map(Minimum::Amount) };
    let wait = Wait { wait_s: wait_s.or(Some(0)) }.duration()?;
    let request = Request::Remit(account, Remit::Return { id, reason, way, seen, wait });
    api.ask(request.provided(Proviso::Taker { key: taken_under, overrides })).await?;
    // It has been decided, so no answer from here on may say that nothing changed.
    let review = async { Ok(Json(*ask!(api, business::Request::Review { account, id }.into() => Review))) };
    review.await.map_err(|it: ApiError| ApiError::new(Cause::Unavailable, it.error))
}

/// Ask the receiver what became of a payment that names a payee
///
/// It answers within 3 s, with the last status that is known if the receiver has not.
#[utoipa::path(post, path = "/v1/accounts/{account}/payments/{key}/refresh", responses((status = OK, body = Payment)))]
async fn refresh_status(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
) -> Result<Json<Payment>, ApiError> {
    Ok(Json(*ask!(api, Request::Remit(account, Remit::Refresh(key)) => Payment)))
}
