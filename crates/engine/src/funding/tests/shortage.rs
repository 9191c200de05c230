use std::ops::Range;

use tallow_ledger::Order;
use tallow_money::Total;

use super::world::*;
use crate::books::Load;
use crate::settings::Limits;
use crate::types::event::Event;
use crate::types::history::PayoutState;

/// For each tenth of a second the node earns `income`, and each peer is offered a packet of 10.
fn press(world: &mut World, peers: u8, income: &str, seconds: usize) {
    for _ in 0..seconds * 10 {
        world.deposit(NODE, usd(income));
        (0..peers).for_each(|peer| _ = world.send(peer, "10"));
        world.run(0.1);
    }
}

#[test]
fn f1_200_lanes_share_a_short_account_by_weight_and_none_stalls() {
    let mut world = World::new(200, "0");
    (0..10).for_each(|core| world.change(core, |books, id| books[id].weight = 3));
    press(&mut world, 200, "440", 10); // 20 a second for each unit of weight.
    let funded = |peer| world.hold(NODE, peer).funded.to_f64();
    let (core, small) = ((0..10).map(funded), (10..200).map(funded));
    assert!(small.clone().all(|funded| (140.0..220.0).contains(&funded)), "{:?}", Vec::from_iter(small));
    assert!(core.clone().all(|funded| funded >= 560.0), "{:?}", Vec::from_iter(core));

    let mut totals = std::collections::BTreeMap::new();
    for order in world.batches.concat() {
        let Order::Fund { payee, total, .. } = order else { panic!("{order:?}") };
        let grant = total - totals.insert(payee, total).unwrap_or(Total::ZERO);
        assert!(grant >= usd("10"), "a grant of {grant} cannot carry the largest packet");
    }
}

#[test]
fn f1_payouts_and_lanes_do_not_starve_each_other() {
    let mut world = World::new(20, "0");
    world.credit_customer("2000");
    world.payout("large", "2000", Some(WALLET)).unwrap();
    press(&mut world, 20, "50", 6);
    assert_eq!(world.payout("large", "2000", Some(WALLET)), Ok(PayoutState::Pending));
    assert!((0..20).all(|peer| world.hold(NODE, peer).funded >= usd("60")));
    press(&mut world, 20, "50", 3);
    assert_eq!(world.payout("large", "2000", Some(WALLET)), Ok(PayoutState::Paid));
}

#[test]
fn f1_an_idle_peer_is_asked_to_release_and_keeps_one_packets_worth_unless_a_customer_needs_it() {
    let mut world = World::new(2, "200");
    let carriers: [fn(&mut World, u8, &str) -> bool; 2] = [World::relay, World::send];
    for (carry, credits) in carriers.into_iter().zip([["190", "10"], ["200", "0"]]) {
        for _ in 0..600 {
            world.answer_asks(&[1]);
            carry(&mut world, 0, "10");
            world.run(0.1);
        }
        assert_eq!([0, 1].map(|peer| world.hold(NODE, peer).credit()), credits.map(usd));
    }
}

#[test]
fn f1_a_short_node_captures_at_once_to_fund_its_lanes() {
    let mut world = World::new(1, "100");
    world.peer_funds(0, "100");
    press(&mut world, 1, "0", 2);
    world.receive(0, "30");
    world.run(0.5);
    assert_eq!(world.lane(0).sendable(), usd("30"));
}

#[test]
fn the_operator_hears_of_a_short_account_and_a_low_hold_before_a_packet_fails() {
    let mut world = World::new(1, "100");
    world.node.machine.events.clear();
    for _ in 0..9 {
        assert!(world.send(0, "10"));
        world.run(0.3);
    }
    let short = Event::AccountShort { method: method(), balance: Total::ZERO, wanted: usd("30") };
    let low = Event::HoldLow { peer: key(0), method: method(), sendable: usd("20") };
    assert_eq!(world.node.machine.events, [short, low]);
}

