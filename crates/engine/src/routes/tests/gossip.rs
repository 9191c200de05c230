use serde_bytes::Bytes;

use super::super::message::{Message, Summary};
use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Well formed, in the node's name, and not signed by it.
fn forgery(map: &Map, node: usize, sequence: u64) -> Announcement {
    let mut bytes = map.announcement(node, sequence).bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    Announcement::parse(&bytes).unwrap()
}

fn table_bytes(map: &Map) -> usize {
    (0..map.ids.len()).map(|node| map.announcement(node, 1).bytes().len()).sum()
}

#[test]
fn nodes_that_start_together_agree_and_then_fall_silent() {
    let mut mesh = Mesh::new(Map::random(200, 3, 1));
    assert!(!mesh.nodes[0].settled(mesh.now));
    mesh.run(SECOND * 5);
    assert!(mesh.agrees());
    assert!(mesh.nodes.iter().all(|node| node.known_nodes() == 200 && node.settled(mesh.now)));
    assert!(mesh.nodes.iter().all(|node| node.deadline().is_none()), "an idle node sets no timer");
    let mean = mesh.bytes_to.iter().sum::<usize>() / 200;
    assert!(mean < table_bytes(&mesh.map) * 3 / 2, "each announcement crosses about once: {mean} bytes");
}

#[test]
fn a_node_soon_learns_of_many_peers_that_have_no_other_link() {
    let mut star = Map::new(201);
    (1..=200).for_each(|leaf| star.chain(&[0, leaf], USD));
    let mut mesh = Mesh::new(star);
    mesh.run(SECOND * 5);
    assert!(mesh.nodes.iter().all(|node| node.known_nodes() == 201));
}

#[test]
fn a_reconnect_costs_one_summary_each_way() {
    let mut mesh = Mesh::converged(Map::random(30, 2, 2));
    mesh.connect(7);
    mesh.run(SECOND * 5);
    assert_eq!(mesh.messages, 2 * mesh.map.peers(7).len());
}

#[test]
fn a_restart_is_heard_of_by_none_but_the_peers() {
    let mut mesh = Mesh::converged(Map::random(100, 2, 3));
    mesh.restart(7);
    mesh.run(Duration::from_millis(100));
    assert!(mesh.agrees());
    mesh.run(SECOND * 5);
    let near = [mesh.map.peers(7), vec![7]].concat();
    assert!((0..100).filter(|node| !near.contains(node)).all(|node| mesh.bytes_to[node] == 0));
    assert!(mesh.bytes_to[7] < table_bytes(&mesh.map) * 5 / 4);
}

#[test]
fn a_restarted_node_gets_past_peers_that_are_silent_or_as_empty_as_itself() {
    let mut mesh = Mesh::converged(Map::random(60, 4, 4));
    let peers = mesh.map.peers(7);
    let (empty, informed) = peers.split_at(peers.len() - 3);
    for honest in informed {
        mesh.silent = informed.iter().copied().filter(|peer| peer != honest).collect();
        empty.iter().chain([&7]).for_each(|node| mesh.restart(*node));
        mesh.run(Duration::from_millis(400));
        assert_eq!(mesh.nodes[7].known_nodes(), 60);
    }
}

#[test]
fn a_table_larger_than_one_listing_or_answer_arrives_whole() {
    let mut mesh = Mesh::converged(Map::of_chains(&[&[0, 1]]));
    let mut strangers = Map::new(5_000);
    (2..12).for_each(|wide| (12..2_412).for_each(|peer| strangers.offer(wide, peer, USD)));
    (2..5_000).for_each(|node| _ = mesh.nodes[0].table.admit(strangers.announcement(node, 1)));
    mesh.connect(0);
    mesh.run(SECOND);
    assert_eq!(mesh.nodes[1].known_nodes(), 5_000);
}

#[test]
fn a_changed_profile_reaches_every_node_and_the_old_one_cannot_return() {
    let mut mesh = Mesh::converged(Map::random(50, 2, 5));
    let old = mesh.map.announcement(3, 1);
    mesh.nodes[3].announce(mesh.now, 2, Profile { fee: Ppm(77), ..mesh.map.profiles[3].clone() });
    mesh.run(SECOND);
    mesh.nodes[9].table.admit(old);
    assert!(mesh.nodes.iter().all(|node| node.node(mesh.map.ids[3]).unwrap().fee == Ppm(77)));
}

#[test]
fn every_node_keeps_the_same_one_of_two_twins() {
    let mut map = Map::new(3);
    let first = map.announcement(2, 1);
    map.profiles[2].fee = Ppm(5);
    let twins = [first.bytes().to_vec(), map.announcement(2, 1).bytes().to_vec()];
    let kept = [[0, 1], [1, 0]].map(|order| {
        let mut routes = map.start(0, after(0));
        order.iter().for_each(|twin| _ = routes.table.admit(Announcement::parse(&twins[*twin]).unwrap()));
        routes.node(map.ids[2]).unwrap()
    });
    assert_eq!(kept[0], kept[1]);
}

