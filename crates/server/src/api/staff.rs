//! Named tokens for the operator's staff and programs, and the record of who changed what.

use axum::body::Body;
use axum::extract::{self, RawQuery, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallow_engine::HIDDEN;
use tallow_engine::business::{Action, Request};
use tallow_money::Name;
use tallow_oversight::{self as oversight, NamedToken, Roles};
use tallow_wire::TokenHash;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::approvals::oversee;
use super::auth::{Operator, Pager};
use super::extract::{Json, Path, Query, parse_json, read_body};
use super::history::{self, HistoryPage, Paging};
use super::{ApiError, Routes, Shared};
use crate::config::{Token, random_bytes};
use crate::handle::Party;

/// Of an action's path, and of its body.
const MAX_RECORDED: usize = 2_048;
/// It comes many times a second.
const FEED: &str = "/v1/feed";
/// These must work while nothing can be recorded, so they do not wait for their records.
const EMERGENCIES: [&str; 2] = ["/v1/drain", "/v1/handover"];

pub fn routes() -> Routes {
    Routes::new().routes(routes!(tokens)).routes(routes!(set_token, revoke_token)).routes(routes!(actions))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenTerms {
    /// It opens only what the read token opens.
    #[serde(default)]
    pub read_only: bool,
    /// Defaults to all but `approver` and `personal`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub roles: Option<Roles>,
    /// The hash that `tallow token new` gave the token's holder. Without it, the node makes a token and shows it to the
    /// caller. An approver's needs one, and under a policy so does any that can change something.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<TokenHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenView {
    pub name: Name,
    pub read_only: bool,
    #[serde(default)]
    pub roles: Roles,
    /// Shown only by the request that made it. The node keeps a hash.
    #[schema(value_type = Option<String>)]
    pub token: Option<Token>,
}

impl TokenTerms {
    /// With what its caller is to be shown.
    pub fn into_request(self, name: Name) -> Result<(oversight::Request, TokenView), &'static str> {
        let roles = self.roles.unwrap_or(if self.read_only { Roles::NONE } else { Roles::OPERATOR });
        if self.read_only && roles != Roles::NONE {
            return Err("a token that is read_only has no roles");
        }
        let made = Token::random();
        let token = NamedToken { hash: self.hash.unwrap_or_else(|| TokenHash::of(made.as_str())), roles };
        let view = TokenView { token: self.hash.is_none().then_some(made), ..(name, roles).into() };
        Ok((oversight::Request::SetToken { name, token, is_unseen: self.hash.is_some() }, view))
    }
}

impl From<(Name, Roles)> for TokenView {
    fn from((name, roles): (Name, Roles)) -> Self {
        Self { name, read_only: roles.only_read(), roles, token: None }
    }
}

/// The named tokens
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = Vec<TokenView>)))]
async fn tokens(_: Operator, State(api): Shared) -> Result<Json<Vec<TokenView>>, ApiError> {
    Ok(Json(oversee!(api, oversight::Request::Tokens => Tokens).into_iter().map(Into::into).collect()))
}

/// Make a named token, in place of any that has the name. It takes the admin token
#[utoipa::path(put, path = "/v1/tokens/{name}", request_body = TokenTerms, responses((status = OK, body = TokenView)))]
async fn set_token(
    _: Operator,
    State(api): Shared,
    Path(name): Path<Name>,
    Json(terms): Json<TokenTerms>,
) -> Result<Json<TokenView>, ApiError> {
    let (request, view) = terms.into_request(name).map_err(ApiError::invalid)?;
    api.oversee(request).await.map_err(|error| error.showing(view.token.as_ref()))?;
    Ok(Json(view))
}

/// Revoke a named token. It takes the admin token
#[utoipa::path(delete, path = "/v1/tokens/{name}", responses((status = NO_CONTENT)))]
async fn revoke_token(
    _: Operator,
    State(api): Shared,
    Path(name): Path<Name>,
) -> Result<StatusCode, ApiError> {
    api.oversee(oversight::Request::RevokeToken(name)).await.map(|_| StatusCode::NO_CONTENT)
}

