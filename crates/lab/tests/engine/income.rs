//! Income for a period, against the balance sheet.

use tallow_engine::business::{self, Earnings, IncomeStatement};
use tallow_engine::frame::Frame;
use tallow_engine::{Minimum, Order, PaymentState, PayoutState, Refusal, Reply, Request};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Method, Signed, Total};
use tallow_wire::{Conn, WallTime};

use crate::selling::{ask, charge, crash, total};
use crate::support::*;
use crate::swaps::{euros, in_euros, market_layout, price_the_euro};

pub const EVER: [WallTime; 2] = [WallTime(0), WallTime(u64::MAX)];

pub fn income(rig: &mut Rig, node: usize, [since, until]: [WallTime; 2], method: Method) -> Earnings {
    let Ok(Reply::Income(IncomeStatement { methods, .. })) =
        ask(rig, node, business::Request::Income { since, until })
    else {
        panic!("no income")
    };
    methods.iter().find(|it| it.method == method).map(|it| it.earnings).unwrap_or_default()
}

/// The equity, less what the income explains. Only the operator's own capital is left.
fn unexplained(rig: &mut Rig, node: usize, method: Method) -> Signed {
    rig.run(SECOND * 20);
    let Ok(Reply::Books(sheets)) = ask(rig, node, business::Request::Books) else { panic!("no books") };
    let sheet = sheets.iter().find(|sheet| sheet.method == method).unwrap();
    let Earnings { forwarding_fees, surplus, spread, recovered, losses, bought, sold, .. } =
        income(rig, node, EVER, method);
    Signed::from(sheet.equity.unwrap())
        - sheet.unbacked.unwrap()
        - (forwarding_fees + surplus + spread + recovered - losses + bought - sold)
}

#[test]
fn income_explains_the_change_in_equity_to_the_last_unit_whoever_crashes() {
    let mut rig = market_layout().start(1);
    charge(&mut rig, 2);
    let books = [0, 1, 2].into_iter().flat_map(|node| [Rig::method(), euros()].map(|method| (node, method)));
    let books = Vec::from_iter(books);
    let capital =
        |rig: &mut Rig| Vec::from_iter(books.iter().map(|(node, method)| unexplained(rig, *node, *method)));
    let (before, mut fees) = (capital(&mut rig), Total::ZERO);
    for moment in 0..30 {
        price_the_euro(&mut rig, "1.2345678");
        let order = Order { timeout_s: 30, ..in_euros(&mut rig, moment as usize % 3, units(40 + moment)) };
        let exact = Minimum::Exact(total("20.01"));
        let order = if moment % 2 == 0 { order } else { Order { minimum: exact, ..order } };
        rig.begin(0, order.clone());
        crash(&mut rig, moment as usize / 10, moment % 10 * 3);
        price_the_euro(&mut rig, "1.2345678");
        fees += pay(&mut rig, 0, order).fee;
    }
    assert_eq!(capital(&mut rig), before);
    assert_eq!(income(&mut rig, 0, EVER, Rig::method()).customer_fees, fees.into());
    let (bought, made) = (income(&mut rig, 1, EVER, Rig::method()), income(&mut rig, 1, EVER, euros()));
    assert!(fees > Total::whole(40) && made.spread > Signed::ZERO && bought.forwarding_fees > Signed::ZERO);
    // Both sides of the conversions are worth the same at the mid price.
    assert!((bought.bought.0 * 10_000_000 / 12_345_678 - made.sold.0).abs() < 100, "{bought:?} {made:?}");
}

#[test]
fn periods_that_adjoin_have_each_fee_once() {
    let mut rig = Rig::line(3).start(1);
    let mut bounds = vec![WallTime(0)];
    for (amount, minutes) in [(100, 15), (200, 45), (300, 15)] {
        assert_eq!(rig.pay(0, 2, units(amount)).state, PaymentState::Complete);
        crash(&mut rig, 1, amount);
        rig.run(SECOND * 60 * minutes);
        bounds.push(rig.mesh.wall(Process::Node(1)));
    }
    rig.pay(0, 2, units(400));
    bounds.push(WallTime(u64::MAX));
    let fees = bounds
        .windows(2)
        .map(|it| income(&mut rig, 1, [it[0], it[1]], Rig::method()).forwarding_fees.to_string());
    assert_eq!(Vec::from_iter(fees), ["0.01", "0.02", "0.03", "0.04"]);
}

