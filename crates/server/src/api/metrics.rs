//! Prometheus metrics. They are made from the node's views when someone asks.
//!
//! Every label's values come from the settings or from a fixed list. None comes from a peer or a customer.

use std::collections::BTreeMap;
use std::fmt;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use tallow_engine::business::{self, BalanceSheet};
use tallow_engine::prices::PricesView;
use tallow_engine::treasury::TreasuryView;
use tallow_engine::{LaneView, PaymentPhase, PeerView, Request, Status};
use tallow_journal::JournalStatus;
use tallow_money::{Name, Total};
use tallow_wire::Timings;
use utoipa_axum::routes;

use super::auth::Operator;
use super::{Api, ApiError, Cause, Routes, Shared, ask};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// It stands for a history that does not grow.
const LONGEST_DAYS_LEFT: f64 = 100_000.0;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(metrics))
}

/// Metrics for Prometheus. A node that is catching up, or cannot commit, gives only the journal's
#[utoipa::path(
    get,
    path = "/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")),
)]
async fn metrics(_: Operator, State(api): Shared) -> Result<impl IntoResponse, ApiError> {
    let node = match Views::of(&api).await {
        Err(error) if error.error.code != Cause::Unavailable => return Err(error),
        views => views.ok(),
    };
    let journal = api.journal.ask(()).await?;
    let webhooks = api.events.webhooks.all().iter().map(|(name, hook)| (*name, hook.health())).collect();
    let config_problems = api.config_problems(node.is_some()).await.len();
    let problems = match &node {
        Some(views) => api.problems(&views.status, &journal, true).await.len(),
        None => journal.problems().count() + config_problems,
    };
    Ok(page(Scrape { journal, problems, config_problems, webhooks, node }))
}

pub(super) fn page(metrics: impl Collector) -> impl IntoResponse {
    let (mut registry, mut body) = (Registry::with_prefix("tallow"), String::new());
    registry.register_collector(Box::new(metrics));
    text::encode(&mut body, &registry).expect("a string takes all that is written");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], body)
}

#[derive(Debug)]
struct Scrape {
    journal: JournalStatus,
    problems: usize,
    config_problems: usize,
    /// Whether each gets new events through, and how many it has had refused.
    webhooks: Vec<(Name, (bool, usize))>,
    node: Option<Views>,
}

#[derive(Debug)]
struct Views {
    status: Box<Status>,
    peers: Vec<PeerView>,
    prices: Box<PricesView>,
    sheets: Vec<BalanceSheet>,
    treasury: Box<TreasuryView>,
}

impl Views {
    async fn of(api: &Api) -> Result<Self, ApiError> {
        api.check_ready().await?;
        let (status, peers, prices, sheets, treasury) = tokio::try_join!(
            async { Ok::<_, ApiError>(ask!(api, Request::Status => Status)) },
            async { Ok(ask!(api, Request::Peers => Peers)) },
            async { Ok(ask!(api, Request::Prices => Prices)) },
            async { Ok(ask!(api, business::Request::Books.into() => Books)) },
            async { Ok(ask!(api, business::Request::Treasury.into() => Treasury)) },
        )?;
        Ok(Self { status, peers, prices, sheets, treasury })
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let out = &mut Out(encoder);
        out.one(Gauge, "ready", "Whether the node takes requests", flag(self.node.is_some()))?;
        journal(out, &self.journal)?;
        config(out, &self.journal, self.config_problems)?;
        problems(out, self.problems)?;
        webhooks(out, &self.webhooks)?;
        let Some(Views { status, peers, prices: view, sheets, treasury }) = &self.node else { return Ok(()) };
        traffic(out, status)?;
        hub_accounts(out, status)?;
        books(out, sheets)?;
        super::treasury::metrics(out, treasury)?;
        budgets(out, status)?;
        links(out, peers)?;
        lanes(out, peers)?;
        prices(out, status, view)?;
        risk(out, view)
    }
}

