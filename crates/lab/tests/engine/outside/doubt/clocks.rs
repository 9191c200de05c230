//! A clock that is wrong, steps or stands still may cost time, but pays nobody twice.

use tallow_lab::plan::Condition;

use super::*;

fn set_skew(rig: &mut Rig, process: Process, skew_ms: i64) {
    rig.mesh.set_condition(process, Condition { skew_ms, ..Condition::default() });
}

impl World {
    /// The connector carries all other packets for 5 s, and only then this one.
    fn arrive_late(&mut self, prepare: &Prepare) {
        let mut steps = 0..500;
        self.carry(|_, delivery| (delivery.is_none() && steps.next().is_none()).then_some(()));
        self.receive(prepare).unwrap();
    }
}

#[test]
fn a_sender_that_restarts_with_its_clock_ahead_waits_for_its_packet_to_expire() {
    for exit in [0, 2] {
        let mut world = World::new(exit, Counting::Remembers);
        world.pay("key");
        let (_, prepare) = world.hold_money();
        world.rig.kill(SENDER, Disk::Kept);
        set_skew(&mut world.rig, SENDER, 20_000);
        world.arrive_late(&prepare);
        world.assert_paid_once("key");
    }
}

#[test]
fn a_clock_that_steps_forward_does_not_expire_a_packet() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    let (id, prepare) = world.hold_money();
    set_skew(&mut world.rig, SENDER, 20_000);
    world.answer(id, Err(Reject::new(Code::R00_TRANSFER_TIMED_OUT, "", "")));
    world.arrive_late(&prepare);
    world.assert_paid_once("key");
}

#[test]
fn a_last_node_whose_clock_is_ahead_still_reimburses_a_connector_that_rejected() {
    for restarts in [false, true] {
        let (mut world, exit) = (World::new(2, Counting::Remembers), Process::Node(2));
        world.pay("key");
        let (id, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        world.answer(id, Err(Reject::new(Code::T01_PEER_UNREACHABLE, "", "")));
        let (id, question) = world.carry(|_, delivery| delivery.cloned());
        let answer = world.receive(&question);
        if restarts {
            world.rig.kill(exit, Disk::Kept);
        }
        set_skew(&mut world.rig, exit, 60_000);
        world.answer(id, answer);
        world.assert_paid_once("key");
        world.assert_connector_paid();
    }
}

/// `go_away` takes a node out for a while, at each of several moments of a payment to a Tallow STREAM receiver.
fn assert_told_right(go_away: impl Fn(&mut Rig)) {
    for moment in 0..16 {
        let mut rig = Rig::line(3).start(moment);
        rig.run(SECOND * 16);
        let details = invitation(2);
        let order = Order {
            mode: Mode::Streamed,
            packet: Some(units(10)),
            timeout_s: 600,
            ..Order::new(
                customer(),
                "key",
                Rig::method(),
                Payee::Outside(details.destination.clone()),
                units(100),
            )
        };
        let pay = || Request::PayOutside {
            order: order.clone(),
            details: details.clone().into(),
            wait: SECOND * 60,
        };
        rig.send(0, pay());
        rig.run(Duration::from_micros(20_000 + moment * 700));
        go_away(&mut rig);
        let ticket = rig.send(0, pay());
        let payment = rig.payment(ticket);
        let outcome = (payment.state, payment.delivered.0 as i128);
        assert_eq!(outcome, (PaymentState::Complete, gain(&mut rig, 2)), "moment {moment}");
    }
}

#[test]
fn a_sender_that_restarts_with_its_clock_behind_does_not_give_its_packet_a_second_life() {
    assert_told_right(|rig| {
        rig.kill(SENDER, Disk::Kept);
        rig.run(SECOND * 45);
        set_skew(rig, SENDER, -60_000);
    });
}

#[test]
fn a_node_whose_clocks_stood_still_does_not_give_a_packet_a_second_life() {
    for node in [SENDER, Process::Node(1)] {
        assert_told_right(|rig| {
            let away = Condition { paused: true, mute: true, deaf: true, ..Condition::default() };
            rig.mesh.set_condition(node, away);
            rig.run(SECOND * 45);
            rig.mesh.hide_pause(node, SECOND * 45);
            // Its connections have not outlived the pause.
            (0..16).for_each(|_| rig.mesh.reset_a_connection(node));
            set_skew(rig, node, -45_000);
        });
    }
}

#[test]
fn neither_a_late_packet_nor_one_final_reject_ends_a_payment_that_has_waited() {
    for (last, times) in [(Code::R02_INSUFFICIENT_TIMEOUT, 8), (Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, 1)]
    {
        let mut world = World::new(0, Counting::Never);
        world.pay("key");
        for answer in [vec![unreached(0); 6], vec![Err(Reject::new(last, "", "")); times]].concat() {
            let (id, _) = world.hold_money();
            world.answer(id, answer);
        }
        world.assert_paid_once("key");
    }
}
