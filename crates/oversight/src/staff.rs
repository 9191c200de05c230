//! Named tokens, and their roles.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tallow_money::Name;
use tallow_wire::TokenHash;
use utoipa::ToSchema;

const MAX_TOKENS: usize = 256;

/// Every token can read all but personal details. `personal` adds those, and each other role some changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Payments,
    Accounts,
    Treasury,
    Feed,
    Approver,
    Personal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(from = "Vec<Role>", into = "Vec<Role>")]
#[schema(value_type = Vec<Role>)]
pub struct Roles(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedToken {
    pub hash: TokenHash,
    pub roles: Roles,
}

/// Who asks. With the hash, a token that has been replaced since is nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    Reader,
    /// A node's admin token, or a hub's operator key.
    Admin(TokenHash),
    Named(Name, TokenHash),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Staff {
    tokens: BTreeMap<Name, NamedToken>,
    /// The operator's tokens that were replaced or revoked.
    pub(crate) revoked: BTreeSet<TokenHash>,
}

impl Role {
    const ALL: [Self; 6] =
        [Self::Payments, Self::Accounts, Self::Treasury, Self::Feed, Self::Approver, Self::Personal];
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Role {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let role = Self::ALL.into_iter().find(|role| role.to_string().eq_ignore_ascii_case(text.trim()));
        role.ok_or_else(|| format!("the roles are {}", Roles::of(&Self::ALL)))
    }
}

impl Roles {
    pub const NONE: Self = Self(0);
    pub const ADMIN: Self = Self(Self::OPERATOR.0 | Self::of(&[Role::Personal]).0);
    /// Those of a named token for which none were chosen.
    pub const OPERATOR: Self = Self::of(&[Role::Payments, Role::Accounts, Role::Treasury, Role::Feed]);
    /// Any of these may freeze an account or a peer, and turn a request down.
    pub const PEOPLE: Self = Self::of(&[Role::Payments, Role::Accounts, Role::Treasury, Role::Approver]);

    pub const fn of(roles: &[Role]) -> Self {
        match roles {
            [] => Self::NONE,
            [first, rest @ ..] => Self(1 << *first as u8 | Self::of(rest).0),
        }
    }

    pub fn has(self, role: Role) -> bool {
        self.has_any(Self::of(&[role]))
    }

    pub fn only_read(self) -> bool {
        Self::of(&[Role::Personal]).has_all(self)
    }

    pub(crate) fn has_any(self, others: Self) -> bool {
        self.0 & others.0 != 0
    }

    pub(crate) fn has_all(self, others: Self) -> bool {
        self.0 & others.0 == others.0
    }

    pub(crate) fn joined(self, between: &str) -> String {
        Vec::from_iter(Vec::from(self).iter().map(Role::to_string)).join(between)
    }
}

impl From<Vec<Role>> for Roles {
    fn from(roles: Vec<Role>) -> Self {
        roles.into_iter().fold(Self::NONE, |all, role| Self(all.0 | Self::of(&[role]).0))
    }
}

impl From<Roles> for Vec<Role> {
    fn from(roles: Roles) -> Self {
        Role::ALL.into_iter().filter(|role| roles.has(*role)).collect()
    }
}

impl fmt::Display for Roles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::NONE { f.write_str("none") } else { f.write_str(&self.joined(", ")) }
    }
}

impl Caller {
    pub fn name(self) -> Option<Name> {
        if let Self::Named(name, _) = self { Some(name) } else { None }
    }
}

impl Staff {
    pub const REVOKED: &str = "that token was replaced or revoked, and never works again: make a new one";

    pub fn iter(&self) -> impl Iterator<Item = (Name, NamedToken)> {
        self.tokens.iter().map(|(name, token)| (*name, *token))
    }

    pub fn identify(&self, token: &str) -> Option<(Caller, Roles)> {
        let offered = TokenHash::of(token);
        let (name, named) = self.iter().find(|(_, named)| named.hash == offered && !token.is_empty())?;
        Some((Caller::Named(name, offered), named.roles))
    }

    pub fn has_revoked(&self, token: TokenHash) -> bool {
        self.revoked.contains(&token)
    }

    pub fn get(&self, name: Name) -> Option<NamedToken> {
        self.tokens.get(&name).copied()
    }

    pub(crate) fn check_new(&self, name: Name, token: NamedToken) -> Result<(), String> {
        if self.has_revoked(token.hash) {
            return Err(Self::REVOKED.into());
        }
        for (other, known) in self.iter().filter(|(other, _)| *other != name) {
            // Either way, revoking one would leave the other working.
            if other.as_str().eq_ignore_ascii_case(name.as_str()) && self.get(name).is_none() {
                return Err(format!("token {name} would be taken for {other}: choose another name"));
            }
            if known.hash == token.hash {
                return Err(format!("that is already the token of {other}"));
            }
        }
        let is_full = self.tokens.len() >= MAX_TOKENS && self.get(name).is_none();
        if is_full { Err(format!("there can be at most {MAX_TOKENS} named tokens")) } else { Ok(()) }
    }

    pub(crate) fn set(&mut self, name: Name, token: Option<NamedToken>) {
        self.revoked.extend(self.tokens.remove(&name).map(|old| old.hash));
        if let Some(token) = token {
            // It may have got only other roles.
            self.revoked.remove(&token.hash);
            self.tokens.insert(name, token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_differs_only_in_case_is_refused_and_so_is_a_second_name_for_one_token() {
        let [known, twin, other] = ["ops", "Ops", "dev"].map(|name| name.parse().unwrap());
        let token = |text| NamedToken { hash: TokenHash::of(text), roles: Roles::OPERATOR };
        let mut staff = Staff::default();
        staff.set(known, Some(token("secret")));
        assert!(staff.check_new(known, token("new")).is_ok());
        assert!(staff.check_new(twin, token("new")).unwrap_err().contains("taken for"));
        assert!(staff.check_new(other, token("secret")).unwrap_err().contains("already"));
    }
}
