//! The Open Payments server: wallet addresses, grants and incoming payments. Anyone may call it.
//!
//! Its routes follow that standard's own OpenAPI documents, and so are not in the node's.

mod grants;
mod incoming;
mod limits;
mod tokens;

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use axum::Router;
use axum::extract::{FromRequest, Request};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use bytes::Bytes;
use serde_json::json;
use tallow_engine::Account;
use tallow_money::{Name, SCALE};
use tallow_net::Source;
use tallow_wire::{SecretKey, hmac};

use self::limits::Limits;
use self::tokens::Tokens;
use super::extract::{Json, Path, read_body_up_to};
use super::places::Place;
use super::{Api, ApiError, Cause};
use crate::clock::wall_time;
use crate::interledger::open_payments::signature::{Jwk, Message, Signed};
use crate::interledger::open_payments::{Payer, WalletAddress};

const MAX_BODY: usize = 4 * 1024;

pub struct OpenPayments {
    tokens: Tokens,
    limits: Limits,
    payers_seed: [u8; 32],
}

impl OpenPayments {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            tokens: Tokens::new(key),
            limits: Limits::new(),
            payers_seed: key.derive("open payments clients"),
        }
    }
}

impl Api {
    pub(super) fn payer(&self, account: Name) -> Payer<'_> {
        let seed = hmac(&self.open_payments.payers_seed, account.as_str().as_bytes());
        let key = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let url = Origin::configured(self)
            .map(|origin| format!("{}/keys/{}", origin.auth_server(), Jwk::of(&key).kid));
        Payer { resolver: &self.resolver, key, url }
    }
}

pub fn router() -> Router<Arc<Api>> {
    Router::new()
        .route("/pay/{account}/jwks.json", get(keys))
        .route("/auth", post(grants::request))
        .route("/auth/", post(grants::request))
        .route("/auth/keys/{key}/jwks.json", get(client_key))
        .route("/auth/token/{id}", post(grants::rotate).delete(grants::revoke))
        .route("/auth/continue/{id}", delete(grants::cancel))
        .route("/incoming-payments", post(incoming::create).get(incoming::list))
        .route("/incoming-payments/{id}", get(incoming::read))
        .route("/incoming-payments/{id}/complete", post(incoming::complete))
}

/// The URL under which the caller knows this node.
pub(super) struct Origin(String);

impl Origin {
    /// A caller that lies about it misleads only itself: no answer is cached, and a token is bound to a key.
    pub fn of(api: &Api, headers: &HeaderMap) -> Result<Self, ApiError> {
        if let Some(origin) = Self::configured(api) {
            return Ok(origin);
        }
        let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
        let host = host.ok_or_else(|| ApiError::invalid("the request names no host"))?;
        let is_secure = api.settings.borrow().tls.is_some()
            || headers.get("x-forwarded-proto").is_some_and(|it| it == "https");
        Ok(Self(format!("{}://{host}", if is_secure { "https" } else { "http" })))
    }

    fn configured(api: &Api) -> Option<Self> {
        api.settings.borrow().config.public_url.as_ref().map(|url| Self(url.trim_end_matches('/').into()))
    }

    pub fn wallet_address(&self, name: Name, account: &Account) -> WalletAddress {
        WalletAddress {
            id: self.wallet_url(name),
            asset_code: account.method.asset().to_string(),
            asset_scale: SCALE,
            auth_server: self.auth_server(),
            resource_server: self.0.clone(),
        }
    }

    pub fn incoming_payment(&self, account: Name, name: &str) -> String {
        format!("{}/incoming-payments/{account}.{name}", self.0)
    }

    fn wallet_url(&self, account: Name) -> String {
        format!("{}/pay/{account}", self.0)
    }

    fn auth_server(&self) -> String {
        format!("{}/auth", self.0)
    }

    fn account_of(&self, wallet_url: &str) -> Option<Name> {
        wallet_url.strip_prefix(&self.0)?.strip_prefix("/pay/")?.parse().ok()
    }
}

