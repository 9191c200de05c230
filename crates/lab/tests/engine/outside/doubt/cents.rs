//! A receiver that counts in cents, behind a connector that has no room at first.

use super::*;

/// The connector refuses so many packets with T04, and keeps `fee` of the others.
fn pay_in_cents(order: impl FnOnce(Order) -> Order, mut refusals: u32, fee: Ppm) -> Payment {
    let mut world = World { scale: 2, ..World::new(2, Counting::Remembers) };
    let Request::PayOutside { order: usual, details, wait } = world.request("key", None) else {
        unreachable!()
    };
    let order = order(Order { mode: Mode::Auto, ..usual });
    let ticket = world.rig.send(0, Request::PayOutside { order, details, wait });
    while world.rig.reply(ticket).is_none() {
        if let Some((id, prepare)) = world.take_delivery() {
            let answer = if prepare.amount > 0 && refusals > 0 {
                refusals -= 1;
                Err(Reject::new(Code::T04_INSUFFICIENT_LIQUIDITY, "", ""))
            } else {
                world.receive(&Prepare { amount: fee.take_from(Amount(prepare.amount)).0, ..prepare })
            };
            world.answer(id, answer);
        }
        world.rig.run(SECOND / 200);
    }
    world.rig.payment(ticket)
}

#[test]
fn packets_that_a_lack_of_room_made_too_small_grow_again() {
    let amount: Total = "4.33".parse().unwrap();
    for minimum in [Minimum::Exact(amount), Minimum::Amount(amount)] {
        let order = |usual| Order { amount, minimum, packet: Some("0.03".parse().unwrap()), ..usual };
        let payment = pay_in_cents(order, 3, Ppm(0));
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, amount));
    }
}

#[test]
fn an_exact_amount_is_not_passed_on_the_rate_of_a_smaller_packet() {
    for amount in ["4.33", "9.99", "20"].map(|it| it.parse::<Total>().unwrap()) {
        for (refusals, fee) in (0..4).flat_map(|refusals| [1_000, 3_000, 8_000].map(|fee| (refusals, fee))) {
            let order = |usual| Order { amount: amount + amount, minimum: Minimum::Exact(amount), ..usual };
            let payment = pay_in_cents(order, refusals, Ppm(fee));
            assert_eq!(
                (payment.state, payment.delivered),
                (PaymentState::Complete, amount),
                "{refusals}, {fee}"
            );
        }
    }
}
