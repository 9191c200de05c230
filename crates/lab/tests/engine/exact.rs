//! Exact amounts that go in pieces, and quotes for them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::business;
use tallow_engine::frame::Frame;
use tallow_engine::{Address, Change, Limits, Minimum, Mode, Order, PaymentState, Reply, Request};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::customer;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::{Ppm, Total};
use tallow_wire::{Conn, decode};

use crate::selling::{ask, assert_failed, charge, crash, held, total};
use crate::support::*;
use crate::swaps::{euros, in_euros, market_layout, price_the_euro};

/// Several times what any lane has in flight.
fn large(rig: &mut Rig, most: u32) -> Order {
    let minimum = Minimum::Exact(total("3333.33"));
    Order { minimum, mode: Mode::Auto, timeout_s: 120, ..rig.order(2, units(most)) }
}

#[track_caller]
fn pay_only_what_it_takes(rig: &mut Rig, order: Order) -> Total {
    let payment = pay(rig, 0, order);
    assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, total("3333.33")), "{payment:?}");
    // The relay takes 0.01%.
    assert!(total("3333.663366") < payment.sent && payment.sent < total("3333.663367"), "{payment:?}");
    assert!(payment.attempts > 1);
    payment.sent
}

#[test]
fn an_exact_amount_arrives_in_pieces_whoever_crashes() {
    for victim in 0..3 {
        let mut rig = Rig::line(3).start(victim as u64);
        for (round, moment) in (0..200).step_by(17).enumerate() {
            let order = large(&mut rig, 9_000);
            rig.begin(0, order.clone());
            crash(&mut rig, victim, moment);
            pay_only_what_it_takes(&mut rig, order);
            assert_eq!(gain(&mut rig, 2), total("3333.33").0 as i128 * (round as i128 + 1));
            rig.run(SECOND * 2);
        }
    }
}

#[test]
fn a_relay_that_hides_the_receivers_total_cannot_make_the_payer_overpay() {
    let hide = |frame: &mut Frame<'_>| {
        if let Frame::Fulfill(.., proofs) = frame {
            proofs[0].data = &[];
        }
        true
    };
    let mut rig = Rig::line(3).bare_layer(1, move || Tamper(hide)).start(1);
    let order = large(&mut rig, 9_000);
    let sent = pay_only_what_it_takes(&mut rig, order);
    assert_eq!(held(&mut rig, 0, customer(), Rig::method()), Rig::FUNDS - sent);
}

#[test]
fn too_small_a_limit_sends_no_piece() {
    let mut rig = Rig::line(3).start(1);
    let order = large(&mut rig, 3_333);
    assert_failed(&pay(&mut rig, 0, order), "under the minimum");
}

#[test]
fn a_quote_for_what_is_to_arrive_says_what_its_payment_costs() {
    let mut rig = market_layout().start(1);
    charge(&mut rig, 2);
    for (mode, deliver) in
        [(Mode::Whole, total("77.77")), (Mode::Auto, total("77.77")), (Mode::Auto, total("2500"))]
    {
        price_the_euro(&mut rig, "1.2345678");
        let (account, from, to) = (customer(), Rig::method(), Address { method: euros(), ..Rig::address(2) });
        let answer = ask(&mut rig, 0, business::Request::QuoteExact { account, from, to, deliver, mode });
        let Ok(Reply::Quote(quote)) = answer else { panic!("{answer:?}") };
        let (amount, id) = (quote.terms.maximum, Some(Box::new(quote.terms.id.clone())));
        let minimum = Minimum::Exact(deliver);
        let order =
            Order { amount, minimum, mode, quote: id, timeout_s: 30, ..in_euros(&mut rig, 2, units(1)) };
        let payment = pay(&mut rig, 0, order);
        assert_eq!(
            (payment.state, payment.delivered, quote.delivered),
            (PaymentState::Complete, deliver, deliver)
        );
        if deliver < Total::whole(100) {
            assert_eq!((payment.sent, payment.fee), (quote.amount, quote.terms.fee));
        }
        assert!(quote.amount < amount && payment.sent <= amount);
    }
}

/// What an ordinary payment of `amount` would deliver in euros.
fn worth(rig: &mut Rig, amount: Total) -> Total {
    let (from, to) = (Rig::method(), Address { method: euros(), ..Rig::address(2) });
    let answer = rig.ask(0, Request::Quote { from, to, amount, mode: Mode::Whole });
    let Ok(Reply::Quote(quote)) = answer else { panic!("{answer:?}") };
    quote.delivered
}

