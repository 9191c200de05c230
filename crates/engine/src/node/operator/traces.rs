//! What the history keeps of past settings, so that no old file brings them back.

use std::collections::{BTreeMap, BTreeSet};

use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Name};
use tallow_wire::{TokenHash, encode};

use crate::history::own_account;
use crate::node::Node;
use crate::request::Output;
use crate::settings::{Change, Place, Settings, SettingsFile, Trail, mark};
use crate::store::{Memo, entry_key};

/// So many of the config's own tokens stay revoked. They are all in one row.
const MAX_REVOKED_API_TOKENS: usize = 4_096;
/// Of one entry.
pub(super) const MAX_FORMER_VALUES: usize = 256;

/// The number of the last. For each instance, the last reading that was filed, and the last that followed a restore.
pub(super) type Filings = (u64, BTreeMap<u8, (u64, u64)>);

/// Those that are revoked, and those with which each instance last served.
pub(super) type ApiTokenRow = (Vec<TokenHash>, BTreeMap<u8, Vec<Option<TokenHash>>>);

#[derive(Clone, Copy)]
pub(super) enum Trace<'a> {
    Closed(Name),
    /// The token with this mark was replaced, or its account was closed.
    Token(Name, u64),
    /// It was the account's home method, until that was changed.
    Home(Name, Method),
    RemovedPeer(Name),
    /// The key of the last peer that was removed under this name.
    PeerKey(Name),
    RemovedHub(Name),
    /// The entry's [`Trail`] in the journal's copy of the config.
    Former(&'a Place),
    Filings,
    ApiTokens,
    /// The node ran on a release that kept no record of those.
    UnrecordedApiTokens,
}

impl Trace<'_> {
    pub fn key(self) -> EntryKey {
        match self {
            Self::Closed(name) => entry_key("closed name", name, ""),
            Self::Token(name, token) => entry_key("revoked token", name, &token.to_string()),
            Self::Home(name, method) => entry_key("former home", name, &method.to_string()),
            Self::RemovedPeer(name) => entry_key("removed peer", name, ""),
            Self::PeerKey(name) => entry_key("removed peer's key", name, ""),
            Self::RemovedHub(name) => entry_key("removed hub", name, ""),
            Self::Former(place) => {
                entry_key("former values", own_account(), &data_encoding::HEXLOWER.encode(&encode(place)))
            }
            Self::Filings => entry_key("config filings", own_account(), ""),
            Self::ApiTokens => entry_key("API tokens", own_account(), ""),
            Self::UnrecordedApiTokens => entry_key("unrecorded API tokens", own_account(), ""),
        }
    }

    pub fn is_there(self, cx: &mut Context<'_>) -> bool {
        cx.journal.find(&self.key()).is_some()
    }

    fn leave(self, cx: &mut Context<'_>) {
        if !self.is_there(cx) {
            Memo::new(self.key()).write(cx, &true);
        }
    }
}

impl Node {
    /// Comes before the change is applied.
    pub(super) fn leave_traces(&self, cx: &mut Context<'_>, change: &Change) {
        match *change {
            Change::Account(name, ref new) if let Some(old) = self.settings.accounts.get(&name) => {
                if new.as_ref().is_none_or(|new| new.token_sha256 != old.token_sha256) {
                    Trace::Token(name, mark(&old.token_sha256)).leave(cx);
                }
                if new.as_ref().is_none_or(|new| new.method != old.method) {
                    Trace::Home(name, old.method).leave(cx);
                }
                if new.is_none() {
                    Trace::Closed(name).leave(cx);
                }
            }
            Change::Peer(name, None) if let Some(old) = self.settings.peers.get(&name) => {
                Trace::RemovedPeer(name).leave(cx);
                Memo::new(Trace::PeerKey(name).key()).write(cx, &old.key);
            }
            Change::Hub(name, None) if self.settings.hubs.contains_key(&name) => {
                Trace::RemovedHub(name).leave(cx);
            }
            _ => {}
        }
    }

    pub(in crate::node) fn was_home(cx: &mut Context<'_>, account: Name, method: Method) -> bool {
        Trace::Home(account, method).is_there(cx)
    }

    /// Comes before the change is filed.
    pub(super) fn keep_former_values(&self, cx: &mut Context<'_>, change: &Change, filing: u64) {
        for place in self.filed.places_set_by(change) {
            let old = self.filed.entry(&place);
            // There may be a million new accounts, and no file brings one back.
            if old != *change && !matches!(old, Change::Account(_, None)) {
                let memo = Memo::<Trail>::new(Trace::Former(&place).key());
                let mut former = memo.find(cx).unwrap_or_default();
                former.push((old.marks(), filing));
                former.drain(..former.len().saturating_sub(MAX_FORMER_VALUES));
                memo.write(cx, &former);
            }
        }
    }

