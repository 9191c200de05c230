//! Machines that are lost or frozen, with standbys and without.

use tallow_lab::plan::{Plan, Process};
use tallow_lab::report::Report;
use tallow_lab::sim::{Options, run};

fn plan(edit: impl FnOnce(String) -> String) -> Plan {
    let scenario = include_str!("../../../../scenarios/machine-losses.toml");
    Plan::new(edit(scenario.replace("packets_per_s = 2000", "packets_per_s = 300")).parse().unwrap(), 1)
}

fn report(plan: &Plan) -> Report {
    let report = run(plan, Options::default()).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
    report
}

#[test]
fn p7_payments_go_on_through_two_lost_machines_and_a_frozen_one() {
    assert_eq!(report(&plan(|text| text)).missed, [""; 0]);
}

#[test]
fn without_standbys_a_lost_machines_payments_are_excluded_and_nothing_fails_over() {
    let report = report(&plan(|text| text.replace("standbys = \"all\"", "standbys = \"none\"")));
    assert!(report.excluded > 0 && report.failover_ms.max.is_none());
}

#[test]
fn a_primary_its_standby_its_mirrors_and_its_first_spare_are_on_five_machines() {
    for machines in ["machines = 5", "machines = 8", ""] {
        let plan = plan(|text| text.replace("machines = 8", machines));
        let placement = &plan.placement;
        for process in plan.processes().filter(|process| plan.has_standby(*process)) {
            let mirrors = placement.mirrors_of(process).iter().chain(&placement.spares_of(process)[..1]);
            let mirrors = mirrors.map(|mirror| placement.group_of(Process::Mirror(*mirror)));
            let instances = plan.instances_of(process).take(2).map(|instance| placement.group_of(instance));
            assert_eq!(std::collections::BTreeSet::from_iter(mirrors.chain(instances)).len(), 5, "{process}");
        }
    }
}

fn grey_run(seconds: u32, events: &str) -> Report {
    let scenario = format!(
        "event = [{events}]
        traffic = {{ seconds = {seconds}, packets_per_s = 1000 }}
        limits = {{ hold_s = 16 }}
        network = {{ nodes = 9, hubs = 1, methods = 3, countries = 3, peers = [1, 8], maker_share = 0.1, machines = 6, standbys = 'all' }}"
    );
    report(&Plan::new(scenario.parse().unwrap(), 1))
}

#[test]
fn a_starved_primary_moves_within_3_s_and_stays_there() {
    for ms in [100, 300] {
        let limp =
            format!("{{ kind = 'machine-limp', pick = 'busiest', at_s = 2, share = 0.33, ms = {ms} }}");
        let moves = grey_run(20, &limp).takeovers_s;
        assert!(
            moves.values().any(|at| at[0] < 5.0) && moves.values().all(|at| at.len() == 1),
            "{ms}: {moves:?}"
        );
    }
}

#[test]
fn nothing_moves_while_every_machine_is_slow() {
    let report = grey_run(15, "{ kind = 'machine-limp', count = 6, at_s = 2, for_s = 10, share = 0.33 }");
    assert_eq!((report.takeovers_s, report.bad.count), ([].into(), 0));
}

#[test]
fn slow_disks_everywhere_add_only_their_own_time() {
    let report = grey_run(12, "{ kind = 'mirror-disk-slow', count = 99, at_s = 2, for_s = 8, ms = 100 }");
    // Two hops take six commits, and each may find a sync in flight.
    assert!(report.timeline[4..].iter().all(|it| it.p99_ms < Some(1_500.0)), "{:?}", report.timeline);
    assert_eq!((report.takeovers_s, report.bad.count), ([].into(), 0));
}
