//! Carries a rest that is so small that rounding on the way decides what arrives.
//!
//! A rate says nothing of such a packet, so its route is asked for the least that brings the rest.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_money::Total;

use super::change::small_change;
use crate::payments::host::Host;
use crate::payments::plan::exact::Exact;
use crate::payments::plan::{Plan, SMALLEST_SAMPLE, Shipment, Stuck};
use crate::payments::send::sending::Sending;
use crate::routes::MAX_PATH_STEPS;
use crate::types::order::Order;

impl Host<'_> {
    /// The plan to use in place of `planned`, if that is to bring the rest and rounding would leave it short.
    pub(in crate::payments) fn plan_crumb(
        &mut self,
        cx: &Context<'_>,
        sending: &Sending,
        shipment: &Shipment<'_>,
        planned: &Result<Plan, Stuck>,
    ) -> Option<Result<Plan, Stuck>> {
        let (progress, wanted) = (&sending.progress, sending.aim().total());
        let is_crumb = wanted.min(shipment.value) < SMALLEST_SAMPLE.total();
        let is_short = match planned {
            Ok(plan) => progress.ends_in_mesh() && plan.is_dust() && plan.delivered.total() < wanted,
            // Beyond the mesh a receiver may refuse any surplus, so it first gets what it can take.
            Err(Stuck::ForGood(why)) => {
                progress.ends_in_mesh() || why.reject.code == Code::R01_INSUFFICIENT_SOURCE_AMOUNT
            }
            // No reason is final while some routes are unknown.
            Err(Stuck::ForNow(_)) => progress.ends_in_mesh() && is_crumb,
            Err(_) => false,
        };
        let is_last = shipment.value >= progress.unsent().min(sending.room.total());
        let has_heard = sending.sample.room.is_some() || progress.outside.as_ref()?.cost.is_some();
        let is_aimed = has_heard && progress.is_quoted() && wanted.min(shipment.value) > Total::ZERO;
        if !(is_short && is_last && is_aimed && progress.doubt() == Total::ZERO) {
            return None;
        }
        let leeway = leeway(&progress.payment.order);
        let most = (shipment.value + leeway).min(progress.limit().saturating_sub(progress.payment.sent));
        let (exact, minimum) = (Some(Exact { wanted, most }), Some((Total::ZERO, most)));
        match self.plan(cx, &Shipment { exact, minimum, divisible: false, ..*shipment }) {
            Ok(plan) => plan.is_dust().then_some(Ok(plan)),
            Err(Stuck::ForGood(_)) => None,
            // It waits for a price or for room, as any packet does.
            Err(passing) => is_crumb.then_some(Err(passing)),
        }
    }
}

impl Sending {
    /// The next packet is that of [`Host::plan_crumb`]. No probe could size it better.
    pub(in crate::payments) fn carry_crumb(&mut self, plan: &Plan) {
        let cost = self.progress.payment.sent + plan.value;
        let outside = self.outside();
        (outside.cost, outside.needs_probe) = (outside.cost.map(|known| known.max(cost)), false);
    }
}

/// What rounding may cost beyond the rate: under a US cent and a thousandth of the order, but a unit or two at each hop.
fn leeway(order: &Order) -> Total {
    let under_a_cent = small_change(order.from.asset()).total().0 / 10;
    Total(under_a_cent.min(order.amount.0 / 1_000).max(2 * MAX_PATH_STEPS as u128))
}
