//! A payment as its caller sees it: accepted once for each key, reported on, and ended.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::{NodeId, Time, WallTime};

use super::second_copies::tell_taken_twice;
use super::sending::Sending;
use super::wait::Wait;
use crate::accounts::Free;
use crate::business::Id;
use crate::containers::timers::{DUE_PER_ROUND, Timer};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::secrets::Secrets;
use crate::payments::{PreparedOrder, Progress, StreamDetails, TryKey};
use crate::store::{Record, Repeat, entry_key};
use crate::types::history::{Activity, Failure, OWN_ACCOUNT, Payment, PaymentState};
use crate::types::request::{
    Doubt, Order, Output, Paid, PendingCursor, Purpose, Refusal, Reply, Ruling, Ticket, check_new_key,
};

const MAX_PENDING: usize = 262_144;
const MAX_PENDING_PER_ACCOUNT: usize = 65_536;
/// Further callers hear "pending" at once.
const MAX_WAITERS: usize = 16;
/// How long the operator's charge waits for the connector or this node's receiver to be paid, or an abandoning for the
/// receiver to close, before it shows the payment as it stands.
pub(in crate::payments) const CHARGE_WAIT: Duration = Duration::from_secs(5);
/// A payment is bad unless it has arrived in full this long after its order.
const PROMPT: Duration = Duration::from_secs(5);
pub(in crate::payments) const KIND: &str = "sent";

impl Payments {
    pub(crate) fn pay(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        prepared: PreparedOrder,
        details: Option<StreamDetails>,
        wait: Duration,
    ) -> Result<(), Refusal> {
        let (until, &PreparedOrder { ref order, key, purpose, .. }) = (cx.now.time + wait, &prepared);
        if let Some(sending) = self.sending.get_mut(&key) {
            order.check_repeats(&sending.progress.payment.order)?;
            let waits = sending.waiters.len() < MAX_WAITERS && sending.progress.is_worth_a_wait(purpose);
            let until = if waits { until } else { cx.now.time };
            sending.waiters.push((self.waits.set(until, (key, ticket)), ticket));
            self.note_repeat(cx, key);
            return Ok(());
        }
        let first = Activity::find(cx, &key);
        let is_key_used = first.is_some();
        if let Some(Activity::Sent(payment)) = first
            && !self.gives_way(cx, &payment, order)
        {
            order.check_repeats(&payment.order)?;
            host.parts.gate.reply(cx, ticket, Ok(Reply::Payment(self.with_return(&key, payment))));
            return Ok(());
        }

        let permission = self.permission_for(cx, &prepared, is_key_used);
        let PreparedOrder { order, sealing, is_remainder, is_refund, .. } = prepared;
        self.check_new(cx, host, &order)?;
        // The node's own question about a rejected order has no caller to try again.
        let is_own_question = ticket == Ticket::APPROVED && purpose == Purpose::Lost;
        if order.account.as_str() != OWN_ACCOUNT && !is_own_question {
            self.admission.check_account(cx.now.time, order.account)?;
        }
        let outside = self.outside_of(host, &order, details)?;
        if outside.is_some() {
            self.check_room_to_wait(cx, &order)?;
        }
        let mut sending = Box::new(Sending::new(Progress::new(order, outside, cx.now.wall)));
        self.set_fee(cx, host, &mut sending.progress, is_remainder)?;
        self.check_place_for_recourse(&sending.progress.payment.order)?;
        let is_own = sending.progress.payment.order.account.as_str() == OWN_ACCOUNT;
        if !is_own && !is_own_question {
            let (now, account) = (cx.now.time, sending.progress.payment.order.account);
            self.admission.check_order(now, account, sending.progress.corridor(), cx.journal.lag(now))?;
            host.parts.accounts.free_rows.admit(now, account, Free::Payment)?;
        }
        self.join_connection(cx, &mut sending.progress)?;
        // Nothing below refuses it. It takes over the money and the cover of a quote that repeats its lost one.
        let requote = self.requote_of(cx, &sending.progress.payment.order).map(|(key, _)| key);
        requote.inspect(|quote| _ = self.remittances.quotes.remove(cx, host.parts.accounts, *quote));
        self.set_cover(host, &mut sending.progress);
        // The node's own follows from a decision that has been written. Once in a record, neither is turned away.
        if is_own || requote.is_some() {
            sending.record(cx);
        }
        let order = &sending.progress.payment.order;
        self.note_maker(cx, order, is_refund);
        if purpose != Purpose::Plain {
            TryKey::of(&order.key).keep_if_long(cx, order.account);
        }
        sending.allowance = self.allowance.take();
        sending.waiters = vec![(self.waits.set(until, (key, ticket)), ticket)];
        self.take_on(cx, host, key, &mut sending);
        // Its approval is used up, so nothing may turn it away from here on.
        if ticket == Ticket::APPROVED && sending.is_untouched() {
            sending.record(cx);
        }
        self.follow_permission(cx, host, &mut sending, (permission, purpose));
        if !sending.progress.is_worth_a_wait(purpose) {
            self.cut_waits(cx.now.time, &mut sending);
        }
        self.sealing = sealing.map(|sealing| (key, sealing));
        self.advance(cx, host, sending);
        self.sealing = None;
        Ok(())
    }

