//! A maker's routes for its trades, its hedges and its profit.

use axum::extract::{RawQuery, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tallow_engine::business::{Profit, Request};
use tallow_engine::prices::{Hedge, NewHedge};
use tallow_engine::{Numbering, TradePage};
use tallow_money::Name;
use tallow_wire::WallTime;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::auth::{Operator, Pager};
use super::extract::{Json, KeyHeader, Query};
use super::history::{self, HistoryPage, Paging, page_size_for, period};
use super::statements::read;
use super::{ApiError, Routes, Shared, ask};
use crate::storage::HistoryReader;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(trades)).routes(routes!(hedges, record_hedge)).routes(routes!(profit))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct WhichTrades {
    /// The number of the last trade that the caller has.
    after: Option<u64>,
    /// Only this many of the newest.
    latest: Option<u64>,
    /// The first moment of the period.
    since: Option<WallTime>,
    /// The first moment after it.
    until: Option<WallTime>,
    /// From 1 to 10,000. Defaults to 100.
    limit: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct WhichProfit {
    /// Each is rounded down to a quarter of an hour, unless it is yet to come.
    since: Option<WallTime>,
    until: Option<WallTime>,
    /// An asset that the maker trades. Defaults to its unit.
    unit: Option<Name>,
}

/// A page of the maker's swaps, summed by second and pair, oldest first
#[utoipa::path(get, path = "/v1/maker/trades", params(WhichTrades), responses((status = OK, body = TradePage)))]
async fn trades(
    operator: Operator,
    State(api): Shared,
    Query(query): Query<WhichTrades>,
) -> Result<Response, ApiError> {
    let ((since, until), limit) = (period(query.since, query.until)?, page_size_for(query.limit, None)?);
    let (after, last) = (query.after.unwrap_or(0), ask!(api, Request::ListTrades.into() => LastTrade));
    if after > last {
        return Err(ApiError::invalid(format!("there is no trade {after}: the last is {last}")));
    }
    let page = move |history: &HistoryReader| {
        let find = |key: &_| Ok(history.find(key)?.map(|entry| entry.value));
        let numbering = Numbering::of_trades(find)?;
        let older = query.latest.map_or(0, |latest| numbering.count_to(last).saturating_sub(latest));
        TradePage::read(find, (after.max(numbering.number_of(older)), last), since..until, limit)
    };
    read(&api, &Pager::Node(operator), page).await.map(|(page, turn)| turn.send(&page))
}

/// A page of the hedges that were recorded, newest first
#[utoipa::path(get, path = "/v1/maker/hedges", params(Paging), responses((status = OK, body = HistoryPage)))]
async fn hedges(
    operator: Operator,
    State(api): Shared,
    Query(paging): Query<Paging>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    history::page(api, Hedge::OWNER.into(), Pager::Node(operator), paging, query).await
}

/// Record a trade that was made outside, once for each key. It moves the maker's positions
#[utoipa::path(
    post,
    path = "/v1/maker/hedges",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = NewHedge,
    responses((status = OK, body = Hedge)),
)]
async fn record_hedge(
    _: Operator,
    State(api): Shared,
    header: KeyHeader,
    Json(new): Json<NewHedge>,
) -> Result<Json<Hedge>, ApiError> {
    let new = NewHedge { key: header.or_field(new.key)?, ..new };
    Ok(Json(*ask!(api, Request::Hedge(new).into() => Hedge)))
}

/// What a maker has made in a period, in one unit
#[utoipa::path(get, path = "/v1/maker/profit", params(WhichProfit), responses((status = OK, body = Profit)))]
async fn profit(
    _: Operator,
    State(api): Shared,
    Query(WhichProfit { since, until, unit }): Query<WhichProfit>,
) -> Result<Json<Profit>, ApiError> {
    let (since, until) = period(since, until)?;
    Ok(Json(*ask!(api, Request::Profit { since, until, unit }.into() => Profit)))
}
