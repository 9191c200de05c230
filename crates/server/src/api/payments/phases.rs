//! What a slow payment has waited for. It is not part of the payment, whose every repeat must get the same answer.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tallow_engine::{PaymentPhase, Request};
use tallow_money::Name;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::api::auth::Viewer;
use crate::api::extract::{Json, Path};
use crate::api::{ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(payment_phases))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PaymentPhases {
    pub phases: Vec<PhaseTime>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct PhaseTime {
    pub phase: PaymentPhase,
    pub ms: u64,
}

/// What a payment that has taken a second or more has waited for
///
/// The node knows that of pending payments and of its latest 4,096 slow ones, since it started. For any other key the list is empty.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/payments/{key}/phases",
    responses((status = OK, body = PaymentPhases)),
)]
async fn payment_phases(
    _: Viewer,
    State(api): Shared,
    Path((account, key)): Path<(Name, String)>,
) -> Result<Json<PaymentPhases>, ApiError> {
    let phases = ask!(api, Request::Phases { account, key } => Phases).all();
    let times = phases.map(|(phase, time)| PhaseTime { phase, ms: time.as_millis() as u64 });
    Ok(Json(PaymentPhases { phases: times.filter(|it| it.ms > 0).collect() }))
}
