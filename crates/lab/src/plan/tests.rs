use std::collections::BTreeSet;
use std::time::Duration;

use super::*;
use crate::scenario::Disk;

pub(crate) fn plan(network: &str, rest: &str, machines: usize) -> Plan {
    let text = format!("[network]\n{network}\n[traffic]\nseconds = 20\npackets_per_s = 20000\n{rest}");
    Plan::new(text.parse().unwrap(), machines)
}

pub(crate) const MEDIUM: &str = "nodes = 300\nhubs = 8\nmethods = 30\ncountries = 12";

fn check_settings(plan: &Plan) {
    (0..plan.hubs.len()).for_each(|hub| plan.hub_settings(hub).check().unwrap());
    for node in 0..plan.nodes.len() {
        plan.node_settings(node, &|process| format!("{process}:1"), "token").check().unwrap();
    }
}

/// The share of the offered packets that left their senders.
fn routed_share(plan: &Plan) -> f64 {
    let from = |node: usize| plan.nodes[node].lanes.iter().map(move |&lane| (&plan.lanes[lane], node));
    let routed = |node: usize| {
        let out: f64 = from(node).map(|(lane, node)| lane.flows[lane.side(node)].first.packets).sum();
        out.min(flows::offered(plan, node).packets)
    };
    (0..plan.nodes.len()).map(routed).sum::<f64>() / plan.scenario.traffic.packets_per_s
}

#[test]
fn degrees_reach_both_bounds_and_makers_are_widest() {
    let plan = plan(MEDIUM, "", 1);
    let degrees = |makers: bool| {
        plan.nodes.iter().filter(move |node| node.is_maker() == makers).map(|node| node.peers.len())
    };
    assert_eq!((degrees(false).min(), degrees(true).max()), (Some(10), Some(200)));
    assert!(degrees(false).max() <= degrees(true).min());
    assert_eq!(degrees(true).count(), 15);

    let links: BTreeSet<_> = plan.lanes.iter().map(|lane| lane.ends).collect();
    let inside = links.iter().filter(|[a, b]| plan.nodes[*a].country == plan.nodes[*b].country).count();
    assert!(2 * inside > links.len(), "{inside} of {} links are inside a country", links.len());
    check_settings(&plan);
}

#[test]
fn every_payment_has_a_short_route_and_a_second_choice() {
    let plan = plan(MEDIUM, "", 1);
    let hops = |pick: fn(&Flows) -> Flow| {
        plan.lanes.iter().flat_map(|lane| &lane.flows).map(|flows| pick(flows).packets).sum::<f64>()
            / 20_000.0
    };
    assert!(routed_share(&plan) > 0.9999);
    let (first, second) = (hops(|flows| flows.first), hops(|flows| flows.second));
    assert!(first < 3.5 && first <= second && second < 4.5, "{first} hops, then {second}");
}

#[test]
fn holds_keep_their_floor_and_stay_inside_the_budget() {
    let plan = plan(MEDIUM, "[[event]]\nat_s = 3\nkind = 'surge'\ntimes = 2\nfor_s = 1", 1);
    let holds =
        || plan.lanes.iter().flat_map(|lane| lane.hold.map(|hold| plan.methods[lane.method].in_usd(hold)));
    assert!(holds().all(|usd| usd >= 1000.0));
    let mut traffic = crate::traffic::Traffic::new(&plan, 0..300);
    let drawn = std::iter::from_fn(|| traffic.pop(&plan, WARM_UP + Duration::from_secs(3)));
    let offered_usd =
        drawn.map(|payment| plan.home(payment.sender).in_usd(payment.amount())).sum::<f64>() / 5.0;
    let used = holds().map(|usd| usd - 1000.0).sum::<f64>() / plan.hold_budget_usd();
    assert!((0.95..=1.0).contains(&used), "{used} of the budget");
    assert!((plan.hold_budget_usd() / (20.0 * offered_usd * 2.0 * 4.0) - 1.0).abs() < 0.05);
}

#[test]
fn odd_networks_are_planned_with_routes_and_valid_settings() {
    for network in [
        "nodes = 2\nhubs = 1\nmethods = 1\ncountries = 1",
        "nodes = 3\nhubs = 5\nmethods = 2\ncountries = 9\nmirrors = 0",
        "nodes = 12\nhubs = 2\nmethods = 70\ncountries = 3\nmaker_share = 1\nfollower_share = 1",
        "nodes = 30\nhubs = 2\nmethods = 3\ncountries = 5\npeers = [2, 5]\ntreasury_s = 0",
        "nodes = 30\nhubs = 1\nmethods = 1\ncountries = 5\npeers = [4, 4]\nmaker_share = 0",
        "nodes = 200\nhubs = 4\nmethods = 9\ncountries = 5\npeers = [2, 8]",
    ] {
        for (topology, sizing) in [("cored", "planned"), ("grown", "operator")] {
            let network = format!("{network}\ntopology = '{topology}'");
            let plan = plan(&network, &format!("packet_usd = [0, 0]\n[limits]\nsizing = '{sizing}'"), 1);
            check_settings(&plan);
            assert!(routed_share(&plan) > 0.9999, "{network}: {}", routed_share(&plan));
        }
    }
}

