//! Preimages that go back ahead of a relay's commit.

use tallow_engine::PaymentState;
use tallow_engine::frame::{Frame, Proof};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::support::*;

const RELAY: Process = Process::Node(1);
const OWN_MIRRORS: [Process; 2] = [Process::Mirror(2), Process::Mirror(3)];
const FIVE: Total = Total::whole(5);

/// What node 0 has due and owes.
fn counted(rig: &mut Rig) -> (Total, Total) {
    let counters = rig.lane(0, 1).counters;
    (counters.due, counters.owed)
}

/// Node 0's payment is complete, and the relay has died without its record of that.
fn lost_commit() -> Rig {
    let mut layout = Rig::line(3);
    layout.apart = Some(1);
    let mut rig = layout.start(1);
    pause(&mut rig, 2);
    let order = rig.order(2, units(5));
    let ticket = rig.begin(0, order);
    rig.run(SECOND / 20);
    OWN_MIRRORS.iter().for_each(|mirror| rig.kill(*mirror, Disk::Kept));
    rig.heal(Process::Node(2));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
    rig.kill(RELAY, Disk::Empty);
    OWN_MIRRORS.iter().for_each(|mirror| rig.heal(*mirror));
    assert_eq!(counted(&mut rig), (FIVE, Total::ZERO));
    rig
}

#[test]
fn a_relay_that_lost_its_commit_is_paid_however_late_it_returns() {
    let mut rig = lost_commit();
    rig.kill(Process::Node(0), Disk::UnsyncedLost);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 100);
    rig.heal(RELAY);
    rig.run(SECOND * 10);
    assert_eq!(counted(&mut rig), (Total::ZERO, FIVE));
    assert_eq!([drift(&mut rig, 0, 1), drift(&mut rig, 1, 2)], [Total::ZERO; 2]);
}

#[test]
fn nothing_is_owed_to_a_relay_that_takes_its_notice_back() {
    let mut rig = lost_commit();
    pause(&mut rig, 2);
    rig.heal(RELAY);
    rig.run(SECOND * 30);
    assert_eq!((counted(&mut rig), rig.lane(0, 1).flying_out), Default::default());
    assert_eq!((drift(&mut rig, 0, 1), gain(&mut rig, 0)), (Total::ZERO, -i128::from(units(5).0)));
}

#[test]
fn no_preimage_leaves_a_receiver_before_its_commit() {
    let mut layout = Rig::line(3);
    layout.apart = Some(2);
    let mut rig = layout.start(1);
    OWN_MIRRORS.iter().for_each(|mirror| pause_process(&mut rig, *mirror));
    let order = rig.order(2, units(5));
    rig.begin(0, order);
    rig.run(SECOND / 2);
    assert_eq!((rig.tally(2, 1).unanswered > Total::ZERO, gain(&mut rig, 0)), (true, 0));
}

#[test]
fn a_notice_with_a_wrong_preimage_counts_for_nothing() {
    let forge = || {
        Tamper(|frame| {
            if let Frame::Notice(_, proofs) = frame {
                *proofs = vec![Proof { preimage: [0; 32], data: &[] }];
            }
            !matches!(frame, Frame::Fulfill(..))
        })
    };
    let mut rig = Rig::line(3).bare_layer(1, forge).start(1);
    let order = rig.order(2, units(5));
    rig.begin(0, order);
    rig.run(SECOND);
    assert_eq!((counted(&mut rig), gain(&mut rig, 0), gain(&mut rig, 2) > 0), (Default::default(), 0, true));
}
