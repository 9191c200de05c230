//! One webhook. New events go in batches. Those of a batch that is refused go one by one from the backlog, where
//! only what the server will not take stays, with the later events of its subject.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use tallow_engine::business::Sight;
use tallow_money::Name;
use tokio::sync::{Notify, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use utoipa::ToSchema;

use super::backlog::{Backlog, Letter, MAX_RETRY_PAUSE, Parcel, RefusedEvent, pause_after};
use super::endpoint::{Blame, Endpoint, Failure};
use super::place::Place;
use crate::events::{Cursor, Event, Events, Follower};
use crate::fetch::budget::{Standing, webhooks_turn};

/// Keeps a request near 100 KB, which is as much as common servers take unless they are told otherwise.
const MAX_BATCH: usize = 100;
/// With this many in the backlog, new events wait in the history, where they cost nothing.
const MAX_BACKLOG: usize = 10_000;
/// For all webhooks together, of which one takes no more than it leaves free. Each takes under 1 KiB of memory.
const MAX_SET_ASIDE: usize = 40_000;
/// What a webhook may set aside whatever the others have.
const LEAST_BACKLOG: usize = 16;
/// Of the backlog's events.
const MAX_POSTS: usize = 16;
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
    /// The oldest 100 of them, or fewer if over 20 webhooks have some.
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
    /// By all webhooks.
    set_aside: Arc<AtomicUsize>,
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
    /// Says that it can set no more aside.
    full: Option<String>,
    /// Every event before it is delivered or in the backlog. It is taken when it is saved.
    passed: Option<Cursor>,
    /// In this run.
    has_delivered: bool,
    standing: Standing,
}

/// How the tries of one batch have gone.
#[derive(Default)]
struct Setbacks {
    failures: u32,
    suspect_since: Option<Instant>,
}

impl Setbacks {
    /// How long until the batch is tried again. `None` sets its events aside, which a server's own trouble never does.
    fn note(&mut self, blame: Blame, began: Instant) -> Option<Duration> {
        match blame {
            Blame::Events => return None,
            Blame::Unknown if self.suspect_since.get_or_insert(began).elapsed() >= BATCH_PATIENCE => {
                return None;
            }
            // A server that has just come back gets the short pauses again.
            Blame::Unknown if self.suspect_since == Some(began) => self.failures = 1,
            Blame::Unknown => self.failures += 1,
            Blame::Server => (self.failures, self.suspect_since) = (self.failures + 1, None),
        }
        Some(pause_after(self.failures))
    }
}

impl Drop for Hook {
    fn drop(&mut self) {
        self.change(|state| state.backlog = Backlog::default());
    }
}

impl Hook {
    pub(super) fn new(
        name: Name,
        account: Option<Name>,
        after: Cursor,
        endpoint: Endpoint,
        place: Place,
        set_aside: Arc<AtomicUsize>,
    ) -> Arc<Self> {
        let backlog = Backlog::from_iter([]);
        let saved = Saved { place, version: backlog.version }.into();
        let state = Mutex::new(State {
            endpoint: endpoint.into(),
            backlog,
            error: None,
            full: None,
            passed: None,
            has_delivered: false,
            standing: Standing::Untried,
        });
        Arc::new(Self { name, account, after, state, changed: Notify::new(), saved, set_aside })
    }

    pub(super) async fn view(&self, source: &Events, most: usize, sight: Sight) -> WebhookView {
        let (error, refused, oldest) = {
            let State { backlog, error, full, .. } = &*self.state();
            (full.clone().or(error.clone()), backlog.len(), backlog.oldest(most))
        };
        let events = join_all(oldest.into_iter().map(async |entry| sight.of(entry.view(source).await))).await;
        WebhookView { error, refused, events }
    }

