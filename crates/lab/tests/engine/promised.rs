//! A payment does what it said: its slippage, its quote, its total, and what is in doubt.

use tallow_engine::frame::Frame;
use tallow_engine::prices::{MakerSettings, Reading};
use tallow_engine::{
    Address, Doubt, Limits, Minimum, Mode, Order, Payment, PaymentState, Quote, Refusal, Reply, Request,
};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Method, Ppm, Total};

use crate::support::*;

pub fn quote(rig: &mut Rig, order: &Order) -> Result<Quote, Refusal> {
    let Order { from, amount, mode, .. } = *order;
    let request = Request::Quote { from, to: *order.to.address().unwrap(), amount, mode };
    rig.ask(0, request).map(|reply| if let Reply::Quote(quote) = reply { quote } else { panic!("no quote") })
}

fn cheap_and_dear() -> Layout {
    let mut layout = Rig::diamond();
    layout.settings[2].fee_ppm = Ppm(80_000);
    layout
}

/// With no cheaper route in memory, all but 1% of the dear relay's 8% counts against the slippage.
#[track_caller]
fn assert_measured_from_one_percent(rig: &mut Rig) {
    let refused = rig.pay(0, 3, units(300));
    assert_eq!((refused.state, refused.attempts), (PaymentState::Failed, 0));
    let lenient = Order { minimum: Minimum::Slippage(Ppm(90_000)), ..rig.order(3, units(300)) };
    let paid = pay(rig, 0, lenient);
    assert_eq!((paid.delivered, paid.minimum), (Total::whole(276), "270.27".parse().ok()));
}

#[test]
fn fees_count_against_the_slippage_for_a_minute_after_a_quote_or_a_delivery() {
    for delivered_before in [false, true] {
        let mut rig = cheap_and_dear().start(1);
        let order = rig.order(3, units(300));
        if delivered_before {
            let stated = Order { minimum: Minimum::Amount(Total::ZERO), ..rig.order(3, units(1)) };
            pay(&mut rig, 0, stated);
        } else {
            assert_eq!(quote(&mut rig, &order).unwrap().delivered, "299.97".parse().unwrap());
        }
        rig.kill(Process::Node(1), Disk::Kept);
        rig.run(SECOND * 10);

        let dear = quote(&mut rig, &order).unwrap();
        assert_eq!((dear.delivered, dear.needs_minimum.is_some()), (Total::whole(276), true));
        let refused = pay(&mut rig, 0, order);
        assert_eq!((refused.state, refused.attempts, code(&refused)), (PaymentState::Failed, 0, "T99"));

        let lenient = Order { minimum: Minimum::Slippage(Ppm(90_000)), ..rig.order(3, units(300)) };
        let paid = pay(&mut rig, 0, lenient);
        assert_eq!((paid.delivered, paid.minimum), (Total::whole(276), "272.9727".parse().ok()));
        rig.run(SECOND * 60);
        assert_measured_from_one_percent(&mut rig);
    }
}

#[test]
fn fees_still_count_against_the_slippage_after_the_senders_restart() {
    for (delivered_before, restarts) in [(false, 1), (true, 1), (false, 2)] {
        let mut rig = cheap_and_dear().start(2);
        let order = rig.order(3, units(300));
        if delivered_before {
            rig.pay(0, 3, units(1));
        } else {
            quote(&mut rig, &order).unwrap();
        }
        rig.kill(Process::Node(1), Disk::Kept);
        for _ in 0..restarts {
            rig.kill(Process::Node(0), Disk::UnsyncedLost);
            rig.heal(Process::Node(0));
            rig.run(SECOND * 10);
        }
        let refused = pay(&mut rig, 0, order);
        assert_eq!((refused.state, refused.delivered), (PaymentState::Failed, Total::ZERO));
        rig.run(SECOND * 70);
        assert_measured_from_one_percent(&mut rig);
    }
}

