//! A loss that a peer's packets cause on another lane counts against that peer's own bound.

use std::time::Duration;

use tallow_engine::frame::{BundleId, Frame, Timing, Wait};
use tallow_engine::{Limits, Output, PaymentState, Request};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Condition, Process};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::{Amount, Total};
use tallow_wire::{Conn, NetEvent, Time, decode, encode};

use crate::packets::{PREIMAGE, answer, delivery, fulfill, send};
use crate::support::*;

const RELAY: Process = Process::Node(1);
const MOMENT: Duration = Duration::from_millis(100);
const CAP: Total = Total::whole(40);

/// A peer that says of every bundle that it no longer waits for it, and releases nothing.
struct Cheat;

impl Layer for Cheat {
    fn inbound(&mut self, _: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(_, bytes) = event else { return Verdict::Pass };
        if matches!(decode(bytes), Ok(Frame::Release(..))) { Verdict::Drop } else { Verdict::Pass }
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        Tamper(gives_up).outbound(wire, conn, bytes)
    }
}

fn gives_up(frame: &mut Frame<'_>) -> bool {
    if let Frame::Open(open) = frame {
        open.flights.iter_mut().for_each(|(_, wait)| *wait = Wait::Overdue);
    }
    true
}

/// Node 0 pays node 2 through node 1, which gives it a bound of 120.
fn cheat_and_relay(commits: Commits, seed: u64) -> Rig {
    let mut layout = Rig::line(3).layer_with(commits, 0, || Cheat);
    *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
    layout.start(seed)
}

/// Sends packets of this size until the relay takes no more, and gives those that have arrived.
fn fill(rig: &mut Rig, size: Amount, count: usize) -> Vec<BundleId> {
    (0..count).for_each(|_| _ = send(rig, 0, 2, size));
    rig.run(MOMENT);
    let delivered = rig.outputs.drain(..).filter_map(|(_, output)| match output {
        Output::Deliver { id, .. } => Some(id),
        _ => None,
    });
    delivered.collect()
}

fn restart_relay(rig: &mut Rig) {
    rig.kill(RELAY, Disk::Kept);
    rig.run(MOMENT);
    rig.heal(RELAY);
    rig.run(SECOND * 2);
}

/// What the relay has lost on its honest lane is within the cheat's cap, and the cheat's lane shows it.
#[track_caller]
fn check_cost(rig: &mut Rig) {
    rig.run(SECOND * 40);
    let (lost, lane) = (drift(rig, 1, 2), rig.lane(1, 0));
    assert!(lost > Total(CAP.0 / 2) && lost <= CAP, "{lost}");
    assert!(lane.loss + Total::unit(2) >= lost && lane.exposure + lane.loss <= lane.bound, "{lane:?}");
    assert_eq!(lane.bound, CAP + CAP + CAP);
}

#[test]
fn crashes_do_not_add_up_past_the_bound_however_they_are_spaced() {
    for commits in Commits::BOTH {
        for (seed, between) in [(1, SECOND * 30), (2, Duration::ZERO)] {
            let (mut rig, mut held) = (cheat_and_relay(commits, seed), Vec::new());
            for crash in 1..=12 {
                held.extend(fill(&mut rig, units(5), 8));
                restart_relay(&mut rig);
                // With no pause, several crashes go by before anything shows at the hub.
                if between > Duration::ZERO || crash % 4 == 0 {
                    held.drain(..).for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
                }
                rig.run(between);
            }
            check_cost(&mut rig);
        }
    }
}

#[test]
fn a_few_small_packets_at_each_crash_are_charged_too() {
    for commits in Commits::BOTH {
        let mut rig = cheat_and_relay(commits, 3);
        for _ in 0..20 {
            fill(&mut rig, units(1), 5).into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(MOMENT);
            let held = fill(&mut rig, units(1), 5);
            restart_relay(&mut rig);
            held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND * 30);
        }
        check_cost(&mut rig);
    }
}