/// The relay earns a fee at each of these hours, by its clock. Returns how many each day from the first has.
fn fees_by_day(hours: &[i64]) -> Vec<i128> {
    const HOUR: i64 = 3_600_000;
    let (mut rig, relay) = (Rig::line(3).start(1), Process::Node(1));
    let start = rig.mesh.wall(relay).0 as i64;
    let midnight = start + 240 * HOUR - start % (24 * HOUR);
    for (step, hour) in hours.iter().enumerate() {
        let skew_ms = midnight + hour * HOUR - start;
        if step % 3 == 2 {
            rig.kill(relay, Disk::Kept);
        }
        rig.mesh.set_condition(relay, Condition { skew_ms, ..Condition::default() });
        rig.run(SECOND * 5);
        assert_eq!(rig.pay(0, 2, units(100)).state, PaymentState::Complete);
    }
    let fees = |day: i64| {
        let bounds = [day, day + 1].map(|day| WallTime((midnight + day * 24 * HOUR) as u64));
        income(&mut rig, 1, bounds, Rig::method()).forwarding_fees.0 / 10_000_000
    };
    Vec::from_iter((0..=hours[hours.len() - 1] / 24).map(fees))
}

#[test]
fn a_clock_that_was_behind_rewrites_no_day() {
    const IN_1970: i64 = -400_000;
    for wrong in [&[2][..], &[60], &[IN_1970], &[2, 3, 26], &[IN_1970, 2], &[26, IN_1970], &[2, 73, 3]] {
        let hours = [&[1, 25, 49, 73], wrong, &[74, 97]].concat();
        assert_eq!(fees_by_day(&hours), [1, 1, 1, 2 + wrong.len() as i128, 1], "{wrong:?}");
    }
}

#[test]
fn days_are_kept_apart_after_a_clock_that_was_ahead() {
    const YEAR: i64 = 365 * 24;
    assert_eq!(fees_by_day(&[1, YEAR, YEAR + 1, 25, 49, 73]), [1, 3, 1, 1]);
    assert_eq!(fees_by_day(&[1, YEAR, 25, 49, YEAR + 50, 73, 97]), [1, 2, 1, 2, 1]);
    assert_eq!(fees_by_day(&[1, 97, 25, 49, 73, 98, 121]), [1, 2, 1, 1, 1, 1]);
}

#[test]
fn an_outage_is_not_taken_for_a_slow_clock_that_came_back() {
    // The clock is two days ahead for a moment. The outage ends before the date that it showed, or after it.
    assert_eq!(fees_by_day(&[12, 60, 13, 25, 50, 100]), [3, 1, 1, 0, 1]);
    assert_eq!(fees_by_day(&[12, 60, 13, 25, 73]), [3, 1, 0, 1]);
    // After an outage as long as its error, a clock is two days behind for a moment.
    assert_eq!(fees_by_day(&[1, 61, 73, 25, 74, 97]), [1, 0, 1, 3, 1]);
}

#[test]
fn a_loss_counts_once_whether_or_not_it_is_written_off() {
    // Node 1 counts the packet and captures it, and node 0 never hears of it.
    let mute = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..)));
    let mut rig = Rig::line(2).layer(1, mute).start(1);
    let before = unexplained(&mut rig, 0, Rig::method());
    assert_eq!(rig.pay(0, 1, units(20)).state, PaymentState::Complete);
    rig.run(SECOND * 600);
    for _ in 0..2 {
        assert_eq!(unexplained(&mut rig, 0, Rig::method()), before);
        let Earnings { recovered, losses, .. } = income(&mut rig, 0, EVER, Rig::method());
        assert_eq!([recovered, losses], [Total::whole(20).into(); 2]);
        let (peer, method) = (Process::Node(1).name(), Rig::method());
        rig.ask(0, Request::WriteOff { key: None, peer, method, amount: Total::whole(10) }).unwrap();
        crash(&mut rig, 0, 1);
    }
}

/// Its Fulfills are lost, and it cannot capture.
struct MuteAndCut;

impl Layer for MuteAndCut {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        match CutFromHub.outbound(wire, conn, bytes) {
            Verdict::Pass => Tamper(|frame| !matches!(frame, Frame::Fulfill(..))).outbound(wire, conn, bytes),
            cut => cut,
        }
    }
}

