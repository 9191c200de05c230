//! Payments to this node that the lost books may have made, or ended otherwise.
//!
//! Their receipts were lost with them, so nobody can be asked. Each is stopped, and goes on only by the operator's word.
//! Once the operator has said that it was paid, it is made again or stays listed, and never fails.

use std::fmt::Display;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Method, Name, Signed, Total};
use tallow_wire::{NodeId, Time, WallTime};

use crate::accounts::Free;
use crate::business::{FirmQuote, QuoteId};
use crate::frame::Rejection;
use crate::payments::host::Host;
use crate::payments::plan::quotes::LIFETIME as QUOTE_LIFETIME;
use crate::payments::plan::{Plan, Stuck};
use crate::payments::receive::receipts::check_at_hand;
use crate::payments::remit::firm_quotes::FIRM_QUOTE_GONE;
use crate::payments::remit::seals::QUOTE_EXPIRED;
use crate::payments::send::orders::CHARGE_WAIT;
use crate::payments::send::sending::Sending;
use crate::payments::{Payments, Progress, TryKey};
use crate::restore::RestoreState;
use crate::store::{Memo, Needs, Repeat, entry_key};
use crate::switch::Outcome;
use crate::types::cause::{INHERITED, Stock};
use crate::types::failure::Failure;
use crate::types::history::{OWN_ACCOUNT, Payment, Receipt};
use crate::types::order::{Minimum, Order};
use crate::types::request::{Paid, PendingCursor, Refusal, Ruling, Ticket};

impl Payments {
    /// For a firm quote that has just been given. Its id does not say when.
    pub(in crate::payments) fn note_if_new_quote(
        &self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        quote: &FirmQuote,
    ) {
        let (now, rows) = (cx.now, &mut host.parts.accounts.free_rows);
        if quote.to.node == self.secrets.home
            && self.restore.expects_repeats(now.wall)
            && self.restore.is_after_finish(now.wall)
            && rows.admit(now.time, quote.account, Free::Payment).is_ok()
        {
            rows.add(now.time, quote.account, Free::Payment);
            Memo::new(new_quote_row(cx, quote.account, &quote.id)).write(cx, &true);
        }
    }

    /// For a new order whose quote is gone. No lost payment can have named one that was given after the finish.
    pub(in crate::payments) fn check_quote_may_be_lost(
        &self,
        cx: &mut Context<'_>,
        order: &Order,
    ) -> Result<(), Refusal> {
        let is_at_home = order.goes_to(self.secrets.home);
        let Some(quote) = order.quote.as_deref().filter(|_| is_at_home) else { return Ok(()) };
        let (is_new, refusal) = if quote.is_firm {
            let row = new_quote_row(cx, order.account, quote);
            (Needs::default().row(cx, row) && Memo::<bool>::new(row).find(cx).is_some(), FIRM_QUOTE_GONE)
        } else {
            let given_at = WallTime(quote.expires_at.0.saturating_sub(QUOTE_LIFETIME.as_millis() as u64));
            (self.restore.is_after_finish(given_at), QUOTE_EXPIRED)
        };
        if is_new { Err(refusal) } else { Ok(()) }
    }

    /// Its owner has asked for a pending payment again, and may have cancelled it after that.
    pub(in crate::payments) fn note_repeat(&mut self, cx: &mut Context<'_>, key: EntryKey) {
        if let Some(sending) = self.sending.get_mut(&key).filter(|it| it.awaits_repeat(&self.restore)) {
            self.undecided.insert(sending.leave_to_operator(cx));
        }
    }

    /// A cancellation may repeat one that came in time, or be new and too late. Only the operator knows, so it merely stops
    /// a payment that is being tried.
    pub(in crate::payments) fn check_cancel_at_home(
        &mut self,
        cx: &mut Context<'_>,
        key: EntryKey,
    ) -> Result<(), Refusal> {
        let Some(sending) = self.sending.get_mut(&key) else { return Ok(()) };
        let progress = &sending.progress;
        if progress.waits_as(Repeat::Tried) && sending.can_wait() {
            sending.progress.payment.failure = Some(Failure::cancelled());
            sending.give_up(cx.now.time);
            sending.record(cx);
            self.wake(cx.now.time, key);
        } else if !(progress.is_undecided_at_home()
            || progress.is_made_again()
            || sending.awaits_repeat(&self.restore))
        {
            return Ok(());
        }
        // Repeats come in their order, so no lost try follows this. After the finish, one may have yet to be booked.
        if self.restore.is_restoring() {
            let order = &self.sending[&key].progress.payment.order;
            TryKey::of(&order.key).stop_row(cx, order.account);
        }
        Err(Refusal::Busy(
            "it may have been paid before the restore: ask again once the operator has decided it",
        ))
    }

