//! Events as a server-sent stream, which resumes from the `id` of the last one that was read.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tallow_journal::JournalStatus;
use tallow_money::Name;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::asker::Asker;
use super::auth::{Customer, Operator};
use super::extract::{Json, Path, Query};
use super::history::unreadable;
use super::lines::write_line;
use super::{Api, ApiError, Cause, Routes, Shared, UNBUFFERED};
use crate::events::{Cursor, Event, Follower, WebhookView};

/// For each account, and for the operator.
const MAX_STREAMS: usize = 8;
/// A quiet stream repeats its cursor this often, so that proxies keep it open and a client that has gone is noticed.
const HEARTBEAT: Duration = Duration::from_secs(15);
const LATEST_NOTICES: usize = 100;
const EVENT_STREAM: &str = "text/event-stream";

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(all_events))
        .routes(routes!(account_events))
        .routes(routes!(notices))
        .routes(routes!(webhooks))
}

pub fn recorded_routes() -> Routes {
    Routes::new().routes(routes!(discard))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Resume {
    /// `start`, or an `id` that a stream gave. A `Last-Event-ID` header overrides it. Defaults to now.
    #[param(value_type = Option<String>)]
    after: Option<Cursor>,
}

/// How many streams each account has open. The operator's are under `None`.
#[derive(Default)]
pub struct Streams(Mutex<HashMap<Option<Name>, usize>>);

struct Listener {
    api: Arc<Api>,
    reader: Reader,
    follower: Follower,
    asker: Asker,
}

enum Reader {
    Operator(Operator),
    Customer(Customer),
}

impl Reader {
    fn account(&self) -> Option<Name> {
        if let Self::Customer(customer) = self { Some(customer.name) } else { None }
    }
}

/// A standard client gives up for good on any status but 200, so a node that is starting tells it to come back.
struct NotStarting;

impl FromRequestParts<Arc<Api>> for NotStarting {
    type Rejection = Response;
    async fn from_request_parts(_: &mut Parts, api: &Arc<Api>) -> Result<Self, Response> {
        let is_primary = |journal: JournalStatus| !journal.standby.is_some_and(|it| it.is_standby);
        if api.node.ready().is_ok() || !api.journal.ask(()).await.is_ok_and(is_primary) {
            return Ok(Self);
        }
        let headers = [(header::CONTENT_TYPE, EVENT_STREAM), (header::CACHE_CONTROL, "no-cache")];
        Err((headers, ": the node is starting\nretry: 1000\n\n").into_response())
    }
}

/// Every account's events, and the node's notices
#[utoipa::path(
    get,
    path = "/v1/events",
    params(Resume),
    responses((status = OK, body = String, content_type = "text/event-stream", description = "Each `data:` line is an `Event`.")),
)]
async fn all_events(
    _: NotStarting,
    operator: Operator,
    State(api): Shared,
    Query(resume): Query<Resume>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    api.node.ready()?;
    Listener::new(api, Reader::Operator(operator), resume.cursor(&headers)?)?.respond().await
}

/// The account's finished and received payments, credits and payouts, as they happen
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/events",
    params(Resume),
    responses((status = OK, body = String, content_type = "text/event-stream", description = "Each `data:` line is an `Event`.")),
)]
async fn account_events(
    _: NotStarting,
    customer: Customer,
    State(api): Shared,
    Query(resume): Query<Resume>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    Listener::new(api, Reader::Customer(customer), resume.cursor(&headers)?)?.respond().await
}

/// The latest 100 events that moved no money, newest first
#[utoipa::path(get, path = "/v1/notices", responses((status = OK, body = Vec<Event>)))]
async fn notices(_: Operator, State(api): Shared) -> Result<Json<Vec<Event>>, ApiError> {
    // Until then it is not certain which tokens are revoked.
    api.node.ready()?;
    let latest = api.events.notices.after(0).into_iter().rev().take(LATEST_NOTICES);
    Ok(Json(latest.map(|notice| Event::of_notice(notice, Cursor::default())).collect()))
}

/// Each webhook's trouble, and the events that its server has refused
#[utoipa::path(get, path = "/v1/webhooks", responses((status = OK, body = BTreeMap<String, WebhookView>)))]
async fn webhooks(_: Operator, State(api): Shared) -> Json<BTreeMap<Name, WebhookView>> {
    Json(api.events.webhook_views(api.sight(Asker::present())).await)
}

