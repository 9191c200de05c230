//! Work that another thread does for a payment changes nothing but the time that the node takes.

use std::time::Duration;

use tallow_engine::{Mode, Order, Output, Payment, PaymentState, Request};
use tallow_lab::sim::Rig;

use crate::support::*;

/// Payments of every mode, in one part, in many and in stripes, with a fingerprint of all that the network carried.
fn run(is_prepared: bool) -> (Vec<Payment>, u32) {
    let mut rig = Rig::diamond().start(1);
    let preparer = rig.outputs.iter().find_map(|output| match output {
        (0, Output::Preparer(preparer)) => Some(preparer.clone()),
        _ => None,
    });
    let (preparer, mut payments) = (preparer.expect("a node gives one when it starts"), Vec::new());
    for mode in [Mode::Whole, Mode::Auto, Mode::Streamed] {
        for (to, amount, packet) in [(3, 1, 1), (3, 7, 2), (3, 50, 1), (1, 300, 200), (0, 9, 3), (3, 700, 50)]
        {
            let order = Order { mode, packet: Some(units(packet)), ..rig.order(to, units(amount)) };
            let wait = Duration::from_secs(60);
            let request = if is_prepared {
                let order = Box::new(preparer.prepare(order));
                let knows_receiver = payments.iter().any(|it: &Payment| it.order.to == order.order().to);
                assert_eq!(format!("{order:?}").contains("sealing: Some"), knows_receiver);
                Request::PayPrepared { order, wait }
            } else {
                Request::Pay { order, wait }
            };
            let ticket = rig.send(0, request);
            payments.push(rig.payment(ticket));
            rig.run(Duration::from_secs(1));
        }
    }
    (payments, rig.mesh.fingerprint())
}

#[test]
fn a_prepared_payment_sends_and_stores_the_same_bytes() {
    let (prepared, plain) = (run(true), run(false));
    let failed = plain.0.iter().filter(|payment| payment.state != PaymentState::Complete);
    assert!(failed.map(|payment| payment.order.mode).eq([Mode::Whole]), "only the largest needs two routes");
    assert_eq!(prepared, plain);
}
