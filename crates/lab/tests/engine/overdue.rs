//! A flight is kept until its next hop answers, and until then holds its place on both lanes or on its account.

use tallow_engine::frame::Frame;
use tallow_engine::{
    Account, BalanceView, Change, Limits, Mode, Order, PaymentState, Refusal, Reply, Request,
};
use tallow_ilp::Code;
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::{Conn, Time};

use crate::packets::{PREIMAGE, answer, delivery, fulfill, send};
use crate::support::*;

pub fn balance(rig: &mut Rig) -> BalanceView {
    let Ok(Reply::Account(account)) = rig.ask(0, Request::Account(customer())) else { panic!("no account") };
    account.balances[0].clone()
}

/// What is reserved, and the overdue and lost parts of that, in whole units.
pub fn reserved(rig: &mut Rig) -> [u128; 3] {
    let BalanceView { reserved, overdue, lost, .. } = balance(rig);
    [reserved, overdue, lost].map(|sum| sum.0 / Total::whole(1).0)
}

pub fn restart(rig: &mut Rig, node: usize) {
    rig.kill(Process::Node(node), Disk::UnsyncedLost);
    rig.heal(Process::Node(node));
    rig.run(SECOND);
}

/// It hears and acts, but nothing that it says arrives.
pub fn mute(rig: &mut Rig, node: usize) {
    rig.mesh.set_condition(Process::Node(node), Condition { mute: true, ..Condition::default() });
}

/// A packet of 50 goes from node 0 to `to`, which fulfils it or not, while `silent` says nothing until it has expired.
fn outlast(rig: &mut Rig, (silent, to): (usize, usize), is_fulfilled: bool) {
    let ticket = send(rig, 0, to, units(50));
    let (id, _) = delivery(rig);
    pause(rig, silent);
    if is_fulfilled {
        rig.heal(Process::Node(silent));
        mute(rig, silent);
        let fulfill = tallow_ilp::Fulfill { preimage: PREIMAGE, data: Vec::new() };
        rig.send(to, Request::Answer { id, answer: Ok(fulfill) });
    }
    assert_eq!(answer(rig, ticket).unwrap_err().code, Code::R00_TRANSFER_TIMED_OUT);
}

/// Answers no bundle in its first 100 s, though it captures what it has earned.
struct SlowToAnswer;

impl Layer for SlowToAnswer {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if wire.now.time > Time(0) + SECOND * 100 {
            return Verdict::Pass;
        }
        Tamper(|frame| !matches!(frame, Frame::Fulfill(..) | Frame::Reject(..))).outbound(wire, conn, bytes)
    }
}

#[test]
fn an_overdue_flight_counts_on_both_lanes_across_restarts_until_it_is_answered() {
    for is_fulfilled in [false, true] {
        let mut rig = Rig::line(3).start(1);
        let sendable = rig.lane(1, 2).sendable;
        outlast(&mut rig, (2, 2), is_fulfilled);
        let given = rig.lane(1, 2).overdue.value;
        for _ in 0..2 {
            assert_eq!(rig.lane(1, 0).charges[0].in_doubt, Total::whole(50));
            assert_eq!((rig.lane(1, 2).sendable, status(&mut rig, 1).bundles_overdue), (sendable - given, 1));
            restart(&mut rig, 1);
            rig.run(SECOND * 100);
        }
        rig.heal(Process::Node(2));
        rig.run(SECOND * 30);
        restart(&mut rig, 1);
        let (lost, blamed) = if is_fulfilled { (given, Total::whole(50)) } else { Default::default() };
        assert_eq!((rig.lane(1, 2).counters.lost, drift(&mut rig, 1, 2)), (lost, lost));
        assert_eq!((rig.lane(1, 0).loss, status(&mut rig, 1).bundles_overdue), (blamed, 0));
        assert_eq!((reserved(&mut rig), gain(&mut rig, 0)), ([0; 3], 0));
    }
}

