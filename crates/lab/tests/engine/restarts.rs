//! P2 and P7: a crash at any moment costs time, never a right answer.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tallow_engine::frame::{Bundle, Frame, Timing};
use tallow_engine::{Mode, Order, PaymentState};
use tallow_journal::Machine;
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::Total;
use tallow_wire::{Conn, Time, decode, encode};

use crate::support::*;

/// Kills `victims` at each quarter of a millisecond of a payment's life, for a second.
fn crash_at_every_moment(victims: &[usize], disk: Disk, mode: Mode) {
    let mut rig = Rig::line(4).start(victims[0] as u64);
    let (mut sent, mut delivered) = (0, 0);
    for moment in 0..60 {
        let order = Order { mode, ..rig.order(3, units(if mode == Mode::Whole { 20 } else { 600 })) };
        rig.begin(0, order.clone());
        rig.run(Duration::from_micros(250) * moment);
        victims.iter().for_each(|node| rig.kill(Process::Node(*node), disk));
        rig.run(SECOND);
        victims.iter().for_each(|node| rig.heal(Process::Node(*node)));

        let payment = pay(&mut rig, 0, order);
        assert_eq!(payment.state, PaymentState::Complete, "at moment {moment}");
        (sent, delivered) = (sent + payment.sent.0 as i128, delivered + payment.delivered.0 as i128);
        assert_eq!((gain(&mut rig, 0), gain(&mut rig, 3)), (-sent, delivered), "at moment {moment}");
        rig.run(SECOND * 2);
        for payer in 0..3 {
            assert_eq!(drift(&mut rig, payer, payer + 1), Total::ZERO, "lane {payer} at moment {moment}");
        }
    }
}

#[test]
fn a_sender_that_crashes_finishes_its_payment_once() {
    crash_at_every_moment(&[0], Disk::UnsyncedLost, Mode::Whole);
    crash_at_every_moment(&[0], Disk::Empty, Mode::Streamed);
}

#[test]
fn a_relay_that_crashes_finishes_what_it_had_in_flight() {
    crash_at_every_moment(&[1], Disk::UnsyncedLost, Mode::Whole);
    crash_at_every_moment(&[2], Disk::Empty, Mode::Streamed);
}

#[test]
fn a_start_soon_finds_a_mirror_that_lost_power_between_a_request_and_its_answer() {
    let mut rig = Rig::line(2).start(1);
    for moment in 0..40 {
        rig.kill(Process::Node(0), Disk::Kept);
        rig.run(SECOND);
        rig.heal(Process::Node(0));
        rig.run(Duration::from_micros(250) * moment);
        rig.kill(Process::Mirror(0), Disk::UnsyncedLost);
        rig.run(SECOND / 20);
        rig.heal(Process::Mirror(0));
        rig.run(SECOND);
        assert!(rig.mesh.is_ready(Process::Node(0)), "at moment {moment}");
    }
}

#[test]
fn a_bundle_that_was_lost_in_a_restart_goes_the_same_way_again() {
    let mut rig = Rig::diamond().start(1);
    rig.pay(0, 3, units(5));
    rig.run(SECOND);
    pause(&mut rig, 3);
    let order = rig.order(3, units(5));
    let ticket = rig.begin(0, order);
    rig.run(SECOND / 20);
    rig.kill(Process::Node(3), Disk::Kept);
    rig.heal(Process::Node(3));
    let log = rig.payment(ticket).attempt_log;
    assert_eq!(Vec::from_iter(log.iter().map(|it| &it.message)), ["the bundle did not arrive", ""]);
    assert_eq!(log[0].route, log[1].route);
}

#[test]
fn a_receiver_that_crashes_is_paid_once() {
    crash_at_every_moment(&[3], Disk::UnsyncedLost, Mode::Streamed);
}

#[test]
fn a_whole_route_that_crashes_together_makes_no_drift() {
    crash_at_every_moment(&[1, 0, 2, 3], Disk::UnsyncedLost, Mode::Whole);
}

#[test]
fn a_relay_that_is_back_just_within_the_last_hops_expiry_makes_no_drift() {
    let mut rig = Rig::line(3).start(1);
    let order = rig.order(2, units(20));
    let ticket = rig.begin(0, order);
    while rig.tally(2, 1).answered == Total::ZERO {
        rig.run(Duration::from_micros(50));
    }
    rig.kill(Process::Node(1), Disk::UnsyncedLost);
    rig.run(Duration::from_millis(3_700));
    rig.heal(Process::Node(1));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
    assert_eq!((drift(&mut rig, 0, 1), drift(&mut rig, 1, 2)), (Total::ZERO, Total::ZERO));
}

#[test]
fn a_connection_that_breaks_makes_no_drift() {
    let mut rig = Rig::line(3).start(1);
    for moment in 0..200 {
        let order = rig.order(2, units(1));
        let ticket = rig.begin(0, order);
        rig.run(Duration::from_micros(50) * moment);
        rig.mesh.reset_a_connection(Process::Node(1));
        assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
        rig.run(SECOND);
    }
    assert_eq!(rig.lane(0, 1).counters.owed, Total::whole(200));
    assert_eq!((drift(&mut rig, 0, 1), drift(&mut rig, 1, 2)), (Total::ZERO, Total::ZERO));
}

#[test]
fn a_node_restarts_and_forwards_while_its_hub_is_down() {
    let mut rig = Rig::line(3).start(1);
    rig.run(SECOND * 2);
    rig.kill(Process::Hub(0), Disk::Kept);
    rig.kill(Process::Node(1), Disk::UnsyncedLost);
    rig.heal(Process::Node(1));
    assert_eq!(rig.pay(0, 2, units(50)).state, PaymentState::Complete);

    rig.heal(Process::Hub(0));
    rig.run_until(|rig| rig.mesh.is_ready(Process::Hub(0)));
    rig.run_until(|rig| rig.hold(0, 1).captured == Total::whole(50));
}

