//! The ways to reach each account's own ILP client, and the choice between them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tallow_engine::Request;
use tallow_engine::frame::BundleId;
use tallow_ilp::{Answer, Code, Prepare};
use tallow_money::Name;

use super::{broadcast, btp, http, reject};
use crate::api::Api;

#[derive(Default)]
pub struct Links {
    accounts: Mutex<HashMap<Name, Link>>,
    pub(super) btp: btp::Places,
    pub(super) http: http::Outbound,
}

#[derive(Default)]
pub(super) struct Link {
    /// Oldest first. Any may send, and the newest receives.
    pub sessions: Vec<Arc<btp::Session>>,
    pub posts: http::Posts,
    pub broadcast: Option<broadcast::Exchange>,
}

impl Links {
    /// Only for an account that exists, since its link is kept.
    pub(super) fn with<T>(&self, account: Name, act: impl FnOnce(&mut Link) -> T) -> T {
        act(self.accounts().entry(account).or_default())
    }

    /// For connections whose token is no longer good. Each is closed when it next says anything.
    pub fn stop_delivering_over_btp(&self, account: Name) {
        self.accounts().entry(account).and_modify(|link| link.sessions.clear());
    }

    pub(super) fn end_broadcast(&self, account: Name) {
        self.accounts().entry(account).and_modify(|link| link.broadcast = None);
    }

    fn accounts(&self) -> MutexGuard<'_, HashMap<Name, Link>> {
        self.accounts.lock().expect("nothing panics while it holds the links")
    }
}

/// Sends a packet to an account's client: over BTP if one is connected, or else to its URL. The engine hears
/// the answer if the packet is one of its `bundle`s.
pub fn send(api: &Arc<Api>, account: Name, prepare: Prepare, bundle: Option<BundleId>) {
    let sent = match api.links.with(account, |link| link.sessions.last().cloned()) {
        Some(session) => session.send(&prepare, bundle),
        None => http::post(api, account, prepare, bundle),
    };
    if let Err((code, why)) = sent {
        conclude(api, bundle.map(|id| (id, Err(reject(api, code, why)))));
    }
}

/// Why a packet did not leave.
pub(super) type Unsent = (Code, &'static str);

pub(super) fn conclude(api: &Api, answers: impl IntoIterator<Item = (BundleId, Answer)>) {
    api.node.insist(answers.into_iter().map(|(id, answer)| Request::Answer { id, answer }));
}