#[test]
fn a_loss_that_is_written_off_is_not_counted_again_by_its_late_fulfill() {
    let mut rig = Rig::line(3).layer(2, || SlowToAnswer).start(2);
    let ticket = send(&mut rig, 0, 2, units(50));
    let (id, _) = delivery(&mut rig);
    fulfill(&mut rig, 2, id, PREIMAGE);
    answer(&mut rig, ticket).unwrap_err();
    rig.run(SECOND * 40);
    let (peer, method, amount) = (Process::Node(2).name(), Rig::method(), rig.lane(1, 2).loss);
    let sendable = rig.lane(1, 2).sendable;
    rig.ask(1, Request::WriteOff { key: None, peer, method, amount }).unwrap();
    assert!(amount > Total::ZERO && rig.lane(1, 2).sendable >= sendable);
    restart(&mut rig, 1);
    rig.run(SECOND * 90);
    let lane = rig.lane(1, 2);
    // The hub shows only whole cents.
    let rest = drift(&mut rig, 1, 2);
    assert_eq!((lane.loss, lane.overdue.count, lane.counters.lost), (rest, 0, rest));
    assert!(rest < Total::unit(2) && rig.lane(1, 0).loss >= amount);
}

#[test]
fn closing_the_lane_to_a_next_hop_that_took_nothing_blames_nobody() {
    let mut rig = Rig::line(3).start(3);
    outlast(&mut rig, (2, 2), false);
    rig.ask(1, Request::Change(Change::Lane(Process::Node(2).name(), Rig::method(), None))).unwrap();
    rig.run(SECOND);
    assert_eq!((rig.lane(1, 0).charges, status(&mut rig, 1).bundles_overdue), (Vec::new(), 0));
}

#[test]
fn a_clients_late_packet_stays_reserved_until_the_operator_settles_it() {
    for charges in [false, true] {
        let mut rig = Rig::line(2).start(4);
        outlast(&mut rig, (1, 1), true);
        assert_eq!(reserved(&mut rig), [50, 50, 0]);
        restart(&mut rig, 0);
        assert_eq!(reserved(&mut rig), [50, 50, 0]);
        rig.heal(Process::Node(1));
        rig.run(SECOND * 30);
        restart(&mut rig, 0);
        assert_eq!((reserved(&mut rig), gain(&mut rig, 0)), ([50, 0, 50], 0));
        assert_eq!(status(&mut rig, 0).lost_balances, 1);

        let settle = |key: &str, whole| {
            let (key, amount) = (key.into(), Total::whole(whole));
            Request::SettleLost { key, account: customer(), method: Rig::method(), amount, charges }
        };
        assert!(matches!(rig.ask(0, settle("more", 51)), Err(Refusal::Invalid(_))));
        (0..2).for_each(|_| _ = rig.ask(0, settle("part", 20)).unwrap());
        assert!(matches!(rig.ask(0, settle("part", 30)), Err(Refusal::KeyReused(_))));
        rig.ask(0, settle("rest", 30)).unwrap();
        restart(&mut rig, 0);
        let cost = if charges { i128::from(units(50).0) } else { 0 };
        assert_eq!((reserved(&mut rig), gain(&mut rig, 0)), ([0; 3], -cost));
        assert_eq!(status(&mut rig, 0).lost_balances, 0);
    }
}

/// Node 0's customer has just `whole` units, and node 1 is its cheaper way to node 3.
pub fn with_only(whole: u64, retry_allowance: Total) -> Rig {
    let mut layout = Rig::diamond();
    layout.settings[2].fee_ppm = Ppm(1_000);
    let terms = Account { retry_allowance, ..layout.settings[0].accounts[&customer()].clone() };
    layout.settings[0].accounts.insert(customer(), terms);
    let mut rig = layout.start(5);
    let (to, amount) = (Some(Rig::endpoint(Process::Node(2)).key), Rig::FUNDS - Total::whole(whole + 1));
    let payout = Request::Payout {
        account: customer(),
        key: "rest".into(),
        method: Rig::method(),
        amount,
        to,
        memo: None,
    };
    rig.ask(0, payout).unwrap();
    assert_eq!(rig.pay(0, 3, units(1)).state, PaymentState::Complete);
    rig
}

fn whole_balance(rig: &mut Rig) -> Order {
    Order { mode: Mode::Whole, timeout_s: 20, ..rig.order(3, units(100)) }
}

