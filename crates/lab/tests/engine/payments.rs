//! A payment arrives in full, or with an exact account of what arrived.

use std::time::Duration;

use tallow_engine::frame::{Frame, Rejection};
use tallow_engine::{Address, Doubt, Minimum, Mode, Order, PaymentState, Refusal, Reply, Request};
use tallow_ilp::Code;
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Rig};
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::{Conn, decode};

use crate::support::*;

#[test]
fn a_payment_is_charged_delivered_less_fees_and_settled_at_the_hub() {
    let mut rig = Rig::line(3).start(1);
    let order = Order { mode: Mode::Streamed, packet: Some(units(10)), ..rig.order(2, units(100)) };
    let payment = pay(&mut rig, 0, order);

    let delivered: Total = "99.99".parse().unwrap();
    assert_eq!(
        (payment.state, payment.sent, payment.delivered),
        (PaymentState::Complete, Total::whole(100), delivered)
    );
    assert_eq!((payment.packets, payment.hops), (10, 2));
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 2)), (-i128::from(units(100).0), delivered.0 as i128));
    rig.run_until(|rig| (rig.hold(0, 1).captured, rig.hold(1, 2).captured) == (Total::whole(100), delivered));
}

#[test]
fn a_key_names_one_payment_for_ever() {
    let mut rig = Rig::line(2).start(2);
    let order = rig.order(1, units(5));
    let tickets = [rig.begin(0, order.clone()), rig.begin(0, order.clone())];
    let first = rig.payment(tickets[0]);
    assert_eq!(rig.payment(tickets[1]), first);

    rig.run(SECOND * 3);
    rig.kill(Process::Node(0), Disk::Empty);
    rig.heal(Process::Node(0));
    assert_eq!(pay(&mut rig, 0, order.clone()), first);
    assert_eq!(gain(&mut rig, 1), units(5).0.into());
    let other = rig.begin(0, Order { amount: Total::whole(6), ..order });
    assert!(matches!(rig.wait(other), Err(Refusal::KeyReused(_))));
}

#[test]
fn a_used_key_answers_before_its_order_is_checked() {
    let mut rig = Rig::line(2).start(2);
    let order = rig.order(1, units(5));
    let bad = Order { amount: Total::ZERO, ..order.clone() };
    let early = rig.begin(0, bad.clone());
    assert!(matches!(rig.wait(early), Err(Refusal::Invalid(_))));
    pay(&mut rig, 0, order);
    let late = rig.begin(0, bad);
    assert!(matches!(rig.wait(late), Err(Refusal::KeyReused(_))));
}

#[test]
fn an_account_cannot_spend_the_same_money_twice() {
    let mut rig = Rig::line(2).start(3);
    pause(&mut rig, 1);
    let most = Order { mode: Mode::Streamed, ..rig.order(1, units(999_990)) };
    rig.begin(0, most);
    let order = rig.order(1, units(11));
    let rest = rig.begin(0, order);
    assert!(
        matches!(rig.wait(rest), Err(Refusal::Insufficient { available, .. }) if available == Total::whole(10))
    );
}

#[test]
fn a_minimum_of_exactly_the_amount_is_met_and_one_unit_more_costs_nothing() {
    let mut rig = Rig::line(2).start(4);
    for mode in [Mode::Whole, Mode::Streamed] {
        let mut order = |minimum| Order {
            minimum: Minimum::Amount(minimum),
            mode,
            packet: Some(Amount(7)),
            ..rig.order(1, Amount(100))
        };
        let (exact, more) = (order(Total(100)), order(Total(101)));
        assert_eq!(pay(&mut rig, 0, exact).delivered, Total(100));
        let refused = pay(&mut rig, 0, more);
        assert_eq!((refused.state, refused.sent, code(&refused)), (PaymentState::Failed, Total::ZERO, "F04"));
    }
    assert_eq!(gain(&mut rig, 0), -200);
}

#[test]
fn a_whole_payment_over_the_cap_is_refused_and_a_streamed_one_outlasts_its_credit() {
    let mut rig = Rig::line(3).start(5);
    let whole = rig.pay(0, 2, units(3_500));
    assert_eq!((whole.state, whole.attempts, code(&whole)), (PaymentState::Failed, 0, "F08"));

    let order = Order { mode: Mode::Streamed, ..rig.order(2, units(3_500)) };
    let streamed = pay(&mut rig, 0, order);
    assert_eq!(streamed.state, PaymentState::Complete);
    assert!(streamed.packets >= 35, "no packet is over the lanes' limit of 100");
    assert_eq!(gain(&mut rig, 2), streamed.delivered.0 as i128);
}