pub(super) fn journal(out: &mut Out, journal: &JournalStatus) -> fmt::Result {
    out.one(Counter, "commits", "Commits of the journal", journal.commits as f64)?;
    out.histograms("commit_seconds", "How long writes waited to be durable", [([], &*journal.commit_times)])?;
    out.one(
        Gauge,
        "commit_lag_seconds",
        "Age of the oldest write that is not committed",
        journal.lag.as_secs_f64(),
    )?;
    backup(out, journal)?;
    let connected = journal.spares.iter().filter(|spare| spare.connected).count();
    out.one(Gauge, "spares_up", "Spare mirrors that are connected", connected as f64)?;
    out.one(Gauge, "spares_down", "Spare mirrors that are not", (journal.spares.len() - connected) as f64)?;
    let standby = journal.standby;
    out.one(Gauge, "has_standby", "Whether the config names other instances", flag(standby.is_some()))?;
    out.one(
        Gauge,
        "standby",
        "Whether this instance is the standby of a primary that serves",
        flag(standby.is_some_and(|it| it.is_standby && it.has_primary)),
    )?;
    let help = "Whether a standby would take over if the primary were lost now";
    out.one(Gauge, "takeover_possible", help, flag(standby.is_some_and(|it| it.can_take_over)))?;
    let mirrors = (journal.mirrors.iter())
        .map(|mirror| ([("mirror", mirror.key.to_string())], flag(mirror.connected && mirror.caught_up)));
    out.each(Gauge, "mirror_up", "Whether the mirror is connected and has caught up", mirrors)
}

fn backup(out: &mut Out, JournalStatus { backup, restore, disk, .. }: &JournalStatus) -> fmt::Result {
    out.one(Gauge, "has_backup", "Whether the config names a store", flag(backup.is_some()))?;
    let up = backup.iter().map(|it| ([], flag(it.failure.is_none())));
    out.each(Gauge, "backup_up", "Whether the last use of the store worked", up)?;
    let lag = backup.iter().map(|it| ([], it.lag.as_secs_f64()));
    out.each(Gauge, "backup_lag_seconds", "What a restore would lose now", lag)?;
    let lost = backup.iter().map(|it| ([], it.objects_lost as f64));
    out.each(Counter, "backup_objects_lost", "Objects that the store had lost or damaged", lost)?;
    out.one(Gauge, "restoring", "Whether a restore waits to be finished", flag(restore.is_some()))?;
    let free = disk.iter().map(|it| ([], it.free_bytes as f64));
    out.each(Gauge, "disk_free_bytes", "What is free on the data folder's disk", free)?;
    let days = disk.iter().map(|it| ([], it.days_left().min(LONGEST_DAYS_LEFT)));
    out.each(Gauge, "disk_days_left", "How long that lasts as the history grows", days)
}

pub(super) fn config(out: &mut Out, journal: &JournalStatus, problems: usize) -> fmt::Result {
    let problems = problems + journal.config_problem().iter().count();
    out.one(
        Gauge,
        "config_problems",
        "Ways in which the config differs from what is in force",
        problems as f64,
    )
}

pub(super) fn problems(out: &mut Out, count: usize) -> fmt::Result {
    out.one(Gauge, "problems", "How many problems `tallow status` lists", count as f64)
}

fn webhooks(out: &mut Out, hooks: &[(Name, (bool, usize))]) -> fmt::Result {
    let label = |name: &Name| [("webhook", name.to_string())];
    let up = hooks.iter().map(|(name, (is_up, _))| (label(name), flag(*is_up)));
    out.each(Gauge, "webhook_up", "Whether new events are getting through", up)?;
    let refused = hooks.iter().map(|(name, (_, refused))| (label(name), *refused as f64));
    out.each(Gauge, "webhook_refused_events", "Events that were set aside, and are tried again", refused)
}