    /// What its receipt has taken, if it goes to this node and a restore may have lost some of that. A peer can still have
    /// the lost books' answers, which say more.
    pub(in crate::payments) fn taken_at_home(
        &self,
        cx: &mut Context<'_>,
        progress: &Progress,
    ) -> Option<Total> {
        let payment = &progress.payment;
        if !self.restore.was_restored() || payment.order.account.as_str() == OWN_ACCOUNT {
            return None;
        }
        if let Some(outside) = &progress.outside {
            return outside.has_nothing_new_at(cx, self.secrets.home).then_some(payment.sent);
        }
        let to = payment.order.to.address().filter(|to| to.node == self.secrets.home)?;
        let (id, mut needs) = (payment.id?, Needs::default());
        needs.row(cx, id.bytes);
        check_at_hand(&needs).ok().map(|()| Receipt::with_id(cx, to, id).taken)
    }

    /// A Fulfill whose receipt was lost has paid nobody in these books. The account gets back what the switch has charged,
    /// so the payment is as it would be if the peer had forgotten the bundle.
    pub(in crate::payments) fn void_if_receipt_is_lost(
        &self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        progress: &Progress,
        value: Amount,
        outcome: Outcome,
    ) -> Outcome {
        let is_paid = outcome.rejection().is_none() && value > Amount::ZERO;
        if !is_paid || self.taken_at_home(cx, progress).is_none_or(|it| it >= progress.payment.sent + value) {
            return outcome;
        }
        let Order { account, from, .. } = progress.payment.order;
        host.take_over_charge(cx, (account, from), value.total());
        Outcome::Rejected(INHERITED.into())
    }

    /// The same for a late Fulfill, which has not been charged yet.
    pub(in crate::payments) fn forgive_if_receipt_is_lost(
        &self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        let (arrived, sent) = (sending.unsettled.arrived, sending.progress.payment.sent);
        if arrived > Total::ZERO
            && let Some(taken) = self.taken_at_home(cx, &sending.progress)
        {
            let lost = arrived.saturating_sub(taken.saturating_sub(sent));
            host.switch.claims.cover(cx, host.parts.accounts, sending.key, lost);
            sending.hold(host);
        }
    }

    /// One that had been paid is made again, and `ticket` hears how that went. Any other fails, as it would have at
    /// another node.
    pub(super) fn decide_at_home(
        &mut self,
        cx: &mut Context<'_>,
        (key, ticket): (EntryKey, Ticket),
        ruling: Ruling,
    ) -> Result<(), Refusal> {
        let sending = self.sending.get_mut(&key).expect("it is undecided");
        match ruling {
            Ruling::Send => sending.progress.repeat = Repeat::Maybe,
            Ruling::Charge(paid) => {
                let swap = sending.progress.lost_swap(paid)?;
                if swap.is_some() && sending.is_flying() {
                    return Err(sending
                        .progress
                        .refusal("has a bundle in flight: charge it once that has ended"));
                }
                sending.lost_swap = swap;
                sending.make_again(cx);
                sending.charged_by = Some(ticket);
                self.charged_receipts.extend(self.secrets.own_receipt(&sending.progress.payment.order, &key));
                sending.waiters.push((self.waits.set(cx.now.time + CHARGE_WAIT, (key, ticket)), ticket));
            }
        }
        sending.record(cx);
        self.undecided.remove(&sending.cursor());
        self.wake(cx.now.time, key);
        Ok(())
    }

