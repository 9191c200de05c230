//! What it takes for a request to be carried out.

use tallow_money::{Name, Total};

use crate::{Meaning, Purse, Role, Roles};

#[derive(Debug)]
pub struct Need {
    pub who: Who,
    pub(crate) weight: Weight,
}

/// Who may ask, with or without a policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Who {
    Anyone,
    AnyOf(Roles),
    /// Prices cannot wait for anybody, so under a policy they come from a token that can do nothing else.
    Feeder,
    Admin,
    AdminOrApprover,
    /// Only the process itself.
    Nobody,
}

/// What a policy makes of it.
#[derive(Debug)]
pub(crate) enum Weight {
    Light,
    Counted(Purse, Name, Total, Meaning),
    Reserved(Meaning),
    /// It is too grave for one person, and cannot wait for a second.
    Barred(&'static str),
}

impl From<Role> for Who {
    fn from(role: Role) -> Self {
        Self::AnyOf(Roles::of(&[role]))
    }
}

impl Need {
    /// For a request that only reads.
    pub const NOTHING: Self = Self { who: Who::Anyone, weight: Weight::Light };
    /// For one that only stops something.
    pub const ANYBODY: Self = Self { who: Who::AnyOf(Roles::PEOPLE), weight: Weight::Light };

    /// One person is enough.
    pub fn one(who: impl Into<Who>) -> Self {
        Self { who: who.into(), weight: Weight::Light }
    }

    /// Under a policy it always waits for a second.
    pub fn two(who: impl Into<Who>, meaning: impl Into<Meaning>) -> Self {
        Self { who: who.into(), weight: Weight::Reserved(meaning.into()) }
    }

    /// Under a policy it waits unless the allowance has room for it.
    pub fn counted(
        role: Role,
        purse: Purse,
        (asset, amount): (Name, Total),
        meaning: impl Into<Meaning>,
    ) -> Self {
        Self { who: role.into(), weight: Weight::Counted(purse, asset, amount, meaning.into()) }
    }

    pub fn no_policy(role: Role, cause: &'static str) -> Self {
        Self { who: role.into(), weight: Weight::Barred(cause) }
    }

    /// One person is enough for a repeat, or a change that only lowers.
    pub fn unless(self, is_harmless: bool) -> Self {
        if is_harmless { Self::one(self.who) } else { self }
    }

    /// It waits even if the allowance has room for it.
    pub fn beyond_allowance(self) -> Self {
        if let Weight::Counted(.., meaning) = self.weight { Self::two(self.who, meaning) } else { self }
    }

    /// As [`Meaning::keyed`], for a host that compares a repeat with [the first](crate::KeyState::Waits) itself.
    pub fn keyed(mut self, text: &str, scope: [u8; 16]) -> Self {
        if let Weight::Counted(.., meaning) | Weight::Reserved(meaning) = &mut self.weight {
            *meaning = std::mem::take(meaning).keyed(text, scope, &[]);
        }
        self
    }

    /// Unless one person is always enough.
    pub fn meaning(&self) -> Option<&Meaning> {
        match &self.weight {
            Weight::Counted(.., meaning) | Weight::Reserved(meaning) => Some(meaning),
            Weight::Light | Weight::Barred(_) => None,
        }
    }
}
