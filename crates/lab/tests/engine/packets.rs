//! Plain ILP packets between two accounts' own clients: limits, expiry, and Fulfills that must not count.

use std::time::Duration;

use tallow_engine::books::UnpaidPacket;
use tallow_engine::frame::{Bundle, BundleId, Frame, Timing};
use tallow_engine::{
    Account, Event, LONGEST_EXPIRY, MARGIN, Order, Output, PaymentState, Refusal, Reply, Request, Ticket,
};
use tallow_ilp::{Answer, Code, Fulfill, MAX_DATA_BYTES, Prepare, Reject, condition_of};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::{Amount, Name, Total};
use tallow_wire::{Conn, NetEvent, decode, encode, sha256};

use crate::support::*;

pub const PREIMAGE: [u8; 32] = [7; 32];

fn send_with(rig: &mut Rig, from: usize, to: usize, edit: impl FnOnce(&mut Prepare)) -> Ticket {
    send_as(rig, (from, customer()), to, edit)
}

pub fn send_as(
    rig: &mut Rig,
    (from, account): (usize, Name),
    to: usize,
    edit: impl FnOnce(&mut Prepare),
) -> Ticket {
    let mut prepare = Prepare {
        amount: 0,
        expires_at_ms: (rig.mesh.wall(Process::Node(from)) + SECOND * 30).0,
        condition: condition_of(&PREIMAGE),
        destination: format!("{}.client", Rig::address(to)),
        data: Vec::new(),
    };
    edit(&mut prepare);
    rig.send(from, Request::Send { account, prepare })
}

pub fn send(rig: &mut Rig, from: usize, to: usize, amount: Amount) -> Ticket {
    send_with(rig, from, to, |prepare| prepare.amount = amount.0)
}

pub fn delivery(rig: &mut Rig) -> (BundleId, Prepare) {
    let mut found = None;
    rig.run_until(|rig| {
        found = rig.outputs.extract_if(.., |(_, output)| matches!(output, Output::Deliver { .. })).next();
        found.is_some()
    });
    let Some((_, Output::Deliver { id, prepare, .. })) = found else { unreachable!() };
    (id, prepare)
}

/// Whether the node says that it has taken the answer.
#[must_use]
fn offer_fulfill(rig: &mut Rig, node: usize, id: BundleId, preimage: [u8; 32]) -> bool {
    rig.ask(node, Request::Answer { id, answer: Ok(Fulfill { preimage, data: b"thanks".into() }) }).is_ok()
}

#[track_caller]
pub fn fulfill(rig: &mut Rig, node: usize, id: BundleId, preimage: [u8; 32]) {
    assert!(offer_fulfill(rig, node, id, preimage), "the Fulfill was refused");
}

/// As after a 5xx.
pub fn broken(id: BundleId) -> Request {
    Request::BrokenAnswer { id, reject: Reject::new(Code::T00_INTERNAL_ERROR, "", "") }
}

pub fn answer(rig: &mut Rig, ticket: Ticket) -> Answer {
    let Ok(Reply::Packet(answer)) = rig.wait(ticket) else { panic!("no answer") };
    answer
}

/// P5: it comes at once.
fn refusal(rig: &mut Rig, ticket: Ticket) -> Reject {
    rig.run(Duration::from_millis(20));
    assert!(rig.reply(ticket).is_some(), "the packet was queued");
    answer(rig, ticket).unwrap_err()
}

#[test]
fn a_fulfill_counts_once_and_only_with_the_right_preimage() {
    let mut rig = Rig::line(3).start(1);
    let wrong = send(&mut rig, 0, 2, units(10));
    let (id, _) = delivery(&mut rig);
    assert!(!offer_fulfill(&mut rig, 2, id, [8; 32]), "a wrong preimage was acknowledged");
    assert_eq!(answer(&mut rig, wrong).unwrap_err().code, Code::F05_WRONG_CONDITION);

    let right = send(&mut rig, 0, 2, units(10));
    let (id, prepare) = delivery(&mut rig);
    fulfill(&mut rig, 2, id, PREIMAGE);
    assert!(!offer_fulfill(&mut rig, 2, id, PREIMAGE), "a second answer was acknowledged");
    assert_eq!(answer(&mut rig, right).unwrap().data, b"thanks");
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 2)), (-i128::from(units(10).0), prepare.amount.into()));
}

