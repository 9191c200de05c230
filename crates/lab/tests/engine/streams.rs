//! A streamed payment fits itself to whatever room its route has.

use tallow_engine::{Change, Limits, Mode, Order, PaymentState, Refusal, Request};
use tallow_lab::plan::Process;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Total};

use crate::support::*;

/// Streams across two lanes, of which the one that leaves `payer` is narrowed.
fn stream(payer: usize, narrow: fn(&mut Limits), amount: Amount, packet: Option<Amount>) {
    let mut layout = Rig::line(3);
    narrow(limits(&mut layout, payer, payer + 1));
    let mut rig = layout.start(1);
    let order = Order { mode: Mode::Streamed, packet, ..rig.order(2, amount) };
    let payment = pay(&mut rig, 0, order);
    assert_eq!(payment.state, PaymentState::Complete, "lane {payer}: {payment:?}");
    assert_eq!(gain(&mut rig, 2), payment.delivered.0 as i128);
}

#[test]
fn a_stream_shrinks_to_a_hold_that_is_smaller_than_one_packet() {
    (0..2).for_each(|payer| stream(payer, |lane| lane.hold = Total::whole(20), units(300), None));
}

#[test]
fn a_stream_shrinks_to_a_lane_that_takes_few_packets() {
    (0..2).for_each(|payer| stream(payer, |lane| lane.count = 4, units(300), Some(units(1))));
}

#[test]
fn an_auto_payment_goes_whole_if_it_can_and_in_pieces_if_not() {
    let bundles = [400, 450, 5_000].map(|amount| {
        let mut rig = Rig::line(3).start(2);
        let order = Order { mode: Mode::Auto, ..rig.order(2, units(amount)) };
        let payment = pay(&mut rig, 0, order);
        assert_eq!((payment.state, payment.sent), (PaymentState::Complete, units(amount).total()));
        payment.attempts
    });
    assert!(matches!(bundles, [1, 2..=8, 12..=40]), "{bundles:?}");
}

#[test]
fn a_customer_cannot_order_packets_without_end() {
    let mut rig = Rig::line(2).start(3);
    let order =
        Order { mode: Mode::Streamed, packet: Some(Amount(1)), timeout_s: 1, ..rig.order(1, units(1)) };
    let ticket = rig.begin(0, order);
    assert!(matches!(rig.wait(ticket), Err(Refusal::Invalid(_))));
}

#[test]
fn a_sender_shrinks_its_packets_to_a_limit_that_it_learns_only_from_f08() {
    // One seal carries up to 256 packets' worth.
    for (mode, largest) in [(Mode::Auto, 1), (Mode::Streamed, 10)] {
        let mut rig = Rig::line(3).start(4);
        rig.pay(0, 2, units(1));
        let narrow = Limits { largest_packet: units(largest), ..Limits::for_hold(Rig::HOLD) };
        let change = Change::Lane(Process::Node(1).name(), Rig::method(), Some(narrow));
        rig.send(2, Request::Change(change));
        let order = Order { mode, ..rig.order(2, units(400)) };
        let payment = pay(&mut rig, 0, order);
        assert_eq!(payment.state, PaymentState::Complete);
        assert!(payment.packets >= 400 / largest && status(&mut rig, 2).traffic.rejected.contains_key("F08"));
    }
}
