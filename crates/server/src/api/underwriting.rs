//! The routes for firm quotes, for returns, and for the budgets that back both.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{
    Budget, BudgetTerms, Check, FirmOrder, FirmQuote, Fixed, PayeeDetails, Remit, Request, USUAL_COVER,
    USUAL_MARGIN,
};
use tallow_engine::{Payee, Payment, Reply, Seen};
use tallow_money::{Method, Name, Ppm, Total};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::{Customer, Operator, Viewer};
use super::extract::{Json, KeyHeader, Path, Query, Was};
use super::paging::{Paging, cursor_text};
use super::payments::pending::PendingPage;
use super::{Api, ApiError, Cause, Destination, Routes, Shared, ask};

const USUAL_LIFETIME_S: u32 = 1_800;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(quote_firm))
        .routes(routes!(firm_quote, withdraw_quote))
        .routes(routes!(accept_less))
        .routes(routes!(awaited_returns))
        .routes(routes!(budgets))
        .routes(routes!(set_budget))
        .routes(routes!(renew_budget))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFirmQuote {
    /// The idempotency key, unless it is in the header. It gives the same quote for as long as that is open.
    #[serde(default)]
    pub key: String,
    /// Defaults to the account's home method.
    pub from: Option<Method>,
    /// A Tallow address, or a method for a swap.
    #[schema(value_type = String)]
    pub to: Destination,
    /// What the account pays, fees included.
    pub amount: Option<Total>,
    /// Instead of `amount`: what is to arrive.
    pub deliver: Option<Total>,
    /// Defaults to 1,800, and is at most 86,400. Only the operator may give more than the default.
    pub expires_in_s: Option<u32>,
    /// Only for the operator: the account need not have the money yet, and nothing of it is reserved.
    #[serde(default)]
    pub unfunded: bool,
    /// Has the receiver check this payee first. The payment names it again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payee: Option<PayeeDetails>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CheckedQuote {
    #[serde(flatten)]
    pub quote: FirmQuote,
    /// What the receiver says of the payee, if the request named one. The quote holds whatever it says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<Check>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBudget {
    /// The most that the operator may lose. With zero, nothing new is covered.
    pub amount: Total,
    /// The share of each payment that is reserved. Defaults to 30,000.
    pub cover_ppm: Option<Ppm>,
    /// How far a firm quote lies under the confirmed price. Defaults to 5,000.
    pub margin_ppm: Option<Ppm>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Accepting {
    /// The least that must come back in all, in the method that was paid from.
    minimum: Total,
    /// The `return.minimum` that was read, in JSON. If that has changed, the request is refused with `changed`.
    was: Option<String>,
}

/// Fix what a payment costs and what it delivers
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/quotes",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewFirmQuote,
    responses((status = OK, body = CheckedQuote)),
)]
async fn quote_firm(
    customer: Customer,
    State(api): Shared,
    key: KeyHeader,
    Json(new): Json<NewFirmQuote>,
) -> Result<Json<CheckedQuote>, ApiError> {
    let new = NewFirmQuote { key: key.or_field(new.key)?, ..new };
    let request = new.into_request(&api, (customer.name, customer.account.method), customer.is_owner())?;
    Ok(Json(CheckedQuote::of(api.ask_with_hub(request).await?)))
}

impl NewFirmQuote {
    pub(super) fn into_request(
        self,
        api: &Api,
        (account, home): (Name, Method),
        is_owner: bool,
    ) -> Result<tallow_engine::Request, ApiError> {
        let Self { key, from, to, amount, deliver, expires_in_s, unfunded, payee } = self;
        let Payee::Mesh(to) = to.payee(api, account) else {
            return Err(ApiError::unquotable());
        };
        let fixed = match (amount, deliver) {
            (Some(amount), None) => Fixed::Paid(amount),
            (None, Some(deliver)) => Fixed::Delivered(deliver),
            _ => return Err(ApiError::invalid("give one of amount and deliver")),
        };
        let (from, expires_in_s) = (from.unwrap_or(home), expires_in_s.unwrap_or(USUAL_LIFETIME_S));
        if is_owner && (unfunded || expires_in_s > USUAL_LIFETIME_S) {
            let cause = format!(
                "only the operator gives a quote that is unfunded, or lasts over {USUAL_LIFETIME_S} s"
            );
            return Err(ApiError::new(Cause::Forbidden, cause));
        }
        let order = FirmOrder { account, key, from, to, fixed, expires_in_s, unfunded };
        Ok(tallow_engine::Request::Remit(account, Remit::Quote(order.into(), payee)))
    }
}

