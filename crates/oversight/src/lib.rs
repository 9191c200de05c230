//! Who may do what at a node or a hub, and what waits for a second person. No I/O.
//!
//! The host says what each of its requests [needs](Need), in one match that has no default. [`Oversight::judge`] then lets
//! the request pass, refuses it, or keeps it. An approval and the request that it lets through commit together.

mod approval;
mod legible;
mod need;
mod old_rejections;
mod policy;
mod requests;
mod staff;
mod state;
mod waiting;

pub use approval::{Approval, ApprovalState, KeyUse, Meaning, Notice, Row};
pub use legible::continues_word;
pub use need::{Need, Who};
pub use old_rejections::OldRejections;
pub use policy::{Policy, Purse};
pub use requests::{Overview, Reply, Request, Served};
pub use staff::{Caller, NamedToken, Role, Roles, Staff};
pub use state::{Keeper, KeyState, Oversight, Pass, Spent};
use tallow_money::Name;
pub use waiting::{Kept, is_file};

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("a different request with the key {0:?} is waiting for approval")]
    KeyReused(String),
    /// It is carried out if the approval with this id is given.
    #[error("it waits for a second person, as approval {0}")]
    Waits(Name),
    #[error("it was rejected, as approval {0}, and that is final: to ask again, use a new key")]
    Rejected(Name),
    #[error("it has changed since it was read")]
    Changed,
}
