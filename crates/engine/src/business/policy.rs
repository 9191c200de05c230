//! What the operator has decided about single accounts. It is apart from their settings, so that no edit of the
//! config or of an account's terms lifts a freeze.

use serde::{Deserialize, Serialize};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::FeeSchedule;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Policy {
    pub frozen: bool,
    pub screened: bool,
    /// When each of those was last ordered, or else zero.
    pub frozen_at: WallTime,
    pub screened_at: WallTime,
    pub pays_out: bool,
    pub holder: Option<String>,
    pub fee: Option<Box<FeeSchedule>>,
}

/// The same, as a file of settings has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AccountPolicy {
    pub frozen: bool,
    pub screened: bool,
    pub pays_out: bool,
    /// `(hidden)` keeps the name that is on record.
    pub holder: Option<String>,
    pub fee: Option<Box<FeeSchedule>>,
}

impl From<Policy> for AccountPolicy {
    fn from(Policy { frozen, screened, pays_out, holder, fee, .. }: Policy) -> Self {
        Self { frozen, screened, pays_out, holder, fee }
    }
}
