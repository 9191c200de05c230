//! The payments that have not ended, which no history lists yet.

use axum::extract::State;
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use tallow_engine::{Payment, Reply, Request};
use tallow_money::Name;
use tallow_wire::{decode, encode};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use crate::api::auth::{Operator, Viewer};
use crate::api::extract::{Json, Query, page_size};
use crate::api::{Api, ApiError, Routes, Shared};

pub const MAX_PAGE: usize = 1000;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(pending_of_account)).routes(routes!(pending_of_node))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingPage {
    /// By account, and then oldest first.
    pub payments: Vec<Payment>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Paging {
    /// The `next` of the page before.
    after: Option<String>,
    /// From 1 to 1,000. Defaults to 100.
    limit: Option<usize>,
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
) -> Result<Json<PendingPage>, ApiError> {
    page(&api, Some(viewer.name), paging).await
}

/// The same for all accounts
#[utoipa::path(get, path = "/v1/payments", params(Paging), responses((status = OK, body = PendingPage)))]
async fn pending_of_node(
    _: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Json<PendingPage>, ApiError> {
    page(&api, None, paging).await
}

async fn page(api: &Api, account: Option<Name>, paging: Paging) -> Result<Json<PendingPage>, ApiError> {
    let limit = page_size(paging.limit, MAX_PAGE)?;
    let read = |text: String| {
        let cursor = BASE64URL_NOPAD.decode(text.as_bytes()).ok().and_then(|bytes| decode(&bytes).ok());
        cursor.ok_or_else(|| ApiError::invalid("after is not the next of an earlier page"))
    };
    let after = paging.after.map(read).transpose()?;
    let Reply::Pending(payments, next) = api.ask(Request::Pending { account, after, limit }).await? else {
        unreachable!("a list is answered with a list");
    };
    Ok(Json(PendingPage { payments, next: next.map(|next| BASE64URL_NOPAD.encode(&encode(&next))) }))
}