#[test]
fn a_quote_is_refused_if_its_payment_cannot_go() {
    let mut over_its_hold = Rig::line(3);
    limits(&mut over_its_hold, 0, 1).hold = Total::whole(200);
    for (layout, amount) in [(Rig::line(3), 600), (over_its_hold, 300)] {
        let mut rig = layout.start(3);
        let whole = rig.order(2, units(amount));
        assert!(matches!(quote(&mut rig, &whole), Err(Refusal::Unreachable(..))));
        let refused = pay(&mut rig, 0, whole);
        assert_eq!((refused.attempts, code(&refused)), (0, "F08"));

        let streamed = Order { mode: Mode::Streamed, ..rig.order(2, units(amount)) };
        let quoted = quote(&mut rig, &streamed).unwrap();
        assert!(quoted.delivered.0.abs_diff(pay(&mut rig, 0, streamed).delivered.0) < 10);
    }
}

/// Node 1 makes a market in `asset`, with ladders that are `depth` dollars deep. Money is ample.
fn market(asset: &str, depth: u32) -> (Rig, Method) {
    let (mut layout, other) = (Rig::line(3), Method::new(asset, "hub").unwrap());
    let ample = Total::whole(1_000_000_000_000);
    for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
        peer.lanes = [Rig::method(), other].map(|method| (method, Limits::for_hold(ample))).into();
    }
    layout.funds = Total(ample.0 * 10);
    let methods = [Rig::method(), other];
    let positions = methods.map(|method| (method.asset(), ample)).into();
    let maker = MakerSettings::new(Rig::method().asset(), methods.into(), units(depth), ample, positions);
    layout.settings[1].maker = Some(maker);
    for node in [0, 2] {
        layout.settings[node].trusted_makers.insert(Rig::address(1).node);
    }
    (layout.start(4), other)
}

fn feed(rig: &mut Rig, method: Method, dollars: &str) {
    let prices = [(method.asset(), dollars.parse().unwrap())].into();
    let reading = Reading::new(prices, rig.mesh.wall(Process::Node(1)));
    rig.ask(1, Request::Feed(reading)).unwrap();
    rig.run(SECOND);
}

#[test]
fn a_payments_total_is_not_limited_by_a_packets_64_bits() {
    let (mut rig, rials) = market("IRR", 100_000);
    feed(&mut rig, rials, "0.0000012");
    let to = Address { method: rials, ..Rig::address(2) }.into();
    let there = Order { to, mode: Mode::Streamed, ..rig.order(2, units(22_500)) };
    assert!(quote(&mut rig, &there).unwrap().delivered > Amount::MAX.total());
    let there = pay(&mut rig, 0, there);
    assert_eq!(there.state, PaymentState::Complete);
    assert!(there.minimum > Some(Amount::MAX.total()) && Some(there.delivered) >= there.minimum);

    feed(&mut rig, rials, "0.0000012");
    let back =
        |rig: &mut Rig, mode| Order { from: rials, amount: there.delivered, mode, ..rig.order(0, units(1)) };
    let whole = back(&mut rig, Mode::Whole);
    assert_eq!(code(&pay(&mut rig, 2, whole)), "F08");
    let streamed = back(&mut rig, Mode::Streamed);
    let streamed = pay(&mut rig, 2, streamed);
    assert_eq!((streamed.state, streamed.sent), (PaymentState::Complete, there.delivered));
}

fn abandon(rig: &mut Rig, order: &Order, doubt: Doubt) -> Payment {
    let ticket = rig.send(0, Request::Abandon { account: customer(), key: order.key.clone(), doubt });
    rig.payment(ticket)
}

fn reserved(rig: &mut Rig) -> Total {
    let Ok(Reply::Account(view)) = rig.ask(0, Request::Account(customer())) else { panic!("no account") };
    view.balances[0].reserved
}

fn pending(rig: &mut Rig) -> Vec<Payment> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let request = Request::Pending { account: Some(customer()), after, limit: 2 };
        let Ok(Reply::Pending(page, next)) = rig.ask(0, request) else { panic!("no list") };
        all.extend(page);
        let Some(next) = next else { return all };
        after = Some(next);
    }
}

