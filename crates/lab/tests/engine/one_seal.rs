//! Bundles whose parts share one seal.

use tallow_engine::frame::Frame;
use tallow_engine::{Mode, Order, PaymentState};
use tallow_lab::sim::{Layout, Rig};
use tallow_money::Amount;

use crate::support::*;

/// The last lane takes packets of 1.
fn narrow() -> Layout {
    let mut layout = Rig::line(3);
    for (node, peer) in [(1, 2), (2, 1)] {
        limits(&mut layout, node, peer).largest_packet = units(1);
    }
    layout
}

/// The packets and attempts that a payment of 100 takes.
fn cost(layout: Layout, mode: Mode) -> (u32, u32) {
    let mut rig = layout.start(1);
    let order = Order { mode, ..rig.order(2, units(100)) };
    let payment = pay(&mut rig, 0, order);
    assert_eq!((payment.state, payment.delivered.0 as i128), (PaymentState::Complete, gain(&mut rig, 2)));
    assert_eq!(status(&mut rig, 2).traffic.packets_received, u64::from(payment.packets));
    (payment.packets, payment.attempts)
}

#[test]
fn only_a_streamed_payment_has_a_seal_for_each_packet() {
    assert_eq!(
        [Mode::Whole, Mode::Auto, Mode::Streamed].map(|mode| cost(narrow(), mode)),
        [(1, 1), (1, 1), (100, 1)]
    );
}

#[test]
fn one_seal_carries_no_more_than_a_bundle_of_the_largest_packets() {
    let inflate = || {
        Tamper(|frame| {
            if let Frame::Prepare(bundle) = frame {
                bundle.parts[0].amount = Amount(units(256).0 + 1);
            }
            true
        })
    };
    let mut rig = narrow().bare_layer(1, inflate).start(1);
    let order = rig.order(2, units(100));
    rig.begin(0, order);
    rig.run(SECOND);
    assert_eq!((status(&mut rig, 2).traffic.rejected.contains_key("F08"), gain(&mut rig, 2)), (true, 0));
}
