//! Sends a remittance back to the node that it came from, without being asked twice.
//!
//! Each try first asks that node for its minimum, and is then a payment from this node's own account. It spends only
//! what is left of the remittance, and lasts until the next hop has answered for all its flights.

use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Method, Total};
use tallow_wire::{Time, WallTime};

use super::table::{Entry, Share, Table};
use crate::accounts::Cause;
use crate::business::{Id, Invoice, Review, ReviewState};
use crate::payments::host::Host;
use crate::payments::notes::{Answer, Asker, Note};
use crate::payments::send::sending::Sending;
use crate::payments::{Payments, Progress};
use crate::store::{Memo, Needs, Party, Record, Return, Side, entry_key};
use crate::types::history::{Activity, PaymentState, Receipt, own_account};
use crate::types::order::{Minimum, Mode, Order};
use crate::types::origin::{Recall, SoFar, Voucher};

/// After so long a return becomes a review. Time in which the node did not run does not count.
const PATIENCE: Duration = Duration::from_secs(3_600);
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(15)];

impl Entry for Return {
    fn record(key: EntryKey, entry: Option<Self>) -> Record<'static> {
        Record::Return(key, entry)
    }

    fn share(&self) -> Share {
        Share { holder: self.source, apart: self.left, ..Share::of(own_account(), self.method) }
    }

    fn due(&self) -> Option<WallTime> {
        Some(WallTime(0))
    }
}

impl Table<Return> {
    pub(in crate::payments) fn give_up_at(&self, id: &EntryKey) -> Time {
        self.since(id) + PATIENCE
    }

    pub(in crate::payments) fn pause(&mut self, now: Time, id: EntryKey) {
        self.put_off(id, now + (now.since(self.since(&id)) / 4).clamp(PAUSES[0], PAUSES[1]));
    }
}

impl Payments {
    /// Begins the return of a review that is held. Returns false, and changes nothing, unless it is a remittance's.
    pub(crate) fn return_to_origin(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        review: &Review,
    ) -> bool {
        let Review { id, account, method, amount, .. } = *review;
        let Some(Activity::Received(mut receipt)) = Activity::find(cx, &id.bytes) else { return false };
        let Some(&origin) = receipt.origin.as_deref() else { return false };
        if !receipt.closed {
            receipt.close();
            Activity::Received(receipt).archive(cx, id.bytes);
        }
        let review = Review {
            state: ReviewState::Returning,
            is_arriving: false,
            goes_to_origin: true,
            decided_at: Some(cx.now.wall),
            ..review.clone()
        };
        host.begin_return(cx, &review);
        let back = Return {
            source: Party::Account(account, method),
            origin,
            method,
            left: amount,
            tries: 0,
            is_inherited: false,
        };
        self.remittances.returns.put(cx, host.parts.accounts, id.bytes, back);
        true
    }

    pub(super) fn ask_minimum(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, id: EntryKey) {
        let back @ Return { origin, method, .. } = *self.remittances.returns.get(&id).expect("it is due");
        if Needs::awaits_receipt(cx, id) | awaits_voucher(cx, id) {
            return self.remittances.returns.pause(cx.now.time, id);
        }
        if self.may_give_up(cx, host, &id) {
            return self.give_up_return(cx, host, id, back);
        }
        // Its status goes first, or a restore could find money gone that no sender knows to be returned.
        let is_news = host.parts.accounts.reviews.news.iter().any(|(of, _)| of.bytes == id);
        if self.status_outbox.hurry(cx.now.time, id) || is_news {
            return self.remittances.returns.pause(cx.now.time, id);
        }
        let recall = Recall { id: Id { bytes: id }, ticket: origin.ticket };
        let so_far = SoFar { taken: receipt(cx, recall.id).taken, voucher: kept_voucher(id).find(cx) };
        let note = Note::Minimum { recall, so_far: Some(so_far) };
        if back.is_inherited
            || !self.may_return(host)
            || !self.send_note(cx, host, method, &origin.address(), note, Asker::Return(id))
        {
            self.remittances.returns.pause(cx.now.time, id);
        }
    }

