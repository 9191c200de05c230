//! The globe, regions, one takeover and stolen cores, each in a whole run.

use std::num::NonZeroUsize;

use tallow_lab::plan::Plan;
use tallow_lab::report::Report;
use tallow_lab::sim::{Hardware, Options, run};

fn report_on(hardware: Hardware, network: &str, event: &str) -> Report {
    let scenario = format!(
        "event = [{event}]
        traffic = {{ seconds = 8, packets_per_s = 600 }}
        [network]
        nodes = 9
        hubs = 2
        methods = 3
        countries = 3
        peers = [3, 8]
        maker_share = 0.3
        standbys = 'all'
        {network}"
    );
    let plan = Plan::new(scenario.parse().unwrap(), 1);
    let report = run(&plan, Options { hardware, ..Options::default() }).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    report
}

fn report(network: &str, event: &str) -> Report {
    report_on(Hardware::default(), network, event)
}

fn p50(report: &Report) -> f64 {
    report.fulfilled_latency_ms.p50.unwrap()
}

#[test]
fn on_the_globe_a_payment_abroad_takes_the_trip_between_two_cities() {
    // The nearest two of New York, Nairobi and Manila are over 9,000 km apart.
    assert!(p50(&report("", "")) < 30.0 && p50(&report("globe = true", "")) > 145.0);
}

#[test]
fn across_regions_each_commit_takes_a_round_trip() {
    let [near, far] = [0, 30].map(|ms| p50(&report(&format!("regions = 3\nregion_ms = {ms}"), "")));
    assert!(near < 30.0 && far > near + 3.0 * 30.0, "{near} and {far}");
}

#[test]
fn p7_nothing_confirmed_is_lost_with_one_region_of_three() {
    let report = report("regions = 3", "{ kind = 'region-loss', at_s = 2, pick = 'busiest-sender' }");
    assert!(report.takeovers_s.len() >= 2 && report.fulfilled_share > Some(0.99), "{report}");
    assert_eq!((report.excluded, report.unanswered), (0, 0));
}

#[test]
fn a_takeover_moves_one_process_and_no_other() {
    for (pick, role) in [("busiest-sender", "node"), ("busiest-hub", "hub")] {
        let moves = report("", &format!("{{ kind = 'takeover', at_s = 2, pick = '{pick}' }}")).takeovers_s;
        let (process, times) = moves.first_key_value().unwrap();
        assert!(moves.len() == 1 && process.starts_with(role) && times[0] > 2.0, "{moves:?}");
    }
}

#[test]
fn work_queues_on_a_machine_that_has_lost_cores_and_only_while_it_has() {
    let frame = std::time::Duration::from_millis(2);
    let hardware = Hardware { cores: NonZeroUsize::new(40), frame, ..Hardware::default() };
    let [calm, robbed] = [0.0, 0.9].map(|share| {
        let event = format!("{{ kind = 'machine-steal', at_s = 0, for_s = 4, count = 5, share = {share} }}");
        report_on(hardware, "", &event).timeline
    });
    let slowdown = |seconds: [usize; 2]| {
        let sum =
            |all: &[tallow_lab::report::Second]| seconds.map(|s| all[s].p99_ms.unwrap()).iter().sum::<f64>();
        sum(&robbed) / sum(&calm)
    };
    assert!(slowdown([2, 3]) > 1.5 && slowdown([6, 7]) < 1.3, "{calm:?} and {robbed:?}");
}
