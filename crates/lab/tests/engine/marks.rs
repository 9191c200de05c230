//! Bundles that leave ahead of their records, and the marks that follow them.

use std::time::Duration;

use tallow_engine::PaymentState;
use tallow_engine::frame::{Bundle, Frame, Mark, Timing};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Commits, Layout, Rig};
use tallow_money::Total;
use tallow_wire::{NetEvent, decode, encode};

use crate::support::*;

const OWN_MIRRORS: [Process; 2] = [Process::Mirror(2), Process::Mirror(3)];

/// Node 0 begins to pay node 3 while `stalled` cannot commit.
fn begin_with(mut layout: Layout, stalled: usize) -> Rig {
    layout.apart = Some(stalled);
    let mut rig = layout.start(1);
    OWN_MIRRORS.iter().for_each(|mirror| pause_process(&mut rig, *mirror));
    let order = rig.order(3, units(5));
    rig.begin(0, order);
    rig.run(SECOND / 10);
    rig
}

#[test]
fn a_bundle_gets_as_far_as_the_last_relay_while_any_record_of_it_is_not_durable() {
    for stalled in 0..3 {
        let mut rig = begin_with(Rig::line(4), stalled);
        assert_eq!((rig.tally(2, 1).unanswered > Total::ZERO, gain(&mut rig, 3)), (true, 0), "{stalled}");
        OWN_MIRRORS.iter().for_each(|mirror| rig.heal(*mirror));
        rig.run(SECOND / 10);
        assert_eq!(gain(&mut rig, 0), -i128::from(units(5).0), "{stalled}");
    }
}

#[test]
fn a_bundle_with_no_mark_gives_its_room_back_after_a_second() {
    let mut rig = begin_with(Rig::line(4), 0);
    assert_eq!(rig.lane(2, 3).flying_out.count, 1);
    rig.run(SECOND);
    for (node, next) in [(1, 2), (2, 3)] {
        let lane = rig.lane(node, next);
        assert_eq!((lane.flying_out, lane.overdue), Default::default());
    }
}

/// Marks each early bundle itself.
struct Forger;

impl Layer for Forger {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, bytes) = event
            && let Ok(Frame::Prepare(Bundle { id, deadline, timing: Timing::Early, .. })) = decode(bytes)
        {
            wire.deliver(
                conn,
                encode(&Frame::Marks(
                    vec![Mark { id, deadline, tail: bytes.last_chunk().copied() }],
                    Vec::new(),
                )),
            );
        }
        Verdict::Pass
    }
}

#[test]
fn a_relay_cannot_deliver_what_its_sender_may_yet_forget() {
    for forger in [1, 2] {
        let mut rig = begin_with(Rig::line(4).bare_layer(forger, || Forger), 0);
        assert_eq!((status(&mut rig, 3).traffic.rejected.contains_key("F06"), gain(&mut rig, 3)), (true, 0));
    }
}

#[test]
fn the_last_node_takes_no_early_bundle() {
    for commits in Commits::BOTH {
        let early = || {
            Tamper(|frame| {
                if let Frame::Prepare(bundle) = frame {
                    bundle.timing = Timing::Early;
                }
                true
            })
        };
        let mut rig = Rig::line(2).layer_with(commits, 0, early).start(1);
        let order = rig.order(1, units(5));
        rig.begin(0, order);
        rig.run(SECOND);
        assert!(status(&mut rig, 1).traffic.rejected.contains_key("F01") && gain(&mut rig, 1) == 0);
    }
}

#[test]
fn a_crash_at_any_moment_of_a_long_route_loses_nothing() {
    for (step, victim) in (0..40).flat_map(|step| (0..5).map(move |victim| (step, victim))) {
        let mut rig = Rig::line(5).start(step);
        let order = rig.order(4, units(5));
        rig.begin(0, order.clone());
        rig.run(Duration::from_micros(step * 400));
        rig.kill(Process::Node(victim), Disk::UnsyncedLost);
        rig.heal(Process::Node(victim));
        rig.run(SECOND * 3);
        let payment = pay(&mut rig, 0, order);
        rig.run(SECOND);
        assert_eq!((payment.state, payment.delivered.0 as i128), (PaymentState::Complete, gain(&mut rig, 4)));
        for node in 0..4 {
            let lane = rig.lane(node, node + 1);
            let left = (drift(&mut rig, node, node + 1), lane.flying_out, lane.overdue);
            assert_eq!(left, Default::default(), "step {step}, victim {victim}, node {node}");
        }
    }
}

/// A node that has restarted with a mirror asks again once its hub answers, on links that already carry bundles.
#[test]
fn a_bundle_does_not_leave_after_the_question_about_it() {
    (10..60).for_each(|tenths| pay_as_the_hub_returns(SECOND * tenths / 10));
}

fn pay_as_the_hub_returns(outage: Duration) {
    let mut layout = Rig::line(3);
    layout.apart = Some(0);
    let mut rig = layout.start(1);
    pause_process(&mut rig, Process::Hub(0));
    for process in [Process::Mirror(1), Process::Node(1)] {
        rig.kill(process, Disk::Kept);
        rig.heal(process);
    }
    rig.run(outage);
    OWN_MIRRORS.iter().for_each(|mirror| pause_process(&mut rig, *mirror));
    let order = rig.order(2, units(5));
    let ticket = rig.begin(0, order);
    rig.run(SECOND / 20);
    assert!(rig.tally(1, 0).unanswered > Total::ZERO);

    // The question and the mark both pass before the last node can answer.
    pause(&mut rig, 2);
    rig.heal(Process::Hub(0));
    rig.run(SECOND / 10);
    OWN_MIRRORS.iter().for_each(|mirror| rig.heal(*mirror));
    rig.run(SECOND / 10);
    rig.heal(Process::Node(2));

    let payment = rig.payment(ticket);
    rig.run(SECOND);
    assert_eq!(drift(&mut rig, 1, 2), Total::ZERO);
    assert_eq!((payment.state, payment.delivered.0 as i128), (PaymentState::Complete, gain(&mut rig, 2)));
}
