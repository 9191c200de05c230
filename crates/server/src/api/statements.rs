//! The routes for one account's statement, and for the transactions of all accounts.

use std::io;

use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tallow_engine::{Request, business, own_account};
use tallow_money::{Method, Name, Signed, Total};
use tallow_wire::WallTime;
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::asker::Asker;
use super::auth::{Operator, Pager, Viewer};
use super::extract::Query;
use super::history::{page_size_for, period, unreadable};
use super::paging::{cursor_text, read_cursor};
use super::shares::Turn;
use super::{Api, ApiError, Routes, Shared, ask};
use crate::clock::wall_time;
use crate::events::Veil;
use crate::statements::{self, Bookmark, Ledger, Transaction};
use crate::storage::HistoryReader;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(statement)).routes(routes!(transactions))
}

/// `opening` and the amounts on all pages add up to `closing`, exactly.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    pub account: Name,
    pub method: Method,
    pub opening: Signed,
    pub closing: Signed,
    /// Newest first.
    pub lines: Vec<Transaction>,
    /// The `before` of the next page. Only its absence marks the end.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TransactionPage {
    /// Oldest first.
    pub lines: Vec<Transaction>,
    /// The `after` of the next page. Only its absence marks the end.
    pub next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct OfAccount {
    /// Defaults to the account's home method.
    method: Option<Method>,
    /// The first moment of the period.
    since: Option<WallTime>,
    /// The first moment after it.
    until: Option<WallTime>,
    /// The `next` of the page before, which was for the same method.
    before: Option<String>,
    /// From 1 to 10,000. Defaults to 100. An account's own token gets at most 1,000.
    limit: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct OfAll {
    since: Option<WallTime>,
    until: Option<WallTime>,
    /// The `next` of the page before.
    after: Option<String>,
    /// From 1 to 10,000. Defaults to 100.
    limit: Option<usize>,
}

/// A page of what changed one balance in a period, with the balance after each line
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/statement",
    params(OfAccount),
    responses((status = OK, body = Statement)),
)]
async fn statement(
    viewer: Viewer,
    State(api): Shared,
    Query(query): Query<OfAccount>,
) -> Result<Response, ApiError> {
    let (account, limit) = (viewer.name, page_size_for(query.limit, Some(&viewer))?);
    if account == own_account() {
        return Err(ApiError::invalid(format!(
            "{account} has no statement, since the node's equity is no balance: see the books, the income, and the \
             node's statement at its hub"
        )));
    }
    let ((since, until), now) = (period(query.since, query.until)?, wall_time());
    let pager = Pager::Account(viewer);
    let view = ask!(api, Request::Account(account) => Account);
    let method = query.method.unwrap_or(view.address.method);
    if method != view.address.method && view.balances.iter().all(|it| it.method != method) {
        return Err(ApiError::invalid(format!("the account has never held {method}")));
    }
    let veil = api.events.veil().await.map_err(unreadable)?;
    let mark = query.before.map(|text| read_bookmark(&text, &veil)).transpose()?;
    let mut latest = None;
    if mark.is_none() && since <= now && now < until {
        let (newest, _) = read(&api, &pager, move |history| history.newest(account.as_str())).await?;
        let request = business::Request::BookedBalance { account, method };
        let balance = ask!(api, request.into() => Balance);
        // If the period has ended meanwhile, that balance may hold what came after it.
        latest = (wall_time() < until).then_some((newest, balance));
    }
    let sight = api.sight(Asker::present());
    let page = move |history: &HistoryReader| {
        let ledger = Ledger { history, account, method, sight };
        let mark = match mark {
            Some(mark) if history.is_row_of(account.as_str(), mark.row.unwrap_or(u64::MAX))? => mark,
            Some(_) => return Err(io::Error::new(io::ErrorKind::InvalidInput, NOT_A_CURSOR)),
            None => {
                let mark = ledger.open(since, until)?;
                // If a row has come since the engine was asked, that row's balance is as recent.
                let closing =
                    latest.filter(|(newest, _)| *newest == mark.row).map_or(mark.closing, |it| it.1);
                Bookmark { closing, balance: closing, at: until.min(now), ..mark }
            }
        };
        let (lines, next) = ledger.page(mark, limit)?;
        let next = next.map(|next| write_bookmark(next, &veil));
        Ok(Statement { account, method, opening: mark.opening, closing: mark.closing, lines, next })
    };
    read(&api, &pager, page).await.map(|(page, turn)| turn.send(&page))
}

/// A page of what changed any account's balance in a period, closed accounts included
#[utoipa::path(get, path = "/v1/transactions", params(OfAll), responses((status = OK, body = TransactionPage)))]
async fn transactions(
    operator: Operator,
    State(api): Shared,
    Query(query): Query<OfAll>,
) -> Result<Response, ApiError> {
    let limit = page_size_for(query.limit, None)?;
    let (since, until) = period(query.since, query.until)?;
    let after =
        query.after.map(|text| text.parse()).transpose().map_err(|_| ApiError::invalid(NOT_A_CURSOR))?;
    api.node.ready()?;
    api.check_current().await?;
    let veil = api.events.veil().await.map_err(unreadable)?;
    let sight = api.sight(Asker::present());
    let page = move |history: &HistoryReader| {
        let start = after.map_or_else(|| history.place_of(since), |hidden| Ok(veil.reveal(hidden)))?;
        let end = history.place_of(until)?;
        if start > history.end()? {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, NOT_A_CURSOR));
        }
        let (lines, next) = statements::of_all_accounts(history, (start, end), limit, sight)?;
        Ok(TransactionPage { lines, next: next.map(|place| veil.hide(place).to_string()) })
    };
    read(&api, &Pager::Node(operator), page).await.map(|(page, turn)| turn.send(&page))
}

/// Reads the disk in the account's turn, which is held even if the caller leaves.
pub(super) async fn read<T: Send + 'static>(
    api: &Api,
    pager: &Pager,
    look: impl FnOnce(&HistoryReader) -> io::Result<T> + Send + 'static,
) -> Result<(T, Turn), ApiError> {
    let (turn, history) = (pager.turn(api).await?, api.history.clone());
    let reading = spawn_blocking(move || Ok((look(&history)?, turn)));
    reading.await.map_err(io::Error::other).flatten().map_err(unreadable)
}

const NOT_A_CURSOR: &str = "this is not a page's cursor";

fn write_bookmark(mark: Bookmark, veil: &Veil) -> String {
    let Bookmark { opening, closing, earlier, row, balance, at, is_summed } = mark;
    let fields = (
        [opening.0, closing.0, balance.0],
        [earlier, row].map(|row| row.map(|row| veil.hide(row))),
        (at, is_summed),
    );
    cursor_text(&fields)
}

/// A caller who alters its amounts misleads only itself.
fn read_bookmark(text: &str, veil: &Veil) -> Result<Bookmark, ApiError> {
    let (amounts, rows, (at, is_summed)): ([i128; 3], [Option<u64>; 2], _) = read_cursor(text)
        .filter(|(amounts, ..): &([i128; 3], _, _)| {
            amounts.iter().all(|it| it.unsigned_abs() <= Total::MAX.0)
        })
        .ok_or_else(|| ApiError::invalid(NOT_A_CURSOR))?;
    let [opening, closing, balance] = amounts.map(Signed);
    let [earlier, row] = rows.map(|row| row.map(|row| veil.reveal(row)));
    Ok(Bookmark { opening, closing, earlier, row, balance, at, is_summed })
}