#[test]
fn crashes_before_a_flight_is_on_disk_do_not_add_up_past_the_bound() {
    for commits in Commits::BOTH {
        let mut layout = Rig::line(3).layer_with(commits, 0, || Cheat);
        layout.apart = Some(1);
        *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
        let mut rig = layout.start(13);
        for _ in 0..6 {
            let disks = [RELAY, Process::Mirror(2), Process::Mirror(3)];
            let slow = Condition { sync_delay: SECOND, ..Condition::default() };
            disks.into_iter().for_each(|disk| rig.mesh.set_condition(disk, slow.clone()));
            let held = fill(&mut rig, units(5), 4);
            disks.into_iter().for_each(|disk| rig.kill(disk, Disk::UnsyncedLost));
            disks.into_iter().for_each(|disk| rig.heal(disk));
            held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND * 40);
        }
        let (lost, shown) = (drift(&mut rig, 1, 2), rig.lane(1, 0).loss);
        assert!(lost <= CAP && shown + Total::unit(2) >= lost, "{shown} of {lost}");
        assert_eq!(fill(&mut rig, units(5), 4).len(), 4);
    }
}

/// It needs no credit, so it can leave on a lane that was never funded, which is forgotten with its peer.
#[test]
fn a_bundle_that_gives_nothing_is_never_in_doubt() {
    let never_answers = || Tamper(|frame| !matches!(frame, Frame::Reject(..)));
    let mut rig = Rig::line(3).layer(2, never_answers).start(19);
    fill(&mut rig, Amount::ZERO, 1);
    rig.run_until(|rig| status(rig, 1).traffic.rejected.contains_key("R00"));
    assert_eq!(status(&mut rig, 1).traffic.rejected["R00"], 1);
    assert_eq!((rig.lane(1, 0).charges, status(&mut rig, 1).bundles_overdue), (Vec::new(), 0));
}

#[test]
fn a_bundle_that_gives_nothing_hides_no_loss_of_those_beside_it() {
    for commits in Commits::BOTH {
        let mut rig = Rig::line(3).layer_with(commits, 0, || Cheat).start(18);
        let held = [units(4), units(1), Amount(1), Amount::ZERO].map(|size| fill(&mut rig, size, 1)).concat();
        restart_relay(&mut rig);
        held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
        rig.run(SECOND * 40);
        let (lost, shown) = (drift(&mut rig, 1, 2), rig.lane(1, 0).loss);
        assert!(lost > Total::whole(4) && shown + Total::unit(2) >= lost, "{shown} of {lost}");
    }
}

#[test]
fn a_next_hop_that_cannot_reach_the_hub_hides_no_loss() {
    for commits in Commits::BOTH {
        for is_relay_back in [true, false] {
            let mut layout =
                Rig::line(3).layer_with(commits, 0, || Cheat).layer_with(commits, 2, || CutFromHub);
            *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
            let mut rig = layout.start(14);
            rig.run(SECOND * 60);
            for _ in 0..8 {
                let held = fill(&mut rig, units(5), 3);
                if is_relay_back {
                    restart_relay(&mut rig);
                } else {
                    rig.kill(RELAY, Disk::Kept);
                }
                held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
                rig.run(SECOND * 10);
                rig.heal(RELAY);
                rig.run(SECOND * 35);
            }
            assert_eq!(rig.hold(1, 2).captured, Total::ZERO);
            check_cost(&mut rig);
        }
    }
}

/// Node 0 pays node 2 packet after packet, which a slow hub hears of only after many more.
fn keep_busy(rig: &mut Rig, span: Duration) {
    rig.mesh.set_condition(Process::Hub(0), Condition { sync_delay: MOMENT * 5, ..Condition::default() });
    let until = rig.mesh.wall(RELAY) + span;
    while rig.mesh.wall(RELAY) < until {
        fill(rig, units(2), 4).into_iter().for_each(|id| fulfill(rig, 2, id, PREIMAGE));
    }
}

#[test]
fn a_busy_next_lane_hides_no_loss() {
    for commits in Commits::BOTH {
        let mut rig = cheat_and_relay(commits, 8);
        for _ in 0..8 {
            let held = fill(&mut rig, units(5), 2);
            restart_relay(&mut rig);
            keep_busy(&mut rig, SECOND);
            held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            keep_busy(&mut rig, SECOND * 30);
        }
        check_cost(&mut rig);
    }
}

