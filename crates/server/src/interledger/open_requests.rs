//! The Prepares that an account's client has been sent and has not answered.
//!
//! They belong to the account and not to a connection, since the answer may come on another.

use std::collections::HashMap;
use std::hash::Hash;

use crate::clock::wall_time;
use tallow_engine::frame::BundleId;

pub(super) struct OpenRequests<Id> {
    /// With the packet's expiry.
    bundles: HashMap<Id, (BundleId, u64)>,
    /// The engine rejects what expires, so such requests need only be swept out now and then.
    sweep_at: usize,
}

impl<Id> Default for OpenRequests<Id> {
    fn default() -> Self {
        Self { bundles: HashMap::new(), sweep_at: 0 }
    }
}

impl<Id: Eq + Hash> OpenRequests<Id> {
    pub fn insert(&mut self, id: Id, bundle: BundleId, expires_at_ms: u64) {
        if self.bundles.len() >= self.sweep_at {
            let now = wall_time().0;
            self.bundles.retain(|_, (_, expiry)| *expiry > now);
            self.sweep_at = 2 * self.bundles.len() + 64;
        }
        self.bundles.insert(id, (bundle, expires_at_ms));
    }

    /// Only the first answer finds its bundle.
    pub fn remove(&mut self, id: &Id) -> Option<BundleId> {
        self.bundles.remove(id).map(|(bundle, _)| bundle)
    }
}
