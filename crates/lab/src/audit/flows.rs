//! No honest node gives out more than it takes in. Its lanes can each keep every rule while it does.

use std::collections::BTreeMap;

use tallow_money::Total;

use super::{Evidence, Findings};
use crate::market::Market;
use crate::plan::{Plan, Process};

/// Sums of floating-point dollars are off by far less than this.
const ROUNDING_USD: f64 = 0.001;

/// Through lanes and through the node's customer, in one method. Doubt is settled in the node's favour.
#[derive(Default)]
struct Flow {
    taken: Total,
    given: Total,
}

pub fn check(plan: &Plan, market: &Market, evidence: &Evidence, found: &mut Findings) {
    let prices = Vec::from_iter((0..plan.methods.len()).map(|method| market.extremes(method)));
    for node in (0..plan.nodes.len()).filter(|&node| !plan.schedule.is_hostile(node)) {
        let name = Process::Node(node);
        if evidence.customers.get(&node).is_some_and(|it| it.copies_over_limit > 0) {
            found.violations.push(format!("flow: {name} sent a second copy past its `copy_limits`"));
        }
        let Some(flows) = flows(plan, evidence, node) else { continue };
        if plan.traded(node).is_empty() {
            for (method, Flow { taken, given }) in
                flows.into_iter().filter(|(_, flow)| flow.given > flow.taken)
            {
                let method = plan.methods[method].name;
                found.violations.push(format!("flow: {name} gave out {given} {method}, and took in {taken}"));
            }
        } else if !plan.follows_a_liar(node) {
            // What a maker took counts at the highest price of the run, and what it gave at the lowest.
            let gain_usd = |(&method, Flow { taken, given }): (&usize, &Flow)| {
                let [lowest, highest] = prices[method];
                taken.to_f64() * highest - given.to_f64() * lowest
            };
            let gain_usd: f64 = flows.iter().map(gain_usd).sum();
            if gain_usd < -ROUNDING_USD {
                let lost = -gain_usd;
                found.violations.push(format!(
                    "flow: {name} gave out {lost:.2} USD more than it took in, at any price of the run"
                ));
            }
        }
    }
}

/// By method. `None` if the node's customer was not heard, or neither its witness nor its books.
fn flows(plan: &Plan, evidence: &Evidence, node: usize) -> Option<BTreeMap<usize, Flow>> {
    evidence.senders_heard.get(&node)?;
    let customer = evidence.customers.get(&node).copied().unwrap_or_default();
    let (paid, got) = evidence.others.get(&node).copied().unwrap_or_default();
    let twice =
        customer.copied.min(customer.taken_twice.unwrap_or(customer.copied)).min(copy_limit(plan, node));
    let own =
        Flow { taken: customer.sent + customer.doubtful_sent + twice + paid, given: customer.received + got };
    let mut flows = BTreeMap::from([(plan.nodes[node].home, own)]);
    for &place in &plan.nodes[node].lanes {
        let lane = &plan.lanes[place];
        let end = (place, lane.side(node));
        let (tally, claim) = (evidence.tally(node, end), evidence.claim(node, end));
        let most_earned =
            [tally.map(|tally| tally.answered + tally.unanswered), claim.map(|claim| claim.earned)];
        let least_owed = [tally.map(|tally| tally.acknowledged), claim.map(|claim| claim.owed)];
        let flow = flows.entry(lane.method).or_default();
        flow.taken += most_earned.into_iter().flatten().min()?;
        flow.given += least_owed.into_iter().flatten().max()?;
    }
    Some(flows)
}

/// The default for its customer's asset, which a world only lowers.
fn copy_limit(plan: &Plan, node: usize) -> Total {
    let lanes = plan.nodes[node].lanes.iter().map(|&place| &plan.lanes[place]);
    let in_asset =
        lanes.filter(|lane| plan.methods[lane.method].name.asset() == plan.home(node).name.asset());
    in_asset.map(|lane| plan.limits(lane, node).cap).max().unwrap_or_default()
}