#[test]
fn a_busy_next_lane_gets_no_honest_peer_blamed() {
    let mut rig = Rig::line(3).start(9);
    for _ in 0..3 {
        keep_busy(&mut rig, SECOND);
        restart_relay(&mut rig);
        keep_busy(&mut rig, SECOND * 19);
        assert_eq!(rig.lane(1, 0).charges, []);
    }
}

#[test]
fn late_fulfills_do_not_add_up_past_the_bound_until_the_blame_is_written_off() {
    for commits in Commits::BOTH {
        let mut rig = cheat_and_relay(commits, 4);
        for _ in 0..6 {
            let held = fill(&mut rig, units(5), 3);
            rig.run(SECOND * 13);
            pause(&mut rig, 1);
            held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND * 3);
            rig.heal(RELAY);
            rig.run(SECOND * 10);
        }
        check_cost(&mut rig);
        restart_relay(&mut rig);
        assert_eq!(fill(&mut rig, units(5), 1), []);

        let (peer, method, amount) = (Process::Node(0).name(), Rig::method(), rig.lane(1, 0).loss);
        rig.ask(1, Request::WriteOff { key: None, peer, method, amount }).unwrap();
        assert_eq!((rig.lane(1, 0).loss, rig.lane(1, 0).counters.owed), (Total::ZERO, Total::ZERO));
        assert_eq!(fill(&mut rig, units(5), 7).len(), 7);
    }
}

/// A flight that its next hop never answers stays overdue, and is charged as a lost one is.
fn charged(rig: &mut Rig) -> Total {
    rig.lane(1, 0).charges.iter().map(|charge| charge.in_doubt + charge.blamed).sum()
}

/// Node 0 reaches nodes 2 and 3 through node 1. Node 2 has this hold, takes every packet and never says so.
fn with_a_thieving_next_hop(hold: Total) -> Rig {
    let keeps_fulfills = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..)));
    let mut layout = Layout::new(&[(0, 1), (1, 2), (1, 3)]).layer(2, keeps_fulfills);
    *limits(&mut layout, 1, 2) = Limits { largest_packet: units(20), ..Limits::for_hold(hold) };
    *limits(&mut layout, 2, 1) = Limits::for_hold(Total::whole(100_000));
    let mut rig = layout.start(5);
    for _ in 0..20 {
        fill(&mut rig, units(20), 20).into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
        rig.run(SECOND * 30);
    }
    rig
}

#[test]
fn one_dishonest_next_hop_cannot_shut_an_honest_peers_other_routes() {
    let mut rig = with_a_thieving_next_hop(Total::whole(100_000));
    assert!(charged(&mut rig) > Total::whole(999), "it has done all that it can");
    assert_eq!(fill(&mut rig, units(20), 1), []);

    let largest = send(&mut rig, 0, 3, units(100));
    let (id, _) = delivery(&mut rig);
    fulfill(&mut rig, 3, id, PREIMAGE);
    assert!(answer(&mut rig, largest).is_ok());
    for (from, to) in [(0, 3), (3, 0), (0, 1)] {
        let order = tallow_engine::Order { mode: tallow_engine::Mode::Auto, ..rig.order(to, units(2_000)) };
        assert_eq!(pay(&mut rig, from, order).state, PaymentState::Complete, "{from} to {to}");
    }
}

#[test]
fn one_next_hop_cannot_fill_the_room_that_a_blamed_peer_has_left() {
    let keeps_fulfills = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..)));
    for (rounds, packets, loss, offered) in [(1, 3, 300, 25), (2, 4, 800, 33)] {
        let mut rig = Layout::new(&[(0, 1), (1, 2), (1, 3), (1, 4)]).layer(2, keeps_fulfills).start(10);
        for _ in 0..rounds {
            fill(&mut rig, units(100), packets).into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND * 90);
        }
        assert_eq!(charged(&mut rig), Total::whole(loss));

        // It need not be the next hop that brought the blame.
        (0..offered).for_each(|_| _ = send(&mut rig, 0, 4, units(10)));
        let kept = fill(&mut rig, units(10), 0).len();
        send(&mut rig, 0, 3, units(100));
        assert_eq!((kept, fill(&mut rig, units(100), 0).len()), (25, 1), "with {loss} blamed");
    }
}