#[test]
fn a_maker_follows_only_makers_that_give_prices() {
    let (mut followers, mut idle_makers) = (0, 0);
    for seed in 0..300 {
        let network = "nodes = 8\nhubs = 1\nmethods = 2\ncountries = 1\npeers = [2, 3]\nmaker_share = 0.5";
        let text = format!("seed = {seed}\n[network]\n{network}\n[traffic]\nseconds = 1\npackets_per_s = 1");
        let plan = Plan::outline(text.parse().unwrap());
        idle_makers += plan.makers().filter(|maker| plan.traded(*maker).is_empty()).count();
        for node in &plan.nodes {
            let Pricing::Follower(leaders) = &node.pricing else { continue };
            followers += 1;
            assert!(leaders.iter().all(|leader| !plan.traded(*leader).is_empty()), "seed {seed}");
        }
    }
    assert!(followers > 0 && idle_makers > 0, "{followers} followers, {idle_makers} idle makers");
}

#[test]
fn a_grown_network_reaches_both_bounds_and_is_blind_to_countries() {
    let plan = plan(&format!("{MEDIUM}\ntopology = 'grown'"), "", 1);
    let degrees = Vec::from_iter(plan.nodes.iter().map(|node| node.peers.len()));
    assert!(degrees.is_sorted_by(|a, b| a >= b));
    assert_eq!([degrees[0], degrees[299]], [200, 10]);
    assert!(degrees[14] > 2 * degrees[150], "the tail is not heavy: {degrees:?}");

    let links: BTreeSet<_> = plan.lanes.iter().map(|lane| lane.ends).collect();
    let inside = links.iter().filter(|[a, b]| plan.nodes[*a].country == plan.nodes[*b].country).count();
    assert!(8 * inside < links.len(), "{inside} of {} links are inside a country", links.len());
    assert!(routed_share(&plan) > 0.9999);
}

#[test]
fn without_foresight_limits_follow_only_from_a_rough_volume() {
    let surge = "[[event]]\nat_s = 3\nkind = 'surge'\ntimes = 2\nfor_s = 1";
    let plan = plan(MEDIUM, &format!("[limits]\nsizing = 'operator'\nhold_s = 4\n{surge}"), 1);
    let near = |usd: f64, wanted: f64| (usd - wanted).abs() <= 1.0;
    let mut errors = Vec::new();
    for (node, method) in
        (0..300).flat_map(|node| plan.methods_of(node).into_iter().map(move |at| (node, at)))
    {
        let (volume, planned) = (plan.nodes[node].volumes[&method], &plan.methods[method]);
        errors.extend(Some(volume / plan.true_volume_usd(node, method)).filter(|_| volume > 0.0));
        let capital = 4.0 * volume + 1000.0 * plan.lanes_in(node, method).count() as f64;
        assert!(near(planned.in_usd(plan.capital(node, method)) / 4.0, capital / 4.0));
        assert!(near(planned.in_usd(plan.opening_balance(node, method)) / 16.0, capital / 4.0));
        for lane in plan.lanes_in(node, method) {
            let limits = plan.limits(lane, node);
            assert!(near(planned.in_usd(limits.hold), (capital / 3.0).max(1000.0)));
            let usual = tallow_engine::Limits::for_hold(limits.hold);
            assert_eq!(tallow_engine::Limits { cap: usual.cap, ..limits }, usual);
        }
    }
    errors.sort_by(f64::total_cmp);
    let [least, median, most] = [0, errors.len() / 2, errors.len() - 1].map(|place| errors[place]);
    assert!((0.5..0.52).contains(&least) && (0.9..1.1).contains(&median) && (1.95..2.0).contains(&most));

    let busiest = ranked(plan.demand.sends.iter().copied())[0];
    let home = plan.nodes[busiest].home;
    assert!(plan.true_volume_usd(busiest, home) > 1.99 * flows::offered(&plan, busiest).usd);
    assert!((plan.mean_offered_usd() / plan.hold_budget_usd() * 32.0 - 1.05).abs() < 1e-6);
}

#[test]
fn mirrors_are_on_two_other_machines() {
    let plan = plan(MEDIUM, "", 5);
    for process in plan.processes().filter(|process| !matches!(process, Process::Mirror(_))) {
        let mirrors = plan.placement.mirrors_of(process).iter().map(|&mirror| Process::Mirror(mirror));
        let machines: BTreeSet<_> =
            mirrors.chain([process]).map(|process| plan.placement.machine_of(process)).collect();
        assert_eq!(machines.len(), 3, "{process}");
    }
}

