//! P4 and F2: no bad snapshot is accepted, no stale price is used, and no price costs more than its bound.

use super::{Evidence, Findings};
use crate::plan::{Plan, Process};
use crate::witness::PriceTally;

pub fn check(plan: &Plan, evidence: &Evidence, found: &mut Findings) {
    for (&node, record) in evidence.prices.iter().filter(|(node, _)| !plan.schedule.is_hostile(**node)) {
        let (name, PriceTally { bad_snapshots, stale_swaps }) = (Process::Node(node), record.tally);
        found.bad_snapshots_accepted += bad_snapshots;
        found.stale_swaps += stale_swaps;
        if bad_snapshots > 0 {
            found.violations.push(format!("P4: {name} accepted {bad_snapshots} bad snapshots"));
        }
        if stale_swaps > 0 {
            found.violations.push(format!("F2: {name} converted {stale_swaps} times at a stale price"));
        }
        let Some(bound_usd) = bound_usd(plan, node) else { continue };
        let loss_usd = record.loss_usd;
        found.worst_price_loss_over_budget = found.worst_price_loss_over_budget.max(loss_usd / bound_usd);
        if loss_usd > bound_usd {
            found.violations.push(format!("F2: prices cost {name} ${loss_usd:.2}, over its ${bound_usd:.2}"));
        }
    }
}

/// A maker's loss budget and all its position limits, at the opening prices. Its room for a world's scripts does not count.
fn bound_usd(plan: &Plan, node: usize) -> Option<f64> {
    let maker = plan.maker_settings(node)?;
    let limit_usd = |method: usize| {
        let method = &plan.methods[method];
        method.in_usd(maker.position_limits[&method.name.asset()]) - plan.scripts_usd
    };
    Some(maker.loss_budget.to_f64() + plan.traded(node).into_iter().map(limit_usd).sum::<f64>())
}
