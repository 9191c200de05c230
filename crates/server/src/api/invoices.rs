//! A customer's routes for being paid: invoices, receipts and refunds.

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use tallow_engine::business::{Id, Invoice, Request};
use tallow_engine::{Payment, Receipt};
use tallow_money::{Method, Name, Total};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::{Sender, Viewer};
use super::extract::{Json, KeyHeader, Path, Query};
use super::open_payments::Origin;
use super::payments::answer;
use super::reviews::Returning;
use super::{Api, ApiError, Routes, Shared, ask};

const DEFAULT_LIFETIME_S: u32 = 30 * 86_400;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(open_invoice))
        .routes(routes!(invoice))
        .routes(routes!(void_invoice))
        .routes(routes!(receipt))
        .routes(routes!(refund))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewInvoice {
    /// The idempotency key, unless it is in the header.
    #[serde(default)]
    pub key: String,
    /// Defaults to the account's home method.
    pub method: Option<Method>,
    pub amount: Total,
    /// Up to 256 bytes, for the account's own records.
    #[serde(default)]
    pub reference: String,
    /// Defaults to 30 days, and is at most 366.
    pub expires_in_s: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InvoiceView {
    #[serde(flatten)]
    pub invoice: Invoice,
    /// The incoming payment by which any Open Payments wallet can pay it, if the account is public.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
}

fn view(api: &Api, headers: &HeaderMap, invoice: Invoice) -> Json<InvoiceView> {
    let account = invoice.address.account;
    let origin = Origin::of(api, headers)
        .ok()
        .filter(|_| api.directory.get(account).is_some_and(|it| it.interledger.spsp));
    Json(InvoiceView { url: origin.map(|it| it.incoming_payment(account, &invoice.id.to_string())), invoice })
}

/// Ask to be paid an exact amount, once for each key
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/invoices",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewInvoice,
    responses((status = OK, body = InvoiceView)),
)]
async fn open_invoice(
    sender: Sender,
    State(api): Shared,
    key: KeyHeader,
    headers: HeaderMap,
    Json(new): Json<NewInvoice>,
) -> Result<Json<InvoiceView>, ApiError> {
    let NewInvoice { amount, reference, .. } = new;
    let (account, key) = (sender.name, key.or_field(new.key)?);
    let expires_in_s = new.expires_in_s.unwrap_or(DEFAULT_LIFETIME_S);
    let request = sender.request(new.method, |method| {
        Request::OpenInvoice { account, key, method, amount, reference, expires_in_s }.into()
    });
    Ok(view(&api, &headers, *ask!(api.ask_with_hub(request) => Invoice)))
}

/// One invoice
#[utoipa::path(get, path = "/v1/accounts/{account}/invoices/{id}", responses((status = OK, body = InvoiceView)))]
async fn invoice(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    headers: HeaderMap,
) -> Result<Json<InvoiceView>, ApiError> {
    Ok(view(&api, &headers, *ask!(api, Request::Invoice { account, id }.into() => Invoice)))
}

/// Stop an invoice from being paid. One that has received a part keeps it, and is `closed`. It may be repeated
#[utoipa::path(post, path = "/v1/accounts/{account}/invoices/{id}/void", responses((status = OK, body = Invoice)))]
async fn void_invoice(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
) -> Result<Json<Invoice>, ApiError> {
    Ok(Json(*ask!(api, Request::VoidInvoice { account, id }.into() => Invoice)))
}

/// What has arrived of one payment, by the id that its payer has too
#[utoipa::path(get, path = "/v1/accounts/{account}/receipts/{id}", responses((status = OK, body = Receipt)))]
async fn receipt(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
) -> Result<Json<Receipt>, ApiError> {
    Ok(Json(*ask!(api, Request::Receipt { account, id }.into() => Receipt)))
}

/// Pay a receipt back to its return address
///
/// It arrives at most once. The same request again gives its state, or pays what is left if it has fallen short.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/receipts/{id}/refund",
    params(Returning),
    responses(
        (status = OK, body = Payment, description = "The refund has ended. Its state says how."),
        (status = ACCEPTED, body = Payment, description = "The refund is durable, and still pending."),
    ),
)]
async fn refund(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    Query(returning): Query<Returning>,
) -> Result<(StatusCode, Json<Payment>), ApiError> {
    let (way, wait) = returning.terms()?;
    let request = Request::Refund { account, id, way, wait };
    Ok(answer(*ask!(api.send_back(request) => Payment)))
}
