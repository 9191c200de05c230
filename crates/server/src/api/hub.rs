//! A hub's API, for its staff and its console.
//!
//! It is only a client of the hub, which signs in with each caller's token. So the hub alone decides who may do what.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::routing::get;
use serde::{Deserialize, Serialize};
use tallow_ledger::Refusal;
use tallow_ledger::office::{
    Date, Day, DayStatement, Member, MemberPage, Request, Withdrawal, WithdrawalPage,
};
use tallow_money::Name;
use tallow_oversight::{self as oversight, Approval, Overview};
use tallow_wire::{Endpoint, PublicKey};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::approvals::{After, oversee};
use super::extract::{Json, Path, Query, Was};
use super::hub_statement::DayPage;
use super::pieces::{in_pieces, to_json};
use super::{ApiError, Cause, Vitals, bearer};
use crate::{Handle, HubClient, HubError, office};

const TIMEOUT: Duration = Duration::from_secs(4);
const MAX_CALLS: usize = 32;
const LONGEST_TOKEN: usize = 256;

type Answer<T> = Result<Json<T>, ApiError>;

struct Hub {
    endpoint: Endpoint,
    vitals: Handle<(), Vitals>,
    calls: Arc<Semaphore>,
}

/// A caller's way to the hub.
struct Staff(Arc<Hub>, String);

pub fn router(endpoint: Endpoint, vitals: Handle<(), Vitals>) -> Router {
    let (router, document) = OpenApiRouter::new()
        .routes(routes!(status))
        .routes(routes!(members))
        .routes(routes!(member))
        .routes(routes!(set_name))
        .routes(routes!(statement))
        .routes(routes!(withdrawals))
        .routes(routes!(withdrawal))
        .routes(routes!(confirm))
        .routes(routes!(fail))
        .routes(routes!(days))
        .routes(routes!(close))
        .routes(routes!(approvals))
        .routes(routes!(approve))
        .routes(routes!(reject))
        .split_for_parts();
    let strict =
        axum::middleware::from_fn_with_state(super::unread::Inputs::of(&document), super::unread::refuse);
    let document = bytes::Bytes::from(to_json(&super::openapi::completed(document, "Tallow hub")));
    (router.route_layer(strict))
        .route("/v1/openapi.json", get(async move || in_pieces(document, || ())))
        .merge(crate::web::hub_console())
        .with_state(Arc::new(Hub { endpoint, vitals, calls: Semaphore::new(MAX_CALLS).into() }))
}

impl FromRequestParts<Arc<Hub>> for Staff {
    type Rejection = ApiError;
    async fn from_request_parts(request: &mut Parts, hub: &Arc<Hub>) -> Result<Self, ApiError> {
        let token = Some(bearer(&request.headers)).filter(|token| (1..=LONGEST_TOKEN).contains(&token.len()));
        Ok(Self(hub.clone(), token.ok_or(HubError::UnknownToken)?.into()))
    }
}

impl Staff {
    async fn call<T: Send + 'static>(
        self,
        call: impl FnOnce(&mut HubClient) -> Result<T, HubError> + Send + 'static,
    ) -> Answer<T> {
        let (Self(hub, token), busy) = (self, |_| ApiError::new(Cause::Busy, "too many requests are open"));
        let turn = hub.calls.clone().try_acquire_owned().map_err(busy)?;
        let calling = spawn_blocking(move || {
            let _turn = turn;
            call(&mut HubClient::with_token(token, hub.endpoint.clone(), TIMEOUT)?)
        });
        Ok(Json(calling.await.map_err(|error| HubError::from(io::Error::other(error)))??))
    }

    async fn oversee(self, request: oversight::Request) -> Result<oversight::Reply, ApiError> {
        Ok(self.call(|hub| hub.oversee(request)).await?.0)
    }
}