#[test]
fn an_unanswered_packet_expires_frees_its_room_and_cannot_be_fulfilled_later() {
    let mut rig = Rig::line(3).start(2);
    let began = rig.mesh.wall(Process::Node(2));
    let ticket = send(&mut rig, 0, 2, units(10));
    let (id, prepare) = delivery(&mut rig);
    assert!(
        prepare.expires_at_ms <= (began + (LONGEST_EXPIRY - MARGIN * 2)).0 + 5,
        "each hop takes its margin"
    );
    assert_eq!(rig.lane(1, 2).flying_out.count, 1);

    assert_eq!(answer(&mut rig, ticket).unwrap_err().code, Code::R00_TRANSFER_TIMED_OUT);
    assert!(!offer_fulfill(&mut rig, 2, id, PREIMAGE), "a late answer was acknowledged");
    assert_eq!((rig.lane(1, 0).flying_in, rig.lane(1, 2).flying_out), Default::default());
    assert_eq!((gain(&mut rig, 0), gain(&mut rig, 2)), (0, 0));
}

#[test]
fn a_packet_with_too_little_time_is_refused() {
    let mut rig = Rig::line(3).start(3);
    for left_ms in [0, 400, 1_700] {
        let ticket = send_with(&mut rig, 0, 2, |prepare| prepare.expires_at_ms -= 30_000 - left_ms);
        assert_eq!(refusal(&mut rig, ticket).code, Code::R02_INSUFFICIENT_TIMEOUT);
    }
}

#[test]
fn a_packet_over_the_next_lanes_room_gets_t04_and_goes_no_further() {
    let mut layout = Rig::line(3);
    let narrow = limits(&mut layout, 1, 2);
    (narrow.hold, narrow.cap) = (Total::whole(50), Total::whole(500));
    let mut rig = layout.start(4);
    let ticket = send(&mut rig, 0, 2, units(80));
    assert_eq!(refusal(&mut rig, ticket).code, Code::T04_INSUFFICIENT_LIQUIDITY);
    assert_eq!(rig.lane(2, 1).flying_in.count, 0);
}

#[test]
fn a_packet_in_flight_to_a_peer_gives_that_peer_no_credit() {
    let mut layout = Rig::line(2);
    limits(&mut layout, 1, 0).hold = Total::whole(50);
    let mut rig = layout.start(5);
    send(&mut rig, 0, 1, units(80));
    delivery(&mut rig);
    rig.run(SECOND * 5);
    let back = send(&mut rig, 1, 0, units(80));
    assert_eq!(refusal(&mut rig, back).code, Code::T04_INSUFFICIENT_LIQUIDITY);
    assert_eq!(rig.hold(0, 1).captured, Total::ZERO);
}

#[test]
fn a_probe_gets_f08_in_its_senders_units_before_anything_is_reserved() {
    let mut layout = Rig::line(3);
    limits(&mut layout, 1, 2).largest_packet = units(10);
    layout.settings[1].fee_ppm.0 = 100_000;
    let mut rig = layout.start(6);

    let huge = send(&mut rig, 0, 2, Amount::MAX);
    assert_eq!(refusal(&mut rig, huge).limit(), Some((u64::MAX, units(100).0)));
    let large = send(&mut rig, 0, 2, units(90));
    assert_eq!(refusal(&mut rig, large).limit(), Some((units(90).0, 11_111_111_111)));
}

#[test]
fn an_amount_that_the_fee_rounds_to_nothing_gets_r01() {
    let mut rig = Rig::line(3).start(7);
    let ticket = send(&mut rig, 0, 2, Amount(1));
    assert_eq!(refusal(&mut rig, ticket).code, Code::R01_INSUFFICIENT_SOURCE_AMOUNT);
}

#[test]
fn one_peer_cannot_fill_a_lanes_slots_for_the_others() {
    for (amount, slots) in [(Amount::ZERO, 11), (units(1), 14)] {
        let mut layout = Layout::new(&[(0, 2), (1, 2), (2, 3)]);
        limits(&mut layout, 2, 3).count = 16;
        let mut rig = layout.start(8);
        let held: Vec<_> = (0..20).map(|_| send(&mut rig, 0, 3, amount)).collect();
        assert!(refusal(&mut rig, held[19]).code.is_temporary());
        assert_eq!(rig.lane(2, 3).flying_out.count, slots);

        send(&mut rig, 1, 3, units(1));
        rig.run_until(|rig| rig.lane(2, 3).flying_out.count == slots + 1);
    }
}

