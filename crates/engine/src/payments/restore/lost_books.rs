//! Payments that the books which a restore has lost may have gone on with.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::backup::POLL;
use tallow_journal::{BackedUp, Context, EntryKey};
use tallow_money::{Round, Total};

use crate::business::{FirmQuote, QuoteId};
use crate::frame::Rejection;
use crate::payments::envelope::{Earlier, Tally};
use crate::payments::host::Host;
use crate::payments::send::corridor::MAX_PAUSE;
use crate::payments::send::sending::Sending;
use crate::payments::{Exits, Payments, Progress};
use crate::store::{Gathering, Repeat};
use crate::types::failure::{AWAITS_HUB, AWAITS_STORE, Failure, INHERITED};
use crate::types::history::OWN_ACCOUNT;
use crate::types::likeness::Sums;
use crate::types::order::{Minimum, Mode, Order, Purpose};
use crate::types::request::Refusal;

/// While the store is down, an account with this many pending payments gets no more that would wait for it.
const MAX_AWAITING_STORE: usize = 1_024;

impl Payments {
    /// Whether the order may repeat a lost one, whose quote was lost too or has expired since. A new quote would promise
    /// something other than what arrived. So it is taken on, and only asks the receiver.
    pub(in crate::payments) fn may_only_ask(&self, cx: &Context<'_>, order: &Order) -> bool {
        let is_gone = |quote: &QuoteId| {
            if quote.is_firm {
                self.remittances.quote_of(order).is_none()
            } else {
                self.restore.time_of_asking(cx.now.wall) >= quote.expires_at
            }
        };
        self.restore.expects_repeats(cx.now.wall) && order.quote.as_deref().is_some_and(is_gone)
    }

    /// The open firm quote that repeats the lost one which the order names. It has the same key, but another id.
    pub(in crate::payments) fn requote_of(
        &self,
        cx: &Context<'_>,
        order: &Order,
    ) -> Option<(EntryKey, &FirmQuote)> {
        let (key, quotes) =
            (order.firm_quote().filter(|_| self.may_only_ask(cx, order))?, &self.remittances.quotes);
        let is_repeat = |it: &FirmQuote| {
            (it.account, it.from, Some(&it.to)) == (order.account, order.from, order.to.address())
                && order.sums().is_as_much_as(Sums::of(it.amount, Some(it.delivered), Some(&it.id)))
        };
        Some((key, quotes.get(&key).filter(|it| is_repeat(it) && !quotes.is_lent(&key))?))
    }

    /// Outside payments that wait for the store must leave room for those that need none.
    pub(in crate::payments) fn check_room_to_wait(
        &self,
        cx: &mut Context<'_>,
        order: &Order,
    ) -> Result<(), Refusal> {
        if self.pending_of(order.account) >= MAX_AWAITING_STORE
            && cx.journal.backed_up(cx.journal.committed()) == BackedUp::StoreIsDown
        {
            return Err(Refusal::Busy("too many payments wait for the store of the node's backup"));
        }
        Ok(())
    }

    /// For a new payment.
    pub(in crate::payments) fn allow_for_repeat(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        purpose: Purpose,
        is_key_used: bool,
    ) {
        if sending.progress.outside.is_some() && self.may_repeat_outside(cx, &sending.progress.payment.order)
        {
            self.await_decision(cx, sending);
        } else if sending.progress.outside.is_none()
            && (is_key_used || self.restore.expects_repeats(cx.now.wall))
        {
            sending.progress.allow_for_lost_books(host);
            sending.progress.repeats_end = self.restore.repeats_end();
            // Also if it goes to this node, which then holds it for review.
            if purpose == Purpose::Row {
                sending.progress.repeat = Repeat::Maybe;
            }
        }
    }

    /// For a payment that came with a restore. The lost books may have gone on with it, or stopped it and said so. So it
    /// only finds out what has arrived.
    pub(in crate::payments) fn inherit(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        if sending.progress.sends_no_more() {
            return;
        }
        if sending.progress.outside.is_some() && !sending.progress.is_to_own_pointer(host.parts.id) {
            sending.progress.reached = sending.progress.principal();
            return self.report_forgotten(cx, host, sending);
        }
        sending.progress.allow_for_lost_books(host);
        sending.only_ask(cx, INHERITED);
        if sending.progress.exit().0 == host.parts.id {
            sending.await_repeat();
        }
        sending.record(cx);
    }

    pub(in crate::payments) fn inherit_gatherings(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let gatherings = &mut self.remittances.gatherings;
        for (id, gathering) in Vec::from_iter(gatherings.after(None).map(|(id, it)| (id, *it))) {
            gatherings.put(cx, host.parts.accounts, id, Gathering { is_inherited: true, ..gathering });
        }
    }
}

impl Progress {
    /// All that it could send may have arrived already. So it ends short only by the word of its receiver, or of the operator.
    fn allow_for_lost_books(&mut self, host: &Host<'_>) {
        // A receipt at this node was lost together with its payment.
        if self.exit().0 != host.parts.id {
            (self.reached, self.repeat, self.repeats_end) = (self.principal(), Repeat::Maybe, None);
        }
    }

