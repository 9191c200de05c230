//! Plain STREAM, as outside senders and receivers speak it, through crashes and cheating hops.

use std::time::Duration;

use tallow_engine::frame::Frame;
use tallow_engine::{Invitations, Mode, Order, Output, Payee, PaymentState, Request, StreamDetails, Ticket};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Amount;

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
        assert_eq!(gains, (-i128::from(units(100).0), payment.delivered.0.into()), "seed {seed}");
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
    let mut rig = Rig::line(3).layer(1, skim).start(1);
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
    let details = StreamDetails { destination: format!("{}.client", Rig::address(0)), secret: [0; 32] };
    let has_left = |rig: &Rig| rig.outputs.iter().any(|(_, output)| matches!(output, Output::Deliver { .. }));
    let mirrors = [Process::Mirror(0), Process::Mirror(1)];
    mirrors.iter().for_each(|mirror| rig.kill(*mirror, Disk::Kept));

    begin(&mut rig, details);
    rig.run(SECOND);
    assert!(!has_left(&rig));
    mirrors.iter().for_each(|mirror| rig.heal(*mirror));
    rig.run_until(|rig| has_left(rig));
}
