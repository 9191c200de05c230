//! Carries out a restore's [`Permission`], for payments that the lost books may have had too.

mod at_home;
mod charges;
mod undecided;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Round, Total};
use tallow_wire::Time;

pub(in crate::payments) use self::at_home::LostSwap;
use super::sending::Sending;
use crate::admission::MAX_PAUSE;
use crate::business::{FirmQuote, QuoteId};
use crate::payments::envelope::{Earlier, Tally};
use crate::payments::host::Host;
use crate::payments::{Payments, PreparedOrder, Progress};
use crate::restore::{Destination, LostTwin, NewOrder, Permission};
use crate::store::{Gathering, Repeat};
use crate::types::cause::{INHERITED, Stock};
use crate::types::likeness::Sums;
use crate::types::order::{Minimum, Mode, Order, Purpose};

impl Payments {
    /// For a new order.
    pub(super) fn permission_for(
        &self,
        cx: &mut Context<'_>,
        &PreparedOrder { ref order, purpose, is_turned_down, is_rejected, .. }: &PreparedOrder,
        is_key_used: bool,
    ) -> Permission {
        self.restore.permit(cx.now.wall, || NewOrder {
            to: match order.to.address() {
                Some(to) if to.node == self.secrets.home => Destination::Home,
                Some(_) => Destination::Mesh,
                None => Destination::Outside,
            },
            purpose,
            is_key_used,
            is_key_doubted: self.is_key_doubted(cx, order),
            is_turned_down,
            is_rejected,
            is_quote_gone: self.is_quote_gone(cx, order),
            may_be_try: order.may_be_try(purpose),
            is_way_back: order.is_way_back(),
            is_swap: order.to.address().is_some_and(|to| to.method != order.from),
            pays_invoice: order.invoice.is_some(),
        })
    }

    /// For a payment that has just been taken on.
    pub(super) fn follow_permission(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        (permission, purpose): (Permission, Purpose),
    ) {
        if permission == Permission::Send(LostTwin::None) {
            return;
        }
        let is_outside = sending.progress.outside.is_some();
        if !is_outside {
            sending.progress.allow_for_lost_books(host);
            sending.progress.repeats_end = self.restore.repeats_end();
            // Also if it goes to this node, which then holds it for review.
            if purpose == Purpose::Row {
                sending.progress.repeat = Repeat::Maybe;
            }
        }
        match permission {
            Permission::Send(LostTwin::PossibleOnOtherTerms) => sending.progress.repeat = Repeat::Tried,
            Permission::Send(_) => {}
            Permission::OnlyAsk(cause) => sending.only_ask(cx, cause),
            Permission::AwaitOperator(cause) if is_outside => {
                self.await_decision(cx, sending);
                cause.inspect(|cause| sending.only_ask(cx, *cause));
            }
            Permission::AwaitOperator(cause) => {
                cause.inspect(|cause| sending.only_ask(cx, *cause));
                self.undecided.insert(sending.leave_to_operator(cx));
            }
        }
        // Or a restart would find an ordinary payment, and send it.
        if !sending.is_untouched() && (sending.progress.is_stopped || sending.progress.repeat != Repeat::No) {
            sending.record(cx);
        }
    }

    /// For a payment that the journal left unfinished. `is_inherited` says that this start is the first of a restore.
    pub(super) fn resume_permission(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        is_inherited: bool,
    ) {
        if sending.is_undecided() {
            self.undecided.insert(sending.cursor());
        } else if is_inherited {
            self.inherit(cx, host, sending);
        } else {
            sending.forget_charge(cx.now.time);
        }
    }

    /// If it neither goes on nor fails without the operator's word or finish: when to look again, if ever.
    pub(super) fn awaits_operator(&self, cx: &Context<'_>, sending: &Sending) -> Option<Option<Time>> {
        if sending.is_undecided() {
            return Some(None);
        }
        let awaits_finish = sending.progress.outside.is_some() && cx.journal.is_restoring()
            || sending.awaits_repeat(&self.restore);
        awaits_finish.then_some(Some(cx.now.time + MAX_PAUSE))
    }

    /// Whether the order may repeat a lost one, whose quote was lost too or has expired since.
    pub(in crate::payments) fn may_only_ask(&self, cx: &Context<'_>, order: &Order) -> bool {
        self.restore.expects_repeats(cx.now.wall) && self.is_quote_gone(cx, order)
    }

    fn is_quote_gone(&self, cx: &Context<'_>, order: &Order) -> bool {
        order.quote.as_deref().is_some_and(|quote: &QuoteId| match quote.is_firm {
            true => self.remittances.quote_of(order).is_none(),
            false => self.restore.time_of_asking(cx.now.wall) >= quote.expires_at,
        })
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

    /// For a payment that came with a restore. The lost books may have gone on with it, or stopped it and said so. So it
    /// only finds out what has arrived.
    fn inherit(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, sending: &mut Sending) {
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

    fn only_ask(&mut self, cx: &Context<'_>, cause: Stock) {
        self.set_back_unlogged(cx.now.time, None, &cause.into());
        self.give_up(cx.now.time);
    }
}
