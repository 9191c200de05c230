//! Customers' balances. Like a lane's counters, they only grow, and outlive the account's settings.
//!
//! A node may have a million accounts, of which few are busy. So each has only its two counters in memory, what is
//! under way is kept apart, and an account that is closed with nothing in it moves to the disk.

mod bookings;
mod budgets;
mod free_rows;
pub(crate) mod policies;
mod posting;
mod recount;
mod reviews;
mod sums;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use tallow_ilp::Code;
use tallow_journal::{Context, Urgency};
use tallow_money::{Amount, Method, Name, Signed, Total};

use self::bookings::Packets;
use self::budgets::Budgets;
pub(crate) use self::free_rows::Free;
use self::free_rows::FreeRows;
use self::policies::Policies;
pub(crate) use self::posting::Cause;
use self::reviews::Reviews;
use crate::books::Load;
use crate::containers::snapshot::{OrdMap, snapshot};
use crate::frame::Rejection;
use crate::settings::{Account, OpenAccounts, twins};
use crate::store::{ClosedAccounts, Record, Sums, group};
use crate::types::refusal::Refusal;
use crate::types::view::BalanceView;

/// So many idle entries may stay in [`Accounts::under_way`], and spare a busy account a new one for each payment.
const MAX_IDLE: usize = 1024;
/// Closed accounts that move to the disk in one round.
const ARCHIVED_AT_ONCE: usize = 500;

/// One account's money in one method.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Balance {
    pub credited: Total,
    pub debited: Total,
}

/// The claims on a balance of what has not ended. Nothing of it is journalled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct UnderWay {
    /// What payments that have not ended may still spend.
    pub reserved: Total,
    /// What they have taken from the balance, which no row of the history shows yet.
    pub unbooked: Total,
    /// The room under its ceiling that is set aside for atomic payments of which pieces have come.
    pub awaited: Total,
    /// Packets from and to the account's own ILP client.
    pub flying_in: Load,
    pub flying_out: Load,
    /// Its flights that had no answer in time, and that it has not paid for.
    pub overdue: Total,
    pub lost: Total,
    /// The part of `lost` that may not have arrived.
    pub unanswered: Total,
}

/// All the balances in one method.
#[derive(Clone, Copy, Debug, Default)]
struct Owed {
    above_zero: Total,
    net: Signed,
}

type Key = (Name, Method);

#[derive(Debug, Default)]
pub(crate) struct Accounts {
    pub policies: Policies,
    pub reviews: Reviews,
    pub free_rows: FreeRows,
    pub budgets: Budgets,
    balances: OrdMap<Key, Balance>,
    /// How often one of those has changed in this run, its replay included.
    moves: u64,
    under_way: BTreeMap<Key, UnderWay>,
    /// How many of those were not idle when the others were last dropped.
    busy: usize,
    owed: BTreeMap<Method, Owed>,
    sums: BTreeMap<Method, Sums>,
    /// Until then, `sums` lack what an earlier release had in its books.
    has_sums: bool,
    /// What a receipt has just been written for, and the switch is about to post.
    receipted: Option<(Name, Method, Amount)>,
    for_maker: Vec<(Method, Signed)>,
    /// Those whose counters are below zero without what screening holds.
    overdrawn: BTreeSet<Key>,
    /// Closed accounts that have something under way, and so may yet be emptied.
    closing: BTreeSet<Name>,
    /// Closed accounts that may have become empty.
    to_review: BTreeSet<Name>,
    packets: Packets,
}

impl Balance {
    fn held(&self) -> Total {
        self.credited.saturating_sub(self.debited)
    }

    fn net(&self) -> Signed {
        Signed::from(self.credited) - self.debited
    }
}

impl UnderWay {
    pub fn unsettled(&self) -> Total {
        self.overdue + self.lost
    }

    /// All that the account may not spend.
    fn set_aside(&self) -> Total {
        self.reserved + self.flying_in.value + self.unsettled()
    }

    fn arriving(&self) -> Total {
        self.flying_out.value + self.awaited
    }

    fn is_idle(&self) -> bool {
        *self == Self::default()
    }
}

impl Accounts {
    pub fn balance(&self, account: Name, method: Method) -> Balance {
        self.balances.get(&(account, method)).copied().unwrap_or_default()
    }

    pub fn moves(&self) -> u64 {
        self.moves
    }

    pub fn under_way(&self, account: Name, method: Method) -> UnderWay {
        self.under_way.get(&(account, method)).copied().unwrap_or_default()
    }

    pub fn under_way_mut(&mut self, account: Name, method: Method) -> &mut UnderWay {
        if self.closing.contains(&account) {
            self.to_review.insert(account);
        }
        self.under_way.entry((account, method)).or_default()
    }

    pub fn available(&self, account: Name, method: Method) -> Total {
        self.available_with(account, method, Total::ZERO)
    }

    pub fn check_available(&self, account: Name, method: Method, needed: Total) -> Result<(), Refusal> {
        let available = self.available(account, method);
        if needed > available { Err(Refusal::Insufficient { method, available, needed }) } else { Ok(()) }
    }

