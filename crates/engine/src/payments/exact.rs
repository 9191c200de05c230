//! Finds the smallest bundle that delivers an exact amount.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Amount, Round, Total};

use super::host::Host;
use super::plan::{Plan, Shipment, Stuck};
use crate::frame::Rejection;

/// A route's rate hardly changes with the amount, so each step gains about three digits.
const MAX_STEPS: usize = 8;
/// A step up goes this part of its length further, so that it lands on an amount that is enough.
const OVERSHOOT: u128 = 16;
const MAX_SAMPLES: usize = 3;
const SAMPLE_STEP: u128 = 64;

impl Host<'_> {
    /// One bundle that delivers `wanted`, or if the shipment may be divided, a piece of no more than `window`.
    /// `shipment.value` is the most that may be sent.
    pub(super) fn plan_toward(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        wanted: Total,
        window: Total,
    ) -> Result<Plan, Stuck> {
        let whole = Shipment { divisible: false, unbegun: None, ..*shipment };
        if !shipment.divisible {
            return self.plan_exact(cx, &whole, wanted);
        }
        let needed = self.estimate(cx, shipment, wanted)?;
        match (needed <= window).then(|| self.plan_exact(cx, &whole, wanted)) {
            Some(found @ (Ok(_) | Err(Stuck::Unpriced(..)))) => found,
            // At most half, so that what is left for the last bundle is never a crumb.
            _ => self.plan(
                cx,
                &Shipment {
                    value: Total(needed.0.div_ceil(2)).min(window),
                    unbegun: shipment.unbegun.and(Some(needed)),
                    ..*shipment
                },
            ),
        }
    }

    /// For a quote, which has no most.
    pub(super) fn amount_to_deliver(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        wanted: Total,
    ) -> Result<Total, Stuck> {
        let any = Shipment { value: Amount::MAX.total(), ..*shipment };
        match self.plan_exact(cx, &Shipment { divisible: false, ..any }, wanted) {
            Err(Stuck::ForNow(_) | Stuck::ForGood(_)) if shipment.divisible => {
                self.estimate(cx, &any, wanted)
            }
            whole => whole.map(|plan| plan.value.total()),
        }
    }

    /// About what it takes to deliver `wanted`, at the rate of a piece that can go.
    fn estimate(&mut self, cx: &Context<'_>, shipment: &Shipment<'_>, wanted: Total) -> Result<Total, Stuck> {
        let sample =
            self.plan_sample(cx, &Shipment { minimum: Some((Total::ZERO, shipment.value)), ..*shipment })?;
        Ok(sample.needed_for(wanted).min(shipment.value))
    }

    fn plan_exact(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        wanted: Total,
    ) -> Result<Plan, Stuck> {
        let most = shipment.value;
        let shipment = Shipment { minimum: Some((Total::ZERO, most)), ..*shipment };
        let mut value = self.estimate(cx, &shipment, wanted)?;
        let (mut enough, mut reached) = (None, Total::ZERO);
        for _ in 0..MAX_STEPS {
            let plan = self.plan(cx, &Shipment { value, ..shipment })?;
            let (tried, estimate) = (value, plan.needed_for(wanted).min(most));
            reached = plan.delivered.total();
            if reached >= wanted {
                (enough, value) = (Some(plan), estimate);
            } else if enough.is_none() {
                value = most.min(estimate + Total((estimate - tried).0 / OVERSHOOT));
            }
            if value == tried {
                break;
            }
        }
        enough.ok_or_else(|| {
            let message =
                format!("the best route delivers only {reached} for {value}: allow a larger amount");
            Stuck::ForGood(Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, message))
        })
    }

    /// Any part of the shipment that has a price. The most may be far more than any route or maker takes.
    fn plan_sample(&mut self, cx: &Context<'_>, shipment: &Shipment<'_>) -> Result<Plan, Stuck> {
        let mut sample = Shipment { account: None, divisible: true, unbegun: None, ..*shipment };
        let mut found = self.plan(cx, &sample);
        for _ in 0..MAX_SAMPLES {
            if !matches!(found, Err(Stuck::ForNow(_))) || sample.value.0 < SAMPLE_STEP {
                break;
            }
            sample.value.0 /= SAMPLE_STEP;
            found = match self.plan(cx, &sample) {
                // A sample that is too small says nothing of the payment.
                Err(Stuck::ForGood(_)) => return found,
                other => other,
            };
        }
        found
    }
}

impl Plan {
    fn needed_for(&self, wanted: Total) -> Total {
        self.value.total().scale(wanted, self.delivered.total(), Round::Up).unwrap_or(Total::MAX)
    }
}