#[test]
fn an_exact_amount_costs_the_least_that_delivers_it_on_any_ladder_with_any_fee_and_limit() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for seed in 0..20 {
        let mut layout = market_layout();
        layout.settings[1].fee_ppm = Ppm(rng.random_range(0..30_000));
        let terms = layout.settings[1].maker.as_mut().unwrap();
        (terms.spread_ppm, terms.step_ppm) =
            (Ppm(rng.random_range(0..9_000)), Ppm(rng.random_range(0..40_000)));
        terms.depth = units(rng.random_range(300..1_000));
        let (mut rig, price) =
            (layout.start(seed), format!("1.{}", rng.random_range(0..400_000) + 1_000_000));
        for _ in 0..12 {
            (0..2).for_each(|_| price_the_euro(&mut rig, &price));
            let deliver = Total(rng.random_range(1..15_000) * total("0.01").0);
            let (account, from, to) =
                (customer(), Rig::method(), Address { method: euros(), ..Rig::address(2) });
            let mode = [Mode::Whole, Mode::Auto][rng.random_range(0..2)];
            let answer = ask(&mut rig, 0, business::Request::QuoteExact { account, from, to, deliver, mode });
            let Ok(Reply::Quote(quote)) = answer else { panic!("{answer:?}") };

            let amount = quote.amount + Total(10u128.pow(rng.random_range(0..15)));
            let order =
                Order { amount, minimum: Minimum::Exact(deliver), mode, ..in_euros(&mut rig, 2, units(1)) };
            let payment = pay(&mut rig, 0, order);
            assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, deliver));
            // A quote that may go in pieces allows for the rounding of each packet.
            let is_several = payment.sent > Limits::for_hold(Rig::HOLD).largest_packet.total();
            let hair = if mode == Mode::Auto && is_several { payment.sent.0 / 1_000_000 } else { 0 };
            assert!((payment.sent..=payment.sent + Total(hair)).contains(&quote.amount), "{quote:?}");
            (0..2).for_each(|_| price_the_euro(&mut rig, &price));
            assert!(worth(&mut rig, payment.sent - Total(1)) < deliver, "{payment:?}");
        }
    }
}

#[test]
fn an_exact_amount_in_pieces_arrives_for_its_quote_and_under_that_arrives_whole_or_not_at_all() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for seed in 0..40 {
        let mut layout = Rig::line(4);
        layout.settings.iter_mut().for_each(|settings| settings.fee_ppm = Ppm(rng.random_range(1..9_000)));
        let mut rig = layout.start(seed);
        let deliver = Total(rng.random_range(100_000..250_000) * total("0.01").0);
        let (account, from, to, mode) = (customer(), Rig::method(), Rig::address(3), Mode::Auto);
        let answer = ask(&mut rig, 0, business::Request::QuoteExact { account, from, to, deliver, mode });
        let Ok(Reply::Quote(quote)) = answer else { panic!("{answer:?}") };
        let mut pay_at_most = |amount| {
            let order = Order { amount, minimum: Minimum::Exact(deliver), mode, ..rig.order(3, units(1)) };
            pay(&mut rig, 0, order)
        };
        let payment = pay_at_most(quote.amount);
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, deliver), "{payment:?}");
        assert!(
            payment.attempts > 1 && (quote.amount - payment.sent).0 < payment.sent.0 / 1_000_000,
            "{payment:?}"
        );
        for slack in [0, 1, 3, 10, 30, 100] {
            let tight = pay_at_most(payment.sent + Total(slack) - Total(2));
            assert!([Total::ZERO, deliver].contains(&tight.delivered), "{tight:?}");
        }
    }
}

#[test]
fn a_quote_for_more_than_one_bundle_can_count_gives_the_whole_cost() {
    let mut rig = Rig::line(2).start(1);
    let (account, from, to, deliver) = (customer(), Rig::method(), Rig::address(1), total("50000000000"));
    let answer =
        ask(&mut rig, 0, business::Request::QuoteExact { account, from, to, deliver, mode: Mode::Auto });
    let Ok(Reply::Quote(quote)) = answer else { panic!("{answer:?}") };
    assert_eq!(quote.amount, deliver);
}

#[test]
fn exact_amounts_wait_for_a_full_route_if_the_other_is_too_dear() {
    let mut layout = Rig::diamond();
    layout.settings[2].fee_ppm = Ppm(20_000);
    let mut rig = layout.start(1);
    let begin = |_| {
        let order = Order { minimum: Minimum::Exact(total("100")), ..rig.order(3, units(101)) };
        rig.begin(0, order)
    };
    for ticket in Vec::from_iter((0..12).map(begin)) {
        assert_eq!(rig.payment(ticket).failure, None);
    }
}

/// Keeps a node's peers from pulling its table while the flag is set, as the wait for a large network's next batch does.
struct NoSummaries(Arc<AtomicBool>);

impl Layer for NoSummaries {
    fn outbound(&mut self, _: &mut Wire<'_>, _: Conn, bytes: &[u8]) -> Verdict {
        let is_summary = matches!(decode(bytes), Ok(Frame::Gossip([_, 0, ..])));
        if is_summary && self.0.load(Relaxed) { Verdict::Drop } else { Verdict::Pass }
    }
}

#[test]
fn an_exact_amount_passes_a_raised_fee_that_has_yet_to_spread() {
    for commits in Commits::BOTH {
        let links = Vec::from_iter((1..56).map(|node| (if node < 8 { node - 1 } else { node / 2 }, node)));
        let is_late = Arc::new(AtomicBool::new(false));
        let flag = is_late.clone();
        let mut rig = Layout::new(&links).layer_with(commits, 2, move || NoSummaries(flag.clone())).start(1);
        rig.run(SECOND * 5);
        is_late.store(true, Relaxed);
        rig.ask(3, Request::Change(Change::Fee(Ppm(20_000)))).unwrap();
        rig.run(SECOND);

        let order = Order { minimum: Minimum::Exact(total("10")), timeout_s: 2, ..rig.order(5, units(11)) };
        let payment = pay(&mut rig, 0, order);
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, total("10")), "{payment:?}");
        assert!(payment.attempts > 1 && payment.sent < total("10.21"), "{payment:?}");
    }
}
