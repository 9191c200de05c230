//! What remittances keep beside their payments, and where a payment's life touches that.

use foldhash::{HashMap, HashSet};
use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Signed};
use tallow_wire::{NodeId, Now, Time, earliest};

use super::reminders::Walk;
use super::table::Table;
use crate::accounts::Accounts;
use crate::business::FirmQuote;
use crate::containers::timers::DUE_PER_ROUND;
use crate::payments::host::Host;
use crate::payments::{Payments, Progress};
use crate::recount::Recount;
use crate::store::{Gathering, Record, Recourse, Return};
use crate::types::order::Order;

#[derive(Debug, Default)]
pub(crate) struct Remittances {
    /// These two are by the receipt's id.
    pub gatherings: Table<Gathering>,
    pub returns: Table<Return>,
    /// By the payment's key.
    pub recourses: Table<Recourse>,
    pub quotes: Table<Box<FirmQuote>>,
    /// The key of the pending try of each return that has one.
    pub(in crate::payments) tries: HashMap<EntryKey, EntryKey>,
    /// The payments whose return waits for a status, and for which a note is away.
    pub(in crate::payments) asked: HashSet<EntryKey>,
    /// The last of them whose receiver answered that it is undecided, and when.
    pub(super) said_open: Option<(EntryKey, Time)>,
    /// The decimals that receivers have named for their hubs.
    pub(in crate::payments) decimals: HashMap<(NodeId, Method), u8>,
    pub(super) walk: Walk,
}

impl Remittances {
    pub(in crate::payments) fn start(&mut self, now: Now, accounts: &mut Accounts) {
        self.gatherings.start(now, accounts);
        self.returns.start(now, accounts);
        self.recourses.start(now, accounts);
        self.quotes.start(now, accounts);
    }

    /// Most nodes' are, and each round asks.
    fn is_empty(&self) -> bool {
        self.gatherings.is_empty()
            && self.returns.is_empty()
            && self.recourses.is_empty()
            && self.quotes.is_empty()
    }

    pub(in crate::payments) fn deadline(&self) -> Option<Time> {
        if self.is_empty() {
            return None;
        }
        earliest([
            self.gatherings.deadline(),
            self.returns.deadline(),
            self.recourses.deadline(),
            self.quotes.deadline(),
            (!self.recourses.is_empty()).then_some(self.walk.due),
        ])
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        let received = self.gatherings.checkpoint().chain(self.returns.checkpoint());
        received.chain(self.recourses.checkpoint()).chain(self.quotes.checkpoint())
    }

    pub(in crate::payments) fn recount(&self, sums: &mut Recount) {
        self.gatherings.recount(sums);
        self.returns.recount(sums);
        self.recourses.recount(sums);
        self.quotes.recount(sums);
    }

    /// The key of the order's firm quote, if the node has that. After a restore, another may have the key.
    pub(in crate::payments) fn quote_of(&self, order: &Order) -> Option<EntryKey> {
        order.firm_quote().filter(|key| self.quotes.get(key).map(|it| &it.id) == order.quote.as_deref())
    }

    /// While it is pending, a payment stands for its quote or its return.
    pub(in crate::payments) fn take_on(&mut self, accounts: &mut Accounts, progress: &Progress) {
        let order = &progress.payment.order;
        if let Some(cover) = &progress.cover {
            self.quote_of(order).inspect(|quote| self.quotes.lend(accounts, *quote));
            accounts.budgets.reserve((order.account, order.from), cover.amount, Signed::ZERO);
        }
        if let Some(id) = progress.recall.as_ref().map(|recall| recall.id.bytes) {
            self.returns.lend(accounts, id);
            self.returns.put_off(id, self.returns.give_up_at(&id));
            self.tries.insert(id, order.entry_key());
        }
    }

    pub(in crate::payments) fn let_go(&mut self, now: Now, accounts: &mut Accounts, progress: &Progress) {
        let order = &progress.payment.order;
        if let Some(cover) = &progress.cover {
            accounts.budgets.release((order.account, order.from), cover.amount, Signed::ZERO);
            self.quote_of(order).inspect(|quote| self.quotes.take_back(now, accounts, *quote));
        }
        if let Some(recall) = &progress.recall {
            self.tries.remove(&recall.id.bytes);
            self.returns.take_back(now, accounts, recall.id.bytes);
            self.returns.pause(now.time, recall.id.bytes);
        }
    }
}

impl Payments {
    pub(in crate::payments) fn step_remittances(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        if self.remittances.is_empty() {
            return;
        }
        self.send_reminders(cx, host);
        for _ in 0..DUE_PER_ROUND {
            let (now, Remittances { gatherings, returns, recourses, quotes, .. }) =
                (cx.now.time, &mut self.remittances);
            if let Some(id) = gatherings.pop_due(now) {
                self.end_gathering(cx, host, id);
            } else if let Some(key) = recourses.pop_due(now) {
                self.end_cover(cx, host, key);
            } else if let Some(key) = quotes.pop_due(now) {
                quotes.remove(cx, host.parts.accounts, key);
            } else if let Some(id) = returns.pop_due(now) {
                match self.remittances.tries.get(&id) {
                    Some(&key) => self.abandon_try(cx, host, id, key),
                    None => self.ask_minimum(cx, host, id),
                }
            } else {
                break;
            }
        }
    }
}
