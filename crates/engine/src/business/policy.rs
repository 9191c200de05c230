//! What the operator has decided about single accounts. It is apart from their settings, so that no edit of the
//! config or of an account's terms lifts a freeze.

use super::FeeSchedule;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Policy {
    pub frozen: bool,
    pub screened: bool,
    pub pays_out: bool,
    pub holder: Option<String>,
    pub fee: Option<Box<FeeSchedule>>,
}
