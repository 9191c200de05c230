//! What the history keeps of past settings, so that no file brings them back unasked.

use data_encoding::HEXLOWER;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Name};
use tallow_wire::{TokenHash, encode, sha256};

use crate::node::Node;
use crate::settings::{Change, Place};
use crate::store::{Memo, entry_key};
use crate::types::history::own_account;

#[derive(Clone, Copy)]
pub(super) enum Past<'a> {
    Closed(Name),
    /// This token was replaced, or its account was closed.
    Token(Name, TokenHash),
    /// This token of some account was replaced.
    ReplacedToken(TokenHash),
    /// The token that the account had when it was last closed.
    LastToken(Name),
    /// The version of the settings that a file with this digest, and no version of its own, knows.
    File(EntryKey),
    /// An admin or read token that was replaced.
    ApiToken(TokenHash),
    /// It was the account's home method, until that was changed.
    Home(Name, Method),
    /// The key of the last peer that was removed under this name.
    PeerKey(Name),
    /// The version of the settings that last changed the entry.
    Changed(&'a Place),
}

impl Past<'_> {
    pub fn key(self) -> EntryKey {
        match self {
            Self::Closed(name) => entry_key("closed name", name, ""),
            Self::Token(name, token) => {
                let mark = *sha256(&encode(&token)).first_chunk().expect("a hash has 32 bytes");
                entry_key("revoked token", name, &u64::from_le_bytes(mark).to_string())
            }
            Self::ReplacedToken(token) => entry_key("replaced token", own_account(), &token.to_string()),
            Self::LastToken(name) => entry_key("closed account's token", name, ""),
            Self::File(digest) => entry_key("applied file", own_account(), &HEXLOWER.encode(&digest)),
            Self::ApiToken(token) => entry_key("revoked API token", own_account(), &token.to_string()),
            Self::Home(name, method) => entry_key("former home", name, &method.to_string()),
            Self::PeerKey(name) => entry_key("removed peer's key", name, ""),
            Self::Changed(place) => {
                entry_key("changed setting", own_account(), &HEXLOWER.encode(&encode(place)))
            }
        }
    }

    pub fn is_there(self, cx: &mut Context<'_>) -> bool {
        cx.journal.find(&self.key()).is_some()
    }

    pub fn note(self, cx: &mut Context<'_>) {
        if !self.is_there(cx) {
            Memo::new(self.key()).write(cx, &true);
        }
    }
}

impl Node {
    /// Comes before the change is applied.
    pub(super) fn note_past(&self, cx: &mut Context<'_>, change: &Change) {
        match *change {
            Change::Account(name, ref new) if let Some(old) = self.settings.accounts.get(&name) => {
                if new.as_ref().is_none_or(|new| new.token_sha256 != old.token_sha256) {
                    Past::Token(name, old.token_sha256).note(cx);
                }
                if new.as_ref().is_none_or(|new| new.method != old.method) {
                    Past::Home(name, old.method).note(cx);
                }
                if new.as_ref().is_some_and(|new| new.token_sha256 != old.token_sha256) {
                    Past::ReplacedToken(old.token_sha256).note(cx);
                }
                if new.is_none() {
                    Memo::new(Past::LastToken(name).key()).write(cx, &old.token_sha256);
                    Past::Closed(name).note(cx);
                }
            }
            Change::Account(name, Some(ref new)) => {
                let last = Memo::<TokenHash>::new(Past::LastToken(name).key()).find(cx);
                if let Some(old) = last.filter(|old| *old != new.token_sha256) {
                    Past::ReplacedToken(old).note(cx);
                }
            }
            Change::Peer(name, None) if let Some(old) = self.settings.peers.get(&name) => {
                Memo::new(Past::PeerKey(name).key()).write(cx, &old.key);
            }
            _ => {}
        }
    }

    pub(in crate::node) fn was_home(cx: &mut Context<'_>, account: Name, method: Method) -> bool {
        Past::Home(account, method).is_there(cx)
    }
}
