//! Judges a run from the hubs' ledgers, the clients' records and the witnesses' tallies.
//!
//! A node's own books are read only to be checked against those, so nothing that a node says can clear it.

mod evidence;
mod lanes;
mod payouts;
mod prices;

use std::cmp::Ordering;
use std::collections::BTreeMap;

pub use evidence::{Claim, Customer, Evidence, LaneEnd, Supply};
pub use payouts::Payouts;
use tallow_money::Total;

use crate::plan::{Plan, Process};
use crate::report::{Audit, Capital, Hostile, Report};

/// One broken rule tends to show on every lane.
const MOST_LISTED: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// Packets and settlements are under way, and all the evidence is from one instant.
    Running,
    /// The faults and the traffic have stopped, and there was time to settle.
    Settled,
}

#[derive(Default)]
struct Findings {
    violations: Vec<String>,
    worst_loss_over_bound: f64,
    lanes_with_drift: u64,
    drift_usd: f64,
    lanes_dead: u64,
    acknowledged_but_lost: u64,
    paid_twice: u64,
    settlements_lost: u64,
    money_created: u64,
    bad_snapshots_accepted: u64,
    stale_swaps: u64,
    worst_price_loss_over_budget: f64,
}

pub fn audit(plan: &Plan, evidence: &Evidence, moment: Moment) -> Audit {
    let mut found = Findings::default();
    lanes::check(plan, evidence, moment, &mut found);
    prices::check(plan, evidence, &mut found);
    check_supplies(plan, evidence, &mut found);
    check_answers(evidence, &mut found);
    if moment == Moment::Settled {
        check_customers(plan, evidence, &mut found);
    }
    if found.violations.len() > MOST_LISTED {
        let unlisted = found.violations.drain(MOST_LISTED..).count();
        found.violations.push(format!("and {unlisted} more"));
    }
    let saw_prices = !evidence.prices.is_empty();
    Audit {
        violations: found.violations,
        worst_loss_over_bound: Some(found.worst_loss_over_bound),
        lanes_with_drift: Some(found.lanes_with_drift),
        drift_usd: Some(found.drift_usd),
        lanes_dead: Some(found.lanes_dead),
        acknowledged_but_lost: Some(found.acknowledged_but_lost),
        paid_twice: Some(found.paid_twice),
        swaps_below_minimum: Some(evidence.swaps_below_minimum),
        settlements_lost: Some(found.settlements_lost),
        money_created: Some(found.money_created),
        bad_snapshots_accepted: saw_prices.then_some(found.bad_snapshots_accepted),
        stale_swaps: saw_prices.then_some(found.stale_swaps),
        worst_price_loss_over_budget: saw_prices.then_some(found.worst_price_loss_over_budget),
    }
}

/// Fills every field of the report that comes from the evidence of a settled run.
pub fn conclude(plan: &Plan, evidence: &Evidence, report: &mut Report) {
    let in_usd = |lane: usize, amount| plan.methods[plan.lanes[lane].method].in_usd(amount);
    let settled = evidence.holds.iter().map(|(&(lane, _), hold)| in_usd(lane, hold.captured));
    let locked = (0..plan.hubs.len()).map(|hub| evidence.locked_usd.get(&hub).copied());
    let locked_usd: Option<f64> = locked.sum();
    let honest = evidence.payouts.iter().filter(|(node, _)| !plan.schedule.is_hostile(**node));
    let longest_wait = honest.filter_map(|(_, payouts)| payouts.longest_wait()).max();
    report.capital = Capital {
        locked_usd,
        locked_s: locked_usd.map(|usd| usd / plan.mean_offered_usd()).filter(|seconds| seconds.is_finite()),
        longest_payout_wait_ms: longest_wait.map(|wait| wait.as_millis() as f64),
        hold_limits_usd: Some(plan.hold_limits_usd()),
        settled_usd: Some(settled.sum()),
        settlement_lag_ms_p99: evidence.settlement_lags_ms.quantile(0.99).map(|lag| lag as f64),
    };
    report.funding = evidence.split.report();
    report.audit = audit(plan, evidence, Moment::Settled);

    let gains = lanes::gains_usd(plan, evidence);
    let hostile = |(&node, tried): (&usize, &BTreeMap<_, _>)| {
        let (gained_usd, bound_usd) = gains.get(&node).copied().unwrap_or_default();
        Hostile { node, tried: tried.clone(), gained_usd, bound_usd }
    };
    report.hostile = evidence.tries.iter().map(hostile).collect();
}

fn check_supplies(plan: &Plan, evidence: &Evidence, found: &mut Findings) {
    for (&method, &Supply { deposited, withdrawn, present }) in &evidence.supplies {
        if present + withdrawn != deposited {
            found.money_created += 1;
            let name = plan.methods[method].name;
            found
                .violations
                .push(format!("{name}: the hub has {present}, after {deposited} in and {withdrawn} out"));
        }
    }
}

fn check_answers(evidence: &Evidence, found: &mut Findings) {
    let Evidence { swaps_below_minimum, wrong_answers, .. } = *evidence;
    if swaps_below_minimum > 0 {
        found.violations.push(format!("P3: {swaps_below_minimum} payments arrived under their minimum"));
    }
    if wrong_answers > 0 {
        found
            .violations
            .push(format!("P7: {wrong_answers} answers contradict their orders or earlier answers"));
    }
}

/// A customer ends with what it was given and sent, less what it paid.
fn check_customers(plan: &Plan, evidence: &Evidence, found: &mut Findings) {
    // A machine that left no record took with it what its senders were told.
    let all_senders_heard = evidence.senders_heard.len() == plan.nodes.len();
    for (&node, customer) in evidence.customers.iter().filter(|(node, _)| !plan.schedule.is_hostile(**node)) {
        let Customer { credited, sent, received, balance: Some(balance), wallet: Some(wallet), .. } =
            *customer
        else {
            continue;
        };
        let paid_out = evidence.payouts.get(&node).map_or(Total::ZERO, Payouts::confirmed);
        if wallet < paid_out {
            found.settlements_lost += 1;
            let node = Process::Node(node);
            found.violations.push(format!("P6: {node} confirmed payouts of {paid_out}, and paid {wallet}"));
        }
        let (has, due) = (balance + wallet + sent, credited + received);
        let (count, wrong) = match has.cmp(&due) {
            Ordering::Less if due - has > customer.doubtful_sent => {
                (&mut found.acknowledged_but_lost, format!("{} too little", due - has))
            }
            Ordering::Greater if all_senders_heard && has - due > customer.doubtful_received => {
                (&mut found.paid_twice, format!("{} too much", has - due))
            }
            _ => continue,
        };
        *count += 1;
        found.violations.push(format!(
            "P7: {}'s customer has {wrong}: credited {credited}, received {received}, sent {sent}, \
             paid out {wallet}, left {balance}",
            Process::Node(node)
        ));
    }
}