    /// Rule 3, for an account. Packets on their way to it are not yet money.
    pub fn available_with(&self, account: Name, method: Method, overdraft: Total) -> Total {
        let (balance, under_way) = (self.balance(account, method), self.under_way(account, method));
        let held = self.reviews.held(account, method);
        (balance.credited + overdraft).saturating_sub(balance.debited + held + under_way.set_aside())
    }

    /// How much more the account may receive under its ceiling, which is an amount in its home method. No balance
    /// passes the largest total.
    pub fn room(&self, name: Name, account: &Account, method: Method) -> Total {
        let ceiling = account.ceiling.filter(|_| method == account.method).unwrap_or(Total::MAX);
        let (balance, under_way) = (self.balance(name, method), self.under_way(name, method));
        (ceiling + balance.debited).saturating_sub(balance.credited + under_way.arriving())
    }

    /// For a bundle that would bring `amount`.
    pub fn check_ceiling(
        &self,
        name: Name,
        account: &Account,
        method: Method,
        amount: Total,
    ) -> Result<(), Rejection> {
        if amount > self.room(name, account, method) {
            return Err(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, "the account is at its ceiling")
                .because(crate::FailureCause::ReceiverFull));
        }
        Ok(())
    }

    /// Whether any money has ever entered or left the account, or may be about to.
    pub fn has_books(&self, cx: &mut Context<'_>, account: Name) -> bool {
        self.has_books_in_memory(account)
            || ClosedAccounts::named_like(cx, account).methods.contains_key(&account)
    }

    fn has_books_in_memory(&self, account: Name) -> bool {
        self.balances_of(account).next().is_some() || self.busy_methods(account).next().is_some()
    }

    /// The accounts with books whose names differ from this one only in case.
    pub fn twins(&self, cx: &mut Context<'_>, name: Name) -> Vec<Name> {
        let mut found = twins(name, |from| self.names_from(Bound::Included(from)).next());
        found.retain(|twin| self.has_books_in_memory(*twin));
        found.extend(ClosedAccounts::named_like(cx, name).methods.into_keys().filter(|twin| *twin != name));
        found
    }

    /// In order, the names that have a balance or something under way.
    pub fn names_from(&self, mut start: Bound<Name>) -> impl Iterator<Item = Name> {
        std::iter::from_fn(move || {
            let from = match start {
                Bound::Included(name) | Bound::Excluded(name) => Bound::Included((name, Method::FIRST)),
                Bound::Unbounded => Bound::Unbounded,
            };
            let (range, is_wanted) =
                ((from, Bound::Unbounded), |name: &Name| start != Bound::Excluded(*name));
            let booked = self.balances.range(range).map(|((name, _), _)| *name).find(is_wanted);
            let busy = self.under_way.range(range).map(|((name, _), _)| *name).find(is_wanted);
            booked.into_iter().chain(busy).min().inspect(|name| start = Bound::Excluded(*name))
        })
    }

    /// Nothing is owed either way, and nothing is under way.
    pub fn is_settled(&self, account: Name) -> bool {
        self.balances_of(account).all(|(_, balance)| balance.credited == balance.debited)
            && self.busy_methods(account).next().is_none()
    }

    fn balances_of(&self, account: Name) -> impl Iterator<Item = (Method, &Balance)> {
        entries_of(account, self.balances.range((account, Method::FIRST)..))
    }

    fn busy_methods(&self, account: Name) -> impl Iterator<Item = Method> {
        let entries = entries_of(account, self.under_way.range((account, Method::FIRST)..));
        entries.filter(|(_, under_way)| !under_way.is_idle()).map(|(method, _)| method)
    }

    /// Those in which any account has had a balance.
    pub fn methods(&self) -> impl Iterator<Item = Method> {
        self.owed.keys().copied()
    }

    /// What all customers hold in a method, closed accounts included. What screening holds may go back to its sender,
    /// so it pays off no overdraft.
    pub fn owed_to_customers(&self, method: Method) -> Total {
        let overdrawn = self.overdrawn.iter().filter(|(_, of)| *of == method);
        let netted = overdrawn.map(|&(account, _)| {
            self.reviews.held(account, method).saturating_sub(self.balance(account, method).held())
        });
        self.owed.get(&method).map_or(Total::ZERO, |owed| owed.above_zero) + netted.sum::<Total>()
    }

    fn is_overdrawn(&self, (account, method): Key) -> bool {
        let Balance { credited, debited } = self.balance(account, method);
        debited + self.reviews.held(account, method) > credited
    }

    fn set_balance(&mut self, account: Name, method: Method, new: Balance) {
        // Earlier releases stored these for probes.
        if new.credited + new.debited == Total::ZERO {
            return;
        }
        let old = self.balances.insert((account, method), new).unwrap_or_default();
        let owed = self.owed.entry(method).or_default();
        owed.above_zero = owed.above_zero + new.held() - old.held();
        owed.net += new.net() - old.net();
        self.moves += u64::from((old.credited, old.debited) != (new.credited, new.debited));
        if self.is_overdrawn((account, method)) {
            self.overdrawn.insert((account, method));
        }
    }

    fn amend(&mut self, account: Name, method: Method, change: impl FnOnce(&mut Balance)) {
        let mut balance = self.balance(account, method);
        change(&mut balance);
        self.set_balance(account, method, balance);
    }

    /// An account that has moved to the disk shows zero in each method that it held, also once it is reopened.
    pub fn view(&self, cx: &mut Context<'_>, account: Name) -> Vec<BalanceView> {
        let mut methods: BTreeSet<_> =
            self.balances_of(account).map(|(method, _)| method).chain(self.busy_methods(account)).collect();
        methods.extend(ClosedAccounts::named_like(cx, account).methods.remove(&account).unwrap_or_default());
        let view = |method| {
            let (balance, under_way) = (self.balance(account, method), self.under_way(account, method));
            let held = self.reviews.held(account, method);
            BalanceView {
                method,
                balance: balance.credited.saturating_sub(balance.debited + held),
                overdrawn: (balance.debited + held).saturating_sub(balance.credited),
                held,
                to_pay_out: Some(self.reviews.to_pay_out(account, method)).filter(|it| *it > Total::ZERO),
                reserved: under_way.set_aside(),
                overdue: under_way.overdue,
                lost: under_way.lost - under_way.unanswered,
                unanswered: under_way.unanswered,
            }
        };
        methods.into_iter().map(view).collect()
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> + use<> {
        let split =
            |((account, method), Balance { credited, debited })| (method, (account, (credited.0, debited.0)));
        let balances = group(snapshot(&self.balances).map(split));
        let sums = self.has_sums.then(|| Record::Sums(self.sums.clone()));
        sums.into_iter()
            .chain(balances.map(|(method, counters)| Record::Balances(method, counters)))
            .chain(self.packets.checkpoint())
    }

    /// Finds the closed accounts that were still in memory when the last run ended.
    pub fn start(&mut self, open: &OpenAccounts) {
        // A checkpoint has the balances before the reviews.
        self.overdrawn.extend(self.reviews.balances());
        let mut open = open.names(..).peekable();
        for (name, _) in self.balances.keys() {
            while open.next_if(|open| open < name).is_some() {}
            if open.peek() != Some(name) {
                self.to_review.insert(*name);
            }
        }
    }

    pub fn close(&mut self, account: Name) {
        self.to_review.insert(account);
    }

    /// Frees the memory of what is idle or closed. What it archives causes a commit, and so a round for the rest.
    pub fn end_round(&mut self, cx: &mut Context<'_>, open: &OpenAccounts) {
        self.book_packets(cx);
        self.overdrawn =
            std::mem::take(&mut self.overdrawn).into_iter().filter(|key| self.is_overdrawn(*key)).collect();
        if self.under_way.len() > 2 * self.busy + MAX_IDLE {
            self.under_way.retain(|_, under_way| !under_way.is_idle());
            self.busy = self.under_way.len();
        }
        let mut archived = 0;
        while archived < ARCHIVED_AT_ONCE
            && let Some(account) = self.to_review.pop_first()
        {
            self.closing.remove(&account);
            if open.contains_key(&account) {
                continue;
            }
            if self.busy_methods(account).next().is_some() {
                self.closing.insert(account);
            } else if self.is_settled(account) && self.balances_of(account).next().is_some() {
                ClosedAccounts::add(cx, account, self.balances_of(account).map(|(method, _)| method));
                Record::AccountArchived(account).append(cx, Urgency::Now);
                self.forget(account);
                archived += 1;
            }
        }
    }

    /// Replay comes here too. If money ever comes to the account again, its counters start from zero.
    pub fn forget(&mut self, account: Name) {
        let methods: Vec<_> = self.balances_of(account).map(|(method, _)| method).collect();
        for method in methods {
            let balance = self.balances.remove(&(account, method)).expect("just listed");
            assert_eq!(balance.credited, balance.debited, "only an empty account is forgotten");
        }
    }
}

/// `entries` start at the account's first.
fn entries_of<'a, V: 'a>(
    account: Name,
    entries: impl Iterator<Item = (&'a Key, &'a V)>,
) -> impl Iterator<Item = (Method, &'a V)> {
    entries.map_while(move |((name, method), value)| (*name == account).then_some((*method, value)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Side;

    #[test]
    fn a_transfer_of_nothing_leaves_nothing() {
        let (mut accounts, shop) = (Accounts::default(), "shop".parse().unwrap());
        let [probed, stored] = ["X1@york", "X2@york"].map(|method| method.parse().unwrap());
        accounts.enter(Side::Lanes, Side::Customer(shop), probed, Total::ZERO);
        accounts.replay(Record::Balances(stored, vec![(shop, (0, 0))]));
        assert!(accounts.sums().is_empty());
        assert_eq!((accounts.methods().count(), accounts.checkpoint().count()), (0, 0));
    }
}
