//! Which of a node's instances a client talks to.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::select_all;
use reqwest::Url;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::ClientError;

const POLL: Duration = Duration::from_millis(100);

pub struct Instances {
    urls: Vec<Url>,
    /// Counts the moves from one to another, and names the one in use by its remainder.
    turn: AtomicUsize,
    /// However many requests wait, one of them asks.
    asking: Mutex<()>,
}

impl Instances {
    pub fn parse(list: &str) -> Result<Self, ClientError> {
        let parse = |text: &str| {
            let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            url.ok_or_else(|| ClientError::Url(text.into()))
        };
        let urls = list.split(',').map(parse).collect::<Result<_, _>>()?;
        Ok(Self { urls, turn: AtomicUsize::new(0), asking: Mutex::new(()) })
    }

    pub fn are_several(&self) -> bool {
        self.urls.len() > 1
    }

    pub fn count(&self) -> usize {
        self.urls.len()
    }

    pub fn turn(&self) -> usize {
        self.turn.load(Relaxed)
    }

    pub fn url(&self, turn: usize, path: &str) -> String {
        format!("{}{path}", self.urls[turn % self.urls.len()].as_str().trim_end_matches('/'))
    }

    /// Returns once another instance than that of `turn` serves, and is the one in use.
    pub async fn successor(&self, http: &reqwest::Client, turn: usize) {
        let _asking = self.asking.lock().await;
        if self.turn() == turn {
            let others = (turn + 1..turn + self.urls.len()).map(|other| Box::pin(self.ready(http, other)));
            self.turn.store(select_all(others).await.0, Relaxed);
        }
    }

    /// Gives `turn` back once its instance serves.
    pub async fn ready(&self, http: &reqwest::Client, turn: usize) -> usize {
        // A lost machine never answers, and its address may be given to another.
        let ask = || http.get(self.url(turn, "/ready")).header("prefer", "wait=2").timeout(30 * POLL).send();
        while !ask().await.is_ok_and(|answer| answer.status().is_success()) {
            sleep(POLL).await;
        }
        turn
    }
}