#[test]
fn a_streamed_payment_that_runs_out_of_credit_says_exactly_what_arrived() {
    let mut rig = Rig::line(2).start(6);
    rig.kill(Process::Hub(0), Disk::Kept);
    let order = Order { mode: Mode::Streamed, timeout_s: 3, ..rig.order(1, units(5_000)) };
    let payment = pay(&mut rig, 0, order);

    assert_eq!((payment.state, code(&payment)), (PaymentState::Partial, "T04"));
    assert!(Total::whole(500) < payment.sent && payment.sent <= Total::whole(1_000), "sent {}", payment.sent);
    assert_eq!(
        (gain(&mut rig, 0), gain(&mut rig, 1)),
        (-(payment.sent.0 as i128), payment.delivered.0 as i128)
    );
}

#[test]
fn a_payment_to_nobody_fails_and_costs_nothing() {
    let mut rig = Rig::line(3).start(7);
    let no_account = Address { account: "nobody".parse().unwrap(), ..Rig::address(2) };
    for (to, expected) in [(no_account, "F07"), (Rig::address(9), "F02")] {
        let order = Order { to: to.into(), ..rig.order(2, units(1)) };
        let payment = pay(&mut rig, 0, order);
        assert_eq!((payment.state, code(&payment)), (PaymentState::Failed, expected));
    }
    assert_eq!(gain(&mut rig, 0), 0);
}

#[test]
fn a_hop_that_skims_gets_nothing_through() {
    let skim = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.parts.iter_mut().for_each(|part| part.amount = Ppm(50_000).take_from(part.amount));
        }
        true
    };
    let mut rig = Rig::line(3).bare_layer(1, move || Tamper(skim)).start(8);
    let order = Order { timeout_s: 2, ..rig.order(2, units(100)) };
    let payment = pay(&mut rig, 0, order);
    assert_eq!((payment.state, code(&payment)), (PaymentState::Failed, "F04"));
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 2)), (0, 0));
}

#[test]
fn a_receiver_takes_no_bundle_with_a_part_missing() {
    let drop_a_part = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.parts.truncate(9);
        }
        true
    };
    let mut rig = Rig::line(3).bare_layer(1, move || Tamper(drop_a_part)).start(9);
    let any_amount = Minimum::Amount(Total::ZERO);
    let order = Order {
        mode: Mode::Streamed,
        packet: Some(units(1)),
        minimum: any_amount,
        timeout_s: 1,
        ..rig.order(2, units(10))
    };
    assert_eq!(code(&pay(&mut rig, 0, order)), "F06");
    assert_eq!(gain(&mut rig, 2), 0);
}

#[test]
fn a_fulfill_that_a_hop_turns_into_a_reject_is_found_out_and_not_paid_again() {
    for commits in Commits::BOTH {
        let deny = |frame: &mut Frame<'_>| {
            if let Frame::Fulfill(id, ..) = frame {
                *frame = Frame::Reject(*id, Rejection::new(Code::F02_UNREACHABLE, "no"));
            }
            !matches!(frame, Frame::Notice(..))
        };
        let mut rig = Rig::line(3).layer_with(commits, 1, move || Tamper(deny)).start(10);
        let payment = rig.pay(0, 2, units(10));
        assert_eq!((payment.state, payment.attempts), (PaymentState::Complete, 2));
        assert_eq!(
            (gain(&mut rig, 0), gain(&mut rig, 2)),
            (-i128::from(units(10).0), payment.delivered.0 as i128)
        );
    }
}

#[test]
fn a_fulfill_stripped_of_its_data_is_followed_by_a_query() {
    for commits in Commits::BOTH {
        let strip = |frame: &mut Frame<'_>| {
            if let Frame::Fulfill(.., proofs) | Frame::Notice(_, proofs) = frame {
                proofs[0].data = &[];
            }
            true
        };
        let mut rig = Rig::line(3).layer_with(commits, 1, move || Tamper(strip)).start(11);
        let payment = rig.pay(0, 2, units(10));
        assert_eq!((payment.state, payment.attempts), (PaymentState::Complete, 2));
        assert_eq!(gain(&mut rig, 2), payment.delivered.0 as i128);
    }
}

