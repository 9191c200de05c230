//! The audit can fail: each test doctors the evidence of a clean run.

use std::sync::LazyLock;
use std::time::Duration;

use tallow_engine::Payment;
use tallow_lab::audit::{Evidence, LaneEnd, Moment, audit};
use tallow_lab::market::Market;
use tallow_lab::plan::Plan;
use tallow_lab::report::Audit;
use tallow_lab::sim::{Options, Rig, run};
use tallow_lab::traffic::Traffic;
use tallow_money::{Amount, Total};

const SCENARIO: &str = "
    network = { nodes = 6, hubs = 2, methods = 2, countries = 2, peers = [2, 4], maker_share = 0.3 }
    traffic = { seconds = 2, packets_per_s = 300 }";
const ONE: Total = Total::whole(1);

static CLEAN: LazyLock<(Plan, Evidence)> = LazyLock::new(|| {
    let plan = Plan::new(SCENARIO.parse().unwrap(), 1);
    let outcome = run(&plan, Options::default()).unwrap();
    assert_eq!(outcome.report.audit.violations, [""; 0]);
    (plan, outcome.evidence)
});

/// The doctor is given the two ends of the busiest hold.
fn doctored(doctor: impl FnOnce(&mut Evidence, LaneEnd, LaneEnd)) -> Audit {
    let (plan, mut evidence) = (&CLEAN.0, CLEAN.1.clone());
    let (&(lane, side), _) = evidence.holds.iter().max_by_key(|(_, hold)| hold.captured).unwrap();
    doctor(&mut evidence, (lane, side), (lane, 1 - side));
    audit(plan, &evidence, Moment::Settled)
}

#[track_caller]
fn assert_names(audit: &Audit, rule: &str) {
    assert!(audit.violations.iter().any(|violation| violation.starts_with(rule)), "{:?}", audit.violations);
}

#[test]
fn a_loss_over_the_bound_is_found_whatever_the_payer_claims() {
    let found = doctored(|evidence, payer, _| {
        let taken = Total(CLEAN.0.lanes[payer.0].hold[payer.1].0 * 100);
        let hold = evidence.holds.get_mut(&payer).unwrap();
        (hold.funded, hold.captured) = (hold.funded + taken, hold.captured + taken);
        evidence.claims.get_mut(&payer).unwrap().owed += taken;
    });
    assert!(found.worst_loss_over_bound.unwrap() > 1.0);
    assert_eq!(found.lanes_dead, Some(1));
    ["P1", "rule 1", "rule 4", "rule 5"].iter().for_each(|rule| assert_names(&found, rule));
}

#[test]
fn books_that_forget_what_was_acknowledged_are_found() {
    let found = doctored(|evidence, payer, payee| {
        evidence.claims.get_mut(&payer).unwrap().owed = Total::ZERO;
        evidence.claims.get_mut(&payee).unwrap().earned -= ONE;
    });
    assert_eq!(found.acknowledged_but_lost, Some(2));
    assert_names(&found, "P2");
}

#[test]
fn drift_that_is_no_lost_flight_is_found() {
    for (earned, lost, is_found) in [(1, 0, true), (0, 1, true), (1, 1, false)] {
        let found = doctored(|evidence, payer, payee| {
            evidence.claims.get_mut(&payee).unwrap().earned += Total(earned);
            evidence.claims.get_mut(&payer).unwrap().lost += Total(lost);
        });
        assert_eq!(found.violations.iter().any(|it| it.starts_with("flights")), is_found, "{earned}, {lost}");
    }
}

#[test]
fn a_payee_that_ends_short_is_found_though_another_node_is_hostile() {
    let scenario = format!(
        "{SCENARIO}\nevent = [{{ at_s = 1, for_s = 1, kind = \"hostile\", count = 1, acts = [\"replay\"] }}]"
    );
    let plan = Plan::new(scenario.parse().unwrap(), 1);
    let mut evidence = run(&plan, Options::default()).unwrap().evidence;
    assert_eq!(audit(&plan, &evidence, Moment::Settled).violations, [""; 0]);
    let is_honest = |lane: usize| !plan.lanes[lane].ends.iter().any(|&node| plan.schedule.is_hostile(node));
    let (_, claim) = evidence.claims.iter_mut().find(|((lane, _), _)| is_honest(*lane)).unwrap();
    claim.owed += Total(1);
    let violations = audit(&plan, &evidence, Moment::Settled).violations;
    assert!(violations.iter().any(|it| it.contains("the payee earned only")), "{violations:?}");
}

#[test]
fn earnings_that_no_hold_covers_are_found() {
    let found = doctored(|evidence, payer, _| {
        let hold = evidence.holds.get_mut(&payer).unwrap();
        hold.captured -= ONE;
        hold.released = hold.funded - hold.captured;
    });
    assert_eq!(found.settlements_lost, Some(1));
    ["rule 3", "P6"].iter().for_each(|rule| assert_names(&found, rule));
}

#[test]
fn a_lost_payment_and_a_double_payment_are_found() {
    let found = doctored(|evidence, _, _| {
        evidence.customer(0).received += ONE;
        evidence.customer(1).sent += ONE;
    });
    assert_eq!((found.acknowledged_but_lost, found.paid_twice), (Some(1), Some(1)));
}

