//! What each of the operator's withdrawals did to the maker's position, for as long as it could come back.

use tallow_journal::{Context, EntryKey};
use tallow_money::Method;

use super::entry_key;
use super::trail::{get, put};
use crate::prices::Rebalanced;
use crate::types::history::own_account;

/// Only the whole of a withdrawal can come back.
fn key_of(payout: EntryKey, method: Method, amount: u128) -> EntryKey {
    entry_key("rebalanced", own_account(), &format!("{} {method} {amount}", u128::from_le_bytes(payout)))
}

impl Rebalanced {
    pub(crate) fn keep(self, cx: &mut Context<'_>, payout: EntryKey, method: Method, amount: u128) {
        put(cx, key_of(payout, method, amount), &Some(self));
    }

    /// Once, however often the payee sends it.
    pub(crate) fn take(cx: &mut Context<'_>, payout: EntryKey, method: Method, amount: u128) -> Option<Self> {
        let key = key_of(payout, method, amount);
        let done = get::<Option<_>>(cx, key)??;
        put(cx, key, &None::<Self>);
        Some(done)
    }
}
