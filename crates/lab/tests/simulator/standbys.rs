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
