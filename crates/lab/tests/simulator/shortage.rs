//! F1, with whole nodes and the `short` event.

use std::time::Duration;

use tallow_lab::plan::Plan;
use tallow_lab::report::Report;
use tallow_lab::sim::{Options, Outcome, run};

const NETWORK: &str = "
    network = { nodes = 16, hubs = 2, methods = 2, countries = 2, peers = [3, 12] }
    limits = { hold_s = 1, hold_floor_usd = 100 }
    traffic = { seconds = 16, packets_per_s = 400, packets_per_payment = [1, 3] }
";

fn outcome(funding: f64) -> Outcome {
    outcome_on(1, funding)
}

fn outcome_on(seed: u64, funding: f64) -> Outcome {
    outcome_for(12, seed, funding)
}

fn outcome_for(seconds: u32, seed: u64, funding: f64) -> Outcome {
    let event = format!(
        r#"event = [{{ at_s = 2, kind = "short", pick = "widest", funding = {funding:?}, for_s = {seconds} }}]"#
    );
    let network = NETWORK.replace("seconds = 16", &format!("seconds = {}", seconds + 4));
    let scenario = format!("seed = {seed}\n{event}{network}").parse().unwrap();
    let outcome = run(&Plan::new(scenario, 1), Options::default()).unwrap();
    assert_eq!(outcome.report.audit.violations, [""; 0]);
    outcome
}

/// A small lane's share here is about 3 USD a second, which cannot buy a largest packet of 20 every 3 s.
#[test]
fn f1_a_short_node_splits_its_money_fairly_and_no_lane_stalls() {
    let Outcome { report, evidence, .. } = outcome(0.33);
    let Report { funding, capital, fulfilled_share, .. } = report;
    assert!(funding.jain_index.unwrap() >= 0.95, "{funding:?}");
    assert!(evidence.split.longest_dry <= Duration::from_secs(3), "{:?}", evidence.split);
    assert!(funding.longest_starved_ms.unwrap() > 0.0, "the node never ran short");
    assert!(fulfilled_share.unwrap() >= 0.9);
    assert!((100.0..3000.0).contains(&capital.settlement_lag_ms_p99.unwrap()), "{capital:?}");
}

/// On 5 and 12 a light lane took a whole turn too early. On 51 payouts took all the money.
#[test]
fn f1_the_split_is_as_fair_on_other_networks() {
    for seed in [5, 12, 51] {
        let Outcome { report, evidence, .. } = outcome_on(seed, 0.33);
        assert!(report.funding.jain_index.unwrap() >= 0.95, "seed {seed}: {:?}", report.funding);
        assert!(evidence.split.longest_dry <= Duration::from_secs(3), "seed {seed}: {:?}", evidence.split);
    }
}

#[test]
fn f1_a_lane_whose_share_can_buy_the_largest_packet_is_not_long_without_it() {
    let funding = outcome(0.9).report.funding;
    assert!(funding.jain_index.unwrap() >= 0.95, "{funding:?}");
    assert!((1.0..=3000.0).contains(&funding.longest_starved_ms.unwrap()), "{funding:?}");
}

/// It lasts until the credit in the quiet lanes has been moved and spent too.
#[test]
fn lanes_that_get_no_money_at_all_are_reported_as_starved() {
    let Outcome { report, evidence, .. } = outcome_for(24, 1, 0.0);
    assert!(report.funding.longest_starved_ms.unwrap() > 3000.0, "{:?}", report.funding);
    assert!(evidence.split.longest_dry > Duration::from_secs(3));
}
