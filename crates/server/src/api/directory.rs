//! The API's copy of the accounts' settings, so that a token is checked without a round of the engine.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use tallow_engine::Account;
use tallow_money::Name;

#[derive(Default)]
pub struct Directory(RwLock<HashMap<Name, Arc<Account>>>);

impl Directory {
    pub fn get(&self, name: Name) -> Option<Arc<Account>> {
        self.0.read().expect("nothing panics while it holds the directory").get(&name).cloned()
    }

    pub fn set(&self, name: Name, account: Option<Account>) {
        let mut accounts = self.0.write().expect("nothing panics while it holds the directory");
        match account {
            Some(account) => accounts.insert(name, Arc::new(account)),
            None => accounts.remove(&name),
        };
    }
}
