use std::collections::BTreeSet;

use petgraph::algo::dijkstra;
use petgraph::graphmap::DiGraphMap;

use super::*;

fn first_choice(map: &Map, from: usize, to: usize, to_method: usize) -> Result<Vec<usize>, NoRoute> {
    map.route(&mut map.informed(0), after(0), map.want(from, to, to_method))
}

#[test]
fn a_lane_counts_only_if_both_ends_announce_it_in_the_same_method() {
    let mut map = Map::of_chains(&[&[0, 1, 2, 3]]);
    map.offer(1, 3, USD);
    map.offer(3, 1, KES);
    assert_eq!(first_choice(&map, USD, 3, USD), Ok(vec![1, 2, 3]));
}

#[test]
fn a_step_carries_the_fee_and_the_lower_of_the_two_hints() {
    let mut map = Map::of_chains(&[&[0, 1]]);
    map.profiles[1].fee = Ppm(30);
    map.profiles[0].lanes[0].largest_packet = Amount(12_399_000_000);
    let path = map.informed(0).find(after(0), &map.want(USD, 1, USD), &mut |_| true).unwrap();
    let (largest_packet, largest_bundle) = (Amount(12_300_000_000), Amount::whole(400));
    let step = Step { node: map.ids[1], method: method(USD), fee: Ppm(30), largest_packet, largest_bundle };
    assert_eq!(*path.steps, [step]);
}

#[test]
fn the_source_and_the_destination_may_convert() {
    let mut map = Map::of_chains(&[&[0, 1]]);
    assert_eq!(first_choice(&map, KES, 1, 2), Err(NoRoute::Unknown));
    map.maker(0, &[KES, USD], 100);
    map.maker(1, &[USD, 2], 100);
    assert_eq!(first_choice(&map, KES, 1, 2), Ok(vec![1]));
    assert_eq!(first_choice(&map, KES, 0, USD), Ok(vec![]), "a maker swaps its own pair alone");
}

#[test]
fn a_swap_comes_back_through_other_nodes_than_it_left_by() {
    let mut map = Map::of_chains(&[&[0, 1, 2], &[3, 4]]);
    map.maker(2, &[USD, KES], 100);
    map.chain(&[2, 1, 0], KES);
    assert_eq!(first_choice(&map, USD, 0, KES), Err(NoRoute::Unknown));
    map.chain(&[2, 3, 4, 0], KES);
    assert_eq!(first_choice(&map, USD, 0, KES), Ok(vec![1, 2, 3, 4, 0]));
    map.maker(1, &[USD, KES], 100);
    assert_eq!(first_choice(&map, USD, 0, KES), Ok(vec![1, 0]));
}

#[test]
fn no_path_passes_through_this_node_or_another_twice() {
    let mut map = Map::of_chains(&[&[0, 1], &[2, 3]]);
    map.maker(1, &[USD, KES], 100);
    map.chain(&[1, 0, 2], KES);
    map.chain(&[0, 0], USD);
    assert_eq!(first_choice(&map, USD, 2, KES), Err(NoRoute::Unknown));
    map.chain(&[1, 3, 2], KES);
    assert_eq!(first_choice(&map, USD, 2, KES), Ok(vec![1, 3, 2]));
}

#[test]
fn a_path_of_thousands_of_hops_is_never_offered_and_harms_no_other() {
    let map = Map::of_chains(&[&Vec::from_iter(0..2_000)]);
    let mut routes = map.informed(0);
    let mut length = |to| map.route(&mut routes, after(0), map.want(USD, to, USD)).map(|nodes| nodes.len());
    assert_eq!(length(1_999), Err(NoRoute::Unknown));
    assert_eq!(length(MAX_PATH_STEPS + 1), Err(NoRoute::Unknown));
    assert_eq!(length(MAX_PATH_STEPS), Ok(MAX_PATH_STEPS));
}

#[test]
fn a_cheap_way_that_is_too_long_does_not_hide_a_dear_one() {
    let mut map = Map::of_chains(&[&Vec::from_iter(0..=13), &[3, 14, 13]]);
    map.profiles[14].fee = Ppm(50_000);
    assert_eq!(first_choice(&map, USD, 13, USD), Ok(vec![1, 2, 3, 14, 13]));
}

