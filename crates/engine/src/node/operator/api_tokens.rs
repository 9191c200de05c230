//! The admin and read tokens. Only the journal says which they are, and one that was replaced never returns.

use std::collections::BTreeMap;

use tallow_journal::{Context, Lookup, Urgency};
use tallow_wire::{Malformed, TokenHash};

use super::past::Past;
use crate::business::{ApiTokens, Role};
use crate::node::Node;
use crate::store::{Memo, Record, entry_key};
use crate::types::history::own_account;
use crate::types::request::{Output, Refusal};

/// What format version 3 knew of the tokens in its configs.
#[derive(Default)]
struct Earlier {
    revoked: Vec<TokenHash>,
    /// Those with which each instance last served, by role.
    in_force: BTreeMap<u8, Vec<Option<TokenHash>>>,
    /// The node also ran on a release that kept no record, so a token that is not known may have been revoked.
    is_incomplete: bool,
}

impl Earlier {
    fn read(history: &mut Lookup<'_>) -> Result<Self, Malformed> {
        let key = |name| entry_key(name, own_account(), "");
        let (revoked, in_force) = Memo::new(key("API tokens")).look_up(history)?.unwrap_or_default();
        Ok(Self { revoked, in_force, is_incomplete: history(&key("unrecorded API tokens")).is_some() })
    }

    fn find(cx: &mut Context<'_>) -> Self {
        Self::read(&mut |key| cx.journal.find(key)).expect("the history holds what we wrote")
    }

    fn served_with(&self) -> impl Iterator<Item = TokenHash> {
        self.in_force.values().flatten().flatten().copied()
    }

    /// A config that has a token which was replaced is an old one, so the tokens that last served take its place.
    fn choose(&self, of_file: ApiTokens) -> ApiTokens {
        let is_off = |token: TokenHash| {
            self.revoked.contains(&token) || (self.is_incomplete && self.served_with().all(|it| it != token))
        };
        if !of_file.hashes().any(is_off) {
            return of_file;
        }
        let pick = |role: usize, own: Option<TokenHash>| {
            let served = self.in_force.values().filter_map(|tokens| *tokens.get(role)?);
            own.into_iter().chain(served).find(|token| !is_off(*token))
        };
        ApiTokens { admin: pick(0, of_file.admin), read: pick(1, of_file.read) }
    }
}

impl Node {
    pub(super) fn take_in_tokens(&mut self, cx: &mut Context<'_>, of_file: ApiTokens) {
        let earlier = Earlier::find(cx);
        let chosen = earlier.choose(of_file);
        self.replace_tokens(cx, earlier.served_with().chain(of_file.hashes()), chosen);
    }

    /// A role that is not listed keeps its token.
    pub(in crate::node) fn reset_tokens(
        &mut self,
        cx: &mut Context<'_>,
        new: Vec<(Role, Option<String>)>,
    ) -> Result<(), Refusal> {
        let (old, earlier) = (self.api_tokens.unwrap_or_default(), Earlier::find(cx));
        let mut tokens = old;
        for (role, token) in new {
            if let Some(token) = token.as_deref().filter(|token| old.role_of(token) != Some(role)) {
                self.check_not_revoked(cx, TokenHash::of(token))?;
                let was_used = |hash| {
                    old.hashes().chain(earlier.revoked.iter().copied()).any(|it| it == hash)
                        || Past::ApiToken(hash).is_there(cx)
                };
                if [Role::Admin, Role::Read].map(|role| role.hash(token)).into_iter().any(was_used) {
                    return Err(Refusal::Invalid(format!(
                        "that {role} token has been used before, and one that was replaced never works again"
                    )));
                }
            }
            tokens.set(role, token.as_deref());
        }
        self.replace_tokens(cx, old.hashes(), tokens);
        self.oversight.note_key_use(cx, "token reset");
        Ok(())
    }

    fn replace_tokens(&mut self, cx: &mut Context<'_>, old: impl Iterator<Item = TokenHash>, new: ApiTokens) {
        for old in old.filter(|old| new.hashes().all(|it| it != *old)) {
            Past::ApiToken(old).note(cx);
            self.oversight.note_revoked(cx, old);
        }
        Record::ApiTokens(new).append(cx, Urgency::Now);
        self.api_tokens = Some(new);
        self.oversight.set_admin(cx, new.admin);
        self.gate.output(cx, Output::Tokens(self.tokens()));
    }

    /// Whether a start could read these records. It keeps the tokens among them for [`Node::preview_tokens`].
    pub(in crate::node) fn check_records(
        &self,
        records: &[&[u8]],
        history: &mut Lookup<'_>,
    ) -> Result<(), Malformed> {
        for record in records {
            if let Record::ApiTokens(tokens) = Record::read(record)? {
                self.tokens_in_log.set(Some(tokens));
            }
        }
        Earlier::read(history).map(drop)
    }

    /// An instance that has not started answers some requests, so its API is told what the log says. While the primary
    /// is of an earlier release, those are the tokens that a takeover would take in.
    pub(in crate::node) fn preview_tokens(&mut self, history: &mut Lookup<'_>) {
        let taken_in = || Some(Earlier::read(history).ok()?.choose(self.unstarted.seed.tokens));
        let api = self.api_tokens.or(self.tokens_in_log.get()).or_else(taken_in);
        if std::mem::replace(&mut self.previewed_tokens, api) != api {
            self.gate.pass(Output::Tokens(api.into()));
        }
    }
}
