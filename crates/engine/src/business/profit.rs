//! All that a maker has made in a period, in one unit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Round, Signed, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::{IncomeStatement, Standing};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Profit {
    /// The period that it covers, as for the income.
    pub since: WallTime,
    pub until: WallTime,
    pub unit: Name,
    /// What swaps paid out under the mid price, valued when they were made.
    pub spread: Signed,
    /// What the positions gained as prices moved.
    pub revaluation: Signed,
    /// How much better hedges were than the mid price.
    pub hedging: Signed,
    /// The rest of the net income, at the prices of the period's end.
    pub other_income: Signed,
    /// The sum of those four.
    pub profit: Signed,
    /// Assets whose income is left out, since the maker had no price for them.
    pub unpriced: BTreeSet<Name>,
}

impl Profit {
    pub(crate) fn between(ends: &[(WallTime, Standing); 2], unit: Name) -> Self {
        let IncomeStatement { since, until, methods } = IncomeStatement::between(ends);
        let [before, after] = ends.each_ref().map(|(_, standing)| &standing.valuation);
        let mut unpriced = BTreeSet::new();
        let mut in_unit = |asset: Name, amount: Signed| {
            if asset == unit || amount == Signed::ZERO {
                return amount;
            }
            let [from, to] = [asset, unit].map(|it| after.prices.get(&it).map(|price| Total(price.steps())));
            let size = from
                .zip(to)
                .and_then(|(from, to)| Total(amount.0.unsigned_abs()).scale(from, to, Round::Down));
            unpriced.extend(size.is_none().then_some(asset));
            Signed(Signed::from(size.unwrap_or_default()).0 * amount.0.signum())
        };
        let [mut spread, mut revaluation, mut hedging, mut other_income] = [Signed::ZERO; 4];
        for (&asset, made) in &after.made {
            let earlier = before.made.get(&asset).copied().unwrap_or_default();
            let (kept, hedged) = (made.spread - earlier.spread, made.hedging - earlier.hedging);
            spread += in_unit(asset, kept);
            hedging += in_unit(asset, hedged);
            revaluation += in_unit(asset, made.all - earlier.all - kept - hedged);
        }
        for income in methods {
            other_income += in_unit(income.method.asset(), income.net_income - income.earnings.spread);
        }
        let profit = spread + revaluation + hedging + other_income;
        Self { since, until, unit, spread, revaluation, hedging, other_income, profit, unpriced }
    }
}
