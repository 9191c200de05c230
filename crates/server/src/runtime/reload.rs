//! Puts a node's config in force again, after SIGHUP. It changes no setting and no token.

use std::path::{Path, PathBuf};

use rustix::process::{Signal, getpid, kill_process};
use serde_json::json;
use tallow_engine::{Request, business};
use tokio::sync::{mpsc, watch};

use super::NodeHandle;
use super::dispatcher::Dispatcher;
use crate::api::ApiSettings;
use crate::config::{ApiConfig, FeedConfig, NodeConfig, modified, random_bytes};
use crate::feed::poll;

pub struct Reloader {
    pub api: watch::Sender<ApiSettings>,
    pub feed: watch::Sender<Option<FeedConfig>>,
    pub checks: mpsc::UnboundedSender<()>,
}

impl Reloader {
    /// Returns what failed.
    pub fn reload(&mut self, dispatcher: &mut Dispatcher, config: NodeConfig) -> Option<String> {
        drop(dispatcher.ask_for_loop(Request::SeekHubs(config.hub_addresses())));
        let NodeConfig { api, feed, .. } = config;
        let api_changed = json!(self.api.borrow().config) != json!(api);
        let mut failure = None;
        self.api.send_modify(|settings| failure = settings.reload(api).err());
        let feed_changed = self.feed.send_if_modified(|old| std::mem::replace(old, feed) != *old);
        let body = json!({"api_changed": api_changed, "feed_changed": feed_changed});
        let (id, request, body) = (random_bytes(), "SIGHUP".into(), body.to_string());
        drop(
            dispatcher
                .ask_for_loop(business::Request::Record { id, by: None, request, body, error: None }.into()),
        );
        if failure.is_none() {
            tracing::info!("the API's certificate and the feed are in force");
        }
        self.checks.send(()).ok();
        failure.map(|error| format!("{error:#}"))
    }
}

/// A config and the files that it names, as they were when the process read them.
pub struct FilesAtStart(Vec<(PathBuf, Option<(i64, i64)>)>);

impl FilesAtStart {
    pub fn new(config: &Path, api: &ApiConfig) -> Self {
        let tls = api.tls.iter().flat_map(|tls| [&*tls.certificate, &tls.key]);
        Self(tls.chain([config]).map(|file| (file.into(), modified(file))).collect())
    }

    /// A standby may take over long after that.
    pub fn reload_if_edited(self) {
        if self.0.iter().any(|(file, then)| modified(file) != *then) {
            kill_process(getpid(), Signal::HUP).ok();
        }
    }
}

/// Polls whichever feed is configured. It returns only if the one at the start cannot work.
pub async fn poll_feeds(
    mut feed: watch::Receiver<Option<FeedConfig>>,
    node: NodeHandle,
) -> anyhow::Result<()> {
    let mut is_first = true;
    loop {
        let config = feed.borrow_and_update().clone();
        let polling = async {
            match poll(config, node.clone()).await {
                Err(error) if !is_first => tracing::error!("the edited feed cannot be polled: {error:#}"),
                ended => return ended,
            }
            std::future::pending().await
        };
        tokio::select! {
            ended = polling => return ended,
            Ok(()) = feed.changed() => is_first = false,
        }
    }
}
