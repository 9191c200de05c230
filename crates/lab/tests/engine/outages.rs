//! Payments that can succeed do not suffer for those that cannot.

use std::time::Duration;

use tallow_engine::{Account, Address, Change, Order, Payment, PaymentState, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Total};

use crate::selling::till;
use crate::support::*;

#[test]
fn payments_that_pile_up_for_a_dead_node_cost_few_tries_and_all_go_when_it_returns() {
    let mut rig = Rig::line(3).start(1);
    rig.kill(Process::Node(2), Disk::Kept);
    rig.run(SECOND * 6);
    let begin = |_| {
        rig.run(Duration::from_millis(20));
        let order = rig.order(2, units(1));
        rig.begin(0, order)
    };
    let tickets: Vec<_> = (0..500).map(begin).collect();
    let tries = status(&mut rig, 1).traffic.rejected["T01"];
    assert!(tries < 150, "{tries} tries");

    rig.heal(Process::Node(2));
    assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
}

#[test]
fn a_large_backlog_starts_slowly_and_all_goes_without_a_retry() {
    let mut rig = Rig::line(2).start(1);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.run(SECOND);
    let begin = |_| {
        let order = rig.order(1, Amount(1_000_000));
        rig.begin(0, order)
    };
    let tickets: Vec<_> = (0..30_000).map(begin).collect();
    rig.run(SECOND * 5);

    rig.heal(Process::Node(1));
    rig.run_until(|rig| status(rig, 0).traffic.payments_complete > 0);
    let complete = status(&mut rig, 0).traffic.payments_complete;
    assert!(complete < 100, "{complete} went at once");

    rig.run(SECOND);
    let began = rig.mesh.now();
    assert_eq!(rig.pay(0, 1, units(1)).attempts, 1);
    let waited = rig.mesh.now().since(began);
    assert!(waited < SECOND / 10, "a new payment waited {waited:?} behind the backlog");
    let is_clean = |payment: Payment| (payment.state, payment.attempts) == (PaymentState::Complete, 1);
    assert!(tickets.into_iter().all(|ticket| is_clean(rig.payment(ticket))));
}

#[test]
fn payments_to_a_silent_receiver_fail_cleanly_and_hold_up_no_others() {
    for is_paused in [false, true] {
        let mut rig = Layout::new(&[(0, 1), (1, 2), (1, 3)]).start(2);
        if is_paused {
            pause(&mut rig, 3)
        } else {
            rig.kill(Process::Node(3), Disk::Kept)
        }
        let began = rig.mesh.now();
        let begin = |row| {
            rig.run(SECOND / 5_000);
            let order =
                Order { timeout_s: 5, ..rig.order(if row % 50 == 0 { 3 } else { 2 }, Amount(10_000_000)) };
            (row % 50 == 0, rig.send(0, Request::Pay { order, wait: SECOND * 6 }))
        };
        let (dead, live): (Vec<_>, Vec<_>) = (0..5_000).map(begin).partition(|(is_dead, _)| *is_dead);
        assert!(live.into_iter().all(|(_, ticket)| rig.payment(ticket).state == PaymentState::Complete));
        assert!(rig.mesh.now().since(began) < SECOND * 11 / 10);

        // What left before the silence was known may have arrived, and only the receiver can say.
        let dead: Vec<_> = dead.into_iter().map(|(_, ticket)| rig.payment(ticket)).collect();
        let (unsent, sent): (Vec<_>, Vec<_>) = dead.iter().partition(|payment| payment.attempts == 0);
        assert!(sent.len() <= if is_paused { 4 } else { 1 }, "{} were sent", sent.len());
        assert!(unsent.iter().all(|payment| (payment.state, code(payment)) == (PaymentState::Failed, "T01")));
    }
}

#[test]
fn when_the_near_mirror_dies_payments_wait_for_the_far_one_and_none_is_refused() {
    for round_trip_ms in [60, 200, 400] {
        let mut layout = Rig::line(3);
        layout.far_mirror = Duration::from_millis(round_trip_ms);
        let mut rig = layout.start(2);
        let begin = |index| {
            if index == 100 {
                rig.kill(Process::Mirror(0), Disk::Kept);
            }
            rig.run(Duration::from_millis(10));
            let order = rig.order(2, Amount(units(1).0 / 10));
            rig.begin(0, order)
        };
        let tickets: Vec<_> = (0..1_000).map(begin).collect();
        assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
        assert_eq!(status(&mut rig, 1).traffic.rejected, [].into());
    }
}

