//! A hub whose every copy goes back to a snapshot.

use tallow_ledger::{Movement, Order};
use tallow_money::Total;
use tallow_wire::Endpoint;

use super::restores::{join, restore};
use super::world::*;
use crate::store::Side;
use crate::types::event::Event;

fn deposit(world: &mut World, amount: &str) {
    let (to, asset, memo) = (key(NODE), method().asset(), Some(customer()));
    world.make(WALLET, Movement::Transfer { to, asset, amount: usd(amount), memo });
}

fn alerts(world: &World) -> usize {
    world.node.machine.events.iter().filter(|event| matches!(event, Event::HubWentBack { .. })).count()
}

fn hub_is_up(world: &World) -> bool {
    world.views()[0].hub_up
}

#[test]
fn p7_a_hub_that_has_lost_anything_is_down_until_it_has_it_back() {
    let losses: [fn(&mut World); 4] = [
        |world| deposit(world, "5"),
        |world| _ = world.payout("rent", "1", Some(WALLET)).unwrap(),
        |world| world.peer_funds(0, "100"),
        |world| assert!(world.send(0, "50")),
    ];
    for (number, (loss, restarts)) in
        losses.into_iter().flat_map(|loss| [(loss, false), (loss, true)]).enumerate()
    {
        let mut world = World::new(1, "1000");
        world.credit_customer("10");
        let snapshot = world.hub.journal.clone();
        loss(&mut world);
        world.run(1.0);
        world.node.checkpoint();
        let (balance, counters) = (world.customer_balance(), *world.lane(0).counters());

        let latest = std::mem::replace(&mut world.hub.journal, snapshot);
        world.crash_hub();
        if restarts {
            world.crash_node();
        }
        // The statement is as long as it was, or longer, before the node is back.
        (0..2).for_each(|_| deposit(&mut world, "700"));
        world.peer_funds(0, "7");
        world.connect();
        let batches = world.batches.len();
        world.run(60.0);
        assert_eq!((hub_is_up(&world), alerts(&world), world.batches.len()), (false, 1, batches), "{number}");
        assert_eq!((world.customer_balance(), *world.lane(0).counters()), (balance, counters), "{number}");

        world.hub.journal = latest;
        world.crash_hub();
        world.connect();
        deposit(&mut world, "3");
        world.run(1.0);
        assert_eq!((hub_is_up(&world), world.customer_balance()), (true, balance + usd("3")), "{number}");
    }
}

#[test]
fn p7_a_hub_that_lost_only_what_it_never_told_the_node_is_trusted() {
    let mut world = World::new(1, "1000");
    world.disconnect();
    let snapshot = world.hub.journal.clone();
    deposit(&mut world, "5");
    world.hub.journal = snapshot;
    world.crash_hub();
    assert_eq!(world.customer_balance(), Total::ZERO);
    deposit(&mut world, "7000");
    world.connect();
    world.run(1.0);
    assert_eq!((hub_is_up(&world), alerts(&world), world.customer_balance()), (true, 0, usd("7000")));
}

fn add_a_row(world: &mut World) {
    let row = |at| tallow_journal::Entry { key: [1; 16], owner: String::new(), at, value: Vec::new() };
    world.node.call(|_, cx| cx.journal.archive(row(cx.now.wall)));
    world.run(0.1);
}

/// The node is put back to before a change that needed no order.
fn put_back_after(change: fn(&mut World)) -> World {
    let mut world = World::new(1, "1000");
    world.run(3.0);
    let old_disk = world.node.journal.clone();
    change(&mut world);
    world.disconnect();
    world.node.journal = old_disk;
    world.crash_node();
    world
}

#[test]
fn p7_a_node_that_went_back_halts_though_it_had_given_the_hub_no_order() {
    assert!(is_halted_on_old_books(&mut put_back_after(add_a_row)));
}

#[test]
fn p7_so_it_does_if_only_balances_had_moved_as_by_a_clients_packets() {
    let mut world = put_back_after(|world| {
        let [payer, shop] = ["payer", "shop"].map(|name| name.parse().unwrap());
        world.node.call(|node, cx| node.post(cx, Side::Customer(payer), Side::Customer(shop), "1"));
        world.run(0.1);
    });
    assert!(is_halted_on_old_books(&mut world));
}

fn is_halted_on_old_books(world: &mut World) -> bool {
    world.connect();
    world.run(2.0);
    world.node.machine.funding.halted().is_some_and(|cause| cause.contains("books are old"))
}

#[test]
fn p7_a_hub_where_the_node_has_no_account_shows_that_it_went_back_under_any_name() {
    let rename = |world: &mut World, from: &str, to: &str| {
        let endpoint = Endpoint { key: key(HUB), address: "hub:1".into() };
        world.disconnect();
        world.node.call(|node, cx| {
            node.funding.set_hub(cx, from.parse().unwrap(), None);
            node.funding.set_hub(cx, to.parse().unwrap(), Some(&endpoint));
        });
        world.run(1.0);
    };
    let mut world = World::unfunded(0);
    let (name, old_disk) = (method().hub().to_string(), world.node.journal.clone());
    for (from, to) in [(&name[..], "other"), ("other", &name)] {
        world.connect();
        add_a_row(&mut world);
        world.run(1.0);
        rename(&mut world, from, to);
        assert!(
            !is_halted_on_old_books(&mut world)
                && !world.node.machine.funding.has_dealt_with(to.parse().unwrap())
        );
        world.disconnect();
    }
    world.node.journal = old_disk;
    world.crash_node();
    assert!(is_halted_on_old_books(&mut world));
}