#[test]
fn a_forgery_is_never_used_and_never_displaces_the_real_announcement() {
    let map = Map::of_chains(&[&[0, 1, 4], &[0, 2, 3, 4]]);
    let mut routes = map.start(0, after(0));
    routes.table.admit(forgery(&map, 1, u64::MAX));
    (2..5).for_each(|node| _ = routes.table.admit(map.announcement(node, 1)));
    [1, 2].iter().for_each(|peer| routes.link_up(after(0), map.ids[*peer]));
    assert_eq!(map.route(&mut routes, after(0), map.want(USD, 4, USD)), Ok(vec![2, 3, 4]));
    assert_eq!(routes.node(map.ids[1]), None);

    routes.table.admit(map.announcement(1, 1));
    routes.table.admit(forgery(&map, 1, u64::MAX - 1));
    assert_eq!(map.route(&mut routes, after(0), map.want(USD, 4, USD)), Ok(vec![1, 4]));
}

#[test]
fn a_forgery_that_spread_first_is_driven_out() {
    let mut mesh = Mesh::new(Map::random(40, 2, 6));
    let no_lanes = Map::new(40);
    mesh.nodes.iter_mut().for_each(|node| _ = node.table.admit(forgery(&no_lanes, 5, u64::MAX)));
    mesh.run(SECOND * 5);
    assert!(mesh.agrees());
    assert!(mesh.nodes.iter().all(|node| node.node(mesh.map.ids[5]).unwrap().sequence == 1));
}

#[test]
fn invented_nodes_do_not_crowd_out_real_ones() {
    const REAL: usize = 60;
    const ALL: usize = 2_000;
    let mut map = Map::new(ALL);
    map.profiles[..REAL].clone_from_slice(&Map::random(REAL, 2, 7).profiles);
    // Half hang from a peer of ours in a bushy tree, so that they are nearer than most real nodes.
    (REAL..ALL / 2).for_each(|node| map.chain(&[node, if node < 90 { 1 } else { REAL + node % 30 }], USD));
    let mut mesh = Mesh::new(Map::of_chains(&[&[0, 1]]));
    let capacity = table_bytes(&map) / 4;
    mesh.nodes[0] = Routes::with_capacity(&key(0), capacity);
    (0..2).for_each(|node| mesh.nodes[node].announce(mesh.now, 2, map.profiles[node].clone()));
    (2..ALL).rev().for_each(|node| _ = mesh.nodes[1].table.admit(map.announcement(node, 1)));
    mesh.connect(0);

    mesh.run(SECOND * 100);
    assert!(mesh.nodes[0].known_nodes() < ALL / 4);
    assert!(map.ids[..REAL].iter().all(|id| mesh.nodes[0].node(*id).is_some()));
}

#[test]
fn a_large_table_is_pruned_and_made_a_graph_over_many_rounds_while_the_old_graph_serves() {
    const ALL: usize = 160;
    let mut map = Map::new(ALL);
    map.chain(&[0, 1, 2], USD);
    let (mut routes, now) = (Routes::with_capacity(&key(0), 5 << 20), after(0));
    routes.announce(now, 1, map.profiles[0].clone());
    routes.link_up(now, map.ids[1]);
    (1..3).for_each(|node| _ = routes.table.admit(map.announcement(node, 1)));
    assert_eq!(map.route(&mut routes, now, map.want(USD, 2, USD)), Ok(vec![1, 2]));

    map.chain(&[2, 3], USD);
    let (real, ids) = (map.profiles[2].lanes[0], 0..MAX_LANES as u128);
    let invented = Vec::from_iter(ids.map(|id| Offer { peer: NodeId(id.to_le_bytes()), ..real }));
    map.profiles[4..].iter_mut().for_each(|profile| profile.lanes = invented.clone());
    (2..ALL).for_each(|node| _ = routes.table.admit(map.announcement(node, 2)));
    let mut rounds = 0;
    while routes.table.is_overfull() || map.route(&mut routes, now, map.want(USD, 3, USD)).is_err() {
        assert_eq!(map.route(&mut routes, now, map.want(USD, 2, USD)), Ok(vec![1, 2]));
        assert!(routes.deadline().is_some_and(|deadline| deadline <= now.time));
        routes.poll(now, &mut |_, _| {});
        rounds += 1;
    }
    assert!((8..40).contains(&rounds), "{rounds}");
}

/// Polls, and returns the tag of the pull that it began.
fn pull_tag(routes: &mut Routes, now: Now) -> Option<u32> {
    let mut begun = None;
    routes.poll(now, &mut |_, bytes| {
        if let Ok(Some(Message::List { tag, .. })) = Message::decode(bytes) {
            begun = Some(tag);
        }
    });
    begun
}