#[test]
fn a_timeout_proves_nothing_so_the_payment_waits_for_its_receiver() {
    let mut rig = Rig::line(3).start(12);
    pause(&mut rig, 2);
    let order = Order { timeout_s: 1, ..rig.order(2, units(10)) };
    let Ok(Reply::Payment(pending)) = rig.ask(0, Request::Pay { order: order.clone(), wait: SECOND * 40 })
    else {
        panic!()
    };
    assert_eq!(pending.state, PaymentState::Pending);

    rig.heal(Process::Node(2));
    assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Failed);
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 2)), (0, 0));
}

#[test]
fn only_the_operator_ends_a_payment_whose_receiver_is_gone() {
    let mut rig = Rig::line(3).start(13);
    rig.kill(Process::Node(2), Disk::Kept);
    let order = Order { timeout_s: 1, ..rig.order(2, units(10)) };
    let ticket = rig.begin(0, order.clone());
    rig.run(SECOND * 30);
    let abandon = Request::Abandon { account: customer(), key: order.key, doubt: Doubt::WriteOff };
    rig.run_until(|rig| rig.ask(0, abandon.clone()).is_ok());
    assert_eq!(rig.payment(ticket).state, PaymentState::Abandoned);
    assert_eq!(status(&mut rig, 0).pending_payments, 0);
}

#[test]
fn traffic_goes_round_a_silent_link_within_half_a_second() {
    let mut rig = Rig::diamond().start(14);
    rig.pay(0, 3, units(1));
    let used = if rig.lane(0, 1).counters.owed > Total::ZERO { 1 } else { 2 };
    pause(&mut rig, used);
    let order = rig.order(3, units(1));
    let caught = rig.begin(0, order);
    rig.run(Duration::from_millis(400));

    let began = rig.mesh.now();
    assert_eq!(rig.pay(0, 3, units(1)).state, PaymentState::Complete);
    assert!(rig.mesh.now().since(began) < Duration::from_millis(100));
    assert_eq!(rig.payment(caught).state, PaymentState::Complete);
}

#[test]
fn a_fulfill_that_claims_more_than_was_sent_is_counted_as_sent() {
    let inflate = |frame: &mut Frame<'_>| {
        if let Frame::Fulfill(_, counted, _) = frame {
            *counted = Amount::MAX;
        }
        true
    };
    let mut rig = Rig::line(2).bare_layer(1, move || Tamper(inflate)).start(15);
    rig.pay(0, 1, units(10));
    assert_eq!(rig.lane(0, 1).counters.owed, Total::whole(10));
}

/// Sends each Prepare a second time once it is fulfilled, just after saying that it never will.
#[derive(Default)]
struct Replayer(Option<Vec<u8>>);

impl Layer for Replayer {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        match decode(bytes) {
            Ok(Frame::Prepare(_)) => self.0 = Some(bytes.into()),
            Ok(Frame::Forget(_)) if let Some(prepare) = self.0.take() => {
                [bytes, &prepare].into_iter().for_each(|frame| wire.net.send(conn, frame));
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Pass
    }
}

#[test]
fn a_replay_is_not_counted_on_the_next_lane_by_its_payer_alone() {
    let lose_forgets = |frame: &mut Frame<'_>| !matches!(frame, Frame::Forget(_));
    let mut rig = Rig::line(3).layer(0, Replayer::default).layer(1, move || Tamper(lose_forgets)).start(16);
    rig.pay(0, 2, units(10));
    rig.pay(0, 2, units(10));
    rig.run(SECOND);
    assert_eq!(drift(&mut rig, 1, 2), Total::ZERO);
    assert_eq!(gain(&mut rig, 2), rig.lane(1, 2).counters.owed.0 as i128);
    assert!(gain(&mut rig, 2) < units(20).0.into(), "each payment arrived once");
}

#[test]
fn a_key_that_no_url_can_name_is_refused() {
    let mut rig = Rig::line(2).start(1);
    for (key, is_refused) in [(".", true), ("..", true), ("...", false), ("./", false)] {
        let order = Order { key: key.into(), ..rig.order(1, units(5)) };
        let (account, method, amount) = (customer(), Rig::method(), order.amount);
        let credit = Request::Credit { account, key: key.into(), method, amount };
        for request in [Request::Pay { order, wait: SECOND }, credit] {
            let answer = rig.ask(0, request);
            assert_eq!(matches!(answer, Err(Refusal::Invalid(_))), is_refused, "{key} got {answer:?}");
        }
    }
}
