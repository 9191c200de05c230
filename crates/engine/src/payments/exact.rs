//! Finds the smallest bundle that delivers an exact amount.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::{Round, Total};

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
    /// `shipment.value` is the most that may be sent.
    pub(super) fn plan_exact(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        wanted: Total,
    ) -> Result<Plan, Stuck> {
        let most = shipment.value;
        let shipment = Shipment { minimum: Some((Total::ZERO, most)), ..*shipment };
        let at_rate_of = |plan: &Plan| {
            plan.value
                .total()
                .scale(wanted, plan.delivered.total(), Round::Up)
                .unwrap_or(Total::MAX)
                .min(most)
        };
        let mut value = at_rate_of(&self.plan_sample(cx, &shipment)?);
        let (mut enough, mut reached) = (None, Total::ZERO);
        for _ in 0..MAX_STEPS {
            let plan = self.plan(cx, &Shipment { value, ..shipment })?;
            let (tried, estimate) = (value, at_rate_of(&plan));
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
        let mut sample = Shipment { account: None, divisible: true, ..*shipment };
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
