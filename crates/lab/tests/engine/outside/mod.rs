//! Plain STREAM, as outside senders and receivers speak it, through crashes and cheating hops.

mod bills;
mod doubt;
mod invoices;
mod receiving;

use std::time::Duration;

use tallow_engine::frame::{BundleId, Frame};
use tallow_engine::{
    Invitations, Minimum, Mode, Order, Output, Paid, Payee, Payment, PaymentState, Reply, Request, Ruling,
    StreamDetails, Ticket,
};
use tallow_ilp::stream::{self, Keys, Kind, Packet};
use tallow_ilp::{Fulfill, Prepare};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, SCALE, Total};

use crate::support::*;

fn invitation(node: usize) -> StreamDetails {
    Invitations::new(&Rig::secret_key(Process::Node(node))).invite(&Rig::address(node), [1; 16])
}

/// 100 units from node 0, in ten packets.
fn begin(rig: &mut Rig, details: StreamDetails) -> Ticket {
    let to = Payee::Outside("$wallet.example".into());
    let order = Order {
        mode: Mode::Streamed,
        packet: Some(units(10)),
        ..Order::new(customer(), "key", Rig::method(), to, units(100))
    };
    rig.send(0, Request::PayOutside { order, details: details.into(), wait: SECOND * 60 })
}

#[test]
fn a_crash_anywhere_on_the_way_pays_no_packet_twice() {
    for seed in 0..30 {
        let mut rig = Rig::line(3).start(seed);
        begin(&mut rig, invitation(2));
        rig.run(Duration::from_micros(1_000 + seed * 1_700));
        let victim = Process::Node(seed as usize % 3);
        assert!(gain(&mut rig, 2) < units(99).0.into(), "seed {seed}: the payment was already over");
        rig.kill(victim, Disk::UnsyncedLost);
        rig.heal(victim);
        rig.run(SECOND);

        let again = begin(&mut rig, invitation(2));
        let payment = rig.payment(again);
        assert_eq!((payment.state, payment.packets), (PaymentState::Complete, 10), "seed {seed}");
        let gains = (gain(&mut rig, 0), gain(&mut rig, 2));
        assert_eq!(gains, (-i128::from(units(100).0), payment.delivered.0 as i128), "seed {seed}");
    }
}

#[test]
fn after_a_restore_it_sends_no_more_and_the_rest_is_in_doubt() {
    for moment in 0..24 {
        let (mut rig, payer) = (Rig::line(3).start(1), Process::Node(0));
        begin(&mut rig, invitation(2));
        rig.run_until(|rig| rig.tally(0, 1).acknowledged > Total::ZERO);
        rig.run(Duration::from_micros(moment * 300));
        rig.kill(payer, Disk::Kept);
        rig.run(SECOND);
        let arrived = gain(&mut rig, 2);
        rig.mesh.accept_loss(payer.into());
        rig.heal(payer);
        rig.run(SECOND);
        // The restore outlasts a restart.
        rig.kill(payer, Disk::Kept);
        rig.heal(payer);
        for _before_and_after_the_finish in 0..2 {
            rig.run(SECOND * 60);
            let again = begin(&mut rig, invitation(2));
            let Payment { state, sent, in_doubt, delivered, .. } = rig.payment(again);
            assert_eq!((state, sent + in_doubt), (PaymentState::Abandoned, units(100).total()), "{moment}");
            assert_eq!((delivered.0 as i128, gain(&mut rig, 2)), (arrived, arrived), "{moment}");
            rig.mesh.finish_restore(payer.into());
        }
    }
}

/// Only a backup whose store was down can lack one, and then only the operator knows.
#[test]
fn one_that_the_restored_books_lack_is_sent_only_at_the_operators_word() {
    for (was_paid, paid) in [(true, 100), (false, 200)] {
        let mut layout = Rig::line(2);
        layout.apart = Some(0);
        let (mut rig, site) = (layout.start(1), [Process::Node(0), Process::Mirror(2), Process::Mirror(3)]);
        site.iter().for_each(|it| rig.mesh.copy_disk((*it).into()));
        let first = begin(&mut rig, invitation(1));
        rig.payment(first);
        site.iter().for_each(|it| rig.kill(*it, Disk::Old));
        rig.mesh.accept_loss(site[0].into());
        site.iter().for_each(|it| rig.heal(*it));
        begin(&mut rig, invitation(1));
        rig.run(SECOND * 5);
        rig.mesh.finish_restore(site[0].into());
        rig.run(SECOND * 5);
        rig.kill(site[0], Disk::Kept);
        rig.heal(site[0]);
        rig.run(SECOND * 60);
        assert_eq!(gain(&mut rig, 1), units(100).0.into());
        let Ok(Reply::Pending(listed, None)) = rig.ask(0, Request::Undecided { after: None }) else {
            panic!()
        };
        let [Payment { state: PaymentState::Pending, order, .. }] = &listed[..] else { panic!("{listed:?}") };
        let id = order.decision_id();
        let ruling = |was_paid| if was_paid { Ruling::Charge(Paid::default()) } else { Ruling::Send };
        rig.ask(0, Request::Decide { id, ruling: ruling(was_paid) }).unwrap();
        assert!(rig.ask(0, Request::Decide { id, ruling: ruling(!was_paid) }).is_err());
        let again = begin(&mut rig, invitation(1));
        rig.payment(again);
        assert_eq!((gain(&mut rig, 0), gain(&mut rig, 1)), (-i128::from(units(100).0), units(paid).0.into()));
    }
}

