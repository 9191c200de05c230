//! The routes for packets that an ILP client may have taken without being paid.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallow_engine::Request;
use tallow_engine::books::UnpaidPacket;
use tallow_engine::business::Id;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, Path, Query};
use super::paging::{Paging, cursor_text};
use super::{ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(unpaid_packets)).routes(routes!(pay_packet)).routes(routes!(dismiss_packet))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnpaidPage {
    pub packets: Vec<UnpaidPacket>,
    /// The `after` of the next page, if there may be one.
    pub next: Option<String>,
}

/// A page of the packets that ILP clients may have taken without being paid
#[utoipa::path(get, path = "/v1/unpaid-packets", params(Paging), responses((status = OK, body = UnpaidPage)))]
async fn unpaid_packets(
    _: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
) -> Result<Json<UnpaidPage>, ApiError> {
    let (after, limit) = (paging.after()?, paging.limit()?);
    let packets = ask!(api, Request::UnpaidPackets { after, limit } => UnpaidPackets);
    let next = packets.last().filter(|_| packets.len() == limit).map(|last| cursor_text(&last.id));
    Ok(Json(UnpaidPage { packets, next }))
}

/// Credit the account with the packet, from the operator's own money
#[utoipa::path(post, path = "/v1/unpaid-packets/{id}/pay", responses((status = NO_CONTENT)))]
async fn pay_packet(_: Operator, State(api): Shared, Path(id): Path<Id>) -> Result<StatusCode, ApiError> {
    api.order(Request::SettlePacket { id, pays: true }).await
}

/// Take the packet off the list, unpaid
#[utoipa::path(post, path = "/v1/unpaid-packets/{id}/dismiss", responses((status = NO_CONTENT)))]
async fn dismiss_packet(_: Operator, State(api): Shared, Path(id): Path<Id>) -> Result<StatusCode, ApiError> {
    api.order(Request::SettlePacket { id, pays: false }).await
}
