use serde_bytes::Bytes;

use super::super::message::{Message, Summary};
use super::*;

fn mutate(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..8) {
            0 => bytes.truncate(at + 1),
            1 => bytes.insert(at, rng.random()),
            2 => bytes[at..].iter_mut().take(9).for_each(|byte| *byte = 0xff),
            3 | 4 => bytes[at] = rng.random(),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
    }
    bytes
}

fn sample_map() -> Map {
    let mut map = Map::random(6, 1, 1);
    map.chain(&[0, 2, 4, 5], KES);
    map.maker(2, &[USD, KES], 900);
    map
}

#[test]
fn no_damaged_message_reaches_a_panic() {
    let (map, mut rng) = (sample_map(), ChaCha8Rng::seed_from_u64(1));
    let (maker, mut refused) = (map.announcement(2, 1), 0);
    let fingerprints = &maker.fingerprint();
    let messages = [
        Message::Summary(Summary { head: 6, digest: 1, nodes: 6 }),
        Message::Listing { tag: 1, through: 6, fingerprints },
        Message::Fetched { tag: 1, announcements: vec![Bytes::new(maker.bytes())], dealt_with: Some(1) },
        Message::List { tag: 1, after: 0 },
        Message::Fetch { tag: 1, fingerprints },
    ];
    let start = map.start(0, after(0));
    for round in 0..10_000 {
        let mut routes = Routes::new(&start.key);
        routes.link_up(after(0), map.ids[1]);
        for (step, bytes) in messages.iter().map(Message::encode).enumerate() {
            let bytes = if step == round % messages.len() { mutate(&bytes, &mut rng) } else { bytes };
            refused += usize::from(routes.receive(after(1), map.ids[1], &bytes).is_err());
            routes.poll(after(1), &mut |_, _| {});
        }
    }
    assert!((1_000..9_000).contains(&refused), "the damage reaches both outcomes: {refused} refused");
}

#[test]
fn whatever_a_node_can_sign_leaves_paths_legal() {
    let (map, mut rng) = (sample_map(), ChaCha8Rng::seed_from_u64(2));
    let (original, signer, mut admitted) = (map.announcement(2, 2), key(2), 0);
    for _ in 0..1_500 {
        let mut bytes = mutate(&original.bytes()[..original.bytes().len() - 64], &mut rng);
        bytes.extend(signer.sign("announcement", &bytes).0);
        let Ok(announcement) = Announcement::parse(&bytes) else { continue };
        let mut routes = map.informed(0);
        routes.table.admit(announcement);
        admitted += usize::from(routes.node(map.ids[2]).unwrap().sequence > 1);
        for to in 0..6 {
            let found = map.route(&mut routes, after(0), map.want(USD, to, KES)).unwrap_or_default();
            assert!(found.iter().enumerate().all(|(place, node)| !found[..place].contains(node)));
        }
    }
    assert!(admitted > 100, "{admitted} admitted");
}

#[test]
fn errors_name_their_cause() {
    let cause = |bytes: &[u8]| Message::decode(bytes).unwrap_err().0;
    assert!(cause(&[9, 0]).contains("version 9"));
    assert!(cause(&vec![1; MAX_GOSSIP_BYTES + 1]).contains("over"));
    assert!(Announcement::parse(&[1; 10]).unwrap_err().0.contains("cut short"));
}

#[test]
fn the_largest_profile_is_cut_to_what_one_message_carries() {
    let name = |index: usize| Method::new(&format!("{index:016}"), &"h".repeat(15)).unwrap();
    let offer = |index: usize| Offer::unlimited(NodeId((index as u128).to_be_bytes()), name(index % 200));
    let profile = Profile { fee: Ppm(u32::MAX), lanes: (0..6_000).map(offer).collect(), converts: None };
    let announcement = Announcement::sign(&key(0), u64::MAX, &profile);
    assert_eq!(announcement.terms().lanes().len(), MAX_LANES);
    assert_eq!(announcement.terms().methods.len(), MAX_METHODS);
}

#[test]
fn a_newer_peers_extension_is_signed_relayed_and_ignored() {
    let map = Map::of_chains(&[&[0, 1, 2, 3]]);
    let extended = Announcement::sign_extended(&key(3), 2, &map.profiles[3], b"from a later version");
    let mut mesh = Mesh::converged(map);
    mesh.nodes[3].table.set_own(extended.clone());
    mesh.nodes[3].gossip.wake(mesh.now.time);
    mesh.run(Duration::from_secs(10));
    assert_eq!(mesh.nodes[0].table.get(mesh.map.ids[3]).unwrap().bytes(), extended.bytes());
    assert_eq!(mesh.map.route(&mut mesh.nodes[0], mesh.now, mesh.map.want(USD, 3, USD)), Ok(vec![1, 2, 3]));

    let mut altered = extended.bytes().to_vec();
    *altered.iter_mut().nth_back(64).unwrap() ^= 1;
    assert!(!Announcement::parse(&altered).unwrap().is_genuine());
}

#[test]
fn a_newer_peers_kinds_of_gossip_and_added_fields_are_ignored() {
    let map = sample_map();
    let (mut routes, summary) = (map.informed(0), Message::Summary(Summary { head: 6, digest: 1, nodes: 6 }));
    let version = summary.encode()[0];
    assert_eq!(routes.receive(after(1), map.ids[1], &[version, 99, 1, 2, 3]), Ok(()));
    let longer = [summary.encode(), vec![7; 9]].concat();
    assert!(matches!(Message::decode(&longer), Ok(Some(Message::Summary(Summary { head: 6, .. })))));
}