    /// For a caller that must ask something of the receiver before it can [`Payments::pay`].
    pub(crate) fn check_order(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        order: Order,
    ) -> Result<(), Refusal> {
        if self.method_of(cx, &order).is_some() {
            return Ok(());
        }
        self.check_new(cx, host, &order)?;
        self.set_fee(cx, host, &mut Progress::new(order, None, cx.now.wall), false)
    }

    fn check_new(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, order: &Order) -> Result<(), Refusal> {
        order.check()?;
        check_new_key(&order.key)?;
        if order.account.as_str() != OWN_ACCOUNT {
            host.parts.account(order.account)?;
        }
        host.parts.accounts.policies.check_not_frozen(order.account)?;
        let only_asks = self.may_only_ask(cx, order);
        if only_asks {
            self.check_quote_may_be_lost(cx, order)?;
        }
        if only_asks || self.honour_firm(cx.now.wall, order)?.is_none_or(|quote| quote.unfunded) {
            let held = self.requote_of(cx, order).filter(|(_, it)| !it.unfunded).map(|(_, it)| it.amount);
            let needed = order.amount.saturating_sub(held.unwrap_or_default());
            let funds = host.parts.accounts.check_available(order.account, order.from, needed);
            funds.or_else(|lack| self.keep_in_doubt(cx, host, order).and(Err(lack)))?;
        }
        self.check_capacity(host, order.account)
    }

    pub(crate) fn pending_of(&self, account: Name) -> usize {
        self.pending_by_account.get(&account).copied().unwrap_or(0)
    }

    pub(in crate::payments) fn check_capacity(&self, host: &Host<'_>, account: Name) -> Result<(), Refusal> {
        if !has_slot(self.pending_of(account), self.pending()) {
            return Err(Refusal::Busy("too many payments are pending"));
        }
        if host.parts.is_draining {
            return Err(Refusal::Busy("the node is shutting down"));
        }
        Ok(())
    }

    /// Sets aside what the payment may still spend, and starts its clock.
    pub(in crate::payments) fn take_on(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) {
        sending.key = key;
        sending.hold(host);
        self.remittances.take_on(host.parts.accounts, &sending.progress);
        let Payment { order, at, .. } = &sending.progress.payment;
        host.parts.accounts.under_way_mut(order.account, order.from).unbooked += sending.progress.charged();
        *self.pending_by_account.entry(order.account).or_default() += 1;
        sending.spot = self.listed.insert(PendingCursor(order.account, *at, key));
        self.connections.insert(&sending.progress, key);
        self.own_swaps.extend(self.receipt_of_swap(order, &key).map(|receipt| (receipt, key)));
        if sending.progress.is_made_again() {
            self.charged_receipts.extend(self.secrets.own_receipt(order, &key));
        }
        (sending.taken_at, sending.taken_on) = (cx.now.time, cx.now.wall);
        sending.start_clock(cx);
    }

    fn receipt_of_swap(&self, order: &Order, key: &EntryKey) -> Option<EntryKey> {
        order.to.address().filter(|to| to.account == order.account)?;
        self.secrets.own_receipt(order, key)
    }

    /// The receipt that the end of a pending payment may close.
    pub(crate) fn receipt_at_home(&self, account: Name, key: &str) -> Option<Id> {
        let progress = &self.sending.get(&entry_key(KIND, account, key))?.progress;
        progress.payment.id.filter(|_| progress.outside.is_none() && progress.exit().0 == self.secrets.home)
    }

