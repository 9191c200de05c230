//! Accounts in a checkpoint. Most have the same terms and method, which are written once for many.
//!
//! The log is held in memory and grows to several times its checkpoint, and a start reads all of it.

use std::sync::Arc;

use tallow_money::Name;
use tallow_wire::TokenHash;

use super::Record;
use crate::settings::Account;

const ENTRIES_AT_ONCE: usize = 128;

pub(crate) fn pack_accounts(
    accounts: impl Iterator<Item = (Name, Arc<Account>)>,
) -> impl Iterator<Item = Record<'static>> {
    let split = accounts.map(|(name, account)| {
        (
            Account { token_sha256: TokenHash([0; 32]), ..Account::clone(&account) },
            (name, account.token_sha256),
        )
    });
    group(split).map(|(terms, tokens)| Record::Accounts(terms, tokens))
}

/// Gathers the entries that are near each other and have the same thing in common.
pub(crate) fn group<C: PartialEq, T>(
    mut entries: impl Iterator<Item = (C, T)>,
) -> impl Iterator<Item = (C, Vec<T>)> {
    let next = move || {
        let mut groups = Vec::<(C, Vec<T>)>::new();
        for (common, entry) in entries.by_ref().take(ENTRIES_AT_ONCE) {
            match groups.iter_mut().find(|(known, _)| *known == common) {
                Some((_, group)) => group.push(entry),
                None => groups.push((common, vec![entry])),
            }
        }
        (!groups.is_empty()).then_some(groups)
    };
    std::iter::from_fn(next).flatten()
}
