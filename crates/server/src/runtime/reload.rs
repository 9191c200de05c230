//! Puts a node's config in force again, after SIGHUP.

use serde_json::json;
use tallow_engine::{Settings, business};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

use super::NodeHandle;
use super::dispatcher::{Answer, Dispatcher};
use crate::api::ApiSettings;
use crate::config::{FeedConfig, NodeConfig, random_bytes};
use crate::events::Webhooks;
use crate::feed::poll;
use crate::storage::Baseline;

/// A version of `[node]`, and the engine's answer, which comes once the edits are durable.
type Offer = (Settings, oneshot::Receiver<Answer>);

pub struct Reloader {
    pub api: watch::Sender<ApiSettings>,
    pub feed: watch::Sender<Option<FeedConfig>>,
    pub webhooks: Webhooks,
    pub offered: mpsc::UnboundedSender<Offer>,
}

impl Reloader {
    /// Credentials do not wait for the journal, nor share the fate of other edits: one may have leaked.
    pub fn reload(&mut self, dispatcher: &mut Dispatcher, config: NodeConfig) {
        let NodeConfig { api, feed, webhooks, node, process: _ } = config;
        let api_changed = json!(self.api.borrow().config) != json!(api);
        self.api.send_modify(|settings| settings.reload(api));
        let feed_changed = self.feed.send_if_modified(|old| std::mem::replace(old, feed) != *old);
        let body = json!({"api_changed": api_changed, "feed_changed": feed_changed, "webhooks": Vec::from_iter(webhooks.keys())});
        let (id, request, body) = (random_bytes(), "SIGHUP".into(), body.to_string());
        drop(
            dispatcher
                .ask_for_loop(business::Request::Record { id, by: None, request, body, error: None }.into()),
        );
        tracing::info!("the API's tokens are in force");
        match self.webhooks.reload(webhooks) {
            Ok(()) => tracing::info!("the webhooks are in force"),
            Err(error) => tracing::error!("the webhooks stay as they were: {error:#}"),
        }
        self.offered.send((node.clone(), dispatcher.reload(node))).ok();
    }
}

/// Writing the baseline takes a sync, and freeing a large version takes time, so neither is left to the logic.
pub async fn note_answers(
    baseline: Baseline,
    mut offered: mpsc::UnboundedReceiver<Offer>,
) -> anyhow::Result<()> {
    while let Some((settings, answer)) = offered.recv().await {
        let (Ok(answer), baseline) = (answer.await, baseline.clone()) else { break };
        let note = move || match answer {
            Ok(_) => {
                note_baseline(&baseline, &settings);
                tracing::info!("the edited settings under [node] are in force");
            }
            Err(refusal) => tracing::error!(%refusal, "the edited settings under [node] were refused"),
        };
        spawn_blocking(note).await?;
    }
    Ok(())
}

/// A baseline that stays behind matters only if the file is edited again before a start, so the node goes on.
pub fn note_baseline(baseline: &Baseline, settings: &Settings) {
    if let Err(error) = baseline.write(settings) {
        tracing::error!("{error:#}");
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
