//! Payouts and withdrawals that were taken from a customer's balance and have not been answered by the hub.
//!
//! A payout is journalled with its debit, and sent under one key until the hub's answer is definite. The hub
//! remembers keys for ever, so it is paid exactly once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_ledger::{Movement, MovementKey, Order, Outcome, Posting};
use tallow_money::{Method, Name, Total};
use tallow_wire::PublicKey;

use super::refunds::{self, Refunds};
use super::{Parts, Record};
use crate::history::{Activity, Payout, PayoutState};
use crate::statement::Booking;
use crate::store::{Spill, entry_key};
use crate::view::PayoutWait;

/// For one method. A customer may hold no more of these places than it leaves free.
pub const MAX_PENDING: usize = 20_000;
/// With the next, it keeps a batch within the hub's budget for one account.
const MAX_PER_BATCH: usize = 128;
/// Customers whose oldest payout may go in a batch, however long the queue before it.
const MAX_CUSTOMERS: usize = 128;

/// A line would take the node past one of its limits.
pub struct NoRoom;

#[derive(Default)]
pub struct Outbox {
    /// Oldest first. Each customer's are paid in order.
    pending: VecDeque<(MovementKey, Payout)>,
    pending_total: Total,
    pending_by_customer: BTreeMap<Name, usize>,
    /// The part of the hub balance that the first payouts have been granted so far.
    set_aside: Total,
    /// What has gone ahead of the oldest payout while it waits for money, less half of the grants since.
    passed: Total,
    pub refunds: Refunds,
    pub spill: Spill,
}

