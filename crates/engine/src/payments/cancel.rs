//! Stops payments before their time: one at its owner's word, or all of a frozen or closed account's.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};
use tallow_wire::{Time, WallTime};

use super::Payments;
use super::host::Host;
use super::sending::Phase;
use crate::failure::Failure;
use crate::frame::Rejection;
use crate::request::{PendingCursor, Refusal, Reply, Ticket};

impl Payments {
    /// Nothing more is sent, and the caller waits for the end as a repeat of the payment would. A bundle that has
    /// already left may still arrive, so only the payment's state says whether it was stopped in time.
    pub(crate) fn cancel(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        (account, key): (Name, &str),
        wait: Duration,
    ) -> Result<(), Refusal> {
        let Reply::Payment(payment) = self.find(cx, account, key)? else { unreachable!("it finds payments") };
        if payment.sent > Total::ZERO && !payment.cancelled {
            return Err(Refusal::Invalid(
                "money has already arrived, so it is too late to cancel: ask the receiver for a refund"
                    .into(),
            ));
        }
        let entry = payment.order.entry_key();
        if let Some(sending) = self.sending.get_mut(&entry).filter(|_| !payment.cancelled) {
            (sending.progress.payment.cancelled, sending.progress.payment.failure) =
                (true, Some(Failure::cancelled()));
            sending.give_up(cx.now.time);
            sending.record(cx);
            self.wake(cx.now.time, entry);
        }
        self.pay(cx, host, ticket, payment.order.into(), None, wait)
    }

    /// They send nothing further, even if the account may pay again before they have ended.
    pub(crate) fn stop_all(&mut self, cx: &mut Context<'_>, account: Name, cause: &str) {
        self.listed.sort(|_| true);
        let places = self.listed.sorted().range(PendingCursor(account, WallTime(0), EntryKey::default())..);
        let keys: Vec<_> = places.take_while(|place| place.0 == account).map(|place| place.2).collect();
        for key in keys {
            let sending = self.sending.get_mut(&key).expect("it is listed");
            if !sending.is_closing(cx.now.time) {
                sending.set_back(cx.now.time, None, &Rejection::new(Code::F00_BAD_REQUEST, cause));
                sending.progress.is_stopped = true;
                sending.record(cx);
            }
            self.wake(cx.now.time, key);
        }
    }

    /// One that waits for an answer, a price or a probe will have its turn when that comes.
    pub(super) fn wake(&mut self, now: Time, key: EntryKey) {
        let sending = &self.sending[&key];
        if sending.flights.is_empty() && matches!(sending.phase, Phase::Ready) {
            let sending = self.sending.remove(&key).expect("just found");
            self.park(key, sending, Some(now));
        }
    }
}
