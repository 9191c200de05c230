//! F1, with whole nodes and the `short` event.

use tallow_lab::plan::Plan;
use tallow_lab::report::Report;
use tallow_lab::sim::{Options, run};

const NETWORK: &str = "
    network = { nodes = 16, hubs = 2, methods = 2, countries = 2, peers = [3, 12] }
    limits = { hold_s = 1, hold_floor_usd = 100 }
    traffic = { seconds = 16, packets_per_s = 400, packets_per_payment = [1, 3] }
";

fn report(funding: f64) -> Report {
    let event = format!(
        r#"event = [{{ at_s = 2, kind = "short", pick = "widest", funding = {funding:?}, for_s = 12 }}]"#
    );
    let report = run(&Plan::new((event + NETWORK).parse().unwrap(), 1), Options::default()).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    report
}

#[test]
fn f1_no_lane_of_a_short_node_stalls() {
    let Report { funding, capital, fulfilled_share, .. } = report(0.33);
    // Here a small lane's whole share is less than one grant, so keeping it alive outweighs the weights.
    assert!(funding.jain_index.is_some());
    assert!(funding.longest_starved_ms.unwrap() <= 3000.0, "{funding:?}");
    assert!(funding.longest_without_largest_packet_ms.unwrap() > 0.0, "the node never ran short");
    assert!(fulfilled_share.unwrap() >= 0.9);
    assert!((100.0..3000.0).contains(&capital.settlement_lag_ms_p99.unwrap()), "{capital:?}");
}

#[test]
fn lanes_that_get_no_money_at_all_are_reported_as_starved() {
    let funding = report(0.0).funding;
    assert!(funding.longest_starved_ms.unwrap() > 3000.0, "{funding:?}");
}
