//! Payments that can succeed do not suffer for those that cannot.

use std::time::Duration;

use tallow_engine::PaymentState;
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Amount;

use crate::support::*;

#[test]
fn payments_that_pile_up_for_a_dead_node_cost_few_tries_and_all_go_when_it_returns() {
    let mut rig = Rig::line(3).start(1);
    rig.kill(Process::Node(2), Disk::Kept);
    rig.run(SECOND * 6);
    let begin = |_| {
        rig.run(Duration::from_millis(20));
        let order = rig.order(2, units(1));
        rig.begin(0, order)
    };
    let tickets: Vec<_> = (0..500).map(begin).collect();
    let tries = status(&mut rig, 1).traffic.rejected["T01"];
    assert!(tries < 150, "{tries} tries");

    rig.heal(Process::Node(2));
    assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
}

#[test]
fn a_large_backlog_goes_at_a_limited_rate_and_new_payments_pass_it() {
    let mut rig = Rig::line(2).start(1);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.run(SECOND);
    let begin = |_| {
        let order = rig.order(1, Amount(1_000_000));
        rig.begin(0, order)
    };
    let tickets: Vec<_> = (0..30_000).map(begin).collect();
    rig.run(SECOND * 5);

    rig.heal(Process::Node(1));
    rig.run_until(|rig| status(rig, 0).traffic.payments_complete > 0);
    rig.run(SECOND);
    assert_eq!(rig.pay(0, 1, units(1)).attempts, 1);
    let complete = status(&mut rig, 0).traffic.payments_complete;
    assert!((5_000..10_000).contains(&complete), "{complete} in the first second");
    assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
}
