//! The routes for quotes, payments and swaps.

pub(super) mod outside;
pub(super) mod pending;
pub(super) mod phases;
pub(super) mod repeats;

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallow_engine::business::PayeeDetails;
use tallow_engine::{Doubt, Mode, Payee, Payment, PaymentState, Quote, Reply, Request, business};
use tallow_money::{Method, Name, Total};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::auth::{Customer, Operator, Sender, Viewer};
use super::extract::{Json, KeyHeader, Path, Query};
use super::{Api, ApiError, Cause, Destination, NewPayment, Routes, Shared, ask};

const USUAL_WAIT_S: u32 = 40;
const MAX_WAIT_S: u32 = 3660;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(quote))
        .routes(routes!(pay))
        .routes(routes!(payment))
        .routes(routes!(cancel))
        .routes(routes!(abandon))
        .merge(pending::routes())
        .merge(phases::routes())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// How long to wait for the end before answering with a pending payment. Defaults to 40.
    pub wait_s: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Cancelling {
    /// Only for the operator: its budget bears the cost of the return, and not the account.
    #[serde(default)]
    cover: bool,
    /// As for a payment.
    wait_s: Option<u32>,
}

#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Enquiry {
    /// Defaults to the account's home method.
    pub from: Option<Method>,
    /// A Tallow address, or a method for a swap.
    #[param(value_type = String)]
    pub to: Destination,
    /// What the account pays, fees included.
    pub amount: Option<Total>,
    /// Instead of `amount`: exactly what is to arrive.
    pub deliver: Option<Total>,
    /// That of the payment. Defaults to `whole`.
    #[serde(default)]
    pub mode: Mode,
    /// Has the receiver check this name too.
    pub payee_name: Option<String>,
    /// With `payee_name`: the bank account or wallet that the receiver is to pay out to.
    pub payee_account: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Abandon {
    /// What becomes of the amount that may have arrived. Defaults to `reserve`.
    #[serde(default)]
    doubt: Doubt,
}

impl Wait {
    pub fn duration(&self) -> Result<Duration, ApiError> {
        match self.wait_s.unwrap_or(USUAL_WAIT_S) {
            seconds @ ..=MAX_WAIT_S => Ok(Duration::from_secs(seconds.into())),
            _ => Err(ApiError::invalid(format!("wait_s is over {MAX_WAIT_S}"))),
        }
    }
}

/// What would arrive now, and by which route. It is refused if such a payment cannot go
#[utoipa::path(get, path = "/v1/accounts/{account}/quote", params(Enquiry), responses((status = OK, body = Quote)))]
async fn quote(
    sender: Customer,
    State(api): Shared,
    Query(ask): Query<Enquiry>,
) -> Result<Json<Quote>, ApiError> {
    let from = ask.from.unwrap_or(sender.account.method);
    let Payee::Mesh(to) = ask.to.payee(&api, sender.name) else {
        return Err(ApiError::unquotable());
    };
    let (account, mode) = (sender.name, ask.mode);
    let request = match (ask.amount, ask.deliver) {
        (Some(amount), None) => business::Request::Quote { account, from, to, amount, mode },
        (None, Some(deliver)) => business::Request::QuoteExact { account, from, to, deliver, mode },
        _ => return Err(ApiError::invalid("give one of amount and deliver")),
    };
    let payee = (ask.payee_name.is_some() || ask.payee_account.is_some()).then(|| PayeeDetails {
        name: ask.payee_name.unwrap_or_default(),
        account: ask.payee_account.unwrap_or_default(),
    });
    if payee.is_some() {
        sender.check_may_ask_about_payee()?;
    }
    let quoting = async { Ok(ask!(api, request.into() => Quote)) };
    let (mut quote, check) = tokio::try_join!(quoting, api.check_for_quote(account, (from, to), payee))?;
    quote.terms.check = check;
    Ok(Json(quote))
}