/// Names the payout both in the node's history and at the hub.
pub fn key_of(payout: &Payout) -> EntryKey {
    entry_key("payout", payout.account, &payout.key)
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    fn iter(&self) -> impl Iterator<Item = &Payout> {
        self.pending.iter().map(|(_, payout)| payout)
    }

    pub fn has_room_for(&self, customer: Name) -> bool {
        self.pending_by_customer.get(&customer).unwrap_or(&0) + self.len() < MAX_PENDING
    }

    pub fn total(&self) -> Total {
        self.pending_total + self.refunds.total() + self.spill.total
    }

    /// The statement lines that have yet to go back to this sender.
    pub fn lines_owed_to(&self, sender: PublicKey) -> impl Iterator<Item = u64> {
        let begun = self.iter().filter(move |payout| payout.is_refund() && payout.to == Some(sender));
        begun.chain(self.refunds.to(sender)).map(refunds::line_of)
    }

    pub fn checkpoint(&self, method: Method) -> impl Iterator<Item = Record> {
        let spill = (!self.spill.is_empty()).then_some(Record::Spill(method, self.spill));
        self.iter()
            .cloned()
            .map(Record::Payout)
            .chain(self.refunds.iter().cloned().map(Record::Refund))
            .chain(spill)
    }

    /// A payout enters while it is pending, and leaves in any other state.
    pub fn replay(&mut self, payout: Payout) {
        let key = key_of(&payout);
        self.refunds.follow(&payout);
        if payout.state == PayoutState::Pending {
            self.pending_total += payout.amount;
            *self.pending_by_customer.entry(payout.account).or_default() += 1;
            self.pending.push_back((key, payout));
        } else if let Some(index) = self.pending.iter().position(|(pending, _)| *pending == key) {
            self.pending.remove(index);
            self.pending_total -= payout.amount;
            let left = self.pending_by_customer.remove(&payout.account).filter(|count| *count > 1);
            self.pending_by_customer.extend(left.map(|count| (payout.account, count - 1)));
            if index == 0 {
                self.passed = Total::ZERO;
            }
        }
    }

    pub fn write(&mut self, cx: &mut Context<'_>, payout: &Payout, booking: Option<Booking>) {
        Record::Payout(payout.clone()).append(cx, Urgency::Now);
        Activity::Payout(payout.clone()).book(cx, key_of(payout), booking);
        self.replay(payout.clone());
    }

    /// `refund` comes from [`Refunds::added_up`].
    pub fn refund(&mut self, cx: &mut Context<'_>, refund: Payout) {
        Record::Refund(refund.clone()).append(cx, Urgency::Now);
        self.refunds.replay(refund);
        self.take_refund(cx);
    }

    /// For a traced transfer, whose sender could not tell it from others if they came back as one.
    pub fn refund_apart(&mut self, cx: &mut Context<'_>, refund: Payout) -> Result<(), NoRoom> {
        if self.refunds.has_room_apart(&refund) {
            self.refund(cx, refund);
        } else if self.spill.total + refund.amount <= Total::MAX {
            self.spill.push(cx, &refund);
        } else {
            return Err(NoRoom);
        }
        Ok(())
    }

    fn take_refund(&mut self, cx: &mut Context<'_>) {
        if let Some(refund) = self.refunds.next() {
            self.write(cx, &refund, None);
        }
    }

    /// What is left of the hub balance for new grants.
    pub fn spare(&mut self, available: Total) -> Total {
        self.set_aside = self.set_aside.min(available); // The hub's operator may have withdrawn it.
        available - self.set_aside
    }

    /// The payouts that may be sent. One stays among them until it is answered, and a restart finds the same.
    fn next(&self) -> impl Iterator<Item = &(MovementKey, Payout)> {
        let mut customers = BTreeSet::new();
        let is_next = move |(place, (_, payout)): &(usize, &(MovementKey, Payout))| {
            (customers.len() < MAX_CUSTOMERS && customers.insert(payout.account)) || *place < MAX_PER_BATCH
        };
        self.pending.iter().enumerate().filter(is_next).map(|(_, entry)| entry)
    }

    pub fn want(&self) -> Total {
        self.next().map(|(_, payout)| payout.amount).sum::<Total>().saturating_sub(self.set_aside)
    }

    /// What the payouts still want that `money` could pay, oldest first.
    pub fn want_within(&self, money: Total) -> Total {
        let (mut payable, mut held_up) = (Total::ZERO, BTreeSet::new());
        for (_, payout) in self.next() {
            if payable + payout.amount <= money + self.set_aside && !held_up.contains(&payout.account) {
                payable += payout.amount;
            } else {
                held_up.insert(payout.account);
            }
        }
        payable.saturating_sub(self.set_aside)
    }

    pub fn set_aside(&mut self, grant: Total) {
        self.set_aside += grant;
        self.passed = self.passed.saturating_sub(Total(grant.0 / 2));
    }

    /// Other customers pass a payout that the money does not cover. They may take its amount, and after that
    /// half of what comes in, so neither they nor it can be starved.
    pub fn send_funded(&mut self, own: PublicKey, orders: &mut Vec<Order>) {
        let (mut money, mut passed) = (mem::take(&mut self.set_aside), self.passed);
        let (mut held_up, mut oldest) = (BTreeSet::new(), None);
        let mut batch = Batch::new(own);
        for (key, payout) in self.next() {
            let may_pass = oldest.is_none_or(|oldest| passed + payout.amount <= oldest);
            if payout.amount <= money && may_pass && !held_up.contains(&payout.account) {
                money -= payout.amount;
                passed += oldest.map_or(Total::ZERO, |_| payout.amount);
                orders.push(batch.order(*key, payout));
            } else {
                held_up.insert(payout.account);
                oldest = oldest.or(Some(payout.amount));
            }
        }
        (self.set_aside, self.passed) = (oldest.map_or(Total::ZERO, |_| money), passed);
    }

    /// Why a pending payout has not been paid, given that the hub is up.
    pub fn wait_of(&self, payout: &Payout, available: Total, short: bool) -> PayoutWait {
        let oldest_of_customer = self.iter().find(|pending| pending.account == payout.account);
        if !short && self.total() <= available {
            PayoutWait::HubAnswer
        } else if oldest_of_customer.is_some_and(|oldest| oldest.key != payout.key) {
            PayoutWait::EarlierPayout
        } else {
            PayoutWait::Funds
        }
    }

    /// Sends the first payouts whatever the balance. One that the hub paid without our hearing has already
    /// left the balance, and would otherwise wait for its money a second time. The hub refuses the others
    /// if it cannot pay them, or not in their turn.
    pub fn send_unanswered(&self, own: PublicKey, orders: &mut Vec<Order>) {
        let mut batch = Batch::new(own);
        orders.extend(self.next().map(|(key, payout)| batch.order(*key, payout)));
    }

    pub fn answered(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        key: MovementKey,
        outcome: Outcome,
    ) {
        let Some((_, payout)) = self.pending.iter().find(|(pending, _)| *pending == key) else { return };
        let state = match outcome {
            Ok(_) => PayoutState::Paid,
            Err(refusal) if refusal.is_temporary() => return,
            Err(refusal) => PayoutState::Returned(refusal.to_string()),
        };
        self.end(cx, parts, Payout { state, ..payout.clone() });
    }

    /// For a hub that will never answer.
    pub fn end_all(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, state: &PayoutState) {
        while let Some((_, payout)) = self.pending.front() {
            self.end(cx, parts, Payout { state: state.clone(), ..payout.clone() });
        }
    }

    fn end(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, payout: Payout) {
        let booking = if payout.state == PayoutState::Paid { None } else { give_back(cx, parts, &payout) };
        self.write(cx, &payout, booking);
        self.take_refund(cx);
        while let Some(refund) = self.spill.pop_if(cx, payout.method, |it| self.refunds.has_room_apart(it)) {
            self.refund(cx, refund);
        }
    }

    /// The payee has sent back the payout with this key, by `posting`. Returns whether that is so, since anyone can
    /// claim it, and a customer has the money again.
    pub fn came_back(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        key: MovementKey,
        posting: Posting,
    ) -> bool {
        let Some(Activity::Payout(payout)) = Activity::find(cx, &key) else { return false };
        let fits = (payout.to, payout.method.asset(), payout.amount)
            == (posting.from, posting.asset, posting.amount);
        if !fits || payout.memo.is_none() || matches!(payout.state, PayoutState::Returned(_)) {
            return false;
        }
        let booking = give_back(cx, parts, &payout);
        let is_customers = !payout.is_capital();
        let cause = "the payee sent it back: it has no account of that name, or none with room for it";
        self.write(cx, &Payout { state: PayoutState::Returned(cause.into()), ..payout }, booking);
        is_customers
    }
}

