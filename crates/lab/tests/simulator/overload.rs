//! A relay that its senders cannot go round, when it stalls and when it is offered too much.

use std::num::NonZeroUsize;
use std::time::Duration;

use tallow_lab::plan::Plan;
use tallow_lab::report::{Report, Second};
use tallow_lab::sim::{Hardware, Options, run};

const STAR: &str = "
    traffic = { seconds = 16, packets_per_s = 3000, sender_zipf = 0, corridor_zipf = 0 }
    network = { nodes = 9, hubs = 1, methods = 3, countries = 3, peers = [1, 8], maker_share = 0.1 }
";

fn clean_run(events: &str, frame: Duration) -> Report {
    clean_run_on(1, events, frame)
}

fn clean_run_on(seed: u64, events: &str, frame: Duration) -> Report {
    let plan = Plan::new(format!("seed = {seed}\nevent = [{events}]{STAR}").parse().unwrap(), 1);
    let options = Options { hardware: Hardware { frame, ..Hardware::default() }, ..Options::default() };
    let report = run(&plan, options).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    assert_eq!(report.audit.lanes_with_drift, Some(0));
    report
}

#[test]
fn brief_stalls_refuse_nothing() {
    let stall = |at| format!(r#"{{ at_s = {at}, kind = "mirror-pause", count = 2, for_s = 0.4 }},"#);
    let report = clean_run(&[1, 3, 5, 7, 9, 11].map(stall).concat(), Duration::ZERO);
    assert_eq!(report.fulfilled, report.offered, "{:?}", report.rejected);
}

#[test]
fn a_surge_is_refused_in_part_and_leaves_no_slump() {
    let report =
        clean_run(r#"{ at_s = 1, kind = "surge", times = 5, for_s = 10 }"#, Duration::from_micros(400));
    assert!(report.rejected.keys().eq(["T03"]), "{:?}", report.rejected);
    let is_well = |second: &Second| second.fulfilled == second.offered && second.p99_ms < Some(250.0);
    assert!(report.timeline[13..].iter().all(is_well), "{:?}", report.timeline);
}

#[test]
fn a_surge_keeps_no_long_queue_before_a_relay_so_all_is_well_a_second_after_it() {
    for seed in [6, 7, 8, 3, 12, 17, 23] {
        let surge = r#"{ at_s = 1, kind = "surge", times = 5, for_s = 10 }"#;
        let timeline = clean_run_on(seed, surge, Duration::from_micros(400)).timeline;
        assert!(timeline[7..11].iter().all(|second| second.p99_ms < Some(2000.0)), "{seed}: {timeline:?}");
        assert!(
            timeline[12..].iter().all(|second| second.fulfilled == second.offered),
            "{seed}: {timeline:?}"
        );
    }
}

#[test]
fn hops_that_hiccup_and_peers_that_stall_do_not_get_other_payments_refused() {
    let hiccup = |tenth| {
        format!(
            r#"{{ at_s = {}, kind = "disk-slow", count = 3, ms = 150, for_s = 0.3 }},"#,
            f64::from(tenth) / 10.0
        )
    };
    let scenario = format!(
        r#"
        event = [
            {}
            {{ at_s = 0, kind = "disk-slow", count = 30, ms = 40 }},
            {{ at_s = 0, kind = "hostile", count = 3, acts = ["stall"] }},
        ]
        traffic = {{ seconds = 10, packets_per_s = 6000 }}
        network = {{ nodes = 30, hubs = 1, methods = 3, mirrors = 0, countries = 3, peers = [5, 20], maker_share = 0.2 }}
        "#,
        (10..100).step_by(3).map(hiccup).collect::<String>()
    );
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
    assert!(report.fulfilled * 100 >= report.offered * 95, "{:?} of {}", report.rejected, report.offered);
}

#[test]
fn a_mesh_that_is_behind_everywhere_takes_on_no_backlog() {
    let scenario = r#"
        event = [{ at_s = 1, kind = "disk-slow", count = 30, ms = 150, for_s = 12 }]
        traffic = { seconds = 20, packets_per_s = 3000 }
        network = { nodes = 30, hubs = 1, methods = 3, mirrors = 0, countries = 3, peers = [5, 20], maker_share = 0.2 }
    "#;
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
    let (during, afterwards) = (&report.timeline[6..13], &report.timeline[16..]);
    assert!(during.iter().all(|second| second.fulfilled * 50 < second.offered), "{during:?}");
    assert!(afterwards.iter().all(|second| second.fulfilled == second.offered), "{afterwards:?}");
}

#[test]
fn nodes_whose_journals_have_stalled_do_not_get_other_payments_refused() {
    let scenario = r#"
        event = [{ at_s = 1, kind = "disk-slow", count = 6, ms = 12000, for_s = 12 }]
        traffic = { seconds = 16, packets_per_s = 6000, sender_zipf = 0, corridor_zipf = 0 }
        network = { nodes = 30, hubs = 1, methods = 3, mirrors = 0, countries = 3, peers = [5, 20], maker_share = 0.2 }
    "#;
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
    // The stalled nodes are a fifth of the senders, and refuse their own customers.
    let stalled = &report.timeline[5..12];
    assert!(stalled.iter().all(|second| second.fulfilled * 4 >= second.offered * 3), "{stalled:?}");
}

#[test]
fn nodes_that_are_always_busy_do_not_get_payments_to_the_others_refused() {
    let scenario = r#"
        event = [{ at_s = 2, kind = "disk-slow", count = 4, ms = 400, for_s = 10 }]
        traffic = { seconds = 16, packets_per_s = 12000, sender_zipf = 0 }
        network = { nodes = 30, hubs = 1, methods = 3, mirrors = 0, countries = 3, peers = [5, 20], maker_share = 0.2 }
    "#;
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
    // Three quarters of the payments neither start nor end at one of the four.
    let is_open = |second: &Second| second.fulfilled * 10 >= second.offered * 7;
    assert!(report.timeline.iter().all(is_open), "{:?}", report.timeline);
}

#[test]
fn a_mesh_that_is_short_of_cores_refuses_the_excess_and_carries_the_rest_promptly() {
    let scenario = r#"
        event = [{ at_s = 2, kind = "surge", times = 3, for_s = 6 }]
        traffic = { seconds = 11, packets_per_s = 5000 }
        network = { nodes = 50, hubs = 2, methods = 6, countries = 4, peers = [6, 30] }
    "#;
    let hardware = Hardware { cores: Some(NonZeroUsize::MIN), ..Hardware::default() };
    let options = Options { hardware, ..Options::default() };
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), options).unwrap().report;
    let (during, afterwards) = (&report.timeline[3..8], &report.timeline[9..]);
    assert!(
        during.iter().all(|second| second.fulfilled > 5000 && second.p99_ms < Some(1000.0)),
        "{during:?}"
    );
    assert!(during.iter().all(|second| second.fulfilled < second.offered), "{during:?}");
    assert!(afterwards.iter().all(|second| second.fulfilled == second.offered), "{afterwards:?}");
}

