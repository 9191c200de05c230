//! A node whose hub account is empty keeps the last of each lane for bundles that have no other way.

use tallow_engine::PaymentState;
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_ledger::Movement;
use tallow_money::Total;

use crate::support::*;

fn empty_account(rig: &mut Rig, node: usize) {
    let (account, asset) = (Rig::endpoint(Process::Node(node)).key, Rig::method().asset());
    rig.operate(Movement::Sweep { account, asset, most: Total::MAX, leave: Total::ZERO });
}

fn pay_hundreds(rig: &mut Rig, to: usize, count: usize) {
    (0..count).for_each(|_| assert_eq!(rig.pay(0, to, units(100)).state, PaymentState::Complete));
}

#[test]
fn f1_a_sender_spends_a_reserve_only_when_no_other_lane_has_room() {
    let mut rig = Rig::diamond().start(1);
    empty_account(&mut rig, 0);
    pay_hundreds(&mut rig, 3, 10);
    assert_eq!([1, 2].map(|peer| rig.lane(0, peer).sendable), [Total::whole(500); 2]);
    pay_hundreds(&mut rig, 3, 10);
    assert_eq!([1, 2].map(|peer| rig.lane(0, peer).sendable), [Total::ZERO; 2]);
}

#[test]
fn f1_a_burst_does_not_empty_a_relays_lane_but_gets_through_in_the_end() {
    let mut rig = Rig::line(3).start(1);
    empty_account(&mut rig, 1);
    pay_hundreds(&mut rig, 2, 5);
    let order = rig.order(2, units(300));
    let ticket = rig.begin(0, order);
    rig.run(SECOND);
    assert!(rig.lane(1, 2).sendable >= Total::whole(500));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
}

/// Before the sender is back, a payment of the relay's own makes it set a new reserve.
#[test]
fn a_reserve_does_not_refuse_a_bundle_that_the_relay_had_forwarded_before_a_crash() {
    let mut rig = Rig::line(3).start(1);
    empty_account(&mut rig, 1);
    (0..5).for_each(|_| _ = rig.pay(1, 2, units(100)));
    let order = rig.order(2, units(300));
    let ticket = rig.begin(0, order);
    rig.run_until(|rig| rig.tally(2, 1).unanswered > Total::ZERO);
    rig.kill(Process::Node(1), Disk::UnsyncedLost);
    pause(&mut rig, 0);
    rig.heal(Process::Node(1));
    rig.run(SECOND);
    rig.pay(1, 2, units(1));
    rig.heal(Process::Node(0));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
    assert_eq!(drift(&mut rig, 1, 2), Total::ZERO);
}
