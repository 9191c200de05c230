//! A payment goes where most arrives, at its amount. Nodes 1 and 2 each stand between nodes 0 and 3.

use tallow_engine::frame::Frame;
use tallow_engine::prices::MakerSettings;
use tallow_engine::{
    Account, Address, Change, Limits, Minimum, Mode, Order, Payment, PaymentState, Reply, Request,
};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Ppm, Total};

use crate::support::*;
use crate::swaps::*;

/// Both relays are makers, on the usual terms but for `edit`.
fn two_makers(edit: impl Fn(usize, &mut MakerSettings)) -> Layout {
    with_makers(Rig::diamond(), edit)
}

pub fn with_makers(mut layout: Layout, edit: impl Fn(usize, &mut MakerSettings)) -> Layout {
    for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
        peer.lanes.insert(euros(), Limits::for_hold(Rig::HOLD));
    }
    for node in [1, 2] {
        layout.settings[node].maker = market_layout().settings.swap_remove(1).maker;
        layout.settings[node].maker.iter_mut().for_each(|terms| edit(node, terms));
    }
    layout
}

pub fn feed(rig: &mut Rig, prices: [&str; 2]) {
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
fn a_good_price_that_is_not_honoured_stops_drawing_payments() {
    let skim = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.parts.iter_mut().for_each(|part| part.amount = Ppm(500_000).take_from(part.amount));
        }
        true
    };
    let mut rig = two_makers(|_, _| ()).bare_layer(1, move || Tamper(skim)).start(1);
    feed(&mut rig, ["1", "1.25"]);
    let attempts = [(); 4].map(|()| {
        let order = Order { minimum: Minimum::Amount(Total::whole(7)), ..in_euros(&mut rig, 3, units(10)) };
        let (payment, relay) = relayed(&mut rig, order);
        assert_eq!(relay, 2);
        payment.attempts
    });
    assert!(attempts[0] > 1 && attempts[1..] == [1; 3], "{attempts:?}");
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
    // At some moments the snapshots in hand are older than the payment before.
    let starts = (0..60).map(|seed| (seed, seed % 20)).chain([(4, 0)]);
    for ((seed, moment), mode) in starts.flat_map(|start| [(start, Mode::Auto), (start, Mode::Streamed)]) {
        let mut rig = two_makers(|_, terms| {
            terms.depth = units(400);
            terms.position_limits.insert(Rig::method().asset(), Total::whole(600));
        })
        .start(seed.into());
        rig.run(SECOND * moment / 20);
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
        assert_eq!(sent, [0, 1_100, 0, 50].map(Total::whole), "{mode:?}, seed {seed}");
    }
}

#[test]
fn the_room_of_a_maker_with_no_way_to_the_receiver_does_not_count() {
    let mut layout =
        two_makers(|_, terms| _ = terms.position_limits.insert(Rig::method().asset(), Total::whole(600)));
    for (node, peer) in [(2, 3), (3, 2)] {
        layout.settings[node].peers.remove(&Process::Node(peer).name());
    }
    let mut rig = layout.start(1);
    let sent = [1_100, 550].map(|dollars| {
        feed(&mut rig, ["1.25"; 2]);
        let order = Order { mode: Mode::Auto, ..in_euros(&mut rig, 3, units(dollars)) };
        pay(&mut rig, 0, order).sent
    });
    assert_eq!(sent, [0, 550].map(Total::whole));
}