#[test]
fn a_retry_beside_an_overdue_flight_needs_spare_balance_or_an_allowance() {
    for (funds, allowance, retries) in [(100, 0, false), (199, 0, false), (200, 0, true), (100, 100, true)] {
        let mut rig = with_only(funds, Total::whole(allowance));
        pause(&mut rig, 1);
        let order = whole_balance(&mut rig);
        let payment = pay(&mut rig, 0, order.clone());
        let state = if retries { PaymentState::Complete } else { PaymentState::Abandoned };
        assert_eq!((payment.state, reserved(&mut rig)), (state, [100, 100, 0]), "{funds}, {allowance}");
        restart(&mut rig, 0);
        assert_eq!(reserved(&mut rig), [100, 100, 0]);

        rig.heal(Process::Node(1));
        rig.run(SECOND * 30);
        let state = if retries { PaymentState::Complete } else { PaymentState::Failed };
        assert_eq!((pay(&mut rig, 0, order).state, reserved(&mut rig)), (state, [0; 3]));
    }
}

#[test]
fn no_other_payment_may_use_the_allowance() {
    let mut rig = with_only(100, Total::whole(100));
    let order = rig.order(3, units(101));
    let ticket = rig.begin(0, order);
    assert!(matches!(rig.wait(ticket), Err(Refusal::Insufficient { .. })));
}

#[test]
fn a_payment_whose_fulfill_is_late_is_charged_once_and_never_held_twice() {
    for (silent_s, restarts, owed) in [(6, false, 100), (11, false, 0), (60, false, 0), (60, true, 0)] {
        let mut rig = with_only(100, Total::ZERO);
        let (order, before) = (whole_balance(&mut rig), rig.lane(0, 1).counters.owed);
        rig.begin(0, order.clone());
        rig.run_until(|rig| rig.tally(3, 1).unanswered > Total::ZERO);
        mute(&mut rig, 1);
        for _ in 0..silent_s {
            rig.run(SECOND);
            let BalanceView { balance, reserved, .. } = balance(&mut rig);
            assert_eq!(reserved, balance);
        }
        if restarts {
            restart(&mut rig, 0);
        }
        rig.heal(Process::Node(1));
        rig.run(SECOND * 30);
        let payment = pay(&mut rig, 0, order);
        assert_eq!((payment.state, payment.sent), (PaymentState::Complete, Total::whole(100)), "{payment:?}");
        assert_eq!((balance(&mut rig).balance, reserved(&mut rig)), (Total::ZERO, [0; 3]));
        let lane = rig.lane(0, 1).counters;
        assert_eq!((lane.owed, lane.lost), (before + Total::whole(owed), drift(&mut rig, 0, 1)));
    }
}

#[test]
fn no_number_of_silent_next_hops_shuts_an_honest_peer_out() {
    let never_answers = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..) | Frame::Reject(..)));
    let mut layout = Layout::new(&[(0, 1), (1, 2), (1, 3), (1, 4), (1, 5)]);
    for hop in 2..5 {
        layout = layout.layer(hop, never_answers);
        *limits(&mut layout, 1, hop) = Limits::for_hold(Total::whole(100_000));
        *limits(&mut layout, hop, 1) = Limits::for_hold(Total::whole(100_000));
    }
    let mut rig = layout.start(6);
    for hop in 2..5 {
        for _ in 0..12 {
            (0..30).for_each(|_| _ = send(&mut rig, 0, hop, units(5)));
            rig.run(SECOND * 80);
        }
        let order = Order { mode: Mode::Auto, ..rig.order(5, units(100)) };
        assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Complete, "after node {hop}");
    }
    let overdue: Total = rig.lane(1, 0).charges.iter().map(|charge| charge.in_doubt).sum();
    assert!(overdue > Total::whole(1_300) && overdue < rig.lane(1, 0).bound, "{overdue}");
}

#[test]
fn overdue_flights_stay_within_the_bound_while_the_hub_cannot_lower_the_hold() {
    let never_answers = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..) | Frame::Reject(..)));
    let layout = Layout::new(&[(0, 1), (1, 2), (1, 3), (1, 4)]);
    let mut rig = (2..5).fold(layout, |layout, hop| layout.layer(hop, never_answers)).start(6);
    rig.kill(Process::Hub(0), Disk::Kept);
    for hop in 2..5 {
        (0..8).for_each(|_| _ = send(&mut rig, 0, hop, units(50)));
        rig.run(SECOND * 120);
    }
    let lane = rig.lane(1, 0);
    let overdue: Total = lane.charges.iter().map(|charge| charge.in_doubt).sum();
    assert_eq!(lane.exposure, Rig::HOLD);
    assert!(overdue >= Total::whole(400) && lane.exposure + overdue <= lane.bound, "{overdue}");
}

