//! Payments that the books which a restore has lost may have gone on with.

use tallow_ilp::Code;
use tallow_journal::Context;

use super::Payments;
use super::host::Host;
use super::sending::Sending;
use crate::business::QuoteId;
use crate::frame::Rejection;
use crate::history::Failure;
use crate::order::Order;
use crate::store::Stage;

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

    /// For a new payment. The backup has those that left Tallow, unless its store was down. So such a one is new, unless
    /// the operator says otherwise while it waits.
    pub(super) fn allow_for_repeat(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        if sending.progress.outside.is_none() {
            self.allow_for_lost_books(cx, host, sending);
        } else if cx.journal.is_restoring() {
            let cause =
                "the node has been restored: payments outside Tallow wait for `tallow restore --finish`";
            let code = Code::T04_INSUFFICIENT_LIQUIDITY.to_string();
            sending.progress.payment.failure = Some(Failure { code, message: cause.into() });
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
    /// See [`Journal::is_backed_up`](tallow_journal::Journal::is_backed_up).
    pub(super) fn awaits_backup(&mut self, cx: &mut Context<'_>) -> bool {
        if self.progress.outside.is_none() || !cx.journal.has_backup() {
            return false;
        }
        let position = self.ordered_at.unwrap_or_else(|| self.record(cx));
        !cx.journal.is_backed_up(*self.ordered_at.insert(position))
    }

    /// The operator charges it. If it waits for the end of a restore, that says that the lost books paid it.
    pub(super) fn count_as_repeat(&mut self, cx: &Context<'_>) {
        let progress = &self.progress;
        if cx.journal.is_restoring() && progress.outside.is_some() && progress.payment.attempts == 0 {
            self.progress.reached = progress.principal();
            self.progress.outside.iter_mut().for_each(|outside| outside.stage = Stage::Forgotten);
            self.progress.payment.failure = None;
        }
    }

    pub(super) fn ask_only(&mut self, cx: &Context<'_>) {
        let cause = "the quote has expired, or a restore has lost it: ask for a new one";
        self.set_back_unlogged(cx.now.time, None, &Rejection::new(Code::F00_BAD_REQUEST, cause));
        self.give_up(cx.now.time);
    }
}
