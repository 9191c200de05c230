//! Tells a restored hub what the node has yet to pay and to capture again, and hears what others still owe it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_ledger::{ARREARS_PAGES, LARGEST_BATCH, PAGE, Posting, Promise, Request};
use tallow_money::{Name, Total};
use tallow_wire::{PublicKey, Time};

use super::HubClient;
use crate::funding::Parts;
use crate::funding::connection::Channel;
use crate::funding::hub_account::HubAccount;

const PACE: Duration = Duration::from_secs(3);
/// It keeps a long list within the hub's budget for reading.
const PAGE_PACE: Duration = Duration::from_millis(1200);

/// What the hub has answered to the pages of the list that is under way.
#[derive(Default)]
pub(super) struct Promises {
    pages: u8,
    names: BTreeSet<EntryKey>,
    /// By asset and payer: their sum, and how much is doubted.
    by_payer: BTreeMap<(Name, Option<PublicKey>), (Total, Total)>,
}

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

    /// Sends the next page.
    pub(super) fn list_arrears(&mut self, cx: &mut Context<'_>, own: PublicKey, parts: &mut Parts<'_>) {
        self.next_arrears = cx.now.time + PACE;
        let (mut orders, page) = (Vec::new(), self.promises.pages);
        self.with_each_account(|account| {
            account.outbox.again.refused.clear();
            account.list_arrears(own, parts, &mut orders);
            account.reconsider(cx.now.time);
        });
        let is_heard = self.is_restored();
        self.has_listed_arrears = is_heard && !orders.is_empty();
        if let Some(connection) = self.connection.as_mut().filter(|_| is_heard) {
            let orders = orders.chunks(LARGEST_BATCH).nth(page.into()).unwrap_or_default().to_vec();
            connection.ask_when_durable(
                cx,
                parts.gate,
                Channel::Statement,
                Request::Arrears { orders, page: Some(page) },
            );
        }
    }

    /// For the answer to a page of so many orders. Any member can claim to owe anything, so only what repeats a lost
    /// line counts.
    pub(super) fn on_arrears(&mut self, cx: &mut Context<'_>, orders: usize, promises: &[Promise]) {
        for Promise { line, doubted } in promises.iter().take(PAGE) {
            let (name, Posting { from, asset, amount, .. }) =
                (self.deposits.name_of(self.hub, line), line.posting);
            let is_credited = self.trail.lost(cx, [name].into_iter()).is_some_and(|lost| !lost.went_back);
            if is_credited && self.promises.names.insert(name) {
                let sums = self.promises.by_payer.entry((asset, from)).or_default();
                *sums = (sums.0 + amount, sums.1.max(*doubted));
            }
        }
        self.promises.pages += 1;
        if (orders == LARGEST_BATCH || promises.len() >= PAGE) && self.promises.pages < ARREARS_PAGES {
            (self.next_arrears, self.has_listed_arrears) = (cx.now.time + PAGE_PACE, true);
            return;
        }
        let by_payer = std::mem::take(&mut self.promises).by_payer;
        self.with_each_account(|account| {
            let own = by_payer.iter().filter(|((asset, _), _)| *asset == account.method.asset());
            let again = &mut account.outbox.again;
            again.coming = own.clone().map(|(_, (sum, _))| *sum).sum();
            again.counted_on = own.map(|(_, (sum, doubted))| sum.saturating_sub(*doubted)).sum();
            account.reconsider(cx.now.time);
        });
    }
}
