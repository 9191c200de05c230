//! All that is kept of accounts that were emptied and closed, besides their history. It is on disk only.

use std::collections::{BTreeMap, BTreeSet};

use tallow_journal::{Context, Entry, EntryKey};
use tallow_money::{Method, Name};

use super::codec::{read_whole, with_written};
use super::entry_key;
use crate::types::history::own_account;

/// The closed accounts whose names differ at most in case, with the methods that each has held.
#[derive(Default)]
pub(crate) struct ClosedAccounts {
    pub methods: BTreeMap<Name, BTreeSet<Method>>,
}

impl ClosedAccounts {
    pub(crate) fn named_like(cx: &mut Context<'_>, name: Name) -> Self {
        let found = cx.journal.find(&key_of(name));
        found.map(|value| read_whole(&value).expect("the history holds what we wrote")).unwrap_or_default()
    }

    pub(crate) fn add(cx: &mut Context<'_>, name: Name, methods: impl Iterator<Item = Method>) {
        let mut closed = Self::named_like(cx, name);
        closed.methods.entry(name).or_default().extend(methods);
        let value = with_written(&closed, <[u8]>::to_vec);
        // It has no owner, so no history or stream of events lists it.
        cx.journal.archive(Entry { key: key_of(name), owner: String::new(), at: cx.now.wall, value });
    }
}

fn key_of(name: Name) -> EntryKey {
    entry_key("closed", own_account(), &name.as_str().to_ascii_lowercase())
}
