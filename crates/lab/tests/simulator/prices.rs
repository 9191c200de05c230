//! F2, with whole nodes and the price acts.

use tallow_lab::audit::{Moment, audit};
use tallow_lab::plan::Plan;
use tallow_lab::sim::{Options, Outcome, run};

/// Of six makers, three follow the others.
const NETWORK: &str = "
    traffic = { seconds = 12, packets_per_s = 100 }
    [network]
    nodes = 16
    hubs = 2
    methods = 4
    countries = 4
    peers = [3, 10]
    maker_share = 0.4
    follower_share = 0.5
";

fn clean_run(events: &str) -> (Plan, Outcome) {
    let plan = Plan::new(format!("event = [{events}]{NETWORK}").parse().unwrap(), 1);
    let outcome = run(&plan, Options::default()).unwrap();
    assert_eq!(outcome.report.audit.violations, [""; 0]);
    (plan, outcome)
}

#[test]
fn no_node_takes_a_bad_snapshot_or_converts_at_a_stale_price() {
    let (_, Outcome { report, .. }) = clean_run(
        r#"{ at_s = 1, kind = "hostile", count = 4, acts = ["stale-prices", "forged-prices"] },
           { at_s = 2, kind = "feed-stall", pick = "makers", count = 6, for_s = 6 },
           { at_s = 3, kind = "kill", count = 8, disk = "unsynced-lost", for_s = 0.2 },
           { at_s = 4, kind = "price-jump", ppm = 50000 }"#,
    );
    assert_eq!((report.audit.bad_snapshots_accepted, report.audit.stale_swaps), (Some(0), Some(0)));
    assert!(report.payments.complete * 100 >= report.payments.offered * 95, "{:?}", report.payments);
}

#[test]
fn liars_who_capture_a_median_gain_something_but_no_more_than_the_bound() {
    let (plan, Outcome { report, mut evidence, .. }) =
        clean_run(r#"{ at_s = 1, kind = "hostile", pick = "widest", count = 2, acts = ["lying-prices"] }"#);
    let worst = report.audit.worst_price_loss_over_budget.unwrap();
    assert!(0.001 < worst && worst <= 1.0, "{worst}");

    evidence.prices.values_mut().for_each(|record| record.loss_usd *= 2.0 / worst);
    let violations = audit(&plan, &evidence, Moment::Settled).violations;
    assert!(violations.iter().any(|violation| violation.starts_with("F2: prices cost")), "{violations:?}");
}

#[test]
fn a_peer_with_many_makers_behind_it_takes_nothing() {
    let scenario = include_str!("../../../../tests/broken-rules/many-makers.toml");
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    assert!(report.payments.complete * 100 >= report.payments.offered * 95, "{:?}", report.payments);
}
