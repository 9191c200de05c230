//! The bundles that follow from what is journalled of a payment.

use std::time::Duration;

use tallow_money::{Amount, Method, Ppm, Round, Total};
use tallow_wire::{NodeId, WallTime};

use super::corridor::CorridorId;
use super::envelope::{Envelope, Terms};
use super::fees::{fee_of, left_after};
use super::plan::Plan;
use crate::frame::{Hop, MOST_PARTS};
use crate::history::{Payment, PaymentState};
use crate::order::{Minimum, Mode, Order};
use crate::payee::Payee;
use crate::store::Outside;
pub(crate) use crate::store::{Attempt, Progress};
use crate::switch::MARGIN;

/// What the last hop gets. A node on the route that crashes has this long to come back.
const LAST_HOP_EXPIRY: Duration = Duration::from_secs(4);

/// How long a bundle that crosses this many links may take.
pub(super) fn expiry(hops: usize) -> Duration {
    LAST_HOP_EXPIRY + MARGIN * hops as u32
}

impl Progress {
    pub(super) fn new(order: Order, outside: Option<Box<Outside>>, at: WallTime) -> Self {
        let minimum = match order.minimum {
            Minimum::Amount(minimum) => Some(minimum),
            Minimum::Slippage(_) => None,
        };
        let date = at + Duration::from_secs(order.timeout_s.into());
        let payment = Payment {
            order,
            at,
            state: PaymentState::Pending,
            minimum,
            sent: Total::ZERO,
            delivered: Total::ZERO,
            in_doubt: Total::ZERO,
            written_off: Total::ZERO,
            packets: 0,
            attempts: 0,
            hops: 0,
            failure: None,
            outside_asset: None,
        };
        let (reached, told) = (Total::ZERO, Total::ZERO);
        Self { payment, receiver: None, attempt: None, reached, told, date, outside }
    }

    /// The last node on the payment's routes, and the method in which that node passes it on.
    pub(super) fn exit(&self) -> (NodeId, Method) {
        match (&self.outside, &self.payment.order.to) {
            (Some(outside), _) => outside.exit,
            (None, Payee::Mesh(address)) => (address.node, address.method),
            (None, Payee::Outside(_)) => unreachable!("an outside payment is accepted only with its details"),
        }
    }

    pub(super) fn corridor(&self) -> CorridorId {
        let (to, method) = self.exit();
        (self.payment.order.from, to, method)
    }

    /// Whether the receiver counts in the asset that this node's quotes end in.
    pub(super) fn is_quoted(&self) -> bool {
        self.outside.as_ref().is_none_or(|outside| self.payment.outside_asset == Some(outside.exit.1.asset()))
    }

    pub(super) fn remaining(&self) -> Total {
        self.payment.order.amount.saturating_sub(self.payment.sent)
    }

    /// What the receiver may have taken beyond what the account has paid.
    pub(super) fn doubt(&self) -> Total {
        self.reached.saturating_sub(self.payment.sent)
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.payment.state == PaymentState::Abandoned
    }

    /// What the payment may still cost its account.
    pub(super) fn reserved(&self) -> Total {
        if self.is_abandoned() { self.doubt() } else { self.remaining() }
    }

    /// The share of the minimum that falls to this much of the amount.
    pub(super) fn least(&self, of: Total, round: Round) -> Total {
        self.payment.minimum.unwrap_or_default().share(of, self.payment.order.amount, round)
    }

    /// The first plan, at the `lowest_fee` if that is lower than its own, is the quote under which a slippage sets the
    /// minimum. `None` if that quote overflows.
    pub(super) fn next_attempt(&mut self, plan: &Plan, lowest_fee: Option<Ppm>) -> Option<Attempt> {
        if let (None, Minimum::Slippage(slippage)) = (self.payment.minimum, self.payment.order.minimum)
            && plan.value > Amount::ZERO
        {
            let fee = fee_of(&plan.path);
            let quote = plan.scaled(plan.delivered, self.payment.order.amount)?;
            let quote =
                quote.scale(left_after(lowest_fee.unwrap_or(fee).min(fee)), left_after(fee), Round::Down)?;
            self.payment.minimum = Some(quote.share(left_after(slippage), left_after(Ppm(0)), Round::Down));
        }
        let least = self.least(plan.value.total(), Round::Down).saturating_amount().min(plan.delivered);
        let route = plan.path.steps.iter().zip(&plan.amounts).map(|(step, expected)| Hop {
            node: step.node,
            method: step.method,
            least: expected.share(least, plan.delivered, Round::Down),
        });
        let (number, offset) = (self.payment.attempts, self.payment.sent);
        let attempt =
            Attempt { number, offset, value: plan.value, parts: plan.parts, route: route.collect() };
        Some(if self.outside.is_some() { attempt.into_packet() } else { attempt })
    }

    /// Each part's amount and data. The same attempt always gives the same bytes.
    pub(super) fn seal(&self, envelope: &Envelope, attempt: &Attempt) -> Vec<(Amount, Vec<u8>)> {
        if let Some(outside) = &self.outside {
            return vec![(attempt.value, outside.seal(self, envelope, attempt))];
        }
        let order = &self.payment.order;
        let terms = Terms {
            offset: attempt.offset,
            value: attempt.value,
            parts: attempt.parts,
            least: self.least(attempt.end(), Round::Up),
            last: attempt.end() == order.amount,
            date: self.date,
            memo: order.memo.clone(),
        };
        let parts = u64::from(attempt.parts);
        let seal = |index| {
            let amount = Amount(attempt.value.0 / parts + u64::from(index < attempt.value.0 % parts));
            let least = if order.mode == Mode::Streamed {
                self.least(amount.total(), Round::Down).saturating_amount()
            } else {
                Amount::ZERO
            };
            (
                amount,
                envelope.seal_part(attempt.first_sequence() + index, least, (index == 0).then_some(&terms)),
            )
        };
        (0..parts).map(seal).collect()
    }

    pub(super) fn launched(&mut self, attempt: Attempt) {
        self.reached = self.reached.max(attempt.end());
        self.payment.attempts = attempt.number + 1;
        if attempt.value > Amount::ZERO {
            self.payment.hops = attempt.route.len() as u8;
        }
        self.attempt = Some(attempt);
    }
}

impl Attempt {
    pub fn end(&self) -> Total {
        self.offset + self.value
    }

    /// The STREAM sequence number of its first part.
    pub fn first_sequence(&self) -> u64 {
        u64::from(self.number) * MOST_PARTS as u64
    }
}
