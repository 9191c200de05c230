//! What one account's requests have between them, so that more connections get it no more of the node.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::response::Response;
use serde::Serialize;
use tallow_engine::own_account;
use tallow_money::Name;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::auth::Viewer;
use super::pieces::{in_pieces, to_json};
use super::{ApiError, Cause};

const MAX_PAGES: usize = 4;
/// A request waits for as long as the pages before it are being read, and this much longer.
const MAX_WAIT: Duration = Duration::from_secs(10);

pub struct Share {
    /// Held by the batch whose lines are being parsed.
    pub parsing: Arc<tokio::sync::Mutex<()>>,
    /// Held by the payment that is being checked for a repeat.
    pub checking: tokio::sync::Mutex<()>,
    /// Its batches' payments whose outcomes have not been written.
    pub open: AtomicUsize,
    /// For the operator and for the owner, who must not keep the operator out by reading slowly.
    pages: [Pages; 2],
}

#[derive(Clone)]
struct Pages {
    turns: Arc<Semaphore>,
    pieces_sent: Arc<AtomicUsize>,
}

/// The right to have one page in memory, from when it is first read until it has been sent.
pub struct Turn {
    _held: (OwnedSemaphorePermit, Arc<Share>),
    pieces_sent: Arc<AtomicUsize>,
}

impl Turn {
    pub fn send(self, page: &impl Serialize) -> Response {
        in_pieces(to_json(page).into(), self.per_piece())
    }

    /// To be called for each piece that is sent. The turn lasts as long as this does.
    pub fn per_piece(self) -> impl Fn() + Send + 'static {
        move || self.note_piece()
    }

    fn note_piece(&self) {
        self.pieces_sent.fetch_add(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct Shares(Mutex<HashMap<Name, Weak<Share>>>);

impl Shares {
    /// Without a viewer, it is for a page of the whole node's.
    pub async fn turn(&self, viewer: Option<&Viewer>) -> Result<Turn, ApiError> {
        let share = self.of(viewer.map_or_else(own_account, |viewer| viewer.name));
        let Pages { turns, pieces_sent } =
            share.pages[usize::from(viewer.is_some_and(|viewer| viewer.is_owner))].clone();
        let mut turn = pin!(turns.acquire_owned());
        loop {
            let before = pieces_sent.load(Ordering::Relaxed);
            if let Ok(permit) = timeout(MAX_WAIT, &mut turn).await {
                return Ok(Turn {
                    _held: (permit.expect("the semaphore is never closed"), share),
                    pieces_sent,
                });
            }
            if pieces_sent.load(Ordering::Relaxed) == before {
                return Err(ApiError::new(Cause::Busy, "too many pages are being sent: read those first"));
            }
        }
    }

    pub fn of(&self, account: Name) -> Arc<Share> {
        let mut shares = self.0.lock().expect("nothing panics while it holds the shares");
        if let Some(share) = shares.get(&account).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let (parsing, checking, open) = Default::default();
        let pages = |()| Pages { turns: Semaphore::new(MAX_PAGES).into(), pieces_sent: Arc::default() };
        let share = Arc::new(Share { parsing, checking, open, pages: [(); 2].map(pages) });
        shares.insert(account, Arc::downgrade(&share));
        share
    }
}
