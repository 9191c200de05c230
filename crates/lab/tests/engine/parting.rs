//! A lane ends with nothing lost, and is funded no longer than its peer agrees to it.

use std::time::Duration;

use tallow_engine::{Change, Limits, PaymentState, Request};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::support::*;

fn change(rig: &mut Rig, node: usize, change: Change) {
    rig.ask(node, Request::Change(change)).unwrap();
}

fn remove(rig: &mut Rig, node: usize, peer: usize) {
    change(rig, node, Change::Peer(Process::Node(peer).name(), None));
}

fn set_hold(rig: &mut Rig, hold: Option<Total>) {
    change(rig, 0, Change::Lane(Process::Node(1).name(), Rig::method(), hold.map(Limits::for_hold)));
}

#[test]
fn removing_a_peer_loses_nothing_that_is_in_flight() {
    for removed in [0, 2] {
        let mut rig = Rig::line(3).start(1);
        pause(&mut rig, 2);
        let order = rig.order(2, units(400));
        let ticket = rig.begin(0, order);
        rig.run(Duration::from_millis(200));
        assert!(rig.lane(1, 2).flying_out.count > 0);
        remove(&mut rig, 1, removed);
        rig.heal(Process::Node(2));
        assert_eq!(rig.payment(ticket).state, PaymentState::Complete, "node {removed}");
        rig.run(SECOND * 30);
        assert_eq!([drift(&mut rig, 0, 1), drift(&mut rig, 1, 2)], [Total::ZERO; 2], "node {removed}");
        let left = rig.hold(1, removed).locked() + rig.hold(removed, 1).locked();
        assert!(left <= "0.02".parse().unwrap(), "{left} is left with node {removed}");
        assert_eq!(status(&mut rig, 1).peers_up, 1);
    }
}

#[test]
fn a_peer_that_was_removed_while_its_link_was_down_funds_no_more() {
    let mut rig = Rig::line(2).start(1);
    rig.run(SECOND * 15);
    pause(&mut rig, 0);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.heal(Process::Node(1));
    remove(&mut rig, 1, 0);
    rig.run(SECOND * 30);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 30);
    assert_eq!((rig.hold(0, 1).locked(), rig.lane(0, 1).agreed), (Total::ZERO, false));
}

#[test]
fn a_quiet_node_funds_a_lane_that_is_opened_again_or_given_a_higher_limit() {
    let mut rig = Rig::line(2).start(1);
    rig.run(SECOND * 15);
    set_hold(&mut rig, None);
    rig.run(SECOND * 20);
    for hold in [1000, 3000, 3100].map(Total::whole) {
        set_hold(&mut rig, Some(hold));
        rig.run(SECOND * 20);
        assert_eq!(rig.hold(0, 1).locked(), hold);
    }
}
