//! A customer ends with what it was given and sent, less what it paid.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::Total;

use super::{Customer, Evidence, Findings, Payouts};
use crate::market::Market;
use crate::plan::{Plan, Process};
use crate::traffic::Traffic;

/// No payment of the traffic is still on its way this long after that ends.
const MAX_PAYMENT_TIME: Duration = Duration::from_secs(120);
/// No price that a hostile maker shows is this many times better than the market's.
const BEST_LIE: f64 = 4.0;

pub fn check(plan: &Plan, market: &Market, evidence: &Evidence, found: &mut Findings) {
    let unheard_usd = unheard_usd(plan, evidence);
    let play = market.play(Duration::ZERO, plan.end() + MAX_PAYMENT_TIME)
        * if plan.has_liars() { BEST_LIE } else { 1.0 };
    for (&node, customer) in evidence.customers.iter().filter(|(node, _)| !plan.schedule.is_hostile(**node)) {
        let Customer { credited, sent, received, balance: Some(balance), wallet: Some(wallet), .. } =
            *customer
        else {
            continue;
        };
        let (name, home) = (Process::Node(node), plan.home(node));
        let paid_out = evidence.payouts.get(&node).map_or(Total::ZERO, Payouts::confirmed);
        if wallet < paid_out {
            found.settlements_lost += 1;
            found.violations.push(format!("P6: {name} confirmed payouts of {paid_out}, and paid {wallet}"));
        }
        let doubtful_usd = customer.doubtful_usd + unheard_usd.get(&node).unwrap_or(&0.0);
        let (client_paid, client_doubt) = client_takings(plan, evidence, node);
        let received = received + client_paid;
        let (has, due) = (balance + wallet + sent, credited + received);
        let (count, wrong) = if has + customer.doubtful_sent < due {
            (&mut found.acknowledged_but_lost, format!("{} too little", due - has))
        } else if has > due + client_doubt + home.worth_at_least(doubtful_usd * play) {
            (&mut found.paid_twice, format!("{} too much", has - due))
        } else {
            continue;
        };
        *count += 1;
        found.violations.push(format!(
            "P7: {name}'s customer has {wrong}: credited {credited}, received {received}, sent {sent}, \
             paid out {wallet}, left {balance}"
        ));
    }
}

/// What a node said that it had paid its ILP client, and what more it may have.
fn client_takings(plan: &Plan, evidence: &Evidence, node: usize) -> (Total, Total) {
    plan.client_lanes(node).fold(Default::default(), |(paid, doubt), place| {
        let side = plan.lanes[place].side(node);
        let Some(tally) = evidence.tally(node, (place, side)) else {
            return (
                paid,
                doubt + evidence.holds.get(&(place, 1 - side)).map_or(Total::ZERO, |hold| hold.credit()),
            );
        };
        (
            paid + tally.client_paid,
            doubt + tally.client_fulfilled.saturating_sub(tally.client_paid + tally.client_refused),
        )
    })
}

/// By receiver: all that was offered to it by senders whose machines left no record. The plan says what that was.
fn unheard_usd(plan: &Plan, evidence: &Evidence) -> BTreeMap<usize, f64> {
    let unheard = (0..plan.nodes.len()).filter(|node| !evidence.senders_heard.contains(node));
    let (mut traffic, mut offered) = (Traffic::new(plan, unheard), BTreeMap::new());
    while let Some(payment) = traffic.pop(plan, Duration::MAX) {
        *offered.entry(payment.receiver).or_default() += plan.home(payment.sender).in_usd(payment.amount());
    }
    offered
}
