use super::*;
use crate::prices::{Board, Ladder, Shape, Sides};

fn find(map: &Map, routes: &mut Routes, millis: u64, want: Want<'_>, units: u32) -> (Path, Vec<usize>) {
    let demand = Demand { amount: Amount::whole(units), divisible: true, is_wide: false };
    let path = routes.find_for(after(millis), &want, demand, &mut |_| true).unwrap();
    let nodes = map.nodes_of(&path);
    (path, nodes)
}

/// Makers 1 to `count` each join node 0's dollars to the last node's shillings.
fn makers(count: usize) -> Map {
    let mut map = Map::new(count + 2);
    for maker in 1..=count {
        map.chain(&[0, maker], USD);
        map.chain(&[maker, count + 1], KES);
        map.maker(maker, &[USD, KES], 0);
    }
    map
}

/// The maker that `sender` picks, when each asks this much for a shilling.
fn pick(map: &Map, routes: &mut Routes, millis: u64, prices: &[&str]) -> (Path, usize) {
    let depth = Sides { bid: Amount::MAX, ask: Amount::MAX };
    let board = |price: &&str| Board {
        unit: method(USD).asset(),
        shape: Shape { spread: Ppm(0), step: Ppm(0), rung: Amount::MAX },
        ladders: [(KES, *price), (USD, "1")]
            .map(|(it, mid)| Ladder {
                method: method(it),
                mid: mid.parse().ok(),
                room: depth,
                limited_by: Default::default(),
                leaning: None,
                spreads: None,
            })
            .into(),
        others: Vec::new(),
    };
    let boards = Vec::from_iter(prices.iter().map(board));
    routes.rank_makers(after(millis), 1, map.ids[1..].iter().copied().zip(&boards));
    let (path, nodes) = find(map, routes, millis, map.want(USD, prices.len() + 1, KES), 1);
    (path, nodes[0])
}

#[test]
fn own_bundles_in_flight_send_the_next_one_another_way() {
    let mut map = Map::of_chains(&[&[0, 1, 3], &[0, 2, 3]]);
    map.profiles[2].fee = Ppm(500);
    let (mut routes, want, amounts) = (map.informed(0), map.want(USD, 3, USD), [Amount::whole(300); 2]);
    let (first, nodes) = find(&map, &mut routes, 0, want, 300);
    assert_eq!(nodes, [1, 3]);
    routes.occupy(&first, &amounts);
    // A new graph keeps the count.
    routes.table.admit(Map::new(9).announcement(8, 1));
    assert_eq!(find(&map, &mut routes, 0, want, 300).1, [2, 3]);
    routes.vacate(&first, &amounts);
    assert_eq!(find(&map, &mut routes, 0, want, 300).1, [1, 3]);
}

#[test]
fn a_bottleneck_that_every_path_shares_is_no_reason_to_pay_for_wider_lanes() {
    let mut map = Map::of_chains(&[&[0, 1, 3, 4], &[0, 2, 3]]);
    map.profiles[2].fee = Ppm(3_000);
    let wide = map.ids[2];
    for (node, profile) in map.profiles.iter_mut().enumerate() {
        for offer in profile.lanes.iter_mut().filter(|offer| node == 2 || offer.peer == wide) {
            *offer = Offer::unlimited(offer.peer, offer.method);
        }
    }
    assert_eq!(find(&map, &mut map.informed(0), 0, map.want(USD, 3, USD), 9_000).1, [2, 3]);
    assert_eq!(find(&map, &mut map.informed(0), 0, map.want(USD, 4, USD), 9_000).1, [1, 3, 4]);
}

#[test]
fn senders_spread_over_makers_that_are_nearly_equal_and_not_over_others() {
    let picks = |prices: [&str; 6]| {
        let picks = (100..130).map(|sender| {
            let mut map = makers(6);
            let (old, new) = (map.ids[0], key(sender).public().node_id());
            map.profiles
                .iter_mut()
                .flat_map(|it| &mut it.lanes)
                .filter(|it| it.peer == old)
                .for_each(|it| it.peer = new);
            let mut routes = Routes::new(&key(sender));
            routes.announce(after(0), 1, map.profiles[0].clone());
            (1..8).for_each(|node| _ = routes.table.admit(map.announcement(node, 1)));
            (1..7).for_each(|maker| routes.link_up(after(0), map.ids[maker]));
            pick(&map, &mut routes, 0, &prices).1
        });
        Vec::from_iter(BTreeSet::from_iter(picks))
    };
    assert_eq!(picks(["1", "1.0003", "1.0006", "1.004", "1.005", "1.006"]), [1, 2, 3]);
    assert_eq!(picks(["1.013", "1.013", "1", "1.013", "1.013", "1.013"]), [3]);
}

#[test]
fn a_good_price_that_its_maker_does_not_honour_stops_drawing_payments() {
    let (map, prices) = (makers(3), ["0.96", "1", "1.01"]);
    let mut routes = map.informed(0);
    let (path, maker) = pick(&map, &mut routes, 0, &prices);
    assert_eq!(maker, 1);
    routes.report(after(10), &path, Outcome::Refused { by: 1, kind: Refusal::Price });
    assert_eq!(pick(&map, &mut routes, 30, &prices).1, 2);
}
