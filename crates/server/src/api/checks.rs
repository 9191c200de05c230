//! The routes for checking a payee. They write nothing, so they are not among the operator's recorded actions.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{Check, Finding, Id, OpenCheck, PayeeDetails, Remit};
use tallow_engine::{Address, Request};
use tallow_money::{Method, Name};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::Customer;
use super::batch::Opening;
use super::extract::{Json, Path, Query, parse_json};
use super::payments::Wait;
use super::{Api, ApiError, Outcome, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(check_payee, open_checks))
        .routes(routes!(answer_check))
        .routes(routes!(batch_of_checks))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCheck {
    pub to: Address,
    pub payee: PayeeDetails,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenChecks {
    /// Oldest first.
    pub checks: Vec<OpenCheck>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Listen {
    /// How long to wait if there is none. Defaults to 0.
    #[serde(default)]
    wait_s: u32,
}

impl Api {
    pub(super) async fn check_for_quote(
        &self,
        account: Name,
        (from, to): (Method, Address),
        payee: Option<PayeeDetails>,
    ) -> Result<Option<Check>, ApiError> {
        let is_wanted = payee.is_some();
        let check = ask!(self, Request::Remit(account, Remit::Check { from, to, payee }) => Check);
        Ok(check.for_quote(is_wanted)?)
    }
}

/// Ask a receiver whether a payee's name is the one that it has on record
///
/// It answers within 3 s, with `unknown` if the receiver has not.
#[utoipa::path(post, path = "/v1/accounts/{account}/checks", request_body = NewCheck, responses((status = OK, body = Check)))]
async fn check_payee(
    sender: Customer,
    State(api): Shared,
    Json(NewCheck { to, payee }): Json<NewCheck>,
) -> Result<Json<Check>, ApiError> {
    let check = Remit::Check { from: sender.account.method, to, payee: Some(payee) };
    Ok(Json(ask!(api, Request::Remit(sender.name, check) => Check)))
}

/// Check many payees, one JSON object to a line
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/batches/checks",
    request_body(content = NewCheck, content_type = "application/x-ndjson"),
    responses((status = OK, body = Outcome, content_type = "application/x-ndjson")),
)]
async fn batch_of_checks(batch: Opening, body: Body) -> impl IntoResponse {
    batch
        .serve(body, |batch, line| {
            let NewCheck { to, payee } = parse_json(line)?;
            Ok(Request::Remit(
                batch.sender.name,
                Remit::Check { from: batch.sender.home, to, payee: Some(payee) },
            ))
        })
        .await
}

/// The checks that wait for the backend of an account that pays out
///
/// Each is listed until it is answered. While nobody asks for these, payers get `unknown` at once.
#[utoipa::path(get, path = "/v1/accounts/{account}/checks", params(Listen), responses((status = OK, body = OpenChecks)))]
async fn open_checks(
    backend: Customer,
    State(api): Shared,
    Query(Listen { wait_s }): Query<Listen>,
) -> Result<Json<OpenChecks>, ApiError> {
    let listen = Remit::OpenChecks(Wait { wait_s: Some(wait_s) }.duration()?);
    Ok(Json(OpenChecks { checks: ask!(api, Request::Remit(backend.name, listen) => OpenChecks) }))
}

/// Say what is on record for a check's payee
#[utoipa::path(put, path = "/v1/accounts/{account}/checks/{id}", request_body = Finding, responses((status = NO_CONTENT)))]
async fn answer_check(
    _: Customer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    Json(finding): Json<Finding>,
) -> Result<StatusCode, ApiError> {
    api.order(Request::Remit(account, Remit::AnswerCheck(id, finding))).await
}
