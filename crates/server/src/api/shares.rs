//! What one account's requests have between them, so that more connections get it no more of the node.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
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
const MAX_WAIT: Duration = Duration::from_secs(10);

pub struct Share {
    /// Held by the batch whose lines are being parsed.
    pub parsing: Arc<tokio::sync::Mutex<()>>,
    /// Its batches' payments whose outcomes have not been written.
    pub open: AtomicUsize,
    /// For the operator and for the owner, who must not keep the operator out by reading slowly.
    pages: [Arc<Semaphore>; 2],
}

/// The right to have one page in memory, from when it is first read until it has been sent.
pub struct Turn {
    _held: (OwnedSemaphorePermit, Arc<Share>),
}

impl Turn {
    pub fn send(self, page: &impl Serialize) -> Response {
        in_pieces(to_json(page).into(), self)
    }
}

#[derive(Default)]
pub struct Shares(Mutex<HashMap<Name, Weak<Share>>>);

impl Shares {
    /// Without a viewer, it is for a page of the whole node's.
    pub async fn turn(&self, viewer: Option<&Viewer>) -> Result<Turn, ApiError> {
        let share = self.of(viewer.map_or_else(own_account, |viewer| viewer.name));
        let pages = share.pages[usize::from(viewer.is_some_and(|viewer| viewer.is_owner))].clone();
        let busy = |_| ApiError::new(Cause::Busy, "too many pages are being sent: read those first");
        let permit = timeout(MAX_WAIT, pages.acquire_owned()).await.map_err(busy)?;
        Ok(Turn { _held: (permit.expect("the semaphore is never closed"), share) })
    }

    pub fn of(&self, account: Name) -> Arc<Share> {
        let mut shares = self.0.lock().expect("nothing panics while it holds the shares");
        if let Some(share) = shares.get(&account).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let (parsing, open) = Default::default();
        let share =
            Arc::new(Share { parsing, open, pages: [(); 2].map(|()| Semaphore::new(MAX_PAGES).into()) });
        shares.insert(account, Arc::downgrade(&share));
        share
    }
}