#[test]
fn the_cap_on_packets_also_bounds_their_bytes() {
    let mut layout = Rig::line(2);
    limits(&mut layout, 1, 0).count = 100;
    let mut rig = layout.start(9);
    let mut heavy = || send_with(&mut rig, 0, 1, |prepare| prepare.data = vec![0; 32_000]);
    let (_, second) = (heavy(), heavy());
    assert_eq!(refusal(&mut rig, second).code, Code::T05_RATE_LIMITED);
}

#[test]
fn a_dead_link_gets_t01_and_comes_back_unaided() {
    let mut rig = Rig::line(3).start(10);
    pause(&mut rig, 2);
    rig.run(SECOND * 30);
    let ticket = send(&mut rig, 0, 2, units(1));
    assert_eq!(refusal(&mut rig, ticket).code, Code::T01_PEER_UNREACHABLE);

    rig.heal(Process::Node(2));
    rig.run_until(|rig| status(rig, 1).peers_up == 2);
    send(&mut rig, 0, 2, units(1));
    assert_eq!(delivery(&mut rig).1.condition, condition_of(&PREIMAGE));
}

#[test]
fn a_packet_with_the_most_data_reaches_a_client() {
    let mut rig = Rig::line(3).start(11);
    let ticket = send_with(&mut rig, 0, 2, |prepare| prepare.data = vec![1; MAX_DATA_BYTES]);
    rig.run(SECOND);
    assert!(rig.reply(ticket).is_none(), "{:?}", rig.reply(ticket));
    assert_eq!(delivery(&mut rig).1.data.len(), MAX_DATA_BYTES);
}

#[test]
fn a_peer_cannot_hand_a_client_a_packet_that_is_not_ilp() {
    let spoil = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.destination = format!("{}\r\n", bundle.destination).leak();
        }
        true
    };
    let mut rig = Rig::line(2).bare_layer(0, move || Tamper(spoil)).start(12);
    let ticket = send(&mut rig, 0, 1, units(1));
    assert_eq!(refusal(&mut rig, ticket).code, Code::F01_INVALID_PACKET);
}

/// Has a client answer many packets at one instant, and returns their answers as the sender got them.
fn answer_in_bulk(seed: u64, bulky: Answer) -> Vec<Answer> {
    let mut rig = Rig::line(3).start(seed);
    let tickets: Vec<_> = (0..1_000).map(|_| send(&mut rig, 0, 2, Amount(1_000_000))).collect();
    let ids: Vec<_> = tickets.iter().map(|_| delivery(&mut rig).0).collect();
    rig.outputs.clear();
    for id in ids {
        rig.send(2, Request::Answer { id, answer: bulky.clone() });
    }
    let answers = tickets.into_iter().map(|ticket| answer(&mut rig, ticket)).collect();
    let broke = |(_, output): &(_, Output)| matches!(output, Output::Event(Event::PeerDown { .. }));
    assert!(!rig.outputs.iter().any(broke), "an honest link was closed");
    answers
}

#[test]
fn bulky_fulfills_of_small_packets_all_count_but_cannot_swamp_a_link() {
    let answers = answer_in_bulk(13, Ok(Fulfill { preimage: PREIMAGE, data: vec![1; MAX_DATA_BYTES] }));
    let relayed: usize = answers.iter().map(|answer| answer.as_ref().unwrap().data.len()).sum();
    assert!((MAX_DATA_BYTES..8 << 20).contains(&relayed), "{relayed} bytes were relayed");
}

