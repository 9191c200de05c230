//! The names that the operator gives its members.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_oversight::Refusal;
use tallow_wire::PublicKey;
use utoipa::ToSchema;

use super::Record;
use crate::{Hub, PAGE};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub key: PublicKey,
    pub name: Option<Name>,
    pub connected: bool,
    /// By asset: what it has in no hold.
    pub available: BTreeMap<Name, Total>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberPage {
    /// By key.
    pub members: Vec<Member>,
    /// The `after` of the next page.
    pub next: Option<PublicKey>,
}

impl Hub {
    pub(crate) fn name_of(&self, key: PublicKey) -> Option<Name> {
        self.ledger.office.names.get(&key).copied()
    }

    /// For an approver. A name alone might be mistaken for another.
    pub(crate) fn describe(&self, key: PublicKey) -> String {
        self.name_of(key).map_or(key.to_string(), |name| format!("{name} ({key})"))
    }

    fn member(&self, key: PublicKey) -> Member {
        let available =
            self.ledger.balances_after(Some(key), None).map(|((_, asset), it)| (asset, it.available));
        Member {
            key,
            name: self.name_of(key),
            connected: self.sessions.is_connected(key),
            available: available.collect(),
        }
    }

    pub(super) fn members(&self, after: Option<PublicKey>) -> MemberPage {
        let (mut page, mut rows) = (MemberPage { members: Vec::new(), next: None }, 0);
        for member in self.ledger.keys_after(after).map(|key| self.member(key)) {
            rows += member.available.len();
            if rows > PAGE {
                page.next = page.members.last().map(|last| last.key);
                break;
            }
            page.members.push(member);
        }
        page
    }

    pub(super) fn member_named(&self, name: Name) -> Result<Member, Refusal> {
        let key = self.ledger.office.by_name.get(&name.as_str().to_lowercase());
        key.map(|key| self.member(*key))
            .ok_or_else(|| Refusal::NotFound(format!("no member is named {name}")))
    }

    pub(super) fn set_name(
        &mut self,
        cx: &mut Context<'_>,
        key: PublicKey,
        name: Option<Name>,
    ) -> Result<Member, Refusal> {
        if self.ledger.account(key).is_none() {
            return Err(Refusal::NotFound(crate::Refusal::NoAccount.to_string()));
        }
        if let Some(other) = name.and_then(|name| self.member_named(name).ok()).filter(|it| it.key != key) {
            return Err(Refusal::Invalid(format!("that name is taken by {}", self.describe(other.key))));
        }
        self.cut(cx, key);
        self.record(cx, Record::Name(key, name));
        Ok(self.member(key))
    }
}