    /// Revokes the tokens that this instance has run with and has no more, and tells the API. A token that is
    /// itself revoked replaces none. Returns the readings that put such a token in the place of another.
    pub(super) fn take_api_tokens(&mut self, cx: &mut Context<'_>, file: &SettingsFile) -> BTreeSet<u64> {
        let (memo, seen) = (Memo::new(Trace::ApiTokens.key()), &file.stamps.api_tokens);
        let known: ApiTokenRow = memo.find(cx).unwrap_or_default();
        let (mut revoked, mut in_force) = known.clone();
        if in_force.is_empty() && !seen.is_empty() && self.filed != Settings::default() {
            Trace::UnrecordedApiTokens.leave(cx);
        }
        let unknown = unknown_tokens(file, &known);
        if !unknown.is_empty() && Trace::UnrecordedApiTokens.is_there(cx) {
            tracing::warn!(
                "the restored config has an unknown token, which counts as replaced before the upgrade"
            );
            revoked.extend(unknown);
        }
        revoked.extend(dropped_tokens(file, &revoked));
        let off = revoked.clone();
        let is_revoked = |token: Option<TokenHash>| token.is_some_and(|token| off.contains(&token));
        let old_readings = seen.array_windows().filter_map(|[(before, _), (after, reading)]| {
            let mut roles = before.iter().zip(after);
            roles.any(|(old, new)| old.is_some() && old != new && is_revoked(*new)).then_some(*reading)
        });
        if let Some((current, _)) = seen.last() {
            let is_old = current.iter().copied().any(is_revoked);
            if is_old {
                tracing::error!(
                    "the config has an admin or read token that was replaced, and it stays off: put in a new one, and reload"
                );
            }
            let last = in_force.entry(file.instance).or_insert(current.to_vec());
            for (role, (&token, last)) in current.iter().zip(last).enumerate() {
                if is_revoked(token) || (is_old && token.is_none()) {
                    continue;
                }
                let had = file
                    .stamps
                    .used_tokens
                    .iter()
                    .map(|(tokens, _)| tokens[role])
                    .chain([std::mem::replace(last, token)]);
                for old in had.filter(|old| *old != token).flatten() {
                    revoked.extend((!revoked.contains(&old)).then_some(old));
                }
            }
        }
        revoked.drain(..revoked.len().saturating_sub(MAX_REVOKED_API_TOKENS));
        if self.tokens.revoked != revoked {
            self.tokens.revoked.clone_from(&revoked);
            self.gate.output(cx, Output::Tokens(self.tokens.clone()));
        }
        if (&revoked, &in_force) != (&known.0, &known.1) {
            memo.write(cx, &(revoked, in_force));
        }
        old_readings.collect()
    }
}

/// The config's tokens that this instance had replaced before they were put back. A standby cannot journal that.
pub(super) fn dropped_tokens(file: &SettingsFile, revoked: &[TokenHash]) -> Vec<TokenHash> {
    let mut dropped = Vec::new();
    for role in 0..2 {
        let mut last = None;
        for token in file.stamps.used_tokens.iter().filter_map(|(tokens, _)| tokens[role]) {
            // One that is itself off replaces none.
            if !revoked.contains(&token) && !dropped.contains(&token) {
                dropped.extend(last.replace(token).filter(|last| *last != token));
            }
        }
    }
    let current = file.stamps.used_tokens.last().map(|(tokens, _)| *tokens).unwrap_or_default();
    dropped.retain(|token| current.contains(&Some(*token)));
    dropped
}

/// A restored config's tokens that no instance serves with. Given [`Trace::UnrecordedApiTokens`], they may have been
/// replaced before any record was kept.
pub(super) fn unknown_tokens(file: &SettingsFile, (revoked, in_force): &ApiTokenRow) -> Vec<TokenHash> {
    // The first start after the upgrade is the only word on them.
    if in_force.is_empty() {
        return Vec::new();
    }
    let is_known = |token: &TokenHash| {
        revoked.contains(token) || in_force.values().any(|tokens| tokens.contains(&Some(*token)))
    };
    file.stamps.found_tokens().into_iter().flatten().filter(|token| !is_known(token)).collect()
}