#[test]
fn a_next_hop_that_dies_with_packets_leaves_the_whole_cap_for_other_routes() {
    let mut rig = Layout::new(&[(0, 1), (1, 2), (1, 3)]).start(12);
    assert_eq!(fill(&mut rig, units(100), 4).len(), 4);
    rig.kill(Process::Node(2), Disk::Kept);
    rig.run(SECOND * 90);
    assert_eq!(rig.lane(1, 0).charges[0].in_doubt, Total::whole(400));
    assert_eq!(rig.pay(0, 3, units(435)).state, PaymentState::Complete);
}

#[test]
fn a_next_hop_gets_a_peer_blamed_for_no_more_than_its_own_hold() {
    let mut rig = with_a_thieving_next_hop(Total::whole(100));
    let (blamed, lost) = (charged(&mut rig), rig.lane(1, 2).loss);
    assert!(lost > Total::whole(50) && blamed <= Total::whole(100), "{blamed}, {lost}");
}

/// Sends with each Fulfill a claim to everything.
struct Overstates;

impl Layer for Overstates {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if wire.conns().get(&conn) == Some(&Rig::endpoint(RELAY).key)
            && matches!(decode(bytes), Ok(Frame::Fulfill(..)))
        {
            wire.net.send(conn, &encode(&Frame::Capturing(Rig::method(), Total::MAX)));
        }
        Verdict::Pass
    }
}

#[test]
fn a_false_total_of_captures_gets_nobody_blamed() {
    for commits in Commits::BOTH {
        let mut layout = Layout::new(&[(0, 1), (1, 2), (1, 3)]).layer_with(commits, 2, || Overstates);
        *limits(&mut layout, 1, 2) = Limits::for_hold(Total::whole(100));
        let mut rig = layout.start(15);
        for _ in 0..12 {
            assert_eq!(rig.pay(0, 2, units(5)).state, PaymentState::Complete);
            assert_ne!(fill(&mut rig, units(10), 3), []);
            restart_relay(&mut rig);
            rig.run(SECOND * 40);
        }
        assert_eq!(charged(&mut rig), Total::ZERO);
        assert_eq!(rig.pay(0, 3, units(435)).state, PaymentState::Complete);
    }
}

#[test]
fn a_next_hop_that_never_answers_leaves_the_whole_cap_for_other_routes() {
    let never_answers = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..) | Frame::Reject(..)));
    let mut rig = Layout::new(&[(0, 1), (1, 2), (1, 3)]).layer(2, never_answers).start(16);
    for _ in 0..80 {
        fill(&mut rig, units(5), 1);
        rig.run(SECOND * 3);
    }
    let charges = rig.lane(1, 0).charges;
    assert!(charges[0].in_doubt > Total::whole(350), "{charges:?}");
    assert_eq!(rig.pay(0, 3, units(435)).state, PaymentState::Complete);
}

#[test]
fn room_that_blame_has_narrowed_a_little_still_carries_other_routes_in_pieces() {
    let keeps_fulfills = || Tamper(|frame| !matches!(frame, Frame::Fulfill(..)));
    let mut rig = Layout::new(&[(0, 1), (1, 2), (1, 3), (1, 4)]).layer(2, keeps_fulfills).start(17);
    for _ in 0..2 {
        fill(&mut rig, units(100), 3).into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
        rig.run(SECOND * 90);
    }
    assert_eq!(charged(&mut rig), Total::whole(600));
    (0..43).for_each(|_| _ = send(&mut rig, 0, 4, units(10)));
    assert_eq!(fill(&mut rig, units(10), 0).len(), 40);
    let order =
        tallow_engine::Order { mode: tallow_engine::Mode::Auto, timeout_s: 5, ..rig.order(3, units(100)) };
    assert_eq!(pay(&mut rig, 0, order).state, PaymentState::Complete);
}

