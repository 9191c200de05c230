//! Customers' balances. Like a lane's counters, they only grow, and outlive the account's settings.

use std::collections::BTreeMap;
use std::ops::Bound;

use tallow_ilp::Code;
use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Name, Total};

use crate::books::Load;
use crate::frame::Rejection;
use crate::settings::{Account, twins};
use crate::store::Record;
use crate::view::BalanceView;

/// One account's money in one method.
#[derive(Debug, Default)]
pub(crate) struct Balance {
    /// Only [`Accounts`] changes these two, since it keeps their sum.
    pub credited: Total,
    pub debited: Total,
    /// What payments that have not ended may still spend.
    pub reserved: Total,
    /// Packets from and to the account's own ILP client.
    pub flying_in: Load,
    pub flying_out: Load,
}

#[derive(Debug, Default)]
pub(crate) struct Accounts {
    balances: BTreeMap<Name, BTreeMap<Method, Balance>>,
    /// The sum of the balances above zero.
    owed: BTreeMap<Method, Total>,
}

impl Balance {
    /// Rule 3, for an account. Packets on their way to it are not yet money.
    pub fn available(&self, overdraft: Total) -> Total {
        (self.credited + overdraft).saturating_sub(self.debited + self.reserved + self.flying_in.value)
    }

    fn held(&self) -> Total {
        self.credited.saturating_sub(self.debited)
    }

    /// Nothing is owed either way, and nothing is under way.
    fn is_settled(&self) -> bool {
        self.credited == self.debited
            && self.reserved == Total::ZERO
            && self.flying_in.count + self.flying_out.count == 0
    }
}

impl Accounts {
    pub fn available(&self, account: Name, method: Method) -> Total {
        let balance = self.balances.get(&account).and_then(|balances| balances.get(&method));
        balance.map_or(Total::ZERO, |balance| balance.available(Total::ZERO))
    }

    /// How much more the account may receive under its ceiling, which is an amount in its home method.
    pub fn room(&self, name: Name, account: &Account, method: Method) -> Total {
        let Some(ceiling) = account.ceiling.filter(|_| method == account.method) else { return Total::MAX };
        self.balances.get(&name).and_then(|balances| balances.get(&method)).map_or(ceiling, |balance| {
            (ceiling + balance.debited).saturating_sub(balance.credited + balance.flying_out.value)
        })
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
            return Err(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, "the account is at its ceiling"));
        }
        Ok(())
    }

    /// Whether any money has ever entered or left the account, or may be about to.
    pub fn has_books(&self, account: Name) -> bool {
        self.balances(account)
            .any(|balance| balance.credited + balance.debited > Total::ZERO || !balance.is_settled())
    }

    /// The accounts with books whose names differ from this one only in case.
    pub fn twins(&self, name: Name) -> impl Iterator<Item = Name> {
        twins(&self.balances, name).into_iter().filter(|twin| self.has_books(*twin))
    }

    /// In order of name, the accounts that hold or owe money, or have some under way.
    pub fn unsettled(&self, names: (Bound<Name>, Bound<Name>)) -> impl Iterator<Item = Name> {
        let all = self.balances.range(names);
        all.filter(|(_, balances)| !balances.values().all(Balance::is_settled)).map(|(name, _)| *name)
    }

    fn balances(&self, account: Name) -> impl Iterator<Item = &Balance> {
        self.balances.get(&account).into_iter().flat_map(BTreeMap::values)
    }

    pub fn balance(&mut self, account: Name, method: Method) -> &mut Balance {
        self.balances.entry(account).or_default().entry(method).or_default()
    }

    /// What all customers hold in a method, closed accounts included.
    pub fn owed_to_customers(&self, method: Method) -> Total {
        self.owed.get(&method).copied().unwrap_or_default()
    }

    pub fn credit(&mut self, cx: &mut Context<'_>, account: Name, method: Method, amount: Total) {
        record(account, method, self.count_credit(account, method, amount)).append(cx, Urgency::Now);
    }

    pub fn debit(&mut self, cx: &mut Context<'_>, account: Name, method: Method, amount: Total) {
        record(account, method, self.count_debit(account, method, amount)).append(cx, Urgency::Now);
    }

    /// The caller journals it.
    pub fn count_credit(&mut self, account: Name, method: Method, amount: Total) -> &Balance {
        self.amend(account, method, |balance| balance.credited += amount)
    }

    /// The caller journals it.
    pub fn count_debit(&mut self, account: Name, method: Method, amount: Total) -> &Balance {
        self.amend(account, method, |balance| balance.debited += amount)
    }

    pub fn replay(&mut self, account: Name, method: Method, credited: Total, debited: Total) {
        self.amend(account, method, |balance| (balance.credited, balance.debited) = (credited, debited));
    }

    fn amend(&mut self, account: Name, method: Method, change: impl FnOnce(&mut Balance)) -> &Balance {
        let balance = self.balances.entry(account).or_default().entry(method).or_default();
        let owed = self.owed.entry(method).or_default();
        *owed -= balance.held();
        change(balance);
        *owed += balance.held();
        balance
    }

    pub fn view(&self, account: Name) -> Vec<BalanceView> {
        let view = |(method, balance): (&Method, &Balance)| BalanceView {
            method: *method,
            balance: balance.held(),
            overdrawn: balance.debited.saturating_sub(balance.credited),
            reserved: balance.reserved + balance.flying_in.value,
        };
        self.balances.get(&account).into_iter().flatten().map(view).collect()
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        self.balances.iter().flat_map(|(account, balances)| {
            balances.iter().map(|(method, balance)| record(*account, *method, balance))
        })
    }
}

fn record(account: Name, method: Method, balance: &Balance) -> Record<'static> {
    Record::Balance { account, method, credited: balance.credited.0, debited: balance.debited.0 }
}
