//! P3: the least that a payment must deliver, from its order and the market. The node's own `minimum` plays no part.

use std::time::Duration;

use tallow_engine::business::USUAL_MARGIN;
use tallow_engine::frame::MAX_HOPS;
use tallow_money::{Ppm, Total};

use crate::market::{MAX_CONVERSIONS, Market};
use crate::plan::{DEAREST_SWAP, Plan, RELAY_FEE};
use crate::scenario::Act;
use crate::traffic::Payment;

fn left(ppm: Ppm) -> f64 {
    1.0 - f64::from(ppm.0) / 1e6
}

/// What the slippage and the dearest honest route leave of a payment's worth.
pub fn least_share(plan: &Plan) -> f64 {
    left(Ppm(plan.scenario.traffic.slippage_ppm))
        * left(if plan.scenario.traffic.remittances { USUAL_MARGIN } else { Ppm(0) })
        * left(RELAY_FEE).powi(MAX_HOPS as i32)
        * left(DEAREST_SWAP).powi(MAX_CONVERSIONS as i32)
}

/// By how much a payment that ended at `at` delivered less than its slippage under the worst quote that it could
/// honestly have got.
pub fn shortfall_usd(
    plan: &Plan,
    market: &Market,
    payment: &Payment,
    at: Duration,
    [sent, delivered]: [Total; 2],
) -> f64 {
    let usd = |amount: Total, node: usize| amount.to_f64() * market.usd(plan.nodes[node].home, payment.due);
    let share = least_share(plan);
    let (least_usd, delivered_usd) = (usd(sent, payment.sender) * share, usd(delivered, payment.receiver));
    if delivered_usd >= least_usd || plan.relies_on_a_liar(payment.sender) {
        return 0.0;
    }

    // Every hop may round each packet down by one step of the dearest asset.
    let step_usd = plan.methods.iter().map(|method| method.in_usd(Total(1))).fold(0.0, f64::max);
    // A firm quote is in whole units.
    let unit =
        if plan.scenario.traffic.remittances { plan.home(payment.receiver).unit() } else { Total::ZERO };
    let rounding_usd =
        usd(unit, payment.receiver) + step_usd * f64::from(payment.packets) * 2.0 * MAX_HOPS as f64;
    // A forger signs a twin in its own name, at twice the price, which only a node that trusts it believes.
    let has_forged =
        |maker| plan.schedule.first_performs(maker, Act::ForgedPrices).is_some_and(|from| from <= at);
    let twins = if plan.trusted_makers(payment.sender).any(has_forged) { MAX_CONVERSIONS as i32 } else { 0 };
    let floor_usd = least_usd * 0.5f64.powi(twins) / market.play(payment.due, at);
    (floor_usd - (delivered_usd + rounding_usd)).max(0.0)
}
