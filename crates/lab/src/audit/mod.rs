//! Judges a run from the hubs' ledgers, the clients' records and the witnesses' tallies.
//!
//! A node's own books are read only to be checked against those, so nothing that a node says can clear it.

mod costs;
mod coverage;
mod customers;
mod evidence;
mod floor;
mod flows;
mod hubs;
mod lanes;
mod lives;
mod payouts;
mod prices;
mod supply;

use std::collections::BTreeMap;

pub use evidence::{Claim, Customer, Evidence, LaneEnd};
pub(crate) use floor::least_share;
pub use lives::Life;
pub use payouts::Payouts;
pub use supply::{CashBook, Ledger, Supply};

use crate::market::Market;
use crate::plan::Plan;
use crate::report::{Audit, Capital, Hostile, Report};
use crate::scenario::Sizing;
use crate::treasury::Funds;

/// One broken rule tends to show on every lane.
const MAX_LISTED: usize = 50;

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
    worst_loss_over_capital: f64,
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
    costs::check(plan, evidence, &mut found);
    prices::check(plan, evidence, &mut found);
    hubs::check(plan, evidence, &mut found);
    check_answers(evidence, &mut found);
    if moment == Moment::Settled {
        let market = Market::new(plan);
        customers::check(plan, &market, evidence, &mut found);
        flows::check(plan, &market, evidence, &mut found);
    }
    if found.violations.len() > MAX_LISTED {
        let unlisted = found.violations.drain(MAX_LISTED..).count();
        found.violations.push(format!("and {unlisted} more"));
    }
    // Evidence with gaps can show that something is wrong, but not that nothing is.
    let checked = coverage::measure(plan, evidence);
    let count = |count: u64, share: f64| (count > 0 || share == 1.0).then_some(count);
    let ratio = |ratio: f64, share: f64| (ratio > 1.0 || share == 1.0).then_some(ratio);
    let money = checked.customers.min(checked.senders).min(checked.ledgers);
    let prices = if evidence.prices.is_empty() { 0.0 } else { checked.witnesses };
    let shows_all_drift = coverage::shows_all_drift(plan, evidence);
    let sent = evidence.customers.iter().map(|(&node, customer)| plan.home(node).in_usd(customer.sent));
    let sent_usd: f64 = sent.sum();
    Audit {
        violations: found.violations,
        worst_loss_over_bound: ratio(found.worst_loss_over_bound, checked.lanes),
        worst_loss_over_capital: ratio(found.worst_loss_over_capital, checked.lanes)
            .filter(|_| plan.scenario.limits.sizing == Sizing::Operator),
        lanes_with_drift: shows_all_drift.then_some(found.lanes_with_drift),
        drift_usd: shows_all_drift.then_some(found.drift_usd),
        drift_ppm: (shows_all_drift && checked.senders == 1.0 && sent_usd > 0.0)
            .then(|| found.drift_usd / sent_usd * 1e6),
        lanes_dead: (found.lanes_dead > 0 || shows_all_drift).then_some(found.lanes_dead),
        acknowledged_but_lost: count(found.acknowledged_but_lost, money),
        paid_twice: count(found.paid_twice, money),
        swaps_below_minimum: count(evidence.swaps_below_minimum, checked.senders),
        settlements_lost: count(found.settlements_lost, money),
        money_created: count(found.money_created, checked.deposits),
        bad_snapshots_accepted: count(found.bad_snapshots_accepted, prices),
        stale_swaps: count(found.stale_swaps, prices),
        worst_price_loss_over_budget: ratio(found.worst_price_loss_over_budget, prices),
        checked,
    }
}

/// Fills every field of the report that comes from the evidence of a settled run.
pub fn conclude(plan: &Plan, evidence: &Evidence, report: &mut Report) {
    let in_usd = |lane: usize, amount| plan.methods[plan.lanes[lane].method].in_usd(amount);
    let settled = evidence.holds.iter().map(|(&(lane, _), hold)| in_usd(lane, hold.captured));
    let at_all_hubs = |part: fn(&Funds) -> f64| -> Option<f64> {
        (0..plan.hubs.len()).map(|hub| evidence.funds.get(&hub).map(part)).sum()
    };
    let (locked_usd, all_funds_usd) = (at_all_hubs(|it| it.locked_usd), at_all_hubs(|it| it.all_usd));
    let seconds = |usd: Option<f64>| usd.map(|usd| usd / plan.mean_offered_usd()).filter(|it| it.is_finite());
    let honest = evidence.payouts.iter().filter(|(node, _)| !plan.schedule.is_hostile(**node));
    let longest_wait = honest.filter_map(|(_, payouts)| payouts.longest_wait()).max();
    report.capital = Capital {
        locked_usd,
        locked_s: seconds(locked_usd),
        all_funds_usd,
        all_funds_s: seconds(all_funds_usd),
        longest_payout_wait_ms: longest_wait.map(|wait| wait.as_millis() as f64),
        hold_limits_usd: Some(plan.hold_limits_usd()),
        settled_usd: (evidence.supplies.len() == plan.methods.len()).then(|| settled.sum()),
        settlement_lag_ms_p99: evidence.settlement_lags_ms.quantile(0.99).map(|lag| lag as f64),
    };
    report.funding = evidence.split.report();
    report.audit = audit(plan, evidence, Moment::Settled);

    let gains = costs::by_hostile_node(plan, evidence);
    let hostile = |(&node, tried): (&usize, &BTreeMap<_, _>)| {
        let cost = gains.get(&node).copied().unwrap_or_default();
        Hostile { node, tried: tried.clone(), gained_usd: cost.total(), bound_usd: cost.bound }
    };
    report.hostile = evidence.tries.iter().map(hostile).collect();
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