#[test]
fn a_recovered_charge_that_the_peer_has_yet_to_capture_cannot_be_withdrawn() {
    for restarted in [None, Some(0), Some(1)] {
        let mut rig = Rig::line(2).layer(1, || MuteAndCut).start(1);
        rig.run(SECOND * 20);
        let Ok(Reply::Books(sheets)) = ask(&mut rig, 0, business::Request::Books) else { panic!("no books") };
        let (equity, method) = (sheets[0].equity.unwrap(), Rig::method());
        assert_eq!(rig.pay(0, 1, units(20)).state, PaymentState::Complete);
        assert_eq!(income(&mut rig, 0, EVER, method).recovered, Total::whole(20).into());
        restarted.inspect(|node| rig.kill(Process::Node(*node), Disk::Kept));
        rig.run(SECOND);
        restarted.inspect(|node| rig.heal(Process::Node(*node)));

        let mut withdraw = |key: &str, amount| {
            let key = key.into();
            let request = business::Request::WithdrawCapital { key, method, amount, to: None, memo: None };
            let reply = ask(&mut rig, 0, request);
            rig.run(SECOND / 50);
            matches!(reply, Ok(Reply::Payout(it)) if it.payout.state == PayoutState::Paid)
        };
        assert!(!(0..500).any(|_| withdraw("more", equity + Total::whole(1))), "{restarted:?}");
    }
}

#[test]
fn a_fulfill_that_comes_again_after_its_capture_was_announced_costs_none_of_the_nodes_own_money() {
    for (victim, moment) in [0, 1].into_iter().flat_map(|victim| (0..30).map(move |moment| (victim, moment)))
    {
        let mut rig = Rig::line(2).start(moment.into());
        let before = unexplained(&mut rig, 0, Rig::method());
        let order = rig.order(1, units(20));
        rig.begin(0, order.clone());
        crash(&mut rig, victim, moment);
        assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Complete);
        rig.run(SECOND * 20);
        assert_eq!(Signed::from(own_money(&mut rig)), before, "node {victim} at moment {moment}");
    }
}

/// The same, and it tells of no capture and answers no inquiry, as the second release.
struct OldMuteAndCut;

impl Layer for OldMuteAndCut {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let mut old =
            Tamper(|frame| !matches!(frame, Frame::Fulfill(..) | Frame::Capturing(..) | Frame::Told(_)));
        match CutFromHub.outbound(wire, conn, bytes) {
            Verdict::Pass => old.outbound(wire, conn, bytes),
            cut => cut,
        }
    }
}

/// The most that node 0 may withdraw.
fn own_money(rig: &mut Rig) -> Total {
    let (key, method) = ("all".into(), Rig::method());
    let amount = Rig::FUNDS + Rig::FUNDS + Rig::FUNDS;
    let request = business::Request::WithdrawCapital { key, method, amount, to: None, memo: None };
    let Err(Refusal::NoEquity { available, .. }) = ask(rig, 0, request) else { panic!("it has less") };
    available
}

#[test]
fn a_recovered_charge_that_the_peer_has_not_told_of_cannot_be_withdrawn() {
    let mut rig = Rig::line(2).layer(1, || OldMuteAndCut).start(1);
    rig.run(SECOND * 20);
    let before = own_money(&mut rig);
    assert_eq!(rig.pay(0, 1, units(20)).state, PaymentState::Complete);
    for _ in 0..2 {
        assert_eq!(own_money(&mut rig), before);
        crash(&mut rig, 0, 1);
        rig.run(SECOND * 60);
    }
}

#[test]
fn a_charge_that_is_recovered_after_a_crash_cannot_be_withdrawn() {
    for is_peer_late in [false, true] {
        let mut rig = Rig::line(2).layer(1, || OldMuteAndCut).start(1);
        rig.run(SECOND * 20);
        let before = own_money(&mut rig);
        let order = Order { timeout_s: 30, ..rig.order(1, units(20)) };
        rig.begin(0, order.clone());
        rig.run(SECOND / 2);
        rig.kill(Process::Node(0), Disk::Kept);
        rig.run(SECOND * 50);
        if is_peer_late {
            pause(&mut rig, 1);
        }
        rig.heal(Process::Node(0));
        rig.run(SECOND * 30);
        rig.heal(Process::Node(1));
        assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Complete);
        rig.run(SECOND * 3);
        assert_eq!(own_money(&mut rig), before, "the peer is late: {is_peer_late}");
    }
}

#[test]
fn an_unanswered_bundle_costs_no_own_money_once_the_peer_has_said_that_it_did_not_count_it() {
    let loses_first =
        || Tamper(|frame| !matches!(frame, Frame::Prepare(it) if it.parts[0].amount == units(20)));
    for restarts in [false, true] {
        let mut rig = Rig::line(2).layer(0, loses_first).start(1);
        rig.run(SECOND * 20);
        let before = own_money(&mut rig);
        let order = Order { timeout_s: 1, ..rig.order(1, units(20)) };
        rig.begin(0, order);
        rig.run(SECOND);
        if restarts {
            pause(&mut rig, 1);
            rig.run(SECOND * 10);
            crash(&mut rig, 0, 1);
            rig.heal(Process::Node(1));
        }
        rig.run(SECOND * 30);
        assert_eq!(own_money(&mut rig), before);
    }
}
