mod capital;
mod deposits;
mod endings;
mod lost_books;
mod lost_lines;
mod lying_hub;
mod own_money;
mod payouts;
mod reclaiming;
mod refunds;
mod restores;
mod rollback;
mod shortage;
mod world;

use tallow_ledger::{Movement, Order};
use tallow_money::Total;

use self::world::*;
use super::outbox::MAX_PENDING;
use crate::books::Load;
use crate::types::event::Event;
use crate::types::request::Refusal;

#[test]
fn p1_a_peer_that_captures_every_top_up_takes_no_more_than_the_hold_limit() {
    let mut world = World::new(1, "10000");
    for _ in 0..30 {
        world.captures_all(0);
        world.send(0, "7");
        world.change(0, |books, id| books.starve(id)); // It also cries T04.
        world.run(1.0);
    }
    world.captures_all(0);
    world.run(6.0);
    assert_eq!(world.hold(NODE, 0).captured, usd("210") + usd("100"));
    assert_eq!(world.lane(0).loss(), usd("100"));
    assert!(world.node.machine.events.iter().any(|event| matches!(event, Event::Drift { .. })));
}

#[test]
fn p1_no_top_up_capture_or_release_leaves_before_its_counters_are_durable() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(20.0);
    let before = (world.hold(NODE, 0), world.hold(0, NODE));
    world.node_disk_works = false;
    assert!(world.send(0, "50"));
    world.receive(0, "40");
    let id = world.id(0);
    world.node.machine.funding.asked_to_release(id, Total::MAX);
    world.node.end_round();
    world.run(20.0);
    assert_eq!((world.hold(NODE, 0), world.hold(0, NODE)), before);

    world.node_disk_works = true;
    world.run(1.0);
    assert_eq!(world.hold(NODE, 0).funded, usd("150"));
    assert_eq!((world.hold(0, NODE).captured, world.hold(0, NODE).released), (usd("40"), usd("60")));
}

#[test]
fn p1_credit_is_only_what_the_hub_reports_for_this_very_lane() {
    let mut world = World::new(2, "1000");
    world.peer_funds(0, "1");
    world.peer_funds(1, "1000");
    world.order(0, Order::Fund { payee: key(1), asset: method().asset(), total: usd("1000") }).unwrap();
    world.run(1.0);
    assert_eq!(world.lane(0).unused(), usd("1"));
}

#[test]
fn p1_a_release_spares_packets_in_flight_and_waits_out_a_restart() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(1.0);
    world.change(0, |books, id| books[id].flying_in = Load { value: usd("30.005"), count: 1 });
    let id = world.id(0);
    world.node.machine.funding.asked_to_release(id, Total::MAX);
    world.node.end_round();
    world.run(10.0);
    assert_eq!(world.hold(0, NODE).released, Total::ZERO);
    world.run(6.0);
    assert_eq!(world.hold(0, NODE).released, usd("69.99"));
}

#[test]
fn a_release_that_had_to_wait_is_dropped_once_the_peer_uses_the_lane() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(1.0);
    let id = world.id(0);
    world.node.machine.funding.asked_to_release(id, Total::MAX);
    world.node.end_round();
    world.run(5.0);
    world.receive(0, "1");
    world.run(20.0);
    assert_eq!(world.hold(0, NODE).released, Total::ZERO);
}

#[test]
fn p6_what_is_under_the_hubs_unit_settles_once_it_adds_up_across_a_crash() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    for captured in ["0.01", "0.03"] {
        world.run(1.0);
        world.receive(0, "0.015");
        world.run(3.0);
        assert_eq!(world.hold(0, NODE).captured, usd(captured));
        world.crash_node();
        world.connect();
    }
}

#[test]
fn p6_more_than_the_credit_gets_through_a_hub_that_keeps_failing() {
    let mut world = World::new(1, "2000");
    let (mut sent, mut refused) = (0, 0);
    for step in 0..2000 {
        if sent < 120 {
            if world.send(0, "10") { sent += 1 } else { refused += 1 }
        }
        match step % 70 {
            0 => world.crash_hub(),
            40 => world.connect(),
            _ => world.run(0.01),
        }
    }
    assert!(sent == 120 && refused > 0, "{sent} sent, {refused} refused");
    assert!(world.hold(NODE, 0).funded >= usd("1200"));
}

#[test]
fn p6_a_node_starts_and_forwards_without_its_hub_and_settles_when_it_returns() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(0.1);
    world.node.checkpoint();
    world.crash_hub();
    world.crash_node();
    world.receive(0, "20");
    assert_eq!([(); 3].map(|()| world.send(0, "50")), [true, true, false]);
    world.run(60.0);
    world.connect();
    world.run(0.1);
    assert_eq!((world.hold(NODE, 0).funded, world.hold(0, NODE).captured), (usd("200"), usd("20")));
}

#[test]
fn p6_a_hub_that_stays_away_costs_no_work_and_no_more_than_a_full_outbox() {
    let mut world = World::new(1, "100");
    world.credit_customer("20000");
    assert!(world.relay(0, "30"));
    world.run(1.0);
    world.crash_hub();
    let mut payout = |number: usize| world.payout(&number.to_string(), "1", None);
    assert!((0..MAX_PENDING / 2).all(|number| payout(number).is_ok()));
    assert!(matches!(payout(MAX_PENDING), Err(Refusal::Busy(_))));

    world.run(1.0);
    let rounds = world.node_rounds;
    world.run(3600.0);
    assert_eq!(world.node_rounds, rounds);
    for _ in 0..60 {
        world.relay(0, "10");
        world.run(1.0);
    }
    assert_eq!(world.lane(0).sendable(), Total::ZERO, "its reserve is let out without the hub");

    world.deposit(NODE, usd("10100"));
    world.connect();
    world.run(30.0);
    assert_eq!((world.node.machine.funding.pending_payouts(), world.lane(0).sendable()), (0, usd("100")));
}

