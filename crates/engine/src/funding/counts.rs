//! Holds the sums that the postings have made against what each part of the node counts for itself.
//!
//! Equity is stored, and moves only by postings. So it is the remainder only if every change to a lane, the outbox, the
//! hub's statement or a review was posted once, for its amount. No check here looks at what a peer or a hub has said.

use std::collections::{BTreeMap, BTreeSet};

use tallow_money::{Method, Signed};

use super::Funding;
use crate::accounts::Accounts;
use crate::books::Books;
use crate::store::Sums;

/// What is posted, beside the parts that count it too.
pub(crate) struct Counts<'a> {
    pub books: &'a Books,
    pub accounts: &'a Accounts,
    pub funding: &'a Funding,
}

impl Counts<'_> {
    /// A few lookups for each method, however many accounts and lanes there are.
    pub fn check(&self) -> Result<(), String> {
        self.accounts.check_receipts()?;
        let posted = self.accounts.sums();
        let unposted = self.funding.methods().filter(|method| !posted.contains_key(method));
        let mut all = posted
            .iter()
            .map(|(method, sums)| (*method, *sums))
            .chain(unposted.map(|it| (it, Sums::default())));
        all.try_for_each(|(method, posted)| compare(method, posted, self.count(method, posted)))
    }

    /// The same from every account, review and lane.
    pub fn recount(&self) -> Result<(), String> {
        self.check()?;
        let (posted, counted) = (self.accounts.sums(), self.count_all());
        let sums = |all: &BTreeMap<Method, Sums>, method| all.get(method).copied().unwrap_or_default();
        counted.keys().try_for_each(|method| compare(*method, sums(posted, method), sums(&counted, method)))
    }

    pub fn count_all(&self) -> BTreeMap<Method, Sums> {
        let (posted, mut counted) = (self.accounts.sums(), self.accounts.recount());
        for (_, lane) in self.books.iter() {
            counted.entry(lane.method).or_default().lanes += lane.counters().net();
        }
        for (method, earnings) in self.books.earned() {
            counted.entry(method).or_default().fees = earnings.forwarding_fees + earnings.surplus;
        }
        let methods = posted.keys().chain(counted.keys()).copied().chain(self.funding.methods());
        let complete = |method| {
            let hub = posted.get(&method).map_or(Signed::ZERO, |sums| sums.hub);
            let sums = Sums { hub, ..counted.get(&method).copied().unwrap_or_default() };
            (method, with_equity(self.funding.count(method, sums)))
        };
        BTreeSet::from_iter(methods).into_iter().map(complete).collect()
    }

    fn count(&self, method: Method, posted: Sums) -> Sums {
        let sums = Sums { lanes: self.books.net(method), ..self.accounts.count(method, posted) };
        with_equity(self.funding.count(method, sums))
    }
}

fn with_equity(sums: Sums) -> Sums {
    Sums { equity: sums.remainder(), ..sums }
}

fn compare(method: Method, posted: Sums, counted: Sums) -> Result<(), String> {
    if posted == counted {
        return Ok(());
    }
    Err(format!("the books do not balance in {method}: posted {posted:?}, but counted {counted:?}"))
}
