//! The routes that other Interledger software uses: BTP, ILP over HTTP and SPSP.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::extract::ws::WebSocketUpgrade;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallow_engine::{Account, Address};
use tallow_ilp::{Kind, decode_answer, encode_answer};
use tallow_money::{Name, Total};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::Customer;
use super::extract::{Json, Path, read_body};
use super::open_payments::Origin;
use super::places::{Holder, Place};
use super::{Api, ApiError, Cause, Routes, Shared};
use crate::config::random_bytes;
use crate::interledger::btp;
use crate::interledger::http::{self, CALLBACK_URL, Callback, OCTET_STREAM, REQUEST_ID};
use crate::interledger::open_payments::{Resolved, WalletAddress, Wish};
use crate::interledger::pointer::{PointerError, SpspResponse};

const SPSP_HEADERS: [(HeaderName, &str); 2] =
    [(header::CONTENT_TYPE, "application/spsp4+json"), (header::CACHE_CONTROL, "no-cache, no-store")];
/// They let a web page ask a public pointer.
const CORS_HEADERS: [(HeaderName, &str); 2] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "web-monetization-id"),
];

/// Of an incoming payment that is opened for a caller to look at, and to pay by itself.
const RESOLVED_LIFETIME: Duration = Duration::from_secs(3600);

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(open_btp))
        .routes(routes!(ilp_over_http))
        .routes(routes!(own_spsp))
        .routes(routes!(public_spsp, public_preflight))
        .routes(routes!(bare_spsp, bare_preflight))
        .routes(routes!(resolve_pointer))
}

/// Open a BTP connection, whose first message carries the account's token
#[utoipa::path(get, path = "/v1/accounts/{account}/btp", responses((status = SWITCHING_PROTOCOLS)))]
async fn open_btp(
    State(api): Shared,
    Path(name): Path<Name>,
    Extension(place): Extension<Arc<Place>>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, ApiError> {
    api.node.ready()?;
    let cause =
        "this route takes a BTP WebSocket, so a proxy must pass the Upgrade and Connection headers on";
    let upgrade = upgrade.map_err(|_| ApiError::new(Cause::Unauthorized, cause))?;
    Ok(btp::accept(api.links.clone(), name, upgrade, place))
}

impl btp::Slot for Arc<Place> {
    fn claim(&self, account: Name) {
        Place::claim(self, Holder::Account(account));
    }

    async fn evicted(&self) -> anyhow::Error {
        Place::evicted(self).await
    }
}

/// An ILP packet, in OER.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
struct Packet(());

/// Send one ILP Prepare, or the Fulfill or Reject of one that was accepted with a 202
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/ilp",
    params(("Request-Id" = Option<String>, Header), ("Callback-Url" = Option<String>, Header)),
    request_body(content = inline(Packet), content_type = "application/octet-stream"),
    responses(
        (status = OK, body = inline(Packet), content_type = "application/octet-stream", description = "The answer to a Prepare."),
        (status = ACCEPTED, description = "The answer will be posted to the Callback-Url."),
    ),
)]
async fn ilp_over_http(
    mut customer: Customer,
    State(api): Shared,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (packet, request_id) = (read_body(body).await?, headers.get(REQUEST_ID));
    customer.renew(&api)?;
    customer.check_may_use_ilp(&api)?;
    let Customer { name, account, .. } = customer;
    let kind = packet.first().and_then(|byte| Kind::try_from(*byte).ok());
    if matches!(kind, Some(Kind::Fulfill | Kind::Reject)) {
        let request_id =
            request_id.ok_or_else(|| ApiError::invalid("an answer needs its Prepare's Request-Id"))?;
        let answer = decode_answer(&packet)
            .map_err(|why| ApiError::invalid(format!("the answer cannot be read: {why}")))?;
        let taken =
            http::take_answer(&api.links, name, request_id, answer).await?.then(|| ().into_response());
        return taken.ok_or_else(|| {
            ApiError::invalid(
                "no Prepare with this Request-Id is waiting for an answer, or the preimage does not fit",
            )
        });
    }
    if let Some(url) = headers.get(CALLBACK_URL) {
        let callback = Callback::new(&account, url, request_id).map_err(ApiError::invalid)?;
        let accepted = callback.spawn(api.links.clone(), name, account, packet.into());
        let full = || ApiError::new(Cause::Busy, "too many answers are waiting to be posted back");
        return accepted.then(|| StatusCode::ACCEPTED.into_response()).ok_or_else(full);
    }
    let answer = http::answer(&api.links, name, &account, &packet).await?;
    Ok(([(header::CONTENT_TYPE, OCTET_STREAM)], encode_answer(&answer)).into_response())
}

/// A fresh address and secret with which any STREAM sender can pay the account
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/spsp",
    responses((status = OK, body = SpspResponse, content_type = "application/spsp4+json")),
)]
async fn own_spsp(customer: Customer, State(api): Shared) -> Response {
    (SPSP_HEADERS, invite(&api, customer.name, &customer.account)).into_response()
}

