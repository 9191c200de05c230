//! Health and metrics for a hub or a mirror. A hub's API and console are on the same port.

use std::fmt;
use std::task::Waker;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType::Gauge;
use tallow_journal::{JournalStatus, MirrorLoad};
use tallow_wire::{Endpoint, TokenHash};
use tokio::sync::watch;

use super::listener::Listener;
use super::metrics::{Out, config, flag, journal, page};
use super::{ApiError, ApiSettings, Cause, bearer};
use crate::config::{ApiConfig, MonitorConfig};
use crate::handle::{Handle, Inbox};

#[derive(Debug)]
pub enum Vitals {
    /// With the problems in its config.
    Hub(Box<JournalStatus>, Vec<String>),
    Mirror(MirrorLoad),
}

/// The logic's end. The answers come from its rounds, so a process that hangs is not ready.
pub struct Monitor(Inbox<(), Vitals>);

type Shared = State<(Handle<(), Vitals>, TokenHash)>;

impl Monitor {
    pub fn new(waker: Waker) -> Self {
        let inbox = Inbox::new(waker);
        inbox.handle().open();
        Self(inbox)
    }

    pub fn answer(&self, mut vitals: impl FnMut() -> Vitals) {
        for caller in self.0.take().into_iter().filter_map(|((), caller)| caller) {
            caller.send(vitals()).ok();
        }
    }

    /// The future returns only if it cannot listen.
    pub fn serve(
        &self,
        config: Option<MonitorConfig>,
        hub: Option<Endpoint>,
    ) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + Send + use<>> {
        config.as_ref().filter(|_| hub.is_some()).map_or(Ok(()), MonitorConfig::check_for_hub)?;
        let process = self.0.handle();
        Ok(async move {
            let Some(MonitorConfig { listen, token, .. }) = config else {
                return std::future::pending().await;
            };
            let socket = super::listen(listen)?;
            let router = Router::new()
                .route("/health", get(StatusCode::NO_CONTENT))
                .route("/ready", get(ready))
                .route("/metrics", get(metrics))
                .with_state((process.clone(), TokenHash::of(token.as_str())))
                .merge(hub.map(|hub| super::hub::router(hub, process)).unwrap_or_default());
            let settings = watch::Sender::new(ApiSettings::load(ApiConfig::new(listen, token))?);
            match Listener::new(socket, settings.subscribe())?.serve(router).await {}
        })
    }
}

impl Vitals {
    pub(super) fn problems(&self) -> Vec<String> {
        let Self::Hub(journal, of_config) = self else { return Vec::new() };
        journal.problems().chain(of_config.iter().cloned()).collect()
    }

    pub(super) fn check_ready(&self) -> Result<(), ApiError> {
        self.obstacle().map_or(Ok(()), |cause| Err(ApiError::new(Cause::Unavailable, cause)))
    }

    fn obstacle(&self) -> Option<String> {
        let Self::Hub(journal, _) = self else { return None };
        match &**journal {
            JournalStatus { waiting_for: Some(what), .. } => Some(format!("the hub is waiting for {what}")),
            JournalStatus { stalled: true, poll_awaits: Some(what), .. } => {
                Some(format!("the hub cannot commit, and is waiting for {what}"))
            }
            _ => journal.stalled.then(|| "the hub cannot commit".into()),
        }
    }
}

async fn ready(State((process, _)): Shared) -> Result<StatusCode, ApiError> {
    process.ask(()).await?.check_ready().map(|()| StatusCode::NO_CONTENT)
}

async fn metrics(State((process, token)): Shared, headers: HeaderMap) -> Result<impl IntoResponse, ApiError> {
    if verify_slices_are_equal(&TokenHash::of(bearer(&headers)).0, &token.0).is_err() {
        return Err(ApiError::new(Cause::Unauthorized, "give the token under [monitor] in the config"));
    }
    Ok(page(process.ask(()).await?))
}

impl Collector for Vitals {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let out = &mut Out(encoder);
        out.one(Gauge, "ready", "Whether the process takes requests", flag(self.obstacle().is_none()))?;
        let load = match self {
            Self::Hub(status, problems) => {
                super::metrics::problems(out, self.problems().len())?;
                return journal(out, status).and_then(|()| config(out, status, problems.len()));
            }
            Self::Mirror(load) => load,
        };
        out.one(Gauge, "journals", "Journals that this mirror lists", load.listed as f64)?;
        out.one(Gauge, "journals_connected", "Those with a process connected", load.connected as f64)?;
        out.one(Gauge, "journals_refused", "Those whose writes it refuses", load.refused as f64)?;
        out.one(Gauge, "log_bytes", "The logs that it holds in memory", load.log_bytes as f64)?;
        out.one(Gauge, "disk_free_bytes", "What is free on its disk", load.free_bytes as f64)
    }
}
