//! What an operator needs to serve paying customers: a balance sheet, and control over each account.

mod policy;
mod sheet;

use tallow_money::{Method, Name, Total};
use tallow_wire::PublicKey;

pub(crate) use self::policy::{Policies, Policy};
pub(crate) use self::sheet::Auditor;
pub use self::sheet::BalanceSheet;

#[derive(Clone, Debug)]
pub enum Request {
    /// Answers [`crate::Reply::Books`].
    Books,
    /// Moves some of the operator's equity to the hub account `to`, or out of the hub, once for each key. Answers
    /// [`crate::Reply::Payout`].
    WithdrawCapital { key: String, method: Method, amount: Total, to: Option<PublicKey>, memo: Option<Name> },
    /// Nothing leaves a frozen account.
    Freeze { account: Name, frozen: bool },
    /// Takes back the whole of the operator's credit that has this key, once. Answers [`crate::Reply::Credit`].
    Reverse { account: Name, key: String },
}

impl Request {
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Books)
    }
}
