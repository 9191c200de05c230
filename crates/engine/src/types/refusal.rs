//! Why a node turns a request down, and the limits that every kind of request shares.

use tallow_money::{Method, Name, Total};

use crate::types::cause::FailureCause;
use crate::types::order::Order;

pub const LONGEST_KEY: usize = 128;
pub const LONGEST_MEMO: usize = 256;

/// The request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    #[error("the key {0:?} was already used for a different request")]
    KeyReused(String),
    #[error("{}", tallow_oversight::Refusal::Changed)]
    Changed,
    #[error("the account has {available} {method} available, and needs {needed}")]
    Insufficient { method: Method, available: Total, needed: Total },
    #[error(
        "only {available} {method} is the operator's own and free, not {needed}: the rest backs customers' balances, or a budget"
    )]
    NoEquity { method: Method, available: Total, needed: Total },
    #[error("the account {0} is frozen: ask the node's operator")]
    Frozen(Name),
    /// The caller's token lacks the role.
    #[error("{0}")]
    Forbidden(String),
    /// The same, where an earlier request has had the key.
    #[error("{0}, and the key has been used before")]
    ForbiddenRepeat(String),
    /// It has expired, or a firm one has been paid or withdrawn.
    #[error("{0}")]
    QuoteGone(&'static str),
    /// It is carried out if the approval with this id is given.
    #[error("{}", tallow_oversight::Refusal::Waits(*.0))]
    Waits(Name),
    /// For a question about a key.
    #[error("the payment waits for a second person or for its turn, as approval {0}")]
    PaymentWaits(Name, Box<Order>),
    /// For [`Proviso::DrawnToken`](crate::Proviso).
    #[error(
        "it already waits for a second person, as approval {0}, with the token that the first answer showed. \
         If that is lost, reject the approval first"
    )]
    TokenWaits(Name),
    #[error("{}", tallow_oversight::Refusal::Rejected(*.0))]
    Rejected(Name),
    #[error("the token has been replaced, or its account has been closed")]
    Unauthorized,
    /// A quote found no route or no price.
    #[error("{1}")]
    Unreachable(FailureCause, String),
    /// Worth trying again shortly.
    #[error("{0}")]
    Busy(&'static str),
    #[error("the hub {0} is down, and too little credit is left at it for this payment")]
    HubDown(Name),
    #[error("old history cannot be read from the backup's store just now: ask again, under the same key")]
    Unavailable,
    /// Unlike the others, it follows a request that has acted.
    #[error(
        "it is in force, but not backed up, so a restore would undo it: ask again once the backup's store works"
    )]
    NotBackedUp,
}

impl Refusal {
    pub const AWAITS_HUB: Self = Self::Busy("the hub has yet to say whether it keeps that asset");
    pub const AWAITS_RESTORE: Self =
        Self::Busy("the node has been restored: withdrawals wait for `tallow restore --finish`");

    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::Busy(_) | Self::HubDown(_))
    }

    pub fn cause(&self) -> Option<FailureCause> {
        match self {
            Self::Unreachable(cause, _) => Some(*cause),
            Self::QuoteGone(_) => Some(FailureCause::QuoteExpired),
            Self::HubDown(_) => Some(FailureCause::HubDown),
            Self::NotBackedUp => Some(FailureCause::NotBackedUp),
            _ => None,
        }
    }

    pub(crate) fn no_account(name: Name) -> Self {
        Self::NotFound(format!("there is no account named {name}"))
    }
}

impl From<tallow_oversight::Refusal> for Refusal {
    fn from(refusal: tallow_oversight::Refusal) -> Self {
        use tallow_oversight::Refusal::{Changed, Forbidden, Invalid, KeyReused, NotFound, Rejected, Waits};
        match refusal {
            Invalid(cause) => Self::Invalid(cause),
            NotFound(cause) => Self::NotFound(cause),
            Forbidden(cause) => Self::Forbidden(cause),
            KeyReused(key) => Self::KeyReused(key),
            Changed => Self::Changed,
            Waits(id) => Self::Waits(id),
            Rejected(id) => Self::Rejected(id),
        }
    }
}

pub(crate) fn check_key(key: &str) -> Result<(), Refusal> {
    if key.is_empty() || key.len() > LONGEST_KEY {
        return Err(Refusal::Invalid(format!("an idempotency key has 1 to {LONGEST_KEY} bytes")));
    }
    Ok(())
}

/// For a key that a URL must be able to name. A repeat is spared this, since earlier releases took such keys.
pub(crate) fn check_new_key(key: &str) -> Result<(), Refusal> {
    if matches!(key, "." | "..") {
        return Err(Refusal::Invalid("a key cannot be . or .., which no URL can name".into()));
    }
    Ok(())
}
