//! A removed peer is forgotten, except for its lanes that were ever funded.

use tallow_engine::{Change, Limits, PaymentState, Peer, Reply, Request};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::Total;

use crate::support::*;

fn change(rig: &mut Rig, changes: impl IntoIterator<Item = Change>) {
    let tickets: Vec<_> = changes.into_iter().map(|change| rig.send(0, Request::Change(change))).collect();
    tickets.into_iter().for_each(|ticket| _ = rig.wait(ticket).unwrap());
}

fn add(node: usize) -> Change {
    let lanes = [(Rig::method(), Limits::for_hold(Rig::HOLD))].into();
    let peer = Peer { lanes, ..Peer::new(Rig::endpoint(Process::Node(node)).key, None) };
    Change::Peer(Process::Node(node).name(), Some(peer))
}

fn remove(node: usize) -> Change {
    Change::Peer(Process::Node(node).name(), None)
}

fn peers_in_memory(rig: &mut Rig) -> usize {
    let Ok(Reply::Peers(peers)) = rig.ask(0, Request::Peers) else { panic!("no list of peers") };
    peers.len()
}

fn restart(rig: &mut Rig) {
    rig.kill(Process::Node(0), Disk::UnsyncedLost);
    rig.heal(Process::Node(0));
}

#[test]
fn peers_that_were_never_funded_leave_nothing_behind_and_lanes_keep_their_counters() {
    for seed in 0..4 {
        let mut rig = Layout::new(&[(0, 1), (1, 2)]).start(seed);
        rig.pay(0, 1, units(30));

        // Node 2's lane takes a number above 500 that are then given up, and used again.
        change(&mut rig, (100..600).map(add).chain([add(2)]).chain((100..600).map(remove)));
        let Change::Peer(name, Some(peer)) = add(0) else { unreachable!() };
        let address = Some(Rig::endpoint(Process::Node(0)).address);
        rig.ask(2, Request::Change(Change::Peer(name, Some(Peer { address, ..peer })))).unwrap();
        rig.run_until(|rig| rig.lane(0, 2).sendable == Rig::HOLD);
        rig.run(SECOND * 5);
        for wave in 1..=10 {
            let strangers = wave * 1_000..wave * 1_000 + 400;
            change(&mut rig, strangers.clone().map(add).chain(strangers.map(remove)));
            if wave as u64 % 4 == seed {
                restart(&mut rig);
            }
            rig.run(SECOND * 3);
            assert_eq!(rig.pay(0, 2, units(7)).state, PaymentState::Complete);
        }
        let owed = [1, 2].map(|peer| rig.lane(0, peer).counters.owed);
        assert_eq!(owed, [1, 2].map(|peer| rig.lane(peer, 0).counters.earned), "seed {seed}");
        assert!(owed[0] + owed[1] == Total::whole(100) && owed[1] > Total::ZERO, "seed {seed}");

        change(&mut rig, [remove(1)]);
        for _ in 0..2 {
            rig.run(SECOND * 5);
            assert_eq!(peers_in_memory(&mut rig), 2, "seed {seed}");
            assert_eq!([1, 2].map(|peer| rig.lane(0, peer).counters.owed), owed, "seed {seed}");
            restart(&mut rig);
        }
    }
}

#[test]
fn payments_that_wait_for_a_removed_peers_lane_go_another_way() {
    let mut layout = Layout::new(&[(0, 1), (1, 2), (0, 2)]);
    for (node, peer) in [(0, 2), (2, 0)] {
        layout.settings[node].peers.remove(&Process::Node(peer).name());
    }
    let mut rig = layout.start(1);
    for (node, other) in [(0, 2), (2, 0)] {
        let tallow_wire::Endpoint { key, address } = Rig::endpoint(Process::Node(other));
        let lanes = [(Rig::method(), Limits { hold: Total::ZERO, ..Limits::for_hold(Rig::HOLD) })].into();
        let peer = Peer { lanes, ..Peer::new(key, Some(address)) };
        rig.ask(node, Request::Change(Change::Peer(Process::Node(other).name(), Some(peer)))).unwrap();
    }
    rig.run(SECOND * 5);
    let orders = [(); 500].map(|()| rig.order(2, units(100)));
    let tickets = orders.map(|order| rig.begin(0, order));
    rig.run(SECOND / 5);
    change(&mut rig, [remove(2)]);

    let is_paid = |reply| matches!(reply, Ok(Reply::Payment(it)) if it.state == PaymentState::Complete);
    let paid = tickets.into_iter().filter(|ticket| is_paid(rig.wait(*ticket))).count();
    assert!(paid > 0 && gain(&mut rig, 0) == -(paid as i128) * i128::from(units(100).0), "{paid}");
    rig.run(SECOND * 5);
    assert_eq!(peers_in_memory(&mut rig), 1);
}