#[test]
fn the_room_of_a_maker_counts_only_if_a_path_through_it_passes_no_node_twice() {
    let behind_the_maker = [(0, 1), (1, 3), (1, 2)].as_slice();
    let behind_a_relay = &[(0, 4), (4, 1), (1, 3), (4, 3), (4, 2)];
    let with_a_longer_way_out = &[(0, 4), (4, 1), (1, 3), (4, 3), (4, 2), (2, 5), (5, 6), (6, 3)];
    let with_a_longer_way_in = &[(0, 4), (4, 1), (1, 3), (4, 3), (4, 2), (2, 5), (5, 6), (6, 0)];
    for (links, expected) in [
        (behind_the_maker, 0),
        (behind_a_relay, 0),
        (with_a_longer_way_out, 1_100),
        (with_a_longer_way_in, 1_100),
    ] {
        let mut layout = with_makers(Layout::new(links), |_, terms| {
            terms.position_limits.insert(Rig::method().asset(), Total::whole(600));
        });
        layout.settings[0].trusted_makers.extend([1, 2].map(|maker| Rig::address(maker).node));
        let mut rig = layout.start(1);
        let sent = [1, 1_100].map(|dollars| {
            feed(&mut rig, ["1.25"; 2]);
            let order = Order { mode: Mode::Auto, ..in_euros(&mut rig, 3, units(dollars)) };
            pay(&mut rig, 0, order).sent
        });
        assert_eq!(sent, [1, expected].map(Total::whole), "{links:?}");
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

#[test]
fn a_dead_relay_is_left_for_any_route_that_meets_the_minimum() {
    let mut layout = Layout::new(&[(0, 1), (1, 4), (4, 3), (0, 2), (2, 3)]);
    layout.settings[2].fee_ppm = Ppm(100_000);
    let mut rig = layout.start(1);
    rig.kill(Process::Node(4), Disk::Kept);
    for _ in 0..3 {
        rig.run(SECOND * 6);
        let order = Order { minimum: Minimum::Amount(Total::whole(8)), ..rig.order(3, units(10)) };
        assert_eq!(relayed(&mut rig, order).1, 2);
    }
}

#[test]
fn a_maker_with_no_price_is_passed_as_a_relay_from_one_that_has() {
    let mut layout = Layout::new(&[(0, 4), (4, 1), (4, 2), (2, 1), (1, 3)]);
    for (node, peer) in [(2, 1), (1, 2), (1, 3), (3, 1)] {
        let peer = layout.settings[node].peers.get_mut(&Process::Node(peer).name()).unwrap();
        peer.lanes = [(euros(), Limits::for_hold(Rig::HOLD))].into();
    }
    [1, 2]
        .into_iter()
        .for_each(|node| layout.settings[node].maker = market_layout().settings.swap_remove(1).maker);
    let mut rig = layout.start(1);
    price_the_euro_at(&mut rig, 2, "1");
    let order = Order { minimum: Minimum::Amount(Total::whole(9)), ..in_euros(&mut rig, 3, units(10)) };
    let payment = pay(&mut rig, 0, order);
    assert_eq!((payment.state, payment.hops), (PaymentState::Complete, 4), "{payment:?}");
}

#[test]
fn a_payment_closes_although_nobody_converts_its_method_any_more() {
    for to in [0, 2] {
        let (mut layout, shop) = (market_layout(), "shop".parse().unwrap());
        layout.settings[to]
            .accounts
            .insert(shop, Account { ceiling: Some(Total::ZERO), ..Account::new(euros(), "shop") });
        let mut rig = layout.start(1);
        price_the_euro(&mut rig, "1");
        let to = Address { method: euros(), account: shop, ..Rig::address(to) }.into();
        let order = Order { to, timeout_s: 8, ..rig.order(2, units(10)) };
        let ticket = rig.begin(0, order);
        rig.run(SECOND);
        rig.ask(1, Request::Change(Change::Maker(None))).unwrap();
        let payment = rig.payment(ticket);
        assert!(payment.state == PaymentState::Failed && payment.attempts > 1, "{payment:?}");
    }
}

#[test]
fn a_whole_payment_waits_for_the_only_route_that_is_wide_enough() {
    let mut layout = Rig::diamond();
    *limits(&mut layout, 0, 2) = Limits::for_hold(Total::whole(100));
    let mut rig = layout.start(1);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.run(SECOND * 6);
    assert_eq!(code(&rig.pay(0, 3, units(600))), "F08");
    let order = rig.order(3, units(300));
    let ticket = rig.begin(0, order);
    rig.run(SECOND * 2);
    rig.heal(Process::Node(1));
    assert_eq!(rig.payment(ticket).failure, None);
}

#[test]
fn a_receiver_behind_a_node_that_has_not_been_heard_from_is_not_unknown() {
    let mut rig = Rig::line(4).start(1);
    (0..3).for_each(|node| rig.kill(Process::Node(node), Disk::Kept));
    (0..2).for_each(|node| rig.heal(Process::Node(node)));
    rig.run(SECOND * 40);
    let order = rig.order(3, units(10));
    let ticket = rig.begin(0, order);
    rig.run(SECOND * 3);
    rig.heal(Process::Node(2));
    assert_eq!(rig.payment(ticket).failure, None);
}

#[test]
fn a_cheap_route_with_tiny_packets_draws_no_payment_that_it_would_make_dust_of() {
    let mut layout = Rig::diamond();
    (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(1_000));
    limits(&mut layout, 1, 3).largest_packet = Amount(1_000);
    let mut rig = layout.start(1);
    let order =
        Order { mode: Mode::Auto, minimum: Minimum::Amount(Total::whole(99)), ..rig.order(3, units(100)) };
    assert_eq!(relayed(&mut rig, order).1, 2);
}

#[test]
fn a_whole_payment_may_take_all_of_seven_eighths_of_a_cap() {
    let mut layout = Rig::line(3);
    for (node, peer) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        *limits(&mut layout, node, peer) = Limits::for_hold(Total::whole(2_306));
    }
    let mut rig = layout.start(1);
    assert_eq!(code(&rig.pay(0, 2, units(1_009))), "F08");
    assert_eq!(rig.pay(0, 2, units(1_008)).failure, None);
}

#[test]
fn a_maker_with_no_price_and_a_voter_on_the_nearest_route_do_not_hide_the_way_round_both() {
    let [near, voter, far, x, y, z, receiver] = [1, 2, 3, 4, 5, 6, 7];
    let in_dollars = [(0, near), (0, x), (x, voter), (voter, far), (voter, y), (far, y), (y, near)];
    let in_both = [(far, z), (z, receiver), (near, receiver)];
    for seed in 0..4 {
        let mut layout = Layout::new(&[&in_dollars[..], &in_both].concat());
        for (node, peer) in in_both.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
            let peer = layout.settings[node].peers.get_mut(&Process::Node(peer).name()).unwrap();
            peer.lanes.insert(euros(), Limits::for_hold(Rig::HOLD));
        }
        for node in [near, voter, far] {
            layout.settings[node].maker = market_layout().settings.swap_remove(1).maker;
        }
        let mut rig = layout.start(seed);
        price_the_euro_at(&mut rig, near, "1");
        rig.run(SECOND * 7);
        for _ in 0..3 {
            [voter, far].into_iter().for_each(|maker| price_the_euro_at(&mut rig, maker, "1"));
            let order = in_euros(&mut rig, receiver, units(10));
            let payment = pay(&mut rig, 0, order);
            assert_eq!((payment.state, payment.hops), (PaymentState::Complete, 5), "{seed}: {payment:?}");
        }
    }
}

