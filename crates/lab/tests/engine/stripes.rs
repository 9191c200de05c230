//! The pieces of a payment go side by side, and the receiver takes each once.

use tallow_engine::frame::{Bundle, BundleId, Frame, Rejection};
use tallow_engine::{Doubt, Limits, Minimum, Mode, Order, Payment, PaymentState, Reply, Request};
use tallow_ilp::Code;
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::{Conn, decode, encode};

use crate::support::*;

/// Node 0 reaches node 4 through each of three relays.
fn fan() -> Layout {
    Layout::new(&[(0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4)])
}

fn auto(rig: &mut Rig, amount: u32) -> Order {
    Order { mode: Mode::Auto, ..rig.order(4, units(amount)) }
}

#[track_caller]
fn assert_paid_once(rig: &mut Rig, payment: &Payment) {
    assert_eq!((payment.state, payment.sent), (PaymentState::Complete, payment.order.amount), "{payment:?}");
    assert_eq!((gain(rig, 0), gain(rig, 4)), (-(payment.sent.0 as i128), payment.delivered.0 as i128));
    assert!(Some(payment.delivered) >= payment.minimum && payment.delivered <= payment.sent);
}

#[test]
fn a_payment_that_needs_three_routes_takes_no_longer_than_one_that_needs_one() {
    let [(small, _), (large, bundles)] = [100, 1_200].map(|amount| {
        let mut rig = fan().start(1);
        let (order, began) = (auto(&mut rig, amount), rig.mesh.now());
        let payment = pay(&mut rig, 0, order);
        let took = rig.mesh.now().since(began);
        assert_paid_once(&mut rig, &payment);
        (took, payment.attempts)
    });
    assert!(bundles == 3 && large < small * 3 / 2, "{bundles} bundles, {large:?} against {small:?}");
}

fn refuse(frame: &mut Frame<'_>) -> bool {
    if let Frame::Fulfill(id, ..) = frame {
        *frame = Frame::Reject(*id, Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, "no"));
    }
    true
}

/// Relay 1 sits on its stripe, so the volley lasts. Relay 2 delivers its stripe and says that it did not.
fn lasting_volley() -> (Rig, Order) {
    let stall = |frame: &mut Frame<'_>| !matches!(frame, Frame::Prepare(_));
    let mut rig = fan().layer(1, move || Tamper(stall)).layer(2, || Tamper(refuse)).start(7);
    let order = auto(&mut rig, 2_000);
    rig.begin(0, order.clone());
    rig.run(SECOND);
    (rig, order)
}

#[test]
fn a_stripe_that_stalls_holds_up_no_other_and_nothing_arrives_twice() {
    let (mut rig, order) = lasting_volley();
    assert!(gain(&mut rig, 4) >= units(1_500).0.into(), "{}", gain(&mut rig, 4));
    let payment = pay(&mut rig, 0, order);
    assert_paid_once(&mut rig, &payment);
}

#[test]
fn an_abandoned_volley_keeps_in_doubt_all_that_its_refused_stripes_delivered() {
    let (mut rig, order) = lasting_volley();
    let abandon = Request::Abandon { account: order.account, key: order.key, doubt: Doubt::Reserve };
    let Ok(Reply::Payment(payment)) = rig.ask(0, abandon) else { panic!("no payment") };
    assert!((payment.sent + payment.in_doubt).0 as i128 >= gain(&mut rig, 4), "{payment:?}");
}

#[test]
fn a_crash_at_any_moment_of_a_volley_pays_once() {
    for node in [0, 2, 4] {
        for moment in 0..40 {
            let mut rig = fan().start(2);
            let order = auto(&mut rig, 2_000);
            rig.begin(0, order.clone());
            rig.run(SECOND / 2_000 * moment);
            rig.kill(Process::Node(node), Disk::UnsyncedLost);
            rig.heal(Process::Node(node));
            let payment = pay(&mut rig, 0, order);
            assert_paid_once(&mut rig, &payment);
            assert!((1..4).all(|relay| drift(&mut rig, 0, relay) == Total::ZERO), "node {node} at {moment}");
        }
    }
}

#[test]
fn stripes_whose_fulfills_are_denied_are_found_out_and_not_paid_again() {
    for commits in Commits::BOTH {
        for liars in [&[1][..], &[2], &[3], &[1, 2], &[2, 3]] {
            let mut rig = liars
                .iter()
                .fold(fan(), |layout, liar| layout.layer_with(commits, *liar, || Tamper(refuse)))
                .start(3);
            let order = auto(&mut rig, 2_000);
            let payment = pay(&mut rig, 0, order);
            assert_paid_once(&mut rig, &payment);
        }
    }
}

