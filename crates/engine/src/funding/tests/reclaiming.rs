//! An account with no income, whose money is all in its holds.

use tallow_ledger::Order;
use tallow_money::Total;

use super::world::*;
use crate::settings::Limits;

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
            world.order(0, Order::Release { payer, asset, total }).unwrap();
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
    world.order(2, Order::Release { payer, asset, total: usd("10") }).unwrap();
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

/// The peer gives back `total` in all, unasked.
fn release(world: &mut World, peer: u8, total: &str) {
    world
        .order(peer, Order::Release { payer: key(NODE), asset: method().asset(), total: usd(total) })
        .unwrap();
}

/// Four full lanes hold all the money, and `count` more have none.
fn with_empty_lanes(count: u8) -> World {
    let mut world = World::new(4, "400");
    for peer in 4..4 + count {
        world.deposit(peer, usd("1"));
        world.add_lane(peer);
    }
    world.run(0.3);
    world
}

/// Lanes 0 and 1 spend all that they get of `income`, which comes each tenth of a second.
fn compete(world: &mut World, income: &str, tenths: usize) {
    for _ in 0..tenths {
        world.deposit(NODE, usd(income));
        world.run(0.1);
        (0..2).for_each(|peer| while world.send(peer, "1") {});
    }
}

#[test]
fn f1_an_idle_lender_has_a_packet_back_within_3_s_though_heavier_ones_are_owed_more() {
    let mut world = World::new(3, "300");
    (0..2).for_each(|peer| world.change(peer, |books, id| books[id].weight = 1000));
    (0..2).for_each(|peer| (0..3).for_each(|_| assert!(world.send(peer, "10"))));
    world.credit_customer("240");
    world.payout("takes all", "240", Some(WALLET)).unwrap();
    world.run_with(3, &[0, 1, 2]);
    assert_eq!([0, 1, 2].map(|peer| world.lane(peer).sendable()), [Total::ZERO; 3]);
    compete(&mut world, "2", 30);
    assert_eq!(world.lane(2).sendable(), usd("10"));
}

/// Lane 0 weighs a third of lane 1, so its share of 10 a second buys a packet of 10 every 4 s. Gives the
/// tenths of a second at which it sends one, once both have had enough to be advanced any.
fn packets_of_the_light_lane() -> Vec<usize> {
    let mut world = World::new(2, "200");
    world.change(1, |books, id| books[id].weight = 3);
    let mut step = |income| {
        world.deposit(NODE, usd(income));
        world.run(0.1);
        while world.send(1, "10") {}
        (0..).take_while(|_| world.send(0, "10")).count() > 0
    };
    (0..100).for_each(|_| _ = step("20"));
    (0..100).filter(|_| step("1")).collect()
}

#[test]
fn f1_a_lane_whose_share_is_too_slow_is_advanced_a_packet_within_3_s() {
    let sent = [&[0], &packets_of_the_light_lane()[..], &[100]].concat();
    assert!(sent.windows(2).all(|pair| pair[1] - pair[0] <= 30), "{sent:?}");
}

#[test]
fn f1_a_wide_lane_is_advanced_one_packet_for_each_wait_and_not_one_in_each_batch() {
    let mut world = World::new(2, "200");
    world.change(0, |books, id| books.set_limits(id, Some(Limits::for_hold(usd("1000")))));
    compete(&mut world, "10", 100);
    let funded = |world: &World| world.hold(NODE, 0).funded.to_f64();
    world.change(1, |books, id| books[id].weight = 1000);
    compete(&mut world, "1", 30);
    let before = funded(&world);
    compete(&mut world, "1", 100);
    let got = funded(&world) - before;
    assert!(got <= 15.0, "it got {got} of 100");
}

#[test]
fn f1_credit_that_a_peer_gives_back_does_not_make_a_draining_account_pass_over_empty_lanes() {
    let mut world = with_empty_lanes(36);
    assert!(world.send(0, "30"));
    world.run(1.0);
    release(&mut world, 1, "100");
    world.run(0.5);
    let got = world.hold(NODE, 0).funded - usd("100");
    assert!(got < usd("10"), "it got {got} of 100, beside 36 empty lanes");
}

#[test]
fn f1_while_a_bundle_borrows_the_other_lanes_get_only_their_shares() {
    let mut world = with_empty_lanes(4);
    world.change(2, |books, id| books[id].weight = 1000);
    assert!(world.send(2, "30"));
    world.run(60.0);
    assert!(world.send(2, "0.01")); // It asks, but leaves its credit unused.
    (0..10).for_each(|_| assert!(world.send(0, "10")));
    assert!(!world.send(0, "10"));
    world.run(2.0);
    release(&mut world, 1, "40");
    world.run(0.5);
    assert!(world.send(0, "10"));
    let got = [4, 5, 6, 7].map(|peer| world.hold(NODE, peer).funded);
    assert!(got.iter().all(|it| *it < usd("1")), "{got:?}");
}

/// Both lanes ask. A payout has taken the last 70 of lane 0, and lane 1 has spent `spent` and lent nothing.
fn with_a_lender(spent: usize) -> World {
    let mut world = World::new(2, "200");
    (0..3).for_each(|_| assert!(world.send(0, "10")));
    (0..spent / 10).for_each(|_| assert!(world.send(1, "10")));
    world.credit_customer("70");
    world.payout("takes the rest", "70", Some(WALLET)).unwrap();
    world.run(0.3);
    release(&mut world, 0, "70");
    world.run(0.5);
    world
}

#[test]
fn f1_a_lender_that_is_advanced_a_packet_is_still_repaid_before_another_lane_gets_new_money() {
    let mut world = with_a_lender(30);
    world.deposit(NODE, usd("40"));
    world.run(0.5);
    assert_eq!([0, 1].map(|peer| world.hold(NODE, peer).funded), ["140", "100"].map(usd));
}

#[test]
fn f1_a_heavy_lane_is_advanced_no_new_money_before_a_lender_has_had_any() {
    let mut world = with_a_lender(100);
    world.change(1, |books, id| books[id].weight = 3);
    compete(&mut world, "1", 65);
    assert_eq!(world.hold(NODE, 1).funded, usd("100"));
    compete(&mut world, "1", 35);
    assert!(world.hold(NODE, 1).funded >= usd("115"), "it has its share once the lender is repaid");
}

#[test]
fn f1_idle_lanes_of_a_draining_account_give_up_only_what_is_lacking() {
    let mut world = World::new(5, "500");
    (0..10).for_each(|_| assert!(world.send(0, "10")));
    assert!(!world.send(0, "10"));
    world.run_with(2, &[1, 2, 3, 4]);
    assert!(world.send(0, "10"));
    let released: Total = (1..5).map(|peer| world.hold(NODE, peer).released).sum();
    assert!(released <= usd("20"), "they gave up {released}");
}
