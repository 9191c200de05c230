//! A hub is down, and the credit at it runs out.

use tallow_engine::books::Full;
use tallow_engine::frame::Frame;
use tallow_engine::{Mode, Order, PaymentState, Reply, Request};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Rig};
use tallow_money::Total;
use tallow_wire::{NetEvent, decode, encode};

use crate::support::*;

const HUB: Process = Process::Hub(0);
const NAMES_HUB: &str = "the hub hub is down";

/// Whether all of it arrives. If not, nothing does, and the payer is soon told why.
#[track_caller]
fn arrives(rig: &mut Rig, to: usize, amount: u32) -> bool {
    let (order, began) = (Order { mode: Mode::Auto, ..rig.order(to, units(amount)) }, rig.mesh.now());
    let ticket = rig.begin(0, order);
    let cause = match rig.wait(ticket) {
        Ok(Reply::Payment(payment)) if payment.state == PaymentState::Complete => return true,
        Ok(Reply::Payment(payment)) if payment.sent == Total::ZERO => payment.failure.unwrap().message,
        other => other.unwrap_err().to_string(),
    };
    let took = rig.mesh.now().since(began);
    assert!(cause.contains(NAMES_HUB) && took < 2 * SECOND, "{cause}, after {took:?}");
    false
}

#[test]
fn payments_use_the_credit_that_is_left_and_none_begins_that_cannot_end() {
    let mut rig = Rig::line(3).start(1);
    rig.kill(HUB, Disk::Kept);
    rig.run(4 * SECOND);
    assert_eq!([600, 700, 300, 300, 50].map(|it| arrives(&mut rig, 2, it)), [true, false, true, false, true]);
    rig.heal(HUB);
    assert!(arrives(&mut rig, 2, 700));
}

#[test]
fn a_receiver_without_its_hub_says_so_and_takes_no_part_of_what_it_cannot_take_whole() {
    for commits in Commits::BOTH {
        let mut rig = Rig::line(3).layer_with(commits, 2, || CutFromHub).start(1);
        rig.run(10 * SECOND);
        assert!(arrives(&mut rig, 2, 300));
        rig.run(8 * SECOND);
        assert_eq!([3_000, 100].map(|it| arrives(&mut rig, 2, it)), [false, true]);
    }
}

struct CriesOutage;

impl Layer for CriesOutage {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, bytes) = event else { return Verdict::Pass };
        let is_peer = wire.conns().get(&conn) == Some(&Rig::endpoint(Process::Node(0)).key);
        let (true, Ok(Frame::Prepare(bundle))) = (is_peer, decode(bytes)) else { return Verdict::Pass };
        wire.net.send(conn, &encode(&Frame::Reject(bundle.id, Full::Dry(Rig::method().hub()).into())));
        Verdict::Drop
    }
}

#[test]
fn a_relay_that_says_falsely_that_the_hub_is_down_stops_no_payment() {
    for commits in Commits::BOTH {
        for liar in [1, 2] {
            let mut rig = Rig::diamond().layer_with(commits, liar, || CriesOutage).start(1);
            let began = rig.mesh.now();
            assert!([10, 900, 10, 900].into_iter().all(|it| arrives(&mut rig, 3, it)));
            assert!(rig.mesh.now() < began + 2 * SECOND);
        }
    }
}

#[test]
fn a_hub_that_lost_power_with_a_request_unanswered_is_soon_found_again() {
    // Half of such deaths close no connection.
    for seed in 0..8 {
        let mut rig = Rig::line(2).start(seed);
        pause_process(&mut rig, HUB);
        rig.pay(0, 1, units(1));
        rig.ask(0, Request::Probe).unwrap();
        rig.run(SECOND / 10);
        rig.kill(HUB, Disk::UnsyncedLost);
        rig.heal(HUB);
        rig.run(5 * SECOND / 2);
        let status = status(&mut rig, 0);
        assert!(status.hung_hubs.is_empty() && status.down_hubs.is_empty(), "seed {seed}: {status:?}");
    }
}
