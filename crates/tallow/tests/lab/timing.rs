//! `--timing` puts a delay in the phase where it was made.
//!
//! A busy machine can add to any phase. So each test asks that its phase has all of the delay, and that no time is
//! counted twice.

use std::fs;

use tallow_lab::plan::{Plan, Process};
use tallow_lab::timing::{Step, Timing};

use crate::drills::{folder_with, hosts, report, start_machine};
use crate::{run, turn};

/// A node whose disk is much slower than this refuses work.
const DELAY_MS: f64 = 40.0;

/// One sender pays one receiver, and node 0 is the only maker. With no mirrors, a slow disk slows one node alone.
fn scenario(network: &str, rest: &str, seed: u64) -> String {
    format!(
        "seed = {seed}
        [network]
        hubs = 1
        mirrors = 0
        maker_share = 0.01
        {network}
        [traffic]
        seconds = 6
        packets_per_s = 5
        packets_per_payment = [1, 1]
        packet_usd = [5.0, 10.0]
        sender_zipf = 20
        retry_s = 30
        {rest}"
    )
}

/// The first seed at which that sender and that receiver are as wanted.
fn with_ends(network: &str, rest: &str, are_wanted: impl Fn(&Plan, usize, usize) -> bool) -> String {
    let fits = |text: &String| {
        let plan = Plan::new(text.parse().unwrap(), 1);
        let busiest = |shares: &[f64]| shares.iter().position(|&share| share > 0.5).unwrap();
        let (sender, receiver) = (busiest(&plan.demand.sends), busiest(&plan.demand.receives));
        sender != receiver && are_wanted(&plan, sender, receiver)
    };
    (1..200).map(|seed| scenario(network, rest, seed)).find(fits).unwrap()
}

fn timed_with_slow_maker(network: &str, ends: impl Fn(&Plan, usize, usize) -> bool) -> Timing {
    let event = format!("[[event]]\nat_s = 0\nkind = 'disk-slow'\npick = 'makers'\nms = {DELAY_MS}");
    let (_turn, folder) = (turn(), folder_with(&with_ends(network, &event, ends)));
    let shown = run(folder.path(), "drill scenario.toml --timing --report report.json");
    assert!(shown.contains("| Phases, ms"), "{shown}");
    report(folder.path()).timing.unwrap()
}

#[track_caller]
fn assert_delayed(timing: &Timing, delayed: &[Step]) {
    for &phase in delayed {
        assert!(timing.phase(phase).typical_ms >= DELAY_MS * 0.99, "{phase:?} lacks the delay: {timing}");
    }
    // Of fewer than 100 payments, the slowest 1% is the slowest one. Quantiles are up to 1.6% high.
    let slowest: f64 = timing.phases.iter().map(|row| row.slowest_ms).sum();
    assert!(timing.followed < 100 && (slowest / timing.p99_ms - 1.0).abs() < 0.02, "{timing}");
}

const PAIR: &str = "nodes = 2\nmethods = 1\ncountries = 1\npeers = [1, 1]";

#[test]
fn a_slow_disk_at_the_receiver_shows_in_its_commit() {
    let timing = timed_with_slow_maker(PAIR, |_, _, receiver| receiver == 0);
    assert_delayed(&timing, &[Step::ReceiverCommit]);
}

#[test]
fn a_slow_disk_at_the_sender_shows_in_its_two_commits() {
    let timing = timed_with_slow_maker(PAIR, |_, sender, _| sender == 0);
    assert_delayed(&timing, &[Step::SenderCommit, Step::LastCommit]);
}

#[test]
fn a_slow_disk_at_a_relay_shows_in_the_relays_commits() {
    let network = "nodes = 4\nmethods = 2\ncountries = 2\npeers = [3, 3]";
    let only_the_maker_converts = |plan: &Plan, sender: usize, receiver: usize| {
        sender != 0 && receiver != 0 && plan.nodes[sender].home != plan.nodes[receiver].home
    };
    assert_delayed(&timed_with_slow_maker(network, only_the_maker_converts), &[Step::RelayCommits]);
}

#[test]
fn distance_shows_in_a_remittances_two_trips_and_its_limit_when_two_machines_records_merge() {
    let network =
        format!("nodes = 2\nmethods = 1\ncountries = 2\npeers = [1, 1]\nwan_ms = [{DELAY_MS}, {DELAY_MS}]");
    let apart = |plan: &Plan, _, _| {
        let placement = Plan::new(plan.scenario.clone(), 2).placement;
        placement.machine_of(Process::Node(0)) != placement.machine_of(Process::Node(1))
    };
    let (_turn, (hosts, _claims)) = (turn(), hosts(2));
    let folder = folder_with(&with_ends(&network, "remittances = true", apart));
    let dir = folder.path();
    for machine in [0, 1].map(|index| start_machine(dir, &hosts, index, " --timing")) {
        machine.finish();
    }
    run(dir, "merge 0.record 1.record --report report.json --html report.html");
    let report = report(dir);
    let timing = report.timing.unwrap();
    assert_delayed(&timing, &[Step::CheckAndQuote, Step::Distance]);
    let limit = timing.limit.unwrap();
    assert_eq!(limit.distance_ms, DELAY_MS);
    assert!(limit.one_trip_ms > DELAY_MS && limit.ms > limit.one_trip_ms + DELAY_MS, "{timing}");
    assert_eq!(report.stolen_share.unwrap().by_machine.len(), 2);
    assert!(fs::read_to_string(dir.join("report.html")).unwrap().contains(Step::Distance.label()));
}