#[test]
fn bulky_rejects_of_small_packets_keep_their_code_but_cannot_swamp_a_link() {
    let reject = Reject { data: vec![1; MAX_DATA_BYTES], ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") };
    let answers = answer_in_bulk(14, Err(reject));
    assert!(answers.into_iter().all(|answer| answer.unwrap_err().code == Code::F99_APPLICATION_ERROR));
}

#[test]
fn many_peers_together_stay_within_one_lanes_caps() {
    let mut layout = Layout::new(&[(0, 4), (1, 4), (2, 4), (3, 4), (4, 5)]);
    let lane = limits(&mut layout, 4, 5);
    (lane.count, lane.cap) = (16, Total::whole(100));
    let mut rig = layout.start(15);
    for amount in [units(30), Amount::ZERO] {
        let held: Vec<_> = (0..40).map(|turn| send(&mut rig, turn % 4, 5, amount)).collect();
        rig.run(Duration::from_millis(20));
        let flying = rig.lane(4, 5).flying_out;
        assert!(flying.count <= 16 && flying.value <= Total::whole(100), "{flying:?}");
        let refused: Vec<_> = held.into_iter().filter(|ticket| rig.reply(*ticket).is_some()).collect();
        assert!(refused.len() >= 24);
        assert!(refused.into_iter().all(|ticket| answer(&mut rig, ticket).unwrap_err().code.is_temporary()));
    }
}

fn set_disks(rig: &mut Rig, condition: Condition) {
    for process in [Process::Node(1), Process::Mirror(0), Process::Mirror(1)] {
        rig.mesh.set_condition(process, condition.clone());
    }
}

#[test]
fn a_node_whose_disks_are_slow_takes_no_packet_that_it_could_not_answer_in_time() {
    let mut layout = Rig::line(2);
    layout.apart = Some(0);
    let mut rig = layout.start(16);
    let first = send(&mut rig, 0, 1, units(1));
    let (id, _) = delivery(&mut rig);
    set_disks(&mut rig, Condition { sync_delay: MARGIN, ..Condition::default() });
    rig.send(1, Request::Answer { id, answer: Ok(Fulfill { preimage: PREIMAGE, data: Vec::new() }) });
    rig.run(MARGIN / 2);

    for (from, to, amount) in [(0, 1, units(1)), (0, 1, Amount::ZERO), (1, 0, units(1))] {
        let second = send(&mut rig, from, to, amount);
        assert_eq!(refusal(&mut rig, second).code, Code::T03_CONNECTOR_BUSY);
    }
    assert!(rig.reply(first).is_none(), "a Fulfill left before it was durable");
    assert!(answer(&mut rig, first).is_ok());
}

#[test]
fn no_fulfill_leaves_a_node_that_cannot_write_and_it_restarts_cleanly() {
    let mut rig = Rig::line(2).start(17);
    let ticket = send(&mut rig, 0, 1, units(1));
    let (id, _) = delivery(&mut rig);
    set_disks(&mut rig, Condition { disk_full: true, ..Condition::default() });
    let thanks = Fulfill { preimage: PREIMAGE, data: Vec::new() };
    rig.send(1, Request::Answer { id, answer: Ok(thanks) });
    rig.run(SECOND * 2);
    assert!(rig.reply(ticket).is_none());
    assert!(rig.halts.iter().any(|(process, _)| *process == Process::Node(1)), "{:?}", rig.halts);

    set_disks(&mut rig, Condition::default());
    rig.run(SECOND * 5);
    fulfill_late(&mut rig, 1, PREIMAGE).unwrap();
    assert!(answer(&mut rig, ticket).is_ok());
    assert_eq!((gain(&mut rig, 1), drift(&mut rig, 0, 1)), (units(1).0.into(), Total::ZERO));
    assert!(!has_delivery(&rig));
}

fn fulfill_late(rig: &mut Rig, node: usize, preimage: [u8; 32]) -> Result<Reply, Refusal> {
    rig.ask(
        node,
        Request::LateFulfill { account: customer(), fulfill: Fulfill { preimage, data: Vec::new() } },
    )
}

fn has_delivery(rig: &Rig) -> bool {
    rig.outputs.iter().any(|(_, output)| matches!(output, Output::Deliver { .. }))
}

#[test]
fn a_packet_is_not_delivered_again_after_a_restart_and_its_late_fulfill_counts_once() {
    for (preimage, before_the_bundle) in [(PREIMAGE, true), (PREIMAGE, false), ([8; 32], false)] {
        let mut rig = Rig::line(3).start(18);
        let ticket = send(&mut rig, 0, 2, units(50));
        delivery(&mut rig);
        if before_the_bundle {
            pause(&mut rig, 1);
        }
        rig.kill(Process::Node(2), Disk::UnsyncedLost);
        rig.heal(Process::Node(2));
        rig.run(SECOND);
        let taken = [(); 2].map(|()| fulfill_late(&mut rig, 2, preimage).is_ok());
        assert_eq!(taken, [preimage == PREIMAGE, false]);
        rig.mesh.set_condition(Process::Node(1), Condition::default());

        let is_paid = preimage == PREIMAGE;
        let refusal = answer(&mut rig, ticket).err().map(|reject| reject.code);
        assert_eq!(refusal, (!is_paid).then_some(Code::R00_TRANSFER_TIMED_OUT));
        assert!(!has_delivery(&rig));
        assert_eq!(
            (gain(&mut rig, 2) > 0, gain(&mut rig, 0)),
            (is_paid, if is_paid { -i128::from(units(50).0) } else { 0 })
        );
        assert_eq!(drift(&mut rig, 1, 2), Total::ZERO);
        rig.run(LONGEST_EXPIRY);
        assert!(fulfill_late(&mut rig, 2, preimage).is_err());
    }
}

/// Adds 300 copies to each Prepare that is worth 100.
struct Overspender;

impl Layer for Overspender {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if let Ok(Frame::Prepare(bundle)) = decode(bytes)
            && bundle.value() == Ok(units(100))
            && bundle.timing != Timing::Resent
        {
            for copy in 0..300 {
                wire.net
                    .send(conn, &encode(&Frame::Prepare(Bundle { id: BundleId(copy), ..bundle.clone() })));
            }
        }
        Verdict::Pass
    }
}

