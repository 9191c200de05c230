//! Tells a restored hub what the node has yet to pay and to capture again, and hears what others still owe it.

use std::time::Duration;

use tallow_journal::Context;
use tallow_ledger::{LARGEST_BATCH, Line, PAGE, Request};
use tallow_money::Total;
use tallow_wire::{PublicKey, Time};

use super::HubClient;
use crate::funding::Parts;
use crate::funding::connection::Channel;
use crate::funding::hub_account::HubAccount;

const PACE: Duration = Duration::from_secs(3);

impl HubClient {
    pub(super) fn next_arrears_at(&self) -> Option<Time> {
        let is_restored = self.is_restored();
        let is_behind = |it: &HubAccount| !it.outbox.again.is_empty() || (is_restored && it.has_arrears());
        let is_due = self.has_listed_arrears || self.accounts.values().any(is_behind);
        (is_due && self.is_up() && self.may_ask(Channel::Statement)).then_some(self.next_arrears)
    }

    fn is_restored(&self) -> bool {
        self.progress.mark.is_some_and(|mark| mark.accepted.is_some())
    }

    pub(super) fn list_arrears(&mut self, cx: &mut Context<'_>, own: PublicKey, parts: &mut Parts<'_>) {
        self.next_arrears = cx.now.time + PACE;
        let mut orders = Vec::new();
        self.with_each_account(|account| {
            account.outbox.again.refused.clear();
            account.list_arrears(own, parts, &mut orders);
            account.reconsider(cx.now.time);
        });
        orders.truncate(LARGEST_BATCH);
        let is_heard = self.takes_repeats && self.is_restored();
        self.has_listed_arrears = is_heard && !orders.is_empty();
        if let Some(connection) = self.connection.as_mut().filter(|_| is_heard) {
            connection.ask_when_durable(cx, parts.gate, Channel::Statement, Request::Arrears(orders));
        }
    }

    /// Any member can claim to owe anything, so only what repeats a lost line counts.
    pub(super) fn on_arrears(&mut self, cx: &mut Context<'_>, lines: &[Line]) {
        self.accounts.values_mut().for_each(|account| account.outbox.again.coming = Total::ZERO);
        let mut names = std::collections::BTreeSet::new();
        for line in lines.iter().take(PAGE) {
            let name = self.deposits.name_of(self.hub, line);
            let is_credited = self.trail.lost(cx, [name].into_iter()).is_some_and(|lost| !lost.went_back);
            if is_credited
                && names.insert(name)
                && let Some(account) = self.accounts.get_mut(&line.posting.asset)
            {
                account.outbox.again.coming += line.posting.amount;
            }
        }
        self.with_each_account(|account| account.reconsider(cx.now.time));
    }
}