/// A page of what the operator's tokens have asked to change, newest first
#[utoipa::path(get, path = "/v1/actions", params(Paging), responses((status = OK, body = HistoryPage)))]
async fn actions(
    operator: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    history::page(api, Action::OWNER.into(), Pager::Node(operator), paging, query).await
}

/// The record reaches the journal before the change does, so no crash leaves a change without one.
pub async fn record(State(api): Shared, request: extract::Request, next: Next) -> Result<Response, ApiError> {
    let (parts, body) = request.into_parts();
    let is_recorded = !parts.method.is_safe() && parts.uri.path() != FEED;
    let Some(by) = is_recorded.then(|| Operator::recognise(&api, &parts)).flatten() else {
        return Ok(next.run(extract::Request::from_parts(parts, body)).await);
    };
    let path = parts.uri.path().to_owned();
    // Its `was` is a person's name.
    let target = if path.ends_with("/holder") { path.clone() } else { parts.uri.to_string() };
    let (id, request) = (random_bytes(), cut(format!("{} {target}", parts.method)));
    let note = |body, error| Request::Record { id, by, request: request.clone(), body, error }.into();
    let opened = match Operator::admit(&api, &parts) {
        Ok(_) => show(&path, body).await,
        Err(forbidden) => Err(forbidden),
    };
    let (shown, body) = match opened {
        Ok(opened) => opened,
        Err(refusal) => {
            let response = refusal.into_response();
            api.ask(note(String::new(), Some(response.status().as_u16()))).await.ok();
            return Ok(response);
        }
    };
    let note = |error| note(shown.clone(), error);
    let change = async { Ok(next.run(extract::Request::from_parts(parts, body)).await) };
    let response = if EMERGENCIES.contains(&path.as_str()) {
        api.node.insist(Party::Operator, [note(None)]);
        change.await?
    } else if let Some(party) = queue_of(&path) {
        tokio::try_join!(biased; api.ask_for(party, note(None)), change)?.1
    } else {
        api.ask(note(None)).await?;
        change.await?
    };
    if response.status().is_client_error() {
        api.ask(note(Some(response.status().as_u16()))).await.ok();
    }
    Ok(response)
}

/// What is recorded of a body, and the body again.
async fn show(path: &str, body: Body) -> Result<(String, Body), ApiError> {
    // A batch may never end. Its payments are in the account's history. The engine records what a file changes.
    if path.split('/').nth(4) == Some("batches") || path == super::settings_file::PATH {
        return Ok((String::new(), body));
    }
    let body = read_body(body).await?;
    let shown = parse_json(&body).map(|json| cut(without_secrets(json).to_string()));
    Ok((shown.unwrap_or_default(), body.into()))
}

/// The queue in which the change will wait, if that is sure. A record that goes just ahead of it shares its commit.
fn queue_of(path: &str) -> Option<Party> {
    match path.split('/').collect::<Vec<_>>()[2..] {
        ["accounts", account, "payments"] | ["accounts", account, "remittances", ..] => {
            account.parse().ok().map(Party::Account)
        }
        ["accounts", _]
        | ["accounts", _, "credits" | "token" | "fee" | "freeze" | "screening" | "reviews", ..] => {
            Some(Party::Operator)
        }
        ["accounts" | "routes", ..] => None,
        _ => Some(Party::Operator),
    }
}

fn cut(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_RECORDED));
    text
}

/// A misspelt field is recorded too, so any name that has one of these words in it is hidden. So is a URL that may
/// have a password or a token in it, whether or not it is well formed.
fn without_secrets(json: Value) -> Value {
    let fields = match json {
        Value::Object(fields) => fields,
        Value::Array(items) => return items.into_iter().map(without_secrets).collect(),
        Value::String(text) if text.contains("://") && text.contains(['@', '?']) => return HIDDEN.into(),
        other => return other,
    };
    let hide = |(name, value): (String, Value)| {
        let is_secret = ["token", "secret", "payer", "payee", "holder"]
            .iter()
            .any(|word| name.to_lowercase().contains(word))
            && !value.is_null();
        (name, if is_secret { HIDDEN.into() } else { without_secrets(value) })
    };
    fields.into_iter().map(hide).collect()
}