#[test]
fn a_peer_that_sends_far_more_than_its_hold_covers_is_not_heard_for_a_while() {
    let mut rig = Rig::line(3).layer(0, || Overspender).start(9);
    let flood = Order { timeout_s: 1, ..rig.order(2, units(100)) };
    rig.begin(0, flood);
    rig.run(SECOND);
    let refused: u64 = status(&mut rig, 1).traffic.rejected.values().sum();
    assert!((200..250).contains(&refused), "{refused}");
    assert_eq!(rig.pay(2, 1, units(1)).state, PaymentState::Complete);

    rig.kill(Process::Node(0), Disk::Kept);
    rig.heal(Process::Node(0));
    rig.run(SECOND);
    let early = Order { timeout_s: 1, ..rig.order(2, units(1)) };
    assert_eq!(pay(&mut rig, 0, early).state, PaymentState::Failed, "a new connection changes nothing");

    rig.run(SECOND * 6);
    assert_eq!(rig.pay(0, 2, units(1)).state, PaymentState::Complete);
}

/// Gives every bundle the same id. The node's own packets then get no answers.
fn one_id(frame: &mut Frame<'_>) -> bool {
    if let Frame::Prepare(bundle) = frame {
        bundle.id = BundleId(1);
    }
    true
}

fn send_briefly(rig: &mut Rig, to: usize) {
    send_with(rig, 0, to, |prepare| prepare.expires_at_ms -= 27_000);
}

#[test]
fn a_clients_late_reject_does_not_end_a_later_packet_with_the_same_id() {
    for commits in Commits::BOTH {
        let mut rig = Rig::line(2).layer_with(commits, 0, || Tamper(one_id)).start(19);
        send_briefly(&mut rig, 1);
        let (stale, _) = delivery(&mut rig);
        rig.run(SECOND * 3);
        send(&mut rig, 0, 1, units(10));
        let (id, _) = delivery(&mut rig);
        let late = Err(Reject::new(Code::R00_TRANSFER_TIMED_OUT, "", ""));
        rig.send(1, Request::Answer { id: stale, answer: late });
        fulfill(&mut rig, 1, id, PREIMAGE);
        assert_eq!(gain(&mut rig, 1), i128::from(units(10).0));
    }
}

/// Stands for a queue on the line: a Reject leaves only when the next Prepare has come.
#[derive(Default)]
struct SlowRejects(Option<Vec<u8>>);

impl Layer for SlowRejects {
    fn outbound(&mut self, _: &mut Wire<'_>, _: Conn, bytes: &[u8]) -> Verdict {
        let Ok(Frame::Reject(..)) = decode(bytes) else { return Verdict::Pass };
        self.0 = Some(bytes.into());
        Verdict::Drop
    }

    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, bytes) = event
            && let Ok(Frame::Prepare(_)) = decode(bytes)
        {
            self.0.take().inspect(|reject| wire.net.send(conn, reject));
        }
        Verdict::Pass
    }
}

