//! A payment goes where most arrives, at its amount. Nodes 1 and 2 each stand between nodes 0 and 3.

use tallow_engine::prices::MakerSettings;
use tallow_engine::{Limits, Minimum, Mode, Order, Payment, PaymentState};
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Ppm, Total};

use crate::support::*;
use crate::swaps::*;

/// Both relays are makers, on the usual terms but for `edit`.
fn two_makers(edit: impl Fn(usize, &mut MakerSettings)) -> Layout {
    let mut layout = Rig::diamond();
    for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
        peer.lanes.insert(euros(), Limits::for_hold(Rig::HOLD));
    }
    for node in [1, 2] {
        layout.settings[node].maker = market_layout().settings.swap_remove(1).maker;
        layout.settings[node].maker.iter_mut().for_each(|terms| edit(node, terms));
    }
    layout
}

fn feed(rig: &mut Rig, prices: [&str; 2]) {
    (1..).zip(prices).for_each(|(maker, price)| price_the_euro_at(rig, maker, price));
    rig.run(SECOND);
}

/// The payment, and the relay that carried it.
fn relayed(rig: &mut Rig, order: Order) -> (Payment, usize) {
    let before = rig.lane(0, 1).counters.owed;
    let payment = pay(rig, 0, order);
    assert_eq!(payment.state, PaymentState::Complete, "{payment:?}");
    (payment, if rig.lane(0, 1).counters.owed > before { 1 } else { 2 })
}

#[test]
fn the_better_rate_beats_the_thinner_spread_from_the_first_payment_on() {
    for minimum in [Minimum::Slippage(Ppm(10_000)), Minimum::Amount(Total::whole(1))] {
        let mut rig = two_makers(|node, terms| terms.spread_ppm = Ppm([0, 500, 2_000][node])).start(1);
        for (prices, best) in [(["1.25", "1.23"], 2), (["1.25", "1.247"], 1), (["1.25", "1.245"], 2)] {
            (0..5).for_each(|_| feed(&mut rig, prices));
            for _ in 0..5 {
                let order = Order { minimum, ..in_euros(&mut rig, 3, units(100)) };
                assert_eq!(relayed(&mut rig, order).1, best, "at {prices:?}");
                feed(&mut rig, prices);
            }
        }
    }
}

#[test]
fn a_steep_ladder_gets_small_payments_and_a_deep_one_large_ones() {
    let mut rig = two_makers(|node, terms| match node {
        1 => (terms.depth, terms.step_ppm) = (units(400), Ppm(4_000)),
        _ => terms.spread_ppm = Ppm(2_000),
    })
    .start(2);
    for (dollars, best) in [(50, 1), (380, 2), (50, 1), (420, 2)] {
        feed(&mut rig, ["1.25"; 2]);
        let order = in_euros(&mut rig, 3, units(dollars));
        assert_eq!(relayed(&mut rig, order).1, best, "for {dollars}");
    }
}

#[test]
fn a_payment_in_pieces_begins_only_if_the_makers_have_room_for_all_of_it() {
    for mode in [Mode::Auto, Mode::Streamed] {
        let mut rig = two_makers(|_, terms| {
            terms.depth = units(400);
            terms.position_limits.insert(Rig::method().asset(), Total::whole(600));
        })
        .start(4);
        let sent = [1_300, 1_100, 200, 50].map(|dollars| {
            feed(&mut rig, ["1.25"; 2]);
            let order = Order { mode, timeout_s: 5, ..in_euros(&mut rig, 3, units(dollars)) };
            let ticket = rig.begin(0, order);
            while rig.reply(ticket).is_none() {
                feed(&mut rig, ["1.25"; 2]);
            }
            let payment = rig.payment(ticket);
            assert!(payment.state == PaymentState::Complete || code(&payment) == "T04", "{payment:?}");
            payment.sent
        });
        assert_eq!(sent, [0, 1_100, 0, 50].map(Total::whole), "{mode:?}");
    }
}

#[test]
fn a_large_payment_takes_the_dearer_route_that_has_room_for_it() {
    let mut layout = Rig::diamond();
    layout.settings[2].fee_ppm = Ppm(2_000);
    *limits(&mut layout, 1, 3) = Limits::for_hold(Total::whole(100));
    let mut rig = layout.start(3);
    for (dollars, mode, best) in [(5, Mode::Auto, 1), (400, Mode::Auto, 2), (400, Mode::Whole, 2)] {
        let order = Order { mode, ..rig.order(3, units(dollars)) };
        let (payment, relay) = relayed(&mut rig, order);
        assert_eq!((relay, payment.attempts), (best, 1), "for {dollars}");
        rig.run(SECOND);
    }
}
