//! A sender finds out with worthless probes which relays sit on bundles.

use tallow_engine::PaymentState;
use tallow_engine::frame::Frame;
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Ppm;

use crate::support::*;

#[test]
fn a_sender_that_has_restarted_loses_no_bundle_to_a_staller() {
    let mut layout = Rig::diamond().layer(1, || Tamper(|frame| !matches!(frame, Frame::Prepare(_))));
    layout.settings[2].fee_ppm = Ppm(1_000);
    let mut rig = layout.start(1);
    rig.kill(Process::Node(0), Disk::Kept);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 2);

    let began = rig.mesh.now();
    let payment = rig.pay(0, 3, units(10));
    assert_eq!((payment.state, payment.attempts), (PaymentState::Complete, 1));
    assert!(rig.mesh.now().since(began) < SECOND);
    assert_eq!(status(&mut rig, 2).traffic.packets_sent, 1, "the relay counts nothing for the probe");
}
