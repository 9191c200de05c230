//! A request that waits for a second person, as people are shown it.

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Total};
use tallow_wire::{WallTime, encode, sha256};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    pub id: Name,
    pub state: ApprovalState,
    /// The token that asked. The admin token has no name.
    pub by: Option<Name>,
    pub at: WallTime,
    pub expires_at: WallTime,
    pub summary: String,
    pub details: Vec<String>,
    /// Who approved or rejected it, unless that was the admin token, or the owner of the account that it would pay from.
    pub decided_by: Option<Name>,
    pub ended_at: Option<WallTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalState {
    Waiting,
    /// It was carried out.
    Approved,
    /// Or taken back. If it had a key, that is used up.
    Rejected,
    Expired,
    /// By the time of its approval, it would have done something other than it says.
    Stale,
    /// Its token has been changed, the policy has ended, or the books were restored.
    Cancelled,
}

/// An order that was signed with `secret.key`, which no policy binds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyUse {
    pub at: WallTime,
    /// Such as `token reset`.
    pub order: String,
}

/// What the host keeps in its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = Decision)]
pub enum Notice {
    Approval(Approval),
    KeyUse(KeyUse),
}

/// What a request would do now, in words. An approval is for these words: if they have changed, it does nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meaning {
    pub summary: String,
    pub details: Vec<String>,
    /// Details that name people. They are dropped with the request, and reach no history.
    pub personal: Vec<String>,
    pub row: Option<Row>,
    pub(crate) key: Option<Key>,
}

/// One token's requests with the same `file` are shown as one, and can be approved as one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Such as `payments from main`.
    pub file: String,
    pub asset: Name,
    pub amount: Total,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Key {
    pub text: String,
    pub scope: [u8; 16],
    pub terms: [u8; 32],
}

impl Meaning {
    pub fn with(summary: impl Into<String>, details: impl IntoIterator<Item = String>) -> Self {
        Self { summary: summary.into(), details: details.into_iter().collect(), ..Self::default() }
    }

    /// Release 7ee4699c showed nothing personal of a review, whose id says which it is.
    pub(crate) fn reads_as(&self, shown: &Self) -> bool {
        let Self { summary, details, personal, row, key: _ } = self;
        // The file that a row is listed in changes nothing of what it does.
        (summary, details, row.is_some()) == (&shown.summary, &shown.details, shown.row.is_some())
            && (shown.personal.is_empty() || *personal == shown.personal)
    }

    /// For a request with an idempotency key, which `scope` names among all keys. While it waits, a request under that
    /// key is a repeat if it has the same summary and `terms`, and is refused otherwise.
    pub fn keyed(self, text: &str, scope: [u8; 16], terms: &[u8]) -> Self {
        Self {
            key: Some(Key { text: text.into(), scope, terms: sha256(&encode(&(&self.summary, terms))) }),
            ..self
        }
    }
}

impl From<String> for Meaning {
    fn from(summary: String) -> Self {
        Self::with(summary, [])
    }
}

impl std::fmt::Display for ApprovalState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
