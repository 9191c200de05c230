//! What the postings have come to, how that is stored, and the accounts' own count of their part.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Signed, Total};

use super::{Accounts, Balance};
use crate::store::{Record, Sums};

impl Accounts {
    pub fn sums(&self) -> &BTreeMap<Method, Sums> {
        &self.sums
    }

    pub fn has_sums(&self) -> bool {
        self.has_sums
    }

    pub fn begin_sums(&mut self, cx: &mut Context<'_>, sums: BTreeMap<Method, Sums>) {
        assert!(!self.has_sums, "sums begin once");
        let record = Record::Sums(sums);
        record.append(cx, Urgency::Soon);
        self.replay(record);
    }

    /// Takes the records that hold money.
    pub fn replay(&mut self, record: Record<'_>) {
        let balance = |(credited, debited)| Balance { credited: Total(credited), debited: Total(debited) };
        match record {
            Record::Posting { from, to, method, amount } => self.enter(from, to, method, amount),
            Record::Sums(sums) => (self.sums, self.has_sums) = (sums, true),
            Record::Balance { account, method, credited, debited } => {
                self.set_balance(account, method, balance((credited, debited)));
            }
            Record::Balances(method, all) => {
                all.into_iter().for_each(|(account, it)| self.set_balance(account, method, balance(it)));
            }
            Record::Review(review) => self.reviews.replay(review),
            _ => unreachable!("it holds no customer's money"),
        }
    }

    /// Puts the customers' money into `sums`, from totals that are kept as balances and reviews change.
    pub fn count(&self, method: Method, sums: Sums) -> Sums {
        let (all, held) =
            (self.owed.get(&method).map_or(Signed::ZERO, |it| it.net), self.reviews.all_held_in(method));
        Sums { customers: all - held, held: held.into(), ..sums }
    }

    /// The same from every balance and review.
    pub fn recount(&self) -> BTreeMap<Method, Sums> {
        let mut all = BTreeMap::<Method, Sums>::new();
        for ((_, method), balance) in &self.balances {
            all.entry(*method).or_default().customers += balance.net();
        }
        for review in self.reviews.all_held() {
            let sums = all.entry(review.method).or_default();
            (sums.customers, sums.held) = (sums.customers - review.amount, sums.held + review.amount);
        }
        all
    }

    pub fn check_receipts(&self) -> Result<(), String> {
        self.receipted.map_or(Ok(()), |row| Err(format!("a receipt shows {row:?}, which was not posted")))
    }
}