#[test]
fn refused_offers_are_followed_by_disjoint_ones() {
    let map = Map::of_chains(&[&[0, 1, 9], &[0, 2, 3, 9], &[0, 4, 5, 6, 9], &[1, 7, 9], &[0, 8, 1]]);
    let mut offered = Vec::new();
    let found = map.informed(0).find(after(0), &map.want(USD, 9, USD), &mut |path| {
        offered.push(map.nodes_of(path));
        false
    });
    assert_eq!(found, Err(NoRoute::Refused));
    assert_eq!(offered[..3], [vec![1, 9], vec![2, 3, 9], vec![4, 5, 6, 9]]);
}

#[test]
fn the_only_path_is_offered_again_after_it_failed_but_not_while_its_link_is_down() {
    let map = Map::of_chains(&[&[0, 1, 2]]);
    let (mut routes, want) = (map.informed(0), map.want(USD, 2, USD));
    let tried = [routes.find(after(0), &want, &mut |_| true).unwrap()];
    routes.report(after(0), &tried[0], Outcome::TimedOut { by: None });
    assert_eq!(map.route(&mut routes, after(0), Want { avoid: &tried, ..want }), Ok(vec![1, 2]));
    routes.link_down(map.ids[1]);
    assert_eq!(map.route(&mut routes, after(0), want), Err(NoRoute::Refused));
}

#[test]
fn ties_spread_over_senders_and_not_over_one_senders_payments() {
    let mut map = Map::new(64);
    (0..4).for_each(|relay| (4..64).for_each(|node| map.chain(&[node, relay], USD)));
    let planner = Planner::new(map.ids.iter().copied().zip(&map.profiles));
    let relays = |sender: usize| {
        let mut choices = planner.from(map.ids[sender], method(USD)).unwrap();
        let paths = (4..64).filter_map(|to| choices.path(map.ids[to], method(USD), &[]));
        paths.filter_map(|path| Some(path.steps.first()?.node)).collect::<BTreeSet<_>>()
    };
    assert!((4..64).all(|sender| relays(sender).len() == 1));
    assert_eq!((4..64).flat_map(relays).collect::<BTreeSet<_>>().len(), 4);
}

pub(super) fn random_market(seed: u64) -> Map {
    let (mut map, mut rng) = (Map::new(40), ChaCha8Rng::seed_from_u64(seed));
    for node in 0..40 {
        map.profiles[node].fee = Ppm(rng.random_range(0..3_000));
        for _ in 0..3 {
            map.chain(&[node, (node + rng.random_range(1..40)) % 40], rng.random_range(0..4));
        }
        if rng.random_bool(0.25) {
            let methods: Vec<_> = (0..4).filter(|_| rng.random_bool(0.7)).collect();
            map.maker(node, &methods, rng.random_range(0..5_000));
        }
    }
    map
}

/// Every move between two (node, method) pairs with its cost, less the moves into the nodes in `without`.
fn moves(map: &Map, without: &[usize]) -> DiGraphMap<(usize, Method), u32> {
    let mut graph = DiGraphMap::new();
    for (node, profile) in map.profiles.iter().enumerate() {
        for offer in profile.lanes.iter().filter(|offer| !without.contains(&map.number(offer.peer))) {
            let ends = ((node, offer.method), (map.number(offer.peer), offer.method));
            graph.add_edge(ends.0, ends.1, HOP_PRICE + profile.fee.0);
        }
        let Some(Conversions { methods, spread }) = &profile.converts else { continue };
        for (from, to) in methods.iter().flat_map(|from| methods.iter().map(move |to| (*from, *to))) {
            graph.add_edge((node, from), (node, to), spread.0);
        }
    }
    graph
}

/// The cost of a path from node 0, which must be made of real moves.
fn cost(map: &Map, graph: &DiGraphMap<(usize, Method), u32>, want: &Want<'_>, path: &Path) -> u32 {
    let mut stops = vec![(0, want.from)];
    for step in path.steps.iter() {
        stops.extend([(stops[stops.len() - 1].0, step.method), (map.number(step.node), step.method)]);
    }
    stops.push((map.number(want.to), want.to_method));
    stops.dedup();
    stops.windows(2).map(|pair| graph[(pair[0], pair[1])]).sum()
}