/// Pay or swap, once for each key
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/payments",
    params(Wait, ("Idempotency-Key" = Option<String>, Header)),
    request_body = NewPayment,
    responses(
        (status = OK, body = Payment, description = "The payment has ended. Its state says how."),
        (status = ACCEPTED, body = Payment, description = "The payment is durable, and still pending."),
        (status = CONFLICT, body = repeats::Conflict, description = "The key names another request, or it may be a repeat."),
    ),
)]
async fn pay(
    sender: Sender,
    State(api): Shared,
    Query(wait): Query<Wait>,
    key: KeyHeader,
    Json(new): Json<NewPayment>,
) -> Result<Response, ApiError> {
    let (mut new, wait) = (NewPayment { key: key.or_field(new.key)?, ..new }, wait.duration()?);
    if let Some(check) = new.repeat_check.take_if(|_| !matches!(new.to, Destination::Outside(_))) {
        return repeats::pay(&api, &sender, new, *check, wait).await;
    }
    let payment = if new.is_to_pointer() {
        outside::pay(&api, &sender, new, wait).await?
    } else {
        *ask!(api, new.into_request(&api, &sender, wait, |request| request)? => Payment)
    };
    Ok(answer(payment).into_response())
}

pub fn answer(payment: Payment) -> (StatusCode, Json<Payment>) {
    let pending = payment.state == PaymentState::Pending;
    (if pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(payment))
}

/// An event that an earlier release stored must not gain a field, so only a lookup has [`Payment::is_for_due`].
#[derive(Serialize)]
struct FoundPayment {
    #[serde(flatten)]
    payment: Payment,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    for_due: bool,
}

/// One payment, by its key
///
/// One that waits for a second person gets `awaits_approval`.
#[utoipa::path(get, path = "/v1/accounts/{account}/payments/{key}", responses((status = OK, body = Payment)))]
async fn payment(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
) -> Result<Json<FoundPayment>, ApiError> {
    let payment = *ask!(ask_about(&api, Request::Payment { account, key }) => Payment);
    Ok(Json(FoundPayment { for_due: payment.is_for_due, payment }))
}

/// For a request about a key's payment. A key that was rejected has none.
async fn ask_about(api: &Api, request: Request) -> Result<Reply, ApiError> {
    api.ask(request).await.map_err(|mut refusal| {
        if refusal.error.rejection.is_some() {
            refusal.error.code = Cause::NotFound;
        }
        refusal
    })
}

/// Stop a payment of which nothing has arrived, or a remittance that its receiver has not taken, or an atomic one before its last piece
///
/// It is answered as the payment is. A bundle that has already left may still arrive, so read the state.
/// A payment that names a payee and has arrived stays `complete`, so read its `status`, and ask again after a 202.
/// For a file's row it acts on the latest try, whose key the answer has. If that is `cancelled`, no batch may try the row again.
/// A row that has only waited for approval is taken back: it is `failed` and not `cancelled`, and its next try waits anew.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/payments/{key}/cancel",
    params(Cancelling),
    responses(
        (status = OK, body = Payment, description = "The payment has ended. It is `failed` if it was stopped in time."),
        (status = ACCEPTED, body = Payment, description = "It sends nothing more, and waits for the receiver's word."),
    ),
)]
async fn cancel(
    viewer: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
    Query(Cancelling { cover, wait_s }): Query<Cancelling>,
) -> Result<(StatusCode, Json<Payment>), ApiError> {
    if cover && viewer.is_owner {
        return Err(ApiError::new(
            Cause::Forbidden,
            "only the operator can have its budget cover a cancellation",
        ));
    }
    let request =
        business::Request::Cancel { account, key, keeps_cover: cover, wait: Wait { wait_s }.duration()? };
    let payment = *ask!(ask_about(&api, request.into()) => Payment);
    if payment.may_await_payee() {
        return Ok((StatusCode::ACCEPTED, Json(payment)));
    }
    Ok(answer(payment))
}

/// Stop a pending payment whose receiver will not say what arrived
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/payments/{key}/abandon",
    params(Abandon),
    responses((status = OK, body = Payment)),
)]
async fn abandon(
    _: Operator,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
    Query(Abandon { doubt }): Query<Abandon>,
) -> Result<Json<Payment>, ApiError> {
    Ok(Json(*ask!(api, Request::Abandon { account, key, doubt } => Payment)))
}
