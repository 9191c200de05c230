//! What the node has earned and lost.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Sub};

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Signed};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use crate::prices::Valuation;

/// In one method. The node's equity changes by `net_income - customer_fees + bought - sold`, besides what the operator
/// puts in, takes out or credits, and holds that a peer does not release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Earnings {
    /// What accounts paid for their payments. It is in the balances of the accounts that collect it.
    pub customer_fees: Signed,
    /// What the node kept for relaying.
    pub forwarding_fees: Signed,
    /// What arrived for its accounts beyond an exact amount.
    #[serde(default)]
    pub surplus: Signed,
    /// What a maker paid out under its mid price.
    pub spread: Signed,
    /// What accounts paid for bundles whose Fulfill was lost. A peer that claims those makes a loss of the same size.
    pub recovered: Signed,
    /// What firm quotes brought beyond their cost, less what the operator added to them and to returns.
    #[serde(default)]
    pub underwriting: Signed,
    /// What peers have taken beyond their due, whether or not it is written off.
    pub losses: Signed,
    /// What a maker took in conversions, and what it owed for them at its mid price.
    pub bought: Signed,
    pub sold: Signed,
}

pub(crate) type Totals = BTreeMap<Method, Earnings>;

/// All the node's running totals at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    pub earnings: Totals,
    pub valuation: Valuation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IncomeStatement {
    /// The period that it covers. Income is kept by the quarter of an hour, and only since the node ran this release.
    pub since: WallTime,
    pub until: WallTime,
    pub methods: Vec<Income>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Income {
    pub method: Method,
    #[serde(flatten)]
    pub earnings: Earnings,
    /// `customer_fees + forwarding_fees + surplus + spread + recovered + underwriting - losses`
    pub net_income: Signed,
}

impl IncomeStatement {
    pub(crate) fn between([(since, before), (until, after)]: &[(WallTime, Standing); 2]) -> Self {
        let income = |(method, total): (&Method, &Earnings)| {
            let earnings = *total - before.earnings.get(method).copied().unwrap_or_default();
            Income { method: *method, earnings, net_income: earnings.net() }
        };
        Self { since: *since, until: *until, methods: after.earnings.iter().map(income).collect() }
    }
}

impl Earnings {
    pub(crate) fn net(&self) -> Signed {
        self.customer_fees
            + self.forwarding_fees
            + self.surplus
            + self.spread
            + self.recovered
            + self.underwriting
            - self.losses
    }

    fn combine(self, other: Self, with: fn(Signed, Signed) -> Signed) -> Self {
        Self {
            customer_fees: with(self.customer_fees, other.customer_fees),
            forwarding_fees: with(self.forwarding_fees, other.forwarding_fees),
            surplus: with(self.surplus, other.surplus),
            spread: with(self.spread, other.spread),
            recovered: with(self.recovered, other.recovered),
            underwriting: with(self.underwriting, other.underwriting),
            losses: with(self.losses, other.losses),
            bought: with(self.bought, other.bought),
            sold: with(self.sold, other.sold),
        }
    }
}

impl AddAssign for Earnings {
    fn add_assign(&mut self, other: Self) {
        *self = self.combine(other, |left, right| left + right);
    }
}

impl Sub for Earnings {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.combine(other, |left, right| left - right)
    }
}