#[test]
fn a_relay_that_is_back_just_before_the_expiry_does_not_say_that_nothing_arrived() {
    for (moment, down_ms) in
        (0..12).flat_map(|moment| (13_500..15_500).step_by(250).map(move |ms| (moment, ms)))
    {
        let mut rig = Rig::line(3).start(moment);
        let ticket = begin(&mut rig, invitation(2));
        rig.run(Duration::from_micros(20_000 + moment * 900));
        rig.kill(Process::Node(1), Disk::UnsyncedLost);
        rig.run(Duration::from_millis(down_ms));
        rig.heal(Process::Node(1));
        let payment = rig.payment(ticket);
        assert_eq!(gain(&mut rig, 2), payment.delivered.0 as i128, "{moment}, {down_ms} ms: {payment:?}");
    }
}

#[test]
fn a_hop_that_skims_gets_nothing() {
    let skim = || {
        Tamper(|frame| {
            if let Frame::Prepare(bundle) = frame {
                bundle.parts[0].amount = Amount(bundle.parts[0].amount.0 / 100 * 98);
            }
            true
        })
    };
    let mut rig = Rig::line(3).bare_layer(1, skim).start(1);
    let ticket = begin(&mut rig, invitation(2));
    let payment = rig.payment(ticket);

    assert_eq!((payment.state, code(&payment)), (PaymentState::Failed, "F04"));
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 2)), (0, 0));
}

#[test]
fn a_wrong_secret_costs_nothing() {
    let mut rig = Rig::line(2).start(2);
    let ticket = begin(&mut rig, StreamDetails { secret: [0; 32], ..invitation(1) });
    let payment = rig.payment(ticket);

    assert_eq!((payment.state, code(&payment)), (PaymentState::Failed, "F06"));
    assert_eq!(gain(&mut rig, 0), 0);
}

#[test]
fn no_packet_reaches_a_client_of_the_same_node_before_its_payment_is_durable() {
    let mut rig = Rig::line(2).start(3);
    let details = StreamDetails::new(format!("{}.client", Rig::address(0)), [0; 32]);
    let has_left = |rig: &Rig| rig.outputs.iter().any(|(_, output)| matches!(output, Output::Deliver { .. }));
    let mirrors = [Process::Mirror(0), Process::Mirror(1)];
    mirrors.iter().for_each(|mirror| rig.kill(*mirror, Disk::Kept));

    begin(&mut rig, details);
    rig.run(SECOND);
    assert!(!has_left(&rig));
    mirrors.iter().for_each(|mirror| rig.heal(*mirror));
    rig.run_until(|rig| has_left(rig));
}

/// Sends 10 to a client of `node` that takes whatever comes, and reports one such `part` of it.
fn pay_a_lax_receiver(rig: &mut Rig, node: usize, minimum: u32, part: u64) -> Payment {
    let details = StreamDetails::new(format!("{}.client", Rig::address(node)), [0; 32]);
    let order = Order {
        mode: Mode::Streamed,
        minimum: Minimum::Amount(units(minimum).total()),
        ..Order::new(customer(), "key", Rig::method(), Payee::Outside("$wallet.example".into()), units(10))
    };
    let keys = Keys::new(&details.secret);
    let ticket = rig.send(0, Request::PayOutside { order, details: details.into(), wait: SECOND * 60 });

    for _greeting_then_money in 0..2 {
        let (id, prepare) = next_delivery(rig);
        let request = keys.open_packet(Kind::Prepare, &prepare.data).unwrap();
        let frames = vec![stream::Frame::ConnectionAssetDetails { code: "EUR".into(), scale: SCALE }];
        let reply = Packet { kind: Kind::Fulfill, amount: prepare.amount / part, frames, ..request };
        let fulfill =
            Fulfill { preimage: keys.preimage(&prepare.data), data: keys.seal_packet([0; 12], &reply) };
        rig.send(node, Request::Answer { id, answer: Ok(fulfill) });
    }
    rig.payment(ticket)
}

#[test]
fn a_receiver_that_takes_less_than_the_minimum_does_not_make_a_payment_complete() {
    let payment = pay_a_lax_receiver(&mut Rig::line(2).start(4), 0, 10, 2);
    assert_eq!(
        (payment.state, payment.delivered, code(&payment)),
        (PaymentState::Partial, units(10).total(), "F04")
    );
    assert!(payment.failure.unwrap().message.ends_with("and then reported 5.00"));
}

/// Nothing tells this from a receiver that lies, so the payment counts the minimum and gives the receiver's figure.
#[test]
fn a_payment_that_a_hop_halved_and_its_receiver_took_says_what_arrived() {
    let halve = || {
        Tamper(|frame| {
            if let Frame::Prepare(bundle) = frame {
                bundle.parts[0].amount = Amount(bundle.parts[0].amount.0 / 2);
            }
            true
        })
    };
    let mut rig = Rig::line(3).bare_layer(1, halve).start(4);
    let payment = pay_a_lax_receiver(&mut rig, 2, 9, 1);
    let got = Total(gain(&mut rig, 2) as u128);
    assert!(Total::ZERO < got && got <= units(5).total(), "{got}");
    assert_eq!((payment.state, code(&payment)), (PaymentState::Partial, "F04"));
    assert!(payment.failure.unwrap().message.ends_with(&format!("and then reported {got}")));
}

fn next_delivery(rig: &mut Rig) -> (BundleId, Prepare) {
    rig.outputs.clear();
    let delivery = |rig: &Rig| {
        rig.outputs.iter().find_map(|(_, output)| match output {
            Output::Deliver { id, prepare, .. } => Some((*id, prepare.clone())),
            _ => None,
        })
    };
    rig.run_until(|rig| delivery(rig).is_some());
    delivery(rig).expect("it was just found")
}
