//! A copy of the accounts' settings, so that a token is checked without a round of the engine.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use tallow_engine::Account;
use tallow_money::Name;
use tallow_wire::TokenHash;

#[derive(Default)]
pub struct Directory(RwLock<HashMap<Name, Arc<Account>>>);

impl Directory {
    pub fn get(&self, name: Name) -> Option<Arc<Account>> {
        self.0.read().expect("nothing panics while it holds the directory").get(&name).cloned()
    }

    /// The account, if this is its token.
    pub fn unlock(&self, name: Name, token: &TokenHash) -> Option<Arc<Account>> {
        self.get(name).filter(|account| verify_slices_are_equal(&account.token_sha256.0, &token.0).is_ok())
    }

    pub fn set(&self, name: Name, account: Option<Account>) {
        let mut accounts = self.0.write().expect("nothing panics while it holds the directory");
        match account {
            Some(account) => accounts.insert(name, Arc::new(account)),
            None => accounts.remove(&name),
        };
    }
}