/// The oracle's cheapest walk to `end`, if it is a legal path.
fn cheapest_simple(
    graph: &DiGraphMap<(usize, Method), u32>,
    start: Method,
    end: (usize, Method),
) -> Option<u32> {
    let (cost, stops) = petgraph::algo::astar(graph, (0, start), |at| at == end, |(.., cost)| *cost, |_| 0)?;
    let mut nodes: Vec<_> = stops.iter().map(|(node, _)| *node).collect();
    nodes.dedup();
    let is_simple = nodes.len() == nodes.iter().collect::<BTreeSet<_>>().len();
    (is_simple && nodes.len() <= 1 + MAX_PATH_STEPS).then_some(cost)
}

#[test]
fn paths_are_as_cheap_as_petgraph_finds_with_all_links_up_and_with_some_down() {
    let mut compared = 0;
    for seed in 0..60 {
        let map = random_market(seed);
        let (mut routes, from) = (map.informed(0), map.profiles[0].lanes[0].method);
        let down = &map.peers(0)[..seed as usize % 3];
        down.iter().for_each(|peer| routes.link_down(map.ids[*peer]));
        let mut graph = moves(&map, &[0]);
        for (peer, in_method) in down.iter().flat_map(|peer| (0..4).map(|index| (*peer, method(index)))) {
            graph.remove_edge((0, in_method), (peer, in_method));
        }
        let reached = dijkstra(&graph, (0, from), None, |(.., cost)| *cost);
        for (to, to_method) in (1..40).flat_map(|to| (0..4).map(move |index| (to, method(index)))) {
            let want = Want { from, to: map.ids[to], to_method, avoid: &[] };
            let found = routes.find(after(0), &want, &mut |_| true);
            if let Ok(path) = &found {
                assert!(cost(&map, &graph, &want, path) >= reached[&(to, to_method)]);
                assert_eq!(map.nodes_of(path).into_iter().collect::<BTreeSet<_>>().len(), path.steps.len());
            }
            let Some(least) = cheapest_simple(&graph, from, (to, to_method)) else { continue };
            let found = found.unwrap_or_else(|why| panic!("seed {seed}, to {to} {to_method}: {why}"));
            let slack = TIE_SPREAD * MAX_PATH_STEPS as u32;
            assert!(cost(&map, &graph, &want, &found) <= least + slack, "seed {seed}, to {to} {to_method}");
            compared += 1;
        }
    }
    assert!(compared > 3_000, "{compared} compared");
}

#[test]
fn the_planner_foretells_first_and_second_choices() {
    let mut compared = 0;
    for seed in 0..20 {
        let map = random_market(seed);
        let planner = Planner::new(map.ids.iter().copied().zip(&map.profiles));
        let from = map.profiles[0].lanes[0].method;
        let mut choices = planner.from(map.ids[0], from).unwrap();
        for (to, to_method) in (0..10).map(|to| (map.ids[to], method(to % 4))) {
            let (mut routes, mut tried) = (map.informed(0), Vec::new());
            for _ in 0..2 {
                let found =
                    routes.find(after(0), &Want { from, to, to_method, avoid: &tried }, &mut |_| true);
                assert_eq!(found.clone().ok(), choices.path(to, to_method, &tried), "seed {seed}");
                tried.extend(found);
            }
            compared += tried.len();
        }
    }
    assert!(compared > 200, "{compared} compared");
}

#[test]
fn a_node_that_delivers_nothing_stops_searching_but_still_offers_first_choices() {
    let map = Map::random(300, 4, 1);
    let (mut routes, want) = (map.informed(0), map.want(USD, 150, USD));
    let mut offers = |now| {
        let mut count = 0;
        let found = routes.find(now, &want, &mut |_| {
            count += 1;
            false
        });
        (count, found.unwrap_err())
    };
    let whole = offers(after(0));
    assert!(matches!(whole, (4.., NoRoute::Refused)), "{whole:?}");
    let later = Vec::from_iter((0..5_000).map(|_| offers(after(0))));
    for search in later.iter().filter(|search| **search != whole) {
        assert_eq!(search.1, NoRoute::Unexplored, "a search that was cut short must say so");
    }
    assert_eq!(later.last(), Some(&(1, NoRoute::Unexplored)));
    assert_eq!(offers(after(1_000)), whole);
}

