//! A busiest maker that limps, freezes or stalls only money, on limits that operators chose without foresight.

use tallow_lab::plan::Plan;
use tallow_lab::report::Report;
use tallow_lab::scenario::{Act, edit};
use tallow_lab::sim::{Options, run};

const REMITTANCES: &str = "
    network = { nodes = 30, hubs = 2, methods = 4, countries = 4, maker_share = 0.2, topology = 'grown' }
    limits = { sizing = 'operator', hold_s = 4 }
    traffic = { seconds = 9, packets_per_s = 20000, packets_per_payment = [1, 100], packet_usd = [5.0, 50.0] }
";
const FROM_S: usize = 3;

fn clean_run(edits: &[String]) -> Report {
    let plan = Plan::new(edit(REMITTANCES, edits).unwrap().parse().unwrap(), 1);
    let report = run(&plan, Options::default()).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    report
}

fn strike_busiest(fault: &str) -> Report {
    clean_run(&[format!("event = [{{ at_s = {FROM_S}, for_s = 6, pick = 'busiest', {fault} }}]")])
}

fn p99s_ms(report: &Report) -> Vec<f64> {
    report.timeline.iter().filter_map(|second| second.p99_ms).collect()
}

#[test]
fn every_payment_can_be_checked_firm_and_paid_out() {
    let report = clean_run(&["traffic.remittances = true".into(), "traffic.seconds = 1".into()]);
    assert_eq!(report.fulfilled, report.offered, "{report}");
}

#[test]
fn remittances_carry_on_through_a_lost_machine_and_wait_for_their_payouts() {
    let report = clean_run(&[
        "traffic = { remittances = true, payout_step_s = 2, packets_per_s = 2000, retry_s = 5 }".into(),
        "network.standbys = 'all'".into(),
        "event = [{ at_s = 3, kind = 'machine-loss', pick = 'busiest' }]".into(),
    ]);
    assert!(report.failover_ms.max.is_some() && report.fulfilled_share > Some(0.95), "{report}");
    assert_eq!((report.excluded, report.unanswered), (0, 0));
}

#[test]
fn payments_go_round_a_maker_that_limps() {
    let p99s = p99s_ms(&strike_busiest("kind = 'limp', share = 0.667, ms = 1000"));
    assert!(p99s[FROM_S + 2..].iter().all(|p99| *p99 < 2.0 * p99s[0].max(p99s[1])), "{p99s:?}");
}

#[test]
fn no_second_is_slow_when_a_maker_freezes_or_stalls_only_money() {
    let [frozen, stalled] =
        ["kind = 'pause'", "kind = 'hostile', acts = ['stall-money']"].map(strike_busiest);
    assert!(stalled.hostile[0].tried[&Act::StallMoney] > 20, "{stalled}");
    for p99s in [&frozen, &stalled].map(p99s_ms) {
        assert!(p99s.iter().all(|p99| *p99 < 1_500.0), "{p99s:?}");
    }
}
