//! Divides the API's connections between strangers, accounts and the operator.
//!
//! Nobody is limited while there is room. When there is none, a new caller displaces a stranger, or else a connection
//! of whoever holds the most. So no flood, with a token or without, keeps anyone else out.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::http::request::Parts;
use tallow_money::Name;
use tallow_net::{EvictionQueue, Source};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// Every caller is a stranger until it has shown a token, so strangers may always have one place in this many.
const STRANGERS_SHARE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Holder {
    Operator,
    /// With its own token or the operator's.
    Account(Name),
}

pub struct Places {
    max: usize,
    free: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// The oldest goes first, since the newest may be about to show a token.
    strangers: EvictionQueue<u64, Source, u64>,
    /// The newest goes first, so that a holder's settled connections go on working.
    members: EvictionQueue<u64, Holder, Reverse<u64>>,
    /// Dropping one evicts its connection.
    leases: HashMap<u64, watch::Sender<()>>,
}

/// One connection's place. Whoever keeps it must close the connection once it is [`Place::evicted`].
pub struct Place {
    pub source: Source,
    id: u64,
    places: Arc<Places>,
    is_claimed: AtomicBool,
    lease: watch::Receiver<()>,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(max: usize) -> Arc<Self> {
        Arc::new(Self { max, free: Arc::new(Semaphore::new(max)), state: Mutex::default() })
    }

    pub fn taken(&self) -> usize {
        self.max - self.free.available_permits()
    }

    /// Waits only for an evicted connection to close.
    pub async fn take(self: &Arc<Self>, source: Source) -> Place {
        if self.free.available_permits() == 0 {
            self.evict();
        }
        let permit = self.free.clone().acquire_owned().await.expect("the semaphore is never closed");
        let ((sender, lease), mut state) = (watch::channel(()), self.state());
        state.last_id += 1;
        let id = state.last_id;
        state.strangers.insert(id, source, id);
        state.leases.insert(id, sender);
        Place { source, id, places: self.clone(), is_claimed: false.into(), lease, _permit: permit }
    }

    pub fn evict(&self) {
        let mut state = self.state();
        let strangers_have_their_share = state.strangers.count() > state.leases.len() / STRANGERS_SHARE;
        let stranger = state.strangers.victim().filter(|_| strangers_have_their_share);
        if let Some(id) = stranger.or(state.members.victim()) {
            state.remove(id);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl State {
    fn remove(&mut self, id: u64) {
        self.strangers.remove(id);
        self.members.remove(id);
        self.leases.remove(&id);
    }
}

impl Place {
    /// The first token that a connection shows decides whose it is.
    pub fn claim(&self, holder: Holder) {
        if !self.is_claimed.swap(true, Ordering::Relaxed) {
            let mut state = self.places.state();
            if state.strangers.remove(self.id) {
                state.members.insert(self.id, holder, Reverse(self.id));
            }
        }
    }

    pub async fn evicted(&self) -> anyhow::Error {
        // Nothing is ever sent, so this ends only when the sender is dropped.
        self.lease.clone().changed().await.ok();
        anyhow::anyhow!("it gave way to another connection")
    }
}

impl Holder {
    /// Claims the place of the connection that brought `request`.
    pub fn claim(self, request: &Parts) {
        if let Some(place) = request.extensions.get::<Arc<Place>>() {
            place.claim(self);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.state().remove(self.id);
    }
}
