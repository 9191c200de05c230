//! The faults of `bad-hour.toml` reach what they name, and its report judges every payment.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_lab::plan::{Churn, Plan, WARM_UP};
use tallow_lab::report::Report;
use tallow_lab::scenario::{Disk, Fault, edit};
use tallow_lab::sim::{Options, run};

const HOUR: &str = include_str!("../../../../scenarios/bad-hour.toml");
const SMALL: &str =
    "network = { nodes = 16, hubs = 2, methods = 3, countries = 3, machines = 16, maker_share = 0.2 }";

fn plan(edits: &[&str]) -> Plan {
    let edits = Vec::from_iter([SMALL].iter().chain(edits).map(|it| it.to_string()));
    Plan::new(edit(HOUR, &edits).unwrap().parse().unwrap(), 1)
}

fn report(plan: &Plan) -> Report {
    let report = run(plan, Options::default()).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    report
}

#[test]
fn one_machine_limps_all_hour_six_are_lost_and_every_process_restarts() {
    let plan = plan(&[]);
    let (mut limping, mut losses) = (BTreeSet::new(), BTreeSet::new());
    for instance in plan.instances() {
        let episodes = plan.schedule.episodes_of(instance);
        let times = |fault| episodes.iter().filter(move |it| it.fault == fault && !it.from.is_zero());
        let (restarts, lost) =
            (times(Fault::Kill(Disk::Kept)).count(), times(Fault::Kill(Disk::Empty)).count());
        assert!(restarts == 1 || restarts == 0 && (lost > 0 || instance.number > 2), "{instance}");
        losses.extend(times(Fault::Pause).map(|it| (it.from - WARM_UP).as_secs()));

        let moments =
            (0..3600).map(|s| WARM_UP + Duration::from_millis(1001 * s).min(Duration::from_secs(3599)));
        let limps = Vec::from_iter(
            moments.filter_map(|at| Some(plan.schedule.condition_of(instance, at).limp?.phase(at).0)),
        );
        if !limps.is_empty() {
            assert_eq!((limps.len(), limps.iter().filter(|it| **it).count() / 100), (3600, 12), "{instance}");
            limping.insert(plan.placement.group_of(instance));
        }
    }
    assert_eq!((limping.len(), Vec::from_iter(losses)), (1, vec![300, 900, 1500, 2100, 2700, 3300]));
    let fees = plan.churn().iter().filter(|(.., change)| matches!(change, Churn::Fee(_))).count();
    assert!((1700..3000).contains(&fees) && plan.churn().len() > 3600, "{fees}");
}

#[test]
fn limits_that_are_sized_for_the_usual_traffic_know_of_no_surge() {
    let surge = "event = [{ kind = 'surge', at_s = 1, times = 4 }]";
    let calm = plan(&["event = []"]).hold_limits_usd();
    assert_eq!(plan(&[surge]).hold_limits_usd(), calm);
    assert!(plan(&[surge, "limits.sized_for = 'peak'"]).hold_limits_usd() > 3.0 * calm);
}

#[test]
fn a_quick_bad_hour_excludes_nothing_and_passes_the_audit() {
    let faults = "event = [{ kind = 'machine-limp', at_s = 0, share = 0.33 }, { kind = 'machine-loss', at_s = 4, for_s = 8 }, \
        { kind = 'rolling-restart', at_s = 0, for_s = 30 }, { kind = 'shift', at_s = 2, count = 3, share = 0.5 }, \
        { kind = 'mirror-disk-slow', at_s = 9, for_s = 3, ms = 50 }]";
    let report = report(&plan(&["traffic = { seconds = 30, packets_per_s = 400 }", faults]));
    assert_eq!((report.excluded, report.bad.ordered), (0, report.payments.offered));
    assert!(report.bad.count >= report.payments.offered - report.payments.complete);
    assert_eq!(report.timeline.iter().map(|it| it.payments.bad).sum::<u64>(), report.bad.count);
    for (tenth, seconds) in [(&report.tenths.second, 3..6), (&report.tenths.last, 27..30)] {
        // A quantile is up to 1.6% high, unless it is the largest value.
        let least = tenth.p99_ms.map(|ms| ms / 1.016);
        let p99s = || report.timeline[seconds.clone()].iter().map(|it| it.p99_ms);
        assert!(p99s().any(|it| it <= tenth.p99_ms) && p99s().any(|it| it >= least), "{tenth:?}");
        assert!(tenth.used_bound.is_some());
    }
}

#[test]
fn machines_that_limp_make_payments_slower() {
    let p50 = |faults| {
        let calm = ["traffic = { seconds = 5, packets_per_s = 400 }", "network.wan_ms = [0, 0]", faults];
        report(&plan(&calm)).latency_ms.p50.unwrap()
    };
    let limping = p50("event = [{ kind = 'machine-limp', at_s = 0, count = 16, share = 0.8, ms = 200 }]");
    assert!(limping > p50("event = []") + 40.0, "{limping}");
}

#[test]
fn a_client_that_repeats_what_was_refused_as_busy_gets_more_through() {
    let [once, repeated] = [0, 30].map(|retry_s| {
        let traffic = format!("traffic = {{ seconds = 8, packets_per_s = 1000, retry_s = {retry_s} }}");
        let surge = "event = [{ kind = 'surge', at_s = 0, for_s = 3, times = 20 }]";
        report(&plan(&[&traffic, surge, "limits.hold_s = 2", "network.standbys = 'none'"]))
    });
    let busy = |report: &Report| report.rejected.get("T03").copied().unwrap_or(0);
    assert_eq!(once.offered, repeated.offered, "a payment counts once, however often it is sent");
    assert!(busy(&repeated) < busy(&once) / 2, "{:?}, {:?}", once.rejected, repeated.rejected);
    assert!(repeated.fulfilled > once.fulfilled);
}
