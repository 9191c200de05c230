//! A hold is funded only for a peer that could give it back.

use tallow_engine::frame::Frame;
use tallow_engine::{Change, Limits, Request};
use tallow_lab::plan::Process;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Method, Total};
use tallow_wire::PublicKey;

use crate::support::*;

fn set_lane(rig: &mut Rig, node: usize, limits: Option<Limits>) {
    let change = Change::Lane(Process::Node(1 - node).name(), Rig::method(), limits);
    rig.ask(node, Request::Change(change)).unwrap();
}

/// Nodes 0 and 1 are peers with accounts at the hub, and have no lane yet.
fn without_a_lane(edit: impl FnOnce(Layout) -> Layout) -> Rig {
    let mut layout = Rig::line(2);
    for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
        // The rig waits for a route, so they share a lane in another asset.
        let limits = peer.lanes.remove(&Rig::method()).unwrap();
        peer.lanes.insert("EUR@hub".parse::<Method>().unwrap(), limits);
    }
    edit(layout).start(1)
}

#[test]
fn a_lane_is_not_funded_while_the_peer_means_another_hub_by_its_name() {
    let mut rig = without_a_lane(|layout| {
        layout.bare_layer(1, || {
            Tamper(|frame| {
                if let Frame::Lanes(lanes) = frame {
                    let usd = lanes.iter_mut().filter(|(method, _)| *method == Rig::method());
                    usd.for_each(|(_, hub)| *hub = PublicKey([7; 32]));
                }
                true
            })
        })
    });
    (0..2).for_each(|node| set_lane(&mut rig, node, Some(Limits::for_hold(Rig::HOLD))));
    rig.run(30 * SECOND);
    assert_eq!([rig.hold(0, 1).funded, rig.hold(1, 0).funded], [Total::ZERO, Rig::HOLD]);
}

#[test]
fn a_lane_is_funded_once_the_peer_has_opened_it_too() {
    let mut rig = without_a_lane(|layout| layout);
    set_lane(&mut rig, 0, Some(Limits::for_hold(Rig::HOLD)));
    rig.run(30 * SECOND);
    assert_eq!(rig.hold(0, 1).funded, Total::ZERO);

    set_lane(&mut rig, 1, Some(Limits::for_hold(Rig::HOLD)));
    rig.run(SECOND);
    assert_eq!([rig.hold(0, 1).funded, rig.hold(1, 0).funded], [Rig::HOLD; 2]);
}
