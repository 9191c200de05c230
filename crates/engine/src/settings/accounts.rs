//! The terms of the open accounts. There may be a million, so a copy costs nothing and shares their memory.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, RangeBounds};
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tallow_money::{Method, Name};

use super::{Account, Interledger};
use crate::containers::snapshot::{OrdMap, snapshot};

/// Nearly every account has these terms, so they are kept once.
static NO_INTERLEDGER: LazyLock<Arc<Interledger>> = LazyLock::new(Arc::default);

#[derive(Clone, Default, PartialEq)]
pub struct OpenAccounts {
    by_name: OrdMap<Name, Arc<Account>>,
    /// How many accounts have each home method.
    homes: BTreeMap<Method, usize>,
}

impl OpenAccounts {
    pub fn len(&self) -> usize {
        self.by_name.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    pub fn contains_key(&self, name: &Name) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn get(&self, name: &Name) -> Option<&Account> {
        self.by_name.get(name).map(Arc::as_ref)
    }

    pub fn get_shared(&self, name: &Name) -> Option<Arc<Account>> {
        self.by_name.get(name).cloned()
    }

    /// In order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&Name, &Account)> {
        self.by_name.iter().map(|(name, account)| (name, &**account))
    }

    pub fn names(&self, range: impl RangeBounds<Name>) -> impl Iterator<Item = Name> {
        self.by_name.range(range).map(|(name, _)| *name)
    }

    /// The accounts as they are now, however long the reading takes.
    pub fn snapshot(&self) -> impl Iterator<Item = (Name, Arc<Account>)> + use<> {
        snapshot(&self.by_name)
    }

    pub fn home_methods(&self) -> impl Iterator<Item = Method> {
        self.homes.keys().copied()
    }

    pub fn insert(&mut self, name: Name, mut account: Account) {
        if account.interledger == *NO_INTERLEDGER {
            account.interledger = NO_INTERLEDGER.clone();
        }
        self.insert_shared(name, Arc::new(account));
    }

    pub fn insert_shared(&mut self, name: Name, account: Arc<Account>) {
        *self.homes.entry(account.method).or_default() += 1;
        if let Some(old) = self.by_name.insert(name, account) {
            self.leave_home(old.method);
        }
    }

    pub fn remove(&mut self, name: &Name) {
        if let Some(old) = self.by_name.remove(name) {
            self.leave_home(old.method);
        }
    }

    fn leave_home(&mut self, method: Method) {
        let count = self.homes.get_mut(&method).expect("every account was counted");
        *count -= 1;
        if *count == 0 {
            self.homes.remove(&method);
        }
    }
}

impl Index<&Name> for OpenAccounts {
    type Output = Account;

    fn index(&self, name: &Name) -> &Account {
        &self.by_name[name]
    }
}

impl FromIterator<(Name, Account)> for OpenAccounts {
    fn from_iter<I: IntoIterator<Item = (Name, Account)>>(accounts: I) -> Self {
        let mut all = Self::default();
        accounts.into_iter().for_each(|(name, account)| all.insert(name, account));
        all
    }
}

impl<const N: usize> From<[(Name, Account); N]> for OpenAccounts {
    fn from(accounts: [(Name, Account); N]) -> Self {
        accounts.into_iter().collect()
    }
}

impl fmt::Debug for OpenAccounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for OpenAccounts {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for OpenAccounts {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        BTreeMap::<Name, Account>::deserialize(from).map(Self::from_iter)
    }
}