#[test]
fn f1_an_idle_lane_that_has_released_everything_does_not_wait_behind_heavy_ones() {
    let mut world = World::new(3, "300");
    (0..2).for_each(|core| world.change(core, |books, id| books[id].weight = 1000));
    press(&mut world, 2, "0", 2);
    for (released, funded) in [("100", "110"), ("110", "120")] {
        world
            .order(2, Order::Release { payer: key(NODE), asset: method().asset(), total: usd(released) })
            .unwrap();
        press(&mut world, 2, "5", 2);
        assert_eq!(world.hold(NODE, 2).funded, usd(funded));
    }
}

#[test]
fn f1_a_lane_gets_a_packets_worth_of_what_it_released_before_the_others_take_it() {
    let mut world = World::new(2, "200");
    world.change(0, |books, id| books[id].weight = 1000);
    press(&mut world, 1, "0", 2);
    world.order(1, Order::Release { payer: key(NODE), asset: method().asset(), total: usd("100") }).unwrap();
    press(&mut world, 1, "0", 1);
    assert_eq!(world.lane(1).sendable(), usd("10"));
}

/// Relays packets of 10 until one is refused, and counts them.
fn burst(world: &mut World, peer: u8) -> usize {
    (0..).take_while(|_| world.relay(peer, "10")).count()
}

#[test]
fn f1_after_a_burst_a_lane_with_no_income_still_relays_a_large_packet_every_3_s() {
    let mut world = World::new(1, "100");
    assert_eq!(burst(&mut world, 0), 5);
    for _ in 0..5 {
        world.run(3.0);
        assert_eq!(burst(&mut world, 0), 1);
    }
    assert_eq!(world.lane(0).sendable(), Total::ZERO);
}

#[test]
fn f1_small_packets_do_not_eat_a_thin_share_before_a_large_one_fits() {
    let mut world = World::new(1, "100");
    burst(&mut world, 0);
    let mut large = 0;
    for _ in 0..300 {
        world.deposit(NODE, usd("0.3"));
        world.run(0.1);
        large += burst(&mut world, 0);
        while world.relay(0, "0.1") {}
    }
    assert!(large >= 10, "{large} in 30 s");
}

#[test]
fn f1_a_reserve_that_was_spent_is_made_up_before_the_next_burst() {
    let mut world = World::new(1, "100");
    burst(&mut world, 0);
    assert!(world.send(0, "50"));
    for _ in 0..20 {
        world.deposit(NODE, usd("2"));
        world.run(1.0);
        world.relay(0, "0.01");
    }
    burst(&mut world, 0);
    for _ in 0..2 {
        world.run(3.0);
        assert_eq!(burst(&mut world, 0), 1);
    }
}

#[test]
fn a_bundle_that_needs_the_reserve_passes_if_it_keeps_trying() {
    let mut world = World::new(1, "100");
    assert!(world.relay(0, "30"));
    let refusals = (0..100).take_while(|_| {
        world.run(0.5);
        !world.relay(0, "50")
    });
    assert!((1..20).contains(&refusals.count()));
}

#[test]
fn the_nodes_own_customers_may_spend_the_reserve() {
    let mut world = World::new(1, "100");
    burst(&mut world, 0);
    assert!(world.send(0, "50"));
}

#[test]
fn a_lane_keeps_no_reserve_while_its_share_or_the_balance_is_ample() {
    let mut world = World::new(1, "100");
    press(&mut world, 1, "5", 3);
    world.deposit(NODE, usd("40"));
    world.run(0.3);
    assert!(world.lane(0).sendable() >= usd("40"));
    burst(&mut world, 0);
    assert!(world.lane(0).sendable() < usd("10"));

    let mut world = World::new(1, "100");
    burst(&mut world, 0);
    world.deposit(NODE, usd("1000"));
    world.run(1.0);
    assert_eq!(burst(&mut world, 0), 10);
}

#[test]
fn a_node_that_starts_while_its_hub_is_down_relays_on_all_its_credit() {
    let mut world = World::new(1, "1000");
    world.node.journal.commit();
    world.crash_node();
    assert_eq!(burst(&mut world, 0), 10);
}