#[test]
fn hopeless_payments_leave_the_others_their_second_choices() {
    let map = Map::random(300, 4, 1);
    let (mut routes, want) = (map.informed(0), map.want(USD, 150, USD));
    let first = routes.find(after(0), &want, &mut |_| true).unwrap();
    let tried = vec![first.clone(); 5];
    for _ in 0..5_000 {
        routes.find(after(0), &Want { avoid: &tried, ..want }, &mut |_| false).unwrap_err();
    }
    assert!(routes.find(after(0), &want, &mut |path| *path != first).is_ok());
}

#[test]
fn a_lane_is_as_wide_as_what_its_payer_sends_and_its_payee_takes() {
    let mut map = Map::of_chains(&[&[0, 1]]);
    let wide = &mut map.profiles[0].lanes[0];
    (wide.largest_bundle, wide.largest_bundle_in) = (Amount::whole(9_000), Amount::whole(9_000));
    map.profiles[1].lanes[0].largest_bundle_in = Amount::whole(2_000);
    let width = |from, to| {
        let path = map.informed(from).find(after(0), &map.want(USD, to, USD), &mut |_| true);
        path.unwrap().steps[0].largest_bundle
    };
    assert_eq!((width(0, 1), width(1, 0)), (Amount::whole(2_000), Amount::whole(400)));
}

#[test]
fn each_peer_gets_a_maker_of_its_own_though_one_peer_is_nearer_to_them_all() {
    let mut map = Map::of_chains(&[&[0, 1, 4], &[1, 5], &[1, 6], &[0, 2, 7, 4], &[0, 3, 8, 5], &[2, 1, 3]]);
    [1, 4, 5, 6].into_iter().for_each(|maker| map.maker(maker, &[USD, KES], 900));
    let ways = |trusted: &[usize]| {
        let trusted = trusted.iter().map(|node| map.ids[*node]).collect();
        let ways = map.informed(0).nearest_makers(after(0), 3, &[], &trusted).into_iter();
        BTreeSet::from_iter(ways.map(|way| Vec::from_iter(way.into_iter().map(|id| map.number(id)))))
    };
    assert_eq!(ways(&[]), [vec![1], vec![2, 7, 4], vec![3, 8, 5]].into());
    assert_eq!(ways(&[6]), [vec![1], vec![1, 6], vec![2, 7, 4], vec![3, 8, 5]].into());
}

#[test]
fn a_second_opinion_is_sought_round_the_route_that_needs_it() {
    let mut map = Map::of_chains(&[&[0, 1, 3, 4], &[0, 2, 3], &[1, 5, 6, 4], &[2, 7, 8, 4]]);
    [3, 4].into_iter().for_each(|maker| map.maker(maker, &[USD, KES], 900));
    for (peer, other) in [(1, vec![2, 7, 8, 4]), (2, vec![1, 5, 6, 4])] {
        let ways = map.informed(0).nearest_makers(after(0), 5, &[map.ids[peer], map.ids[3]], &[].into());
        let ways = ways.into_iter().map(|way| Vec::from_iter(way.into_iter().map(|id| map.number(id))));
        assert_eq!(BTreeSet::from_iter(ways), [vec![peer, 3], other].into());
    }
}

#[test]
fn no_number_of_cheap_walks_that_pass_a_node_twice_hides_a_path() {
    let mut map = Map::new(4 + 2 * 40);
    map.chain(&[0, 1, 2], USD);
    map.profiles[1].fee = Ppm(50_000);
    map.chain(&[0, 3], USD);
    map.maker(2, &[USD, KES], 0);
    for (twice, maker) in (4..84).step_by(2).map(|node| (node, node + 1)) {
        map.chain(&[3, twice, maker], USD);
        map.chain(&[maker, twice, 2], KES);
        map.maker(maker, &[USD, KES], 0);
    }
    assert_eq!(first_choice(&map, USD, 2, USD), Ok(vec![1, 2]));
}