#[test]
fn a_next_hops_late_reject_does_not_end_a_later_bundle_with_the_same_id() {
    for commits in Commits::BOTH {
        let mut rig = Rig::line(3)
            .layer_with(commits, 0, || Tamper(one_id))
            .layer_with(commits, 2, SlowRejects::default)
            .start(20);
        send_briefly(&mut rig, 2);
        delivery(&mut rig);
        rig.run(SECOND * 3);
        send(&mut rig, 0, 2, units(10));
        rig.run(SECOND);
        if has_delivery(&rig) {
            let (id, _) = delivery(&mut rig);
            fulfill(&mut rig, 2, id, PREIMAGE);
        }
        rig.run(SECOND);
        assert_eq!(drift(&mut rig, 1, 2), Total::ZERO);
    }
}

/// Refuses each Prepare as the previous release refuses a replay, and carries it all the same.
struct StaleRefusals;

impl Layer for StaleRefusals {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, bytes) = event
            && let Ok(Frame::Prepare(bundle)) = decode(bytes)
        {
            let refusal =
                Reject::new(Code::F00_BAD_REQUEST, "", "a bundle with this id was fulfilled before");
            wire.net.send(conn, &encode(&Frame::Reject(bundle.id, refusal.into())));
        }
        Verdict::Pass
    }
}

#[test]
fn a_next_hop_that_refuses_a_bundle_and_takes_it_uses_only_its_own_hold() {
    for commits in Commits::BOTH {
        let mut rig = Rig::line(3).layer_with(commits, 2, || StaleRefusals).start(20);
        let ticket = send(&mut rig, 0, 2, units(10));
        let (id, _) = delivery(&mut rig);
        fulfill(&mut rig, 2, id, PREIMAGE);
        rig.run(SECOND * 40);
        assert!(answer(&mut rig, ticket).is_err());
        assert!(rig.lane(1, 2).loss + Total::unit(2) > drift(&mut rig, 1, 2));
        assert_eq!((gain(&mut rig, 0), rig.lane(1, 0).loss), (0, Total::ZERO));
    }
}

fn restart(rig: &mut Rig, node: usize) {
    rig.kill(Process::Node(node), Disk::UnsyncedLost);
    rig.heal(Process::Node(node));
    rig.run(SECOND);
}

pub fn unpaid(rig: &mut Rig, node: usize) -> Vec<UnpaidPacket> {
    let mut packets = Vec::<UnpaidPacket>::new();
    loop {
        let request = Request::UnpaidPackets { after: packets.last().map(|it| it.id), limit: 1_000 };
        let Ok(Reply::UnpaidPackets(page)) = rig.ask(node, request) else { panic!("no list") };
        if page.is_empty() {
            break;
        }
        packets.extend(page);
    }
    assert_eq!(status(rig, node).unpaid_packets, packets.len());
    packets
}

#[test]
fn a_fulfill_after_a_restart_counts_though_nobody_sends_the_packet_again() {
    let mut rig = Rig::line(2).start(21);
    send(&mut rig, 0, 1, units(50));
    delivery(&mut rig);
    pause(&mut rig, 0);
    restart(&mut rig, 1);
    fulfill_late(&mut rig, 1, PREIMAGE).unwrap();
    assert_eq!((gain(&mut rig, 1), unpaid(&mut rig, 1)), (units(50).0.into(), Vec::new()));
}

#[test]
fn a_packet_whose_answer_broke_is_not_given_again_when_a_relay_restarts() {
    let mut rig = Rig::line(3).start(22);
    let ticket = send(&mut rig, 0, 2, units(50));
    let (id, _) = delivery(&mut rig);
    rig.kill(Process::Node(1), Disk::Kept);
    rig.send(2, broken(id));
    rig.run(SECOND);
    rig.heal(Process::Node(1));
    assert_eq!(answer(&mut rig, ticket).unwrap_err().code, Code::T00_INTERNAL_ERROR);
    assert!(!has_delivery(&rig));
}

