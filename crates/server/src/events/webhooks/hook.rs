//! One webhook. New events go in batches. Those of a batch that is refused go one by one from the backlog, where
//! only what the server will not take stays, with the later events of its subject.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, slice};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use tallow_engine::business::Sight;
use tallow_money::Name;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use utoipa::ToSchema;

use super::backlog::{Backlog, MAX_RETRY_PAUSE, Parcel, RefusedEvent, pause_after};
use super::endpoint::{Blame, Endpoint};
use super::place::Place;
use crate::events::{Cursor, Events, Follower};

/// Keeps a request near 100 KB, which is as much as common servers take unless they are told otherwise.
const MAX_BATCH: usize = 100;
/// With this many in the backlog, new events wait in the history, where they cost nothing.
const MAX_BACKLOG: usize = 10_000;
const MAX_SHOWN: usize = 100;
/// A batch that fails for no clear reason is tried whole for this long, so that a hiccup reorders nothing.
const BATCH_PATIENCE: Duration = Duration::from_secs(5);
/// The backlog's events go one after another, but none waits longer than this for a request that hangs.
const STAGGER: Duration = Duration::from_secs(1);
/// After a retry has failed, the next waits this long, however many are due.
const RETRY_SPACING: Duration = Duration::from_millis(50);
const SAVE_BACKLOG_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, ToSchema)]
pub struct WebhookView {
    /// Why new events are not getting through, while they are not.
    pub error: Option<String>,
    /// How many events the server has not taken, though the node has gone past them.
    pub refused: usize,
    /// The oldest 100 of them.
    pub events: Vec<RefusedEvent>,
}

pub struct Hook {
    name: Name,
    pub(super) account: Option<Name>,
    pub(super) after: Cursor,
    state: Mutex<State>,
    /// Of the backlog or the endpoint.
    changed: Notify,
    /// It is held while anything is written.
    saved: tokio::sync::Mutex<Saved>,
}

struct Saved {
    place: Place,
    /// Of the backlog that is there.
    version: u64,
}

struct State {
    endpoint: Arc<Endpoint>,
    backlog: Backlog,
    error: Option<String>,
    /// Every event before it is delivered or in the backlog. It is taken when it is saved.
    passed: Option<Cursor>,
    /// In this run.
    has_delivered: bool,
}

impl Hook {
    pub(super) fn new(
        name: Name,
        account: Option<Name>,
        after: Cursor,
        endpoint: Endpoint,
        place: Place,
    ) -> Arc<Self> {
        let backlog = Backlog::from_iter([]);
        let saved = Saved { place, version: backlog.version }.into();
        let state = Mutex::new(State {
            endpoint: endpoint.into(),
            backlog,
            error: None,
            passed: None,
            has_delivered: false,
        });
        Arc::new(Self { name, account, after, state, changed: Notify::new(), saved })
    }

    pub fn view(&self, sight: Sight) -> WebhookView {
        let State { backlog, error, .. } = &*self.state();
        let events = backlog.view(MAX_SHOWN).into_iter().map(|event| sight.of(event)).collect();
        WebhookView { error: error.clone(), refused: backlog.len(), events }
    }

    /// Whether new events are getting through, and how many are refused.
    pub fn health(&self) -> (bool, usize) {
        let state = self.state();
        (state.error.is_none(), state.backlog.len())
    }

    /// Gives up on a refused event. Says whether that is on disk.
    pub async fn discard(&self, id: &str) -> bool {
        self.change(|state| state.backlog.discard(id));
        self.save_backlog().await
    }

    pub(super) fn set_endpoint(&self, endpoint: Endpoint) {
        self.change(|state| state.endpoint = endpoint.into());
    }

