//! How much of a run the evidence covers.

use super::Evidence;
use crate::plan::Plan;
use crate::report::Checked;

pub fn measure(plan: &Plan, evidence: &Evidence) -> Checked {
    let honest = Vec::from_iter((0..plan.nodes.len()).filter(|&node| !plan.schedule.is_hostile(node)));
    let of_nodes = |is_checked: &dyn Fn(&usize) -> bool| share(honest.iter().map(is_checked));
    let supplies = || (0..plan.methods.len()).map(|method| evidence.supplies.get(&method));
    let is_closed = |node: &usize| {
        let customer = evidence.customers.get(node);
        customer.is_some_and(|customer| customer.balance.is_some() && customer.wallet.is_some())
    };
    Checked {
        senders: share((0..plan.nodes.len()).map(|node| evidence.senders_heard.contains(&node))),
        customers: of_nodes(&is_closed),
        witnesses: of_nodes(&|node| evidence.witnessed.contains(node)),
        lanes: share(plan.lanes.iter().map(|lane| {
            evidence.supplies.contains_key(&lane.method)
                && lane.ends.iter().any(|end| evidence.witnessed.contains(end))
        })),
        ledgers: share(supplies().map(|supply| supply.is_some())),
        deposits: share(supplies().map(|supply| supply.is_some_and(|supply| supply.ordered.is_some()))),
    }
}

/// Drift is a difference between two books, so a lane with no witness can still show it.
pub fn shows_all_drift(plan: &Plan, evidence: &Evidence) -> bool {
    plan.lanes.iter().all(|lane| {
        evidence.supplies.contains_key(&lane.method)
            && (lane.ends.iter().any(|end| evidence.witnessed.contains(end))
                || lane.ends.iter().all(|end| evidence.questioned.contains(end)))
    })
}

fn share(checked: impl Iterator<Item = bool>) -> f64 {
    let (yes, all) = checked.fold((0, 0), |(yes, all), is_checked| (yes + u32::from(is_checked), all + 1));
    if yes == all { 1.0 } else { f64::from(yes) / f64::from(all) }
}