    /// For a tally of which these books have paid nothing. The lost ones had a quote and a fee of their own, so today's
    /// say neither what has arrived nor whether that was all.
    pub(in crate::payments) fn follow_lost_books(&mut self, tally: &Tally) {
        let Tally { taken, delivered, closed, voucher, .. } = *tally;
        if self.payment.sent.max(self.told) > Total::ZERO || taken == Total::ZERO {
            return;
        }
        // Release 7ee4699c does not say so, but it mostly shows.
        let seems_complete = self.mode() == Mode::Whole || self.is_gathered() || taken >= self.principal();
        let is_complete = tally.earlier == Some(Earlier::Completed) || voucher.is_none() && seems_complete;
        let order = &self.payment.order;
        let has_slippage = matches!(order.minimum, Minimum::Slippage(_));
        let (is_firm, is_exact) = (order.firm_quote().is_some(), order.exact().is_some());
        let is_quoted = order.quote.is_some() && !is_exact;
        let follows_price = has_slippage || is_quoted || is_firm;
        if closed && is_complete && (follows_price || Some(delivered) >= self.payment.minimum) {
            self.repeat = Repeat::Completed;
        }
        if self.payment.order.exact().is_none() && taken >= self.principal() {
            let first_fee = self.payment.order.amount.saturating_sub(taken);
            self.payment.fee = if self.repeat == Repeat::Completed { first_fee } else { Total::ZERO };
        }
        let principal = self.principal();
        self.reached = if self.repeat == Repeat::Completed { taken.min(principal) } else { principal };
        self.worst_rate = None;
        // A quote binds whatever may still be sent. And only a mark shows that a firm one was for these sums.
        let is_as_firm = is_firm && self.repeat == Repeat::Completed && tally.mark.is_some();
        let gives_way = has_slippage || is_quoted && closed || is_as_firm;
        if let Some(minimum) = self.payment.minimum.as_mut().filter(|_| gives_way) {
            *minimum = delivered.scale(self.reached, taken, Round::Down).unwrap_or(Total::MAX).min(*minimum);
        }
    }
}

impl Sending {
    /// When to look again, if it may send nothing yet. Nobody would know the repeat of an exit, and what the node sends
    /// back could be paid out by books that have lost that decision.
    pub(in crate::payments) fn awaits_backup(
        &mut self,
        cx: &mut Context<'_>,
        exits: &mut Exits,
    ) -> Option<Duration> {
        let is_return = self.progress.payment.order.account.as_str() == OWN_ACCOUNT;
        let progress = &self.progress;
        // After `backup off`, or from an old copy of the store, only a hub's count shows that something went back.
        let goes_back = progress.recall.is_some() || is_return && progress.payment.order.is_way_back();
        let is_exit = progress.is_exit() || goes_back;
        let is_outside = progress.outside.is_some();
        if !(is_return || is_exit) || self.is_closing(cx.now.time) {
            return None;
        }
        if is_exit
            && self.exit_number.is_none()
            && let Some(number) = exits.next_number(cx)
        {
            // Books that have its number must have its key.
            (self.exit_number, self.ordered_at) = (Some(number), Some(self.record(cx)));
        }
        let at_store = cx.journal.has_backup().then(|| {
            let position = *self.ordered_at.get_or_insert_with(|| cx.journal.flush());
            cx.journal.backed_up(position)
        });
        let (state, cause) = match (at_store, self.exit_number) {
            (Some(state), _) if state != BackedUp::Yes && (is_return || is_outside) => (state, AWAITS_STORE),
            (_, None) => (BackedUp::Yes, AWAITS_STORE),
            (_, Some(number)) => match (exits.tell_hubs(number), at_store) {
                // Payments go on while the hubs are down.
                (BackedUp::StoreIsDown, Some(state)) => (state, AWAITS_STORE),
                (state, _) => (state, AWAITS_HUB),
            },
        };
        let failure = &mut self.progress.payment.failure;
        match state {
            BackedUp::Yes => {
                failure.take_if(|it| it.awaits_store());
                None
            }
            BackedUp::Soon => Some(POLL),
            BackedUp::StoreIsDown => {
                *failure =
                    Some(Failure { code: Code::T00_INTERNAL_ERROR.to_string(), message: cause.into() });
                Some(MAX_PAUSE)
            }
        }
    }

    /// No lanes lead to its receiver, which so cannot be asked. Once no more repeats are expected, it ends as one that was
    /// ordered then would.
    pub(in crate::payments) fn stop_allowing_for_repeat(&mut self, cx: &Context<'_>) {
        let progress = &mut self.progress;
        if progress.payment.attempts == 0 && progress.repeats_end.is_some_and(|at| at <= cx.now.wall) {
            (progress.reached, progress.repeat) = (Total::ZERO, Repeat::No);
        }
    }

    /// Once it has waited for somebody's word.
    pub(super) fn restart_clock(&mut self, cx: &Context<'_>) {
        self.progress.date = cx.now.wall + self.timeout();
        self.give_up_in(cx, self.timeout());
        self.progress.payment.failure = None;
    }

    pub(in crate::payments) fn awaits_dead_store(&self) -> bool {
        self.progress.payment.failure.as_ref().is_some_and(Failure::awaits_store)
    }

    pub(in crate::payments) fn ask_only(&mut self, cx: &Context<'_>) {
        self.only_ask(cx, "the quote has expired, or a restore has lost it: ask for a new one");
    }

    pub(in crate::payments) fn only_ask(&mut self, cx: &Context<'_>, cause: &str) {
        self.set_back_unlogged(cx.now.time, None, &Rejection::new(Code::F00_BAD_REQUEST, cause));
        self.give_up(cx.now.time);
    }
}
