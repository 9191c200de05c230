//! Payments that can succeed do not suffer for those that cannot.

use std::time::Duration;

use tallow_engine::PaymentState;
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;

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
