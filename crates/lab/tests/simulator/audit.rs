//! The audit can fail: each test doctors the evidence of a clean run.

use std::sync::LazyLock;

use tallow_lab::audit::{Evidence, LaneEnd, Moment, audit};
use tallow_lab::plan::Plan;
use tallow_lab::report::Audit;
use tallow_lab::sim::{Options, run};
use tallow_money::Total;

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
fn a_machine_that_left_no_record_is_not_held_against_the_others() {
    let found = doctored(|evidence, payer, _| {
        let node = CLEAN.0.lanes[payer.0].ends[payer.1];
        evidence.witnessed.remove(&node);
        evidence.questioned.remove(&node);
        evidence.senders_heard.remove(&node);
        evidence.customers.remove(&node);
        evidence.customers.values_mut().for_each(|customer| customer.received = Total::ZERO);
    });
    assert_eq!(found.violations, [""; 0]);
}