/// A request that is within the limits, read whole.
struct Call {
    api: Arc<Api>,
    source: Source,
    origin: Origin,
    parts: Parts,
    body: Bytes,
}

impl FromRequest<Arc<Api>> for Call {
    type Rejection = Failure;
    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Self, Failure> {
        let (parts, body) = request.into_parts();
        let source = parts.extensions.get::<Arc<Place>>().expect("each connection has a place").source;
        api.open_payments.limits.charge_request(source)?;
        api.node.ready().map_err(ApiError::from)?;
        let (origin, body) = (Origin::of(api, &parts.headers)?, read_body_up_to(body, MAX_BODY).await?);
        Ok(Self { api: api.clone(), source, origin, parts, body })
    }
}

impl Call {
    fn signed(&self) -> Result<Signed, Failure> {
        let url =
            format!("{}{}", self.origin.0, self.parts.uri.path_and_query().map_or("", |it| it.as_str()));
        let message =
            Message { method: &self.parts.method, url: &url, headers: &self.parts.headers, body: &self.body };
        message.signed(wall_time()).map_err(|error| self.unauthorized(format!("{error:#}")))
    }

    fn check_signer(&self, signed: &Signed, key: &[u8; 32]) -> Result<(), Failure> {
        let wrong = || format!("the signature is not the client's, for a URL under {}", self.origin.0);
        signed.is_by(key).then_some(()).ok_or_else(|| self.unauthorized(wrong()))
    }

    fn unauthorized(&self, description: impl ToString) -> Failure {
        Failure {
            auth_server: Some(self.origin.auth_server()),
            ..Failure::new(Cause::Unauthorized, description)
        }
    }

    fn public_account(&self, name: Option<Name>) -> Option<(Name, Arc<Account>)> {
        name.zip(name.and_then(|name| self.api.directory.get(name))).filter(|(_, it)| it.interledger.spsp)
    }
}

/// The URL holds the key, so it says nothing of who has it.
async fn client_key(Path(key): Path<String>, _: Call) -> Result<Response, Failure> {
    let key = Some(Jwk::named(key)).filter(|key| key.ed25519().is_some()).ok_or_else(no_wallet)?;
    Ok(answer(StatusCode::OK, json!({"keys": [key]})))
}

/// No account signs under its wallet address, so that has no keys.
async fn keys(Path(name): Path<String>, call: Call) -> Result<Response, Failure> {
    call.public_account(name.parse().ok()).ok_or_else(no_wallet)?;
    Ok(answer(StatusCode::OK, json!({"keys": []})))
}

fn no_wallet() -> Failure {
    Failure::new(Cause::NotFound, "there is no such wallet address")
}

fn answer(status: StatusCode, body: impl serde::Serialize) -> Response {
    let headers = [(header::CACHE_CONTROL, "no-store"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
    (status, headers, Json(body)).into_response()
}

/// An error in the standard's shape: `{"error": {"code": "...", "description": "..."}}`.
struct Failure {
    error: ApiError,
    /// Where to get a grant.
    auth_server: Option<String>,
}

impl Failure {
    fn new(cause: Cause, description: impl ToString) -> Self {
        ApiError::new(cause, description).into()
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self { error, auth_server: None }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let code = match self.error.error.code {
            Cause::Unauthorized => "invalid_client",
            Cause::Busy => "too_fast",
            Cause::Forbidden | Cause::Unavailable => "request_denied",
            _ => "invalid_request",
        };
        let body = json!({"error": {"code": code, "description": self.error.error.message}});
        let (mut head, _) = self.error.into_response().into_parts();
        if let Some(Ok(hint)) =
            self.auth_server.map(|url| HeaderValue::try_from(format!("GNAP as_uri={url}")))
        {
            head.headers.insert(header::WWW_AUTHENTICATE, hint);
        }
        (head.headers, answer(head.status, body)).into_response()
    }
}
