//! Thousands of one sender's packets or payments that fail in the same instant.

use std::time::Duration;

use tallow_engine::{Account, Change, Order, Output, Payment, Reply, Request, Ticket, business};
use tallow_ilp::Prepare;
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Name};

use crate::packets::{PREIMAGE, answer, broken, delivery, fulfill, send, send_as, unpaid, with_senders};
use crate::support::*;
use crate::swaps::{in_euros, market_layout, price_the_euro};

const FLOOD: usize = 3_000;
const ROUND: Duration = Duration::from_millis(1);

/// Node 0's client has the flood, and then one packet of another sender. Returns in the round that ends the first.
fn fail_together(are_rejected: bool) -> (Rig, Vec<Ticket>) {
    let [flooder, other] = ["flooder", "other"].map(|name| name.parse::<Name>().unwrap());
    let mut rig = with_senders(&[flooder, other]).start(1);
    let expires = rig.mesh.wall(Process::Node(0)) + SECOND * 5;
    let prepare = Prepare {
        amount: 1,
        expires_at_ms: expires.0,
        condition: [1; 32],
        destination: format!("{}.client", Rig::address(0)),
        data: Vec::new(),
    };
    let send = |(number, account): (usize, Name)| {
        let prepare = Prepare { condition: tallow_wire::sha256(&number.to_le_bytes()), ..prepare.clone() };
        rig.send(0, Request::Send { account, prepare })
    };
    let tickets = Vec::from_iter([flooder; FLOOD].into_iter().chain([other]).enumerate().map(send));
    rig.run(SECOND);
    assert_eq!(answered(&rig, &tickets), 0);
    for (node, output) in std::mem::take(&mut rig.outputs).into_iter().filter(|_| are_rejected) {
        if let Output::Deliver { id, .. } = output {
            rig.send(node, broken(id));
        }
    }
    rig.run_until(|rig| answered(rig, &tickets) > 0);
    (rig, tickets)
}

fn answered(rig: &Rig, tickets: &[Ticket]) -> usize {
    tickets.iter().filter(|ticket| rig.reply(**ticket).is_some()).count()
}

#[test]
fn a_burst_is_listed_over_many_rounds_and_another_senders_packet_does_not_wait_for_it() {
    for are_rejected in [false, true] {
        let (mut rig, tickets) = fail_together(are_rejected);
        rig.run(ROUND * 2);
        let early = answered(&rig, &tickets);
        assert!(early < FLOOD / 3 && rig.reply(tickets[FLOOD]).is_some(), "{early}");
        rig.run(SECOND / 10);
        assert_eq!((answered(&rig, &tickets), unpaid(&mut rig, 0).len()), (FLOOD + 1, FLOOD + 1));
    }
}

#[test]
fn a_crash_in_the_middle_of_a_burst_leaves_each_packet_listed_once() {
    for are_rejected in [false, true] {
        let (mut rig, _) = fail_together(are_rejected);
        rig.run(ROUND * 8);
        rig.kill(Process::Node(0), Disk::Kept);
        rig.heal(Process::Node(0));
        rig.run(SECOND * 6);
        let listed = Vec::from_iter(unpaid(&mut rig, 0).iter().map(|packet| packet.amount));
        assert_eq!(listed, [Amount(1); FLOOD + 1]);
    }
}

fn send_empty_packets(rig: &mut Rig) -> Vec<Ticket> {
    let expires = rig.mesh.wall(Process::Node(0)) + SECOND * 5;
    Vec::from_iter((0..FLOOD).map(|_| send_as(rig, (0, customer()), 0, |it| it.expires_at_ms = expires.0)))
}

/// All are due by the end of a pause.
#[track_caller]
fn assert_answered_over_many_rounds(rig: &mut Rig, tickets: &[Ticket]) {
    rig.run(SECOND);
    assert_answered_over_many_rounds_after_a_pause(rig, tickets);
}

#[track_caller]
fn assert_answered_over_many_rounds_after_a_pause(rig: &mut Rig, tickets: &[Ticket]) {
    assert_eq!(answered(rig, tickets), 0);
    pause(rig, 0);
    rig.run(SECOND * 10);
    rig.heal(Process::Node(0));
    rig.run_until(|rig| answered(rig, tickets) > 0);
    assert!(answered(rig, tickets) < FLOOD);
    rig.run(SECOND / 10);
    assert_eq!(answered(rig, tickets), FLOOD);
}

#[test]
fn packets_of_nothing_expire_over_many_rounds() {
    let mut rig = Rig::line(2).start(1);
    let tickets = send_empty_packets(&mut rig);
    assert_answered_over_many_rounds(&mut rig, &tickets);
}

#[test]
fn payments_and_waits_time_out_over_many_rounds() {
    for (timeout_s, wait) in [(5, SECOND * 60), (60, SECOND * 5)] {
        let mut rig = Rig::line(2).start(1);
        rig.kill(Process::Node(1), Disk::Kept);
        rig.run(SECOND * 10);
        let tickets = Vec::from_iter((0..FLOOD).map(|_| {
            let order = Order { timeout_s, ..rig.order(1, Amount(10_000)) };
            rig.send(0, Request::Pay { order, wait })
        }));
        assert_answered_over_many_rounds(&mut rig, &tickets);
    }
}

