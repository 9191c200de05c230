//! Running totals, added up again from what they stand for. Each part has a `recount.rs` that fills or checks its share.

use std::collections::BTreeMap;
use std::fmt::{Arguments, Debug};

use tallow_money::{Method, Name, Total};

/// Names the total that is wrong, with what is kept and what was counted.
pub(crate) type Checked = Result<(), String>;

/// A value and a number of packets.
pub(crate) type Sum = (Total, u32);

#[derive(Debug, Default)]
pub(crate) struct Recount {
    /// By the lane's number: what is in flight from its peer and to it, and what is overdue there.
    pub lanes: BTreeMap<u32, [Sum; 3]>,
    /// The same: what it has sent on to other lanes, open and overdue.
    pub relayed: BTreeMap<u32, [Total; 2]>,
    pub accounts: BTreeMap<(Name, Method), Claims>,
    pub covers: BTreeMap<(Name, Method), Total>,
    /// What each swap in flight takes and gives.
    pub swaps: Vec<((Method, Method), (Total, Total))>,
}

/// What has not ended, and has a claim on one balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Claims {
    pub reserved: Total,
    pub unbooked: Total,
    pub awaited: Total,
    pub overdue: Total,
    pub lost: Total,
    pub unanswered: Total,
    /// From the account's own ILP client, and to it.
    pub flying: [Sum; 2],
}

pub(crate) fn agree<T: PartialEq + Debug>(what: Arguments<'_>, kept: T, counted: T) -> Checked {
    if kept == counted {
        Ok(())
    } else {
        Err(format!("{what} is kept as {kept:?}, and adds up to {counted:?}"))
    }
}