    /// Carries on with the payments that the journal left unfinished.
    pub(crate) fn resume(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, is_inherited: bool) {
        self.closings.owed.start(cx.now, host.parts.accounts);
        self.remittances.start(cx.now, host.parts.accounts);
        if is_inherited {
            self.inherit_gatherings(cx, host);
        }
        let keys: Vec<_> = self.checkpoint().map(|progress| progress.payment.order.entry_key()).collect();
        let flights = BTreeMap::from_iter(host.switch.payments_flights());
        for key in keys {
            let mut sending = self.sending.remove(&key).expect("just listed");
            sending.recover_outside(cx.now.time);
            self.rejoin(cx.now.time, key, &mut sending, &flights);
            self.take_on(cx, host, key, &mut sending);
            self.resume_permission(cx, host, &mut sending, is_inherited);
            let expires = sending.progress.has_packet_out().then_some(sending.packet_expires);
            let wait = if sending.is_flying() { Wait::Flights(expires) } else { Wait::Timer(cx.now.time) };
            self.set_wait(cx.now.time, sending, wait);
        }
    }

    pub(crate) fn find(&mut self, cx: &mut Context<'_>, account: Name, key: &str) -> Result<Reply, Refusal> {
        let entry = entry_key(KIND, account, key);
        if let Some(sending) = self.sending.get_mut(&entry) {
            return Ok(Reply::Payment(sending.report(cx).into()));
        }
        match Activity::find(cx, &entry) {
            Some(Activity::Sent(payment)) => Ok(Reply::Payment(self.with_return(&entry, payment))),
            _ => Err(Refusal::NotFound(format!("account {account} has no payment with the key {key:?}"))),
        }
    }

    pub(crate) fn phases_of(&self, now: Time, account: Name, key: &str) -> Reply {
        let key = entry_key(KIND, account, key);
        Reply::Phases(self.phases.of_slow(now, key, self.sending.get(&key).map(|it| it.stopwatch)).into())
    }

    /// For one that [`Self::find`] finds. [`Self::abandon`] then only shows it.
    pub(crate) fn has_ended(&self, account: Name, key: &str) -> bool {
        !self.sending.contains_key(&entry_key(KIND, account, key))
    }

    /// The method that the order's key was first used with. `None` if the order is new, and so needs every check.
    pub(crate) fn method_of(&self, cx: &mut Context<'_>, order: &Order) -> Option<Method> {
        if self.takes_over_key(cx, order) { None } else { self.method_under(cx, order.entry_key()) }
    }

    pub(crate) fn method_under(&self, cx: &mut Context<'_>, entry: EntryKey) -> Option<Method> {
        let pending = self.sending.get(&entry).map(|sending| sending.progress.payment.order.from);
        pending.or_else(|| Some(Activity::find(cx, &entry)?.balance()?.1))
    }