/// For each tenth of a second, each `busy` lane relays a packet of `size` that peer 0 pays for. Gives the share that pass.
fn circulate(world: &mut World, busy: Range<u8>, peers: u8, size: &str, seconds: usize) -> f64 {
    let (mut passed, willing) = (0, Vec::from_iter(0..peers));
    for _ in 0..seconds * 10 {
        world.answer_asks(&willing);
        for peer in busy.clone() {
            // A node counts both lanes in one step.
            if world.lane(peer).can_relay(Load::of(size.parse().unwrap(), 1)).is_ok() {
                world.receive(0, size);
            }
            passed += u32::from(world.relay(peer, size));
        }
        world.run(0.1);
    }
    f64::from(passed) / (seconds * 10 * busy.len()) as f64
}

#[test]
fn f1_idle_lanes_give_back_what_busy_ones_need() {
    let mut world = World::new(200, "1500");
    world.peer_funds(0, "9000");
    world.run(1.0);
    assert!(world.send(1, "10"));
    circulate(&mut world, 190..200, 200, "1", 20);
    assert_eq!(circulate(&mut world, 190..200, 200, "1", 20), 1.0);
}

#[test]
fn f1_an_idle_lane_with_a_large_limit_takes_nothing_from_the_busy_ones() {
    let mut world = World::new(5, "100");
    world.peer_funds(0, "9000");
    world.run(1.0);
    circulate(&mut world, 1..5, 5, "1", 5);
    world.add_lane(WALLET);
    world.change(WALLET, |books, id| books.set_limits(id, Some(Limits::for_hold(usd("50000")))));
    assert_eq!(circulate(&mut world, 1..5, 5, "1", 30), 1.0);
}

#[test]
fn f1_a_relay_that_earns_back_what_it_spends_rations_nothing() {
    let mut world = World::new(10, "600");
    world.peer_funds(0, "9000");
    world.run(1.0);
    circulate(&mut world, 1..10, 10, "6", 2);
    world.run(11.0);
    assert_eq!(circulate(&mut world, 1..10, 10, "6", 10), 1.0);
}

#[test]
fn f1_weights_count_when_the_income_cannot_keep_every_lane_alive() {
    let mut world = World::new(20, "0");
    (0..2).for_each(|core| world.change(core, |books, id| books[id].weight = 100));
    let core = |world: &World| (world.hold(NODE, 0).funded + world.hold(NODE, 1).funded).to_f64();
    press(&mut world, 20, "8", 40);
    let before = core(&world);
    press(&mut world, 20, "8", 40);
    assert!(core(&world) - before > 0.85 * 3200.0, "{} of 3200", core(&world) - before);
}

#[test]
fn f1_idle_lanes_that_gave_all_to_a_payout_get_their_share_back_beside_busy_ones() {
    let (mut world, all) = (World::new(30, "300"), Vec::from_iter(0..30));
    world.peer_funds(0, "9000");
    world.run(1.0);
    assert!(world.send(1, "10"));
    world.credit_customer("290");
    world.payout("takes all", "290", None).unwrap();
    world.run_with(20, &all);
    assert_eq!(world.lane(20).sendable(), Total::ZERO);
    circulate(&mut world, 1..4, 30, "1", 1);
    world.deposit(NODE, usd("150"));
    circulate(&mut world, 1..4, 30, "1", 3);
    let least = (4..30).map(|peer| world.lane(peer).sendable()).min();
    assert!(least >= Some(usd("1")), "{least:?}");
    assert_eq!(circulate(&mut world, 1..4, 30, "1", 10), 1.0);
}

#[test]
fn f1_a_lane_that_is_nearly_full_takes_nothing_from_one_that_asks() {
    let mut world = World::new(2, "200");
    for _ in 0..20 {
        assert!(world.send(1, "1"));
        press(&mut world, 1, "1", 1);
    }
    assert_eq!(world.hold(NODE, 1).funded, usd("100"));
}