fn traffic(out: &mut Out, status: &Status) -> fmt::Result {
    let Status { traffic, .. } = status;
    let by = |label, counts: [(&str, u64); 2]| {
        counts.map(|(value, count)| ([(label, value.to_owned())], count as f64))
    };
    let packets = by("direction", [("sent", traffic.packets_sent), ("received", traffic.packets_received)]);
    out.each(Counter, "packets", "Fulfilled packets that left this node, or ended at it", packets)?;
    let payments =
        by("outcome", [("complete", traffic.payments_complete), ("incomplete", traffic.payments_incomplete)]);
    out.each(Counter, "payments", "Customers' payments that have ended", payments)?;
    out.one(
        Counter,
        "payments_bad",
        "Those that did not arrive in full within 5 s",
        traffic.payments_bad as f64,
    )?;
    out.histograms("payment_seconds", "From a payment's order to its end", [([], &traffic.payment_times)])?;
    let phases = PaymentPhase::ALL.map(|phase| [("phase", phase.name().to_owned())]);
    out.histograms(
        "payment_phase_seconds",
        "The time of each payment that spent any in the phase",
        phases.into_iter().zip(&traffic.phase_times),
    )?;
    let busy = traffic.busy.iter().map(|(cause, count)| ([("cause", cause.clone())], *count as f64));
    out.each(Counter, "busy", "Requests that were refused as busy", busy)?;

    // One series is always there, so that no rejects reads as zero and not as no data.
    let mut rejected = BTreeMap::from([("other", 0)]);
    for (code, count) in &traffic.rejected {
        let is_usual = matches!(
            code.as_bytes(),
            [b'F' | b'T' | b'R', b'0', b'0'..=b'9'] | [b'F' | b'T' | b'R', b'9', b'9']
        );
        *rejected.entry(if is_usual { code.as_str() } else { "other" }).or_default() += count;
    }
    let rejected = rejected.into_iter().map(|(code, count)| ([("code", code.to_owned())], count as f64));
    out.each(Counter, "rejects", "Bundles that this node refused or let expire", rejected)?;

    out.one(Gauge, "bundles_in_flight", "Bundles that wait for an answer", status.bundles_in_flight as f64)?;
    out.one(
        Gauge,
        "bundles_overdue",
        "Bundles with no answer by their deadlines",
        status.bundles_overdue as f64,
    )?;
    out.one(
        Gauge,
        "awaited_returns",
        "Payments that a receiver has yet to send back",
        status.awaited_returns as f64,
    )?;
    out.one(Gauge, "lost_balances", "Balances with lost packets to settle", status.lost_balances as f64)?;
    let awaited = status.awaiting_approval.unwrap_or(0) as f64;
    out.one(Gauge, "awaiting_approval", "Requests that wait for a second person", awaited)?;
    out.one(Gauge, "pending_payments", "Payments that have not ended", status.pending_payments as f64)?;
    out.one(Gauge, "pending_payouts", "Payouts that the hub has not made", status.pending_payouts as f64)?;
    out.one(Gauge, "known_nodes", "Nodes in the route table", status.known_nodes as f64)
}

fn budgets(out: &mut Out, status: &Status) -> fmt::Result {
    let all = || status.budgets.iter().map(|budget| ([("method", budget.method.to_string())], budget));
    out.each(
        Gauge,
        "budget_free",
        "What firm quotes and returns may still reserve",
        all().map(|(labels, it)| (labels, it.free.to_f64())),
    )?;
    out.each(
        Gauge,
        "budget_lost",
        "What they have cost since the best result",
        all().map(|(labels, it)| (labels, it.lost.to_f64())),
    )
}

fn hub_accounts(out: &mut Out, status: &Status) -> fmt::Result {
    let all =
        || status.hub_accounts.iter().map(|account| ([("method", account.method.to_string())], account));
    let up = all().map(|(labels, account)| (labels, flag(account.hub_up)));
    let has_method = |hub| status.hub_accounts.iter().any(|account| account.method.hub() == hub);
    let unreached = status.down_hubs.iter().filter(|hub| !has_method(**hub));
    let up = up.chain(unreached.map(|hub| ([("method", format!("*@{hub}"))], flag(false))));
    out.each(Gauge, "hub_up", "Whether the method's hub is connected", up)?;
    let available = all().map(|(labels, account)| (labels, account.available.to_f64()));
    out.each(Gauge, "hub_available", "The node's money at the hub that is in no hold", available)?;
    let capital = all().filter_map(|(labels, account)| Some((labels, account.capital?.to_f64())));
    out.each(Gauge, "capital", "The most that all peers together may hold", capital)?;
    let committed = all().map(|(labels, account)| (labels, account.committed.to_f64()));
    out.each(Gauge, "capital_committed", "What is in holds, beyond what the peers are owed", committed)?;
    let stranded = all().map(|(labels, account)| (labels, account.stranded.to_f64()));
    out.each(
        Gauge,
        "capital_stranded",
        "What peers have taken beyond their due, or do not release",
        stranded,
    )?;
    let short = all().map(|(labels, account)| (labels, flag(account.short)));
    out.each(Gauge, "hub_account_short", "Whether some lane goes without its top-up", short)
}

