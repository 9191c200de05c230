//! Posts events to the operator's servers: in order, at least once, and signed as Standard Webhooks are.
//!
//! All that a webhook keeps is its cursor, in a file that is written after each delivery. Losing that file
//! repeats events, and skips none.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use anyhow::{Context, ensure};
use data_encoding::BASE64;
use reqwest::header::CONTENT_TYPE;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_money::Name;
use tallow_wire::hmac;
use tokio::time::sleep;

use super::{Event, Events, Follower, Notice, Notices};
use crate::config::{WebhookConfig, write_private};
use crate::fetch::client_builder;

/// Keeps a request near 100 KB, which is as much as common servers take unless they are told otherwise.
const MOST_EVENTS: usize = 100;
const SLOWEST_ANSWER: Duration = Duration::from_secs(15);
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// A crash can forget the notices of this long before it.
const SAVE_NOTICES_EVERY: Duration = Duration::from_millis(250);
const NOTICES: &str = "notices.json";

#[derive(Serialize, Deserialize)]
enum Stored<T> {
    #[serde(rename = "1")]
    Version1(T),
}

#[derive(Serialize)]
struct Delivery<'a> {
    events: &'a [Event],
}

pub struct Webhooks {
    hooks: Vec<Webhook>,
    folder: PathBuf,
    notices: Arc<Notices>,
}

struct Webhook {
    name: Name,
    config: WebhookConfig,
    http: reqwest::Client,
    follower: Follower,
    cursor_file: PathBuf,
}

impl Webhooks {
    /// Comes before the node gives its first notice.
    pub fn open(
        configs: BTreeMap<Name, WebhookConfig>,
        folder: PathBuf,
        events: Events,
    ) -> anyhow::Result<Self> {
        let mut hooks = Vec::new();
        for (name, config) in configs {
            let cursor_file = folder.join(format!("{name}.cursor"));
            let follower = events.follow(config.account, Some(load(&cursor_file)?.unwrap_or(config.after)));
            let mut http = client_builder().timeout(SLOWEST_ANSWER);
            if config.url.starts_with("http:") {
                http = http.tls_certs_only([]);
            }
            hooks.push(Webhook { name, config, http: http.build()?, follower, cursor_file });
        }
        if !hooks.is_empty() {
            events.notices.restore(load::<Vec<Notice>>(&folder.join(NOTICES))?.unwrap_or_default());
        }
        Ok(Self { hooks, folder, notices: events.notices })
    }

    /// Comes once the node has its whole history.
    pub fn start(self) {
        if !self.hooks.is_empty() {
            tokio::spawn(keep_notices(self.notices, self.folder.join(NOTICES)));
        }
        for hook in self.hooks {
            tokio::spawn(hook.run());
        }
    }
}

impl Webhook {
    async fn run(mut self) {
        loop {
            match self.follower.read().await {
                Ok(events) if events.is_empty() => {}
                Ok(events) => {
                    for batch in events.chunks(MOST_EVENTS) {
                        self.deliver(batch).await;
                    }
                    save(&self.cursor_file, self.follower.cursor()).await;
                }
                Err(error) => {
                    let cursor_file = self.cursor_file.display();
                    tracing::error!(webhook = %self.name, %cursor_file, %error, "a webhook cannot read its events");
                    sleep(LONGEST_RETRY).await;
                    continue;
                }
            }
            self.follower.wait().await;
        }
    }

    /// Never gives up: the events after these wait in the history, where they cost nothing.
    async fn deliver(&self, events: &[Event]) {
        let [first, last] = [0, events.len() - 1].map(|which| &events[which].id);
        let id = format!("{first}-{last}");
        let body = serde_json::to_string(&Delivery { events }).expect("our own types have string keys");
        let mut pause = FIRST_RETRY;
        while let Err(error) = self.post(&id, &body).await {
            tracing::warn!(webhook = %self.name, retry_in = ?pause, "a webhook was not delivered: {error:#}");
            sleep(pause).await;
            pause = LONGEST_RETRY.min(pause * 2);
        }
    }

    async fn post(&self, id: &str, body: &str) -> anyhow::Result<()> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let signature = hmac(self.config.secret.as_str().as_bytes(), format!("{id}.{now}.{body}").as_bytes());
        let request = (self.http.post(&self.config.url))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now)
            .header("webhook-signature", format!("v1,{}", BASE64.encode(&signature)))
            .body(body.to_owned());
        // A URL can hold a password, so it stays out of the log.
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        ensure!(status.is_success(), "the server answered {status}");
        Ok(())
    }
}

/// So that those not yet delivered outlast a restart.
async fn keep_notices(notices: Arc<Notices>, path: PathBuf) {
    let mut saved = 0;
    loop {
        notices.given_after(saved).await;
        saved = notices.last();
        save(&path, notices.after(0)).await;
        sleep(SAVE_NOTICES_EVERY).await;
    }
}

fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let Stored::Version1(value) = serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is damaged: delete it to go on without it", path.display()))?;
    Ok(Some(value))
}

/// Deliveries go on if it fails.
async fn save(path: &Path, value: impl Serialize) {
    let text = serde_json::to_vec(&Stored::Version1(value)).expect("our own types have string keys");
    let path = path.to_owned();
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_private(&path, text)).await {
        tracing::error!("{error:#}");
    }
}