#[test]
fn in_regions_mirrors_stay_near_and_real_distance_replaces_the_added_delay() {
    let mut plan = plan(MEDIUM, "", 6).in_regions(2);
    plan.scenario.network.wan_ms = [100.0, 100.0];
    let (placement, first) = (&plan.placement, Process::Node(0));
    for (index, node) in (0..plan.nodes.len()).map(Process::Node).enumerate() {
        let copies =
            || placement.mirrors_of(node).iter().map(|&mirror| Process::Mirror(mirror)).chain([node]);
        assert_eq!(BTreeSet::from_iter(copies().map(|copy| placement.machine_of(copy))).len(), 3);
        assert!(copies().all(|copy| placement.site_of(copy) == placement.site_of(node)));
        let is_added = placement.site_of(node) == placement.site_of(first)
            && plan.nodes[index].country != plan.nodes[0].country;
        assert_eq!(plan.round_trip(first, node).as_millis(), if is_added { 100 } else { 0 });
    }
}

#[test]
fn killing_the_dead_only_moves_the_undo() {
    let kill = |at_s, disk| {
        format!("[[event]]\nat_s = {at_s}\nfor_s = 2\nkind = 'kill'\npick = 'widest'\ndisk = '{disk}'\n")
    };
    let plan = plan(MEDIUM, &(kill(1, "old") + &kill(2, "empty")), 1);
    let dead = |ms| plan.schedule.condition(Process::Node(0), WARM_UP + Duration::from_millis(ms)).dead;
    assert_eq!((dead(999), dead(2500), dead(4000)), (None, Some(Disk::Old), None));
    assert!(dead(3500).is_some());
}

#[test]
fn on_the_globe_no_detour_is_quicker_and_distances_are_those_of_real_cities() {
    let globe =
        plan("nodes = 90\nhubs = 2\nmethods = 2\ncountries = 45\nwan_ms = [1, 1]\nglobe = true", "", 1);
    let ms = |a, b| globe.round_trip(Process::Node(a), Process::Node(b)).as_secs_f64() * 1e3;
    for (a, b) in (0..45).flat_map(|a| (0..a).map(move |b| (a, b))) {
        assert!(
            ms(a, b) == ms(b, a) && ms(a, b) > 10.0 && (0..45).all(|via| ms(a, via) + ms(via, b) > ms(a, b))
        );
    }
    // New York to itself, to London and to Sydney.
    assert_eq!([45, 7, 21].map(|node| ms(0, node).round()), [10.0, 94.0, 250.0]);
}

#[test]
fn each_of_three_regions_has_one_voter_and_the_standby_is_away_from_its_primary() {
    let network = format!("{MEDIUM}\nstandbys = 'all'\nregions = 3\nregion_ms = 30");
    for hosts in [1, 3, 8, 32] {
        let plan = plan(&network, "[[event]]\nat_s = 1\nkind = 'region-loss'\npick = 'busiest-hub'", hosts);
        let placement = &plan.placement;
        let lost = placement.region_of(Process::Hub(busiest_hubs(&plan)[0]));
        assert!(plan.schedule.losses().keys().copied().eq(placement.machines_in(lost)));
        for process in plan.processes().filter(|process| plan.has_standby(*process)) {
            let voters = || placement.mirrors_of(process).iter().map(|&mirror| Process::Mirror(mirror));
            assert_eq!(sorted(voters().map(|it| placement.region_of(it))), [0, 1, 2], "{process}");
            let [primary, standby] = [1, 2].map(|number| Instance { process, number });
            assert_ne!(placement.region_of(primary), placement.region_of(standby));
            let round_trip =
                |instance, other| plan.delay(instance, other) + plan.delay(other.into(), process);
            for instance in [primary, standby] {
                assert_eq!(voters().map(|it| round_trip(instance, it).as_millis()).sum::<u128>(), 60);
            }
            let is_up = |it: &Instance| plan.schedule.condition_of(*it, plan.end()).is_sound();
            let left = sorted(plan.instances_of(process).filter(is_up).map(|it| placement.region_of(it)));
            assert!(left.len() == 2 && !left.contains(&lost), "{process} is left in {left:?}");
        }
    }
}

#[test]
fn each_takeover_strikes_only_the_instance_that_serves_by_then() {
    let event = "[[event]]\nat_s = 1\nevery_s = 10\nkind = 'takeover'\npick = 'busiest-sender'";
    let plan = plan(&format!("{MEDIUM}\nstandbys = 'all'"), event, 1);
    let process = Process::Node(ranked(plan.demand.sends.iter().copied())[0]);
    let frozen = |s| {
        let at = WARM_UP + Duration::from_secs(s);
        Vec::from_iter(plan.instances().filter(|it| plan.schedule.condition_of(*it, at).paused))
    };
    let [first, second] = [1, 2].map(|number| Instance { process, number });
    assert_eq!([0, 2, 12].map(frozen), [vec![], vec![first], vec![first, second]]);
}
