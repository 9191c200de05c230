//! What the history keeps of past settings, so that no old file brings them back.

use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Name};
use tallow_wire::TokenHash;

use crate::history::own_account;
use crate::node::Node;
use crate::request::Output;
use crate::settings::{Change, SettingsFile, Stamp, Version};
use crate::store::{Memo, entry_key};

/// So many of the config's own tokens stay revoked. They are all in one row.
const MAX_REVOKED_API_TOKENS: usize = 4_096;

#[derive(Clone, Copy)]
pub(super) enum Trace {
    Closed(Name),
    /// It was replaced, or its account was closed.
    Token(Name, TokenHash),
    /// It was the account's home method, until that was changed.
    Home(Name, Method),
    RemovedPeer(Name),
    RemovedHub(Name),
    /// The journal has gone from the one version of the file to the other.
    Step(Version, Version),
    Filing,
    /// Those that are revoked, and those last in force.
    ApiTokens,
}

impl Trace {
    pub fn key(self) -> EntryKey {
        let hex = |bytes: &[u8]| data_encoding::HEXLOWER.encode(bytes);
        match self {
            Self::Closed(name) => entry_key("closed name", name, ""),
            Self::Token(name, token) => entry_key("revoked token", name, &hex(&token.0)),
            Self::Home(name, method) => entry_key("former home", name, &method.to_string()),
            Self::RemovedPeer(name) => entry_key("removed peer", name, ""),
            Self::RemovedHub(name) => entry_key("removed hub", name, ""),
            Self::Step(from, to) => entry_key("config step", own_account(), &hex(&[from, to].concat())),
            Self::Filing => entry_key("config stamp", own_account(), ""),
            Self::ApiTokens => entry_key("revoked API tokens", own_account(), ""),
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

/// The stamp of the file that the journal last took.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Filing {
    pub id: [u8; 16],
    pub version: Version,
    /// That version came by edits, and was not taken as it was.
    pub is_edited: bool,
}

impl Filing {
    pub fn last(cx: &mut Context<'_>) -> Option<Self> {
        let ((id, version), is_edited) = Memo::new(Trace::Filing.key()).find(cx)?;
        Some(Self { id, version, is_edited })
    }

    /// In the round in which the journal takes the first of the file.
    pub fn note(cx: &mut Context<'_>, &Stamp { id, version, .. }: &Stamp, mut is_edited: bool) {
        let last = Self::last(cx);
        match last {
            Some(last) if last.version == version => is_edited = last.is_edited,
            Some(last) => Trace::Step(last.version, version).leave(cx),
            None => {}
        }
        if last != Some(Self { id, version, is_edited }) {
            Memo::new(Trace::Filing.key()).write(cx, &((id, version), is_edited));
        }
    }
}

impl Node {
    /// Comes before the change is applied.
    pub(super) fn leave_traces(&self, cx: &mut Context<'_>, change: &Change) {
        match *change {
            Change::Account(name, ref new) if let Some(old) = self.settings.accounts.get(&name) => {
                if new.as_ref().is_none_or(|new| new.token_sha256 != old.token_sha256) {
                    Trace::Token(name, old.token_sha256).leave(cx);
                }
                if new.as_ref().is_none_or(|new| new.method != old.method) {
                    Trace::Home(name, old.method).leave(cx);
                }
                if new.is_none() {
                    Trace::Closed(name).leave(cx);
                }
            }
            Change::Peer(name, None) if self.settings.peers.contains_key(&name) => {
                Trace::RemovedPeer(name).leave(cx);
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

    /// Whether an edit of the file would give an account a token that was taken from it.
    pub(super) fn revives_token(&self, cx: &mut Context<'_>, edit: &Change) -> bool {
        let Change::Account(name, Some(account)) = edit else { return false };
        let has_it = [&self.filed, &self.settings]
            .map(|known| known.accounts.get(name).is_some_and(|it| it.token_sha256 == account.token_sha256));
        has_it == [false; 2] && Trace::Token(*name, account.token_sha256).is_there(cx)
    }

    /// Revokes those of the config's own tokens that the file has replaced, and tells the API. Returns false, and
    /// revokes none, if the file has one that is revoked: it is then older than the others.
    pub(super) fn take_api_tokens(&mut self, cx: &mut Context<'_>, file: &SettingsFile) -> bool {
        let (memo, current) = (Memo::new(Trace::ApiTokens.key()), &file.stamp.api_tokens);
        let (mut revoked, last): (Vec<TokenHash>, Vec<TokenHash>) = memo.find(cx).unwrap_or_default();
        let (known, is_sound) = (revoked.len(), !current.iter().any(|token| revoked.contains(token)));
        let earlier = file.earlier.iter().flat_map(|stamp| &stamp.api_tokens);
        // A folder that was restored has not seen those that were last in force.
        if is_sound && earlier.clone().any(|token| !current.contains(token)) {
            for token in earlier.chain(&last) {
                if !current.contains(token) && !revoked.contains(token) {
                    revoked.push(*token);
                }
            }
        }
        if is_sound && (revoked.len() > known || last != *current) {
            revoked.drain(..revoked.len().saturating_sub(MAX_REVOKED_API_TOKENS));
            memo.write(cx, &(revoked.clone(), current.clone()));
        }
        if self.tokens.revoked != revoked {
            self.tokens.revoked = revoked;
            self.gate.output(cx, Output::Tokens(self.tokens.clone()));
        }
        is_sound
    }
}
