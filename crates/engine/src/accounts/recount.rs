//! Holds the accounts' running totals to their balances, reviews, payments and flights.

use std::collections::BTreeMap;

use tallow_money::Total;

use super::Accounts;
use crate::recount::{Checked, Claims, Recount, agree};

impl Accounts {
    pub(crate) fn check(&self, sums: &Recount) -> Checked {
        for key @ &(name, method) in self.under_way.keys().chain(sums.accounts.keys()) {
            let it = self.under_way(name, method);
            let flying = [it.flying_in, it.flying_out].map(|load| (load.value, load.count));
            let kept = Claims {
                reserved: it.reserved,
                unbooked: it.unbooked,
                awaited: it.awaited,
                overdue: it.overdue,
                lost: it.lost,
                unanswered: it.unanswered,
                flying,
            };
            let counted = sums.accounts.get(key).copied().unwrap_or_default();
            agree(format_args!("what {name} has under way in {method}"), kept, counted)?;
        }

        let mut held = BTreeMap::<_, Total>::new();
        self.reviews.all_held().for_each(|it| *held.entry((it.account, it.method)).or_default() += it.amount);
        for key @ (name, method) in self.reviews.balances().chain(held.keys().copied()) {
            let counted = held.get(&key).copied().unwrap_or_default();
            agree(
                format_args!("what is held for {name} in {method}"),
                self.reviews.held(name, method),
                counted,
            )?;
        }

        for method in self.methods() {
            // What screening holds pays off no overdraft.
            let balances = self.balances.iter().filter(|((_, of), _)| *of == method);
            let owed = balances.map(|(key, it)| it.held().max(held.get(key).copied().unwrap_or_default()));
            agree(
                format_args!("what customers have in {method}"),
                self.owed_to_customers(method),
                owed.sum(),
            )?;
        }
        self.budgets.check(sums)
    }
}
