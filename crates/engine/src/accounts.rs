//! Customers' balances. Like a lane's counters, they only grow, and outlive the account's settings.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Name, Total};

use crate::books::Load;
use crate::payments::Throttle;
use crate::store::Record;
use crate::view::BalanceView;

/// One account's money in one method.
#[derive(Debug, Default)]
pub(crate) struct Balance {
    pub credited: Total,
    pub debited: Total,
    /// What payments that have not ended may still spend.
    pub reserved: Total,
    pub payments: usize,
    pub throttle: Throttle,
    /// Packets from and to the account's own ILP client.
    pub flying_in: Load,
    pub flying_out: Load,
}

#[derive(Debug, Default)]
pub(crate) struct Accounts(BTreeMap<Name, BTreeMap<Method, Balance>>);

impl Balance {
    /// Rule 3, for an account. Packets on their way to it are not yet money.
    pub fn available(&self, overdraft: Total) -> Total {
        (self.credited + overdraft).saturating_sub(self.debited + self.reserved + self.flying_in.value)
    }
}

impl Accounts {
    pub fn available(&self, account: Name, method: Method) -> Total {
        let balance = self.0.get(&account).and_then(|balances| balances.get(&method));
        balance.map_or(Total::ZERO, |balance| balance.available(Total::ZERO))
    }

    /// How many of the account's payments have not ended, in all methods.
    pub fn payments(&self, account: Name) -> usize {
        self.balances(account).map(|balance| balance.payments).sum()
    }

    /// Whether any money has ever entered or left the account.
    pub fn has_books(&self, account: Name) -> bool {
        self.balances(account).any(|balance| balance.credited + balance.debited > Total::ZERO)
    }

    fn balances(&self, account: Name) -> impl Iterator<Item = &Balance> {
        self.0.get(&account).into_iter().flat_map(BTreeMap::values)
    }

    pub fn balance(&mut self, account: Name, method: Method) -> &mut Balance {
        self.0.entry(account).or_default().entry(method).or_default()
    }

    pub fn credit(&mut self, cx: &mut Context<'_>, account: Name, method: Method, amount: Total) {
        let balance = self.balance(account, method);
        balance.credited += amount;
        record(account, method, balance).append(cx, Urgency::Now);
    }

    pub fn debit(&mut self, cx: &mut Context<'_>, account: Name, method: Method, amount: Total) {
        let balance = self.balance(account, method);
        balance.debited += amount;
        record(account, method, balance).append(cx, Urgency::Now);
    }

    pub fn view(&self, account: Name) -> Vec<BalanceView> {
        let view = |(method, balance): (&Method, &Balance)| BalanceView {
            method: *method,
            balance: balance.credited.saturating_sub(balance.debited),
            overdrawn: balance.debited.saturating_sub(balance.credited),
            reserved: balance.reserved + balance.flying_in.value,
        };
        self.0.get(&account).into_iter().flatten().map(view).collect()
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        self.0.iter().flat_map(|(account, balances)| {
            balances.iter().map(|(method, balance)| record(*account, *method, balance))
        })
    }
}

fn record(account: Name, method: Method, balance: &Balance) -> Record<'static> {
    Record::Balance { account, method, credited: balance.credited.0, debited: balance.debited.0 }
}
