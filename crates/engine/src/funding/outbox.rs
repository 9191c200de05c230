//! Payouts and withdrawals that were taken from a customer's balance and have not been answered by the hub.
//!
//! A payout is journalled with its debit, and sent under one key until the hub's answer is definite, or its
//! statement shows it. The hub remembers keys for ever, so it is paid exactly once.

mod again;
mod inherited;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_ledger::{Movement, MovementKey, Order, Outcome, Refusal};
use tallow_money::{Method, Name, Round, Total};
use tallow_wire::{PublicKey, Time, WallTime};

use self::again::Again;
pub use self::again::repeated_refund;
use super::refunds::{self, Refunds, Row};
use super::trail::Trail;
use super::{Parts, Record};
use crate::accounts::{Cause, Free};
use crate::business::{HubDeposit, Id, Review};
use crate::store::{Loss, PayoutStage, Question, Side, Spill};
use crate::types::history::{Activity, Payout, PayoutState};
use crate::types::view::PayoutWait;

/// For one method. A customer may hold no more of these places than it leaves free.
pub const MAX_PENDING: usize = 20_000;
/// With the next, it keeps a batch within the hub's budget for one account.
const MAX_PER_BATCH: usize = 128;
/// Customers whose oldest payout may go in a batch, however long the queue before it.
const MAX_CUSTOMERS: usize = 128;
/// Deposits are saved up for a payout that the node cannot pay, for as long as they come this often.
const SAVING_LAPSES: Duration = Duration::from_secs(10);

/// A line would take the node past one of its limits.
pub struct NoRoom;

#[derive(Default)]
pub struct Outbox {
    /// Oldest first. Each customer's are paid in order.
    pending: VecDeque<(MovementKey, Payout)>,
    /// Those of them that may have reached the hub.
    unanswered: BTreeSet<MovementKey>,
    /// Those of these that came with a restore, and have not been asked for since.
    inherited: BTreeSet<MovementKey>,
    pub again: Again,
    /// Of both kinds.
    pending_total: Total,
    /// The part of that which is the operator's.
    withdrawing: Total,
    pending_by_customer: BTreeMap<Name, usize>,
    /// The part of the hub balance that the first payouts have been granted so far.
    set_aside: Total,
    /// What is kept for the oldest payout that the node cannot pay: half of the deposits since it has waited.
    saved: Total,
    saving_until: Time,
    /// It has refused the last withdrawal for that.
    is_hub_restoring: bool,
    pub refunds: Refunds,
    pub spill: Spill,
    /// It changes with what is sent again, or never will be.
    pub loss: Loss,
}

/// The payouts that all the money within reach can pay.
#[derive(Default)]
pub struct Payable {
    places: Vec<usize>,
    again: Vec<usize>,
    /// Of those that go again.
    leaves_some: bool,
    /// With what must only lie free at the hub.
    total: Total,
    /// The amount of the oldest of the others, withdrawals aside.
    pub beyond_reach: Total,
}

/// Payouts that are paid in order: each customer's, the refunds, and the operator's withdrawals.
type Queue = (Name, bool);

fn queue_of(payout: &Payout) -> Queue {
    (payout.account, payout.is_capital())
}