#[test]
fn a_crash_leaves_a_lane_all_its_room() {
    let mut rig = Rig::line(3).start(7);
    for _ in 0..4 {
        rig.run(SECOND * 2);
        assert_eq!(rig.pay(0, 2, units(435)).state, PaymentState::Complete);
        restart(&mut rig, 1);
        assert_eq!(rig.lane(1, 0).charges, []);
    }
}

#[test]
fn a_bundle_that_a_cut_lost_is_known_not_to_have_arrived() {
    let mut rig = Rig::line(3).start(8);
    pause(&mut rig, 1);
    let ticket = send(&mut rig, 0, 2, units(50));
    rig.run(SECOND / 10);
    restart(&mut rig, 1);
    assert_eq!(answer(&mut rig, ticket).unwrap_err().code, Code::T01_PEER_UNREACHABLE);
}

#[test]
fn an_open_of_several_pages_loses_no_answer() {
    let mut rig = Rig::line(2).start(9);
    (0..9_000).for_each(|sent| {
        send(&mut rig, 0, 1, Amount(10_000_000));
        rig.run(SECOND / 5_000 * u32::from(sent % 10 == 0));
    });
    rig.run(SECOND);
    rig.kill(Process::Node(0), Disk::Kept);
    for (_, output) in std::mem::take(&mut rig.outputs) {
        if let tallow_engine::Output::Deliver { id, .. } = output {
            let fulfill = tallow_ilp::Fulfill { preimage: PREIMAGE, data: Vec::new() };
            rig.send(1, Request::Answer { id, answer: Ok(fulfill) });
        }
    }
    rig.run(SECOND * 30);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 5);
    assert_eq!((gain(&mut rig, 0), drift(&mut rig, 0, 1)), (-i128::from(units(90).0), Total::ZERO));
}

#[test]
fn a_flight_that_is_still_open_hides_no_loss_when_its_lane_is_closed() {
    let keeps_fulfills = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..)));
    let mut rig = Rig::line(2).layer(1, keeps_fulfills).start(2);
    let ticket = send(&mut rig, 0, 1, units(50));
    let (id, _) = delivery(&mut rig);
    fulfill(&mut rig, 1, id, PREIMAGE);
    rig.run(SECOND * 4);
    send(&mut rig, 0, 1, units(20));
    answer(&mut rig, ticket).unwrap_err();
    assert_eq!(reserved(&mut rig), [70, 50, 0]);
    rig.ask(0, Request::Change(Change::Lane(Process::Node(1).name(), Rig::method(), None))).unwrap();
    rig.run(SECOND * 30);
    assert_eq!((reserved(&mut rig), balance(&mut rig).unanswered), ([50, 0, 0], Total::whole(50)));
    restart(&mut rig, 0);
    assert_eq!(balance(&mut rig).unanswered, Total::whole(50));
    let (account, method, amount) = (customer(), Rig::method(), Total::whole(50));
    rig.ask(0, Request::SettleLost { key: "all".into(), account, method, amount, charges: true }).unwrap();
    assert_eq!((reserved(&mut rig), balance(&mut rig).unanswered), ([0; 3], Total::ZERO));
}

#[test]
fn a_write_off_ends_no_flight_and_only_the_fulfilled_one_is_lost() {
    for seed in 0..8 {
        let mut rig = Rig::line(2).layer(1, || SlowToAnswer).start(seed);
        send(&mut rig, 0, 1, units(30));
        let (id, _) = delivery(&mut rig);
        fulfill(&mut rig, 1, id, PREIMAGE);
        send(&mut rig, 0, 1, units(50));
        rig.run(SECOND * 50);
        let (peer, method) = (Process::Node(1).name(), Rig::method());
        rig.ask(0, Request::WriteOff { key: None, peer, method, amount: Total::whole(30) }).unwrap();
        assert_eq!(reserved(&mut rig), [80, 80, 0]);
        rig.run(SECOND * 90);
        assert_eq!((reserved(&mut rig), rig.lane(0, 1).loss), ([30, 0, 30], Total::ZERO));
    }
}
