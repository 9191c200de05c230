//! What a payment shows of its attempts and of why it failed, and how it is stopped.

use tallow_engine::business::{self, Payer};
use tallow_engine::frame::Frame;
use tallow_engine::prices::Adjustment;
use tallow_engine::{Order, Payment, PaymentState, Refusal, Reply, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;

use crate::selling::{ask, assert_failed, crash, held};
use crate::support::*;
use crate::swaps::{euros, in_euros, market_layout, price_the_euro};

fn cancel(key: &str) -> Request {
    business::Request::Cancel { account: customer(), key: key.into(), keeps_cover: false, wait: SECOND * 60 }
        .into()
}

fn look_up(rig: &mut Rig, key: &str) -> Payment {
    let ticket = rig.send(0, Request::Payment { account: customer(), key: key.into() });
    rig.payment(ticket)
}

#[test]
fn a_maker_at_a_limit_is_named_with_that_limit() {
    let mut layout = market_layout();
    layout.settings[1].maker.as_mut().unwrap().position_limits.insert(euros().asset(), Total::whole(100));
    let mut rig = layout.start(1);
    let try_to_pay = |rig: &mut Rig| {
        price_the_euro(rig, "1");
        let order = in_euros(rig, 2, units(60));
        pay(rig, 0, order)
    };
    let first = try_to_pay(&mut rig);
    assert_eq!((first.state, first.met_refusal()), (PaymentState::Complete, false));
    rig.run(SECOND * 5);

    let second = try_to_pay(&mut rig);
    assert_failed(&second, "position limit");
    assert_eq!(second.attempt_log[0].refused_by, Some(Rig::address(1).node), "{second:?}");
    assert!(second.advice().unwrap().contains("Pay less"));
    for (state, advice) in [
        (PaymentState::Failed, "Pay less"),
        (PaymentState::Pending, "Do not pay again"),
        (PaymentState::Abandoned, "Do not pay again"),
        (PaymentState::Partial, "only the rest"),
    ] {
        let payment = Payment { state, ..second.clone() };
        assert!(payment.advice().unwrap().contains(advice));
        let text = serde_json::to_string(&payment).unwrap();
        let shown: serde_json::Value = serde_json::from_str(&text).unwrap();
        assert_eq!(shown["failure"]["advice"].as_str(), payment.advice());
        assert_eq!(serde_json::from_str::<Payment>(&text).unwrap().failure, payment.failure);
    }
    rig.ask(1, Request::Adjust(Adjustment::Pause)).unwrap();
    assert_failed(&try_to_pay(&mut rig), "paused");
}

#[test]
fn a_full_lane_is_the_cause_whether_it_is_the_senders_own_or_a_relays() {
    for full in [0, 1] {
        // Nothing comes back from the last node, so the first payment fills the lane for as long as it is in flight.
        let mut layout = Rig::line(4).layer(3, || Tamper(|frame| !matches!(frame, Frame::Fulfill(..))));
        limits(&mut layout, full, full + 1).count = 1;
        let mut rig = layout.start(1);
        let filler = rig.order(3, units(1));
        rig.begin(0, filler);
        rig.run(SECOND / 10);
        let order = Order { timeout_s: 2, ..rig.order(2, units(1)) };
        rig.begin(0, order.clone());
        rig.run(SECOND / 10);
        look_up(&mut rig, &order.key);
        rig.run(SECOND * 3);

        let payment = look_up(&mut rig, &order.key);
        let attempt = &payment.attempt_log[0];
        assert_eq!((code(&payment), attempt.code.as_deref()), ("T05", Some("T05")), "{payment:?}");
        assert_eq!(attempt.refused_by, (full == 1).then(|| Rig::address(1).node));
        let route = Vec::from_iter(attempt.route.iter().map(|hop| hop.node));
        assert_eq!(route, [1, 2].map(|node| Rig::address(node).node)[..2 * full]);
        assert!(payment.at <= attempt.at && attempt.last_at <= payment.at + SECOND * 4);
    }
}

#[test]
fn a_payment_that_goes_round_a_refusal_shows_both_routes_after_a_crash() {
    let mut rig = Rig::diamond().start(1);
    let shown = [1, 2].into_iter().find_map(|relay| {
        let freeze = |frozen| Request::Freeze { peer: Process::Node(3).name(), frozen };
        rig.ask(relay, freeze(true)).unwrap();
        let payment = rig.pay(0, 3, units(5));
        rig.ask(relay, freeze(false)).unwrap();
        rig.run(SECOND * 30);
        payment.met_refusal().then_some((relay, payment))
    });
    let (relay, payment) = shown.expect("one relay is tried first");
    let [refused, delivered] = &payment.attempt_log[..] else { panic!("{payment:?}") };
    assert_eq!((refused.refused_by, &delivered.code), (Some(Rig::address(relay).node), &None));
    assert_eq!(delivered.route[0].node, Rig::address(3 - relay).node);
    crash(&mut rig, 0, 0);
    assert_eq!(look_up(&mut rig, &payment.order.key), payment);
}

#[test]
fn a_cancelled_payment_never_arrives_later_whatever_crashes() {
    let mut rig = Rig::line(2).start(1);
    for moment in 0..20 {
        rig.kill(Process::Node(1), Disk::UnsyncedLost);
        rig.run(SECOND * 30);
        let order = Order { timeout_s: 600, ..rig.order(1, units(20)) };
        rig.begin(0, order.clone());
        rig.run(SECOND);
        assert_eq!(look_up(&mut rig, &order.key).state, PaymentState::Pending);
        rig.send(0, cancel(&order.key));
        crash(&mut rig, 0, moment);
        let ticket = rig.send(0, cancel(&order.key));
        assert_failed(&rig.payment(ticket), "cancelled");
        rig.heal(Process::Node(1));
        rig.run(SECOND * 5);
        assert_failed(&pay(&mut rig, 0, order), "cancelled");
        assert_eq!(held(&mut rig, 0, customer(), Rig::method()), Rig::FUNDS);
    }
    let paid = rig.pay(0, 1, units(1));
    assert!(
        matches!(rig.ask(0, cancel(&paid.order.key)), Err(Refusal::Invalid(it)) if it.contains("too late"))
    );
    assert!(matches!(rig.ask(0, cancel("never")), Err(Refusal::NotFound(_))));
}

#[test]
fn a_cancellation_that_crosses_the_bundle_says_what_really_happened() {
    let mut rig = Rig::line(3).start(1);
    let order = rig.order(2, units(20));
    rig.begin(0, order.clone());
    let ticket = rig.send(0, cancel(&order.key));
    let payment = rig.payment(ticket);
    assert_eq!((payment.state, payment.cancelled), (PaymentState::Complete, true));
    assert_eq!(gain(&mut rig, 2), payment.delivered.0 as i128);
}

#[test]
fn a_freeze_ends_a_waiting_payment_at_once() {
    let mut rig = Rig::line(2).start(1);
    rig.kill(Process::Node(1), Disk::UnsyncedLost);
    rig.run(SECOND * 30);
    let order = Order { timeout_s: 600, ..rig.order(1, units(20)) };
    rig.begin(0, order.clone());
    rig.run(SECOND * 30);
    look_up(&mut rig, &order.key);
    ask(&mut rig, 0, business::Request::Freeze { account: customer(), frozen: true }).unwrap();
    assert_failed(&look_up(&mut rig, &order.key), "frozen");
}

#[test]
fn the_payers_details_reach_the_receiver_and_no_relay() {
    let is_sealed = |frame: &mut Frame<'_>| {
        assert!(!tallow_wire::encode(frame).windows(7).any(|bytes| bytes == b"Wanjiru"));
        true
    };
    let mut rig = Rig::line(3).bare_layer(0, move || Tamper(is_sealed)).start(1);
    let payer = Payer { name: "Amina Wanjiru".into(), address: "x".repeat(256), ..Payer::default() };
    let order = Order { payer: Some(payer.clone().into()), ..rig.order(2, units(5)) };
    let id = pay(&mut rig, 0, order).id.unwrap();
    let receipt = ask(&mut rig, 2, business::Request::Receipt { account: customer(), id });
    assert!(matches!(receipt, Ok(Reply::Receipt(it)) if it.payer.as_deref() == Some(&payer)));

    let order =
        Order { payer: Some(Payer { country: "x".repeat(257), ..payer }.into()), ..rig.order(2, units(5)) };
    assert!(matches!(rig.ask(0, Request::Pay { order, wait: SECOND }), Err(Refusal::Invalid(_))));
}
