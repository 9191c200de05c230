//! The operator's tokens, and the record of what was done with them.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallow_money::Name;
use tallow_oversight::Staff;
use tallow_wire::{TokenHash, WallTime};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default)]
pub struct Tokens {
    pub named: Staff,
    pub has_policy: bool,
    /// Not known until the log has been read.
    pub api: Option<ApiTokens>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Admin,
    Read,
}

/// The admin token and the read token, each hashed with its role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ApiTokens {
    pub(crate) admin: Option<TokenHash>,
    pub(crate) read: Option<TokenHash>,
}

/// A request to change something, recorded before it is carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Action {
    pub at: WallTime,
    /// The token's name. The admin token has none.
    pub by: Option<Name>,
    /// The HTTP method and path, or else what happened, such as `settings applied` or `SIGHUP`.
    pub request: String,
    /// The start of the JSON body, without its tokens.
    pub body: String,
    /// The HTTP status of its answer, if it was refused.
    pub error: Option<u16>,
}

impl Tokens {
    /// Admin and read tokens are hashed with their roles, so the hash that another is set by cannot show that it was one.
    pub fn was_api_token(&self, token: &str) -> bool {
        [Role::Admin, Role::Read].into_iter().any(|role| self.named.has_revoked(role.hash(token)))
    }
}

impl Action {
    /// Whose history lists them. It is not a name that an account can have.
    pub const OWNER: &str = "#actions";
}

impl Role {
    pub fn hash(self, token: &str) -> TokenHash {
        TokenHash::of(&format!("{self} {token}"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Admin { "admin" } else { "read" })
    }
}

impl ApiTokens {
    pub fn new(admin: &str, read: Option<&str>) -> Self {
        Self { admin: Some(Role::Admin.hash(admin)), read: read.map(|token| Role::Read.hash(token)) }
    }

    pub fn of(&self, role: Role) -> Option<TokenHash> {
        if role == Role::Admin { self.admin } else { self.read }
    }

    pub fn role_of(&self, token: &str) -> Option<Role> {
        [Role::Admin, Role::Read].into_iter().find(|role| self.of(*role) == Some(role.hash(token)))
    }

    pub(crate) fn set(&mut self, role: Role, token: Option<&str>) {
        *(if role == Role::Admin { &mut self.admin } else { &mut self.read }) = token.map(|it| role.hash(it));
    }

    pub(crate) fn hashes(self) -> impl Iterator<Item = TokenHash> {
        self.admin.into_iter().chain(self.read)
    }
}

impl From<Option<ApiTokens>> for Tokens {
    fn from(api: Option<ApiTokens>) -> Self {
        Self { api, ..Self::default() }
    }
}