#[test]
fn a_flight_that_outlasts_a_restart_erases_no_known_loss() {
    for commits in Commits::BOTH {
        for restarted in [Process::Node(2), RELAY] {
            let mut rig = cheat_and_relay(commits, 11);
            let held = fill(&mut rig, units(5), 2);
            restart_relay(&mut rig);
            held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND * 30);
            let lost = rig.lane(1, 2).loss;
            assert!(lost > Total::whole(9));

            pause(&mut rig, 2);
            let order = rig.order(2, units(20));
            rig.begin(1, order);
            rig.run(MOMENT);
            rig.kill(Process::Node(2), Disk::Kept);
            rig.kill(restarted, Disk::Kept);
            [Process::Node(2), RELAY].into_iter().for_each(|process| rig.heal(process));
            rig.run_until(|rig| rig.lane(1, 2).counters.owed >= Total::whole(20));
            assert_eq!(rig.lane(1, 2).loss, lost);
        }
    }
}

#[test]
fn twenty_restarts_under_honest_load_shut_no_lane_and_blame_nobody() {
    for (seed, between) in [(6, Duration::ZERO), (7, SECOND * 25)] {
        let mut layout = Rig::line(3);
        *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
        let mut rig = layout.start(seed);
        for restart in 0..20 {
            let held = fill(&mut rig, units(1), 60);
            assert!(held.len() >= 20, "restart {restart}: {}", held.len());
            restart_relay(&mut rig);
            held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND + between);
        }
        rig.run(SECOND * 30);
        assert_eq!((drift(&mut rig, 1, 2), rig.lane(1, 0).charges), (Total::ZERO, Vec::new()));
        assert_eq!(fill(&mut rig, units(1), 60).len(), 40);
    }
}

#[test]
fn a_restart_blames_nobody_for_an_older_loss_of_the_relays_own() {
    let mut rig = Rig::line(3).start(20);
    rig.run(SECOND * 20);
    let order = tallow_engine::Order { timeout_s: 30, ..rig.order(2, units(100)) };
    pause(&mut rig, 2);
    let ticket = rig.begin(1, order);
    rig.run(MOMENT);
    // It takes the bundle in time, and its Fulfill is slow.
    rig.mesh.set_condition(Process::Node(2), Condition { mute: true, ..Condition::default() });
    rig.run(SECOND * 6 + tallow_engine::EXTRA_TIME);
    rig.heal(Process::Node(2));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
    rig.run(SECOND * 20);
    assert_eq!(rig.lane(1, 2).loss, Total::whole(100));

    assert_eq!(rig.pay(0, 2, units(150)).state, PaymentState::Complete);
    restart_relay(&mut rig);
    rig.run(SECOND * 40);
    assert_eq!(rig.lane(1, 0).charges, []);
}

#[test]
fn a_crash_beside_a_dead_next_hop_leaves_the_whole_cap_for_other_routes() {
    for are_open in [false, true] {
        let mut rig = Layout::new(&[(0, 1), (1, 2), (1, 3)]).start(21);
        let ids = fill(&mut rig, units(50), 5);
        assert_eq!(ids.len(), 5);
        if !are_open {
            ids.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
            rig.run(SECOND);
        }
        rig.kill(Process::Node(2), Disk::Kept);
        restart_relay(&mut rig);
        rig.run(SECOND * 40);
        if are_open {
            assert!(rig.lane(1, 0).charges[0].in_doubt > Total::whole(249));
        } else {
            assert_eq!(rig.lane(1, 0).charges, []);
        }
        let payment = rig.pay(0, 3, units(435));
        assert_eq!(payment.state, PaymentState::Complete, "{payment:?}");
    }
}

fn only_asks(frame: &mut Frame<'_>) -> bool {
    if let Frame::Prepare(bundle) = frame {
        (bundle.timing, bundle.deadline) = (Timing::Resent, Time(0));
    }
    true
}

/// Of its 15 s, the relay can give the next hop 1.5.
fn repeats_briefly(frame: &mut Frame<'_>) -> bool {
    if let Frame::Prepare(bundle) = frame {
        (bundle.timing, bundle.deadline) = (Timing::Resent, bundle.deadline - SECOND * 13);
    }
    true
}