#[test]
fn money_from_nowhere_is_found() {
    let found = doctored(|evidence, _, _| evidence.supplies.get_mut(&0).unwrap().present += Total(1));
    assert_eq!((found.money_created, found.violations.len()), (Some(1), 1));
}

#[test]
fn deposits_that_nobody_ordered_are_found_although_the_ledger_adds_up() {
    let found = doctored(|evidence, _, _| {
        let supply = evidence.supplies.get_mut(&0).unwrap();
        (supply.present, supply.deposited) = (supply.present + ONE, supply.deposited + ONE);
    });
    assert_eq!((found.money_created, found.violations.len()), (Some(1), 1));
}

#[test]
fn a_node_that_gives_out_more_than_it_takes_in_is_found() {
    // The first is a maker, and the last a relay.
    for node in [0, 5] {
        let found = doctored(|evidence, _, _| {
            let customer = evidence.customer(node);
            let gift = Total::whole(1_000_000);
            (customer.received, customer.balance) =
                (customer.received + gift, customer.balance.map(|left| left + gift));
        });
        assert_eq!(found.violations.len(), 1);
        assert_names(&found, &format!("flow: node{node} "));
    }
}

#[test]
fn a_second_copy_excuses_only_what_was_taken_twice() {
    for (taken_twice, is_found) in [(ONE, false), (Total::ZERO, true)] {
        let found = doctored(|evidence, _, _| {
            let ends = CLEAN.0.nodes[5].lanes.iter().map(|&lane| (lane, CLEAN.0.lanes[lane].side(5)));
            let claims = Vec::from_iter(ends.filter_map(|end| evidence.claims.get(&end).copied()));
            let customer = evidence.customer(5);
            let taken = customer.sent + claims.iter().map(|it| it.earned).sum::<Total>();
            let gift = taken + ONE - customer.received - claims.iter().map(|it| it.owed).sum::<Total>();
            (customer.received, customer.balance) =
                (customer.received + gift, customer.balance.map(|left| left + gift));
            (customer.copied, customer.taken_twice) = (customer.sent, Some(taken_twice));
        });
        assert_eq!(found.violations.len(), usize::from(is_found), "{:?}", found.violations);
    }
}

/// Takes away all that the machine of one node would have recorded.
fn lose_record(evidence: &mut Evidence, lost: usize) {
    let plan = &CLEAN.0;
    for heard in [&mut evidence.witnessed, &mut evidence.questioned, &mut evidence.senders_heard] {
        heard.remove(&lost);
    }
    evidence.customers.remove(&lost);
    let (market, mut traffic) = (Market::new(plan), Traffic::new(plan, [lost]));
    while let Some(payment) = traffic.pop(plan, Duration::MAX) {
        let usd = payment.amount().total().to_f64() * market.usd(plan.nodes[lost].home, payment.due);
        let about = plan.home(payment.receiver).worth(usd * 0.995);
        let receiver = evidence.customer(payment.receiver);
        receiver.received = receiver.received.saturating_sub(about);
    }
}

#[test]
fn a_machine_that_left_no_record_is_not_held_against_the_others_and_no_count_reads_zero() {
    let found = doctored(|evidence, _, _| lose_record(evidence, 0));
    assert_eq!(found.violations, [""; 0]);
    assert_eq!([found.paid_twice, found.acknowledged_but_lost, found.swaps_below_minimum], [None; 3]);
    assert_eq!((found.money_created, found.checked.customers), (Some(0), 5.0 / 6.0));
}

#[test]
fn a_machine_that_left_no_record_does_not_hide_a_double_payment() {
    for node in 1..6 {
        let found = doctored(|evidence, _, _| {
            let customer = evidence.customer(node);
            customer.balance = customer.balance.map(|left| left + Total(customer.received.0 / 10));
            lose_record(evidence, 0);
        });
        assert_eq!(found.paid_twice, Some(1), "node{node}");
    }
}

#[test]
fn a_payment_is_held_to_its_order_and_the_market_whatever_minimum_its_node_states() {
    let (plan, mut rig) = (&CLEAN.0, Rig::line(2).start(1));
    let (market, mut traffic) = (Market::new(plan), Traffic::new(plan, 0..6));
    let answer = rig.pay(0, 1, Amount::whole(1));
    for payment in std::iter::from_fn(|| traffic.pop(plan, Duration::MAX)).take(50) {
        let sent = payment.amount().total();
        let usd = sent.to_f64() * market.usd(plan.nodes[payment.sender].home, payment.due);
        let is_below = |kept: f64| {
            let units = usd * kept / market.usd(plan.nodes[payment.receiver].home, payment.due);
            let delivered = Total((units * ONE.0 as f64) as u128);
            let told = Payment { sent, delivered, minimum: Some(Total(1)), ..answer.clone() };
            let mut evidence = Evidence::default();
            evidence.add_payment(plan, &market, &payment, payment.due, &told);
            evidence.swaps_below_minimum == 1
        };
        assert_eq!([0.985, 0.97].map(is_below), [false, true], "{payment:?}");
    }
}
