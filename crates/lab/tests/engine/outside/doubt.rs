//! Payments through a connector that loses, repeats and misreports answers.

mod cents;
mod clocks;
mod denials;
mod offers;
mod questions;
mod receivers;

use std::collections::HashSet;

use tallow_engine::frame::{Bundle, Handover, Proof};
use tallow_engine::{Account, Address, Change, Doubt, Payment, Reply};
use tallow_ilp::{Answer, Code, Reject};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::sim::{Commits, Layout};
use tallow_money::{Method, Ppm, Total};
use tallow_wire::{Conn, NetEvent, decode, encode};

use super::*;
use crate::packets::{break_answers, broken, unpaid};

const SECRET: [u8; 32] = [7; 32];
const SENDER: Process = Process::Node(0);

/// What a receiver says of its total.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Counting {
    /// In every reply, once it knows the stream, as `ilp-protocol-stream` does.
    Remembers,
    WhenAsked,
    /// Zero, whatever it has taken.
    Pretends,
    Never,
}

/// What a node says for a client that it cannot reach.
fn unreached(node: usize) -> Answer {
    let address = format!("{}.{}", tallow_engine::MESH_PREFIX, Rig::address(node).node);
    Err(Reject::new(Code::T01_PEER_UNREACHABLE, address, ""))
}

/// A connector that is the client of one node's account, with a receiver behind it.
struct World {
    rig: Rig,
    exit: usize,
    counting: Counting,
    received: u64,
    stream_total: Option<u64>,
    conditions: HashSet<[u8; 32]>,
    closes: usize,
    scale: u8,
    /// How much the connector passes on.
    percent: u64,
    /// The connector's.
    method: Method,
}

impl World {
    fn new(exit: usize, counting: Counting) -> Self {
        Self::on(Rig::line(3), exit, counting)
    }

    fn on(mut layout: Layout, exit: usize, counting: Counting) -> Self {
        layout.settings[1].fee_ppm = Ppm(0);
        let (rig, conditions, method) = (layout.start(1), HashSet::new(), Rig::method());
        Self {
            rig,
            exit,
            counting,
            received: 0,
            stream_total: None,
            conditions,
            closes: 0,
            scale: SCALE,
            percent: 100,
            method,
        }
    }

    fn request(&self, key: &str, pointer: Option<&str>) -> Request {
        let destination = format!("{}.client", Address { method: self.method, ..Rig::address(self.exit) });
        let to = Payee::Outside(pointer.map_or(destination.clone(), String::from));
        let order = Order {
            mode: Mode::Streamed,
            timeout_s: 60,
            ..Order::new(customer(), key, Rig::method(), to, units(50))
        };
        Request::PayOutside {
            order,
            details: StreamDetails::new(destination, SECRET).into(),
            wait: SECOND * 200,
        }
    }

    /// Pays 50, or asks again how that went.
    fn pay(&mut self, key: &str) -> Ticket {
        self.rig.send(0, self.request(key, None))
    }