/// Node 0's second account keeps paying cents to an account at node 1 that has no room.
fn with_stuck_payments(count: usize) -> Rig {
    let mut layout = Rig::line(2);
    layout.settings[0].accounts.insert(till(), Account::new(Rig::method(), "till"));
    layout.settings[1]
        .accounts
        .insert(till(), Account { ceiling: Some(Total::ZERO), ..Account::new(Rig::method(), "till") });
    let mut rig = layout.start(1);
    let (key, amount) = ("opening".into(), Total::whole(100));
    rig.ask(0, Request::Credit { account: till(), key, method: Rig::method(), amount }).unwrap();
    for _ in 0..count {
        let to = Address { account: till(), ..Rig::address(1) }.into();
        let order = Order { account: till(), to, timeout_s: 3_600, ..rig.order(1, Amount(10_000_000)) };
        rig.send(0, Request::Pay { order, wait: Duration::ZERO });
    }
    rig.run(SECOND * 20);
    rig
}

#[test]
fn payments_to_a_full_account_keep_nobody_from_its_node() {
    for count in [4, 1_000] {
        let mut rig = with_stuck_payments(count);
        let began = rig.mesh.now();
        assert_eq!(rig.pay(0, 1, units(10)).state, PaymentState::Complete);
        assert!(rig.mesh.now().since(began) < SECOND / 10);
    }
}

/// A payment that waits for a dead receiver, and has sent nothing.
fn waiting() -> (Rig, Order) {
    let mut rig = Rig::line(2).start(1);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.run(SECOND * 6);
    let order = Order { timeout_s: 600, ..rig.order(1, units(50)) };
    rig.begin(0, order.clone());
    rig.run(SECOND);
    (rig, order)
}

#[test]
fn a_payment_that_was_listed_as_pending_outlives_a_crash() {
    let (mut rig, _) = waiting();
    let listed = rig.ask(0, Request::Pending { account: None, after: None, limit: 10 });
    assert!(matches!(listed, Ok(Reply::Pending(page, _)) if page.len() == 1));
    rig.kill(Process::Node(0), Disk::UnsyncedLost);
    [0, 1].into_iter().for_each(|node| rig.heal(Process::Node(node)));
    rig.run_until(|rig| gain(rig, 1) > 0);
}

#[test]
fn a_closed_accounts_payment_does_not_go_on_when_it_is_reopened() {
    let (mut rig, order) = waiting();
    rig.ask(0, Request::Change(Change::Account(customer(), None))).unwrap();
    rig.ask(0, Request::Reopen(customer(), Account::new(Rig::method(), "token"))).unwrap();
    rig.heal(Process::Node(1));
    assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Failed);
}

#[test]
fn a_node_whose_books_may_be_old_only_relays_until_a_hub_has_answered() {
    let mut layout = Rig::line(3);
    layout.apart = Some(1);
    let mut rig = layout.start(1);
    assert_eq!(rig.pay(0, 1, units(1)).state, PaymentState::Complete);
    rig.kill(Process::Node(2), Disk::Kept);
    rig.run(SECOND * 2);
    let own = Order { timeout_s: 60, ..rig.order(2, units(5)) };
    rig.ask(1, Request::Pay { order: own.clone(), wait: SECOND }).unwrap();
    let machine = [Process::Mirror(2), Process::Mirror(3), Process::Node(1)];
    [Process::Hub(0)].into_iter().chain(machine).for_each(|process| rig.kill(process, Disk::Kept));
    machine.into_iter().chain([Process::Node(2)]).for_each(|process| rig.heal(process));
    rig.run(SECOND * 5);

    let order = rig.order(1, units(1));
    let ticket = rig.begin(0, order);
    let relayed = rig.pay(0, 2, units(1));
    assert_eq!(relayed.state, PaymentState::Complete);
    rig.run(SECOND * 10);
    assert!(rig.reply(ticket).is_none());
    assert_eq!(rig.balance(2), Rig::FUNDS + relayed.delivered);
    rig.heal(Process::Hub(0));
    assert_eq!([rig.payment(ticket).state, pay(&mut rig, 1, own).state], [PaymentState::Complete; 2]);
}
