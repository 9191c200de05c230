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

#[test]
fn f1_a_lane_that_gives_credit_back_can_still_relay_a_large_packet() {
    let mut world = World::new(1, "100");
    assert!(world.relay(0, "50"));
    world.run(1.0);
    assert!(world.lane(0).reserved > Total::ZERO);
    world.credit_customer("20");
    world.payout("needs a loan", "20", Some(WALLET)).unwrap();
    world.run_with(1, &[0]);
    assert_eq!(world.hold(NODE, 0).released, usd("20"));
    assert!(world.relay(0, "10"));
}

#[test]
fn f1_an_idle_lane_lends_before_a_richer_one_that_is_in_use() {
    let mut world = World::new(3, "300");
    let (payer, asset) = (key(NODE), method().asset());
    world.credit_customer("20");
    world.order(2, tallow_ledger::Order::Release { payer, asset, total: usd("10") }).unwrap();
    world.payout("leaves the idle lane poorer", "10", Some(WALLET)).unwrap();
    world.run(1.0);
    assert!(world.send(1, "1") && world.send(0, "50"));
    world.payout("needs a loan", "10", Some(WALLET)).unwrap();
    world.run_with(2, &[1, 2]);
    assert_eq!([1, 2].map(|peer| world.hold(NODE, peer).released), ["0", "20"].map(usd));
}

#[test]
fn f1_a_light_lane_does_not_borrow_its_way_past_its_share_of_an_income() {
    let mut world = spent(3);
    world.change(1, |books, id| books[id].weight = 1000);
    let before = world.hold(NODE, 0).funded;
    for _ in 0..600 {
        world.deposit(NODE, usd("2"));
        world.answer_asks(&[1, 2]);
        world.run(0.1);
        world.relay(0, "10");
        world.relay(1, "2.5");
        world.relay(2, "0.01");
    }
    let got = world.hold(NODE, 0).funded - before;
    assert!(got <= usd("120"), "it got {got} of 1,200");
}

#[test]
fn f1_a_lane_that_asks_and_uses_its_credit_does_not_lend_it() {
    let mut world = spent(2);
    assert!(world.send(1, "30"));
    for _ in 0..20 {
        assert!(world.send(1, "3"));
        run(&mut world, 1, &[1]);
    }
    assert_eq!(world.hold(NODE, 1).released, Total::ZERO);
}

#[test]
fn f1_a_trickle_does_not_keep_a_lanes_credit_from_a_customers_payment() {
    let mut world = World::new(1, "100");
    assert!(world.send(0, "30"));
    world.run(90.0);
    world.add_lane(WALLET);
    let mut passes = || {
        assert!(world.send(0, "0.01"));
        world.run_with(1, &[0]);
        world.send(WALLET, "50")
    };
    assert!((0..3).any(|_| passes()));
}