#[test]
fn questions_about_new_bundles_put_nothing_at_risk() {
    for commits in Commits::BOTH {
        let never_answers = || Tamper(|frame| !matches!(frame, Frame::Reject(..)));
        for tamper in [only_asks, repeats_briefly] {
            let mut layout = Rig::line(3).layer_with(commits, 0, move || Tamper(tamper)).layer_with(
                commits,
                2,
                never_answers,
            );
            *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
            let mut rig = layout.start(22);
            restart_relay(&mut rig);
            for _ in 0..5 {
                assert_eq!(fill(&mut rig, units(5), 8), []);
                rig.run(SECOND * 2);
            }
            let lane = rig.lane(1, 0);
            let risked = lane.flying_in.value + lane.charges.iter().map(|it| it.in_doubt).sum::<Total>();
            assert_eq!(risked, Total::ZERO, "{lane:?}");
        }
    }
}

#[test]
fn a_question_is_not_passed_on_by_relays_that_have_restarted() {
    for commits in Commits::BOTH {
        // To node 2 it is as if node 3 fulfilled a question about a bundle that it never had.
        let gives_time = || {
            Tamper(|frame| {
                if let Frame::Prepare(bundle) = frame {
                    (bundle.timing, bundle.deadline) = (Timing::Durable, Time(0) + SECOND * 1_000);
                }
                true
            })
        };
        let mut rig = Rig::line(4)
            .layer_with(commits, 0, || Tamper(only_asks))
            .layer_with(commits, 2, gives_time)
            .start(23);
        restart_relay(&mut rig);
        rig.run(SECOND * 8);
        rig.kill(Process::Node(2), Disk::Kept);
        rig.heal(Process::Node(2));
        rig.run(SECOND * 2);
        rig.kill(Process::Node(3), Disk::Kept);
        send(&mut rig, 0, 3, units(50));
        rig.run(SECOND * 10);
        rig.heal(Process::Node(3));
        assert_eq!(fill(&mut rig, units(50), 0), []);
        rig.run(SECOND * 40);
        assert_eq!((fill(&mut rig, units(50), 0), drift(&mut rig, 1, 2)), (Vec::new(), Total::ZERO));
    }
}

/// Releases nothing, and tampers with what it sends.
struct Keeps(Tamper);

impl Layer for Keeps {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        Cheat.inbound(wire, event)
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        self.0.outbound(wire, conn, bytes)
    }
}

fn restart_both_relays(rig: &mut Rig) {
    [RELAY, Process::Node(2)].into_iter().for_each(|relay| rig.kill(relay, Disk::Kept));
    rig.run(MOMENT);
    [Process::Node(2), RELAY].into_iter().for_each(|relay| rig.heal(relay));
}

#[test]
fn a_repeat_with_no_room_goes_no_further_than_the_next_hop() {
    // It gives up what was in flight, and calls each small bundle a repeat.
    let renames = || {
        Tamper(|frame| match frame {
            Frame::Prepare(bundle) if bundle.parts[0].amount == units(4) => only_asks(frame),
            _ => gives_up(frame),
        })
    };
    let never_answers = || Tamper(|frame| !matches!(frame, Frame::Reject(..)));
    let mut layout = Rig::line(4).layer(0, move || Keeps(renames())).layer(3, never_answers);
    *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
    let mut rig = layout.start(25);
    (0..8).for_each(|_| _ = send(&mut rig, 0, 3, units(5)));
    rig.run(MOMENT);
    restart_both_relays(&mut rig);
    rig.run(SECOND * 2);
    assert!(rig.lane(1, 0).charges[0].in_doubt >= CAP);
    let first = rig.lane(2, 3).flying_out.value;
    (0..5).for_each(|_| _ = send(&mut rig, 0, 3, units(4)));
    for _ in 0..50 {
        rig.run(MOMENT);
        assert!(rig.lane(2, 3).flying_out.value <= first);
    }
}

