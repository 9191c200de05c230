//! Payments that the books which a restore has lost may have gone on with.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::backup::POLL;
use tallow_journal::{BackedUp, Context};

use super::Payments;
use super::corridor::MAX_PAUSE;
use super::host::Host;
use super::sending::Sending;
use crate::business::QuoteId;
use crate::failure::{AWAITS_STORE, Failure};
use crate::frame::Rejection;
use crate::history::OWN_ACCOUNT;
use crate::order::Order;
use crate::request::Refusal;

/// While the store is down, an account with this many pending payments gets no more that would wait for it.
const MAX_AWAITING_STORE: usize = 1_024;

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

    /// Outside payments that wait for the store must leave room for those that need none.
    pub(super) fn check_room_to_wait(&self, cx: &mut Context<'_>, order: &Order) -> Result<(), Refusal> {
        if self.pending_of(order.account) >= MAX_AWAITING_STORE
            && cx.journal.backed_up(cx.journal.committed()) == BackedUp::StoreIsDown
        {
            return Err(Refusal::Busy("too many payments wait for the store of the node's backup"));
        }
        Ok(())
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
    /// When to look again, if it may send nothing yet. An outside receiver would not know a repeat, and what the node
    /// sends back could be paid out by books that have lost that decision.
    pub(super) fn awaits_backup(&mut self, cx: &mut Context<'_>) -> Option<Duration> {
        let is_return = self.progress.payment.order.account.as_str() == OWN_ACCOUNT;
        if !(is_return || self.progress.outside.is_some())
            || !cx.journal.has_backup()
            || self.is_closing(cx.now.time)
        {
            return None;
        }
        let position =
            self.ordered_at.unwrap_or_else(|| if is_return { cx.journal.flush() } else { self.record(cx) });
        let state = cx.journal.backed_up(*self.ordered_at.insert(position));
        let failure = &mut self.progress.payment.failure;
        match state {
            BackedUp::Yes => {
                failure.take_if(|it| it.message == AWAITS_STORE);
                None
            }
            BackedUp::Soon => Some(POLL),
            BackedUp::StoreIsDown => {
                *failure = Some(Failure {
                    code: Code::T00_INTERNAL_ERROR.to_string(),
                    message: AWAITS_STORE.into(),
                });
                Some(MAX_PAUSE)
            }
        }
    }

    pub(super) fn awaits_dead_store(&self) -> bool {
        self.progress.payment.failure.as_ref().is_some_and(|it| it.message == AWAITS_STORE)
    }

    pub(super) fn ask_only(&mut self, cx: &Context<'_>) {
        let cause = "the quote has expired, or a restore has lost it: ask for a new one";
        self.set_back_unlogged(cx.now.time, None, &Rejection::new(Code::F00_BAD_REQUEST, cause));
        self.give_up(cx.now.time);
    }
}
