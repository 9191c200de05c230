//! Payments to receivers with a bill, a window or a unit of their own.

use tallow_engine::{Bill, Payment};
use tallow_ilp::{Answer, Code, Reject};
use tallow_lab::sim::Commits;
use tallow_money::{Ppm, Total};

use super::*;

const SECRET: [u8; 32] = [7; 32];

/// A client of the last of three nodes.
struct Receiver {
    asset: Option<String>,
    scale: u8,
    /// Of its units, for a billionth.
    rate: (u128, u128),
    limit: u64,
    /// Its limit is zero until it has declined this many packets.
    opens_after: u32,
    reads_empty_address: bool,
    received: u64,
}

impl Receiver {
    fn in_cents() -> Self {
        let (asset, rate) = (Some(Rig::method().asset().to_string()), (1, 10_000_000));
        Self {
            asset,
            scale: 2,
            rate,
            limit: u64::MAX,
            opens_after: 0,
            reads_empty_address: true,
            received: 0,
        }
    }

    fn answer(&mut self, prepare: &Prepare) -> Answer {
        let keys = Keys::new(&SECRET);
        let request = keys.open_packet(Kind::Prepare, &prepare.data).unwrap();
        let empty = stream::Frame::ConnectionNewAddress { address: String::new() };
        if !self.reads_empty_address && request.frames.contains(&empty) {
            return Err(Reject::new(Code::F02_UNREACHABLE, "", ""));
        }
        let amount = (u128::from(prepare.amount) * self.rate.0 / self.rate.1) as u64;
        let receive_max = if self.opens_after > 0 { 0 } else { self.limit };
        let is_taken = (request.amount..=receive_max - self.received).contains(&amount);
        if is_taken {
            self.received += amount;
        } else {
            self.opens_after = self.opens_after.saturating_sub(1);
        }
        let asset =
            self.asset.clone().map(|code| stream::Frame::ConnectionAssetDetails { code, scale: self.scale });
        let window = stream::Frame::StreamMaxMoney { stream: 1, receive_max, total_received: self.received };
        let (kind, frames) =
            (if is_taken { Kind::Fulfill } else { Kind::Reject }, asset.into_iter().chain([window]));
        let data = keys.seal_packet([0; 12], &Packet { kind, amount, frames: frames.collect(), ..request });
        if is_taken {
            Ok(Fulfill { preimage: keys.preimage(&prepare.data), data })
        } else {
            Err(Reject { data, ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") })
        }
    }

    fn is_paid(&mut self, amount: u32, minimum: Minimum, bill: Option<Bill>) -> Payment {
        let mut rig = mesh(Ppm(0));
        let ticket = begin(&mut rig, amount, minimum, bill);
        self.serve(&mut rig, ticket)
    }

    fn serve(&mut self, rig: &mut Rig, ticket: Ticket) -> Payment {
        while rig.reply(ticket).is_none() {
            self.serve_a_moment(rig);
        }
        rig.payment(ticket)
    }

    fn serve_a_moment(&mut self, rig: &mut Rig) {
        let is_delivery = |(_, output): &mut (_, Output)| matches!(output, Output::Deliver { .. });
        for (_, output) in Vec::from_iter(rig.outputs.extract_if(.., is_delivery)) {
            let Output::Deliver { id, prepare, .. } = output else { unreachable!() };
            rig.send(2, Request::Answer { id, answer: self.answer(&prepare) });
        }
        rig.run(SECOND / 100);
    }
}

fn mesh(fee: Ppm) -> Rig {
    let mut layout = Rig::line(3);
    layout.settings[1].fee_ppm = fee;
    limits(&mut layout, 0, 1).largest_packet = units(100);
    layout.start(1)
}

fn begin(rig: &mut Rig, amount: u32, minimum: Minimum, bill: Option<Bill>) -> Ticket {
    let destination = format!("{}.client", Rig::address(2));
    let usual =
        Order::new(customer(), "key", Rig::method(), Payee::Outside(destination.clone()), units(amount));
    let details = StreamDetails { bill, ..StreamDetails::new(destination, SECRET) }.into();
    rig.send(
        0,
        Request::PayOutside {
            order: Order { mode: Mode::Auto, minimum, ..usual },
            details,
            wait: SECOND * 60,
        },
    )
}

fn total(text: &str) -> Total {
    text.parse().unwrap()
}

fn bill(due: &str) -> Bill {
    Bill { asset: Rig::method().asset(), scale: 2, due: Some(total(due)) }
}

const SLIPPAGE: Minimum = Minimum::Slippage(Ppm(5_000));

#[test]
fn a_bill_gets_no_more_than_it_lacks_whatever_the_minimum() {
    for minimum in [SLIPPAGE, Minimum::Amount(total("12.34")), Minimum::Amount(Total::ZERO)] {
        for (amount, paid) in [(90, "12.34"), (400, "12.34"), (13, "12.34")] {
            let payment = Receiver::in_cents().is_paid(amount, minimum, Some(bill("12.34")));
            let outcome = (payment.state, payment.sent, payment.delivered);
            assert_eq!(outcome, (PaymentState::Complete, total(paid), total(paid)), "{payment:?}");
            assert!(payment.minimum <= Some(payment.delivered));
        }
    }
    let part = Receiver::in_cents().is_paid(5, SLIPPAGE, Some(bill("12.34")));
    assert_eq!((part.state, part.sent, part.delivered), (PaymentState::Complete, total("5"), total("5")));
}

#[test]
fn a_slippage_bounds_what_a_small_bill_costs() {
    let mut receiver = Receiver { rate: (1, 20_000_000), ..Receiver::in_cents() };
    let payment = receiver.is_paid(90, SLIPPAGE, Some(bill("12.34")));
    assert_eq!((payment.state, code(&payment), receiver.received), (PaymentState::Failed, "F04", 0));
}

#[test]
fn the_wallets_asset_serves_a_receiver_that_names_none_and_stops_one_that_names_another() {
    let exact = Minimum::Exact(total("10"));
    let payment = Receiver { asset: None, ..Receiver::in_cents() }.is_paid(20, exact, Some(bill("10")));
    assert_eq!((payment.state, payment.sent), (PaymentState::Complete, total("10")));

    for other in [Bill { asset: "KES".parse().unwrap(), ..bill("10") }, Bill { scale: 4, ..bill("10") }] {
        let mut receiver = Receiver::in_cents();
        let payment = receiver.is_paid(20, exact, Some(other));
        assert_eq!((payment.state, code(&payment), receiver.received), (PaymentState::Failed, "F07", 0));
    }
}

#[test]
fn no_cent_is_lost_when_a_lane_splits_the_amount() {
    for minimum in [SLIPPAGE, Minimum::Amount(total("250")), Minimum::Exact(total("250"))] {
        let payment = Receiver::in_cents().is_paid(250, minimum, None);
        let outcome = (payment.state, payment.delivered, payment.packets);
        assert_eq!(outcome, (PaymentState::Complete, total("250"), 3), "{payment:?}");
    }
    let mut rig = mesh(Ppm(1_000));
    let ticket = begin(&mut rig, 777, SLIPPAGE, None);
    assert_eq!(Receiver::in_cents().serve(&mut rig, ticket).delivered, total("776.22"));
}

#[test]
fn a_window_that_opens_late_is_waited_for_until_the_timeout() {
    let payment = Receiver { opens_after: 8, ..Receiver::in_cents() }.is_paid(50, SLIPPAGE, None);
    assert_eq!((payment.state, payment.delivered), (PaymentState::Complete, total("50")));

    let payment = Receiver { limit: 4_500, ..Receiver::in_cents() }.is_paid(50, SLIPPAGE, None);
    let outcome = (payment.state, payment.delivered, payment.packets, code(&payment));
    assert_eq!(outcome, (PaymentState::Partial, total("45"), 1, "F07"));
}

#[test]
fn a_receiver_that_cannot_read_an_empty_address_is_paid() {
    let payment = Receiver { reads_empty_address: false, ..Receiver::in_cents() }.is_paid(20, SLIPPAGE, None);
    assert_eq!(
        (payment.state, payment.delivered, payment.failure),
        (PaymentState::Complete, total("20"), None)
    );
}

#[test]
fn a_limit_that_no_packet_can_meet_exactly_is_filled_as_far_as_one_can() {
    let (asset, limit) = (Some("JPY".into()), 1_000 * 10u64.pow(12));
    let mut receiver = Receiver { asset, scale: 12, rate: (149_000, 1), limit, ..Receiver::in_cents() };
    let payment = receiver.is_paid(10, Minimum::Exact(total("1000")), None);
    let outcome = (payment.state, payment.delivered, payment.packets);
    assert_eq!(outcome, (PaymentState::Complete, total("999.999999855"), 1));
}

#[test]
fn replies_that_a_hop_strips_do_not_make_an_exact_amount_cost_its_limit() {
    let strip = || {
        Tamper(|frame| {
            if let Frame::Fulfill(_, Amount(1..), proofs) = frame {
                proofs[0].data = &[];
            }
            true
        })
    };
    let mut layout = Rig::line(3).bare_layer(1, strip);
    limits(&mut layout, 0, 1).largest_packet = units(10);
    let (mut rig, mut receiver) = (layout.start(1), Receiver::in_cents());
    let ticket = begin(&mut rig, 500, Minimum::Exact(total("100")), None);
    let payment = receiver.serve(&mut rig, ticket);
    assert_eq!(payment.state, PaymentState::Complete, "{payment:?}");
    assert!((10_000..=10_101).contains(&receiver.received), "{} cents arrived", receiver.received);
}

#[test]
fn a_relay_cannot_set_the_rate_of_an_exact_amount_that_stays_in_the_mesh() {
    let skim = || {
        Tamper(|frame| {
            if let Frame::Prepare(bundle) = frame {
                bundle.parts[0].amount.0 /= 40;
            }
            true
        })
    };
    for (mut layout, state) in
        [(Rig::line(3), PaymentState::Failed), (Rig::diamond(), PaymentState::Complete)]
    {
        let last = layout.settings.len() - 1;
        (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(1_000));
        let mut rig = layout.bare_layer(1, skim).start(1);
        let usual = Order::new(customer(), "key", Rig::method(), Payee::Outside("$shop".into()), units(500));
        let order = Order { mode: Mode::Auto, minimum: Minimum::Exact(total("10")), timeout_s: 10, ..usual };
        let ticket =
            rig.send(0, Request::PayOutside { order, details: invitation(last).into(), wait: SECOND * 60 });
        let payment = rig.payment(ticket);
        assert!(payment.state == state && payment.sent < total("10.02"), "{payment:?}");
    }
}

#[test]
fn a_tiny_packet_limit_is_believed_only_if_no_other_route_does_better() {
    for commits in Commits::BOTH {
        // The next node's F08 for the swollen packet names a share of it that is worth about 0.1.
        let choke = || {
            Tamper(|frame| {
                if let Frame::Prepare(bundle) = frame
                    && bundle.parts[0].amount > Amount(100_000_000)
                {
                    bundle.parts[0].amount.0 *= 1_000;
                }
                true
            })
        };
        for (chokers, packets) in [(&[1][..], 1..=1), (&[1, 2], 500..=501)] {
            let mut layout = Rig::diamond();
            (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(1_000));
            for &relay in chokers {
                limits(&mut layout, 3, relay).largest_packet = units(100);
                layout = layout.layer_with(commits, relay, choke);
            }
            let mut rig = layout.start(1);
            let usual =
                Order::new(customer(), "key", Rig::method(), Payee::Outside("$shop".into()), units(50));
            let order = Order { mode: Mode::Auto, ..usual };
            let ticket =
                rig.send(0, Request::PayOutside { order, details: invitation(3).into(), wait: SECOND * 60 });
            let payment = rig.payment(ticket);
            assert!(
                payment.state == PaymentState::Complete && packets.contains(&payment.packets),
                "{payment:?}"
            );
        }
    }
}