/// Capital was taken from no balance, and is equity again as soon as it is not owed.
fn give_back(cx: &mut Context<'_>, parts: &mut Parts<'_>, payout: &Payout) -> Option<Booking> {
    (!payout.is_capital()).then(|| {
        parts.accounts.credit(cx, payout.account, payout.method, payout.amount);
        parts.accounts.booking(payout.account, payout.method, payout.amount)
    })
}

/// Ties each payout to its customer's last, so that one which the hub refuses holds up the later ones.
struct Batch {
    own: PublicKey,
    last_of: BTreeMap<Name, MovementKey>,
}

impl Batch {
    fn new(own: PublicKey) -> Self {
        Self { own, last_of: BTreeMap::new() }
    }

    fn order(&mut self, key: MovementKey, payout: &Payout) -> Order {
        let (asset, amount) = (payout.method.asset(), payout.amount);
        let movement = match (payout.to, payout.memo) {
            // It has no memo, and a node never refunds such a transfer. So two cannot pass money back and forth.
            (Some(to), _) if payout.is_refund() => {
                let movement = Movement::Refund { to, asset, amount, line: refunds::line_of(payout) };
                return Order::Move { key, movement };
            }
            (Some(to), Some(memo)) => Movement::TracedTransfer { to, asset, amount, memo },
            (Some(to), None) => Movement::Transfer { to, asset, amount, memo: None },
            (None, _) => Movement::Withdraw { account: self.own, asset, amount },
        };
        match self.last_of.insert(payout.account, key) {
            Some(earlier) => Order::MoveAfter { earlier, key, movement },
            None => Order::Move { key, movement },
        }
    }
}