/// Sends every Prepare a second time, under another id and at its own cost.
#[derive(Default)]
struct Doubler(u64);

impl Layer for Doubler {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let Ok(Frame::Prepare(bundle)) = decode(bytes) else { return Verdict::Pass };
        wire.net.send(conn, bytes);
        self.0 += 1;
        wire.net.send(conn, &encode(&Frame::Prepare(Bundle { id: BundleId(self.0), ..bundle })));
        Verdict::Drop
    }
}

#[test]
fn a_stripe_that_is_replayed_is_taken_once() {
    let mut layout = fan().layer(1, Doubler::default);
    limits(&mut layout, 4, 1).cap_in = Some(Rig::HOLD);
    let mut rig = layout.start(4);
    let order = auto(&mut rig, 1_200);
    let payment = pay(&mut rig, 0, order);
    assert_paid_once(&mut rig, &payment);
    assert_eq!(payment.attempts, 3);
}

#[test]
fn a_hop_that_skims_a_stripe_gets_none_of_it_through() {
    let skim = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.parts.iter_mut().for_each(|part| part.amount = Ppm(20_000).take_from(part.amount));
        }
        true
    };
    let mut rig = fan().bare_layer(1, move || Tamper(skim)).start(5);
    let order = auto(&mut rig, 1_200);
    let payment = pay(&mut rig, 0, order);
    assert_paid_once(&mut rig, &payment);
}

#[test]
fn a_piece_that_fills_a_lane_leaves_no_crumb() {
    let mut rig = Rig::line(3).start(6);
    rig.kill(Process::Hub(0), Disk::Kept);
    (0..2).for_each(|_| assert_eq!(rig.pay(0, 2, units(400)).state, PaymentState::Complete));
    let crumb_over = Amount(units(200).0 + 1);
    let order = Order { mode: Mode::Auto, ..rig.order(2, crumb_over) };
    let ticket = rig.begin(0, order);
    rig.run(SECOND);
    rig.heal(Process::Hub(0));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
}

#[test]
fn no_more_than_one_volley_is_in_doubt_however_many_were_refused() {
    let mut layout = fan();
    layout.settings[4].accounts.insert(customer(), full_account());
    let mut rig = layout.start(1);
    let order = Order { timeout_s: 600, ..auto(&mut rig, 100_000) };
    rig.begin(0, order.clone());
    rig.run(SECOND * 50);
    pause(&mut rig, 4);
    let abandon = Request::Abandon { account: order.account, key: order.key, doubt: Doubt::Reserve };
    let Ok(Reply::Payment(payment)) = rig.ask(0, abandon) else { panic!("no payment") };
    assert!(
        Total::ZERO < payment.in_doubt && payment.in_doubt <= Total::whole(7_000),
        "{}",
        payment.in_doubt
    );
}

#[test]
fn a_payment_that_only_runs_out_of_time_says_so() {
    let mut layout = Rig::line(2);
    *limits(&mut layout, 0, 1) = Limits { hold: Rig::HOLD, ..Limits::for_hold(Total::whole(2)) };
    let mut rig = layout.start(1);
    let order = Order { mode: Mode::Auto, timeout_s: 1, ..rig.order(1, units(900)) };
    let payment = pay(&mut rig, 0, order);
    assert_eq!((payment.state, code(&payment)), (PaymentState::Partial, "R00"));
}

#[test]
fn a_batch_may_spend_the_last_cent_of_a_balance() {
    let mut rig = Rig::line(2).start(1);
    let begin = |_| {
        let order = rig.order(0, units(10_000));
        rig.begin(0, order)
    };
    // Each pays the account itself, so the balance covers them all.
    let tickets = Vec::from_iter((0..300).map(begin));
    assert!(tickets.into_iter().all(|ticket| rig.payment(ticket).state == PaymentState::Complete));
}

#[test]
fn pieces_that_round_differently_all_arrive_with_no_slippage_or_at_the_quote() {
    let mut rig = Rig::line(3).start(1);
    for (amount, mode) in (1_000..1_020).flat_map(|amount| [(amount, Mode::Auto), (amount, Mode::Streamed)]) {
        let (from, to) = (Rig::method(), Rig::address(2));
        let quoted = rig.ask(0, Request::Quote { from, to, amount: units(amount).total(), mode });
        let Ok(Reply::Quote(quote)) = quoted else { panic!("{quoted:?}") };
        for minimum in [Minimum::Slippage(Ppm(0)), Minimum::Amount(quote.delivered)] {
            let order = Order { mode, minimum, ..rig.order(2, units(amount)) };
            assert_eq!(pay(&mut rig, 0, order).failure, None, "{amount}, {mode:?}, {minimum:?}");
            rig.run(SECOND);
        }
    }
}