/// The receiver has taken the first 250 of 750, if it `takes`, and has gone down before its answer was read.
fn in_doubt(takes: bool) -> (Rig, Order) {
    let lose_fulfills = |frame: &mut Frame<'_>| !matches!(frame, Frame::Fulfill(..));
    let mut layout = Rig::line(2).layer(1, move || Tamper(lose_fulfills));
    limits(&mut layout, 0, 1).cap = Total::whole(300);
    let mut rig = layout.start(5);
    if !takes {
        pause(&mut rig, 1);
    }
    let order = Order { mode: Mode::Streamed, timeout_s: 1, ..rig.order(1, units(1_000)) };
    rig.begin(0, order.clone());
    rig.run(SECOND / 10);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.run(SECOND * 10);
    (rig, order)
}

#[test]
fn what_an_abandoned_payment_leaves_in_doubt_stays_reserved_until_the_receiver_answers() {
    for (takes, state, sent) in [(true, PaymentState::Partial, 250), (false, PaymentState::Failed, 0)] {
        let (mut rig, order) = in_doubt(takes);
        let abandoned = abandon(&mut rig, &order, Doubt::Reserve);
        assert_eq!((abandoned.state, abandoned.in_doubt), (PaymentState::Abandoned, Total::whole(250)));

        rig.kill(Process::Node(0), Disk::UnsyncedLost);
        rig.heal(Process::Node(0));
        assert_eq!((reserved(&mut rig), pending(&mut rig).len()), (Total::whole(250), 1));

        rig.heal(Process::Node(1));
        rig.run_until(|rig| pending(rig).is_empty());
        let settled = pay(&mut rig, 0, order);
        assert_eq!((settled.state, settled.sent, settled.in_doubt), (state, Total::whole(sent), Total::ZERO));
        let sent = settled.sent.0 as i128;
        assert_eq!((gain(&mut rig, 0), gain(&mut rig, 1), reserved(&mut rig)), (-sent, sent, Total::ZERO));
    }
}

#[test]
fn the_operator_may_bear_what_is_in_doubt_or_charge_it() {
    for (doubt, written_off, sent) in [(Doubt::WriteOff, 250, 0), (Doubt::Charge, 0, 250)] {
        let (mut rig, order) = in_doubt(true);
        abandon(&mut rig, &order, Doubt::Reserve);
        let ended = abandon(&mut rig, &order, doubt);
        assert_eq!((ended.written_off, ended.sent), (Total::whole(written_off), Total::whole(sent)));
        assert_eq!((gain(&mut rig, 0), reserved(&mut rig)), (-(ended.sent.0 as i128), Total::ZERO));
        assert_eq!((abandon(&mut rig, &order, doubt), pending(&mut rig)), (ended, Vec::new()));
    }
}

#[test]
fn pending_payments_are_listed_oldest_first_until_they_end() {
    let mut rig = Rig::line(3).start(6);
    pause(&mut rig, 2);
    let mut keys = Vec::new();
    for _ in 0..5 {
        let order = rig.order(2, units(1));
        keys.push(order.key.clone());
        rig.begin(0, order);
        rig.run(SECOND / 100);
    }
    assert_eq!(pending(&mut rig).into_iter().map(|payment| payment.order.key).collect::<Vec<_>>(), keys);
    rig.heal(Process::Node(2));
    rig.run_until(|rig| pending(rig).is_empty());
    assert!(gain(&mut rig, 2) > units(4).0.into());
}

#[test]
fn a_whole_payment_that_is_larger_than_the_ladder_is_not_quoted_and_fails_at_once() {
    let (mut rig, euros) = market("EUR", 5_000);
    feed(&mut rig, euros, "1.25");
    let to = Address { method: euros, ..Rig::address(2) }.into();
    let order = Order { to, ..rig.order(2, units(6_000)) };
    assert!(matches!(quote(&mut rig, &order), Err(Refusal::Unreachable(..))));
    let began = rig.mesh.now();
    let refused = pay(&mut rig, 0, order);
    assert_eq!((refused.state, refused.attempts), (PaymentState::Failed, 0));
    assert!(rig.mesh.now().since(began) < SECOND);
}

#[test]
fn a_cheap_route_that_is_too_small_for_a_payment_is_not_its_measure() {
    let mut layout = cheap_and_dear();
    *limits(&mut layout, 0, 1) = Limits::for_hold(Total::whole(100));
    let mut rig = layout.start(2);
    assert_eq!(rig.pay(0, 3, units(10)).delivered, "9.999".parse().unwrap());
    assert_measured_from_one_percent(&mut rig);
}