#[test]
fn a_node_that_restarts_with_its_peers_down_does_not_call_a_receiver_unknown() {
    let mut rig = Rig::line(3).start(2);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.kill(Process::Node(0), Disk::Kept);
    rig.heal(Process::Node(0));
    rig.run(SECOND * 40);
    let order = rig.order(2, units(1));
    let ticket = rig.begin(0, order);
    rig.run(SECOND * 10);

    rig.heal(Process::Node(1));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
}

#[test]
fn a_restart_does_not_bring_back_the_answers_that_a_peer_has_counted() {
    let mut rig = Rig::line(3).start(3);
    let records_of_state = |rig: &Rig| {
        let mut count = 0;
        rig.mesh.node(1).checkpoint(&mut |_| count += 1);
        count
    };
    for _ in 0..3 {
        (0..10).for_each(|_| assert_eq!(rig.pay(0, 2, units(1)).state, PaymentState::Complete));
        let before = records_of_state(&rig);
        rig.kill(Process::Node(1), Disk::Kept);
        rig.heal(Process::Node(1));
        rig.run(SECOND);
        assert!(records_of_state(&rig) <= before + 1, "{before} records became {}", records_of_state(&rig));
    }
}

#[test]
fn what_a_checkpoint_and_a_start_must_handle_does_not_grow_with_history() {
    let mut rig = Rig::line(3).start(4);
    let mut records_after_200_more = || {
        (0..200).for_each(|_| assert_eq!(rig.pay(0, 2, units(1)).state, PaymentState::Complete));
        rig.run(SECOND * 60);
        let mut count = 0;
        (0..3).for_each(|node| rig.mesh.node(node).checkpoint(&mut |_| count += 1));
        count
    };
    let first = records_after_200_more();
    assert_eq!(records_after_200_more(), first);
}

/// Sends its first Prepare once more on the peer's next connection, as if that had never been answered.
struct Replayer {
    first: Option<(Conn, Vec<u8>)>,
    done: Arc<AtomicBool>,
}

impl Layer for Replayer {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if self.done.load(Relaxed) || wire.conns().get(&conn) != Some(&Rig::endpoint(Process::Node(1)).key) {
            return Verdict::Pass;
        }
        match (decode(bytes), &self.first) {
            (Ok(Frame::Prepare(_)), None) => self.first = Some((conn, bytes.into())),
            (Ok(Frame::Pong(_)), Some((old, first))) if *old != conn => {
                let Ok(Frame::Prepare(bundle)) = decode(first) else { unreachable!() };
                wire.net.send(conn, &encode(&Frame::Forget(vec![bundle.id])));
                let again = Bundle { timing: Timing::Resent, deadline: Time(0) + SECOND * 1_000, ..bundle };
                wire.net.send(conn, &encode(&Frame::Prepare(again)));
                self.done.store(true, Relaxed);
            }
            _ => {}
        }
        Verdict::Pass
    }
}

#[test]
fn a_replay_just_after_a_restart_counts_for_nothing() {
    let done = Arc::new(AtomicBool::new(false));
    let replayed = done.clone();
    let mut rig = Rig::line(3).layer(0, move || Replayer { first: None, done: done.clone() }).start(4);
    let payment = rig.pay(0, 2, units(50));
    let (sent, delivered) = (payment.sent, payment.delivered);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.heal(Process::Node(1));
    rig.run(SECOND * 30);

    assert!(replayed.load(Relaxed), "nothing was replayed");
    assert_eq!(rig.hold(0, 1).captured, sent);
    assert_eq!(rig.lane(1, 2).counters.owed, delivered);
    assert_eq!(rig.lane(2, 1).counters.earned, delivered);
    assert_eq!(gain(&mut rig, 2), delivered.0 as i128);

    // The lane goes on for more than its hold, and the relay pays for no more than was carried.
    for _ in 0..30 {
        assert_eq!(rig.pay(1, 2, units(50)).state, PaymentState::Complete);
    }
    rig.run(SECOND * 60);
    assert!(rig.hold(1, 2).captured <= rig.lane(2, 1).counters.earned);
    assert_eq!(rig.lane(1, 2).loss, Total::ZERO);
    assert!(rig.halts.is_empty(), "{:?}", rig.halts);
}

#[test]
fn a_receiver_that_has_been_down_since_a_blackout_is_waited_for() {
    let mut rig = Rig::line(3).start(5);
    (0..3).for_each(|node| rig.kill(Process::Node(node), Disk::Kept));
    (0..2).for_each(|node| rig.heal(Process::Node(node)));
    rig.run(SECOND * 40);
    let order = rig.order(2, units(20));
    rig.begin(0, order.clone());
    rig.run(SECOND * 5);
    rig.heal(Process::Node(2));
    assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Complete);
}

#[test]
fn a_restart_does_not_give_a_new_life_to_the_bundle_of_a_payment_that_has_timed_out() {
    let mut rig = Rig::line(2).start(6);
    pause(&mut rig, 1);
    let order = tallow_engine::Order { timeout_s: 2, ..rig.order(1, units(50)) };
    rig.begin(0, order.clone());
    rig.run(SECOND * 10);
    (0..2).for_each(|node| rig.kill(Process::Node(node), Disk::Kept));
    (0..2).for_each(|node| rig.heal(Process::Node(node)));
    assert_eq!((pay(&mut rig, 0, order).state, gain(&mut rig, 0)), (PaymentState::Failed, 0));
}