fn books(out: &mut Out, sheets: &[BalanceSheet]) -> fmt::Result {
    let mut each = |name, help, read: fn(&BalanceSheet) -> Option<Total>| {
        let sample =
            |sheet: &BalanceSheet| Some(([("method", sheet.method.to_string())], read(sheet)?.to_f64()));
        out.each(Gauge, name, help, sheets.iter().filter_map(sample))
    };
    each("books_owed_to_customers", "The sum of the balances", |sheet| Some(sheet.owed_to_customers))?;
    each("books_equity", "What the node has beyond what it owes", |sheet| sheet.equity)?;
    each("books_unbacked", "What the node owes beyond what it has", |sheet| sheet.unbacked)
}

fn links(out: &mut Out, peers: &[PeerView]) -> fmt::Result {
    let all = || peers.iter().filter_map(|peer| Some(([("peer", peer.name?.to_string())], peer)));
    out.each(
        Gauge,
        "peer_up",
        "Whether the link is up",
        all().map(|(labels, peer)| (labels, flag(peer.up))),
    )?;
    let times = all().map(|(labels, peer)| (labels, &peer.answer_times));
    out.histograms("link_answer_seconds", "From sending a bundle to its answer or its deadline", times)?;
    let frozen = all().map(|(labels, peer)| (labels, flag(peer.frozen)));
    out.each(Gauge, "peer_frozen", "Whether the operator has frozen the peer", frozen)
}

fn lanes(out: &mut Out, peers: &[PeerView]) -> fmt::Result {
    let mut lanes = Vec::new();
    for peer in peers {
        let name = peer.name.map_or_else(|| peer.id.to_string(), |name| name.to_string());
        lanes.extend(
            peer.lanes
                .iter()
                .map(|lane| ([("peer", name.clone()), ("method", lane.method.to_string())], lane)),
        );
    }
    let mut each = |kind, name, help, read: fn(&LaneView) -> Total| {
        out.each(kind, name, help, lanes.iter().map(|(labels, lane)| (labels.clone(), read(lane).to_f64())))
    };
    each(Gauge, "lane_bound", "The most that the peer can cost", |lane| lane.bound)?;
    each(Gauge, "lane_exposure", "What the peer could take beyond what it is owed", |lane| lane.exposure)?;
    each(Gauge, "lane_loss", "What the peer has taken beyond what it is owed", |lane| lane.loss)?;
    each(Gauge, "lane_overdue", "What the peer has not answered in time", |lane| lane.overdue.value)?;
    each(Gauge, "lane_lost", "What the peer has fulfilled too late", |lane| lane.counters.lost)?;
    each(Gauge, "lane_hold_limit", "How far the hold is funded", |lane| {
        lane.limits.map_or(Total::ZERO, |limits| limits.hold)
    })?;
    each(Gauge, "lane_sendable", "Credit that this node can spend", |lane| lane.sendable)?;
    each(Gauge, "lane_receivable", "Credit that the peer can spend", |lane| lane.receivable)?;
    each(Counter, "lane_owed", "All that was sent to the peer, or written off", |lane| lane.counters.owed)?;
    each(Counter, "lane_earned", "All that was received from the peer", |lane| lane.counters.earned)
}