#[test]
fn a_silent_hub_is_dialled_again_and_what_it_missed_is_counted_once() {
    let mut world = World::new(1, "1000");
    world.node_is_deaf = true;
    world.peer_funds(0, "100");
    world.change(0, |books, id| books.starve(id));
    world.run(3.0);
    world.node_is_deaf = false;
    assert_eq!(world.lane(0).unused(), Total::ZERO);
    world.run(4.0);
    assert_eq!(world.lane(0).unused(), usd("100"));
}

#[test]
fn a_small_top_up_goes_on_the_timer_or_when_the_lane_is_starved() {
    let mut world = World::new(2, "1000");
    world.send(0, "1");
    world.send(1, "1");
    world.change(1, |books, id| books.starve(id));
    world.run(0.5);
    assert_eq!([0, 1].map(|peer| world.hold(NODE, peer).funded), [usd("100"), usd("101")]);
    world.run(10.0);
    assert_eq!(world.hold(NODE, 0).funded, usd("101"));
}

#[test]
fn a_peer_without_an_account_is_retried_ever_less_often_and_funded_once_it_has_one() {
    let mut world = World::new(1, "1000");
    world.add_lane(9);
    world.run(60.0);
    assert!(world.batches.len() < 15, "{} batches", world.batches.len());
    world.deposit(9, Total::ZERO);
    world.run(11.0);
    assert_eq!(world.hold(NODE, 9).funded, usd("100"));
}

#[test]
fn a_lane_that_is_added_later_finds_the_hold_that_its_peer_has_funded() {
    let mut world = World::new(0, "1000");
    world.deposit(9, usd("50"));
    world.peer_funds(9, "50");
    world.run(1.0);
    world.add_lane(9);
    world.run(0.1);
    assert_eq!(world.lane(9).unused(), usd("50"));
}

#[test]
fn closing_a_lane_captures_what_was_earned_and_releases_the_rest_and_any_top_up_that_crossed() {
    let mut world = World::new(1, "1000");
    world.peer_funds(0, "100");
    world.run(20.0);
    world.receive(0, "30");
    world.change(0, |books, id| books[id].limits = None);
    world.run(3.0);
    assert_eq!((world.hold(0, NODE).captured, world.hold(0, NODE).released), (usd("30"), usd("70")));
    assert_eq!(world.node.machine.ask_release, [(world.id(0), usd("100"))]);

    world.order(0, Order::Release { payer: key(NODE), asset: method().asset(), total: usd("100") }).unwrap();
    world.peer_funds(0, "200");
    world.run(30.0);
    assert_eq!(world.available(NODE), usd("1030"), "a closed lane is not funded again");
    assert_eq!((world.hold(0, NODE).released, world.node.machine.ask_release.len()), (usd("170"), 1));
}

#[test]
fn p7_a_node_on_old_books_halts_and_settles_nothing() {
    let mut world = World::new(1, "1000");
    let old_disk = world.node.journal.clone();
    world.send(0, "50");
    world.run(1.0);
    let batches = world.batches.len();
    world.disconnect();
    world.node.journal = old_disk;
    world.crash_node();
    world.send(0, "40");
    world.connect();
    world.run(20.0);
    assert!(world.node.machine.funding.halted().is_some_and(|cause| cause.contains("books are old")));
    assert_eq!(world.batches.len(), batches);
}

#[test]
fn p7_a_node_that_may_have_been_replaced_does_not_call_its_books_old_until_it_commits() {
    let mut world = World::new(1, "1000");
    let old_disk = world.node.journal.clone();
    world.send(0, "50");
    world.run(1.0);
    let batches = world.batches.len();
    world.disconnect();
    world.node.journal = old_disk;
    world.crash_node();
    world.node_disk_works = false;
    let record = crate::store::Record::ClosedUntil(tallow_wire::WallTime(0));
    world.node.call(|_, cx| record.append(cx, tallow_journal::Urgency::Now));
    world.connect();
    world.run(2.0);
    assert_eq!(world.node.machine.funding.halted(), None);
    world.node_disk_works = true;
    world.run(1.0);
    assert!(world.node.machine.funding.halted().is_some());
    assert_eq!(world.batches.len(), batches);
}

#[test]
fn p7_nothing_that_a_peer_does_and_no_crash_makes_a_node_halt() {
    let mut world = World::new(1, "1000");
    for step in 1..40 {
        world.captures_all(0);
        world.peer_funds(0, &(step * 100).to_string());
        let memo = Some(customer());
        world.make(0, Movement::Transfer { to: key(NODE), asset: method().asset(), amount: usd("1"), memo });
        world.send(0, "25");
        world.run(f64::from(step) / 100.0);
        world.crash_node();
        world.connect();
    }
    world.run(1.0);
    assert_eq!(world.node.machine.funding.halted(), None);
    assert_eq!(world.customer_balance(), usd("39"), "each deposit is credited once");
}

#[test]
fn an_idle_node_only_pings_and_a_busy_one_sends_a_few_batches_a_second() {
    let mut world = World::new(200, "100000");
    let (rounds, batches) = (world.node_rounds, world.batches.len());
    world.run(60.0);
    assert!(world.node_rounds - rounds <= 4, "{} rounds", world.node_rounds - rounds);
    assert_eq!(world.batches.len(), batches);
    for peer in (0..200).cycle().take(1000) {
        assert!(world.send(peer, "30"));
        world.run(0.01);
    }
    assert!(world.batches.len() - batches <= 51, "{} batches in 10 s", world.batches.len() - batches);
}
