//! Keeps a hub's members from filling the node's history with transfers of next to nothing.
//!
//! Beyond an allowance, such transfers are credited as one sum for each account and page of the statement.

use std::collections::BTreeMap;

use tallow_journal::Context;
use tallow_money::{Method, Name, Total};
use tallow_wire::{Budget, Time};

use super::Parts;
use super::deposits::book_credit;

const OWN_ROWS: Budget = Budget::new(1, 10_000);

pub struct Crumbs {
    own_rows: Budget,
    /// With the key of the first, by memo.
    sums: BTreeMap<(Option<Name>, Method), (String, Total)>,
}

impl Default for Crumbs {
    fn default() -> Self {
        Self { own_rows: OWN_ROWS, sums: BTreeMap::new() }
    }
}

impl Crumbs {
    /// Returns false if the transfer may have a row of its own.
    pub fn add(&mut self, now: Time, to: (Option<Name>, Method), key: &str, amount: Total) -> bool {
        let is_added = !self.own_rows.take(now, 1);
        if is_added {
            self.sums.entry(to).or_insert_with(|| (key.into(), Total::ZERO)).1 += amount;
        }
        is_added
    }

    /// What the balance does not show yet.
    pub fn due_to(&self, account: Name, method: Method) -> Total {
        self.sums.get(&(Some(account), method)).map_or(Total::ZERO, |(_, sum)| *sum)
    }

    /// In the round that read them. Returns whether there were any.
    pub fn book(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) -> bool {
        let has_any = !self.sums.is_empty();
        for ((memo, method), (key, sum)) in std::mem::take(&mut self.sums) {
            book_credit(cx, parts, memo, key, method, sum);
        }
        has_any
    }
}