    /// Nothing more is sent, and the account gets back all that cannot have arrived. The rest stays reserved until
    /// the receiver says what it took, or the operator settles it. `None` if the payment will answer.
    pub(crate) fn abandon(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        (account, key): (Name, &str),
        doubt: Doubt,
    ) -> Result<Option<Reply>, Refusal> {
        let entry = entry_key(KIND, account, key);
        if doubt != Doubt::Reserve {
            self.stop_asking(cx, host, entry);
        }
        let Some(sending) = self.sending.get(&entry) else {
            return self.find(cx, account, key).map(Some);
        };
        let is_flying = sending.progress.attempts.iter().any(|attempt| attempt.value > Amount::ZERO);
        let is_repeat = doubt == Doubt::Charge && sending.progress.is_offering();
        if is_flying && doubt != Doubt::Reserve && !is_repeat {
            return Err(Refusal::Busy("the payment has a bundle in flight"));
        }
        if doubt == Doubt::Charge && self.is_charge_a_ruling(sending) {
            return self.decide(cx, host, ticket, Id { bytes: entry }, Ruling::Charge(Paid::default()));
        }
        self.wake_if_undecided(cx.now.time, entry);
        let mut sending = self.sending.remove(&entry).expect("just found");
        self.doubt_if_undecided(&mut sending);
        if !sending.is_closing(cx.now.time) {
            sending.progress.payment.failure.get_or_insert_with(|| {
                Failure::new(Code::F00_BAD_REQUEST, "the operator abandoned the payment")
            });
        }
        sending.reserve_only_doubt(host);
        // Its account is exact, and only the receiver has yet to hear that no more comes.
        let only_closes = !is_flying
            && sending.progress.outside.is_none()
            && sending.progress.told == sending.progress.reached;

        if let Some(state) = sending.final_state(cx.now.time).filter(|_| !is_flying) {
            self.end(cx, host, entry, sending, state);
        } else if only_closes && doubt != Doubt::Reserve {
            let state = sending.short_state();
            self.end(cx, host, entry, sending, state);
        } else if only_closes || is_repeat || (doubt == Doubt::Charge && sending.begin_reimbursing()) {
            if is_repeat {
                sending.insist_on_offer();
            }
            self.publish_doubt(cx, host, entry, &mut sending);
            sending.waiters.push((self.waits.set(cx.now.time + CHARGE_WAIT, (entry, ticket)), ticket));
            self.sending.insert(entry, sending);
            if !is_repeat {
                self.wake(cx.now.time, entry);
            }
            return Ok(None);
        } else if doubt != Doubt::Reserve {
            if doubt == Doubt::Charge {
                let confirmed = sending.progress.payment.sent.max(sending.progress.told);
                let unsettled = sending.unsettled.total();
                self.charge_for_good(cx, host, &mut sending);
                let payment = &mut sending.progress.payment;
                payment.unconfirmed = Some((payment.sent.saturating_sub(confirmed), unsettled).into());
            } else {
                let forgiven = sending.progress.doubt().max(sending.unsettled.total());
                sending.progress.payment.written_off = forgiven;
                host.switch.claims.cover(cx, host.parts.accounts, entry, forgiven);
                sending.count_confirmed(cx.now.time);
            }
            self.end(cx, host, entry, sending, PaymentState::Abandoned);
        } else {
            self.publish_doubt(cx, host, entry, &mut sending);
            self.sending.insert(entry, sending);
        }
        self.find(cx, account, key).map(Some)
    }

    pub(in crate::payments) fn publish_doubt(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) {
        sending.record(cx);
        self.publish(
            cx,
            host,
            key,
            (sending.progress.shown().into(), false),
            std::mem::take(&mut sending.waiters),
        );
    }

    /// Tells callers who have waited long enough that their payment is still pending.
    pub(in crate::payments) fn end_waits(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        for _ in 0..DUE_PER_ROUND {
            let Some((key, ticket)) = self.waits.pop_due(cx.now.time) else { break };
            let sending = self.sending.get_mut(&key).expect("a payment that ends cancels its waits");
            sending.waiters.retain(|(_, waiter)| *waiter != ticket);
            let reply = Reply::Payment(sending.report(cx).into());
            host.parts.gate.reply(cx, ticket, Ok(reply));
        }
    }

    /// Its callers hear now that it is pending, and why.
    pub(super) fn cut_waits(&mut self, now: Time, sending: &mut Sending) {
        for (timer, ticket) in &mut sending.waiters {
            self.waits.cancel(*timer, (sending.key, *ticket));
            *timer = self.waits.set(now, (sending.key, *ticket));
        }
    }

    /// Undoes [`Payments::take_on`].
    fn let_go(&mut self, cx: &Context<'_>, host: &mut Host<'_>, key: EntryKey, sending: &mut Sending) {
        self.stop_waiting(cx.now.time, sending);
        for plan in sending.flights().iter().filter_map(|flight| flight.plan.as_ref()) {
            host.parts.routes.vacate(&plan.path, &plan.amounts);
        }
        self.connections.remove(&sending.progress, key);
        self.remittances.let_go(cx.now, host.parts.accounts, &sending.progress);
        let Payment { order, at, .. } = &sending.progress.payment;
        if let Some(receipt) = self.receipt_of_swap(order, &key) {
            self.own_swaps.remove(&receipt);
        }
        if !self.charged_receipts.is_empty()
            && let Some(receipt) = self.secrets.own_receipt(order, &key)
        {
            self.charged_receipts.remove(&receipt);
        }
        let place = PendingCursor(order.account, *at, key);
        self.listed.remove(sending.spot, &place);
        self.undecided.remove(&place);
        let under_way = host.parts.accounts.under_way_mut(order.account, order.from);
        under_way.reserved -= sending.held;
        under_way.unbooked -= sending.progress.charged();
        let pending = self.pending_by_account.get_mut(&order.account).expect("it was taken on");
        *pending -= 1;
        if *pending == 0 {
            self.pending_by_account.remove(&order.account);
        }
    }

