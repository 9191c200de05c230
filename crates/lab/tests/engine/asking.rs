//! A client's packets that were out on a lane when its node crashed or was paused.

use tallow_engine::{Change, Request};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::packets::{PREIMAGE, answer, delivery, fulfill, send};
use crate::support::*;

const NODE: Process = Process::Node(0);
const NEXT_HOP: Process = Process::Node(1);

/// Node 0 is down with 10 and 20 in flight, and the 10 have been fulfilled since.
fn crashed() -> Rig {
    let mut rig = Rig::line(3).start(30);
    let [id, _] = [10, 20].map(|amount| {
        send(&mut rig, 0, 2, units(amount));
        delivery(&mut rig).0
    });
    rig.kill(NODE, Disk::UnsyncedLost);
    fulfill(&mut rig, 2, id, PREIMAGE);
    rig.run(SECOND);
    rig
}

#[track_caller]
fn assert_charged_for_the_fulfilled_one(rig: &mut Rig) {
    rig.run(SECOND * 30);
    assert_eq!((gain(rig, 0), drift(rig, 0, 1)), (-i128::from(units(10).0), Total::ZERO));
    assert_eq!(rig.lane(0, 1).flying_out.count, 0);
}

#[test]
fn a_client_is_charged_however_long_its_node_was_down() {
    let mut rig = crashed();
    rig.run(SECOND * 100);
    rig.kill(NEXT_HOP, Disk::UnsyncedLost);
    rig.heal(NEXT_HOP);
    rig.run(SECOND * 100);
    rig.heal(NODE);
    assert_charged_for_the_fulfilled_one(&mut rig);
}

#[test]
fn a_question_outlasts_a_hung_next_hop_and_does_not_hold_up_a_stop() {
    let mut rig = crashed();
    pause(&mut rig, 1);
    rig.heal(NODE);
    rig.run(SECOND * 100);
    assert_eq!(rig.lane(0, 1).flying_out.value, Total::whole(30));
    rig.ask(0, Request::Drain).unwrap();
    rig.kill(NODE, Disk::Kept);
    rig.heal(NODE);
    rig.run(SECOND * 50);
    rig.mesh.set_condition(NEXT_HOP, Condition::default());
    assert_charged_for_the_fulfilled_one(&mut rig);
}

#[test]
fn closing_the_lane_ends_a_question_at_the_nodes_cost() {
    let mut rig = crashed();
    rig.kill(NEXT_HOP, Disk::Kept);
    rig.heal(NODE);
    rig.run(SECOND * 50);
    assert_eq!(rig.lane(0, 1).flying_out.count, 2);
    rig.ask(0, Request::Change(Change::Lane(NEXT_HOP.name(), Rig::method(), None))).unwrap();
    rig.run(SECOND * 16);
    assert_eq!((rig.lane(0, 1).flying_out.count, gain(&mut rig, 0)), (0, 0));
}

#[test]
fn a_client_is_charged_however_long_its_node_was_paused() {
    for paused_s in [16, 20, 100] {
        let mut rig = Rig::line(3).start(30);
        let [(paid, id), (unpaid, _)] =
            [10, 20].map(|amount| (send(&mut rig, 0, 2, units(amount)), delivery(&mut rig).0));
        pause(&mut rig, 0);
        fulfill(&mut rig, 2, id, PREIMAGE);
        rig.run(SECOND * paused_s);
        rig.heal(NODE);
        assert_charged_for_the_fulfilled_one(&mut rig);
        assert!(answer(&mut rig, paid).is_ok() && answer(&mut rig, unpaid).is_err());
    }
}

#[test]
fn a_next_hop_cannot_have_a_client_charged_by_answering_late() {
    let mut rig = Rig::line(3).start(30);
    let ticket = send(&mut rig, 0, 2, units(10));
    let (id, _) = delivery(&mut rig);
    pause(&mut rig, 1);
    fulfill(&mut rig, 2, id, PREIMAGE);
    rig.run(SECOND * 15);
    assert!(rig.reply(ticket).is_some());
    rig.heal(NEXT_HOP);
    rig.run(SECOND * 30);
    assert_eq!(gain(&mut rig, 0), 0);
}

#[test]
fn a_client_is_charged_at_whatever_moment_a_pause_ends() {
    for paused_ms in (14_000..15_700).step_by(100) {
        let mut rig = Rig::line(3).start(30);
        let (ticket, id) = (send(&mut rig, 0, 2, units(10)), delivery(&mut rig).0);
        pause(&mut rig, 0);
        fulfill(&mut rig, 2, id, PREIMAGE);
        rig.run(SECOND * paused_ms / 1_000);
        rig.heal(NODE);
        assert!(answer(&mut rig, ticket).is_ok(), "after {paused_ms} ms");
        assert_charged_for_the_fulfilled_one(&mut rig);
    }
}
