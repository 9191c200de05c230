//! Once a freeze has ended, the way is open again.

use tallow_engine::Request;
use tallow_lab::plan::Process;
use tallow_lab::sim::Rig;

use crate::support::*;

#[test]
fn a_payment_just_after_an_unfreeze_arrives() {
    for (node, peer) in [(0, 1), (1, 0), (1, 2), (2, 1), (2, 3), (3, 2)] {
        for frozen_for in [0, 1, 5, 100] {
            let mut rig = Rig::line(4).start(1);
            let peer = Process::Node(peer).name();
            rig.ask(node, Request::Freeze { peer, frozen: true }).unwrap();
            rig.run(SECOND * frozen_for);
            rig.ask(node, Request::Freeze { peer, frozen: false }).unwrap();
            let failure = rig.pay(0, 3, units(5)).failure;
            assert_eq!(failure, None, "node {node} froze {peer} for {frozen_for} s");
        }
    }
}
