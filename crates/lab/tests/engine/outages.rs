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

#[test]
fn when_the_near_mirror_dies_payments_wait_for_the_far_one_and_none_is_refused() {
    for round_trip_ms in [60, 200, 400] {
        let mut layout = Rig::line(3);
        layout.far_mirror = Duration::from_millis(round_trip_ms);
        let mut rig = layout.start(2);
        let begin = |index| {
            if index == 100 {
                rig.kill(Process::Mirror(0), Disk::Kept);
            }
            rig.run(Duration::from_millis(10));
            let order = rig.order(2, Amount(units(1).0 / 10));
            rig.begin(0, order)
        };
        let tickets: Vec<_> = (0..1_000).map(begin).collect();
        assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
        assert_eq!(status(&mut rig, 1).traffic.rejected, [].into());
    }
}