#[test]
fn announcements_that_were_not_asked_for_are_dropped() {
    let map = Map::of_chains(&[&[0, 1, 2]]);
    let (mut routes, pushed) = (map.start(0, after(0)), map.announcement(2, 1));
    routes.link_up(after(0), map.ids[1]);
    let message =
        Message::Fetched { tag: 1, announcements: vec![Bytes::new(pushed.bytes())], dealt_with: None };
    routes.receive(after(0), map.ids[1], &message.encode()).unwrap();
    assert_eq!(routes.known_nodes(), 1);
}

/// Reconnects as `peer`, lists `listed` new things, and answers the fetch with copies of one announcement.
fn answer_with(
    routes: &mut Routes,
    peer: NodeId,
    listed: usize,
    announcement: &Announcement,
    copies: usize,
) -> Result<(), Malformed> {
    let now = after(0);
    routes.link_up(now, peer);
    routes.receive(now, peer, &Message::Summary(Summary { head: 9, digest: 0, nodes: 9 }).encode())?;
    let tag = pull_tag(routes, now).unwrap();
    routes.receive(
        now,
        peer,
        &Message::Listing { tag, through: 9, fingerprints: &vec![7; 8 * listed] }.encode(),
    )?;
    routes.poll(now, &mut |_, _| {});
    let message = Message::Fetched {
        tag,
        announcements: vec![Bytes::new(announcement.bytes()); copies / 2],
        dealt_with: None,
    };
    let received = (0..2).try_for_each(|_| routes.receive(now, peer, &message.encode()));
    routes.link_down(peer);
    received
}

#[test]
fn an_answer_may_not_bring_more_than_was_asked_for() {
    let map = Map::of_chains(&[&[1, 0, 2]]);
    let refusal = answer_with(&mut map.informed(0), map.ids[1], 3, &forgery(&map, 2, 9), 4).unwrap_err();
    assert!(refusal.0.contains("asked for"));
}

#[test]
fn a_flood_of_forgeries_uses_up_only_its_own_links_budget() {
    let map = Map::of_chains(&[&[1, 0, 2]]);
    let (mut routes, forged, real) = (map.informed(0), forgery(&map, 2, 0), map.announcement(2, 2));
    (0..25).for_each(|_| answer_with(&mut routes, map.ids[1], 512, &forged, 512).unwrap());
    answer_with(&mut routes, map.ids[1], 512, &real, 512).unwrap();
    assert_eq!(routes.node(map.ids[2]).unwrap().sequence, 1, "reconnecting did not refill the budget");

    answer_with(&mut routes, map.ids[2], 512, &real, 512).unwrap();
    assert_eq!(routes.node(map.ids[2]).unwrap().sequence, 2);
}

#[test]
fn a_peer_that_keeps_asking_is_served_no_more_than_its_budget() {
    let map = Map::random(100, 2, 8);
    let (mut routes, mut served) = (map.informed(0), 0);
    let all: Vec<_> = routes.table.after(0).flat_map(|(_, fingerprint)| fingerprint).collect();
    for _ in 0..5_000 {
        routes
            .receive(after(0), map.ids[1], &Message::Fetch { tag: 1, fingerprints: &all }.encode())
            .unwrap();
        routes.poll(after(0), &mut |_, bytes| served += bytes.len());
    }
    assert!((TABLE_BYTES / 4..=TABLE_BYTES).contains(&served), "{served} bytes");
}

#[test]
fn a_peer_that_restarts_is_served_a_padded_table_at_once_though_it_has_just_had_it() {
    let mut mesh = Mesh::new(Map::of_chains(&[&[0, 1]]));
    let padded = |node| Announcement::sign_extended(&key(node), 1, &Profile::default(), &[0; 60_000]);
    (2..542).for_each(|node| _ = mesh.nodes[0].table.admit(padded(node)));
    for _ in 0..3 {
        mesh.run(SECOND * 2);
        assert_eq!(mesh.nodes[1].known_nodes(), 542);
        mesh.restart(1);
    }
}

#[test]
fn invented_methods_count_for_what_they_take_in_a_graph() {
    const CAPACITY: usize = 1 << 20;
    let map = Map::of_chains(&[&[0, 1, 2]]);
    let (mut routes, now) = (Routes::with_capacity(&key(0), CAPACITY), after(0));
    routes.announce(now, 1, map.profiles[0].clone());
    routes.link_up(now, map.ids[1]);
    for node in 3..500 {
        let methods = (0..MAX_METHODS).map(|it| Method::new(&format!("m{it}"), &format!("h{node}")).unwrap());
        let converts = Some(Conversions { methods: methods.collect(), spread: Ppm(0) });
        routes.table.admit(Announcement::sign(&key(node), 1, &Profile { converts, ..Profile::default() }));
    }
    (1..3).for_each(|node| _ = routes.table.admit(map.announcement(node, 1)));
    (0..100).for_each(|_| routes.poll(now, &mut |_, _| {}));
    assert!(routes.known_nodes() * MAX_METHODS < CAPACITY / 100, "{}", routes.known_nodes());
    assert_eq!(map.route(&mut routes, now, map.want(USD, 2, USD)), Ok(vec![1, 2]));
}
