//! A node's cost follows its own peers and traffic.

use super::super::guidance::Guidance;
use super::super::message::Message;
use super::*;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_graph_that_was_patched_gives_what_a_new_one_does() {
    let (mut rng, mut paths) = (ChaCha8Rng::seed_from_u64(1), 0);
    let (whole, mut map) = (paths::random_market(3), paths::random_market(3));
    let (mut patched, from) = (map.informed(0), map.profiles[0].lanes[0].method);
    for sequence in 2..800 {
        let (node, now) = (rng.random_range(1..40), after(60_000 * sequence));
        let profile = &mut map.profiles[node];
        match rng.random_range(0..5) {
            0 => profile.fee = Ppm(rng.random_range(0..3_000)),
            1 => profile.lanes.retain(|_| rng.random_bool(0.5)),
            2 => profile.converts = None,
            _ => *profile = whole.profiles[node].clone(),
        }
        patched.table.admit(map.announcement(node, sequence));
        patched.poll(now, &mut |_, _| {});
        let mut fresh = map.start(0, now);
        fresh.adopt(now, &patched);
        map.peers(0).into_iter().for_each(|peer| fresh.link_up(now, map.ids[peer]));
        for want in (1..40).map(|to| map.want(from_index(from), to, to % 4)) {
            let [found, expected] = [&mut patched, &mut fresh].map(|it| it.find(now, &want, &mut |_| true));
            assert_eq!(found, expected, "after change {sequence}");
            paths += usize::from(found.is_ok());
        }
    }
    assert!(paths > 1_000, "{paths}");
}

fn from_index(wanted: Method) -> usize {
    (0..4).find(|index| method(*index) == wanted).unwrap()
}

#[test]
fn a_busy_sender_goes_round_full_lanes_with_hardly_a_search() {
    let map = Map::random(300, 4, 1);
    let (mut routes, delivered) = (map.informed(0), Outcome::Delivered { shortfall: Ppm(0), took: DELAY });
    let mut edges_for = |payments: std::ops::Range<u64>| {
        let before = routes.edges_searched();
        for number in payments {
            let (now, want) = (after(number / 10), map.want(USD, 100 + number as usize % 20, USD));
            let first = [routes.find(now, &want, &mut |_| true).unwrap()];
            let second = routes.find(now, &Want { avoid: &first, ..want }, &mut |_| true).unwrap();
            assert_ne!(second, first[0]);
            routes.report(now, &second, delivered);
        }
        routes.edges_searched() - before
    };
    let (new, _, known) = (edges_for(0..20) / 20, edges_for(20..10_000), edges_for(10_000..20_000) / 10_000);
    assert!(known <= 110 && known < new / 2, "{known} edges a payment, and {new} at first");
}

fn strangers(count: usize) -> Vec<Announcement> {
    (1_000..1_000 + count).map(|node| Announcement::sign(&key(node), 1, &Profile::default())).collect()
}

#[test]
fn a_table_of_several_listings_comes_in_one_turn_however_many_peers_wait_for_theirs() {
    let mut star = Map::new(61);
    (1..=60).for_each(|leaf| star.chain(&[0, leaf], USD));
    let (mut mesh, all) = (Mesh::new(star), strangers(9_000));
    for leaf in &mut mesh.nodes[1..] {
        all.iter().for_each(|stranger| _ = leaf.table.admit(stranger.clone()));
    }
    mesh.run(DELAY * 60);
    assert!(mesh.nodes[0].known_nodes() > 9_000, "{}", mesh.nodes[0].known_nodes());
}

#[test]
fn steady_changes_in_a_large_network_cost_few_messages_and_hold_up_no_new_node() {
    let (mut mesh, all) = (Mesh::new(Map::random(30, 5, 1)), strangers(10_001));
    for node in &mut mesh.nodes {
        all[1..].iter().for_each(|stranger| _ = node.table.admit(stranger.clone()));
    }
    for second in 0..300 {
        mesh.messages *= usize::from(second != 100);
        let (node, fee) = (second % 30, Ppm(second as u32));
        mesh.nodes[node].table.admit(Announcement::sign(
            &key(1_001 + second),
            2,
            &Profile { fee, ..Profile::default() },
        ));
        mesh.nodes[node].gossip.wake(mesh.now.time);
        mesh.run(SECOND);
        let earlier = key(1_001 + second.saturating_sub(120)).public().node_id();
        assert!(
            second < 120 || mesh.nodes.iter().all(|it| it.node(earlier).unwrap().sequence == 2),
            "{second}"
        );
    }
    assert!(mesh.messages < 30 * 200, "{} messages", mesh.messages);

    mesh.nodes[0].table.admit(all[0].clone());
    mesh.nodes[0].gossip.wake(mesh.now.time);
    mesh.run(SECOND * 3);
    assert!(mesh.nodes.iter().all(|node| node.known_nodes() == 10_031));
    mesh.run(SECOND * 300);
    assert!(mesh.agrees() && mesh.nodes.iter().all(|node| node.deadline().is_none()));
}

const GUIDES: usize = 40;
const VAST: usize = 600;

