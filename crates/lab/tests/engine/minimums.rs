//! What a minimum rests on, and that a payment can meet the one that it was quoted.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::prices::Adjustment;
use tallow_engine::{Limits, Minimum, Mode, Order, PaymentState, Request};
use tallow_lab::sim::{Layout, Rig};
use tallow_money::{Amount, Ppm, Total};

use crate::choices::{feed, with_makers};
use crate::promised::quote;
use crate::support::*;
use crate::swaps::*;

/// Maker 1 is the only way to node 3. Maker 2 only confirms its price.
fn lone_way() -> Rig {
    with_makers(Layout::new(&[(0, 1), (0, 2), (1, 3)]), |_, _| {}).start(1)
}

#[test]
fn a_maker_inside_the_band_takes_no_more_than_the_slippage() {
    let mut rig = lone_way();
    feed(&mut rig, ["1.25"; 2]);
    let order = in_euros(&mut rig, 3, units(100));
    let fair = pay(&mut rig, 0, order).delivered;

    for (lie, slippage, goes) in [("1.26", 10_000, true), ("1.27", 10_000, false), ("1.27", 20_000, true)] {
        (0..5).for_each(|_| feed(&mut rig, [lie, "1.25"]));
        let order = Order { minimum: Minimum::Slippage(Ppm(slippage)), ..in_euros(&mut rig, 3, units(100)) };
        assert_eq!(quote(&mut rig, &order).unwrap().needs_minimum.is_some(), lie == "1.27");
        let paid = pay(&mut rig, 0, order);
        assert_eq!(paid.state == PaymentState::Complete, goes, "{paid:?}");
        let least = Ppm(slippage).take_from(fair.saturating_amount()).total();
        assert!(
            if goes { paid.minimum >= Some(least - Total(2)) } else { paid.sent == Total::ZERO },
            "{paid:?}"
        );
    }
}

#[test]
fn a_paused_maker_is_named_also_to_a_payment_that_is_more_than_its_ladder() {
    let mut layout = market_layout();
    layout.settings[1].maker.as_mut().unwrap().depth = units(100);
    let mut rig = layout.start(2);
    rig.ask(1, Request::Adjust(Adjustment::Pause)).unwrap();
    for minimum in [Minimum::Amount(Total::whole(1)), Minimum::Exact(Total::whole(500))] {
        price_the_euro(&mut rig, "1.25");
        let order = Order { mode: Mode::Auto, minimum, timeout_s: 1, ..in_euros(&mut rig, 2, units(900)) };
        let failure = pay(&mut rig, 0, order).failure.unwrap();
        assert!(failure.code.starts_with('T') && failure.message.contains("paused"), "{failure:?}");
    }
}

#[test]
fn a_payment_in_pieces_delivers_all_that_it_was_quoted() {
    for hold in [Total::whole(1), Rig::HOLD] {
        let mut layout = Rig::line(4);
        for peer in layout.settings.iter_mut().flat_map(|settings| settings.peers.values_mut()) {
            peer.lanes.insert(Rig::method(), Limits::for_hold(hold));
        }
        let (mut rig, mut random) = (layout.start(3), ChaCha8Rng::seed_from_u64(3));
        for mode in [Mode::Streamed, Mode::Auto].repeat(40) {
            let amount = Amount(random.random_range(hold.0 / 20..hold.0 * 3 / 2) as u64);
            let order = Order { mode, ..rig.order(3, amount) };
            let quoted = quote(&mut rig, &order).unwrap().delivered;
            let paid = pay(&mut rig, 0, Order { minimum: Minimum::Amount(quoted), ..order });
            assert_eq!(paid.state, PaymentState::Complete, "{paid:?}");
            assert!(paid.delivered - quoted < Total(200), "{quoted} was quoted for {paid:?}");
            rig.run(SECOND);
        }
    }
}