    fn receive(&mut self, prepare: &Prepare) -> Answer {
        assert!(self.conditions.insert(prepare.condition), "a condition came twice");
        let keys = Keys::new(&SECRET);
        let request = keys.open_packet(Kind::Prepare, &prepare.data).unwrap();
        let is_named = request.frames.contains(&stream::Frame::StreamMoney { stream: 1, shares: 1 });
        self.closes += request
            .frames
            .iter()
            .filter(|frame| matches!(frame, stream::Frame::ConnectionClose { .. }))
            .count();
        let amount = prepare.amount * self.percent / 100 / 10u64.pow((SCALE - self.scale).into());
        let iv = *prepare.condition.first_chunk().unwrap();
        if amount < request.amount {
            let data =
                keys.seal_packet(iv, &Packet { kind: Kind::Reject, amount, frames: Vec::new(), ..request });
            return Err(Reject { data, ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") });
        }
        self.received += amount;
        if is_named {
            *self.stream_total.get_or_insert(0) += amount;
        }
        let total = match self.counting {
            Counting::Remembers => self.stream_total,
            Counting::WhenAsked => self.stream_total.filter(|_| is_named),
            Counting::Pretends => is_named.then_some(0),
            Counting::Never => None,
        };
        let window = |total_received| stream::Frame::StreamMaxMoney {
            stream: 1,
            receive_max: u64::MAX,
            total_received,
        };
        let asset = stream::Frame::ConnectionAssetDetails {
            code: self.method.asset().to_string(),
            scale: self.scale,
        };
        let frames = total.map(window).into_iter().chain([asset]).collect();
        let reply = Packet { kind: Kind::Fulfill, amount, frames, ..request };
        Ok(Fulfill { preimage: keys.preimage(&prepare.data), data: keys.seal_packet(iv, &reply) })
    }

    fn take_delivery(&mut self) -> Option<(BundleId, Prepare)> {
        let index =
            self.rig.outputs.iter().position(|(_, output)| matches!(output, Output::Deliver { .. }))?;
        let (_, Output::Deliver { id, prepare, .. }) = self.rig.outputs.remove(index) else { unreachable!() };
        Some((id, prepare))
    }

    fn answer(&mut self, id: BundleId, answer: Answer) {
        self.rig.send(self.exit, Request::Answer { id, answer });
    }

    /// Carries packets honestly, until `stop` gives something for one or for none.
    fn carry<T>(&mut self, mut stop: impl FnMut(&mut Self, Option<&(BundleId, Prepare)>) -> Option<T>) -> T {
        for _ in 0..20_000 {
            let delivery = self.take_delivery();
            if let Some(result) = stop(self, delivery.as_ref()) {
                return result;
            }
            if let Some((id, prepare)) = delivery {
                let answer = self.receive(&prepare);
                self.answer(id, answer);
            }
            self.rig.run(SECOND / 100);
        }
        panic!("it did not happen");
    }

    fn hold_money(&mut self) -> (BundleId, Prepare) {
        self.carry(|_, delivery| delivery.filter(|(_, prepare)| prepare.amount > 0).cloned())
    }

    fn finish(&mut self, ticket: Ticket) -> Payment {
        self.carry(|world, delivery| world.rig.reply(ticket).filter(|_| delivery.is_none()).map(drop));
        self.rig.payment(ticket)
    }

    fn restart(&mut self, process: Process) {
        self.rig.kill(process, Disk::Kept);
        self.rig.heal(process);
        self.rig.run(SECOND);
    }

    fn reserved(&mut self) -> Total {
        let Ok(Reply::Account(account)) = self.rig.ask(0, Request::Account(customer())) else {
            panic!("no account")
        };
        account.balances[0].reserved
    }

    fn assert_paid_once(&mut self, key: &str) {
        let ticket = self.pay(key);
        let payment = self.finish(ticket);
        let outcome = (payment.state, payment.delivered, self.received, self.reserved());
        assert_eq!(
            outcome,
            (PaymentState::Complete, units(50).total(), units(50).0, Total::ZERO),
            "{:?}",
            self.counting
        );
    }

    fn assert_in_doubt(&mut self, key: &str) {
        let ticket = self.pay(key);
        let payment = self.finish(ticket);
        let outcome = (payment.state, payment.sent, payment.in_doubt, code(&payment));
        assert_eq!(
            outcome,
            (PaymentState::Abandoned, Total::ZERO, units(50).total(), "R00"),
            "{:?}",
            self.counting
        );
    }
}

#[test]
fn a_receiver_that_counts_in_cents_gets_an_exact_amount_for_no_more_than_that() {
    let mut world = World { scale: 2, ..World::new(0, Counting::Never) };
    let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
    let amount = "7.77".parse().unwrap();
    let order = Order { amount, minimum: Minimum::Exact(amount), packet: Some(units(2)), ..order };
    let ticket = world.rig.send(0, Request::PayOutside { order, details, wait });
    let payment = world.finish(ticket);
    assert_eq!((payment.state, payment.sent, world.received), (PaymentState::Complete, amount, 777));
}

#[test]
fn packets_shrink_to_the_limit_of_the_senders_own_connector() {
    let mut world = World::new(0, Counting::Never);
    let terms = Account { largest_packet: units(7), ..Account::new(Rig::method(), "token") };
    world.rig.ask(0, Request::Change(Change::Account(customer(), Some(terms)))).unwrap();
    world.assert_paid_once("key");
}

#[test]
fn a_connector_gains_nothing_by_replaying_the_answers_to_an_earlier_payment() {
    let mut world = World::new(0, Counting::Remembers);
    let (first, mut answers) = (world.pay("first"), Vec::new());
    for _greeting_then_money in 0..2 {
        let (id, prepare) = world.carry(|_, delivery| delivery.cloned());
        answers.push(world.receive(&prepare));
        world.answer(id, answers.last().unwrap().clone());
    }
    world.finish(first);

    // A stale total in the greeting would make the earlier 50 look like the packet that is then dropped.
    world.pay("second");
    let (id, prepare) = world.carry(|_, delivery| delivery.cloned());
    let stale = answers[0].clone().unwrap().data;
    let answer = world.receive(&prepare).map(|fulfill| Fulfill { data: stale, ..fulfill });
    world.answer(id, answer);
    let (id, _) = world.hold_money();
    world.answer(id, answers[1].clone());
    world.assert_in_doubt("second");
    assert_eq!((world.received, gain(&mut world.rig, 0)), (units(50).0, 0));
}

#[test]
fn a_packet_that_arrived_during_a_crash_is_not_sent_again() {
    for counting in [Counting::Remembers, Counting::WhenAsked] {
        for (exit, victim) in [(0, 0), (2, 0), (2, 1), (2, 2)] {
            let mut world = World::new(exit, counting);
            world.pay("key");
            let (_, prepare) = world.hold_money();
            world.receive(&prepare).unwrap();
            world.restart(Process::Node(victim));
            world.assert_paid_once("key");
            // With the connector on the sender's own node, one account is both.
            let moved = if exit == 0 { 0 } else { i128::from(units(50).0) };
            assert_eq!([0, 2].map(|node| gain(&mut world.rig, node)), [-moved, moved], "victim {victim}");
        }
    }
}

#[test]
fn a_sender_that_is_down_until_its_packet_has_expired_does_not_have_it_delivered_again() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    let (_, prepare) = world.hold_money();
    world.receive(&prepare).unwrap();
    world.rig.kill(SENDER, Disk::Kept);
    world.rig.run(SECOND * 20);
    world.rig.heal(SENDER);
    world.rig.run(SECOND);
    world.assert_paid_once("key");
}

#[test]
fn a_fulfill_that_waited_at_a_peer_needs_no_total() {
    let mut world = World::new(2, Counting::Never);
    world.pay("key");
    let (id, prepare) = world.hold_money();
    world.rig.kill(SENDER, Disk::Kept);
    let answer = world.receive(&prepare);
    world.answer(id, answer);
    world.rig.run(SECOND * 20);
    world.rig.heal(SENDER);
    world.rig.run(SECOND);
    world.assert_paid_once("key");
    assert_eq!(drift(&mut world.rig, 0, 1), Total::ZERO);
}

#[test]
fn a_packet_that_may_still_arrive_is_not_sent_again() {
    for arrives_late in [true, false] {
        let mut world = World::new(0, Counting::Remembers);
        world.pay("key");
        let (_, prepare) = world.hold_money();
        world.restart(SENDER);
        let mut steps = 0..1_000;
        world.carry(|_, delivery| (delivery.is_none() && steps.next().is_none()).then_some(()));
        assert_eq!(world.received, 0);
        if arrives_late {
            world.receive(&prepare).unwrap();
            world.assert_paid_once("key");
        } else {
            world.assert_in_doubt("key");
            assert_eq!(world.received, 0);
        }
    }
}

#[test]
fn a_cancelled_payment_says_so_once_its_doubt_has_cleared() {
    let mut rig = Rig::line(3).start(1);
    begin(&mut rig, invitation(2));
    rig.run_until(|rig| rig.tally(1, 0).unanswered > Total::ZERO);
    pause(&mut rig, 2);
    let cancel = tallow_engine::business::Request::Cancel {
        account: customer(),
        key: "key".into(),
        keeps_cover: false,
        wait: SECOND,
    };
    rig.ask(0, cancel.into()).unwrap();
    rig.kill(Process::Node(2), Disk::Kept);
    rig.run(SECOND * 90);
    let ticket = begin(&mut rig, invitation(2));
    assert_eq!(rig.payment(ticket).in_doubt, units(10).total());
    rig.heal(Process::Node(2));
    rig.run(SECOND * 30);
    let ticket = begin(&mut rig, invitation(2));
    let payment = rig.payment(ticket);
    assert_eq!(
        (payment.state, code(&payment), gain(&mut rig, 2)),
        (PaymentState::Failed, "F00", 0),
        "{payment:?}"
    );
}

#[test]
fn a_connector_that_delivers_and_then_rejects_does_not_get_the_receiver_paid_twice() {
    for code in [Code::T00_INTERNAL_ERROR, Code::T01_PEER_UNREACHABLE, Code::R00_TRANSFER_TIMED_OUT] {
        let mut world = World::new(2, Counting::Remembers);
        world.pay("key");
        let (id, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        world.answer(id, Err(Reject::new(code, "", "")));
        world.assert_paid_once("key");
        assert_eq!((gain(&mut world.rig, 2), drift(&mut world.rig, 0, 1)), (units(50).0.into(), Total::ZERO));
    }
}

#[test]
fn a_connector_that_was_paid_is_not_reimbursed_when_a_relay_loses_its_fulfill() {
    for (step, exit_restarts) in (0..16).flat_map(|step| [(step, false), (step, true)]) {
        let mut world = World::new(2, Counting::Remembers);
        world.pay("key");
        let (id, prepare) = world.hold_money();
        world.rig.kill(Process::Node(1), Disk::Kept);
        let answer = world.receive(&prepare);
        world.answer(id, answer);
        world.rig.run(SECOND);
        if exit_restarts {
            world.restart(Process::Node(2));
        }
        // At some steps it comes back with too little time to pass the packet on again.
        world.rig.run(SECOND * (11 - u32::from(exit_restarts)) + SECOND / 4 * step);
        world.rig.heal(Process::Node(1));
        world.assert_paid_once("key");
        assert_eq!(
            [0, 2].map(|node| gain(&mut world.rig, node)),
            [-1, 1].map(|sign| sign * i128::from(units(50).0))
        );
    }
}

#[test]
fn a_crash_while_the_connector_is_reimbursed_pays_nobody_twice() {
    for (step, victim) in (0..40).flat_map(|step| [0, 1, 2].map(|victim| (step, victim))) {
        let mut world = World::new(2, Counting::Remembers);
        world.pay("key");
        let (id, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        world.answer(id, Err(Reject::new(Code::T00_INTERNAL_ERROR, "", "")));
        let (id, question) = world.carry(|_, delivery| delivery.cloned());
        let answer = world.receive(&question);
        world.answer(id, answer);
        world.rig.run(Duration::from_micros(step * 500));
        world.restart(Process::Node(victim));
        world.assert_paid_once("key");
        let moved = i128::from(units(50).0);
        assert_eq!(
            [0, 2].map(|node| gain(&mut world.rig, node)),
            [-moved, moved],
            "step {step}, victim {victim}"
        );
    }
}

#[test]
fn a_plain_reject_is_no_doubt_even_after_a_crash() {
    let mut world = World::new(0, Counting::Never);
    world.pay("key");
    for _until_it_pauses in 0..8 {
        let (id, _) = world.hold_money();
        world.answer(id, unreached(0));
    }
    world.rig.run(SECOND / 50);
    world.restart(SENDER);
    world.assert_paid_once("key");
}

#[test]
fn what_a_receiver_cannot_account_for_stays_in_doubt_until_the_operator_settles_it() {
    for (counting, doubt) in [
        (Counting::Never, Doubt::Charge),
        (Counting::Pretends, Doubt::WriteOff),
        (Counting::Remembers, Doubt::Charge),
    ] {
        let mut world = World::new(2, counting);
        world.pay("key");
        let (_, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        // The receiver restarts too, and forgets the stream.
        world.stream_total = None;
        world.restart(Process::Node(2));
        world.assert_in_doubt("key");
        world.restart(SENDER);
        world.rig.run(SECOND * 30);
        world.assert_in_doubt("key");
        assert_eq!((world.received, world.reserved()), (units(50).0, units(50).total()));

        world.rig.ask(0, Request::Abandon { account: customer(), key: "key".into(), doubt }).unwrap();
        let charged = if doubt == Doubt::Charge { i128::from(units(50).0) } else { 0 };
        assert_eq!((gain(&mut world.rig, 0), world.reserved()), (-charged, Total::ZERO));
    }
}

#[test]
fn another_payment_to_the_same_receiver_is_not_mistaken_for_the_lost_one() {
    let mut world = World::new(0, Counting::Remembers);
    world.pay("lost");
    world.hold_money();
    let other = world.pay("other");
    world.finish(other);
    world.restart(SENDER);
    world.assert_in_doubt("lost");
}

#[test]
fn only_a_connection_that_came_from_a_pointer_is_closed() {
    let mut world = World::new(2, Counting::Remembers);
    for (key, pointer, closes) in [("given", None, 0), ("asked", Some("$wallet.example"), 1)] {
        let ticket = world.rig.send(0, world.request(key, pointer));
        assert_eq!((world.finish(ticket).state, world.closes), (PaymentState::Complete, closes));
    }
}

#[test]
fn a_receiver_that_closes_or_changes_its_asset_is_sent_no_more() {
    let close =
        stream::Frame::StreamClose { stream: 1, code: stream::ErrorCode::NO_ERROR, message: String::new() };
    for frame in [close, stream::Frame::ConnectionAssetDetails { code: "XAU".into(), scale: 2 }] {
        let mut world = World::new(0, Counting::Never);
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        let order = Order { packet: Some(units(10)), ..order };
        let ticket = world.rig.send(0, Request::PayOutside { order, details, wait });
        let ((id, prepare), keys) = (world.hold_money(), Keys::new(&SECRET));
        let fulfill = world.receive(&prepare).unwrap();
        let reply = Packet { frames: vec![frame], ..keys.open_packet(Kind::Fulfill, &fulfill.data).unwrap() };
        world.answer(id, Ok(Fulfill { data: keys.seal_packet([0; 12], &reply), ..fulfill }));
        let payment = world.finish(ticket);
        assert_eq!(
            (payment.state, code(&payment), world.received),
            (PaymentState::Partial, "F07", units(10).0)
        );
    }
}

#[test]
fn a_packet_that_was_delivered_and_rejected_is_not_delivered_again_when_the_reject_is_lost() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("once");
    let (id, prepare) = world.hold_money();
    world.receive(&prepare).unwrap();
    world.rig.kill(SENDER, Disk::Kept);
    world.answer(id, Err(Reject::new(Code::T00_INTERNAL_ERROR, "", "the connector lost the answer")));
    world.rig.run(SECOND / 10);
    world.rig.heal(SENDER);
    world.rig.run(SECOND);
    world.assert_paid_once("once");
}

#[test]
fn a_relay_that_restarts_with_a_lower_largest_packet_does_not_get_it_paid_twice() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    let (id, prepare) = world.hold_money();
    let answer = world.receive(&prepare);
    let (received, usual) = (world.received, world.rig.lane(1, 2).limits.unwrap());
    let set = |world: &mut World, limits| {
        let change = Change::Lane(Process::Node(2).name(), Rig::method(), Some(limits));
        world.rig.ask(1, Request::Change(change)).unwrap();
    };
    set(&mut world, tallow_engine::Limits { largest_packet: units(10), ..usual });
    world.rig.kill(Process::Node(1), Disk::Kept);
    world.answer(id, answer);
    world.rig.run(SECOND);
    world.rig.heal(Process::Node(1));
    world.rig.run(2 * SECOND);
    set(&mut world, usual);
    let ticket = world.pay("key");
    let payment = world.finish(ticket);
    assert_eq!((payment.state, world.received), (PaymentState::Complete, received));
}

#[test]
fn a_repeat_after_a_long_outage_is_not_taken_again_by_a_peers_own_receiver() {
    for moment in 0..12 {
        let mut rig = Rig::line(2).start(moment);
        begin(&mut rig, invitation(1));
        rig.run(Duration::from_micros(8_000 + moment * 700));
        rig.kill(SENDER, Disk::Kept);
        rig.run(SECOND * 45);
        rig.heal(SENDER);
        let again = begin(&mut rig, invitation(1));
        let payment = rig.payment(again);
        assert_eq!(gain(&mut rig, 1), payment.delivered.0 as i128, "{moment}: {payment:?}");
    }
}

#[test]
fn a_relay_that_wakes_just_before_the_expiry_does_not_say_that_nothing_arrived() {
    for paused_ms in (14_000..15_200).step_by(100) {
        let mut world = World::new(2, Counting::Remembers);
        world.pay("key");
        let (_, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        pause(&mut world.rig, 1);
        world.rig.run(Duration::from_millis(paused_ms));
        world.rig.heal(Process::Node(1));
        world.assert_paid_once("key");
    }
}

#[test]
fn a_total_that_grew_by_more_than_the_packet_could_bring_settles_nothing() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    let (id, _) = world.hold_money();
    world.stream_total = Some(units(80).0);
    world.answer(id, Err(Reject::new(Code::T00_INTERNAL_ERROR, "", "")));
    world.assert_in_doubt("key");
}

#[test]
fn a_lost_probe_is_sent_again() {
    for restarts in [false, true] {
        let mut world = World::new(2, Counting::Never);
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        let order = Order { minimum: Minimum::Exact(units(7).total()), ..order };
        let request = Request::PayOutside { order, details, wait };
        world.rig.send(0, request.clone());
        world.hold_money();
        if restarts {
            world.restart(SENDER);
        }
        let ticket = world.rig.send(0, request);
        assert_eq!((world.finish(ticket).state, world.received), (PaymentState::Complete, units(7).0));
    }
}

impl World {
    /// The connector delivers the packet, and its answer breaks.
    fn lose_answer(&mut self) {
        let (id, prepare) = self.hold_money();
        self.receive(&prepare).unwrap();
        self.rig.send(self.exit, broken(id));
    }

    fn assert_connector_paid(&mut self) {
        let moved = i128::from(units(50).0);
        assert_eq!([0, 2].map(|node| gain(&mut self.rig, node)), [-moved, moved]);
        assert_eq!(unpaid(&mut self.rig, 2), []);
    }
}

#[test]
fn a_connector_is_paid_once_whichever_nodes_are_down_for_however_long() {
    for (victims, down_s, answers) in (1..8).flat_map(|victims| {
        [1, 17, 120]
            .into_iter()
            .flat_map(move |down_s| [false, true].map(|answers| (victims, down_s, answers)))
    }) {
        let mut world = World::new(2, Counting::Remembers);
        world.rig.run(SECOND * 20);
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        world.rig.send(0, Request::PayOutside { order: Order { timeout_s: 600, ..order }, details, wait });
        let (id, prepare) = world.hold_money();
        let answer = world.receive(&prepare);
        let victims = Vec::from_iter((0..3).rev().filter(|node| victims >> node & 1 == 1).map(Process::Node));
        victims.iter().for_each(|victim| world.rig.kill(*victim, Disk::UnsyncedLost));
        if answers && !victims.contains(&Process::Node(2)) {
            world.answer(id, answer);
        }
        world.rig.run(SECOND * down_s);
        for victim in victims {
            world.rig.heal(victim);
            world.rig.run(SECOND * 2);
        }
        world.assert_paid_once("key");
        world.assert_connector_paid();
    }
}

#[test]
fn the_operators_charge_pays_the_connector() {
    let mut world = World::new(2, Counting::Never);
    world.pay("key");
    world.lose_answer();
    world.assert_in_doubt("key");
    let charge = Request::Abandon { account: customer(), key: "key".into(), doubt: Doubt::Charge };
    let ticket = world.rig.send(0, charge);
    let Payment { state, sent, in_doubt, .. } = world.rig.payment(ticket);
    assert_eq!((state, sent, in_doubt), (PaymentState::Abandoned, units(50).total(), Total::ZERO));
    world.assert_connector_paid();
}

#[test]
fn a_reimbursement_that_is_too_large_goes_in_pieces() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    world.lose_answer();
    let limits = tallow_engine::Limits { largest_packet: units(20), ..world.rig.lane(1, 2).limits.unwrap() };
    world.rig.send(1, Request::Change(Change::Lane(Process::Node(2).name(), Rig::method(), Some(limits))));
    world.assert_paid_once("key");
    world.assert_connector_paid();
}

#[test]
fn a_dear_route_carries_a_reimbursement_only_if_it_brings_the_connector_its_due() {
    for fee_later in [40_000, 100_000] {
        let mut world = World::new(2, Counting::Remembers);
        let set_fee = |world: &mut World, fee| {
            world.rig.ask(1, Request::Change(Change::Fee(Ppm(fee)))).unwrap();
            world.rig.run(SECOND * 3);
        };
        set_fee(&mut world, 40_000);
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        let order = Order { minimum: Minimum::Amount(Total::ZERO), ..order };
        let ticket = world.rig.send(0, Request::PayOutside { order, details, wait });
        world.lose_answer();
        set_fee(&mut world, fee_later);
        let until = world.rig.mesh.now() + SECOND * 10;
        world.carry(|world, delivery| (delivery.is_none() && world.rig.mesh.now() > until).then_some(()));
        assert_eq!(gain(&mut world.rig, 2), if fee_later == 40_000 { units(48).0.into() } else { 0 });
        set_fee(&mut world, 40_000);
        assert_eq!(world.finish(ticket).state, PaymentState::Complete);
        assert_eq!((gain(&mut world.rig, 2), unpaid(&mut world.rig, 2)), (units(48).0.into(), vec![]));
    }
}

#[test]
fn a_charge_ends_a_reimbursement_that_waits_for_better_terms() {
    for minimum in [Total::ZERO, units(49).total()] {
        let mut world = World::new(2, Counting::Remembers);
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        let order = Order { minimum: Minimum::Amount(minimum), ..order };
        world.rig.send(0, Request::PayOutside { order, details, wait });
        world.lose_answer();
        world.rig.ask(1, Request::Change(Change::Fee(Ppm(100_000)))).unwrap();
        world.rig.run(SECOND * 3);
        let carry_a_while = |world: &mut World| {
            let until = world.rig.mesh.now() + SECOND * 10;
            world.carry(|world, delivery| (delivery.is_none() && world.rig.mesh.now() > until).then_some(()));
        };
        carry_a_while(&mut world);
        assert_eq!(gain(&mut world.rig, 2), 0);

        world.rig.send(0, Request::Abandon { account: customer(), key: "key".into(), doubt: Doubt::Charge });
        carry_a_while(&mut world);
        assert_eq!((gain(&mut world.rig, 2), world.reserved()), (units(45).0.into(), Total::ZERO));
        assert_eq!(unpaid(&mut world.rig, 2).len(), 1);
    }
}

/// A relay that fulfils the first reimbursement with what it can read in it, passes on a crumb of the second, and
/// sends each packet for the connector once more under another id.
#[derive(Default)]
struct Thief {
    reimbursements: u32,
    copy: Option<(Conn, Vec<u8>)>,
}

impl Layer for Thief {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, bytes) = event else { return Verdict::Pass };
        match decode(bytes) {
            Ok(Frame::Prepare(bundle @ Bundle { handover: Handover::Owed { sender, .. }, .. })) => {
                self.reimbursements += 1;
                if self.reimbursements == 1 {
                    let proofs = vec![Proof { preimage: sender, data: &[] }];
                    wire.net.send(conn, &encode(&Frame::Fulfill(bundle.id, bundle.parts[0].amount, proofs)));
                    return Verdict::Drop;
                }
            }
            Ok(Frame::Fulfill(..) | Frame::Reject(..)) => {
                self.copy.take().inspect(|(conn, copy)| wire.net.send(*conn, copy));
            }
            _ => {}
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let Ok(Frame::Prepare(mut bundle)) = decode(bytes) else { return Verdict::Pass };
        if bundle.handover == Handover::Once && bundle.parts[0].amount > Amount::ZERO {
            let copy = Bundle { id: BundleId(1), handover: Handover::Repeatable, ..bundle };
            self.copy = Some((conn, encode(&Frame::Prepare(copy))));
        } else if matches!(bundle.handover, Handover::Owed { .. }) && self.reimbursements == 2 {
            bundle.parts[0].amount = units(1);
            wire.net.send(conn, &encode(&Frame::Prepare(bundle)));
            return Verdict::Drop;
        }
        Verdict::Pass
    }
}

