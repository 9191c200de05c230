//! Links without `Open`. Two nodes that hear no `Hello` each take the other for the previous release.

use tallow_engine::PaymentState;
use tallow_engine::frame::{Frame, Timing};
use tallow_ilp::Code;
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::packets::{PREIMAGE, answer, delivery, fulfill, send};
use crate::support::*;

fn line_without_hello(seed: u64) -> Rig {
    let silent = || Tamper(|frame| !matches!(frame, Frame::Hello(_)));
    (0..3).fold(Rig::line(3), |layout, node| layout.layer(node, silent)).start(seed)
}

#[test]
fn a_repeated_prepare_brings_back_the_answer_that_a_crash_lost() {
    for crashed in [&[0][..], &[1], &[0, 1]] {
        let mut rig = line_without_hello(1);
        send(&mut rig, 0, 2, units(50));
        let (id, _) = delivery(&mut rig);
        crashed.iter().for_each(|node| rig.kill(Process::Node(*node), Disk::UnsyncedLost));
        fulfill(&mut rig, 2, id, PREIMAGE);
        rig.run(SECOND);
        crashed.iter().for_each(|node| rig.heal(Process::Node(*node)));
        rig.run(SECOND * 30);
        assert_eq!(gain(&mut rig, 0), -i128::from(units(50).0), "{crashed:?}");
        assert_eq!([drift(&mut rig, 0, 1), drift(&mut rig, 1, 2)], [Total::ZERO; 2]);
    }
}

#[test]
fn its_reject_of_a_repeat_does_not_say_that_nothing_arrived() {
    let mut rig = line_without_hello(2);
    pause(&mut rig, 1);
    let ticket = send(&mut rig, 0, 2, units(50));
    rig.run(SECOND / 10);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.heal(Process::Node(1));
    assert_eq!(answer(&mut rig, ticket).unwrap_err().code, Code::R00_TRANSFER_TIMED_OUT);
    assert_eq!(rig.lane(0, 1).overdue.count, 0);
    assert_eq!(rig.pay(0, 2, units(1)).state, PaymentState::Complete);
}

#[test]
fn a_swallowed_bundle_is_asked_about_while_the_connection_lasts() {
    let loses_one = || {
        Tamper(|frame| match frame {
            Frame::Prepare(bundle) => bundle.timing == Timing::Resent || bundle.value() != Ok(units(50)),
            frame => !matches!(frame, Frame::Hello(_)),
        })
    };
    let silent = || Tamper(|frame| !matches!(frame, Frame::Hello(_)));
    let mut rig = Rig::line(2).layer(0, loses_one).layer(1, silent).start(3);
    let ticket = send(&mut rig, 0, 1, units(50));
    assert_eq!(answer(&mut rig, ticket).unwrap_err().code, Code::R00_TRANSFER_TIMED_OUT);
    assert_eq!(rig.lane(0, 1).overdue.count, 1);
    rig.run(SECOND * 16);
    assert_eq!((rig.lane(0, 1).overdue.count, gain(&mut rig, 0)), (0, 0));
}
