//! What one account's requests have between them, so that more connections get it no more of the node.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, Weak};

use tallow_money::Name;
use tokio::sync::Semaphore;

const MAX_DISK_READS: usize = 4;

pub struct Share {
    /// Held by the batch whose lines are being parsed.
    pub parsing: Arc<tokio::sync::Mutex<()>>,
    /// Its batches' payments whose outcomes have not been written.
    pub open: AtomicUsize,
    /// For pages of its history.
    pub disk_reads: Arc<Semaphore>,
}

#[derive(Default)]
pub struct Shares(Mutex<HashMap<Name, Weak<Share>>>);

impl Shares {
    pub fn of(&self, account: Name) -> Arc<Share> {
        let mut shares = self.0.lock().expect("nothing panics while it holds the shares");
        if let Some(share) = shares.get(&account).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let (parsing, open) = Default::default();
        let share = Arc::new(Share { parsing, open, disk_reads: Semaphore::new(MAX_DISK_READS).into() });
        shares.insert(account, Arc::downgrade(&share));
        share
    }
}
