//! One request to a webhook's server, signed as Standard Webhooks are.

use std::time::Duration;

use data_encoding::{BASE64, HEXLOWER};
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use tallow_engine::Webhook;
use tallow_wire::{hmac, sha256};

use super::backlog::Letter;
use crate::clock::since_1970;
use crate::config::webhook_key;
use crate::fetch::{budget, client_builder};

const TIMEOUT: Duration = Duration::from_secs(15);

pub struct Endpoint {
    url: String,
    key: Vec<u8>,
    http: reqwest::Client,
}

pub struct Failure {
    pub blame: Blame,
    pub message: String,
}

/// What a failure is likely to be about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blame {
    Server,
    Events,
    /// A server that is ill, and one that an event makes crash or hang, look alike.
    Unknown,
}

/// For so many webhooks. Connections are kept open only if one to each server fits the budget.
pub fn client_for(webhooks: usize) -> reqwest::Result<reqwest::Client> {
    let kept = if webhooks <= budget::for_webhooks() { usize::MAX } else { 0 };
    client_builder().timeout(TIMEOUT).pool_max_idle_per_host(kept).build()
}

impl Endpoint {
    pub fn new(config: &Webhook, http: reqwest::Client) -> anyhow::Result<Self> {
        let key = webhook_key(config).map_err(anyhow::Error::msg)?;
        Ok(Self { url: config.url.clone(), key, http })
    }

    pub async fn post(&self, letters: &[Letter]) -> Result<(), Failure> {
        let (ids, events): (Vec<_>, Vec<_>) =
            letters.iter().map(|letter| (&*letter.id, letter.event.get())).unzip();
        // A server may skip an id that it has seen, so two requests share one only if they hold the same events.
        let id = format!("msg_{}", HEXLOWER.encode(&sha256(ids.join(" ").as_bytes())[..16]));
        let body = format!(r#"{{"events":[{}]}}"#, events.join(","));
        let now = since_1970().as_secs();
        let signature = hmac(&self.key, format!("{id}.{now}.{body}").as_bytes());
        let request = (self.http.post(&self.url))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now)
            .header("webhook-signature", format!("v1,{}", BASE64.encode(&signature)))
            .body(body);
        let status = request.send().await.map_err(Failure::of_error)?.status();
        if status.is_success() { Ok(()) } else { Err(Failure::of_status(status)) }
    }
}

impl Failure {
    fn of_error(error: reqwest::Error) -> Self {
        let blame = if error.is_connect() { Blame::Server } else { Blame::Unknown };
        // A URL can hold a password.
        Self { blame, message: format!("{:#}", anyhow::Error::new(error.without_url())) }
    }

    fn of_status(status: StatusCode) -> Self {
        let blame = match status {
            StatusCode::TOO_MANY_REQUESTS => Blame::Server,
            _ if status.is_client_error() => Blame::Events,
            _ => Blame::Unknown,
        };
        Self { blame, message: format!("the server answered {status}") }
    }
}
