//! The ways to reach each account's own ILP client, and the choice between them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tallow_engine::frame::BundleId;
use tallow_engine::{Account, OpenAccounts, Request};
use tallow_ilp::{Answer, Code, Prepare};
use tallow_money::Name;
use tallow_wire::NodeId;

use super::{broadcast, btp, http};
use crate::NodeHandle;
use crate::directory::Directory;
use crate::handle::Party;

pub struct Links {
    pub(super) id: NodeId,
    pub(super) node: NodeHandle,
    pub(super) directory: Arc<Directory>,
    /// Made on first use, since most nodes never post a packet.
    pub(super) http: OnceLock<reqwest::Result<reqwest::Client>>,
    accounts: Mutex<HashMap<Name, Link>>,
}

#[derive(Default)]
pub(super) struct Link {
    pub btp: btp::Link,
    pub http: http::Link,
    pub broadcast: Option<broadcast::Inbox>,
}

pub(super) const NO_ANSWER: &str = "the account's ILP client gave no answer";

/// Why a packet did not leave.
pub(super) type Unsent = (Code, &'static str);

impl Links {
    pub fn new(id: NodeId, node: NodeHandle, directory: Arc<Directory>) -> Self {
        Self { id, node, directory, http: OnceLock::new(), accounts: Mutex::default() }
    }

    pub fn start(self: &Arc<Self>, accounts: &OpenAccounts) {
        let wanting = accounts.iter().filter(|(_, account)| broadcast::is_wanted(&account.interledger));
        wanting.for_each(|(name, _)| broadcast::start(self, *name));
    }

    /// Comes before the directory has the account's new settings.
    pub fn follow_account(self: &Arc<Self>, name: Name, account: Option<&Account>) {
        let token = account.map(|account| account.token_sha256);
        if self.directory.get(name).is_some_and(|known| Some(known.token_sha256) != token) {
            self.accounts().entry(name).and_modify(|link| link.btp.close_all());
        }
        if account.is_some_and(|account| broadcast::is_wanted(&account.interledger)) {
            broadcast::start(self, name);
        } else {
            self.accounts().entry(name).and_modify(|link| link.broadcast = None);
        }
    }

    /// Sends a packet to an account's client: over BTP if one is connected, or else to its URL. The engine hears
    /// the answer if the packet is one of its `bundle`s.
    pub fn send(self: &Arc<Self>, account: Name, prepare: Prepare, bundle: Option<BundleId>) {
        let sent = self.with(account, |link| link.btp.send(&prepare, bundle));
        if let Err((code, why)) = sent.unwrap_or_else(|| http::post(self, account, prepare, bundle)) {
            self.conclude(account, bundle.map(|id| (id, Err(self.reject(code, why)))));
        }
    }

    pub(super) fn conclude(&self, account: Name, answers: impl IntoIterator<Item = (BundleId, Answer)>) {
        let answers = answers.into_iter().map(|(id, answer)| Request::Answer { id, answer });
        self.node.insist(Party::Account(account), answers);
    }

    /// For a packet that the client may have taken. Only its own Reject says that it has not.
    pub(super) fn broken_answer(&self, id: BundleId, code: Code) -> Request {
        Request::BrokenAnswer { id, reject: self.reject(code, NO_ANSWER) }
    }

    /// Only for an account that exists, since its link is kept.
    pub(super) fn with<T>(&self, account: Name, act: impl FnOnce(&mut Link) -> T) -> T {
        act(self.accounts().entry(account).or_default())
    }

    fn accounts(&self) -> MutexGuard<'_, HashMap<Name, Link>> {
        self.accounts.lock().expect("nothing panics while it holds the links")
    }
}
