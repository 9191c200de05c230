//! The routes for screening: the operator's service lists what is held, and releases or returns each.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{Id, Request, Review, WayBack};
use tallow_engine::{Address, Minimum, Payment, PaymentState, Reply, Seen, Stop};
use tallow_money::{Name, Ppm, Total};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::{Operator, Viewer};
use super::extract::{Json, Path, Query, Was};
use super::paging::{Paging, cursor_text};
use super::payments::Wait;
use super::{ApiError, Cause, Routes, Shared, ask};

/// A hub that can pay a deposit back does so within this time, and one that cannot may be down for long.
const HUB_PATIENCE: Duration = Duration::from_secs(5);
const HUB_POLL: Duration = Duration::from_millis(25);

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(screen))
        .routes(routes!(reviews))
        .routes(routes!(review))
        .routes(routes!(release))
        .routes(routes!(send_back))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Screening {
    pub screened: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReviewPage {
    /// Oldest first.
    pub reviews: Vec<Review>,
    /// The `after` of the next page, if there may be one.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Return {
    #[serde(flatten)]
    pub review: Review,
    /// The latest try at paying it back. A deposit or a remittance goes back by itself, and has none.
    pub payment: Option<Box<Payment>>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Returning {
    /// In place of the return address.
    to: Option<Address>,
    /// The least that must arrive of what this try sends, in the payer's asset.
    minimum: Option<Total>,
    /// Without a minimum: how far under the quote it lies. Defaults to 10,000.
    slippage_ppm: Option<Ppm>,
    /// How long to wait for the payment's end. Defaults to 40.
    wait_s: Option<u32>,
}

impl ReviewPage {
    pub(super) fn of(reviews: Vec<Review>, limit: usize) -> Self {
        let last = reviews.last().filter(|_| reviews.len() == limit);
        Self { next: last.map(|last| cursor_text(&last.cursor())), reviews }
    }
}

impl Returning {
    pub fn terms(self) -> Result<(WayBack, Duration), ApiError> {
        let minimum = match (self.minimum, self.slippage_ppm) {
            (Some(_), Some(_)) => return Err(ApiError::invalid("give minimum or slippage_ppm, not both")),
            (least, slippage) => least.map(Minimum::Amount).or(slippage.map(Minimum::Slippage)),
        };
        Ok((WayBack { to: self.to, minimum }, Wait { wait_s: self.wait_s }.duration()?))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Releasing {
    /// What the decision was made on. It is refused if the review holds another amount.
    amount: Option<Total>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ReturningReview {
    /// What the decision was made on. It is refused if the review holds another amount.
    amount: Option<Total>,
    /// In place of the return address.
    to: Option<Address>,
    /// The least that must arrive of what this try sends, in the payer's asset.
    minimum: Option<Total>,
    /// Without a minimum: how far under the quote it lies. Defaults to 10,000.
    slippage_ppm: Option<Ppm>,
    /// How long to wait for the payment's end. Defaults to 40.
    wait_s: Option<u32>,
}

/// Hold what arrives for an account until it is released or returned, or stop doing so
#[utoipa::path(put, path = "/v1/accounts/{account}/screening", params(Was), request_body = Screening, responses((status = NO_CONTENT)))]
async fn screen(
    _: Operator,
    State(api): Shared,
    Path(account): Path<Name>,
    Query(was): Query<Was>,
    Json(Screening { screened }): Json<Screening>,
) -> Result<StatusCode, ApiError> {
    let seen = |at| Seen::Stop(Stop::Screened(account), at);
    api.order(was.guard(Request::Screen { account, screened }, seen)?).await
}

/// A page of all accounts' reviews that are held, or whose return has not arrived
#[utoipa::path(get, path = "/v1/reviews", params(Paging), responses((status = OK, body = ReviewPage)))]
async fn reviews(
    _: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Json<ReviewPage>, ApiError> {
    let (after, limit) = (paging.after()?, paging.limit()?);
    Ok(Json(ReviewPage::of(ask!(api, Request::Reviews { after, limit }.into() => Reviews), limit)))
}

/// One review
#[utoipa::path(get, path = "/v1/accounts/{account}/reviews/{id}", responses((status = OK, body = Review)))]
async fn review(
    _: Viewer,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
) -> Result<Json<Review>, ApiError> {
    Ok(Json(*ask!(api, Request::Review { account, id }.into() => Review)))
}

/// Let the account have what is held. It happens once, however often it is asked for
#[utoipa::path(post, path = "/v1/accounts/{account}/reviews/{id}/release", params(Releasing), responses((status = OK, body = Review)))]
async fn release(
    _: Operator,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    Query(Releasing { amount }): Query<Releasing>,
) -> Result<Json<Review>, ApiError> {
    Ok(Json(*ask!(api, Request::Release { account, id, amount }.into() => Review)))
}

/// Send back what is held
///
/// It arrives at most once. The same request again gives its state, or tries again if it has fallen short.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/reviews/{id}/return",
    params(ReturningReview),
    responses(
        (status = OK, body = Return, description = "It is `returned`, or else `payment` says why not."),
        (status = ACCEPTED, body = Return, description = "The return is durable, and still on its way."),
    ),
)]
async fn send_back(
    _: Operator,
    State(api): Shared,
    Path((account, id)): Path<(Name, Id)>,
    Query(ReturningReview { amount, to, minimum, slippage_ppm, wait_s }): Query<ReturningReview>,
) -> Result<(StatusCode, Json<Return>), ApiError> {
    let (way, wait) = Returning { to, minimum, slippage_ppm, wait_s }.terms()?;
    let give_up = Instant::now() + wait.min(HUB_PATIENCE);
    let request = Request::Return { account, id, amount, way, wait };
    let payment =
        if let Reply::Payment(payment) = api.send_back(request).await? { Some(payment) } else { None };
    // The return has been made, so no answer from here on may say that nothing changed.
    let review = async {
        loop {
            let review = *ask!(api, Request::Review { account, id }.into() => Review);
            if !review.is_on_its_way() || Instant::now() >= give_up {
                return Ok(review);
            }
            sleep(HUB_POLL).await;
        }
    };
    let review = review.await.map_err(|it: ApiError| ApiError::new(Cause::Unavailable, it.error))?;
    let is_pending = review.is_on_its_way()
        || payment.as_ref().is_some_and(|payment| payment.state == PaymentState::Pending);
    Ok((if is_pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(Return { review, payment })))
}

impl super::Api {
    /// Each request for a refund or a return makes one try. After a restore it goes on to the try that has arrived.
    pub(super) async fn send_back(&self, request: Request) -> Result<Reply, ApiError> {
        for asked in 0..tallow_engine::MOST_SUPERSEDED {
            match self.ask(request.clone().into()).await? {
                Reply::Payment(payment) if payment.leads_on(asked) => {}
                reply => return Ok(reply),
            }
        }
        self.ask(request.into()).await
    }
}