/// Of 20 nodes on one core, which carries about 52,000 packets a second.
fn on_one_core(times: f64) -> Report {
    let scenario = format!(
        "event = [{{ at_s = 2, kind = 'surge', times = {times}, for_s = 6 }}]
        traffic = {{ seconds = 12, packets_per_s = 16000, packets_per_payment = [1, 100], retry_s = 1 }}
        network = {{ nodes = 20, hubs = 1, methods = 4, countries = 4, peers = [2, 12], maker_share = 0.2 }}"
    );
    let options = Options {
        hardware: Hardware { cores: NonZeroUsize::new(1), ..Hardware::default() },
        ..Options::default()
    };
    run(&Plan::new(scenario.parse().unwrap(), 1), options).unwrap().report
}

#[test]
fn twice_what_the_cores_carry_leaves_most_of_their_rate_and_ends_with_the_surge() {
    let [full, over] = [2.8, 6.5].map(on_one_core);
    let arrived = |report: &Report| report.timeline[4..8].iter().map(|it| it.arrived).sum::<u64>();
    assert!(arrived(&over) * 10 > arrived(&full) * 8, "{:?}", over.timeline);
    assert!(over.accepted_latency_ms.p99 < Some(1_500.0), "{:?}", over.accepted_latency_ms);
    assert!(over.timeline[10..].iter().all(|it| it.fulfilled == it.offered), "{:?}", over.timeline);
    assert_eq!(full.bad.count, 0, "{:?}", full.timeline);
}
