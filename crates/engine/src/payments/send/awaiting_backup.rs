//! Payments that send nothing until somebody off the site knows of them.

use std::time::Duration;

use tallow_journal::backup::POLL;
use tallow_journal::{BackedUp, Context};

use super::sending::Sending;
use crate::admission::MAX_PAUSE;
use crate::payments::Payments;
use crate::restore::RestoreState;
use crate::types::cause::{AWAITS_HUB, AWAITS_STORE};
use crate::types::failure::Failure;
use crate::types::history::OWN_ACCOUNT;
use crate::types::order::Order;
use crate::types::request::Refusal;

/// While the store is down, an account with this many pending payments gets no more that would wait for it.
const MAX_AWAITING_STORE: usize = 1_024;

impl Payments {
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
}

impl Sending {
    /// When to look again, if it may send nothing yet. Nobody would know the repeat of an exit, and what the node sends
    /// back could be paid out by books that have lost that decision.
    pub(in crate::payments) fn awaits_backup(
        &mut self,
        cx: &mut Context<'_>,
        restore: &mut RestoreState,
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
            && let Some(number) = restore.number_exit(cx)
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
            (_, Some(number)) => match (restore.tell_hubs_of_exit(number), at_store) {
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
                *failure = Some(cause.into());
                Some(MAX_PAUSE)
            }
        }
    }

    pub(in crate::payments) fn awaits_dead_store(&self) -> bool {
        self.progress.payment.failure.as_ref().is_some_and(Failure::awaits_store)
    }
}
