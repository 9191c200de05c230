//! When a payment may be taken on or tried, and what the end of each try says about the mesh.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_wire::Time;

use super::blockages::Turn;
use super::sending::Sending;
use crate::frame::Rejection;
use crate::node::Node;
use crate::request::Refusal;

/// A retry that the node has not earned waits, but not for longer than the second of these in all.
const HOLD_BACK: Duration = Duration::from_millis(400);
const LONGEST_HOLD_BACK: Duration = Duration::from_secs(4);

impl Node {
    /// Refuses a new payment that would only add to a backlog.
    pub(super) fn check_load(&mut self, cx: &Context<'_>, sending: &Sending) -> Result<(), Refusal> {
        let (now, corridor) = (cx.now.time, sending.progress.corridor());
        let cause = if !self.accounts.balance(corridor.account, corridor.from).throttle.admits(now) {
            "the mesh is overloaded"
        } else if self.payments.strain.is_behind(now, cx.journal.lag(now)) {
            "the node's journal is behind"
        } else if self.payments.blockages.is_overloaded(now, &corridor) {
            "the routes to the receiver are overloaded"
        } else {
            return Ok(());
        };
        Err(Refusal::Busy(cause))
    }

    /// Begins the payment's next try, or says about how long it must wait.
    pub(super) fn begin_try(&mut self, now: Time, sending: &mut Sending) -> Result<(), Duration> {
        let (corridor, value) = (sending.progress.corridor(), sending.shipment(now).value);
        let (is_retry, strain) = (sending.setbacks > 0, &mut self.payments.strain);
        let must_be_earned = is_retry && now < sending.tried_at + LONGEST_HOLD_BACK;
        match self.payments.blockages.turn(now, &corridor, value, is_retry, &mut strain.scouts) {
            Turn::Wait(gap) => return Err(gap),
            Turn::Open if must_be_earned && !strain.retries.take(now) => return Err(HOLD_BACK),
            Turn::Open | Turn::Scout => (sending.tried_at, sending.tried_value) = (now, value),
        }
        let balance = self.accounts.balance(corridor.account, corridor.from);
        balance.throttle.tried(balance.payments);
        Ok(())
    }

    /// `rejection` is why the try did not reach the receiver, if it did not.
    pub(super) fn end_try(&mut self, now: Time, sending: &mut Sending, rejection: Option<&Rejection>) {
        let corridor = sending.progress.corridor();
        let balance = self.accounts.balance(corridor.account, corridor.from);
        let Some(rejection) = rejection else {
            balance.throttle.delivered(now, balance.payments);
            return self.payments.blockages.delivered(&corridor);
        };
        let is_busy = matches!(rejection.reject.code, Code::T02_PEER_BUSY | Code::T03_CONNECTOR_BUSY);
        if !is_busy {
            balance.throttle.refund(balance.payments);
        } else if !std::mem::replace(&mut sending.has_met_busy, true) {
            balance.throttle.met_busy(now);
        }
        self.payments.blockages.failed(now, corridor, sending.tried_value, is_busy);
    }
}
