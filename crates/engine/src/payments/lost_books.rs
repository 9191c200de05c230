//! Payments that the books which a restore has lost may have gone on with.

use tallow_ilp::Code;
use tallow_journal::{BackedUp, Context};

use super::Payments;
use super::host::Host;
use super::sending::Sending;
use crate::business::QuoteId;
use crate::frame::Rejection;
use crate::order::Order;

impl Payments {
    /// Whether the order may repeat a lost one, whose quote was lost too or has expired since. A new quote would promise
    /// something other than what arrived. So it is taken on, and only asks the receiver.
    pub(super) fn may_only_ask(&self, cx: &Context<'_>, order: &Order) -> bool {
        let is_gone = |quote: &QuoteId| {
            if quote.is_firm {
                self.remittances.quote_of(order).is_none()
            } else {
                cx.now.wall >= quote.expires_at
            }
        };
        cx.journal.is_restoring() && order.quote.as_deref().is_some_and(is_gone)
    }

    /// For a new payment.
    pub(super) fn allow_for_repeat(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        if sending.progress.outside.is_none() {
            self.allow_for_lost_books(cx, host, sending);
        } else if cx.journal.is_restoring() {
            self.await_decision(cx, sending);
        }
    }

    /// Until the restore is finished, all that a payment could send may have arrived already: a new one may be a repeat.
    /// So it ends short only by the word of its receiver, or of the operator.
    pub(super) fn allow_for_lost_books(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        if sending.is_undecided() {
            self.undecided.insert(sending.cursor());
            return;
        }
        let progress = &mut sending.progress;
        if !cx.journal.is_restoring() || progress.sends_no_more() {
            return;
        }
        // A receipt at this node was lost together with its payment.
        if progress.outside.is_none() && progress.exit().0 == host.parts.id {
            return;
        }
        progress.reached = progress.principal();
        if progress.outside.is_some() {
            self.report_forgotten(cx, host, sending);
        } else if !sending.is_untouched() {
            sending.record(cx);
        }
    }
}

impl Sending {
    /// See [`Journal::backed_up`](tallow_journal::Journal::backed_up). A store that is down stops no payment.
    pub(super) fn awaits_backup(&mut self, cx: &mut Context<'_>) -> bool {
        if self.progress.outside.is_none() || !cx.journal.has_backup() {
            return false;
        }
        let position = self.ordered_at.unwrap_or_else(|| self.record(cx));
        cx.journal.backed_up(*self.ordered_at.insert(position)) == BackedUp::Soon
    }

    pub(super) fn ask_only(&mut self, cx: &Context<'_>) {
        let cause = "the quote has expired, or a restore has lost it: ask for a new one";
        self.set_back_unlogged(cx.now.time, None, &Rejection::new(Code::F00_BAD_REQUEST, cause));
        self.give_up(cx.now.time);
    }
}
