//! A receiver that counts in cents, behind a connector that has no room at first.

use super::*;

/// The connector refuses so many packets with T04, and keeps `fee` of the others.
fn pay_in_cents(order: impl FnOnce(Order) -> Order, mut refusals: u32, fee: Ppm) -> Payment {
    pay_through(order, |amount| {
        let has_room = refusals == 0;
        refusals = refusals.saturating_sub(1);
        has_room.then(|| fee.take_from(amount))
    })
}

/// `carry` gives what the connector passes on of a packet with money, if it has room for it.
fn pay_through(
    order: impl FnOnce(Order) -> Order,
    mut carry: impl FnMut(Amount) -> Option<Amount>,
) -> Payment {
    let mut world = World { scale: 2, ..World::new(2, Counting::Remembers) };
    let Request::PayOutside { order: usual, details, wait } = world.request("key", None) else {
        unreachable!()
    };
    let order = order(Order { mode: Mode::Auto, ..usual });
    let ticket = world.rig.send(0, Request::PayOutside { order, details, wait });
    while world.rig.reply(ticket).is_none() {
        if let Some((id, prepare)) = world.take_delivery() {
            let answer =
                match if prepare.amount > 0 { carry(Amount(prepare.amount)) } else { Some(Amount::ZERO) } {
                    Some(Amount(amount)) => world.receive(&Prepare { amount, ..prepare }),
                    None => Err(Reject::new(Code::T04_INSUFFICIENT_LIQUIDITY, "", "")),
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

#[test]
fn an_exact_amount_is_not_passed_after_a_narrow_packet_has_fallen_short() {
    let wide = (30..60).flat_map(|cents| [3, 4].map(|refusals| (cents, refusals, 5)));
    let tight = (80..100).flat_map(|cents| [2, 3].map(|refusals| (cents, refusals, 8)));
    for (cents, refusals, share) in wide.chain(tight) {
        let exact = Total(Total::unit(2).0 * cents);
        let amount = Total(exact.0 + exact.0 / share);
        let order = |usual| Order { amount, minimum: Minimum::Exact(exact), ..usual };
        let payment = pay_in_cents(order, refusals, Ppm(87_000));
        assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, exact), "{refusals}");
    }
}

#[test]
fn a_flat_fee_is_paid_once_for_an_exact_amount() {
    let fee = Amount(units(1).0 / 20);
    for exact in ["4.33", "9.99", "20"].map(|it| it.parse::<Total>().unwrap()) {
        let order = |usual| Order { amount: exact + exact, minimum: Minimum::Exact(exact), ..usual };
        let payment = pay_through(order, |amount| Some(amount.saturating_sub(fee)));
        assert_eq!((payment.state, payment.delivered, payment.packets), (PaymentState::Complete, exact, 1));
    }
}

#[test]
fn an_exact_amount_arrives_behind_a_flat_fee_under_any_limit_that_covers_it() {
    let cents = |count: u128| Total(Total::unit(2).0 * count);
    for (exact, fee) in [20, 97, 251].into_iter().flat_map(|exact| [(exact, 1), (exact, 5)]) {
        for spare in [1, 2, 3, 7, 30] {
            let (amount, minimum) = (cents(exact + fee + spare), Minimum::Exact(cents(exact)));
            let order = |usual| Order { amount, minimum, ..usual };
            let payment = pay_through(order, |it| Some(it.saturating_sub(cents(fee).saturating_amount())));
            assert_eq!(
                (payment.state, payment.delivered),
                (PaymentState::Complete, cents(exact)),
                "{fee}, {spare}"
            );
        }
    }
}

#[test]
fn a_rate_that_no_rounding_explains_fails_without_waiting_for_room() {
    let mut packets = 0;
    let order = |usual| Order { minimum: Minimum::Amount(units(49).total()), ..usual };
    let payment = pay_through(order, |amount| {
        packets += 1;
        (amount <= units(4)).then(|| Ppm(120_000).take_from(amount))
    });
    assert_eq!((payment.state, payment.failure.unwrap().code.as_str()), (PaymentState::Failed, "F04"));
    assert!(packets < 20, "{packets}");
}

#[test]
fn room_is_waited_for_while_a_connectors_larger_unit_may_explain_a_shortfall() {
    let (mut packets, unit) = (0, units(1).0);
    let order = |usual| Order { minimum: Minimum::Amount(units(49).total()), ..usual };
    let payment = pay_through(order, |amount| {
        packets += 1;
        (packets > 40 || amount <= units(2)).then_some(Amount(amount.0 / unit * unit))
    });
    assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, units(50).total()));
}