#[test]
fn a_relay_can_neither_keep_a_reimbursement_nor_have_a_packet_given_again() {
    for commits in Commits::BOTH {
        for is_lost in [false, true] {
            let mut world =
                World::on(Rig::line(3).layer_with(commits, 1, Thief::default), 2, Counting::Remembers);
            world.pay("key");
            if is_lost {
                world.lose_answer();
            }
            world.assert_paid_once("key");
            world.assert_connector_paid();
        }
    }
}

#[test]
fn a_connector_is_reimbursed_however_many_larger_packets_are_listed() {
    let mut world = World::on(Rig::line(2), 1, Counting::Remembers);
    let mut listed = 0;
    while listed <= 4_096 {
        listed += break_answers(&mut world.rig, 1_000, units(51));
    }
    world.pay("key");
    world.lose_answer();
    world.assert_paid_once("key");
    assert_eq!((gain(&mut world.rig, 1), unpaid(&mut world.rig, 1).len()), (units(50).0.into(), listed));
}

#[test]
fn an_operator_who_paid_a_listed_packet_gets_its_reimbursement() {
    let mut world = World::new(2, Counting::Remembers);
    world.pay("key");
    world.lose_answer();
    world.rig.run(SECOND);
    let id = unpaid(&mut world.rig, 2)[0].id;
    world.rig.ask(2, Request::SettlePacket { id, pays: true }).unwrap();
    world.assert_paid_once("key");
    world.assert_connector_paid();
    assert_eq!(world.rig.lane(2, 1).counters.earned, units(50).total());
}

