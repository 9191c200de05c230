//! Makers that price from other makers.

use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm};

use crate::mesh::*;

const FOLLOWER: usize = 3;
const STALE: Result<Amount, QuoteError> = Err(QuoteError::Refused(Refusal::Stale));

/// Leaders 0 and 1 are the follower's peers. Leader 2 lies beyond relay 4. All three believe any move at once.
fn followers(feeds: [&'static str; 3]) -> Mesh {
    let mut mesh = Mesh::new(5, [(0, FOLLOWER), (1, FOLLOWER), (2, 4), (4, FOLLOWER)]);
    for (leader, feed) in feeds.into_iter().enumerate() {
        mesh.make(leader, MakerSettings { band_ppm: Ppm::WHOLE, ..settings() }, Some(feed));
    }
    mesh.nodes[FOLLOWER].wiring.routes.insert(id(2), vec![id(4), id(2)]);
    mesh.make(FOLLOWER, MakerSettings { follow: [0, 1, 2].map(id).into(), ..settings() }, None);
    mesh.run(3010);
    mesh
}

fn price(mesh: &mut Mesh) -> Result<Amount, QuoteError> {
    mesh.quote(FOLLOWER, FOLLOWER)
}

fn assert_holds(mesh: &mut Mesh, ms: u64, units: u32) {
    for tick in 0..ms / 10 {
        assert_eq!(price(mesh), Ok(Amount::whole(units)), "after {tick}0 ms");
        mesh.run(10);
    }
}

#[test]
fn a_follower_takes_the_median_and_a_minority_of_liars_moves_nothing() {
    assert_holds(&mut followers(["2", "2.02", "2.01"]), 5000, 201);
    assert_holds(&mut followers(["2", "9", "2"]), 5000, 200);
}

#[test]
fn a_follower_has_no_price_when_its_leaders_disagree() {
    assert_eq!(price(&mut followers(["2", "3", "4"])), STALE);
}

#[test]
fn one_stalled_leader_does_not_interrupt_a_follower() {
    let mut mesh = followers(["2"; 3]);
    mesh.nodes[0].feed = None;
    assert_holds(&mut mesh, 10_000, 200);
}

#[test]
fn a_followers_price_dies_with_the_readings_behind_it() {
    let mut mesh = followers(["2"; 3]);
    (mesh.nodes[0].feed, mesh.nodes[2].feed) = (None, None);
    assert_holds(&mut mesh, 2900, 200);
    assert!(mesh.view(FOLLOWER).snapshots[0].age_ms >= 2900);
    mesh.run(90);
    assert_eq!(price(&mut mesh), STALE);
}

#[test]
fn makers_that_follow_each_other_cannot_keep_a_dead_price_alive() {
    let mut mesh = Mesh::new(2, [(0, 1)]);
    mesh.make(0, settings(), Some("2"));
    mesh.make(1, MakerSettings { follow: [id(0)].into(), ..settings() }, None);
    mesh.run(1010);
    mesh.make(0, MakerSettings { follow: [id(1)].into(), ..settings() }, None);
    mesh.run(2000);
    assert_eq!(mesh.quote(0, 0), Ok(Amount::whole(200)));
    mesh.run(990);
    assert_eq!((mesh.quote(0, 0), mesh.quote(1, 1)), (STALE, STALE));
}

#[test]
fn a_follower_sits_out_a_spike_and_accepts_a_lasting_move_by_itself() {
    let mut mesh = followers(["2"; 3]);
    let mut seen_at = |feed, ms: u64| {
        mesh.nodes[..3].iter_mut().for_each(|leader| leader.feed = Some(feed));
        let mut seen: Vec<_> = (0..ms / 10).map(|_| (mesh.run(10), price(&mut mesh)).1).collect();
        seen.dedup();
        seen
    };
    let (old, new) = (Ok(Amount::whole(200)), Ok(Amount::whole(300)));
    let spike = [seen_at("3", 1000), seen_at("2", 4000)].concat();
    assert!(spike.contains(&STALE) && !spike.contains(&new), "{spike:?}");
    assert_eq!(seen_at("3", 5000), [old, STALE, new]);
}

#[test]
fn a_leader_with_the_freshest_readings_has_one_vote_like_the_others() {
    for lie in ["2.03", "9"] {
        let mut mesh = followers(["2", "2", lie]);
        (mesh.nodes[0].feed, mesh.nodes[1].feed) = (None, None);
        mesh.run(1990);
        for _ in 0..5 {
            for leader in [0, 1] {
                let now = mesh.now(leader);
                let read_at = now.wall - std::time::Duration::from_millis(1600);
                mesh.nodes[leader].prices.feed(now, reading("2", read_at)).unwrap();
            }
            assert_holds(&mut mesh, 1000, 200);
        }
    }
}