impl CheckedQuote {
    pub(super) fn of(reply: Reply) -> Self {
        match reply {
            Reply::FirmQuote(quote) => Self { quote: *quote, check: None },
            Reply::CheckedQuote(quote, check) => Self { quote: *quote, check: Some(check) },
            other => unreachable!("expected a firm quote, got {other:?}"),
        }
    }
}

/// One firm quote that is open, by its key
#[utoipa::path(get, path = "/v1/accounts/{account}/quotes/{key}", responses((status = OK, body = FirmQuote)))]
async fn firm_quote(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
) -> Result<Json<FirmQuote>, ApiError> {
    Ok(Json(*ask!(api, Request::FirmQuote { account, key }.into() => FirmQuote)))
}

/// Give up a firm quote, and free what it has reserved. It may be repeated
#[utoipa::path(delete, path = "/v1/accounts/{account}/quotes/{key}", responses((status = NO_CONTENT)))]
async fn withdraw_quote(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
) -> Result<StatusCode, ApiError> {
    api.order(Request::WithdrawQuote { account, key }.into()).await
}

/// Let a payment's return bring less, at the account's cost
///
/// If that much has already come back, the account is restored at once.
#[utoipa::path(post, path = "/v1/accounts/{account}/payments/{key}/accept", params(Accepting), responses((status = OK, body = Payment)))]
async fn accept_less(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
    Query(Accepting { minimum, was }): Query<Accepting>,
) -> Result<Json<Payment>, ApiError> {
    let request = Request::Accept { account, key: key.clone(), minimum };
    let request = Was { was }.guard(request, |minimum| Seen::LeastBack { account, key, minimum })?;
    Ok(Json(*ask!(api, request => Payment)))
}

/// A page of all accounts' payments whose money a receiver has yet to send back, in no particular order
#[utoipa::path(get, path = "/v1/returns", params(Paging), responses((status = OK, body = PendingPage)))]
async fn awaited_returns(
    _: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Json<PendingPage>, ApiError> {
    let request = Request::Awaited { after: paging.after()?, limit: paging.limit()? };
    let Reply::Awaited(payments, next) = api.ask(request.into()).await? else {
        unreachable!("a list is answered with a list");
    };
    Ok(Json(PendingPage { payments, next: next.as_ref().map(cursor_text) }))
}

/// For each method: the budget for firm quotes and returns, and what is left of it
#[utoipa::path(get, path = "/v1/budgets", responses((status = OK, body = Vec<Budget>)))]
async fn budgets(_: Operator, State(api): Shared) -> Result<Json<Vec<Budget>>, ApiError> {
    Ok(Json(ask!(api, Request::Budgets.into() => Budgets)))
}

/// Set some of the operator's equity aside for firm quotes and returns
#[utoipa::path(put, path = "/v1/budgets/{method}", params(Was), request_body = NewBudget, responses((status = OK, body = Budget)))]
async fn set_budget(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    Query(was): Query<Was>,
    Json(NewBudget { amount, cover_ppm, margin_ppm }): Json<NewBudget>,
) -> Result<Json<Budget>, ApiError> {
    let terms = BudgetTerms {
        amount,
        cover_ppm: cover_ppm.unwrap_or(USUAL_COVER),
        margin_ppm: margin_ppm.unwrap_or(USUAL_MARGIN),
    };
    let request = was.guard(Request::SetBudget(method, terms), |was| Seen::Budget(method, was))?;
    Ok(Json(ask!(api.ask_with_hub(request) => Budgets)[0]))
}

/// Forget what has been lost of a budget
#[utoipa::path(post, path = "/v1/budgets/{method}/renew", params(Was), responses((status = OK, body = Budget)))]
async fn renew_budget(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    Query(was): Query<Was>,
) -> Result<Json<Budget>, ApiError> {
    let request = was.guard(Request::RenewBudget(method), |lost| Seen::BudgetLoss(method, lost))?;
    Ok(Json(ask!(api.ask_with_hub(request) => Budgets)[0]))
}