/// Stop trying to deliver a refused event
#[utoipa::path(delete, path = "/v1/webhooks/{webhook}/events/{id}", responses((status = NO_CONTENT)))]
async fn discard(
    operator: Operator,
    State(api): Shared,
    Path((name, id)): Path<(Name, String)>,
) -> Result<StatusCode, ApiError> {
    operator.check_role(tallow_oversight::Role::Treasury)?;
    let hook = api.events.webhooks.all().get(&name).cloned();
    let hook =
        hook.ok_or_else(|| ApiError::new(Cause::NotFound, format!("there is no webhook named {name}")))?;
    let unsaved = || ApiError::new(Cause::Unavailable, "the node cannot record it now: try again shortly");
    hook.discard(&id).await.then_some(StatusCode::NO_CONTENT).ok_or_else(unsaved)
}

impl Resume {
    fn cursor(self, headers: &HeaderMap) -> Result<Option<Cursor>, ApiError> {
        let last = headers.get("last-event-id").map(|last| last.to_str().unwrap_or_default().parse());
        Ok(last.transpose().map_err(ApiError::invalid)?.or(self.after))
    }
}

impl Streams {
    fn counts(&self) -> MutexGuard<'_, HashMap<Option<Name>, usize>> {
        self.0.lock().expect("nothing panics while it holds the counts")
    }

    fn open(&self, account: Option<Name>) -> Result<(), ApiError> {
        let mut counts = self.counts();
        let count = counts.entry(account).or_default();
        if *count == MAX_STREAMS {
            return Err(ApiError::new(
                Cause::Busy,
                format!("{MAX_STREAMS} such streams are open: close one"),
            ));
        }
        *count += 1;
        Ok(())
    }

    fn close(&self, account: Option<Name>) {
        let mut counts = self.counts();
        if let Some(count @ 2..) = counts.remove(&account) {
            counts.insert(account, count - 1);
        }
    }
}

impl Listener {
    fn new(api: Arc<Api>, reader: Reader, after: Option<Cursor>) -> Result<Self, ApiError> {
        let account = reader.account();
        api.streams.open(account)?;
        Ok(Self { follower: api.events.follow(account, after), api, reader, asker: Asker::present() })
    }

    /// The first read comes before the status, so that a bad cursor is refused like any other bad request.
    async fn respond(mut self) -> Result<Response, ApiError> {
        self.api.check_current().await?;
        let first = self.follower.read().await.map_err(unreadable)?;
        let first = stream::iter([self.write(first)]);
        let rest = stream::unfold(self, async |mut listener| Some((listener.next().await?, listener)));
        let headers = [(header::CONTENT_TYPE, EVENT_STREAM), (header::CACHE_CONTROL, "no-store"), UNBUFFERED];
        Ok((headers, Body::from_stream(first.chain(rest))).into_response())
    }

    /// The stream ends once its token no longer opens it.
    async fn next(&mut self) -> Option<io::Result<Vec<u8>>> {
        let (heartbeat, mut events) = (Instant::now() + HEARTBEAT, Vec::new());
        while events.is_empty() && timeout_at(heartbeat, self.follower.wait()).await.is_ok() {
            events = self.follower.read().await.map_err(unreadable).ok()?;
        }
        match &mut self.reader {
            Reader::Operator(operator) => operator.renew(&self.api).ok()?,
            Reader::Customer(customer) => customer.renew(&self.api).ok()?,
        }
        Some(self.write(events))
    }

    /// With no events it gives the cursor alone, which a client notes and does not dispatch.
    fn write(&self, events: Vec<Event>) -> io::Result<Vec<u8>> {
        let (mut out, sight) = (Vec::new(), self.api.sight(self.asker));
        if events.is_empty() {
            write!(out, "id: {}\n\n", self.follower.cursor())?;
        }
        for event in events {
            write!(out, "id: {}\ndata: ", event.cursor)?;
            write_line(&mut out, &sight.of(event));
            out.push(b'\n');
        }
        Ok(out)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.api.streams.close(self.reader.account());
    }
}