    pub(in crate::payments) fn try_return(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        id: EntryKey,
        answer: Option<Answer>,
    ) {
        // While the note was away, a reminder may have made it a review, and the operator a return again.
        let back = self.remittances.returns.get(&id).filter(|_| !self.remittances.tries.contains_key(&id));
        let Some(&Return { origin, method, left, tries, .. }) = back else { return };
        let (Some(Answer::Minimum(least)), Ok(())) = (answer, self.check_capacity(host, own_account()))
        else {
            return self.remittances.returns.pause(cx.now.time, id);
        };
        let (id, minimum) = (Id { bytes: id }, Minimum::Amount(least));
        let order =
            |number| Order::new(own_account(), format!("back:{id}:{number}"), method, origin.address(), left);
        // A return that has been a review counts from one again.
        let mut needs = Needs::default();
        let mut is_used = |key| needs.row(cx, key) && cx.journal.find(&key).is_some();
        let order = (tries + 1..).map(order).find(|order| !is_used(order.entry_key()));
        if needs.is_in_store()
            || awaits_voucher(cx, id.bytes)
            || self.restore.was_restored() && Needs::awaits_receipt(cx, id.bytes)
        {
            return self.remittances.returns.pause(cx.now.time, id.bytes);
        }
        let order = Order { minimum, mode: Mode::Auto, ..order.expect("keys do not run out") };
        let (key, recall) = (order.entry_key(), Some(Box::new(Recall { id, ticket: origin.ticket })));
        let voucher = kept_voucher(id.bytes).find(cx).map(Box::new);
        let may_repeat =
            self.restore.was_restored() && self.restore.may_have_had(cx.now.wall, receipt(cx, id).at);
        let repeats_end = self.restore.repeats_end().filter(|_| may_repeat);
        let progress = Progress { recall, voucher, repeats_end, ..Progress::new(order, None, cx.now.wall) };
        let mut sending = Box::new(Sending::new(progress));
        self.take_on(cx, host, key, &mut sending);
        self.advance(cx, host, sending);
    }

    /// A sender that never closes a try would otherwise keep its place for ever. But an overdue flight may yet be
    /// rejected, and its money must then still belong to the return.
    pub(super) fn abandon_try(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        id: EntryKey,
        key: EntryKey,
    ) {
        let sending = &self.sending[&key];
        let has_money_out = sending.progress.attempts.iter().any(|attempt| attempt.value > Amount::ZERO)
            || host.switch.claims.of(&key).overdue > Total::ZERO;
        if has_money_out
            || !sending.is_closing(cx.now.time)
            || !self.may_give_up(cx, host, &id)
            || Needs::awaits_receipt(cx, id)
        {
            return self.remittances.returns.pause(cx.now.time, id);
        }
        let sending = self.sending.remove(&key).expect("just found");
        self.end(cx, host, key, sending, PaymentState::Abandoned);
    }

    /// Books that are not the latest may have a return that was made, or a gathering that was credited.
    fn may_return(&self, host: &Host<'_>) -> bool {
        !(self.may_have_old_books() || host.parts.is_draining)
    }

    fn may_give_up(&self, cx: &Context<'_>, host: &Host<'_>, id: &EntryKey) -> bool {
        let returns = &self.remittances.returns;
        let has_room = |back: &Return| host.parts.accounts.reviews.has_room(own_account(), back.method);
        let is_due = |back: &Return| back.is_inherited || cx.now.time >= returns.give_up_at(id);
        self.may_return(host) && returns.get(id).is_some_and(|back| is_due(back) && has_room(back))
    }

