//! Makes an exact amount arrive at an outside receiver.
//!
//! Only the receiver can say what a packet brings, so the first is a probe that it must decline. Each answer gives the total
//! that will have been sent when all has arrived. The packet that reaches it must bring all that is still due, or is declined.
//! A hop that spoils the rate gains no more than the order's amount allows.

use tallow_ilp::stream::Packet;
use tallow_money::{Amount, Round, Total};

use crate::order::Mode;
use crate::payments::Progress;
use crate::payments::progress::Attempt;

impl Progress {
    /// What will have left the node when the payment is complete, as far as is known.
    pub(in crate::payments) fn expected_cost(&self) -> Total {
        match (self.payment.order.exact(), &self.outside) {
            (Some(_), None) if self.payment.sent > Total::ZERO && self.payment.order.mode == Mode::Whole => {
                self.payment.sent
            }
            (Some(wanted), _) if self.payment.delivered >= wanted => self.payment.sent,
            (_, Some(outside)) => outside.cost.map_or(self.principal(), |cost| cost.min(self.principal())),
            (_, None) => self.principal(),
        }
    }

    pub(super) fn needs_rate(&self) -> bool {
        self.payment.order.exact().is_some() && self.outside.as_ref().is_some_and(|it| it.cost.is_none())
    }

    /// What must have arrived once `sent` has left.
    pub(super) fn least_delivered(&self, sent: Total) -> Total {
        let is_last = self.outside.as_ref().and_then(|it| it.cost).is_some_and(|cost| sent >= cost);
        self.payment.order.exact().filter(|_| is_last).unwrap_or_else(|| self.least(sent, Round::Up))
    }

    /// Estimates the cost again, from what the attempt brought or would have brought.
    pub(super) fn learn_rate(&mut self, attempt: &Attempt, reply: &Packet) {
        let (Some(wanted), Some(outside)) = (self.payment.order.exact(), &mut self.outside) else { return };
        let due = outside.in_own_units(wanted.saturating_sub(self.payment.delivered)).total();
        let (value, arrived) = (attempt.value.total(), Amount(reply.amount).total());
        // A packet that brings nothing was too small to show the rate.
        let rest = value.scale(due, arrived, Round::Up).unwrap_or(value + value);
        outside.cost = Some((self.payment.sent + rest.min(Total::MAX)).min(Total::MAX));
    }
}