#[test]
fn a_packet_whose_fulfill_was_lost_stays_listed_until_the_operator_settles_it() {
    for pays in [true, false] {
        let mut rig = Rig::line(2).start(23);
        send(&mut rig, 0, 1, units(50));
        delivery(&mut rig);
        for _ in 0..2 {
            restart(&mut rig, 1);
            rig.run(SECOND * 100);
        }
        let [UnpaidPacket { id, amount, account, .. }] = unpaid(&mut rig, 1)[..] else { panic!("not one") };
        assert_eq!((amount, account), (units(50), customer()));
        let settled = [(); 2].map(|()| rig.ask(1, Request::SettlePacket { id, pays }).is_ok());
        restart(&mut rig, 1);
        let paid = if pays { units(50).0.into() } else { 0 };
        assert_eq!((settled, gain(&mut rig, 1), unpaid(&mut rig, 1)), ([true, pays], paid, Vec::new()));
    }
}

#[test]
fn a_packet_that_its_client_rejected_is_not_listed_and_no_restart_lets_it_be_fulfilled() {
    let mut rig = Rig::line(2).start(24);
    let ticket = send(&mut rig, 0, 1, units(50));
    let (id, _) = delivery(&mut rig);
    rig.send(1, Request::Answer { id, answer: Err(Reject::new(Code::F99_APPLICATION_ERROR, "", "")) });
    answer(&mut rig, ticket).unwrap_err();
    restart(&mut rig, 1);
    assert!(fulfill_late(&mut rig, 1, PREIMAGE).is_err());
    assert_eq!((gain(&mut rig, 1), unpaid(&mut rig, 1)), (0, Vec::new()));
}

#[test]
fn a_clients_own_reject_lists_nothing_whatever_its_code() {
    let mut rig = Rig::line(2).start(25);
    for code in [Code::R00_TRANSFER_TIMED_OUT, Code::T00_INTERNAL_ERROR, Code::F05_WRONG_CONDITION] {
        let ticket = send(&mut rig, 0, 1, units(50));
        let (id, _) = delivery(&mut rig);
        rig.send(1, Request::Answer { id, answer: Err(Reject::new(code, "", "")) });
        assert_eq!((answer(&mut rig, ticket).unwrap_err().code, unpaid(&mut rig, 1)), (code, Vec::new()));
    }
}

#[test]
fn copies_of_a_packet_share_a_row_and_the_operator_pays_no_more_than_it_saw() {
    let mut rig = Rig::line(2).start(25);
    let lose = |rig: &mut Rig, amount| {
        let ticket = send(rig, 0, 1, units(amount));
        let (id, _) = delivery(rig);
        rig.send(1, broken(id));
        answer(rig, ticket).unwrap_err();
        let [UnpaidPacket { id, amount, .. }] = unpaid(rig, 1)[..] else { panic!("not one") };
        (id, amount)
    };
    let pay = |rig: &mut Rig, id| rig.ask(1, Request::SettlePacket { id, pays: true }).is_ok();
    let ((first, _), (second, sum)) = (lose(&mut rig, 10), lose(&mut rig, 20));
    assert_eq!((sum, pay(&mut rig, first), pay(&mut rig, second)), (units(30), false, true));
    let (third, rest) = lose(&mut rig, 5);
    assert_eq!((rest, pay(&mut rig, third), gain(&mut rig, 1)), (units(5), true, units(35).0.into()));
}

/// Node 0's client sends this many packets to node 1's, whose answers all break. Returns how many it was given.
pub fn break_answers(rig: &mut Rig, packets: usize, amount: Amount) -> usize {
    break_answers_to(rig, customer(), packets, amount)
}

pub fn break_answers_to(rig: &mut Rig, sender: Name, packets: usize, amount: Amount) -> usize {
    let mut given = 0;
    for _ in 0..packets / 100 {
        for number in 0..100 {
            let condition = sha256(&encode(&(rig.mesh.now(), number)));
            send_as(rig, (0, sender), 1, |it| (it.amount, it.condition) = (amount.0, condition));
        }
        rig.run(SECOND / 50);
        for (node, output) in std::mem::take(&mut rig.outputs) {
            if let Output::Deliver { id, .. } = output {
                rig.send(node, broken(id));
                given += 1;
            }
        }
        rig.run(SECOND / 50);
    }
    given
}

