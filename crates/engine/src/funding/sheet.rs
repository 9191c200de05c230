//! Funding's side of a balance sheet: where the node's money is, and how much of it the node may spend.

use tallow_money::{Method, Signed, Total};

use super::Funding;
use super::connection::Channel;
use crate::accounts::Accounts;
use crate::books::Books;
use crate::business::BalanceSheet;
use crate::store::Sums;

impl Funding {
    pub fn methods(&self) -> impl Iterator<Item = Method> {
        self.accounts().map(|account| account.method)
    }

    /// Puts funding's own counts into `sums`. It has none of the statement until it has first read that to its end.
    pub fn count(&self, method: Method, sums: Sums) -> Sums {
        let account = self.account(method);
        Sums {
            hub: account.and_then(|it| it.posted).map_or(sums.hub, Signed),
            hub_loss: Signed(account.map_or(0, |it| it.outbox.loss.missing)),
            payouts: account.map_or(Total::ZERO, |it| it.outbox.total()).into(),
            ..sums
        }
    }

    /// Whether the hub is up, and every line of its statement is in the books.
    pub fn has_read_deposits(&self, method: Method) -> bool {
        self.hubs.get(&method.hub()).is_some_and(|client| client.is_current())
    }

    /// All that the hub account ever had deposited and withdrawn.
    pub fn outside_totals(&self, method: Method) -> (Total, Total) {
        self.account(method).map(|it| (it.balance.deposited, it.balance.withdrawn)).unwrap_or_default()
    }

    /// What the node may sell now, and leave its customers backed.
    pub fn own_money(&self, books: &Books, accounts: &Accounts, method: Method) -> Total {
        let Some(account) = self.account(method) else { return Total::ZERO };
        account.own_money(books, accounts, Total::ZERO).saturating_sub(account.outbox.withdrawing())
    }

    /// What the operator may ask to withdraw: the equity, as far as a hub can move it. What peers that are down have
    /// of it does not leave until they are back.
    pub fn withdrawable(&self, books: &Books, accounts: &Accounts, method: Method) -> Total {
        let Some(account) = self.account(method) else { return Total::ZERO };
        let absent = account.holds(books).absent;
        account.own_money(books, accounts, absent).saturating_sub(account.outbox.withdrawing())
    }

    pub fn withdrawing(&self, method: Method) -> Total {
        self.account(method).map_or(Total::ZERO, |account| account.outbox.withdrawing())
    }

    pub fn balance_sheet(&self, books: &Books, method: Method, owed_to_customers: Total) -> BalanceSheet {
        let client = self.hubs.get(&method.hub());
        let (available, owed_in_payouts) = self.available_and_owed(method);
        let holds = self.account(method).map(|account| account.holds(books)).unwrap_or_default();
        // The hub shows its lower balance before it answers a payout, which counts twice in between.
        let is_idle = client
            .and_then(|client| client.connection.as_ref())
            .is_some_and(|it| it.is_idle(Channel::Orders));
        let sheet = BalanceSheet {
            method,
            owed_to_customers,
            owed_in_payouts,
            owed_to_peers: holds.debts,
            at_hub: client.filter(|client| client.is_up()).map(|_| available),
            in_holds: holds.prepaid,
            uncaptured: holds.uncaptured,
            stranded: holds.stranded,
            equity: None,
            unbacked: None,
            reconciled: self.has_read_deposits(method)
                && (owed_in_payouts == Total::ZERO
                    || (is_idle && !client.is_some_and(|it| it.has_planned()))),
        };
        let sheet = sheet.balanced();
        // Parts of a cent cannot be withdrawn, but are no cause for alarm either.
        let backing = holds.remainders.min(sheet.unbacked.unwrap_or_default());
        BalanceSheet { in_holds: sheet.in_holds + backing, stranded: sheet.stranded - backing, ..sheet }
            .balanced()
    }
}
