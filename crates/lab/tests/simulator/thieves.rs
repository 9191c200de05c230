//! Peers that pay themselves to raise their targets, and then capture everything.

use tallow_lab::audit::{Moment, audit};
use tallow_lab::plan::Plan;
use tallow_lab::sim::{Options, Outcome, run};

#[test]
fn thieves_take_no_more_than_the_capital_and_stop_no_other_lane() {
    let plan = Plan::new(include_str!("../../../../tests/broken-rules/thieves.toml").parse().unwrap(), 1);
    let Outcome { report, mut evidence, .. } = run(&plan, Options::default()).unwrap();
    assert_eq!(report.audit.violations, [""; 0]);
    assert!(report.fulfilled_share >= Some(0.999), "{report}");
    let worst = report.audit.worst_loss_over_capital.unwrap();
    assert!(0.3 < worst && worst <= 1.0, "{worst}");

    // The thieves' own bundles went through: far more came back to them than honest traffic would bring.
    let thief = |end: usize| plan.schedule.is_hostile(end);
    let pumped = evidence.tallies.iter().filter(|&(&(lane, side), tally)| {
        let lane = &plan.lanes[lane];
        let honest = plan.methods[lane.method].worth(lane.flows[side].at_most().usd * 26.0);
        !thief(lane.ends[side])
            && thief(lane.ends[1 - side])
            && tally.heard > honest + lane.hold[side] + lane.hold[side]
    });
    assert!(pumped.count() >= 6);

    // Each lane by itself may be funded to its limit, but not all of them at once.
    for (&(lane, side), hold) in
        evidence.holds.iter_mut().filter(|((lane, side), _)| !thief(plan.lanes[*lane].ends[*side]))
    {
        let owed = evidence.claims.get(&(lane, side)).map(|claim| claim.owed).unwrap_or_default();
        hold.funded = hold.released + owed + plan.lanes[lane].hold[side];
    }
    let violations = audit(&plan, &evidence, Moment::Settled).violations;
    assert!(violations[0].starts_with("capital:"), "{violations:?}");
}

#[test]
fn a_neighbour_costs_no_more_than_its_bound_over_all_lanes_however_often_its_victims_crash() {
    for seed in [1, 4, 6] {
        let scenario = include_str!("../../../../tests/broken-rules/neighbour.toml").parse().unwrap();
        let report = run(&Plan::new(scenario, seed), Options::default()).unwrap().report;
        assert_eq!(report.audit.violations, [""; 0], "seed {seed}");
        assert!(report.audit.drift_usd > Some(0.0) && report.fulfilled_share >= Some(0.99), "{report}");
    }
}

#[test]
fn replayed_swaps_leave_a_clean_audit() {
    let scenario = r#"
        seed = 15
        network = { nodes = 20, hubs = 2, methods = 4, countries = 4, peers = [4, 12], maker_share = 0.2 }
        traffic = { seconds = 5, packets_per_s = 1500 }
        [[event]]
        at_s = 1
        kind = "hostile"
        count = 4
        acts = ["fulfil-late", "fulfil-twice", "skim", "replay", "reconnect-storm", "garbage", "stall"]
    "#;
    let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
    assert_eq!(report.audit.violations, [""; 0]);
}

#[test]
fn lies_about_flights_cost_no_more_than_the_bound_through_crashes_and_cuts() {
    for act in ["false-open", "never-forget", "recant", "pose-as-previous", "reuse-id", "false-marks"] {
        let scenario = format!(
            r#"
            network = {{ nodes = 12, hubs = 1, methods = 2, countries = 2, peers = [5, 11], wan_ms = [10, 60] }}
            traffic = {{ seconds = 12, packets_per_s = 300 }}
            event = [
              {{ at_s = 0, kind = "hostile", count = 2, acts = ["capture-all", "squeeze", "{act}"] }},
              {{ at_s = 2, kind = "kill", pick = "widest", count = 3, disk = "unsynced-lost", for_s = 0.2 }},
              {{ at_s = 4, kind = "cut", pick = "busiest", count = 2, for_s = 3 }},
              {{ at_s = 9, kind = "kill", pick = "random", count = 6, for_s = 1 }},
            ]"#
        );
        let report = run(&Plan::new(scenario.parse().unwrap(), 1), Options::default()).unwrap().report;
        assert_eq!(report.audit.violations, [""; 0], "{act}");
        assert!(report.hostile.iter().all(|node| node.tried.len() == 3), "{act}: {:?}", report.hostile);
    }
}
