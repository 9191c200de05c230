//! Fulfills that wait for a slow disk, or for a restart.

use tallow_engine::{EXTRA_TIME, PaymentState, Request};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::{Layout, Rig};
use tallow_money::Total;

use crate::support::*;

const OWN_MIRRORS: [Process; 2] = [Process::Mirror(2), Process::Mirror(3)];

/// Node 3 takes a payment of 5, and needs so many seconds to commit it. Gives the lanes that have lost by that.
fn losers(layout: Layout, seconds: u32) -> Vec<usize> {
    losers_after(layout, |rig| rig.run(SECOND * seconds))
}

fn losers_after(mut layout: Layout, during_commit: impl FnOnce(&mut Rig)) -> Vec<usize> {
    layout.apart = Some(3);
    let mut rig = layout.start(1);
    OWN_MIRRORS.iter().for_each(|mirror| pause_process(&mut rig, *mirror));
    let order = rig.order(3, units(5));
    rig.begin(0, order.clone());
    during_commit(&mut rig);
    // The sender may have restarted. If it had lost the order, the repeat would pay afresh.
    rig.ask(0, Request::Payment { account: customer(), key: order.key.clone() }).expect("it has the order");
    let ticket = rig.begin(0, order);
    OWN_MIRRORS.iter().for_each(|mirror| rig.heal(*mirror));
    assert_eq!(rig.payment(ticket).state, PaymentState::Complete);
    rig.run(SECOND * 5);
    (0..3).filter(|payer| drift(&mut rig, *payer, payer + 1) > Total::ZERO).collect()
}

#[test]
fn a_commit_that_outlasts_the_first_deadline_costs_nobody() {
    assert_eq!(losers(Rig::line(4), 7), [0; 0]);
}

#[test]
fn no_hop_waits_beyond_the_extra_time() {
    assert_eq!(losers(Rig::line(4), EXTRA_TIME.as_secs() as u32 + 5), [2]);
}

/// Node 2 crashes once it has passed the payment on. The Fulfill comes so many seconds after its return.
fn losers_by_restart(away: u32, then: u32) -> Vec<usize> {
    losers_after(Rig::line(4), |rig| {
        rig.run(SECOND / 10);
        rig.kill(Process::Node(2), Disk::Kept);
        rig.run(SECOND * away);
        rig.heal(Process::Node(2));
        rig.run(SECOND * then);
    })
}

#[test]
fn a_relay_that_is_back_within_the_extra_time_loses_nothing() {
    assert_eq!(losers_by_restart(7, 0), [0; 0]);
    assert_eq!(losers_by_restart(EXTRA_TIME.as_secs() as u32 + 5, 0), [2]);
}

#[test]
fn a_relay_that_has_restarted_gives_its_next_hop_the_extra_time_too() {
    assert_eq!(losers_by_restart(1, 6), [0; 0]);
}

/// They crash before or after the receiver has said that it is slow, and come back one by one.
#[test]
fn a_slow_commit_costs_nobody_whichever_nodes_before_it_restart() {
    let orders: [&[usize]; 11] =
        [&[0], &[1], &[2], &[0, 1], &[1, 0], &[1, 2], &[2, 1], &[0, 2], &[2, 0], &[0, 1, 2], &[2, 1, 0]];
    let loses = |&(nodes, tenths): &(&[usize], u32)| {
        let losers = losers_after(Rig::line(4), |rig| {
            rig.run(SECOND / 10 * tenths);
            nodes.iter().for_each(|node| rig.kill(Process::Node(*node), Disk::Kept));
            for node in nodes {
                rig.run(SECOND / 2);
                rig.heal(Process::Node(*node));
            }
            rig.run(SECOND * 7 - SECOND / 2 * nodes.len() as u32);
        });
        !losers.is_empty()
    };
    let cases = orders.into_iter().flat_map(|nodes| [(nodes, 1), (nodes, 5)]);
    assert_eq!(Vec::from_iter(cases.filter(loses)), []);
}

/// The receiver's commit takes 6.5 s, and the node is away for so many seconds from its start.
fn losers_by_absence(node: usize, away: u32) -> Vec<usize> {
    losers_after(Rig::line(4), |rig| {
        rig.run(SECOND / 10);
        rig.kill(Process::Node(node), Disk::Kept);
        for half in 1..=(2 * away).max(13) {
            rig.run(SECOND / 2);
            if half == 2 * away {
                rig.heal(Process::Node(node));
            } else if half == 13 {
                OWN_MIRRORS.iter().for_each(|mirror| rig.heal(*mirror));
            }
        }
    })
}

#[test]
fn a_slow_commit_costs_nobody_though_a_node_before_it_is_away_at_the_first_deadline() {
    for (node, away) in [(0, 6), (0, 7), (1, 6), (1, 7)] {
        assert_eq!(losers_by_absence(node, away), [0; 0], "node {node} for {away} s");
    }
}

#[test]
fn a_relay_passes_no_loss_to_a_source_that_is_away_beyond_the_extra_time() {
    assert_eq!([0, 1].map(|node| losers_by_absence(node, 12)), [[2], [2]]);
}

/// The nodes freeze a tenth of a second into the receiver's commit. It and each pause take so many tenths.
fn losers_by_pause(pauses: &[(usize, u32)], commit: u32) -> Vec<usize> {
    losers_after(Rig::line(4), |rig| {
        rig.run(SECOND / 10);
        pauses.iter().for_each(|(node, _)| pause_process(rig, Process::Node(*node)));
        for tenth in 1..=pauses.iter().map(|it| it.1).fold(commit, u32::max) {
            rig.run(SECOND / 10);
            pauses.iter().filter(|it| it.1 == tenth).for_each(|(node, _)| rig.heal(Process::Node(*node)));
            if tenth == commit {
                OWN_MIRRORS.iter().for_each(|mirror| rig.heal(*mirror));
            }
        }
    })
}

#[test]
fn a_commit_costs_nobody_though_a_node_before_it_is_frozen_at_the_first_deadline() {
    for (node, commit) in (0..3).flat_map(|node| [(node, 10), (node, 70)]) {
        for pause in [42, 45, 48, 51, 54, 57, 65, 80] {
            assert_eq!(losers_by_pause(&[(node, pause)], commit), [0; 0], "{node} for {pause}, {commit}");
        }
    }
}

#[test]
fn a_slow_commit_costs_nobody_whichever_of_two_frozen_nodes_wakes_first() {
    for (first, second) in [(0, 1), (1, 0), (1, 2), (2, 1), (0, 2), (2, 0)] {
        assert_eq!(losers_by_pause(&[(first, 57), (second, 65)], 70), [0; 0], "{first}, then {second}");
    }
}

#[test]
fn a_relay_passes_no_loss_to_a_source_that_is_frozen_beyond_the_extra_time() {
    assert_eq!([0, 1, 2].map(|node| losers_by_pause(&[(node, 120)], 70)), [[2], [2], [2]]);
}