/// A relay that has the last node refuse two reimbursements: one for another packet, and one for another destination.
#[derive(Default)]
struct Denier(u32);

impl Layer for Denier {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let Ok(Frame::Prepare(mut bundle @ Bundle { handover: Handover::Owed { .. }, .. })) = decode(bytes)
        else {
            return Verdict::Pass;
        };
        self.0 += 1;
        let elsewhere = format!("{}x", bundle.destination);
        match self.0 {
            1 => bundle.handover = Handover::Owed { sender: [1; 32], packet: Default::default() },
            2 => bundle.destination = &elsewhere,
            _ => {}
        }
        wire.net.send(conn, &encode(&Frame::Prepare(bundle)));
        Verdict::Drop
    }
}

#[test]
fn a_relay_cannot_make_a_sender_stop_offering_a_reimbursement() {
    for commits in Commits::BOTH {
        let mut world =
            World::on(Rig::line(3).layer_with(commits, 1, Denier::default), 2, Counting::Remembers);
        world.pay("key");
        world.lose_answer();
        world.assert_paid_once("key");
        world.assert_connector_paid();
    }
}

#[test]
fn a_charge_that_is_repeated_still_pays_the_connector() {
    let mut world = World::new(2, Counting::Never);
    world.pay("key");
    world.lose_answer();
    world.assert_in_doubt("key");
    world.rig.kill(Process::Node(2), Disk::Kept);
    for _ in 0..3 {
        let charge = Request::Abandon { account: customer(), key: "key".into(), doubt: Doubt::Charge };
        let ticket = world.rig.send(0, charge);
        assert_eq!(world.rig.payment(ticket).in_doubt, units(50).total());
    }
    world.rig.heal(Process::Node(2));
    world.rig.run(SECOND * 30);
    world.assert_connector_paid();
    assert_eq!(world.reserved(), Total::ZERO);
}