    /// Comes before each step. What the lost books may have paid does not fail by today's prices, ceilings or accounts: it
    /// goes on the operator's list, before anything closes its receipt. Returns whether it did.
    pub(in crate::payments) fn list_instead_of_failing(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> bool {
        let (now, progress) = (cx.now.time, &sending.progress);
        let is_refused = sending.needs_no_route() && sending.setbacks > 0;
        if !((progress.is_made_again() || progress.waits_as(Repeat::Tried))
            && (is_refused || sending.is_closing(now))
            && sending.can_wait())
        {
            return false;
        }
        sending.give_up(now);
        sending.lost_swap = None;
        self.undecided.insert(sending.leave_to_operator(cx));
        let charged_by = sending.charged_by.take();
        if let Some(place) = sending.waiters.iter().position(|(_, ticket)| Some(*ticket) == charged_by) {
            let (timer, ticket) = sending.waiters.remove(place);
            self.waits.cancel(timer, (sending.key, ticket));
            let cause =
                sending.progress.payment.failure.as_ref().map_or("its time ran out", |it| &it.message);
            let refusal = sending.progress.refusal(format_args!("could not be made again: {cause}"));
            host.parts.gate.reply(cx, ticket, Err(refusal));
        }
        true
    }
}

/// It says nothing to the next restore, which may lose the quote's payment.
fn new_quote_row(cx: &Context<'_>, account: Name, quote: &QuoteId) -> EntryKey {
    entry_key("new quote", account, &format!("{} {quote}", cx.journal.restored_in()))
}

impl Host<'_> {
    /// The payee has taken a [`LostSwap`]'s bundle, which the switch has charged to the payer in the payee's method. The
    /// operator bore the first swap's cost and has its proceeds, so both sides go against its equity.
    pub(in crate::payments) fn exchange_lost_swap(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        (from, cost): (Method, Total),
        (to, proceeds): (Method, Total),
    ) {
        self.parts.accounts.charge(cx, account, from, cost);
        self.parts.books.recover(cx, from, cost);
        // Both sides move the position here, so the cost must not move it again as a change of what is unexplained.
        self.parts.books.note_found((from, -cost));
        self.take_over_charge(cx, (account, to), proceeds);
        self.parts.prices.note_lost_swaps(from, Signed::from(cost).0);
        self.parts.prices.note_lost_swaps(to, (-proceeds).0);
    }

    /// What the switch has just charged for a payment's bundle.
    fn take_over_charge(&mut self, cx: &mut Context<'_>, (account, method): (Name, Method), amount: Total) {
        self.underwrite(cx, (account, method), -amount);
        self.parts.accounts.under_way_mut(account, method).unbooked -= amount;
    }
}

/// What the lost books' swap cost, less its fee, and what it brought.
#[derive(Clone, Copy, Debug)]
pub(in crate::payments) struct LostSwap {
    cost: Total,
    delivered: Total,
}

impl LostSwap {
    /// One bundle, with all that these books lack of it.
    pub fn plan(self, payment: &Payment) -> Result<Plan, Stuck> {
        let rest = |all: Total, known| {
            let rest = all.saturating_sub(known);
            (Total(1)..=Amount::MAX.total()).contains(&rest).then(|| rest.saturating_amount())
        };
        let cause = "its figures are no more than the books have of it, or too large for one bundle";
        let (value, delivered) = (rest(self.cost, payment.sent).zip(rest(self.delivered, payment.delivered)))
            .ok_or_else(|| Stuck::ForGood(Rejection::new(Code::F00_BAD_REQUEST, cause)))?;
        let (path, amounts, lean) = Default::default();
        Ok(Plan { path, value, parts: 1, amounts, delivered, credible: delivered, lean })
    }
}

impl Sending {
    /// For one that came with the restore.
    pub(super) fn await_repeat(&mut self) {
        if self.can_wait() {
            self.progress.repeat = Repeat::Awaited;
        }
    }

    /// Pieces that have arrived go back by themselves.
    fn can_wait(&self) -> bool {
        let has_pieces = self.progress.is_gathered() && self.is_part_paid();
        !has_pieces && !self.is_closed() && self.progress.payment.order.account.as_str() != OWN_ACCOUNT
    }

