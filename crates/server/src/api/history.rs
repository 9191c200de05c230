//! An account's history, read from the disk without a round of the engine.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::header;
use axum::response::{AppendHeaders, IntoResponse};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallow_engine::Activity;
use tallow_engine::business::Sight;
use tallow_engine::statement::{self, Kind};
use tallow_journal::{DayKeys, Entry};
use tallow_wire::WallTime;
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::asker::Asker;
use super::auth::{Pager, Viewer};
use super::extract::{Query, page_size};
use super::pieces::pieces;
use super::search::Search;
use super::{Api, ApiError, Cause, Routes, Shared};
use crate::clock::wall_time;
use crate::events::Veil;
use crate::storage::PageCursor;

const MAX_PAGE: usize = 10_000;
/// Customers are many, and each page stays in memory until it has been read.
const MAX_CUSTOMER_PAGE: usize = 1000;
const MAX_ALIASES: usize = 32;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(history))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    /// Most recently changed first, as of the first page.
    pub entries: Vec<Activity>,
    /// The `before` of the next page. Only its absence marks the end: a page may be short before that.
    pub next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    /// The `next` of the page before.
    before: Option<String>,
    /// From 1 to 10,000. Defaults to 100. An account's own token gets at most 1,000.
    limit: Option<usize>,
    /// Only what began, ended or changed at this time or later.
    since: Option<WallTime>,
    /// Only what did so before this time.
    until: Option<WallTime>,
    /// Leave out what was listed before `since` and has only changed, so that each entry is in one period.
    #[serde(default)]
    only_new: bool,
    #[param(inline)]
    kind: Option<Kind>,
    #[param(inline)]
    state: Option<statement::State>,
    /// Part of a key, id, memo or reference, in any case.
    reference: Option<String>,
    /// Part of the receiver's address, or of the payer's address or name.
    counterparty: Option<String>,
    /// Part of either or of a remittance's note, or an amount.
    search: Option<String>,
    /// With commas between them, up to 32 nodes' ids or keys whose entries `search` finds too.
    aliases: Option<String>,
}

/// A page of the account's ended payments, receipts, credits and payouts
///
/// The header `Link` names the next page before this one has been read, so that a client can ask for both at once.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/history",
    params(Paging),
    responses((status = OK, body = HistoryPage)),
)]
async fn history(
    viewer: Viewer,
    State(api): Shared,
    Query(paging): Query<Paging>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    page(api, viewer.name.to_string(), Pager::Account(viewer), paging, query).await
}