fn prices(out: &mut Out, status: &Status, prices: &PricesView) -> fmt::Result {
    let own = prices.snapshots.first().filter(|snapshot| snapshot.maker == status.id);
    let ladders = || own.filter(|own| own.left_ms > 0).map(|own| own.ladders.iter());
    let is_live = ladders().is_some_and(|mut ladders| ladders.all(|ladder| ladder.mid.is_some()));
    let live = prices.risk.as_ref().map(|_| ([], flag(is_live)));
    out.each(
        Gauge,
        "price_live",
        "Whether this maker has a live price for every asset that it trades",
        live,
    )?;
    let halted = ladders()
        .into_iter()
        .flatten()
        .map(|it| ([("method", it.method.to_string())], flag(it.mid.is_none())));
    out.each(
        Gauge,
        "price_halted",
        "Whether this maker has no price that it believes for the method",
        halted,
    )?;
    let age = own.map(|own| ([], f64::from(own.age_ms) / 1e3));
    out.each(Gauge, "price_age_seconds", "Age of the feed reading behind this maker's price", age)?;
    out.one(Gauge, "price_snapshots", "Makers' snapshots that are held", prices.snapshots.len() as f64)?;
    out.each(
        Counter,
        "snapshots_rejected",
        "Snapshots that were not taken",
        by_reason(&prices.counters.rejected),
    )?;
    out.each(
        Counter,
        "swaps_refused",
        "Conversions that were refused",
        by_reason(&prices.counters.swaps_refused),
    )
}

fn risk(out: &mut Out, PricesView { risk, .. }: &PricesView) -> fmt::Result {
    let loss = risk.iter().map(|risk| ([], risk.loss.to_f64()));
    out.each(Gauge, "maker_loss", "What wrong prices have cost, in the maker's unit", loss)?;
    let budget = risk.iter().map(|risk| ([], risk.loss_budget.to_f64()));
    out.each(Gauge, "maker_loss_budget", "The loss at which the maker stops", budget)?;
    let paused = risk.iter().map(|risk| ([], flag(risk.paused)));
    out.each(Gauge, "maker_paused", "Whether the operator has pulled the maker's quotes", paused)?;
    let held = || risk.iter().flat_map(|risk| &risk.positions);
    let all = || held().map(|position| ([("asset", position.asset.to_string())], position));
    let positions =
        all().map(|(labels, position)| (labels, position.long.to_f64() - position.short.to_f64()));
    out.each(Gauge, "maker_position", "The asset that is held, or below zero owed", positions)?;
    let limits = all().map(|(labels, position)| (labels, position.limit.to_f64()));
    out.each(Gauge, "maker_position_limit", "The largest position, either way", limits)
}

pub(super) fn flag(holds: bool) -> f64 {
    u8::from(holds).into()
}

type Labels<const N: usize> = [(&'static str, String); N];
type Sample<const N: usize> = (Labels<N>, f64);

/// A reason has the name that it has in the API.
pub(super) fn by_reason(counts: &BTreeMap<impl Serialize, u64>) -> impl Iterator<Item = Sample<1>> {
    counts.iter().filter_map(|(reason, count)| {
        Some(([("reason", serde_json::to_value(reason).ok()?.as_str()?.to_owned())], *count as f64))
    })
}

pub(super) struct Out<'a>(pub DescriptorEncoder<'a>);

impl Out<'_> {
    pub fn one(&mut self, kind: MetricType, name: &str, help: &str, value: f64) -> fmt::Result {
        self.each(kind, name, help, [([], value)])
    }

    fn histograms<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (Labels<N>, &'a Timings)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        samples.into_iter().try_for_each(|(labels, timings)| {
            let buckets = timings
                .buckets()
                .map(|(bound, count)| (bound.map_or(f64::INFINITY, |it| it.as_secs_f64()), count));
            let (sum, buckets) = (timings.sum().as_secs_f64(), Vec::from_iter(buckets));
            family.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                sum,
                timings.count(),
                &buckets,
                None,
            )
        })
    }

    pub fn each<const N: usize>(
        &mut self,
        kind: MetricType,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = Sample<N>>,
    ) -> fmt::Result {
        let write = |value, encoder: MetricEncoder| match kind {
            Counter => ConstCounter::<f64>::new(value).encode(encoder),
            _ => ConstGauge::<f64>::new(value).encode(encoder),
        };
        let mut family = self.0.encode_descriptor(name, help, None, kind)?;
        samples.into_iter().try_for_each(|(labels, value)| write(value, family.encode_family(&labels)?))
    }
}
