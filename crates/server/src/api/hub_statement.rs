//! The node's own statement at a hub, in the hub's words.

use std::io;
use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tallow_engine::Request;
use tallow_ledger::office::{self, Date, DayStatement};
use tallow_ledger::{Line, PAGE, Posting, Summary, Totals};
use tallow_money::{Name, Signed, Total};
use tallow_wire::{PublicKey, WallTime};
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::auth::Operator;
use super::extract::{Json, Path, Query};
use super::{Api, ApiError, Cause, Routes, Shared, ask};
use crate::{HubClient, HubError, office};

const TIMEOUT: Duration = Duration::from_secs(5);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(hub_statement)).routes(routes!(hub_day))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HubStatement {
    /// Oldest first.
    pub lines: Vec<HubLine>,
    /// The `after` of the next page, if there may be one.
    pub next: Option<u64>,
    /// On the last page, and as of its last line. A hub of the release before gives none.
    pub totals: Option<Vec<HubTotals>>,
}

/// `lines - funded + released + captured = available`, exactly.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HubTotals {
    pub asset: Name,
    /// The sum of all the statement's lines.
    pub lines: Signed,
    /// What the account has put into holds, and what their payees have released back to it.
    pub funded: Total,
    pub released: Total,
    /// What it has taken from others' holds.
    pub captured: Total,
    /// In the account, and in no hold.
    pub available: Total,
}

impl HubTotals {
    pub fn of(summary: &Summary) -> Vec<Self> {
        let of = |(&asset, &Totals { funded, released, captured, available })| {
            let lines = Signed::from(available + funded) - released - captured;
            Self { asset, lines, funded, released, captured, available }
        };
        summary.assets.iter().map(of).collect()
    }
}

/// Money that entered or left the node's hub account other than through a hold.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HubLine {
    pub number: u64,
    pub at: WallTime,
    pub asset: Name,
    pub amount: Signed,
    /// The other hub account. It is absent for money that came from outside the hub, or left it.
    pub counterparty: Option<PublicKey>,
    /// The account that is to be credited at the receiving node.
    pub memo: Option<Name>,
    /// The bank's reference, or what has become of a withdrawal.
    pub reference: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Paging {
    /// A line's number. They count from 1.
    #[serde(default)]
    after: u64,
}

/// A page of the node's statement at a hub: deposits, withdrawals and transfers, and what holds have moved
#[utoipa::path(get, path = "/v1/hubs/{hub}/statement", params(Paging), responses((status = OK, body = HubStatement)))]
async fn hub_statement(
    _: Operator,
    State(api): Shared,
    Path(hub): Path<Name>,
    Query(Paging { after }): Query<Paging>,
) -> Result<Json<HubStatement>, ApiError> {
    let read = move |hub: &mut HubClient, own| {
        let (summary, page) = (hub.summary(own)?, hub.statement_pages(own, after).next().transpose()?);
        Ok((own, summary, page.unwrap_or_default(), hub.references(own, after)?))
    };
    let (_, (own, summary, mut page, mut references)) = api.read_hub(hub, read).await?;
    page.retain(|line| summary.as_ref().is_none_or(|summary| line.number <= summary.lines));
    let next = page.last().filter(|_| page.len() == PAGE).map(|last| last.number);
    let totals = summary.as_ref().filter(|_| next.is_none()).map(HubTotals::of);
    let line = |line @ Line { number, at, posting: Posting { asset, .. }, memo, .. }| {
        let (amount, counterparty) = line.as_seen_by(own);
        HubLine { number, at, asset, amount, counterparty, memo, reference: references.remove(&number) }
    };
    Ok(Json(HubStatement { lines: page.into_iter().map(line).collect(), next, totals }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct DayPage {
    /// They count from 0.
    #[serde(default)]
    pub page: u64,
}

/// A page of the hub's signed statement for a day that it has closed. The node has checked the signature
#[utoipa::path(get, path = "/v1/hubs/{hub}/days/{day}", params(DayPage), responses((status = OK, body = DayStatement)))]
async fn hub_day(
    _: Operator,
    State(api): Shared,
    Path((hub, day)): Path<(Name, Date)>,
    Query(DayPage { page }): Query<DayPage>,
) -> Result<Json<DayStatement>, ApiError> {
    let read = move |hub: &mut HubClient, account| office!(hub, office::Request::DayStatement { account, day, page } => DayStatement);
    let (key, statement) = api.read_hub(hub, read).await?;
    if (statement.hub, statement.member.node_id(), statement.day) != (key, api.id, day)
        || !statement.is_signed_as(page)
    {
        return Err(ApiError::new(
            Cause::Unreachable,
            "the hub has not signed the statement that was asked for",
        ));
    }
    Ok(Json(*statement))
}

impl Api {
    /// `read` is given the node's own key. The hub's comes with its answer.
    async fn read_hub<T: Send + 'static>(
        &self,
        hub: Name,
        read: impl FnOnce(&mut HubClient, PublicKey) -> Result<T, HubError> + Send + 'static,
    ) -> Result<(PublicKey, T), ApiError> {
        let endpoint = ask!(self, Request::Settings => Settings).hubs.remove(&hub);
        let endpoint =
            endpoint.ok_or_else(|| ApiError::new(Cause::NotFound, format!("there is no hub named {hub}")))?;
        // One at a time, since it draws on the allowance with which the node reads its deposits.
        let key = self.hub_key.clone().lock_owned().await;
        let read =
            move || Ok((endpoint.key, read(&mut HubClient::new(&key, endpoint, TIMEOUT)?, key.public())?));
        let answer = spawn_blocking(read).await.unwrap_or_else(|error| Err(io::Error::other(error).into()));
        answer.map_err(|error| match error {
            HubError::Declined(_) => ApiError::new(Cause::NotFound, error),
            _ => ApiError::new(Cause::Unreachable, error),
        })
    }
}
