//! Offers the money for a packet whose answer was lost to the account that carried it, on the safest terms to be had.
//!
//! The last node pays no more than its client is owed, so the offers go on until that node takes or refuses one.

use tallow_journal::Context;
use tallow_money::{Amount, Ppm, Round, Total};

use crate::frame::Rejection;
use crate::payments::host::Host;
use crate::payments::plan::fees::combined;
use crate::payments::plan::{Plan, Shipment, Stuck};
use crate::payments::send::progress::Attempt;
use crate::payments::send::sending::Sending;
use crate::payments::{Payments, Progress};
use crate::types::order::{DEFAULT_SLIPPAGE, Minimum};

/// Nothing tells a price that nobody confirms from a theft, so however low the payer's minimum, it may cost only this.
const MOST_UNCONFIRMED: Ppm = Ppm(100_000);

impl Payments {
    /// Also sets how far short of the packet the last node may let this offer fall.
    pub(in crate::payments) fn plan_offer(
        &self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> Result<Plan, Stuck> {
        let (taken_lanes, progress) = (self.admission.taken_lanes(&sending.seat), &sending.progress);
        let usual = sending.shipment(cx.now.time, None, &taken_lanes);
        let pieces = progress.doubt().0.div_ceil(sending.window.0.into());
        let value = Total(progress.doubt().0.div_ceil(pieces));
        let uncontradicted = Shipment {
            value,
            unbegun: None,
            minimum: None,
            sets_minimum: false,
            max_fee: Ppm::WHOLE,
            ..usual
        };
        let fee = self.fees.lowest(cx.now.time, &usual.want, Total::ZERO).unwrap_or_default();
        let cheap = Shipment { max_fee: combined([fee, DEFAULT_SLIPPAGE]), ..uncontradicted };
        let stated = usual.minimum.filter(|_| matches!(progress.payment.order.minimum, Minimum::Amount(_)));
        let any = (Total::ZERO, value);
        // Each with the least rate that its plan must show, and how far short the last node may let it fall.
        let terms = [
            // The packet has arrived, and prices may never return. So it goes as a new payment by slippage would.
            Some((Shipment { sets_minimum: true, ..cheap }, any, Ppm::WHOLE)),
            progress.is_insisted().then_some((uncontradicted, any, Ppm::WHOLE)),
            // A maker could have taken this much of the packet itself.
            stated.map(|rate| (cheap, rate, MOST_UNCONFIRMED)),
            Some((Shipment { minimum: Some(any), ..uncontradicted }, any, DEFAULT_SLIPPAGE)),
        ];
        let mut best = None;
        for (shipment, (least, of), shortfall) in terms.into_iter().flatten() {
            match host.plan(cx, &shipment) {
                Ok(plan) if plan.delivered.total() < least.share(plan.value.total(), of, Round::Up) => {}
                Ok(plan) if !sending.avoid.contains(&plan.path) => {
                    best = Some(Ok((plan, shortfall)));
                    break;
                }
                Err(unpriced @ Stuck::Unpriced(..)) => return Err(unpriced),
                _ if matches!(best, Some(Ok(_))) => {}
                Err(full @ Stuck::AtFirstLane(..)) => return Err(full),
                planned => best = Some(planned.map(|plan| (plan, shortfall))),
            }
        }
        let (plan, shortfall) = best.expect("the last terms take any rate")?;
        // Each route has had its turn.
        if sending.avoid.contains(&plan.path) {
            sending.avoid.clear();
        }
        sending.outside().shortfall = shortfall;
        Ok(plan)
    }

    pub(super) fn absorb_reimbursement(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        (attempt, plan): (&Attempt, Option<&Plan>),
        rejection: Option<&Rejection>,
        arrived: u64,
    ) {
        let is_final = attempt.value > Amount::ZERO
            && rejection.is_some_and(|rejection| sending.progress.ends_offers(host, attempt, rejection));
        match rejection {
            None => {
                self.spend(cx, host, sending, attempt.end());
                sending.setbacks = 0;
                sending.widen();
            }
            Some(_) if is_final => return self.settle_arrival(cx, host, sending, arrived),
            // It asked for the receiver's total, before the operator's charge.
            Some(_) if attempt.value == Amount::ZERO => sending.setbacks += 1,
            Some(rejection) => {
                sending.steer_outside(cx.now.time, attempt, plan, rejection);
                self.refetch_price(cx, host, plan, rejection);
            }
        }
        if sending.progress.doubt() == Total::ZERO {
            self.settle_arrival(cx, host, sending, arrived);
        } else {
            sending.record(cx);
        }
    }
}

impl Progress {
    /// Whether the last node has itself refused the offer, for good.
    fn ends_offers(&self, host: &Host<'_>, attempt: &Attempt, rejection: &Rejection) -> bool {
        let Some((outside, last)) = self.outside.as_ref().zip(self.receiver) else { return false };
        let packet = (outside.last_packet, outside.details.destination.as_str());
        host.switch.refuses_owed(&last, packet, &outside.offer(self, attempt), rejection)
    }
}
