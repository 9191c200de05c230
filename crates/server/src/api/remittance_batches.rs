//! Batches of firm quotes and of payouts. Each line does what its own route does.

use axum::body::Body;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tallow_engine::Request;
use tallow_engine::business::{Id, Remit};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::batch::Opening;
use super::extract::parse_json;
use super::{ApiError, NewFirmQuote, Outcome, PaidOut, Routes, Taking};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(batch_of_quotes)).routes(routes!(batch_of_payout_steps))
}

/// It has one of `take` and `paid_out`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutStep {
    /// The remittance's.
    pub id: Id,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub take: Option<Taking>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paid_out: Option<PaidOut>,
}

/// Get many firm quotes, one JSON object to a line
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/batches/quotes",
    request_body(content = NewFirmQuote, content_type = "application/x-ndjson"),
    responses((status = OK, body = Outcome, content_type = "application/x-ndjson")),
)]
async fn batch_of_quotes(batch: Opening, body: Body) -> impl IntoResponse {
    batch
        .serve(body, |Opening { api, sender, .. }, line| {
            parse_json::<NewFirmQuote>(line)?.into_request(api, (sender.name, sender.home), sender.is_owner())
        })
        .await
}

/// Take many remittances, or say that they are paid out, one JSON object to a line
///
/// Hand nothing over until the outcome of its `take` has come.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/batches/remittances",
    request_body(content = PayoutStep, content_type = "application/x-ndjson"),
    responses((status = OK, body = Outcome, content_type = "application/x-ndjson")),
)]
async fn batch_of_payout_steps(batch: Opening, body: Body) -> impl IntoResponse {
    batch
        .serve(body, |batch, line| {
            let PayoutStep { id, take, paid_out } = parse_json(line)?;
            let step = match (take, paid_out) {
                (Some(Taking { key, amount }), None) => Remit::Take { id, key, amount },
                (None, Some(PaidOut { reference })) => Remit::PaidOut { id, reference },
                _ => return Err(ApiError::invalid("give one of take and paid_out")),
            };
            Ok(Request::Remit(batch.sender.name, step))
        })
        .await
}
