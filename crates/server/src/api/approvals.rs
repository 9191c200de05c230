//! The policy, and the requests that wait for a second person.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::business::Check;
use tallow_money::Name;
use tallow_oversight::{Approval, Overview, Policy, Reply, Request};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, Path, Query};
use super::payments::outside;
use super::{Api, ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(policy, set_policy, end_policy))
        .routes(routes!(approvals))
        .routes(routes!(approval))
        .routes(routes!(check_waiting_payee))
        .routes(routes!(approve))
        .routes(routes!(reject))
}

/// As `ask!`, for a request about tokens or approvals.
macro_rules! oversee {
    ($api:expr, $request:expr => $kind:ident) => {
        match $api.oversee($request).await? {
            tallow_oversight::Reply::$kind(value) => value,
            other => unreachable!("expected Reply::{}, got {other:?}", stringify!($kind)),
        }
    };
}
pub(super) use oversee;

impl Api {
    pub(super) async fn oversee(&self, request: Request) -> Result<Reply, ApiError> {
        Ok(ask!(self, tallow_engine::Request::Oversight(request) => Oversight))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PolicyView {
    /// Without one, nothing waits for a second person.
    pub policy: Option<Policy>,
    /// What is left of each of its allowances.
    pub left: Policy,
    pub approvers: Vec<Name>,
}

impl From<Overview> for PolicyView {
    fn from(Overview { policy, left, approvers, .. }: Overview) -> Self {
        Self { policy, left, approvers }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct After {
    /// The `next` of the page before.
    pub after: Option<Name>,
    /// The id of a file, to list its rows.
    pub file: Option<Name>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Again {
    /// It repeats an approval that a restore has lost. A request that waited in the backup is refused without it.
    #[serde(default)]
    again: bool,
}

/// The policy, what is left of its allowances, and who can approve
#[utoipa::path(get, path = "/v1/policy", responses((status = OK, body = PolicyView)))]
async fn policy(_: Operator, State(api): Shared) -> Result<Json<PolicyView>, ApiError> {
    Ok(Json((*oversee!(api, Request::Overview { after: None, file: None } => Overview)).into()))
}

/// Set the policy. It takes the admin token or an approver's, and a second person if it raises an allowance
#[utoipa::path(put, path = "/v1/policy", request_body = Policy, responses((status = NO_CONTENT)))]
async fn set_policy(
    _: Operator,
    State(api): Shared,
    Json(policy): Json<Policy>,
) -> Result<StatusCode, ApiError> {
    api.oversee(Request::SetPolicy(Some(policy))).await.map(|_| StatusCode::NO_CONTENT)
}

/// End the policy. It takes a second person
#[utoipa::path(delete, path = "/v1/policy", responses((status = NO_CONTENT)))]
async fn end_policy(_: Operator, State(api): Shared) -> Result<StatusCode, ApiError> {
    api.oversee(Request::SetPolicy(None)).await.map(|_| StatusCode::NO_CONTENT)
}

/// A page of the requests that wait for a second person, and the latest that have ended
#[utoipa::path(get, path = "/v1/approvals", params(After), responses((status = OK, body = Overview)))]
async fn approvals(
    _: Operator,
    State(api): Shared,
    Query(After { after, file }): Query<After>,
) -> Result<Json<Overview>, ApiError> {
    Ok(Json(*oversee!(api, Request::Overview { after, file } => Overview)))
}

/// One request, waiting or ended
#[utoipa::path(get, path = "/v1/approvals/{id}", responses((status = OK, body = Approval)))]
async fn approval(_: Operator, State(api): Shared, Path(id): Path<Name>) -> Result<Json<Approval>, ApiError> {
    Ok(Json(*oversee!(api, Request::Approval(id) => Approval)))
}

/// Ask the receiver of a payment that waits whether its payee's name is the one on record
///
/// It answers within 3 s, and with `null` for any other request.
#[utoipa::path(get, path = "/v1/approvals/{id}/check", responses((status = OK, body = Option<Check>)))]
async fn check_waiting_payee(
    _: Operator,
    State(api): Shared,
    Path(id): Path<Name>,
) -> Result<Json<Option<Check>>, ApiError> {
    let reply = api.ask(tallow_engine::Request::CheckWaiting(id)).await?;
    Ok(Json(if let tallow_engine::Reply::Check(check) = reply { Some(check) } else { None }))
}

/// Approve another's request, which is carried out at once. A repeat does nothing more
///
/// If the request is refused now, the answer is that refusal, and it goes on waiting.
#[utoipa::path(post, path = "/v1/approvals/{id}/approve", params(Again), responses((status = OK, body = Approval)))]
async fn approve(
    _: Operator,
    State(api): Shared,
    Path(id): Path<Name>,
    Query(Again { again }): Query<Again>,
) -> Result<Json<Approval>, ApiError> {
    let approval = if again { Request::ApproveAgain } else { Request::Approve };
    let reply = match api.ask(tallow_engine::Request::Oversight(approval(id))).await? {
        tallow_engine::Reply::Unresolved(order) => {
            let approve = move |details| match details {
                Some(details) => tallow_engine::Request::ApproveResolved(approval(id), details),
                None => tallow_engine::Request::Oversight(approval(id)),
            };
            outside::resolve_for(&api, *order, approve).await?
        }
        reply => reply,
    };
    match reply {
        tallow_engine::Reply::Oversight(Reply::Approval(approval)) => Ok(Json(*approval)),
        other => unreachable!("an approval was answered with {other:?}"),
    }
}

/// Turn a request down, or take back your own
#[utoipa::path(post, path = "/v1/approvals/{id}/reject", responses((status = OK, body = Approval)))]
async fn reject(_: Operator, State(api): Shared, Path(id): Path<Name>) -> Result<Json<Approval>, ApiError> {
    Ok(Json(*oversee!(api, Request::Reject(id) => Approval)))
}
