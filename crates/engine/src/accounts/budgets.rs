//! The operator's budget in each method: what it has lost, and what is reserved of the rest.
//!
//! No payment costs the operator more than its cover, and covers are reserved only within what is left. So the loss
//! never passes the budget.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Name, Signed, Total};

use super::Key;
use crate::business::{Budget, BudgetTerms};
use crate::event::Event;
use crate::recount::{Checked, Recount, agree};
use crate::store::Record;

#[derive(Debug, Default)]
pub(crate) struct Budgets {
    /// Each with what has been lost.
    terms: BTreeMap<Method, (BudgetTerms, Total)>,
    /// The covers, and what the payments that have them have gained so far. Neither is journalled here.
    open: BTreeMap<Method, (Total, Signed)>,
    by_account: BTreeMap<Key, Total>,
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

    /// An account holds no more than it leaves free.
    pub fn has_room(&self, account: Name, method: Method, cover: Total) -> bool {
        let own = self.by_account.get(&(account, method)).copied().unwrap_or_default();
        self.get(method).is_some_and(|budget| own + cover + cover <= budget.free)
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
    pub fn count(&mut self, cx: &mut Context<'_>, method: Method, gain: Signed) {
        let (terms, before) = self.terms[&method];
        let lost = above_zero(Signed::from(before) - gain);
        if before + before < terms.amount && terms.amount <= lost + lost {
            self.notices.push(Event::BudgetLow { method, lost });
        }
        if lost != before {
            self.set(cx, method, terms, lost);
        }
    }

    pub fn set(&mut self, cx: &mut Context<'_>, method: Method, terms: BudgetTerms, lost: Total) {
        Record::Budget(method, terms, lost).append(cx, Urgency::Now);
        self.replay(method, terms, lost);
    }

    pub fn replay(&mut self, method: Method, terms: BudgetTerms, lost: Total) {
        self.terms.insert(method, (terms, lost));
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        self.terms.iter().map(|(method, (terms, lost))| Record::Budget(*method, *terms, *lost))
    }

    pub(super) fn check(&self, sums: &Recount) -> Checked {
        let counted = sums.covers.iter().filter(|(_, cover)| **cover > Total::ZERO);
        agree(format_args!("the covers"), Vec::from_iter(&self.by_account), counted.collect())
    }
}

fn above_zero(amount: Signed) -> Total {
    Total(amount.0.max(0).cast_unsigned())
}