/// The payment pointer `$host/pay/{account}`, of an account that has `spsp` set
///
/// To a caller that does not ask for SPSP by name, it is also an Open Payments wallet address.
#[utoipa::path(
    get,
    path = "/pay/{account}",
    security(()),
    responses((status = OK, body = SpspResponse, content_type = "application/spsp4+json")),
)]
async fn public_spsp(State(api): Shared, Path(name): Path<String>, headers: HeaderMap) -> impl IntoResponse {
    (CORS_HEADERS, invite_anyone(&api, &headers, name.parse().ok()))
}

/// The payment pointer `$host`, of the account that the config names as `pointer_account`
#[utoipa::path(
    get,
    path = "/.well-known/pay",
    security(()),
    responses((status = OK, body = SpspResponse, content_type = "application/spsp4+json")),
)]
async fn bare_spsp(State(api): Shared, headers: HeaderMap) -> impl IntoResponse {
    let name = api.settings.borrow().config.pointer_account;
    (CORS_HEADERS, invite_anyone(&api, &headers, name))
}

/// Lets a web page ask the pointer
#[utoipa::path(options, path = "/pay/{account}", security(()), responses((status = NO_CONTENT)))]
async fn public_preflight() -> impl IntoResponse {
    (StatusCode::NO_CONTENT, CORS_HEADERS)
}

/// Lets a web page ask the pointer
#[utoipa::path(options, path = "/.well-known/pay", security(()), responses((status = NO_CONTENT)))]
async fn bare_preflight() -> impl IntoResponse {
    public_preflight().await
}

#[derive(Serialize)]
struct WalletView {
    #[serde(flatten)]
    wallet: WalletAddress,
    #[serde(flatten)]
    spsp: SpspResponse,
}

fn invite_anyone(api: &Api, headers: &HeaderMap, name: Option<Name>) -> Result<Response, ApiError> {
    api.node.ready()?;
    let account = name.and_then(|name| api.directory.get(name)).filter(|account| account.interledger.spsp);
    let Some((name, account)) = name.zip(account) else {
        // SPSP's form of the error, beside the API's own.
        let ApiError { error } = ApiError::new(Cause::NotFound, "there is no such receiver");
        let body = json!({"id": "InvalidReceiverError", "message": error.message, "error": error});
        return Ok((StatusCode::NOT_FOUND, SPSP_HEADERS, Json(body)).into_response());
    };
    let (Json(spsp), accepted) = (invite(api, name, &account), headers.get(header::ACCEPT));
    let accepted = accepted.and_then(|it| it.to_str().ok()).unwrap_or_default();
    if accepted.contains("spsp") {
        return Ok((SPSP_HEADERS, Json(spsp)).into_response());
    }
    let both = Json(WalletView { wallet: Origin::of(api, headers)?.wallet_address(name, &account), spsp });
    Ok(if accepted.contains("application/json") {
        ([(header::CACHE_CONTROL, "no-store")], both).into_response()
    } else {
        (SPSP_HEADERS, both).into_response()
    })
}

fn invite(api: &Api, name: Name, account: &Account) -> Json<SpspResponse> {
    let to = Address { node: api.id, method: account.method, account: name };
    Json(api.invitations.invite(&to, random_bytes()).into())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PointerQuery {
    pointer: String,
}

#[derive(Serialize, ToSchema)]
struct PointerView {
    /// The pointer's own URL, and then each that it was redirected to. The last one answered.
    urls: Vec<String>,
    /// What an incoming payment still lacks, in its own asset, if it has an amount.
    #[serde(skip_serializing_if = "Option::is_none")]
    due: Option<Total>,
    #[serde(flatten)]
    receiver: SpspResponse,
}

/// See which hosts stand behind a payment pointer, and get the address and secret that pay just that receiver
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/pointers",
    request_body = PointerQuery,
    responses((status = OK, body = PointerView)),
)]
async fn resolve_pointer(
    mut customer: Customer,
    State(api): Shared,
    Json(query): Json<PointerQuery>,
) -> Result<Json<PointerView>, ApiError> {
    let wish = Wish { amount: None, memo: "", lifetime: RESOLVED_LIFETIME };
    let Resolved { urls, details, .. } =
        api.payer(customer.name).resolve(customer.name, &query.pointer, &wish).await?;
    customer.renew(&api)?;
    Ok(Json(PointerView {
        urls: urls.into_iter().map(String::from).collect(),
        due: details.due(),
        receiver: details.into(),
    }))
}

impl From<PointerError> for ApiError {
    fn from(error: PointerError) -> Self {
        let cause = match error {
            PointerError::Refused(_) => Cause::Invalid,
            PointerError::Busy | PointerError::Overloaded(_) => Cause::Busy,
            PointerError::Failed(_) => Cause::Unreachable,
        };
        Self::new(cause, error)
    }
}
