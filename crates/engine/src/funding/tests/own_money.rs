//! Nothing that belongs to others counts as the node's own.

use tallow_ledger::{Movement, Order};
use tallow_money::Total;

use super::world::*;
use crate::types::history::PayoutState;

fn restart(world: &mut World) {
    world.node.journal.commit();
    world.crash_node();
}

#[test]
fn a_loss_stays_while_the_peer_has_yet_to_capture_what_it_has_earned_since() {
    let mut world = World::new(1, "1000");
    world.order(0, Order::Capture { payer: key(NODE), asset: method().asset(), total: usd("40") }).unwrap();
    world.run(6.0);
    assert!(world.send(0, "45"));
    for _ in 0..2 {
        world.run(1.0);
        assert_eq!((world.lane(0).loss(), world.own_money()), (usd("40"), usd("915")));
        restart(&mut world);
        world.connect();
    }
}

#[test]
fn what_a_peer_withholds_is_stranded_across_a_restart_until_it_releases() {
    let mut world = World::new(1, "100");
    world.credit_customer("60");
    world.payout("rent", "60", None).unwrap();
    world.run_with(6, &[]);
    assert_eq!(world.sheet().stranded, usd("60"));
    restart(&mut world);
    assert_eq!((world.sheet().stranded, world.own_money()), (usd("60"), Total::ZERO));
    world.connect();
    world.run_with(7, &[0]);
    assert_eq!((world.sheet().stranded, world.own_money()), (Total::ZERO, usd("40")));
}

#[test]
fn what_a_peer_has_earned_and_released_is_still_owed() {
    let mut world = World::new(1, "1000");
    assert!(world.send(0, "50"));
    world.set_connected(0, false);
    world.order(0, Order::Release { payer: key(NODE), asset: method().asset(), total: usd("100") }).unwrap();
    world.run(1.0);
    assert_eq!((world.sheet().equity, world.own_money()), (Some(usd("950")), usd("950")));
}

#[test]
fn a_customers_deposit_is_never_the_nodes_own_while_it_is_unread() {
    let mut world = World::new(0, "100");
    world.deposit_for_customer("5000");
    for _ in 0..50 {
        world.run(0.01);
        assert_eq!(world.own_money(), usd("100"));
    }
    assert_eq!(world.customer_balance(), usd("5000"));
}

#[test]
fn a_node_that_starts_while_its_hub_is_down_knows_its_own_money() {
    let mut world = World::new(1, "1000");
    world.deposit_for_customer("500");
    world.run(1.0);
    world.payout("rent", "60", None).unwrap();
    world.run(1.0);
    world.node.checkpoint();
    restart(&mut world);
    assert_eq!(world.own_money(), usd("1000"));
}

#[test]
fn a_withdrawal_waits_for_the_peer_that_has_its_money_and_takes_no_customers() {
    let mut world = World::new(1, "100");
    world.set_connected(0, false);
    world.withdraw("100");
    world.deposit_for_customer("100");
    let (to, asset, memo) = (key(NODE), method().asset(), "nobody".parse().ok());
    world.make(WALLET, Movement::Transfer { to, asset, amount: usd("5"), memo });
    world.run(10.0);
    world.disconnect();
    world.connect();
    world.run(10.0);
    assert_eq!((world.withdraw("100"), world.available(NODE)), (PayoutState::Pending, usd("100")));
    assert_eq!(world.available(WALLET), usd("9900"), "the refund has passed it");
    world.set_connected(0, true);
    world.run_with(2, &[0]);
    assert_eq!(world.withdraw("100"), PayoutState::Paid);
}

#[test]
fn a_withdrawal_that_the_equity_no_longer_covers_is_returned() {
    let mut world = World::new(1, "100");
    world.withdraw("100");
    world.captures_all(0);
    world.deposit_for_customer("100");
    world.run(7.0);
    assert!(matches!(world.withdraw("100"), PayoutState::Returned(_)));
    assert_eq!(world.available(NODE), usd("100"));
}

#[test]
fn a_closed_lane_with_a_fulfill_due_leaves_a_withdrawal_what_the_open_ones_hold() {
    for (peers, amount, is_covered) in [(1, "50", false), (2, "100", true), (2, "100.01", false)] {
        let mut world = World::new(peers, &format!("{peers}00"));
        world.change(0, |books, id| books.count_due(id, "10".parse().unwrap()));
        (1..peers).for_each(|peer| world.set_connected(peer, false));
        world.withdraw(amount);
        world.change(0, |books, id| books.set_limits(id, None));
        world.run(1.0);
        assert_eq!(world.withdraw(amount) == PayoutState::Pending, is_covered, "{amount}");
    }
}

#[test]
fn a_withdrawal_waits_for_a_swap_in_flight_that_needs_its_money() {
    let mut world = World::new(0, "100");
    world.node.machine.promised = Box::new(|_| usd("1"));
    world.withdraw("100");
    world.run(5.0);
    assert_eq!(world.withdraw("100"), PayoutState::Pending);
    world.node.machine.promised = Box::new(|_| Total::ZERO);
    world.run(1.0);
    assert_eq!(world.withdraw("100"), PayoutState::Paid);
}

#[test]
fn parts_of_a_cent_that_no_hub_can_move_are_not_offered() {
    let mut world = World::new(3, "300");
    for peer in 0..3 {
        world.peer_funds(peer, "1");
        world.run(0.1);
        world.receive(peer, "0.008");
    }
    assert_eq!(world.own_money(), usd("300"));
    (0..3).for_each(|peer| world.change(peer, |books, id| books.set_limits(id, None)));
    world.run_with(20, &[0, 1, 2]);
    assert_eq!(world.sheet().equity, Some(usd("300")));
    world.credit_customer("300.024");
    assert_eq!(world.sheet().unbacked, Some(Total::ZERO));
}

#[test]
fn a_loss_stays_while_the_node_has_yet_to_hear_of_a_top_up_that_the_peer_is_using() {
    let mut world = World::new(1, "1000");
    world.order(0, Order::Capture { payer: key(NODE), asset: method().asset(), total: usd("40") }).unwrap();
    world.run(6.0);
    world.node_is_deaf = true;
    assert!(world.send(0, "30") && world.send(0, "25"));
    world.run(1.0);
    assert!(world.hold(NODE, 0).funded > usd("125") && world.send(0, "30"));
    assert_eq!(world.own_money(), usd("875"));
    world.node_is_deaf = false;
    world.disconnect();
    world.connect();
    world.run(1.0);
    assert_eq!((world.lane(0).loss(), world.own_money()), (usd("40"), usd("875")));
}

#[test]
fn an_overdue_flight_is_not_own_money_while_later_packets_hide_its_capture() {
    let mut world = World::new(1, "1000");
    world.change(0, |books, id| {
        books[id].overdue.value = usd("40");
        books[id].flying_out.value = usd("45");
    });
    world.order(0, Order::Capture { payer: key(NODE), asset: method().asset(), total: usd("40") }).unwrap();
    world.run(6.0);
    assert_eq!(world.own_money(), usd("960"));
    world.change(0, |books, id| {
        books[id].flying_out.value = Total::ZERO;
        books.count_owed(id, "45".parse().unwrap());
    });
    world.run(1.0);
    assert_eq!(world.own_money(), usd("915"));
    world.order(0, Order::Capture { payer: key(NODE), asset: method().asset(), total: usd("85") }).unwrap();
    world.run(6.0);
    assert_eq!((world.lane(0).loss(), world.own_money()), (usd("40"), usd("915")), "it counts once");
}