#[test]
fn a_packet_that_expires_behind_a_burst_is_still_asked_about_after_a_pause() {
    for paused_ms in (14_000..15_700).step_by(200) {
        let mut rig = Rig::line(3).start(30);
        let (ticket, id) = (send(&mut rig, 0, 2, units(10)), delivery(&mut rig).0);
        send_empty_packets(&mut rig);
        rig.run(SECOND / 10);
        pause(&mut rig, 0);
        fulfill(&mut rig, 2, id, PREIMAGE);
        rig.run(SECOND * paused_ms / 1_000);
        rig.heal(Process::Node(0));
        assert!(answer(&mut rig, ticket).is_ok(), "after {paused_ms} ms");
    }
}

#[test]
fn payments_that_waited_for_a_price_go_on_over_many_rounds() {
    let mut layout = market_layout();
    layout.settings[1].maker.iter_mut().for_each(|maker| (maker.reprice_ms, maker.valid_ms) = (100, 1_500));
    let mut rig = layout.start(1);
    price_the_euro(&mut rig, "1.25");
    let first = in_euros(&mut rig, 2, units(1));
    assert_eq!(pay(&mut rig, 0, first).failure, None);
    pause(&mut rig, 1);
    rig.run(SECOND * 16 / 10);
    let tickets = Vec::from_iter((0..FLOOD).map(|_| {
        let order = Order { timeout_s: 1, ..in_euros(&mut rig, 2, Amount(10_000)) };
        rig.begin(0, order)
    }));
    rig.run(SECOND / 100);
    assert_answered_over_many_rounds_after_a_pause(&mut rig, &tickets);
}

/// Node 0's customer has payments that wait for node 1, which is down.
fn with_pending_payments() -> Rig {
    let mut rig = Rig::line(2).start(1);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.run(SECOND * 10);
    for _ in 0..FLOOD {
        let order = Order { timeout_s: 600, ..rig.order(1, Amount(10_000)) };
        rig.send(0, Request::Pay { order, wait: Duration::ZERO });
    }
    rig.run(SECOND);
    assert_eq!(pending(&mut rig).len(), FLOOD);
    rig
}

fn pending(rig: &mut Rig) -> Vec<Payment> {
    let request = Request::Pending { account: None, after: None, limit: FLOOD };
    let Ok(Reply::Pending(payments, _)) = rig.ask(0, request) else { panic!("no list") };
    payments
}

/// The requests that bar the customer from paying, each with the one that undoes it.
fn bars() -> [(Request, Request); 2] {
    let freeze = |frozen| business::Request::Freeze { account: customer(), frozen }.into();
    let reopen = Request::Reopen(customer(), Account::new(Rig::method(), "again"));
    [(freeze(true), freeze(false)), (Request::Change(Change::Account(customer(), None)), reopen)]
}

#[test]
fn a_barred_accounts_payments_are_stopped_over_many_rounds() {
    for (bar, _) in bars() {
        let mut rig = with_pending_payments();
        rig.send(0, bar);
        let is_stopped = |it: &&Payment| it.failure.as_ref().is_some_and(|failure| failure.code == "F00");
        let listed = pending(&mut rig);
        assert!(listed.iter().filter(is_stopped).count() < listed.len());
        rig.run(SECOND / 10);
        assert_eq!(pending(&mut rig), []);
    }
}

#[test]
fn no_payment_outlives_a_bar_that_is_lifted_before_its_turn() {
    for crashes in [false, true] {
        for (bar, lift) in bars() {
            let mut rig = with_pending_payments();
            let barring = rig.send(0, bar);
            if crashes {
                rig.wait(barring).unwrap();
                rig.kill(Process::Node(0), Disk::Kept);
                rig.heal(Process::Node(0));
            }
            rig.ask(0, lift).unwrap();
            rig.kill(Process::Node(0), Disk::Kept);
            (0..2).for_each(|node| rig.heal(Process::Node(node)));
            rig.run(SECOND * 30);
            assert_eq!((pending(&mut rig).len(), gain(&mut rig, 1)), (0, 0), "crashes: {crashes}");
        }
    }
}

#[test]
fn a_bar_that_is_lifted_at_once_stops_no_later_payment() {
    for (bar, lift) in bars() {
        let mut rig = with_pending_payments();
        let order = Order { timeout_s: 600, ..rig.order(1, Amount(10_000)) };
        for request in [bar, lift, Request::Pay { order: order.clone(), wait: Duration::ZERO }] {
            rig.send(0, request);
        }
        rig.run(SECOND);
        assert_eq!(Vec::from_iter(pending(&mut rig).into_iter().map(|it| it.order.key)), [order.key]);
    }
}
