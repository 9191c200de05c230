//! The accounts of the node's double entry, and what each has come to.

use tallow_money::{Name, Signed};

/// Where a posting takes money from, or puts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Customer(Name),
    /// What screening keeps apart for a customer.
    Held(Name),
    /// What the node has yet to pay at a hub: payouts, withdrawals and refunds.
    Payouts,
    /// What peers have paid in fulfilled bundles, less what they were paid.
    Lanes,
    /// What the hub's statement has brought, less what it has taken.
    Hub,
    /// What the hub has lost of that, and is to make good.
    HubLoss,
    /// What forwarding has earned.
    Fees,
    /// The rest of the operator's own money.
    Equity,
}

/// One method's sides, with all customers as one. The first three back the others, and the two groups are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sums {
    pub lanes: Signed,
    pub hub: Signed,
    pub hub_loss: Signed,
    pub customers: Signed,
    pub held: Signed,
    pub payouts: Signed,
    pub fees: Signed,
    pub equity: Signed,
}
