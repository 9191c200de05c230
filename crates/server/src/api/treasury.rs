//! The treasury's routes and metrics.

use std::fmt;

use axum::extract::State;
use axum::http::StatusCode;
use prometheus_client::metrics::MetricType::{Counter, Gauge};
use tallow_engine::treasury::TreasuryView;
use tallow_engine::{Band, Change, Move, business};
use tallow_money::Method;
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, Path, Query, Was};
use super::metrics::{Out, by_reason};
use super::{ApiError, Routes, Shared, ask};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(treasury)).routes(routes!(set_band, remove_band))
}

/// Each method's funds and runway, what to move, and the demand that was turned away
#[utoipa::path(get, path = "/v1/treasury", responses((status = OK, body = TreasuryView)))]
async fn treasury(_: Operator, State(api): Shared) -> Result<Json<TreasuryView>, ApiError> {
    Ok(Json(*ask!(api, business::Request::Treasury.into() => Treasury)))
}

/// Be warned when a method's funds leave this range
#[utoipa::path(put, path = "/v1/bands/{method}", params(Was), request_body = Band, responses((status = NO_CONTENT)))]
async fn set_band(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    Query(was): Query<Was>,
    Json(band): Json<Band>,
) -> Result<StatusCode, ApiError> {
    api.order(was.change(|it| Change::Band(method, it), Some(band))?).await
}

/// Remove a method's band
#[utoipa::path(delete, path = "/v1/bands/{method}", params(Was), responses((status = NO_CONTENT)))]
async fn remove_band(
    _: Operator,
    State(api): Shared,
    Path(method): Path<Method>,
    Query(was): Query<Was>,
) -> Result<StatusCode, ApiError> {
    api.order(was.change(|it| Change::Band(method, it), None)?).await
}

pub fn metrics(out: &mut Out, view: &TreasuryView) -> fmt::Result {
    let methods = || view.methods.iter().map(|it| (("method", it.method.to_string()), it));
    let positions = || view.positions.iter().map(|it| (("asset", it.asset.to_string()), it));
    let runway = |label, seconds: Option<u64>| Some(([label], seconds? as f64));
    let due = |label, due: &Option<Move>| {
        due.as_ref().map(|it| ([label, ("action", it.action.verb().into())], it.amount.to_f64()))
    };
    let funds = methods().map(|(label, it)| ([label], it.funds.to_f64()));
    out.each(Gauge, "funds", "What the node can pay with", funds)?;
    let runways = methods().filter_map(|(label, it)| runway(label, it.runway_s));
    out.each(Gauge, "runway_seconds", "How long funds that fall will last", runways)?;
    let moves = methods().filter_map(|(label, it)| due(label, &it.due));
    out.each(Gauge, "rebalance_due", "What the operator should deposit or withdraw", moves)?;
    let runways = positions().filter_map(|(label, it)| runway(label, it.runway_s));
    out.each(Gauge, "maker_runway_seconds", "How long until the position is at its limit", runways)?;
    let hedges = positions().filter_map(|(label, it)| due(label, &it.due));
    out.each(Gauge, "hedge_due", "What the operator should buy or sell", hedges)?;
    out.each(
        Counter,
        "turned_away",
        "Refusals for want of a limit, a lane or money",
        by_reason(&view.turned_away_counts),
    )
}
