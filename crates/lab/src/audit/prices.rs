//! P4 and F2: no bad snapshot is accepted, no stale price is used, and no price costs more than its bound.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::WallTime;

use super::{Evidence, Findings};
use crate::market::Market;
use crate::plan::{Plan, Process};
use crate::witness::{PriceTally, Witness};

/// What one node's witness saw of prices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PriceRecord {
    pub tally: PriceTally,
    /// The most that its swaps lost over any stretch of the run, each at the true prices of its second.
    pub loss_usd: f64,
}

impl PriceRecord {
    /// `epoch` is the wall time at which the run's clock started.
    pub(super) fn new(plan: &Plan, market: &Market, epoch: WallTime, witness: &Witness) -> Self {
        let methods: BTreeMap<_, _> = plan.methods.iter().zip(0..).map(|(it, at)| (it.name, at)).collect();
        let mut gains = BTreeMap::<Duration, f64>::new();
        for (wall, method, net) in witness.swapped() {
            let at = wall.since(epoch);
            *gains.entry(at).or_default() += net * market.usd(methods[&method], at);
        }
        let losses = gains.values().scan(0.0, |loss: &mut f64, gain| {
            *loss = (*loss - gain).max(0.0);
            Some(*loss)
        });
        Self { tally: witness.price_tally(), loss_usd: losses.fold(0.0, f64::max) }
    }
}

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

/// A maker's loss budget and all its position limits, at the opening prices.
fn bound_usd(plan: &Plan, node: usize) -> Option<f64> {
    let maker = plan.maker_settings(node)?;
    let limit_usd = |method: usize| {
        let method = &plan.methods[method];
        method.in_usd(maker.position_limits[&method.name.asset()])
    };
    Some(maker.loss_budget.to_f64() + plan.traded(node).into_iter().map(limit_usd).sum::<f64>())
}