    /// A try has ended, and may have cost this much.
    pub(in crate::payments) fn end_try_of_return(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        id: Id,
        (state, spent): (PaymentState, Total),
        voucher: Option<&Voucher>,
    ) {
        let before = *self.remittances.returns.get(&id.bytes).expect("it outlives its tries");
        let back = Return { left: before.left.saturating_sub(spent), tries: before.tries + 1, ..before };
        if let Some(voucher) = voucher.filter(|_| spent > Total::ZERO && back.left > Total::ZERO) {
            kept_voucher(id.bytes).write(cx, voucher);
        }
        if back.left == Total::ZERO {
            self.remittances.returns.remove(cx, host.parts.accounts, id.bytes);
            host.end_reviews(cx, id);
        } else if state == PaymentState::Abandoned {
            // What the operator has written off may have arrived, so only the operator sends it again.
            self.give_up_return(cx, host, id.bytes, back);
        } else {
            self.remittances.returns.put(cx, host.parts.accounts, id.bytes, back);
            self.remittances.returns.pause(cx.now.time, id.bytes);
        }
    }

    /// The review is the node's own, so the payee neither sees a part nor can take what it has turned down. Dust is
    /// not worth the operator's time, and would let anyone fill the list for nothing.
    fn give_up_return(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, key: EntryKey, back: Return) {
        self.remittances.returns.remove(cx, host.parts.accounts, key);
        let (id, own, Return { method, left, .. }) = (Id { bytes: key }, own_account(), back);
        if left < host.parts.settings.dust_of(method.asset()).total() {
            host.underwrite(cx, (own, method), left.into());
            return host.end_reviews(cx, id);
        }
        let mut review = own_review(cx, id, method, left);
        if back.is_inherited {
            review.memo = "a restore may have lost the rest of this: return it, unless you have credited it or paid it out".into();
        }
        host.parts.accounts.hold_for_review(cx, &review, left);
    }
}

impl Host<'_> {
    /// The money moves to the node's own account, so that neither a freeze nor a fee touches it.
    pub(crate) fn begin_return(&mut self, cx: &mut Context<'_>, review: &Review) {
        let (from, to) = (Side::Held(review.account), Side::Customer(own_account()));
        self.parts.accounts.post(cx, from, to, (review.method, review.amount), Cause::Review(review));
        Invoice::end_review(cx, review);
    }

    /// Nothing is left of the remittance with this id.
    pub(super) fn end_reviews(&mut self, cx: &mut Context<'_>, id: Id) {
        for account in [receipt(cx, id).account, own_account()] {
            if let Ok(review @ Review { state: ReviewState::Returning, .. }) = Review::find(cx, account, id) {
                self.parts.accounts.reviews.amend(cx, &Review { state: ReviewState::Returned, ..review });
            }
        }
    }
}

pub(super) fn own_review(cx: &mut Context<'_>, id: Id, method: Method, amount: Total) -> Review {
    let Receipt { memo, payer, return_address, intended, short, .. } = receipt(cx, id);
    // Its time is part of its place in the list, so with a new one it would be there twice.
    let at = Review::find(cx, own_account(), id).map_or(cx.now.wall, |earlier| earlier.at);
    let blank = Review::new(id, own_account(), method, amount, at);
    Review { memo, payer, return_address, intended, short, ..blank }
}

fn voucher_key(id: EntryKey) -> EntryKey {
    entry_key("return voucher", own_account(), &Id { bytes: id }.to_string())
}

/// It is in the history, since a return becomes a review while its sender's site is being restored.
fn kept_voucher(id: EntryKey) -> Memo<Voucher> {
    Memo::new(voucher_key(id))
}

fn awaits_voucher(cx: &mut Context<'_>, id: EntryKey) -> bool {
    let mut needs = Needs::default();
    needs.row(cx, voucher_key(id));
    needs.is_in_store()
}

fn receipt(cx: &mut Context<'_>, id: Id) -> Receipt {
    let Some(Activity::Received(receipt)) = Activity::find(cx, &id.bytes) else {
        unreachable!("only what has a receipt is returned");
    };
    receipt
}