#[test]
fn two_relays_that_crash_together_with_a_full_lane_lose_nothing() {
    for (seed, size, count) in (26..32).flat_map(|seed| [(seed, 5, 87), (seed, 100, 4), (seed, 60, 7)]) {
        let mut rig = Rig::line(4).start(seed);
        rig.run(SECOND * 20);
        (0..count).for_each(|_| _ = send(&mut rig, 0, 3, units(size)));
        let held = fill(&mut rig, units(1), 0);
        assert_eq!(held.len(), count);
        restart_both_relays(&mut rig);
        let (first, rest) = held.split_at(count / 2);
        first.iter().for_each(|id| fulfill(&mut rig, 3, *id, PREIMAGE));
        rig.run(SECOND * 5);
        rest.iter().for_each(|id| fulfill(&mut rig, 3, *id, PREIMAGE));
        rig.run(SECOND * 40);
        assert_eq!(
            [0, 1, 2].map(|payer| drift(&mut rig, payer, payer + 1)),
            [Total::ZERO; 3],
            "{seed}, {size}"
        );
        assert_eq!([rig.lane(1, 0).charges, rig.lane(2, 1).charges], [[], []]);
    }
}

/// Sends with each Prepare a `Forget` and a copy of the one before.
struct ForgetsEarly(Option<(BundleId, Vec<u8>)>);

impl Layer for ForgetsEarly {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if wire.conns().get(&conn) == Some(&Rig::endpoint(RELAY).key)
            && let Ok(Frame::Prepare(bundle)) = decode(bytes)
            && let Some((id, prepare)) = self.0.replace((bundle.id, bytes.into()))
        {
            wire.net.send(conn, &encode(&Frame::Forget(vec![id])));
            wire.net.send(conn, &prepare);
        }
        Verdict::Pass
    }
}

#[test]
fn a_replay_while_its_fulfill_commits_puts_nothing_in_doubt() {
    let mut layout = Rig::line(3).layer(0, || ForgetsEarly(None));
    layout.apart = Some(1);
    let mut rig = layout.start(24);
    rig.run(SECOND * 20);
    let mut held = fill(&mut rig, units(5), 4);
    let last = held.pop().unwrap();
    held.into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
    rig.run(MOMENT);
    for disk in [RELAY, Process::Mirror(2), Process::Mirror(3)] {
        rig.mesh.set_condition(disk, Condition { sync_delay: MOMENT, ..Condition::default() });
    }
    fulfill(&mut rig, 2, last, PREIMAGE);
    rig.run(MOMENT / 2);
    fill(&mut rig, units(1), 1).into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
    for _ in 0..16 {
        rig.run(SECOND);
        assert_eq!(rig.lane(1, 0).charges, []);
    }
}

#[test]
fn a_next_hop_that_cannot_commit_hides_no_loss() {
    for commits in Commits::BOTH {
        for crashes in [false, true] {
            let mut layout = Rig::line(3).layer_with(commits, 0, || Cheat);
            layout.apart = Some(2);
            *limits(&mut layout, 1, 0) = Limits::for_hold(CAP + CAP);
            let mut rig = layout.start(32);
            let mirrors = [Process::Mirror(2), Process::Mirror(3)];
            for _ in 0..6 {
                let held = fill(&mut rig, units(5), 3);
                if crashes {
                    restart_relay(&mut rig);
                }
                let paused = Condition { paused: true, ..Condition::default() };
                mirrors.into_iter().for_each(|mirror| rig.mesh.set_condition(mirror, paused.clone()));
                for id in held {
                    let answer = Ok(tallow_ilp::Fulfill { preimage: PREIMAGE, data: Vec::new() });
                    rig.send(2, Request::Answer { id, answer });
                }
                rig.run(SECOND * 30);
                mirrors.into_iter().for_each(|mirror| rig.heal(mirror));
                rig.run(SECOND * 30);
            }
            check_cost(&mut rig);
        }
    }
}

