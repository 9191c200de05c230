//! Payments to this node that the lost books may have made, or ended otherwise.
//!
//! Their receipts were lost with them, so nobody can be asked. Each is stopped, and goes on only by the operator's word.

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Total};
use tallow_wire::NodeId;

use super::aftermath::Aftermath;
use super::host::Host;
use super::receipts::check_at_hand;
use super::sending::Sending;
use super::{Payments, Progress};
use crate::failure::{INHERITED, UNFOUND};
use crate::frame::Rejection;
use crate::history::{OWN_ACCOUNT, Receipt};
use crate::order::{Order, Purpose};
use crate::request::{Paid, PendingCursor, Refusal, Ruling};
use crate::store::{Needs, Repeat};
use crate::switch::Outcome;

impl Payments {
    /// For a new payment that would be sent. A missing exit may be its own retry.
    pub(super) fn hold_if_retry_is_missing(
        &mut self,
        cx: &mut Context<'_>,
        sending: &mut Sending,
        purpose: Purpose,
    ) {
        let (order, aftermath) = (&sending.progress.payment.order, &self.aftermath);
        if !aftermath.may_lack_exits() || aftermath.was_asked_before_finish() || !order.may_be_try(purpose) {
            return;
        }
        if order.to.address().is_some_and(|to| to.node == self.secrets.home) {
            sending.only_ask(cx, UNFOUND);
            self.undecided.insert(sending.leave_to_operator(cx));
        }
    }

    /// For a new payment whose quote is gone. To ask this node would only use up its key.
    pub(super) fn hold_if_at_home(&mut self, cx: &mut Context<'_>, sending: &mut Sending) {
        if sending.progress.payment.order.to.address().is_some_and(|to| to.node == self.secrets.home) {
            self.undecided.insert(sending.leave_to_operator(cx));
        }
    }

    /// What its receipt has taken, if it goes to this node and a restore may have lost some of that. A peer can still have
    /// the lost books' answers, which say more.
    pub(super) fn taken_at_home(&self, cx: &mut Context<'_>, progress: &Progress) -> Option<Total> {
        let payment = &progress.payment;
        if !self.aftermath.was_restored() || payment.order.account.as_str() == OWN_ACCOUNT {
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
    pub(super) fn void_if_receipt_is_lost(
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
        host.underwrite(cx, (account, from), -value.total());
        host.parts.accounts.under_way_mut(account, from).unbooked -= value.total();
        Outcome::Rejected(Rejection::new(Code::F00_BAD_REQUEST, INHERITED))
    }

    /// The same for a late Fulfill, which has not been charged yet.
    pub(super) fn forgive_if_receipt_is_lost(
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

    /// One that was repeated, and had been paid, is made again. Any other fails, as it would have at another node.
    pub(super) fn decide_at_home(
        &mut self,
        cx: &mut Context<'_>,
        key: EntryKey,
        ruling: Ruling,
    ) -> Result<(), Refusal> {
        let sending = self.sending.get_mut(&key).expect("it is undecided");
        match ruling {
            Ruling::Send => sending.progress.repeat = Repeat::Maybe,
            Ruling::Charge(paid) => {
                sending.progress.check_no_figures(paid)?;
                (sending.progress.repeat, sending.progress.is_stopped) = (Repeat::Resumed, false);
                (sending.taken_at, sending.taken_on) = (cx.now.time, cx.now.wall);
                sending.restart_clock(cx);
            }
        }
        sending.record(cx);
        self.undecided.remove(&sending.cursor());
        self.wake(cx.now.time, key);
        Ok(())
    }
}

impl Sending {
    /// For one that came with the restore. Pieces that have arrived go back by themselves.
    pub(super) fn await_repeat(&mut self) {
        let has_pieces = self.progress.is_gathered() && self.is_part_paid();
        if !has_pieces && self.progress.payment.order.account.as_str() != OWN_ACCOUNT {
            self.progress.repeat = Repeat::Awaited;
        }
    }

    /// One that nobody repeats fails at the finish.
    pub(super) fn awaits_repeat(&self, aftermath: &Aftermath) -> bool {
        self.progress.waits_as(Repeat::Awaited) && aftermath.is_restoring()
    }

    pub(super) fn leave_to_operator(&mut self, cx: &mut Context<'_>) -> PendingCursor {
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

    /// The lost books' receipt is made again, so it is known what arrives.
    pub(super) fn check_no_figures(&self, paid: Paid) -> Result<(), Refusal> {
        let Order { account, key, .. } = &self.payment.order;
        if paid != Paid::default() {
            return Err(Refusal::Invalid(format!(
                "payment {key:?} of account {account} goes to this node, so its line takes no figures"
            )));
        }
        Ok(())
    }

    pub(super) fn is_undecided_at_home(&self) -> bool {
        self.waits_as(Repeat::Undecided)
    }

    fn waits_as(&self, repeat: Repeat) -> bool {
        self.repeat == repeat
            && !(self.payment.cancelled || self.is_abandoned() || self.remaining() == Total::ZERO)
    }
}