    /// Refuses a payment that was taken on, as if it never had been.
    pub(super) fn refuse(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        mut sending: Sending,
        why: Refusal,
    ) {
        let key = sending.key;
        assert!(sending.is_untouched(), "a payment in the journal keeps its key");
        self.let_go(cx, host, key, &mut sending);
        self.unspent.extend(sending.allowance.map(|spent| *spent));
        for (timer, ticket) in sending.waiters {
            self.waits.cancel(timer, (key, ticket));
            host.parts.gate.pass(Output::Reply(ticket, Err(why.clone())));
        }
    }

    pub(in crate::payments) fn end(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
        state: PaymentState,
    ) {
        let state = if sending.progress.is_charged() { PaymentState::Abandoned } else { state };
        let is_to_home = sending.progress.outside.is_none() && sending.progress.exit().0 == host.parts.id;
        let was_doubted = sending.progress.outside.as_ref().is_some_and(|it| it.has_reported_doubt);
        // Closing would credit pieces that are kept apart. Their gathering ends by its date.
        let is_apart = sending.progress.is_gathered() || sending.progress.recall.is_some();
        let is_short = state == PaymentState::Partial || state == PaymentState::Abandoned && !is_apart;
        if !sending.is_closed() && !sending.has_closed_stream {
            self.keep_closing(cx, host, (key, &sending.progress), state);
        }
        self.let_go(cx, host, key, &mut sending);
        if sending.progress.is_found_exit(host.parts.id) {
            self.restore.note_found_exit(cx);
        }
        if let Some(recall) = &sending.progress.recall {
            let spent = sending.progress.payment.sent + host.switch.claims.of(&key).total();
            self.end_try_of_return(cx, host, recall.id, (state, spent), sending.progress.voucher.as_deref());
        }
        let twice = host.switch.claims.hand_over(cx, host.parts.accounts, key);
        let cover = sending.progress.settle_price(cx, host, state);
        let kept = (sending.progress.voucher.as_deref().copied(), sending.progress.is_granted);
        if sending.progress.repeat == Repeat::Completed && !self.restore.is_restoring() {
            self.lost_statuses.add(cx.now.time, key, &sending.progress.payment.order);
        }
        let mut payment = Box::new(sending.progress.collect_fee(cx, host));
        payment.ended_at = Some(cx.now.wall.max(payment.at));
        assert!(payment.sent <= payment.order.amount, "a payment costs no more than its amount");

        (payment.state, payment.in_doubt) = (state, Total::ZERO);
        let took = cx.now.wall.since(payment.at);
        self.times.add(took);
        self.phases.add(cx.now.time, key, payment.id, sending.stopwatch);
        self.bad += u64::from(state != PaymentState::Complete || took > PROMPT);
        if state == PaymentState::Complete {
            payment.failure = None;
            self.complete += 1;
        } else {
            self.incomplete += 1;
            // A doubt that has cleared since is not why it ended.
            if matches!(state, PaymentState::Failed | PaymentState::Returning) && payment.cancelled {
                payment.failure = Some(Failure::cancelled());
            } else if state != PaymentState::Abandoned {
                if was_doubted {
                    payment.outlive_doubt();
                }
                payment.look_past_overtaking();
                payment.failure.get_or_insert_with(|| {
                    Failure::new(Code::R00_TRANSFER_TIMED_OUT, "the payment's time ran out")
                });
            }
            payment.failure.iter().for_each(|failure| self.failures.add(failure.code.clone()));
            if let Some((why, to)) = payment.failure.as_ref().zip(payment.order.to.address()) {
                self.note_turned_away(
                    cx.now.wall,
                    (payment.order.from, to),
                    payment.order.amount - payment.sent,
                    why,
                );
            }
        }
        if payment.order.is_remittance() {
            self.keep_recourse(cx, host, (key, &mut payment), cover, kept);
        }
        host.note_return(cx, &payment);
        host.count_row(cx.now.time, &payment);
        Record::PaymentEnded(key).append(cx, Urgency::Now);
        // The operator may have ended it before its closing.
        let receipt = payment.id.filter(|_| is_to_home && is_short);
        self.publish(cx, host, key, (payment, true), sending.waiters);
        tell_taken_twice(cx, key, twice);
        if let Some(id) = receipt {
            host.close_receipt(cx, id);
        }
    }

