//! Funding's side of a balance sheet: where the node's money is.

use tallow_money::{Method, Total};

use super::Funding;
use super::connection::Channel;
use crate::books::Books;
use crate::business::BalanceSheet;

impl Funding {
    pub fn methods(&self) -> impl Iterator<Item = Method> {
        self.accounts().map(|account| account.method)
    }

    /// Whether the hub is up, and every line of its statement is in the books.
    pub fn has_read_deposits(&self, method: Method) -> bool {
        self.hubs.get(&method.hub()).is_some_and(|client| client.is_up() && client.has_read_statement())
    }

    pub fn balance_sheet(&self, books: &Books, method: Method, owed_to_customers: Total) -> BalanceSheet {
        let (client, account) = (self.hubs.get(&method.hub()), self.account(method));
        let (available, owed_in_payouts) = self.available_and_owed(method);
        let (mut in_holds, mut uncaptured, mut stranded) = (Total::ZERO, Total::ZERO, Total::ZERO);
        for id in account.iter().flat_map(|account| account.lanes()) {
            let (lane, usage) = (&books[id], account.and_then(|account| account.usage(id)));
            let lost = usage.map_or(Total::ZERO, |usage| usage.stranded(lane)).min(lane.exposure());
            stranded += lost;
            in_holds += lane.exposure() - lost;
            uncaptured += lane.counters().earned.saturating_sub(lane.counters().hold_in.captured);
        }
        // The hub shows its lower balance before it answers a payout, which counts twice in between.
        let is_idle = client
            .and_then(|client| client.connection.as_ref())
            .is_some_and(|it| it.is_idle(Channel::Orders));
        let sheet = BalanceSheet {
            method,
            owed_to_customers,
            owed_in_payouts,
            at_hub: client.filter(|client| client.is_up()).map(|_| available),
            in_holds,
            uncaptured,
            stranded,
            equity: None,
            unbacked: None,
            reconciled: self.has_read_deposits(method)
                && (owed_in_payouts == Total::ZERO
                    || (is_idle && !client.is_some_and(|it| it.has_planned()))),
        };
        sheet.balanced()
    }
}