/// Node 1 announces no fee and passes on no money. Node 2 is honest.
fn free_relay_that_carries_nothing(fee: Ppm) -> Rig {
    let mut layout = Rig::diamond();
    (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), fee);
    let spoil = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle
                .parts
                .iter_mut()
                .filter(|it| it.amount > Amount::ZERO)
                .for_each(|it| it.condition = [0; 32]);
        }
        true
    };
    layout.bare_layer(1, move || Tamper(spoil)).start(1)
}

fn pay_briefly(rig: &mut Rig) -> Payment {
    let order = Order { timeout_s: 3, ..rig.order(3, units(100)) };
    pay(rig, 0, order)
}

#[test]
fn a_fee_that_is_never_honoured_stops_setting_minimums_for_ever_longer() {
    let mut rig = free_relay_that_carries_nothing(Ppm(15_000));
    let failed = (0..100).filter(|_| {
        let payment = pay_briefly(&mut rig);
        // As with no liar: the slippage, under a quote at a fee of 1%.
        assert!(payment.minimum >= Some("98.01".parse().unwrap()), "{payment:?}");
        rig.run(SECOND * 10);
        payment.state == PaymentState::Failed
    });
    assert_eq!(Vec::from_iter(failed), [0, 6, 18, 42, 90]);
}

#[test]
fn a_fee_that_is_never_honoured_opens_no_route_that_would_be_too_dear_without_it() {
    let mut rig = free_relay_that_carries_nothing(Ppm(25_000));
    (0..3).for_each(|_| assert_eq!(pay_briefly(&mut rig).state, PaymentState::Failed));
}

#[test]
fn a_payer_who_always_asks_for_a_quote_gets_past_a_fee_that_is_never_honoured() {
    let mut rig = free_relay_that_carries_nothing(Ppm(15_000));
    let (from, to, amount, mode) = (Rig::method(), Rig::address(3), Total::whole(100), Mode::Whole);
    let states = [(); 10].map(|()| {
        let Ok(Reply::Quote(quote)) = rig.ask(0, Request::Quote { from, to, amount, mode }) else {
            panic!("no quote")
        };
        let minimum = Minimum::Amount(quote.terms.minimum);
        let order = Order { minimum, timeout_s: 10, ..rig.order(3, units(100)) };
        pay(&mut rig, 0, order).state
    });
    assert_eq!(states[7..], [PaymentState::Complete; 3], "{states:?}");
}