#[test]
fn p7_history_that_was_made_while_the_hub_was_down_is_witnessed_after_a_restart() {
    let mut world = World::new(1, "1000");
    world.run(3.0);
    let old_disk = world.node.journal.clone();
    world.disconnect();
    add_a_row(&mut world);
    world.crash_node();
    world.connect();
    world.run(1.0);
    world.disconnect();
    world.node.journal = old_disk;
    world.crash_node();
    assert!(is_halted_on_old_books(&mut world));
}

#[test]
fn p7_books_that_no_mirror_vouched_for_await_a_hub_through_any_restart() {
    let awaits = |world: &World| !world.node.machine.funding.awaited_hubs().is_empty();
    for (is_old, has_accepted_loss) in [(false, false), (true, false), (true, true)] {
        let mut world = if is_old { put_back_after(add_a_row) } else { World::new(1, "1000") };
        world.disconnect();
        for has_restarted_copies in [true, false] {
            world.node.journal.has_restarted_copies = has_restarted_copies;
            world.crash_node();
            world.run(60.0);
            assert!(awaits(&world));
        }
        world.node.journal.has_accepted_loss = has_accepted_loss;
        world.crash_node();
        assert_eq!(awaits(&world), !has_accepted_loss);
        let halts = is_old && !has_accepted_loss;
        assert_eq!((is_halted_on_old_books(&mut world), awaits(&world)), (halts, halts));
    }
}

#[test]
fn a_node_that_accepts_its_loss_goes_on_from_the_hubs_batch_for_good() {
    let mut world = put_back_after(add_a_row);
    for has_accepted_loss in [true, false] {
        world.node.journal.has_accepted_loss = has_accepted_loss;
        world.connect();
        world.run(2.0);
        assert!(world.node.machine.funding.halted().is_none() && world.views()[0].hub_up);
        world.disconnect();
        world.crash_node();
    }
}

#[test]
fn a_lane_that_only_the_lost_books_had_goes_on_from_what_they_captured() {
    let mut world = World::new(0, "0");
    let old_disk = world.node.journal.clone();
    world.deposit(0, usd("1000"));
    world.add_lane(0);
    world.peer_funds(0, "70");
    world.run(1.0);
    world.receive(0, "40");
    world.run(3.0);
    world.disconnect();
    world.node.journal = old_disk;
    for has_accepted_loss in [true, false] {
        world.node.journal.has_accepted_loss = has_accepted_loss;
        world.crash_node();
        world.connect();
        world.run(1.0);
    }
    world.add_lane(0);
    world.run(1.0);
    assert_eq!(world.lane(0).unused(), usd("30"));
    world.receive(0, "20");
    world.run(3.0);
    assert_eq!(world.hold(0, NODE).captured, usd("60"));
}

#[test]
fn credit_that_the_lost_books_may_have_used_counts_only_once_the_hub_has_shown_it() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(1.0);
    world.node.journal.commit();
    let old_disk = world.node.journal.clone();
    world.receive(0, "40");
    world.run(3.0);
    world.disconnect();
    world.node.journal = old_disk;
    for has_accepted_loss in [true, false, true] {
        world.node.journal.has_accepted_loss = has_accepted_loss;
        world.crash_node();
        world.node.journal.commit();
        assert_eq!(world.lane(0).unused(), Total::ZERO);
    }
    world.connect();
    world.run(1.0);
    assert_eq!(world.lane(0).unused(), usd("60"));
    world.receive(0, "20");
    world.run(3.0);
    assert_eq!(world.hold(0, NODE).captured, usd("60"));
}

#[test]
fn old_books_that_are_also_ahead_of_their_hub_go_on_from_what_the_lost_books_captured() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(1.0);
    let snapshot = world.hub.journal.clone();
    world.order(0, Order::Release { payer: key(NODE), asset: method().asset(), total: usd("50") }).unwrap();
    world.run(3.0);
    assert_eq!(world.lane(0).counters().hold_out.released, usd("50"));
    world.node.journal.commit();
    let old_disk = world.node.journal.clone();
    restore(&mut world, &snapshot, true);
    assert!(join(&mut world));
    world.receive(0, "40");
    world.run(3.0);
    world.disconnect();
    world.node.journal = old_disk;
    world.node.journal.has_accepted_loss = true;
    world.crash_node();
    assert!(join(&mut world));
    assert_eq!(world.lane(0).unused(), usd("60"));
    world.receive(0, "20");
    world.run(3.0);
    assert_eq!(world.hold(0, NODE).captured, usd("60"));
}

#[test]
fn books_that_their_operator_vouches_for_await_no_hub_and_keep_their_credit() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(1.0);
    world.node.journal.commit();
    world.node.journal.has_restarted_copies = true;
    for is_vouched_for in [false, true, false] {
        world.crash_node_and(|_| ());
        assert!(!is_vouched_for || world.node.call(|node, cx| node.funding.vouch(cx)));
        world.node.journal.commit();
        assert_eq!(world.node.machine.funding.awaited_hubs().is_empty(), is_vouched_for);
        assert_eq!(world.lane(0).unused(), usd("100"));
    }
}
