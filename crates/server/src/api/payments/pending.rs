//! The payments that have not ended, which no history lists yet.

use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tallow_engine::{Payment, Reply, Request, WaitingPayment};
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::api::auth::{Operator, Pager, Viewer};
use crate::api::extract::Query;
use crate::api::paging::{Paging, cursor_text};
use crate::api::{Api, ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(pending_of_account))
        .routes(routes!(pending_of_node))
        .routes(routes!(waiting_payments))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingPage {
    /// By account, and then oldest first.
    pub payments: Vec<Payment>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

/// A page of the account's payments that are pending, or abandoned and still in doubt
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/payments",
    params(Paging),
    responses((status = OK, body = PendingPage)),
)]
async fn pending_of_account(
    viewer: Viewer,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Response, ApiError> {
    page(&api, Pager::Account(viewer), paging).await
}

/// The same for all accounts
#[utoipa::path(get, path = "/v1/payments", params(Paging), responses((status = OK, body = PendingPage)))]
async fn pending_of_node(
    operator: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Response, ApiError> {
    page(&api, Pager::Node(operator), paging).await
}

async fn page(api: &Api, pager: Pager, paging: Paging) -> Result<Response, ApiError> {
    let limit = paging.limit()?;
    let after = paging.after()?;
    let (account, turn) = (pager.viewer().map(|viewer| viewer.name), pager.turn(api).await?);
    let Reply::Pending(payments, next) = api.ask(Request::Pending { account, after, limit }).await? else {
        unreachable!("a list is answered with a list");
    };
    Ok(turn.send(&PendingPage { payments, next: next.map(|next| cursor_text(&next)) }))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WaitingPage {
    /// There may be none, though another page follows.
    pub payments: Vec<WaitingPayment>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

/// A page of the account's payments that wait for a second person, or are approved and wait for their turn
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/waiting-payments",
    params(Paging),
    responses((status = OK, body = WaitingPage)),
)]
async fn waiting_payments(
    viewer: Viewer,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Response, ApiError> {
    let request =
        Request::WaitingPayments { account: viewer.name, after: paging.after()?, limit: paging.limit()? };
    let turn = Pager::Account(viewer).turn(&api).await?;
    let (payments, next) = ask!(api, request => WaitingPayments);
    Ok(turn.send(&WaitingPage { payments, next: next.map(|next| cursor_text(&next)) }))
}