#[test]
fn a_relays_question_lasts_as_long_as_the_packet_that_it_asks_about() {
    for (nodes, seconds) in [(3, 3), (3, 12), (4, 3), (4, 12)] {
        let (mut rig, last) = (Rig::line(nodes).start(33), nodes - 1);
        send(&mut rig, 0, last, units(100));
        let (id, _) = delivery(&mut rig);
        (0..last).for_each(|node| rig.kill(Process::Node(node), Disk::Kept));
        (0..last).for_each(|node| rig.heal(Process::Node(node)));
        rig.run(SECOND * seconds);
        fulfill(&mut rig, last, id, PREIMAGE);
        rig.run(SECOND * 40);
        assert_eq!(gain(&mut rig, 0), -i128::from(units(100).0), "{nodes} nodes, {seconds} s");
        assert!((0..last).all(|payer| drift(&mut rig, payer, payer + 1) == Total::ZERO));
    }
}

/// Its Fulfills wait for the line, so that its captures overtake them.
#[derive(Default)]
struct SlowFulfills(Vec<(Time, Conn, Vec<u8>)>);

impl Layer for SlowFulfills {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let is_to_relay = wire.conns().get(&conn) == Some(&Rig::endpoint(RELAY).key);
        if is_to_relay && matches!(decode(bytes), Ok(Frame::Fulfill(..))) {
            self.0.push((wire.now.time + SECOND * 5, conn, bytes.to_vec()));
            return Verdict::Drop;
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        let now = wire.now.time;
        self.0.extract_if(.., |(due, ..)| *due <= now).for_each(|(_, conn, it)| wire.net.send(conn, &it));
    }

    fn deadline(&self) -> Option<Time> {
        self.0.first().map(|(due, ..)| *due)
    }
}

#[test]
fn a_capture_that_overtakes_its_fulfills_gets_no_peer_blamed_whose_flights_outlasted_a_crash() {
    let mut rig = Rig::line(3).layer(2, SlowFulfills::default).start(33);
    for _ in 0..3 {
        fill(&mut rig, units(50), 4).into_iter().for_each(|id| fulfill(&mut rig, 2, id, PREIMAGE));
        rig.run(SECOND * 3);
        restart_relay(&mut rig);
        let mut seemed_lost = Total::ZERO;
        for _ in 0..300 {
            let counters = rig.lane(1, 2).counters;
            seemed_lost = seemed_lost.max(counters.hold_out.captured.saturating_sub(counters.owed));
            assert!(rig.lane(1, 0).charges.iter().all(|it| it.blamed == Total::ZERO));
            rig.run(MOMENT);
        }
        assert!(seemed_lost > Total::whole(199), "{seemed_lost}");
        assert_eq!([charged(&mut rig), rig.lane(1, 2).loss, drift(&mut rig, 1, 2)], [Total::ZERO; 3]);
    }
}

#[test]
fn new_traffic_that_takes_a_lanes_count_or_credit_after_a_crash_costs_an_older_flight_nothing() {
    for size in [Amount::ZERO, units(10)] {
        let mut layout = Layout::new(&[(0, 1), (1, 2), (3, 1), (4, 1), (5, 1), (6, 1)]);
        *limits(&mut layout, 1, 2) =
            Limits { count: 16, hold: Total::whole(150), ..Limits::for_hold(Rig::HOLD) };
        let mut rig = layout.start(34);
        let ticket = send(&mut rig, 0, 2, units(100));
        let (id, _) = delivery(&mut rig);
        pause(&mut rig, 0);
        rig.kill(Process::Hub(0), Disk::Kept);
        rig.kill(RELAY, Disk::UnsyncedLost);
        fulfill(&mut rig, 2, id, PREIMAGE);
        rig.heal(RELAY);
        rig.run(SECOND * 2);
        let flood = Vec::from_iter((3..7).cycle().take(80).map(|from| send(&mut rig, from, 2, size)));
        rig.run(MOMENT);
        let refused = flood.iter().filter(|it| rig.reply(**it).is_some()).count();
        assert!((60..78).contains(&refused), "the flood must fill the lane: {refused}");
        rig.heal(Process::Node(0));
        assert!(answer(&mut rig, ticket).is_ok());
        rig.run(SECOND * 40);
        assert_eq!([charged(&mut rig), drift(&mut rig, 0, 1), drift(&mut rig, 1, 2)], [Total::ZERO; 3]);
    }
}