/// `owner` is an account, or one of the operator's lists.
pub async fn page(
    api: Arc<Api>,
    owner: String,
    pager: Pager,
    Paging { before, limit, since, until, only_new, kind, state, reference, counterparty, search, aliases }: Paging,
    query: Option<String>,
) -> Result<impl IntoResponse, ApiError> {
    let limit = page_size_for(limit, pager.viewer())?;
    period(since, until)?;
    let [reference, counterparty, either] =
        [reference, counterparty, search].map(|it| Some(tallow_engine::fold(&it?)));
    let aliases: Vec<_> =
        aliases.iter().flat_map(|list| list.split_terminator(',')).map(tallow_engine::fold).collect();
    if aliases.len() > MAX_ALIASES {
        return Err(ApiError::invalid(format!("there are over {MAX_ALIASES} aliases")));
    }
    let search = Search { kind, state, reference, counterparty, either, aliases };
    api.check_current().await?;
    let turn = pager.turn(&api).await?;
    let veil = api.events.veil().await.map_err(unreadable)?;
    let before = before.map(|text| read_cursor(&text, &veil)).transpose()?;
    let (history, sight) = (api.history.clone(), api.sight(Asker::present()));
    // The turn is held even if the caller leaves.
    let walking = spawn_blocking(move || {
        let keys = &api.history.day_keys();
        let is_wanted = |entry: &Entry| {
            search.is_empty()
                || Activity::open(&entry.value, keys).ok().is_none_or(|it| search.may_match(&sight.of(it)))
        };
        let mut walk = api.history.walk_page(&owner, before, limit, (since, until), is_wanted)?;
        if only_new {
            api.history.keep_only_new(&mut walk)?;
        }
        Ok((walk, search, turn))
    });
    let (walk, search, turn) = walking.await.map_err(io::Error::other).flatten().map_err(unreadable)?;
    let next = walk.next.map(|next| format!("{}-{}", veil.hide(next.row), veil.hide(next.newest)));
    let is_filter =
        |pair: &&str| !pair.is_empty() && !pair.starts_with("limit=") && !pair.starts_with("before=");
    let filters: String = query
        .iter()
        .flat_map(|query| query.split('&'))
        .filter(is_filter)
        .flat_map(|pair| ["&", pair])
        .collect();
    let link = next
        .as_ref()
        .map(|next| (header::LINK, format!("<?limit={limit}{filters}&before={next}>; rel=\"next\"")));
    let writing = spawn_blocking(move || {
        let page = history
            .entries_of(walk)
            .and_then(|entries| write_page(&entries, (&history.day_keys(), sight), &search, next));
        let page = page.inspect_err(|error| tracing::error!(%error, "the history cannot be read"))?;
        io::Result::Ok(pieces(page.into(), turn.per_piece()).map(io::Result::Ok))
    });
    let body = Body::from_stream(stream::once(async { writing.await? }).try_flatten());
    Ok(([(header::CONTENT_TYPE, "application/json")], AppendHeaders(link), body))
}

pub fn page_size_for(limit: Option<usize>, viewer: Option<&Viewer>) -> Result<usize, ApiError> {
    let limit = page_size(limit, MAX_PAGE)?;
    Ok(if viewer.is_some_and(|it| it.is_owner) { limit.min(MAX_CUSTOMER_PAGE) } else { limit })
}

/// All of time, unless it is bounded.
pub fn period(since: Option<WallTime>, until: Option<WallTime>) -> Result<(WallTime, WallTime), ApiError> {
    let (since, until) = (since.unwrap_or_default(), until.unwrap_or(WallTime(u64::MAX)));
    if since > until {
        Err(ApiError::invalid("the period ends before it begins"))
    } else {
        Ok((since, until))
    }
}

fn read_cursor(text: &str, veil: &Veil) -> Result<PageCursor, ApiError> {
    let reveal = |hidden: &str| Some(veil.reveal(hidden.parse().ok()?));
    let cursor = text
        .split_once('-')
        .and_then(|(row, newest)| Some(PageCursor { row: reveal(row)?, newest: reveal(newest)? }));
    cursor.ok_or_else(|| ApiError::invalid("before is not a page's cursor"))
}

pub fn unreadable(error: io::Error) -> ApiError {
    if error.kind() == io::ErrorKind::InvalidInput {
        return ApiError::invalid(error);
    }
    tracing::error!(%error, "the history cannot be read");
    ApiError::new(Cause::Unavailable, "the history cannot be read: see the node's log")
}

fn write_page(
    entries: &[Entry],
    (keys, sight): (&DayKeys, Sight),
    search: &Search,
    next: Option<String>,
) -> io::Result<Vec<u8>> {
    let now = wall_time();
    let as_of_now = |activity| match activity {
        Activity::Invoice(mut invoice) => {
            invoice.expire_by(now);
            Activity::Invoice(invoice)
        }
        Activity::Received(receipt) => Activity::Received(receipt.credited()),
        other => other,
    };
    let entries = entries
        .iter()
        .map(|entry| Activity::open(&entry.value, keys).map(|it| as_of_now(sight.of(it))))
        .collect::<Result<_, _>>();
    let mut entries: Vec<_> = entries.map_err(io::Error::other)?;
    entries.retain(|activity| search.matches(activity));
    Ok(serde_json::to_vec(&HistoryPage { entries, next })?)
}
