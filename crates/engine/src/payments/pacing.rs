//! When a payment may be taken on or tried, and what the end of each try says about the mesh.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::Total;
use tallow_wire::Time;

use super::Throttle;
use super::blockages::{Corridor, Turn};
use super::sending::{Delay, Phase, Sending};
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::request::Refusal;

/// A retry that the node has not earned waits, but not for longer than the second of these in all.
const HOLD_BACK: Duration = Duration::from_millis(400);
const MAX_HOLD_BACK: Duration = Duration::from_secs(4);
/// A younger payment does not join the backlog, or a lane that is full for a moment would send all new ones there.
const OLD: Duration = Duration::from_secs(2);

impl Payments {
    /// Refuses a new payment that would only add to a backlog.
    pub(super) fn check_load(&mut self, cx: &Context<'_>, sending: &Sending) -> Result<(), Refusal> {
        let (now, corridor) = (cx.now.time, sending.progress.corridor());
        let cause = if !self.throttle(&corridor).admits(now) {
            "the mesh is overloaded"
        } else if self.strain.is_behind(now, cx.journal.lag(now)) {
            "the node's journal is behind"
        } else if self.blockages.is_overloaded(now, &corridor) {
            "the routes to the receiver are overloaded"
        } else {
            return Ok(());
        };
        Err(Refusal::Busy(cause))
    }

    /// Begins the payment's next try, unless it must wait: until the time given, or else until it is called.
    pub(super) fn begin_try(
        &mut self,
        now: Time,
        key: EntryKey,
        sending: &mut Sending,
    ) -> Result<(), Option<Time>> {
        self.give_up_place(now, sending);
        let (corridor, value) = (sending.progress.corridor(), sending.shipment(now, None).value);
        if let Some(until) = self.put_off(now, &key, sending, value) {
            return Err(Some(until));
        }
        (sending.tried_at, sending.tried_value) = (now, value);
        sending.has_place = self.throttle(&corridor).enter(key);
        if sending.has_place { Ok(()) } else { Err(None) }
    }

    /// Until when a try of `value` must wait, if it must.
    fn put_off(&mut self, now: Time, key: &EntryKey, sending: &mut Sending, value: Total) -> Option<Time> {
        let (corridor, strain) = (sending.progress.corridor(), &mut self.strain);
        let (delay, is_retry) = (sending.delay.take(), sending.setbacks > 0);
        // Retries after a busy answer are the throttle's to pace.
        let must_be_earned = is_retry && !sending.met_busy && now < sending.tried_at + MAX_HOLD_BACK;
        let wait = match self.blockages.turn(now, &corridor, value, is_retry, &mut strain.scouts) {
            Turn::Wait(gap) => gap,
            Turn::Open if delay == Some(Delay::Booked) => return None,
            Turn::Open if must_be_earned && !strain.retries.take(now) => HOLD_BACK,
            Turn::Open if (is_retry || delay.is_some()) && now >= sending.taken_at + OLD => {
                let turn = strain.join_backlog(now)?;
                sending.delay = Some(Delay::Booked);
                return Some(turn);
            }
            Turn::Open | Turn::Scout => return None,
        };
        sending.delay = Some(Delay::Indefinite);
        Some(now + sending.spread(wait, key))
    }

    /// `rejection` is why the try did not reach the receiver, if it did not.
    ///
    /// A payment that meets an overload keeps its place until its next try. Refusals come back at once, so a window
    /// of tries in flight would not bound their rate.
    pub(super) fn end_try(&mut self, now: Time, sending: &mut Sending, rejection: Option<&Rejection>) {
        let corridor = sending.progress.corridor();
        let was_busy = std::mem::replace(&mut sending.met_busy, rejection.is_some_and(is_for_load));
        if rejection.is_some() {
            self.blockages.failed(now, corridor, sending.tried_value, sending.met_busy);
        } else {
            self.throttle(&corridor).delivered(now, now.since(sending.tried_at));
            self.blockages.delivered(&corridor);
        }
        let throttle = self.throttle(&corridor);
        if !sending.met_busy || throttle.is_flowing(now) {
            return self.give_up_place(now, sending);
        }
        // Outside an overload, a hop that one retry gets past has only hiccuped, and sending less would not help.
        if was_busy || throttle.has_window() {
            throttle.met_busy(now);
        }
    }

    /// Passes the payment's place in its throttle, if it has one, to those in line.
    pub(super) fn give_up_place(&mut self, now: Time, sending: &mut Sending) {
        if !std::mem::take(&mut sending.has_place) {
            return;
        }
        let order = &sending.progress.payment.order;
        let throttle = self.throttles.entry((order.account, order.from)).or_default();
        throttle.leave();
        while let Some(key) = throttle.call_next() {
            // The operator may have abandoned it meanwhile.
            let Some(next) = self.sending.get_mut(&key) else {
                throttle.leave();
                continue;
            };
            (next.has_place, next.phase, next.tried_at) = (true, Phase::Trying, now);
            self.retries.reset(&mut next.retry_at, Some(now), key);
        }
    }

    fn throttle(&mut self, corridor: &Corridor) -> &mut Throttle {
        self.throttles.entry((corridor.account, corridor.from)).or_default()
    }
}

/// A node that is down or a lane that is dry says nothing about load.
fn is_for_load(rejection: &Rejection) -> bool {
    matches!(rejection.reject.code, Code::T02_PEER_BUSY | Code::T03_CONNECTOR_BUSY)
}
