//! Honest receivers that restart, book late or share a connection.

use super::*;

fn vague(code: Code) -> Answer {
    Err(Reject::new(code, "g.acme", "the request to the next hop broke"))
}

#[test]
fn a_receiver_that_crashes_with_a_packet_is_not_sent_it_again() {
    for code in [Code::F00_BAD_REQUEST, Code::T01_PEER_UNREACHABLE, Code(*b"F09")] {
        for counting in [Counting::Remembers, Counting::WhenAsked, Counting::Never] {
            let mut world = World::new(2, counting);
            world.pay("key");
            let (id, prepare) = world.hold_money();
            world.receive(&prepare).unwrap();
            world.stream_total = None;
            world.answer(id, vague(code));
            world.assert_in_doubt("key");
            assert_eq!(world.received, units(50).0);
        }
    }
}

#[test]
fn a_vague_reject_that_is_lost_on_its_way_does_not_become_a_refusal() {
    for victim in [SENDER, Process::Node(1)] {
        let mut world = World::new(2, Counting::Never);
        world.pay("key");
        let (id, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        world.rig.kill(victim, Disk::Kept);
        world.answer(id, vague(Code::F00_BAD_REQUEST));
        world.rig.run(SECOND / 10);
        world.rig.heal(victim);
        world.rig.run(SECOND);
        world.assert_in_doubt("key");
    }
}

#[test]
fn an_unchanged_total_does_not_clear_a_packet_that_may_yet_be_booked() {
    let mut world = World::new(2, Counting::Remembers);
    world.assert_paid_once("first");
    world.pay("key");
    world.hold_money();
    world.assert_in_doubt("key");
    assert_eq!(world.received, units(50).0);
}

#[test]
fn a_packet_that_is_booked_soon_after_its_expiry_is_counted() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    let (_, prepare) = world.hold_money();
    let until = world.rig.mesh.now() + SECOND * 20;
    world.carry(|world, delivery| (delivery.is_none() && world.rig.mesh.now() > until).then_some(()));
    world.receive(&prepare).unwrap();
    world.assert_paid_once("key");
    world.assert_connector_paid();
}

#[test]
fn a_total_settles_a_packet_that_had_to_bring_more_than_its_quote() {
    for (arrives, other) in [(true, 0), (true, 3), (false, 0), (false, 40)] {
        let mut world = World { percent: 125, ..World::new(2, Counting::Remembers) };
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        let order = Order { minimum: Minimum::Exact(units(50).total()), ..order };
        let ticket = world.rig.send(0, Request::PayOutside { order, details, wait });
        let is_sized = |(_, prepare): &&(BundleId, Prepare)| (1..units(50).0).contains(&prepare.amount);
        let (id, prepare) = world.carry(|_, delivery| delivery.filter(is_sized).cloned());
        if arrives {
            world.receive(&prepare).unwrap();
        }
        *world.stream_total.get_or_insert(0) += units(other).0;
        world.answer(id, vague(Code::T00_INTERNAL_ERROR));
        let Payment { state, sent, in_doubt, .. } = world.finish(ticket);
        let (cost, is_settled) = (Amount(prepare.amount).total(), arrives && other == 0);
        let (wanted, paid) =
            if is_settled { (PaymentState::Complete, cost) } else { (PaymentState::Abandoned, Total::ZERO) };
        assert_eq!((state, sent, in_doubt), (wanted, paid, cost - paid), "{arrives}, {other}");
    }
}