    /// Whether new events are getting through, and how many are refused.
    pub fn health(&self) -> (bool, usize) {
        let state = self.state();
        (state.error.is_none() && state.full.is_none(), state.backlog.len())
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
        let tried = events.follow(self.account, Some(cursor)).read_up_to(1).await;
        if tried.is_err_and(|error| error.kind() == io::ErrorKind::InvalidInput) {
            cursor = self.after;
        }
        let follower = events.follow(self.account, Some(cursor));
        tokio::join!(
            self.follow(follower),
            self.keep_first_delivery(),
            self.drain_backlog(&events),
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

    /// Events are in memory only while they are being posted, and are read again for the next try.
    async fn follow(&self, mut follower: Follower) {
        let mut setbacks = Setbacks::default();
        loop {
            let (room, mut ahead) = (self.await_room().await, follower.clone());
            let turn = self.turn().await;
            let endpoint = self.state().endpoint.clone();
            let pause = match ahead.read_up_to(room.min(MAX_BATCH)).await {
                Ok(events) if events.is_empty() => None,
                Ok(events) => self.deliver(&endpoint, events, ahead.position(), &mut setbacks).await,
                Err(error) => {
                    let cursor = follower.position();
                    tracing::error!(webhook = %self.name, %cursor, %error, "a webhook cannot read its events");
                    self.state().error = Some(format!("its events cannot be read: {error}"));
                    Some(MAX_RETRY_PAUSE)
                }
            };
            drop(turn);
            match pause {
                Some(pause) => {
                    _ = timeout(pause, self.until(|state| !Arc::ptr_eq(&state.endpoint, &endpoint))).await
                }
                None => {
                    (follower, setbacks) = (ahead, Setbacks::default());
                    follower.wait().await;
                }
            }
        }
    }

    /// How many more events it may set aside.
    async fn await_room(&self) -> usize {
        loop {
            // What a refused batch left in the backlog is older, and goes first.
            self.until(|state| state.backlog.next_due() != Some(None)).await;
            let own = self.state().backlog.len();
            let shared = MAX_SET_ASIDE.saturating_sub(self.set_aside.load(Relaxed) + own) / 2;
            let room = shared.min(MAX_BACKLOG.saturating_sub(own)).max(LEAST_BACKLOG.saturating_sub(own));
            let full = (room == 0).then(|| format!("{own} events are refused, so new ones wait"));
            self.state().full = full;
            if room > 0 {
                return room;
            }
            // Another webhook may make room too.
            _ = timeout(SAVE_BACKLOG_EVERY, self.until(|state| state.backlog.len() < own)).await;
        }
    }

    async fn turn(&self) -> SemaphorePermit<'static> {
        let standing = self.state().standing;
        webhooks_turn(standing).await
    }

    /// Gives the pause before another try, unless each event is now delivered or in the backlog.
    async fn deliver(
        &self,
        endpoint: &Endpoint,
        events: Vec<Event>,
        passed: Cursor,
        setbacks: &mut Setbacks,
    ) -> Option<Duration> {
        let (mut batch, mut letters, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
        {
            let backlog = &self.state().backlog;
            for event in events {
                let parcel = Parcel::from(&event);
                if backlog.holds_up(&parcel) {
                    waiting.push(parcel);
                } else {
                    batch.push(parcel);
                    letters.push(Letter::from(&event));
                }
            }
        }
        let began = Instant::now();
        if !letters.is_empty()
            && let Err(failure) = self.post(endpoint, &letters).await
        {
            tracing::warn!(webhook = %self.name, "a webhook was not delivered: {}", failure.message);
            self.state().error = Some(failure.message);
            if let Some(pause) = setbacks.note(failure.blame, began) {
                return Some(pause);
            }
            waiting.extend(batch);
        }
        self.change(|state| {
            waiting.into_iter().for_each(|parcel| state.backlog.push(parcel.into()));
            (state.error, state.passed) = (None, Some(passed));
        });
        None
    }

    async fn post(&self, endpoint: &Endpoint, letters: &[Letter]) -> Result<(), Failure> {
        let outcome = endpoint.post(letters).await;
        self.change(|state| {
            state.has_delivered |= outcome.is_ok();
            state.standing = match &outcome {
                Err(failure) if failure.blame != Blame::Events => Standing::Ailing,
                _ => Standing::Sound,
            };
        });
        outcome
    }

    async fn drain_backlog(&self, events: &Events) {
        let mut posts = FuturesUnordered::new();
        let (mut next_post, mut next_retry) = (Instant::now(), Instant::now());
        loop {
            let changed = self.changed.notified();
            let due = self.state().backlog.next_due();
            let start = due.map(|due| due.map_or(next_post, |due| due.max(next_post).max(next_retry)));
            tokio::select! {
                () = changed => {}
                () = sleep_until(start.unwrap_or(next_post)), if start.is_some() && posts.len() < MAX_POSTS => {
                    if let Some(parcel) = self.change(|state| state.backlog.begin()) {
                        posts.push(self.post_alone(parcel, events));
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

    async fn post_alone(&self, parcel: Arc<Parcel>, events: &Events) -> bool {
        let _turn = self.turn().await;
        let endpoint = self.state().endpoint.clone();
        let outcome = match parcel.open(events).await {
            Ok(letter) => self.post(&endpoint, &[letter]).await.map_err(|failure| failure.message),
            Err(error) => Err(format!("it cannot be read: {error}")),
        };
        let is_taken = outcome.is_ok();
        self.change(|state| state.backlog.finish(&parcel, outcome));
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
        let mut state = self.state();
        let before = state.backlog.len();
        let result = act(&mut state);
        self.set_aside.fetch_add(state.backlog.len().wrapping_sub(before), Relaxed);
        drop(state);
        self.changed.notify_waiters();
        result
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds a webhook")
    }
}
