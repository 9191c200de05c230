//! Puts a node's config in force again, after SIGHUP.

use serde_json::json;
use tallow_engine::business;
use tokio::sync::{mpsc, watch};

use super::NodeHandle;
use super::dispatcher::Dispatcher;
use crate::api::ApiSettings;
use crate::config::{FeedConfig, NodeConfig, random_bytes};
use crate::events::Webhooks;
use crate::feed::poll;

pub struct Reloader {
    pub api: watch::Sender<ApiSettings>,
    pub feed: watch::Sender<Option<FeedConfig>>,
    pub webhooks: Webhooks,
    pub to_file: mpsc::UnboundedSender<NodeConfig>,
}

impl Reloader {
    /// Credentials do not wait for the journal, nor share the fate of other edits: one may have leaked.
    pub fn reload(&mut self, dispatcher: &mut Dispatcher, config: NodeConfig) {
        let (api, feed, webhooks) = (config.api.clone(), config.feed.clone(), config.webhooks.clone());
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
        self.to_file.send(config).ok();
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