/// Names the payout both in the node's history and at the hub.
pub fn key_of(payout: &Payout) -> EntryKey {
    payout.entry_key()
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.pending.len() + self.again.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.again.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Payout> {
        self.entries().map(|(_, payout)| payout)
    }

    fn entries(&self) -> impl Iterator<Item = &(MovementKey, Payout)> {
        self.again.queue.iter().chain(&self.pending)
    }

    /// Those that no restore has put in doubt.
    fn first_tries(&self) -> impl Iterator<Item = &Payout> {
        self.pending.iter().map(|(_, payout)| payout)
    }

    pub fn has_room_for(&self, customer: Name) -> bool {
        self.pending_by_customer.get(&customer).unwrap_or(&0) + self.len() < MAX_PENDING
    }

    pub fn total(&self) -> Total {
        self.pending_total + self.refunds.total() + self.spill.total
    }

    pub fn withdrawing(&self) -> Total {
        self.withdrawing
    }

    pub fn find(&self, key: MovementKey) -> Option<&Payout> {
        self.entries().find(|(pending, _)| *pending == key).map(|(_, payout)| payout)
    }

    pub fn owes(&self, key: MovementKey) -> bool {
        self.find(key).is_some()
    }

    /// The statement lines that have yet to go back to this sender.
    pub fn lines_owed_to(&self, sender: PublicKey) -> impl Iterator<Item = (u32, u64)> {
        let begun = self.iter().filter(move |payout| payout.is_refund() && payout.to == Some(sender));
        begun.chain(self.refunds.to(sender)).map(refunds::place_of)
    }

    /// The same for every other sender.
    pub fn lines_owed_to_others(&self, sender: PublicKey) -> impl Iterator<Item = (u32, u64)> {
        let begun = self.iter().filter(|payout| payout.is_refund());
        begun
            .chain(self.refunds.iter())
            .filter(move |refund| refund.to != Some(sender))
            .map(refunds::place_of)
    }

    pub fn checkpoint(&self, method: Method) -> impl Iterator<Item = Record> {
        let spill = (!self.spill.is_empty()).then_some(Record::Spill(method, self.spill));
        let again = self.again.queue.iter().flat_map(move |(key, payout)| {
            [Record::Payout(payout.clone()), Record::Stage(method, *key, PayoutStage::Again)]
        });
        again
            .chain(self.first_tries().cloned().map(Record::Payout))
            .chain(
                self.unanswered.iter().map(move |key| Record::Stage(method, *key, PayoutStage::Unanswered)),
            )
            .chain(self.inherited.iter().map(move |key| Record::Stage(method, *key, PayoutStage::Inherited)))
            .chain(self.refunds.iter().cloned().map(Record::Refund))
            .chain(spill)
            .chain((self.loss != Loss::default()).then_some(Record::Loss(method, self.loss)))
    }

    /// A payout enters while it is pending, and leaves in any other state.
    pub fn replay(&mut self, payout: Payout) {
        let key = key_of(&payout);
        let has_key = |(other, _): &(MovementKey, Payout)| *other == key;
        if payout.state == PayoutState::Pending {
            self.refunds.enter(&payout);
            self.withdrawing += withdrawn_by(&payout);
            self.pending_total += payout.amount;
            *self.pending_by_customer.entry(payout.account).or_default() += 1;
            return self.pending.push_back((key, payout));
        } else if let Some(place) = self.again.queue.iter().position(has_key) {
            self.again.queue.remove(place);
        } else if let Some(place) = self.pending.iter().position(has_key) {
            self.take_pending(place);
        } else {
            return;
        }
        self.withdrawing -= withdrawn_by(&payout);
        self.pending_total -= payout.amount;
    }

    /// It still counts in the totals.
    fn take_pending(&mut self, place: usize) -> Payout {
        let (key, payout) = self.pending.remove(place).expect("it was just found");
        self.unanswered.remove(&key);
        self.inherited.remove(&key);
        self.refunds.leave(&payout);
        let left = self.pending_by_customer.remove(&payout.account).filter(|count| *count > 1);
        self.pending_by_customer.extend(left.map(|count| (payout.account, count - 1)));
        payout
    }

    /// For one whose money is posted by another cause.
    fn write(&mut self, cx: &mut Context<'_>, payout: &Payout) {
        self.journal(cx, payout.clone());
        Activity::Payout(payout.clone()).archive(cx, key_of(payout));
    }

    pub fn journal(&mut self, cx: &mut Context<'_>, payout: Payout) {
        Record::Payout(payout.clone()).append(cx, Urgency::Now);
        self.replay(payout);
    }

    fn refund(&mut self, cx: &mut Context<'_>, refund: Payout) {
        Record::Refund(refund.clone()).append(cx, Urgency::Now);
        self.refunds.replay(refund);
        self.take_refund(cx);
    }

    /// For one that the hub's operator may ask after, so that it must be in a report.
    pub fn refund_listed(&mut self, cx: &mut Context<'_>, refund: Payout) -> Result<(), NoRoom> {
        self.refunds.has_room_for_sender(&refund).then(|| self.refund(cx, refund)).ok_or(NoRoom)
    }

    /// For a plain transfer, with what [`Refunds::take_row`] gave for it.
    pub fn refund_in_row(
        &mut self,
        cx: &mut Context<'_>,
        refund: Payout,
        (memo, row): (Name, Option<Row>),
    ) -> Result<(), NoRoom> {
        let sender = refund.to;
        if let Some((row, sum)) = row.zip(self.refunds.added_up(&refund)) {
            self.refund(cx, sum.clone());
            self.refunds.keep_row(sender, &sum.key, row);
            return Ok(());
        }
        let row = self.refunds.new_row(sender, memo);
        let first = Payout { key: row.key(refund.key), ..refund };
        if self.refunds.is_waiting(sender) {
            self.refund_apart(cx, first.clone())?;
        } else {
            self.refund_listed(cx, first.clone())?;
        }
        self.refunds.keep_row(sender, &first.key, row);
        Ok(())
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
            self.write(cx, &refund);
            if refunds::place_of(&refund).0 > 0 && repeated_refund(key_of(&refund)).find(cx).is_some() {
                self.set_stage(cx, refund.method, key_of(&refund), PayoutStage::Again);
            }
        }
    }

    pub fn note_deposit(&mut self, now: Time, amount: Total) {
        if !self.is_empty() {
            (self.saved, self.saving_until) = (self.saved + Total(amount.0 / 2), now + SAVING_LAPSES);
        }
    }

    /// The payouts that may be sent, with their places.
    fn next(&self) -> impl Iterator<Item = (usize, &Payout)> {
        let mut queues = BTreeSet::new();
        let free = self.pending.iter().enumerate().filter(|(_, (key, _))| !self.inherited.contains(key));
        free.enumerate().filter_map(move |(turn, (place, (_, payout)))| {
            let is_first = queues.len() < MAX_CUSTOMERS && queues.insert(queue_of(payout));
            (is_first || turn < MAX_PER_BATCH).then_some((place, payout))
        })
    }

    /// Oldest first. Other queues pass a payout that `reachable` does not cover, and leave it only what it has saved.
    /// Withdrawals must also be within `own_money`.
    pub fn payable(
        &mut self,
        now: Time,
        mut reachable: Total,
        mut own_money: Total,
        from_lanes: Total,
    ) -> Payable {
        let saved = if now < self.saving_until { self.saved } else { Total::ZERO };
        let for_repeats = self.equity_for_repeats(own_money);
        let mut left = for_repeats;
        let (mut payable, mut held_up) =
            (self.again.claim(&mut reachable, &mut left, from_lanes), BTreeSet::new());
        own_money = own_money.saturating_sub(for_repeats - left);
        // The hub's operator can take nothing back from a hold.
        let surplus = self.loss.surplus().min(reachable);
        (reachable, payable.total) = (reachable - surplus, payable.total + surplus);
        for (place, payout) in self.next() {
            let withdrawn = withdrawn_by(payout);
            if payout.amount <= reachable && withdrawn <= own_money && !held_up.contains(&queue_of(payout)) {
                (reachable, own_money) = (reachable - payout.amount, own_money - withdrawn);
                payable.places.push(place);
                payable.total += payout.amount;
                continue;
            }
            held_up.insert(queue_of(payout));
            if payable.beyond_reach == Total::ZERO && !payout.is_capital() {
                payable.beyond_reach = payout.amount;
                reachable = reachable.saturating_sub(saved);
            }
        }
        // A payout that was within reach for a moment keeps what was set aside for it.
        let kept = self.set_aside.saturating_sub(payable.total);
        self.saved = if now < self.saving_until { saved.max(kept) } else { saved }.min(payable.beyond_reach);
        payable
    }

    /// What is left of the hub balance for new grants. What can pay nothing is no longer set aside.
    pub fn spare(&mut self, payable: &Payable, available: Total) -> Total {
        self.set_aside = self.set_aside.min(payable.total + self.saved).min(available);
        available - self.set_aside
    }

    /// What has yet to be set aside: for the payable ones alone, and with the savings.
    pub fn wants(&self, payable: &Payable) -> [Total; 2] {
        [payable.total, payable.total + self.saved].map(|total| total.saturating_sub(self.set_aside))
    }

    pub fn set_aside(&mut self, grant: Total) {
        self.set_aside += grant;
    }

    /// Returns whether any payout that could have gone has to wait.
    pub fn send_funded(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        payable: &Payable,
        orders: &mut Vec<Order>,
    ) -> bool {
        let (mut batch, mut held_up, before) = (Batch::new(own), BTreeSet::new(), orders.len());
        for &place in &payable.again {
            if let Some(rest) = self.set_aside.0.checked_sub(self.again.queue[place].1.amount.0) {
                self.set_aside = Total(rest);
                orders.push(self.again.order(own, place));
            }
        }
        for &place in &payable.places {
            let (key, ref payout) = self.pending[place];
            if payout.amount > self.set_aside || held_up.contains(&queue_of(payout)) {
                held_up.insert(queue_of(payout));
                continue;
            }
            self.set_aside -= payout.amount;
            orders.push(batch.order(key, payout));
            if !self.unanswered.contains(&key) {
                self.set_stage(cx, payout.method, key, PayoutStage::Unanswered);
            }
        }
        payable.leaves_some || orders.len() - before < payable.again.len() + self.next().count()
    }

    /// Ends the withdrawals that `equity` no longer covers. The caller knows that the hub has paid none of them.
    pub fn return_withdrawals(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, mut equity: Total) {
        for payout in Vec::from_iter(self.first_tries().filter(|payout| payout.is_capital()).cloned()) {
            if payout.amount <= equity {
                equity = equity.saturating_sub(payout.amount);
            } else {
                let state = PayoutState::Returned("the node no longer has that much equity".into());
                self.give_back(cx, parts, Payout { state, ..payout });
            }
        }
    }

    /// Ends those that were accepted before the hub had said its decimals, and that it cannot pay. It would refuse them
    /// itself, but the node may never have the part of a unit that it takes to ask.
    pub fn return_fractions(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, decimals: u8) {
        let is_fraction = |payout: &&Payout| payout.amount.round_to(decimals, Round::Down) != payout.amount;
        for payout in
            Vec::from_iter(self.first_tries().filter(|it| !it.is_refund()).filter(is_fraction).cloned())
        {
            let cause = format!("the hub keeps {decimals} decimals, and amounts are never rounded");
            self.give_back(cx, parts, Payout { state: PayoutState::Returned(cause), ..payout });
        }
    }

    /// Why a pending payout has not been paid, given that the hub is up.
    pub fn wait_of(&self, payout: &Payout, available: Total, short: bool) -> PayoutWait {
        let oldest_of_customer = self.first_tries().find(|pending| queue_of(pending) == queue_of(payout));
        let is_again = self.again.has(payout);
        if self.inherited.contains(&key_of(payout)) {
            PayoutWait::Repeat
        } else if is_again || (self.is_hub_restoring && oldest_of_customer.is_some_and(|it| it.to.is_none()))
        {
            PayoutWait::HubRestore
        } else if !short && self.total() <= available {
            PayoutWait::HubAnswer
        } else if oldest_of_customer.is_some_and(|oldest| oldest.key != payout.key) {
            PayoutWait::EarlierPayout
        } else {
            PayoutWait::Funds
        }
    }

    /// Returns what has been paid.
    pub fn answered(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        key: MovementKey,
        outcome: Outcome,
    ) -> Total {
        let Some(payout) = self.find(key).cloned() else { return Total::ZERO };
        let is_again = self.again.queue.iter().any(|(again, _)| *again == key);
        if payout.to.is_none() && !is_again && outcome != Err(Refusal::OutOfTurn) {
            self.is_hub_restoring = outcome == Err(Refusal::restoring());
        }
        let (state, paid) = match outcome {
            Ok(_) => (PayoutState::Paid, payout.amount),
            // Books that were lost added to it, and paid the sum.
            Err(Refusal::KeyReused) if payout.is_refund() => (PayoutState::Paid, Total::ZERO),
            Err(refusal)
                if is_again && (refusal.is_temporary() || !Question::Refused.is_returned(cx, &payout)) =>
            {
                if !refusal.is_temporary() && again::may_be_unmade(cx, &payout) {
                    Question::Refused.ask(cx, parts.accounts, &payout);
                }
                let will_last = !refusal.is_temporary() || refusal == Refusal::restoring();
                self.again.refused.extend(will_last.then_some(payout.to));
                return Total::ZERO;
            }
            Err(refusal) if refusal.is_temporary() => {
                self.set_stage(cx, payout.method, key, PayoutStage::Waiting);
                return Total::ZERO;
            }
            Err(refusal) => (PayoutState::Returned(refusal.to_string()), Total::ZERO),
        };
        let paid_by = if outcome.is_ok() { Side::Hub } else { Side::Equity };
        self.end(cx, parts, Payout { state, ..payout }, paid_by);
        paid
    }

    /// What the operator must decide if the hub is lost. Refunds stay owed, and go if it ever comes back.
    pub fn undecided(&self) -> impl Iterator<Item = &Payout> {
        self.iter().filter(|payout| !payout.is_refund())
    }

    /// Those of them that a retirement decides. If it has waited for approval since `asked_at`, it says nothing of those
    /// that were ordered meanwhile and that the hub cannot have seen.
    pub fn to_decide(&self, asked_at: Option<WallTime>) -> impl Iterator<Item = &Payout> {
        let is_later = |(key, payout): &&(MovementKey, Payout)| {
            asked_at.is_some_and(|at| payout.at > at) && !self.unanswered.contains(key)
        };
        let later = BTreeSet::from_iter(self.pending.iter().filter(is_later).map(|(key, _)| *key));
        self.undecided().filter(move |payout| !later.contains(&key_of(payout)))
    }

    /// For a hub that will never answer.
    pub fn end_all(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        state_of: impl Fn(&Payout) -> PayoutState,
    ) {
        for payout in Vec::from_iter(self.undecided().cloned()) {
            self.end(cx, parts, Payout { state: state_of(&payout), ..payout }, Side::Equity);
        }
    }

    /// The money of a lost line is with its sender again. If it comes again, it is booked anew.
    pub fn drop_lost_refunds(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, trail: &Trail) {
        while trail.rewinds() > 0
            && (self.refunds.has_any_in_outbox() || !self.again.is_empty())
            && let Some((_, refund)) =
                self.again.queue.iter().chain(&self.pending).rfind(|(_, it)| is_for_lost_line(trail, it))
        {
            let state = PayoutState::Returned("the hub has lost the deposit".into());
            let refund = Payout { state, ..refund.clone() };
            let loss = self.loss.add(cx, refund.method, -refund.amount.0.cast_signed());
            self.journal(cx, refund.clone());
            parts.accounts.post(
                cx,
                Side::Payouts,
                loss,
                (refund.method, refund.amount),
                Cause::Payout(&refund),
            );
            parts.accounts.reviews.note_paid(cx, &refund);
            self.fill_with_refunds(cx, refund.method);
        }
    }

    fn give_back(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, returned: Payout) {
        self.end(cx, parts, returned, Side::Equity);
    }

    /// If it is paid, that goes to `paid_to`: the hub when it says so now, and otherwise the equity, which bears its line.
    pub fn end(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, payout: Payout, paid_to: Side) {
        let Payout { account, method, amount, .. } = payout;
        let mut is_again = is_sent_again(cx, &payout);
        if self.again.has(&payout) {
            is_again &= !(payout.is_back() && Question::Refused.is_returned(cx, &payout));
            Question::Refused.withdraw(cx, parts.accounts, &payout);
        }
        let to = match &payout.state {
            // Its payee may have credited it, so its payer does not get it back.
            PayoutState::Returned(cause) if is_again => {
                let Payout { key, to, memo, .. } = &payout;
                tracing::error!(%account, key, %method, %amount, ?to, ?memo, cause, "a lost payout cannot be made again");
                self.loss.add(cx, method, -amount.0.cast_signed())
            }
            PayoutState::Returned(_) if payout.is_capital() => Side::Equity,
            PayoutState::Returned(_) => Side::Customer(account),
            _ => paid_to,
        };
        self.journal(cx, payout.clone());
        let cause = if is_again { Cause::LostRecords } else { Cause::Payout(&payout) };
        parts.accounts.post(cx, Side::Payouts, to, (method, amount), cause);
        if !is_again && payout.is_refund() && payout.state == PayoutState::Paid {
            parts.accounts.reviews.note_paid(cx, &payout);
        }
        self.fill_with_refunds(cx, method);
    }

    fn fill_with_refunds(&mut self, cx: &mut Context<'_>, method: Method) {
        self.take_refund(cx);
        while let Some(refund) = self.spill.pop_if(cx, method, |it| self.refunds.has_room_apart(it)) {
            self.refund(cx, refund);
        }
    }

    /// The payee, or for a withdrawal the hub, has sent back the payout with this key,
    /// by this deposit. Returns whether that is so, since anyone can
    /// claim it, and the money is a customer's again.
    pub fn came_back(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        key: MovementKey,
        (method, amount): (Method, Total),
        deposit: HubDeposit,
    ) -> bool {
        let is_at_hand = crate::store::Needs::default().row(cx, key);
        let Some(payout) = is_at_hand.then(|| Payout::find(cx, &key)).flatten() else { return false };
        let (account, id) = (payout.account, Id { bytes: key });
        let fits = (payout.to, payout.method, payout.amount) == (deposit.from, method, amount);
        if !fits || (payout.to.is_some() && payout.memo.is_none()) || payout.is_back() {
            return false;
        }
        // The statement has not shown it leave, but it must have.
        if self.owes(key) {
            parts.accounts.post(cx, Side::Payouts, Side::Equity, (method, amount), Cause::LostRecords);
        }
        let payout = payout.sent_back();
        if payout.is_capital() {
            self.write(cx, &payout);
            return false;
        }
        if parts
            .customers
            .get(&account)
            .is_some_and(|open| amount <= parts.accounts.room(account, open, method))
        {
            self.journal(cx, payout.clone());
            parts.accounts.post(
                cx,
                Side::Hub,
                Side::Customer(account),
                (method, amount),
                Cause::Payout(&payout),
            );
        } else {
            // The payee chose the moment. It is still the customer's money, so it waits for the operator, and enters
            // the statement when it is released.
            let memo = format!("payout {:?} came back, and the account was closed or full", payout.key);
            let review = Review {
                deposit: Some(deposit),
                memo,
                ..Review::new(id, account, method, amount, cx.now.wall)
            };
            parts.accounts.post(cx, Side::Hub, Side::Held(account), (method, amount), Cause::Review(&review));
            parts.accounts.free_rows.add(cx.now.time, account, Free::Payout);
            self.write(cx, &payout);
        }
        true
    }
}

