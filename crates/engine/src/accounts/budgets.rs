//! The operator's budget in each method: what it has lost, and what is reserved of the rest.
//!
//! No payment costs the operator more than its cover, and covers are reserved only within what is left. So the loss
//! never passes the budget.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Name, Signed, Total};

use super::Key;
use crate::business::{Budget, BudgetTerms};
use crate::recount::{Checked, Recount, agree};
use crate::store::Record;
use crate::types::event::Event;

#[derive(Debug, Default)]
pub(crate) struct Budgets {
    /// Each with what has been lost.
    terms: BTreeMap<Method, (BudgetTerms, Total)>,
    /// The covers, and what the payments that have them have gained so far. Neither is journalled here.
    open: BTreeMap<Method, (Total, Signed)>,
    by_account: BTreeMap<Key, Total>,
    /// What each account's returns have cost, less what it has brought since. Forgotten when nothing is lost.
    return_costs: BTreeMap<Key, Total>,
    pub notices: Vec<Event>,
}

impl Budgets {
    pub fn get(&self, method: Method) -> Option<Budget> {
        let (&(terms, lost), (reserved, _)) = (self.terms.get(&method)?, self.open_in(method));
        Some(Budget { method, terms, lost, reserved, free: terms.amount.saturating_sub(lost + reserved) })
    }

    pub fn all(&self) -> Vec<Budget> {
        self.terms.keys().filter_map(|method| self.get(*method)).collect()
    }

    fn open_in(&self, method: Method) -> (Total, Signed) {
        self.open.get(&method).copied().unwrap_or_default()
    }

    /// The operator's money that it may yet lose, and so can neither withdraw nor sell.
    pub fn set_aside(&self, method: Method) -> Total {
        self.get(method).map_or(Total::ZERO, |it| above_zero(self.open_in(method).1 + it.reserved + it.free))
    }

    /// An account holds no more than it leaves free. What its returns have cost counts as held, since its own receiver can
    /// cause them at will.
    pub fn has_room(&self, account: Name, method: Method, cover: Total) -> bool {
        let own = self.by_account.get(&(account, method)).copied().unwrap_or_default();
        self.get(method)
            .is_some_and(|budget| own + self.costs_of((account, method)) + cover + cover <= budget.free)
    }

    fn costs_of(&self, key: Key) -> Total {
        self.return_costs.get(&key).map_or(Total::ZERO, |costs| self.terms[&key.1].1.min(*costs))
    }

    /// Half of it is lost, or an account with these `costs` has used half of what it may.
    fn is_low(&self, method: Method, costs: Total) -> bool {
        let (terms, lost) = self.terms[&method];
        let used = lost.max(costs + costs);
        Total::ZERO < terms.amount && terms.amount <= used + used
    }

    /// Gives the notices of the last run that still hold.
    pub fn start(&mut self) {
        for (&method, &(_, lost)) in &self.terms {
            let costs = self.return_costs.keys().filter(|key| key.1 == method).map(|key| self.costs_of(*key));
            if self.is_low(method, costs.max().unwrap_or_default()) {
                self.notices.push(Event::BudgetLow { method, lost });
            }
        }
    }

    pub fn reserve(&mut self, key @ (_, method): Key, cover: Total, gain: Signed) {
        if cover > Total::ZERO {
            let open = self.open.entry(method).or_default();
            *open = (open.0 + cover, open.1 + gain);
            *self.by_account.entry(key).or_default() += cover;
        }
    }

    pub fn release(&mut self, key @ (_, method): Key, cover: Total, gain: Signed) {
        if cover > Total::ZERO {
            let open = self.open.get_mut(&method).expect("it was reserved");
            *open = (open.0 - cover, open.1 - gain);
            let own = self.by_account.remove(&key).expect("it was reserved") - cover;
            self.by_account.extend((own > Total::ZERO).then_some((key, own)));
        }
    }

    /// A payment's cover has ended, and this is all that it brought the operator.
    pub fn count(&mut self, cx: &mut Context<'_>, key: Key, gain: Signed) {
        self.book(cx, key, gain, Signed(gain.0.max(0)));
    }

    /// The same for a payment that has come back.
    pub fn count_return(&mut self, cx: &mut Context<'_>, key: Key, gain: Signed) {
        self.book(cx, key, gain, gain);
    }

    fn book(
        &mut self,
        cx: &mut Context<'_>,
        key @ (account, method): Key,
        gain: Signed,
        accounts_part: Signed,
    ) {
        let ((terms, before), old_costs) = (self.terms[&method], self.costs_of(key));
        let was_low = self.is_low(method, old_costs);
        let lost = above_zero(Signed::from(before) - gain);
        if lost != before {
            self.set(cx, method, terms, lost);
        }
        let costs = above_zero(Signed::from(old_costs) - accounts_part);
        if costs != old_costs {
            Record::ReturnCosts(account, method, costs).append(cx, Urgency::Now);
            self.replay_costs(key, costs);
        }
        if !was_low && self.is_low(method, costs) {
            self.notices.push(Event::BudgetLow { method, lost });
        }
    }

    pub fn set(&mut self, cx: &mut Context<'_>, method: Method, terms: BudgetTerms, lost: Total) {
        Record::Budget(method, terms, lost).append(cx, Urgency::Now);
        self.replay(method, terms, lost);
    }

    pub fn replay(&mut self, method: Method, terms: BudgetTerms, lost: Total) {
        self.terms.insert(method, (terms, lost));
        if lost == Total::ZERO {
            self.return_costs.retain(|key, _| key.1 != method);
        }
    }

    pub fn replay_costs(&mut self, key: Key, costs: Total) {
        match costs {
            Total::ZERO => self.return_costs.remove(&key),
            _ => self.return_costs.insert(key, costs),
        };
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        let costs = self.return_costs.iter().map(|(key, costs)| Record::ReturnCosts(key.0, key.1, *costs));
        self.terms.iter().map(|(method, (terms, lost))| Record::Budget(*method, *terms, *lost)).chain(costs)
    }

    pub(super) fn check(&self, sums: &Recount) -> Checked {
        let counted = sums.covers.iter().filter(|(_, cover)| **cover > Total::ZERO);
        agree(format_args!("the covers"), Vec::from_iter(&self.by_account), counted.collect())
    }
}

fn above_zero(amount: Signed) -> Total {
    Total(amount.0.max(0).cast_unsigned())
}