    pub(super) async fn run(self: Arc<Self>, events: Events) {
        let mut cursor = self.resume().await;
        // It came from a damaged file, or from an `after` that has since been put right.
        let tried = events.follow(self.account, Some(cursor)).read().await;
        if tried.is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput) {
            cursor = self.after;
        }
        let follower = events.follow(self.account, Some(cursor));
        tokio::join!(
            self.follow(follower),
            self.keep_first_delivery(),
            self.drain_backlog(),
            self.keep_backlog(),
            self.keep_cursor()
        );
    }

    async fn resume(&self) -> Cursor {
        let mut saved = self.saved.lock().await;
        let (cursor, parcels) = saved.place.resume(self.after).await;
        let backlog = Backlog::from_iter(parcels);
        saved.version = backlog.version;
        self.change(|state| state.backlog = backlog);
        cursor
    }

    async fn follow(&self, mut follower: Follower) {
        loop {
            match follower.read().await {
                Ok(events) if events.is_empty() => {}
                Ok(events) => {
                    for batch in events.chunks(MAX_BATCH) {
                        self.deliver(batch.iter().map(Parcel::from).collect()).await;
                    }
                    self.change(|state| state.passed = Some(follower.position()));
                }
                Err(error) => {
                    let cursor = follower.position();
                    tracing::error!(webhook = %self.name, %cursor, %error, "a webhook cannot read its events");
                    self.state().error = Some(format!("its events cannot be read: {error}"));
                    sleep(MAX_RETRY_PAUSE).await;
                    continue;
                }
            }
            follower.wait().await;
        }
    }

    /// Returns once each event is delivered or in the backlog.
    async fn deliver(&self, parcels: Vec<Parcel>) {
        if self.state().backlog.len() >= MAX_BACKLOG {
            self.state().error = Some(format!("{MAX_BACKLOG} events are refused, so new ones wait"));
        }
        // What a refused batch left in the backlog is older, and goes first.
        self.until(|state| state.backlog.len() < MAX_BACKLOG && state.backlog.next_due() != Some(None)).await;
        let mut batch = Vec::new();
        self.change(|State { backlog, .. }| {
            for parcel in parcels {
                if backlog.holds_up(&parcel) { backlog.push(parcel) } else { batch.push(parcel) }
            }
        });
        if !batch.is_empty() && !self.post_batch(&batch).await {
            self.change(|state| batch.into_iter().for_each(|parcel| state.backlog.push(parcel)));
        }
        self.state().error = None;
    }

    /// Says whether the batch was taken. While the server is the trouble, it never gives up.
    async fn post_batch(&self, batch: &[Parcel]) -> bool {
        let (mut failures, mut suspect_since) = (0, None);
        loop {
            let (endpoint, began) = (self.state().endpoint.clone(), Instant::now());
            let Err(failure) = endpoint.post(batch).await else {
                self.change(|state| state.has_delivered = true);
                return true;
            };
            tracing::warn!(webhook = %self.name, "a webhook was not delivered: {}", failure.message);
            self.state().error = Some(failure.message);
            match failure.blame {
                Blame::Events => return false,
                Blame::Unknown if suspect_since.get_or_insert(began).elapsed() >= BATCH_PATIENCE => {
                    return false;
                }
                // A server that has just come back gets the short pauses again.
                Blame::Unknown if suspect_since == Some(began) => failures = 1,
                Blame::Unknown => failures += 1,
                Blame::Server => (failures, suspect_since) = (failures + 1, None),
            }
            tokio::select! {
                () = sleep(pause_after(failures)) => {}
                () = self.until(|state| !Arc::ptr_eq(&state.endpoint, &endpoint)) => {}
            }
        }
    }

    async fn drain_backlog(&self) {
        let mut posts = FuturesUnordered::new();
        let (mut next_post, mut next_retry) = (Instant::now(), Instant::now());
        loop {
            let changed = self.changed.notified();
            let due = self.state().backlog.next_due();
            let start = due.map(|due| due.map_or(next_post, |due| due.max(next_post).max(next_retry)));
            tokio::select! {
                () = changed => {}
                () = sleep_until(start.unwrap_or(next_post)), if start.is_some() => {
                    if let Some(parcel) = self.change(|state| state.backlog.begin()) {
                        posts.push(self.post_alone(parcel));
                        next_post = Instant::now() + STAGGER;
                    }
                }
                Some(is_taken) = posts.next() => {
                    next_post = Instant::now();
                    next_retry = if is_taken { next_post } else { next_post + RETRY_SPACING };
                }
            }
        }
    }

    async fn post_alone(&self, parcel: Arc<Parcel>) -> bool {
        let endpoint = self.state().endpoint.clone();
        let outcome = endpoint.post(slice::from_ref(&parcel)).await.map_err(|failure| failure.message);
        let is_taken = outcome.is_ok();
        self.change(|state| {
            state.has_delivered |= is_taken;
            state.backlog.finish(&parcel, outcome)
        });
        is_taken
    }

    async fn keep_first_delivery(&self) {
        self.until(|state| state.has_delivered).await;
        while !self.saved.lock().await.place.note_delivery().await {
            sleep(SAVE_BACKLOG_EVERY).await;
        }
    }

    /// No post waits for this: notices are wanted most while the journal cannot commit.
    async fn keep_cursor(&self) {
        loop {
            self.until(|state| state.passed.is_some()).await;
            let cursor = self.state().passed.take();
            // The cursor on disk never passes an event that is only in memory.
            if !(self.save_backlog().await && self.saved.lock().await.place.write(cursor, None).await) {
                self.change(|state| state.passed = state.passed.or(cursor));
                sleep(SAVE_BACKLOG_EVERY).await;
            }
        }
    }

    async fn keep_backlog(&self) {
        loop {
            let saved = self.saved.lock().await.version;
            self.until(|state| state.backlog.version != saved).await;
            self.save_backlog().await;
            sleep(SAVE_BACKLOG_EVERY).await;
        }
    }

    /// Says whether what is saved is up to date.
    async fn save_backlog(&self) -> bool {
        let mut saved = self.saved.lock().await;
        let (version, parcels) = {
            let backlog = &self.state().backlog;
            (backlog.version, (backlog.version != saved.version).then(|| backlog.parcels()))
        };
        if let Some(parcels) = parcels
            && saved.place.write(None, Some(&parcels)).await
        {
            saved.version = version;
        }
        saved.version == version
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state()) {
                return;
            }
            changed.await;
        }
    }

    fn change<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        let result = act(&mut self.state());
        self.changed.notify_waiters();
        result
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds a webhook")
    }
}
