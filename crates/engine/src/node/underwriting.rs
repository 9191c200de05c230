//! The operator sets and renews its budgets.

use tallow_journal::Context;
use tallow_money::{Method, Total};

use super::Node;
use crate::business::{Budget, BudgetTerms};
use crate::types::refusal::Refusal;

impl Node {
    /// Without `terms` it forgets what has been lost. What that adds must be the operator's own money.
    pub(super) fn set_budget(
        &mut self,
        cx: &mut Context<'_>,
        method: Method,
        terms: Option<BudgetTerms>,
    ) -> Result<Budget, Refusal> {
        let before = self.accounts.budgets.get(method);
        let (terms, lost) = match (terms, before) {
            (Some(terms), _) => (terms, before.map_or(Total::ZERO, |it| it.lost)),
            (None, Some(before)) => (before.terms, Total::ZERO),
            (None, None) => return Err(Refusal::NotFound(format!("there is no budget in {method}"))),
        };
        terms.check().map_err(Refusal::Invalid)?;
        let more = terms.amount.saturating_sub(lost + before.map_or(Total::ZERO, |it| it.reserved + it.free));
        if more > Total::ZERO || before.is_none() {
            self.funding.decimals_of(method)?.ok_or(Refusal::AWAITS_HUB)?;
            self.check_equity(method, more)?;
        }
        self.accounts.budgets.set(cx, method, terms, lost);
        self.recount_own_money();
        Ok(self.accounts.budgets.get(method).expect("it was just set"))
    }
}
