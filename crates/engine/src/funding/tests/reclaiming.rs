//! An account with no income, whose money is all in its holds.

use tallow_money::Total;

use super::world::*;

/// Every lane is in use, and lane 0 has spent all its credit.
fn spent(peers: u8) -> World {
    let mut world = World::new(peers, &(100 * u32::from(peers)).to_string());
    (1..peers).for_each(|peer| assert!(world.send(peer, &peer.to_string())));
    (0..2).for_each(|_| assert!(world.send(0, "50")));
    world
}

/// The peers that are `willing` release what they are asked for. Lane 0 sends all the packets of 10 that it can,
/// and they are counted.
fn run(world: &mut World, seconds: usize, willing: &[u8]) -> usize {
    let mut sent = 0;
    for _ in 0..seconds * 10 {
        world.answer_asks(willing);
        world.run(0.1);
        sent += usize::from(world.relay(0, "10"));
    }
    sent
}

#[test]
fn f1_a_lane_that_has_run_out_borrows_a_large_packet_every_3_s_however_light_it_is() {
    let mut world = spent(2);
    world.change(1, |books, id| books[id].weight = 1000);
    assert_eq!([3, 3].map(|seconds| run(&mut world, seconds, &[1]) > 0), [true; 2]);
}

#[test]
fn f1_a_lender_keeps_a_large_packet() {
    let mut world = spent(2);
    let sent = run(&mut world, 40, &[1]);
    assert_eq!((sent, world.lane(1).sendable()), (8, usd("10")));
}

#[test]
fn f1_a_peer_that_does_not_release_is_passed_over() {
    assert_eq!(run(&mut spent(3), 3, &[2]), 1);
}

#[test]
fn a_peer_releases_no_more_than_it_is_asked_for_however_often_it_is_asked() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(20.0);
    for (total, released) in [(usd("30"), "30"), (usd("30"), "30"), (Total::MAX, "100")] {
        let id = world.id(0);
        world.node.machine.funding.asked_to_release(id, total);
        world.node.end_round();
        world.run(5.0);
        assert_eq!(world.hold(0, NODE).released, usd(released));
    }
}

#[test]
fn f1_a_lane_that_cannot_be_funded_has_nothing_asked_back_for_it() {
    const WITHOUT_ACCOUNT: u8 = 9;
    for (peer, hold) in [(WITHOUT_ACCOUNT, "100"), (WALLET, "0")] {
        let mut world = World::new(1, "200");
        world.add_lane(peer);
        world.change(peer, |books, id| books[id].limits.as_mut().unwrap().hold = usd(hold));
        world.run(1.0);
        assert!(world.send(0, "0.01")); // Or it would be asked for everything, as idle.
        world.credit_customer("500");
        world.payout("keeps the account short", "500", None).unwrap();
        for _ in 0..5 {
            world.change(peer, |books, id| books.starve(id));
            world.run(1.0);
        }
        assert_eq!(world.node.machine.ask_release, [], "peer {peer}");
    }
}

#[test]
fn f1_a_lane_that_was_refused_is_funded_once_its_peer_has_an_account_though_no_money_is_free() {
    const LATE: u8 = 9;
    let mut world = World::new(0, "100");
    world.add_lane(LATE);
    world.run(2.0);
    world.add_lane(WALLET);
    world.run(20.0);
    assert_eq!(world.available(NODE), Total::ZERO);
    world.deposit(LATE, usd("1"));
    let mut sends = || {
        world.run_with(1, &[WALLET]);
        world.send(LATE, "10")
    };
    assert!((0..15).any(|_| sends()));
}

#[test]
fn a_peer_that_releases_a_cent_at_a_time_still_withholds_the_rest() {
    for is_slow_from_the_start in [false, true] {
        let mut world = World::new(1, "100");
        world.credit_customer("100");
        world.payout("rent", "100", None).unwrap();
        world.run(if is_slow_from_the_start { 0.3 } else { 12.0 });
        for cents in 1..=40 {
            let (payer, asset, total) = (key(NODE), method().asset(), Total(usd("0.01").0 * cents));
            world.order(0, tallow_ledger::Order::Release { payer, asset, total }).unwrap();
            world.run(0.3);
        }
        assert_eq!(world.views()[0].stranded, usd("99.60"));
    }
}