/// Node 0 has these accounts too.
pub fn with_senders(senders: &[Name]) -> Layout {
    let mut layout = Rig::line(2);
    for name in senders {
        let account = Account { overdraft: Rig::FUNDS, ..Account::new(Rig::method(), name.as_str()) };
        layout.settings[0].accounts.insert(*name, account);
    }
    layout
}

#[test]
fn no_unpaid_packet_is_dropped_and_a_sender_that_leaves_too_many_is_slowed() {
    let senders = ["a", "b", "c", "d", "e"].map(|name| name.parse::<Name>().unwrap());
    // Node 0 would stop its own accounts first, if it knew.
    let as_clear = |frame: &mut Frame<'_>| {
        if let Frame::Reject(_, rejection) = frame {
            rejection.reject.code = Code::F99_APPLICATION_ERROR;
        }
        true
    };
    let mut rig = with_senders(&senders).bare_layer(1, move || Tamper(as_clear)).start(26);
    let given: usize =
        senders.iter().map(|sender| break_answers_to(&mut rig, *sender, 4_200, units(1))).sum();
    assert!((20_000..20_200).contains(&given), "{given}");
    assert_eq!(unpaid(&mut rig, 1).len(), given);

    // Each packet that is paid makes room for two.
    rig.run(SECOND);
    for side_by_side in [1, 2, 4, 8, 16] {
        let tickets = Vec::from_iter((0..side_by_side).map(|_| send(&mut rig, 0, 1, units(1))));
        let ids = Vec::from_iter(tickets.iter().map(|_| delivery(&mut rig).0));
        ids.into_iter().for_each(|id| fulfill(&mut rig, 1, id, PREIMAGE));
        assert!(tickets.into_iter().all(|ticket| answer(&mut rig, ticket).is_ok()));
    }
    restart(&mut rig, 1);
    assert_eq!(unpaid(&mut rig, 1).len(), given);
}

#[test]
fn a_client_pays_for_just_the_packets_that_were_fulfilled_while_its_node_was_down() {
    for (seed, outage) in [(28, SECOND / 10), (29, SECOND * 17)] {
        let mut rig = Rig::line(3).start(seed);
        let ids = [10, 20, 40, 80].map(|amount| {
            send(&mut rig, 0, 2, units(amount));
            delivery(&mut rig).0
        });
        fulfill(&mut rig, 2, ids[0], PREIMAGE);
        rig.run(SECOND / 10);
        rig.kill(Process::Node(0), Disk::UnsyncedLost);
        fulfill(&mut rig, 2, ids[1], PREIMAGE);
        rig.run(outage);
        rig.heal(Process::Node(0));
        rig.run(SECOND * 2);
        // One more is fulfilled after the start, and the last never.
        let is_in_time = offer_fulfill(&mut rig, 2, ids[2], PREIMAGE);
        assert_eq!(is_in_time, outage < SECOND);
        restart(&mut rig, 0);
        rig.run(SECOND * 20);
        restart(&mut rig, 0);
        rig.run(SECOND * 2);
        let paid = units(if is_in_time { 70 } else { 30 });
        assert_eq!((gain(&mut rig, 0), drift(&mut rig, 0, 1)), (-i128::from(paid.0), Total::ZERO));
        assert_eq!(rig.lane(0, 1).flying_out.count, 0);
    }
}

#[test]
fn unpaid_packets_are_settled_in_any_order() {
    let mut rig = Rig::line(2).start(27);
    break_answers(&mut rig, 100, units(1));
    let mut listed = unpaid(&mut rig, 1);
    for turn in 0..100 {
        let place = [0, listed.len() - 1, listed.len() / 2][turn % 3];
        let id = listed.remove(place).id;
        rig.ask(1, Request::SettlePacket { id, pays: turn % 2 == 0 }).unwrap();
        let Ok(Reply::UnpaidPackets(rest)) =
            rig.ask(1, Request::UnpaidPackets { after: Some(id), limit: 100 })
        else {
            panic!("no list")
        };
        assert_eq!((&rest[..], &unpaid(&mut rig, 1)), (&listed[place..], &listed));
    }
    assert_eq!(gain(&mut rig, 1), i128::from(units(50).0));
    break_answers(&mut rig, 100, units(1));
    assert_eq!(unpaid(&mut rig, 1).len(), 100);
}
