//! Shows the node's settings. There may be a million accounts among them, so no answer is built in one piece.

use std::collections::BTreeSet;
use std::convert::Infallible;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::Value;
use tallow_engine::{Account, Request, Settings};
use tallow_money::{Method, Name};
use tokio::task::yield_now;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::auth::{Customer, Operator};
use super::extract::{Json, Query};
use super::{ApiError, Routes, Shared, ask};

/// Other requests are served after each so many.
const ACCOUNTS_AT_ONCE: usize = 256;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(settings)).routes(routes!(methods)).routes(routes!(terms))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Parts {
    /// `false` leaves the accounts out.
    accounts: Option<bool>,
}

impl Parts {
    pub fn has_accounts(&self) -> bool {
        self.accounts != Some(false)
    }
}

/// The settings in force, without the webhooks
#[utoipa::path(get, path = "/v1/settings", params(Parts), responses((status = OK, body = Settings)))]
async fn settings(
    _: Operator,
    State(api): Shared,
    Query(parts): Query<Parts>,
) -> Result<impl IntoResponse, ApiError> {
    let mut settings = *ask!(api, Request::Settings => Settings);
    let accounts = Some(std::mem::take(&mut settings.accounts)).filter(|_| parts.has_accounts());
    let entries = accounts.unwrap_or_default().snapshot().enumerate().map(|(index, (name, account))| {
        format!("{}\"{name}\":{}", if index == 0 { "" } else { "," }, to_json(&shown(&account)))
    });
    let chunks = stream::iter(entries).chunks(ACCOUNTS_AT_ONCE).then(async |entries| {
        yield_now().await;
        entries.concat()
    });
    let body = stream::iter([opening(&settings)]).chain(chunks).chain(stream::iter(["}}".into()]));
    Ok(([(header::CONTENT_TYPE, "application/json")], Body::from_stream(body.map(Ok::<_, Infallible>))))
}

/// The other settings, up to where the first account goes.
fn opening(settings: &Settings) -> String {
    let Ok(Value::Object(mut fields)) = serde_json::to_value(settings) else {
        unreachable!("they are a struct")
    };
    fields.remove("accounts");
    let mut text = to_json(&fields);
    text.pop();
    text + ",\"accounts\":{"
}

fn to_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("our own types have string keys")
}

fn shown(account: &Account) -> Account {
    let mut account = account.clone();
    account.hide_secret();
    account
}

/// One open account's settings
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/terms",
    params(("account" = Name, Path)),
    responses((status = OK, body = Account)),
)]
async fn terms(_: Operator, State(api): Shared, mut customer: Customer) -> Result<Json<Account>, ApiError> {
    api.check_current().await?;
    customer.renew(&api)?;
    Ok(Json(shown(&customer.account)))
}

/// The methods of the node's lanes, and its accounts' home methods
#[utoipa::path(get, path = "/v1/methods", responses((status = OK, body = BTreeSet<Method>)))]
async fn methods(_: Operator, State(api): Shared) -> Result<Json<BTreeSet<Method>>, ApiError> {
    let settings = ask!(api, Request::Settings => Settings);
    let of_lanes = settings.peers.values().flat_map(|peer| peer.lanes.keys().copied());
    Ok(Json(of_lanes.chain(settings.accounts.home_methods()).collect()))
}