    /// Puts the payment in the history, and answers those who wait for it.
    fn publish(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        (payment, has_ended): (Box<Payment>, bool),
        waiters: Vec<(Timer, Ticket)>,
    ) {
        let booking = host.parts.accounts.booking(payment.order.account, payment.order.from, -payment.sent);
        let row = Activity::Sent(payment);
        row.book(cx, key, has_ended.then_some(booking));
        let Activity::Sent(payment) = row else { unreachable!("it was just made") };
        let copies = std::iter::repeat_n(payment, waiters.len());
        for ((timer, ticket), payment) in waiters.into_iter().zip(copies) {
            self.waits.cancel(timer, (key, ticket));
            host.parts.gate.reply(cx, ticket, Ok(Reply::Payment(payment)));
        }
    }
}

impl Payments {
    pub fn list(
        &mut self,
        cx: &mut Context<'_>,
        account: Option<Name>,
        after: Option<PendingCursor>,
        limit: usize,
    ) -> Reply {
        let first = account.map(|account| PendingCursor(account, WallTime(0), EntryKey::default()));
        let start = after.max(first).map_or(Bound::Unbounded, Bound::Excluded);
        self.listed.sort(|_| true);
        let mut places = (self.listed.sorted().range((start, Bound::Unbounded)))
            .take_while(|place| account.is_none_or(|account| place.0 == account));
        let page: Vec<_> = places.by_ref().take(limit).collect();
        let next = places.next().and(page.last()).map(|last| **last);
        let report = |place: &PendingCursor| self.sending.get_mut(&place.2).expect("it is listed").report(cx);
        Reply::Pending(page.into_iter().map(report).collect(), next)
    }
}

impl Progress {
    /// Whoever runs a file may be the operator whose decision its row needs.
    fn is_worth_a_wait(&self, purpose: Purpose) -> bool {
        !(self.is_abandoned() || purpose == Purpose::Row && self.is_undecided_at_home())
    }
}

impl Secrets {
    /// The key of the payment's receipt, if this node keeps that.
    pub(in crate::payments) fn own_receipt(&self, order: &Order, key: &EntryKey) -> Option<EntryKey> {
        let to = order.to.address().filter(|to| to.node == self.home)?;
        Some(Id::of_payment(to, &self.preparer.destination(to, key)).bytes)
    }
}

impl Host<'_> {
    /// A payment to its own account and method costs only its fee.
    fn count_row(&mut self, now: Time, Payment { order, sent, fee, .. }: &Payment) {
        let is_circle = order.is_circle(self.parts.id);
        let (cost, rows) = (if is_circle { *fee } else { *sent }, &mut self.parts.accounts.free_rows);
        if cost == Total::ZERO {
            rows.add(now, order.account, Free::Payment);
        } else {
            let is_dust = cost < self.parts.settings.dust_of(order.from.asset()).total();
            rows.forgive(now, order.account, Free::Payment, is_dust);
        }
    }
}

/// A receiver that never answers keeps a payment pending for ever, at no cost to a customer in league with it.
/// So an account holds no more slots than it leaves free.
fn has_slot(own: usize, pending: usize) -> bool {
    own < MAX_PENDING_PER_ACCOUNT.min(MAX_PENDING.saturating_sub(pending))
}

impl Order {
    pub(in crate::payments) fn goes_to(&self, node: NodeId) -> bool {
        self.to.address().is_some_and(|to| to.node == node)
    }

    pub(super) fn is_circle(&self, home: NodeId) -> bool {
        self.to
            .address()
            .is_some_and(|to| (to.node, to.account, to.method) == (home, self.account, self.from))
    }

    pub fn entry_key(&self) -> EntryKey {
        entry_key(KIND, self.account, &self.key)
    }

    /// The timeout may differ: it does not change what is paid. Nor does the mode of an invoice, which
    /// the command of 0873548 gave as `whole`.
    pub(crate) fn check_repeats(&self, first: &Self) -> Result<(), Refusal> {
        let mode = if self.invoice.is_some() { self.mode } else { first.mode };
        let same = *self == Self { timeout_s: self.timeout_s, mode, ..first.clone().or_details_of(self) };
        if same { Ok(()) } else { Err(Refusal::KeyReused(self.key.clone())) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_customers_cannot_take_every_slot() {
        let mut pending = 0;
        for _ in 0..8 {
            pending += (0..).take_while(|own| has_slot(*own, pending + own)).count();
        }
        assert!(has_slot(1_000, pending + 1_000) && pending < MAX_PENDING);
    }
}