/// A ring of guides with chords, small nodes with three guides and two small peers, and behind the last of those a chain of two.
fn vast() -> Mesh {
    let (mut map, mut rng) = (Map::new(VAST), ChaCha8Rng::seed_from_u64(1));
    (0..GUIDES).for_each(|guide| {
        [1, 3, 7, 12, 18].iter().for_each(|step| map.chain(&[guide, (guide + step) % GUIDES], USD))
    });
    for node in GUIDES..VAST - 2 {
        rand::seq::index::sample(&mut rng, GUIDES, 3).iter().for_each(|guide| map.chain(&[node, guide], USD));
    }
    map.chain(&Vec::from_iter(GUIDES..VAST), USD);
    let mut mesh = Mesh::new(map);
    (0..VAST).for_each(|node| mesh.start_small(node));
    mesh.run(SECOND * 60);
    mesh
}

impl Mesh {
    fn start_small(&mut self, node: usize) {
        self.nodes[node] = Routes::with_capacity(&key(node), 100 << 10);
        self.nodes[node].announce(self.now, 1, self.map.profiles[node].clone());
        self.connect(node);
    }

    /// How long it takes to have a path.
    fn ask(&mut self, from: usize, to: usize) -> Duration {
        let (began, want) = (self.now.time, self.map.want(USD, to, USD));
        while self.nodes[from].find(self.now, &want, &mut |_| true).is_err() {
            assert!(self.now.time < began + SECOND * 10, "from {from} to {to}");
            self.run(DELAY * 10);
        }
        self.now.time.since(began)
    }
}

#[test]
fn in_a_network_beyond_their_tables_all_nodes_reach_each_other_by_asking() {
    let mut mesh = vast();
    assert!(mesh.nodes[..GUIDES].iter().all(|guide| guide.known_nodes() == VAST));
    for from in [50, VAST - 1] {
        mesh.start_small(from);
        for other in (0..VAST).step_by(7).filter(|other| *other != from) {
            assert!(mesh.ask(from, other).max(mesh.ask(other, from)) < SECOND * 2, "{from} and {other}");
            assert!(mesh.nodes[from].known_nodes() < VAST / 2);
        }
    }
}

#[test]
fn a_lookup_gets_past_guides_that_are_silent() {
    let mut mesh = vast();
    mesh.start_small(50);
    mesh.run(SECOND);
    mesh.silent = mesh.map.peers(50)[..3].to_vec();
    assert!((100..140).all(|to| mesh.ask(50, to) < SECOND));
}

#[test]
fn a_change_reaches_the_guides_and_wakes_no_node_that_rests() {
    let mut mesh = vast();
    mesh.bytes_to.fill(0);
    let profile = Profile { fee: Ppm(77), ..mesh.map.profiles[VAST - 1].clone() };
    mesh.nodes[VAST - 1].announce(mesh.now, 2, profile);
    mesh.run(SECOND * 10);
    assert!(mesh.nodes[..GUIDES].iter().all(|it| it.node(mesh.map.ids[VAST - 1]).unwrap().fee == Ppm(77)));
    assert_eq!(mesh.bytes_to[GUIDES..VAST - 5].iter().sum::<usize>(), 0);
}

#[test]
fn a_few_peers_that_pose_as_guides_are_asked_nothing_and_stop_no_gossip() {
    let mut mesh = Mesh::converged(Map::random(40, 4, 2));
    let lie =
        Message::Guidance(Guidance { distance: Some(0), is_vast: true, needs_no_table: true, rests: false })
            .encode();
    let peers = mesh.map.peers(0);
    for liar in &peers[..(peers.len() - 1) / 2] {
        mesh.nodes[0].receive(mesh.now, mesh.map.ids[*liar], &lie).unwrap();
    }
    mesh.run(SECOND);
    let nobody = Want { to: NodeId([9; 16]), ..mesh.map.want(USD, 1, USD) };
    assert_eq!(mesh.nodes[0].find(mesh.now, &nobody, &mut |_| true), Err(NoRoute::Unknown));
    let far = (1..40).find(|node| !peers.contains(node)).unwrap();
    mesh.nodes[far].announce(mesh.now, 2, mesh.map.profiles[far].clone());
    mesh.run(SECOND * 2);
    assert!(mesh.agrees());
}

#[test]
fn each_own_lane_is_offered_once_while_they_are_full_though_the_searches_are_used_up() {
    let map = Map::random(300, 2, 1);
    let mut routes = map.informed(0);
    (0..5_000).for_each(|_| _ = routes.find(after(0), &map.want(USD, 150, USD), &mut |_| false));
    let mut offered = Vec::new();
    _ = routes.find_fitting(after(0), &map.want(USD, 200, USD), Demand::default(), &mut |path| {
        offered.push(map.nodes_of(path)[0]);
        Fit::FirstLaneFull
    });
    offered.sort_unstable();
    assert_eq!(offered, map.peers(0));
}

#[test]
fn a_table_that_keeps_growing_is_told_to_peers_in_turn_and_to_all_once_it_stops() {
    let mut star = Map::new(31);
    (1..=30).for_each(|leaf| star.chain(&[0, leaf], USD));
    let (mut hub, mut new, mut summaries) = (star.informed(0), strangers(200), 0);
    let mut told = HashMap::new();
    for now in (0..230).map(|tenth| after(tenth * 100)) {
        new.pop().into_iter().for_each(|stranger| _ = hub.table.admit(stranger));
        hub.gossip.wake(now.time);
        hub.poll(now, &mut |peer, bytes| {
            if let Ok(Some(Message::Summary(summary))) = Message::decode(bytes) {
                summaries += 1;
                told.insert(peer, summary.nodes);
            }
        });
    }
    assert!(summaries <= 30 * 10, "{summaries}");
    assert_eq!(Vec::from_iter(told.into_values()), [231; 30]);
}