    fn make_again(&mut self, cx: &Context<'_>) {
        let progress = &mut self.progress;
        (progress.repeat, progress.is_stopped) = (Repeat::Resumed, false);
        // Today's price has set that.
        if let (Some(swap), Minimum::Slippage(_)) = (self.lost_swap, progress.payment.order.minimum) {
            progress.payment.minimum = progress.payment.minimum.map(|it| it.min(swap.delivered));
        }
        (self.taken_at, self.taken_on) = (cx.now.time, cx.now.wall);
        (self.setbacks, self.final_rejects) = (0, 0);
        self.start_afresh();
        self.restart_clock(cx);
    }

    /// For one that is made again: whether only this node's receiver can refuse it.
    pub(in crate::payments) fn needs_no_route(&self) -> bool {
        let progress = &self.progress;
        progress.is_made_again()
            && progress.outside.is_none()
            && (self.lost_swap.is_some() || !progress.is_swap())
    }

    /// At a start. No record has the figures of a charge, so a swap that has yet to leave is listed again.
    pub(in crate::payments) fn forget_charge(&mut self, now: Time) {
        if self.progress.is_made_again() && self.progress.is_swap() && !self.is_flying() && self.can_wait() {
            self.give_up(now);
        }
    }

    /// Why its account may send no more of it. A charge is for what has left already.
    pub(in crate::payments) fn obstacle(&self, host: &Host<'_>) -> Option<Stock> {
        let account = self.progress.payment.order.account;
        host.parts.obstacle_to_paying(account).filter(|_| self.progress.repeat != Repeat::Resumed)
    }

    /// One that nobody repeats fails at the finish.
    pub(in crate::payments) fn awaits_repeat(&self, restore: &RestoreState) -> bool {
        self.progress.waits_as(Repeat::Awaited) && restore.is_restoring()
    }

    pub(in crate::payments) fn leave_to_operator(&mut self, cx: &mut Context<'_>) -> PendingCursor {
        self.progress.repeat = Repeat::Undecided;
        self.record(cx);
        self.cursor()
    }
}

impl Progress {
    /// Whether it is an outside payment that this node's own receiver takes.
    pub(super) fn is_to_own_pointer(&self, home: NodeId) -> bool {
        self.outside.as_ref().and_then(|it| it.tallow_receiver()).is_some_and(|to| to.node == home)
    }

    fn is_swap(&self) -> bool {
        self.outside.is_none() && self.payment.order.from != self.exit().1
    }

    /// `None` if the line has no figures. They never follow from the order: its customer chose those, and no seal shows that
    /// a lost firm quote was given.
    pub(in crate::payments) fn lost_swap(&self, paid: Paid) -> Result<Option<LostSwap>, Refusal> {
        if paid == Paid::default() {
            return Ok(None);
        }
        if !self.is_swap() {
            return Err(self.refusal("goes to this node, so its line takes no figures"));
        }
        let order = &self.payment.order;
        let cost_of = |sent: Total| {
            if order.exact().is_none() || order.firm_quote().is_some() {
                return (sent == order.amount).then(|| self.net_amount());
            }
            let fee =
                self.charge.as_ref().map_or(Ok(Total::ZERO), |charge| charge.0.fee_within(sent)).ok()?;
            (sent <= order.amount).then(|| (sent - fee).min(self.net_amount()))
        };
        let delivered = paid.delivered.filter(|it| order.exact().is_none_or(|exact| exact == *it));
        let cause =
            "is a swap at this node: give `sent=` and `delivered=` of a complete answer to this order";
        let (cost, delivered) =
            paid.sent.and_then(cost_of).zip(delivered).ok_or_else(|| self.refusal(cause))?;
        Ok(Some(LostSwap { cost, delivered }))
    }

    pub(in crate::payments) fn refusal(&self, cause: impl Display) -> Refusal {
        let Order { account, key, .. } = &self.payment.order;
        Refusal::Invalid(format!("payment {key:?} of account {account} {cause}"))
    }

    /// By the operator's charge.
    pub(in crate::payments) fn is_made_again(&self) -> bool {
        self.waits_as(Repeat::Resumed)
    }

    pub(in crate::payments) fn is_undecided_at_home(&self) -> bool {
        self.waits_as(Repeat::Undecided)
    }

    fn waits_as(&self, repeat: Repeat) -> bool {
        self.repeat == repeat
            && !(self.payment.cancelled || self.is_abandoned() || self.remaining() == Total::ZERO)
    }
}