impl From<HubError> for ApiError {
    fn from(error: HubError) -> Self {
        let cause = match error {
            HubError::Declined(refusal) => return tallow_engine::Refusal::from(refusal).into(),
            HubError::UnknownToken => Cause::Unauthorized,
            HubError::Refused(Refusal::Busy | Refusal::Other { temporary: true, .. }) => Cause::Busy,
            HubError::Refused(_) => Cause::Invalid,
            HubError::Unreachable(_) | HubError::Malformed(_) => Cause::Unavailable,
        };
        Self::new(cause, error)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct AfterKey {
    #[param(value_type = Option<String>)]
    after: Option<PublicKey>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct AfterNumber {
    #[serde(default)]
    after: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct FromDay {
    /// For the next page, give the last day's `previous`.
    #[param(value_type = Option<String>)]
    from: Option<Date>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Naming {
    name: Name,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Confirmation {
    /// The bank's.
    reference: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Failure {
    reason: String,
    /// It was confirmed, and the bank has sent the money back since.
    #[serde(default)]
    came_back: bool,
}

#[derive(Serialize, ToSchema)]
struct HubHealth {
    /// In sentences.
    problems: Vec<String>,
}

/// What is wrong with the hub, such as a mirror that is down
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = HubHealth)))]
async fn status(staff: Staff) -> Answer<HubHealth> {
    let vitals = staff.0.vitals.ask(()).await?;
    // Such a hub can check no token, and `/ready` tells anybody as much.
    vitals.check_ready()?;
    staff.oversee(oversight::Request::Tokens).await?;
    Ok(Json(HubHealth { problems: vitals.problems() }))
}

/// A page of members
#[utoipa::path(get, path = "/v1/members", params(AfterKey), responses((status = OK, body = MemberPage)))]
async fn members(staff: Staff, Query(AfterKey { after }): Query<AfterKey>) -> Answer<MemberPage> {
    staff.call(move |hub| office!(hub, Request::Members { after } => Members)).await
}

/// The member with a name
#[utoipa::path(get, path = "/v1/names/{name}", responses((status = OK, body = Member)))]
async fn member(staff: Staff, Path(name): Path<Name>) -> Answer<Member> {
    staff.call(move |hub| office!(hub, Request::Member(name) => Member)).await
}

/// Name a member
#[utoipa::path(put, path = "/v1/members/{key}", params(Was), request_body = Naming, responses((status = OK, body = Member)))]
async fn set_name(
    staff: Staff,
    Path(key): Path<PublicKey>,
    Query(was): Query<Was>,
    Json(Naming { name }): Json<Naming>,
) -> Answer<Member> {
    let request =
        was.value()?.map_or(Request::SetName(key, Some(name)), |was| Request::Rename { key, name, was });
    staff.call(move |hub| office!(hub, request => Member)).await
}

/// A page of a member's signed statement for a day that is closed
#[utoipa::path(get, path = "/v1/members/{key}/days/{day}", params(DayPage), responses((status = OK, body = DayStatement)))]
async fn statement(
    staff: Staff,
    Path((account, day)): Path<(PublicKey, Date)>,
    Query(DayPage { page }): Query<DayPage>,
) -> Answer<Box<DayStatement>> {
    staff.call(move |hub| office!(hub, Request::DayStatement { account, day, page } => DayStatement)).await
}

/// A page of the withdrawals that have yet to be confirmed or failed
#[utoipa::path(get, path = "/v1/withdrawals", params(AfterNumber), responses((status = OK, body = WithdrawalPage)))]
async fn withdrawals(
    staff: Staff,
    Query(AfterNumber { after }): Query<AfterNumber>,
) -> Answer<WithdrawalPage> {
    staff.call(move |hub| office!(hub, Request::withdrawals(after) => Withdrawals)).await
}

/// One withdrawal, pending or ended
#[utoipa::path(get, path = "/v1/withdrawals/{number}", responses((status = OK, body = Withdrawal)))]
async fn withdrawal(staff: Staff, Path(number): Path<u64>) -> Answer<Box<Withdrawal>> {
    staff.call(move |hub| office!(hub, Request::withdrawal(number) => Withdrawal)).await
}

/// Say that a withdrawal has been paid. A repeat changes nothing
#[utoipa::path(post, path = "/v1/withdrawals/{number}/confirm", request_body = Confirmation, responses((status = OK, body = Withdrawal)))]
async fn confirm(
    staff: Staff,
    Path(number): Path<u64>,
    Json(Confirmation { reference }): Json<Confirmation>,
) -> Answer<Box<Withdrawal>> {
    staff.call(move |hub| office!(hub, Request::Confirm { number, reference } => Withdrawal)).await
}

/// Give a withdrawal back to its member, once
#[utoipa::path(post, path = "/v1/withdrawals/{number}/fail", request_body = Failure, responses((status = OK, body = Withdrawal)))]
async fn fail(
    staff: Staff,
    Path(number): Path<u64>,
    Json(Failure { reason, came_back }): Json<Failure>,
) -> Answer<Box<Withdrawal>> {
    staff.call(move |hub| office!(hub, Request::Fail { number, reason, came_back } => Withdrawal)).await
}

/// The last seven days that were closed, newest first
#[utoipa::path(get, path = "/v1/days", params(FromDay), responses((status = OK, body = Vec<Day>)))]
async fn days(staff: Staff, Query(FromDay { from }): Query<FromDay>) -> Answer<Vec<Day>> {
    staff.call(move |hub| office!(hub, Request::Days { from } => Days)).await
}

/// Close a day as of now. A repeat changes nothing
#[utoipa::path(put, path = "/v1/days/{day}", responses((status = OK, body = Day)))]
async fn close(staff: Staff, Path(day): Path<Date>) -> Answer<Day> {
    staff.call(move |hub| office!(hub, Request::Close(day) => Day)).await
}

/// A page of the requests that wait for a second person, and the latest that have ended
#[utoipa::path(get, path = "/v1/approvals", params(After), responses((status = OK, body = Overview)))]
async fn approvals(staff: Staff, Query(After { after, file }): Query<After>) -> Answer<Overview> {
    Ok(Json(*oversee!(staff, oversight::Request::Overview { after, file } => Overview)))
}

/// Approve another's request, which is carried out at once
#[utoipa::path(post, path = "/v1/approvals/{id}/approve", responses((status = OK, body = Approval)))]
async fn approve(staff: Staff, Path(id): Path<Name>) -> Answer<Approval> {
    Ok(Json(*oversee!(staff, oversight::Request::Approve(id) => Approval)))
}

/// Turn a request down, or take back your own
#[utoipa::path(post, path = "/v1/approvals/{id}/reject", responses((status = OK, body = Approval)))]
async fn reject(staff: Staff, Path(id): Path<Name>) -> Answer<Approval> {
    Ok(Json(*oversee!(staff, oversight::Request::Reject(id) => Approval)))
}