impl Payout {
    pub(super) fn is_back(&self) -> bool {
        matches!(self.state, PayoutState::Returned(_))
    }

    pub(super) fn sent_back(self) -> Self {
        let cause = match self.to {
            Some(_) => "the payee sent it back: it has no account of that name, or none with room for it",
            None => "the hub's operator could not pay it out",
        };
        Self { state: PayoutState::Returned(cause.into()), ..self }
    }
}

/// What it takes of the operator's equity.
fn withdrawn_by(payout: &Payout) -> Total {
    if payout.is_capital() { payout.amount } else { Total::ZERO }
}

fn is_sent_again(cx: &mut Context<'_>, pending: &Payout) -> bool {
    Payout::find(cx, &key_of(pending)).is_some_and(|it| it.state == PayoutState::Paid)
}

fn is_for_lost_line(trail: &Trail, payout: &Payout) -> bool {
    payout.is_refund() && !trail.is_kept(refunds::place_of(payout))
}

/// Ties each payout to its customer's last, so that one which the hub refuses holds up the later ones.
struct Batch {
    own: PublicKey,
    last_of: BTreeMap<Queue, MovementKey>,
}

impl Batch {
    fn new(own: PublicKey) -> Self {
        Self { own, last_of: BTreeMap::new() }
    }

    fn order(&mut self, key: MovementKey, payout: &Payout) -> Order {
        let movement = movement_of(self.own, payout);
        match self.last_of.insert(queue_of(payout), key).filter(|_| !payout.is_refund()) {
            Some(earlier) => Order::MoveAfter { earlier, key, movement },
            None => Order::Move { key, movement },
        }
    }
}

fn movement_of(own: PublicKey, payout: &Payout) -> Movement {
    let (asset, amount) = (payout.method.asset(), payout.amount);
    match (payout.to, payout.memo) {
        // It has no memo, and a node never refunds such a transfer. So two cannot pass money back and forth.
        (Some(to), _) if payout.is_refund() => {
            Movement::Refund { to, asset, amount, line: refunds::line_of(payout) }
        }
        (Some(to), Some(memo)) => Movement::TracedTransfer { to, asset, amount, memo },
        (Some(to), None) => Movement::Transfer { to, asset, amount, memo: None },
        (None, _) => Movement::Withdraw { account: own, asset, amount },
    }
}
