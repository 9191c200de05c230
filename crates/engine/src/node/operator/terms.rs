//! Changes that keep part of an account's terms. Only here is it known what those are at this moment.

use std::sync::Arc;

use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::TokenHash;

use crate::business::Keep;
use crate::node::Node;
use crate::settings::{Account, Change};
use crate::types::request::{Refusal, Reply};

impl Node {
    pub(in crate::node) fn set_account(
        &mut self,
        cx: &mut Context<'_>,
        name: Name,
        terms: Account,
        keep: Keep,
    ) -> Result<Reply, Refusal> {
        let terms = self.terms_keeping(name, terms, keep);
        if keep.past {
            self.reopen(cx, name, terms.clone())?;
        } else {
            self.change(cx, Change::Account(name, Some(terms.clone())))?;
        }
        Ok(Reply::Terms(Box::new(terms)))
    }

    pub(in crate::node) fn terms_keeping(&self, name: Name, mut terms: Account, keep: Keep) -> Account {
        let known = self.settings.accounts.get(&name);
        if let Some(known) = known.filter(|_| keep.token) {
            terms.token_sha256 = known.token_sha256;
        }
        if keep.connector_token {
            Arc::make_mut(&mut terms.interledger).token = known.and_then(|it| it.interledger.token.clone());
        }
        terms
    }

    pub(in crate::node) fn replace_token(
        &mut self,
        cx: &mut Context<'_>,
        name: Name,
        token_sha256: TokenHash,
    ) -> Result<Reply, Refusal> {
        self.set_account(cx, name, Account { token_sha256, ..self.account(name)?.clone() }, Keep::default())
    }
}
