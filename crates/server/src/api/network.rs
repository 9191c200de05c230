//! The network's nodes, and which of them may carry this node's payments.

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tallow_engine::routes::{NodePage, Relays};
use tallow_engine::{Change, Request};
use tallow_wire::NodeId;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, Path, Query, Was};
use super::{ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(nodes)).routes(routes!(set_relays)).routes(routes!(set_relay))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct After {
    /// The `next` of the page before.
    after: Option<NodeId>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RelayChoice {
    may_relay: bool,
}

/// A page of the nodes that this one knows of, itself included
#[utoipa::path(get, path = "/v1/nodes", params(After), responses((status = OK, body = NodePage)))]
async fn nodes(
    _: Operator,
    State(api): Shared,
    Query(After { after }): Query<After>,
) -> Result<Json<NodePage>, ApiError> {
    Ok(Json(ask!(api, Request::Nodes { after } => Nodes)))
}

/// Keep this node's payments to some relays, or off some. It holds for every bundle that has yet to be sent
#[utoipa::path(put, path = "/v1/relays", params(Was), request_body = Relays, responses((status = NO_CONTENT)))]
async fn set_relays(
    _: Operator,
    State(api): Shared,
    Query(was): Query<Was>,
    Json(relays): Json<Relays>,
) -> Result<StatusCode, ApiError> {
    api.order(was.change(Change::Relays, relays)?).await
}

/// Bar or allow one relay. The others stay as they are
#[utoipa::path(put, path = "/v1/relays/{node}", request_body = RelayChoice, responses((status = NO_CONTENT)))]
async fn set_relay(
    _: Operator,
    State(api): Shared,
    Path(node): Path<NodeId>,
    Json(RelayChoice { may_relay }): Json<RelayChoice>,
) -> Result<StatusCode, ApiError> {
    api.order(Request::SetRelay { node, may_relay }).await
}
