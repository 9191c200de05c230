//! A copy of the accounts' settings, so that a token is checked without a round of the engine.

use std::sync::{Arc, RwLock, RwLockWriteGuard};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use tallow_engine::{Account, OpenAccounts};
use tallow_money::Name;
use tallow_wire::TokenHash;

/// It shares each account's memory with the engine.
#[derive(Default)]
pub struct Directory(RwLock<OpenAccounts>);

impl Directory {
    pub fn get(&self, name: Name) -> Option<Arc<Account>> {
        self.0.read().expect("nothing panics while it holds the directory").get_shared(&name)
    }

    /// The account, if this is its token.
    pub fn unlock(&self, name: Name, token: &TokenHash) -> Option<Arc<Account>> {
        self.get(name).filter(|account| verify_slices_are_equal(&account.token_sha256.0, &token.0).is_ok())
    }

    pub fn set_all(&self, accounts: OpenAccounts) {
        *self.write() = accounts;
    }

    pub fn set(&self, name: Name, account: Option<Arc<Account>>) {
        match account {
            Some(account) => self.write().insert_shared(name, account),
            None => self.write().remove(&name),
        }
    }

    fn write(&self) -> RwLockWriteGuard<'_, OpenAccounts> {
        self.0.write().expect("nothing panics while it holds the directory")
    }
}
