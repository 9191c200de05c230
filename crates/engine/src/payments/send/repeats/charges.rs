//! Charges an account for an outside payment that books which a restore has lost have made.
//!
//! An order's amount may be only a limit. So the charge is what the operator says, or else what the order must have cost.

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Total};

use crate::payments::host::Host;
use crate::payments::send::sending::Sending;
use crate::payments::{Payments, Progress};
use crate::store::{Repeat, Stage};
use crate::types::history::{Failure, Payment, PaymentState};
use crate::types::payee::Bill;
use crate::types::request::{Order, Paid, Refusal, Reply};

const CHARGED: &str = "the node was restored, and its operator has charged what the lost books had paid";

impl Payments {
    pub(in crate::payments) fn charge_lost(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        entry: EntryKey,
        paid: Paid,
    ) -> Result<Reply, Refusal> {
        self.stop_asking(cx, host, entry);
        let sending = &self.sending[&entry];
        if sending.progress.attempts.iter().any(|attempt| attempt.value > Amount::ZERO) {
            return Err(Refusal::Busy("the payment has a bundle in flight"));
        }
        // A refusal must change nothing.
        let mut progress = sending.progress.clone();
        if sending.is_undecided() {
            progress.doubt_all();
        }
        let Order { account, key, .. } = progress.payment.order.clone();
        let state = progress.take_as(paid).map_err(|cause| progress.refusal(cause))?;

        let mut sending = self.sending.remove(&entry).expect("just found");
        if self.undecided.remove(&sending.cursor()) {
            self.restore.note_found_exit(cx);
        }
        sending.progress = progress;
        self.charge_doubt(cx, host, &mut sending);
        self.end(cx, host, entry, sending, state);
        self.find(cx, account, &key)
    }
}

impl Sending {
    pub(in crate::payments) fn awaits_word_on_lost_books(&self) -> bool {
        self.progress
            .outside
            .as_ref()
            .is_some_and(|it| matches!(it.stage, Stage::Undecided | Stage::Forgotten))
    }
}

impl Progress {
    /// For one that is undecided: the lost books may have paid all of it.
    pub(super) fn doubt_all(&mut self) {
        (self.reached, self.payment.failure) = (self.principal(), None);
        let Some(outside) = &mut self.outside else { return };
        outside.stage = Stage::Forgotten;
        // Neither what a bill lacks nor what it has had says what they paid, since others may pay it too.
        let bill = outside.details.bill.filter(|_| !self.payment.is_for_due);
        outside.details.bill = bill.map(|bill| Bill { due: None, ..bill });
    }

    /// What left the node if the lost books completed it, as far as that follows from the order. The routes' fees on an
    /// exact amount do not, so the operator bears those.
    fn lost_cost(&self) -> Option<Total> {
        let (outside, Payment { sent, delivered, order, outside_asset, .. }) =
            (self.outside.as_ref()?, &self.payment);
        let Some(goal) = order.exact().or(outside.details.due()) else {
            return outside.details.is_payable().then(|| self.principal());
        };
        let asset = outside_asset.or(outside.details.bill.map(|bill| bill.asset));
        let at_par = (asset == Some(order.from.asset())).then(|| *sent + goal.saturating_sub(*delivered));
        let cost = if *delivered >= goal { Some(*sent) } else { outside.cost.or(at_par) };
        cost.map(|cost| cost.max(*sent).min(self.principal()))
    }

    /// Leaves just its cost in doubt, and returns how it ends once that is charged.
    fn take_as(&mut self, Paid { sent, delivered }: Paid) -> Result<PaymentState, String> {
        let Order { amount, .. } = self.payment.order;
        let (least, exact) = (self.payment.sent.max(Total(1)), self.payment.order.exact());
        self.reached = match sent {
            Some(sent) if !(least..=amount).contains(&sent) => {
                return Err(format!("cannot have sent {sent}: that is from {least} to {amount}"));
            }
            Some(sent) => {
                let fee = self.charge.as_ref().and_then(|charge| charge.0.fee_within(sent).ok());
                self.payment.fee = fee.unwrap_or_default().min(self.payment.fee).min(sent - self.payment.sent);
                self.repeat = Repeat::Stated;
                sent - self.payment.fee
            }
            None => self.lost_cost().filter(|_| delivered.is_none()).ok_or_else(|| {
                let id = self.payment.order.decision_id();
                format!(
                    "may have cost less than {amount}: give `tallow restore --charge` the line `{id} sent=AMOUNT`"
                )
            })?,
        };
        // An exact payment that took all of its limit, or whose cost alone is given, may have fallen short.
        let is_filled = sent.is_none() && self.is_filled_by(self.reached);
        let known = delivered.or(exact.filter(|_| is_filled));
        let payment = &mut self.payment;
        payment.delivered = payment.delivered.max(known.unwrap_or_default());
        payment.failure = Some(Failure::new(Code::F00_BAD_REQUEST, CHARGED));
        let is_whole = exact.is_some() || sent == Some(amount);
        Ok(match known {
            Some(_) if is_whole && Some(payment.delivered) >= payment.minimum => PaymentState::Complete,
            Some(_) => PaymentState::Partial,
            None => PaymentState::Abandoned,
        })
    }

    fn is_filled_by(&self, cost: Total) -> bool {
        cost < self.principal() || self.payment.order.exact() == Some(cost)
    }
}
