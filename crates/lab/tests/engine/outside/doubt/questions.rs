//! A sender that was not there for its packet's answer takes the next hop's word, and not the receiver's.

use super::*;

const RELAY: Process = Process::Node(1);

/// The packet is fulfilled while its sender is down. The receiver will deny it, and the relay is away.
fn denied_during_a_crash() -> World {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    let (id, prepare) = world.hold_money();
    world.rig.kill(SENDER, Disk::Kept);
    let answer = world.receive(&prepare);
    world.answer(id, answer);
    world.rig.run(SECOND);
    world.stream_total = None;
    world.rig.kill(RELAY, Disk::Kept);
    world.rig.heal(SENDER);
    world
}

#[test]
fn a_packet_is_charged_however_long_the_next_hop_is_away() {
    for away_s in [10, 100] {
        let mut world = denied_during_a_crash();
        world.rig.run(SECOND * away_s);
        world.rig.heal(RELAY);
        world.rig.run(SECOND * 5);
        world.assert_paid_once("key");
        assert_eq!(drift(&mut world.rig, 0, 1), Total::ZERO);
    }
}

#[test]
fn the_operator_can_settle_a_packet_whose_next_hop_never_answers() {
    let mut world = denied_during_a_crash();
    world.rig.run(SECOND * 100);
    world.assert_in_doubt("key");
    let write_off = Request::Abandon { account: customer(), key: "key".into(), doubt: Doubt::WriteOff };
    let Ok(Reply::Payment(payment)) = world.rig.ask(0, write_off) else { panic!("it was refused") };
    assert_eq!((payment.written_off, world.reserved()), (units(50).total(), Total::ZERO));

    world.rig.heal(RELAY);
    world.rig.run(SECOND * 30);
    assert_eq!(gain(&mut world.rig, 0), 0);
}
