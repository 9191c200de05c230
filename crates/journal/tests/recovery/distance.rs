//! Mirrors that are far away. The times here are the world's own, not the test machine's.

use std::time::Duration;

use tallow_journal::{Eager, FileId};
use tallow_wire::Time;

use crate::world::World;
use crate::{FOR_EVER, POLICIES, SECOND, restart_empty, wipe_mirror};

const ONE_WAY: Duration = Duration::from_millis(100);
/// A node refuses packets beyond this.
const MAX_LAG: Duration = Duration::from_millis(125);

fn lag(world: &mut World) -> Duration {
    let lag =
        world.hosts[0].with(world.now, |process, io| process.call(io, |_, cx| cx.journal.lag(cx.now.time)));
    lag.flatten().unwrap()
}

#[test]
fn a_far_mirror_is_waited_for_only_when_the_near_one_is_gone_and_its_distance_is_no_lag() {
    let deaths: [fn(&mut World, usize); 2] =
        [|world, near| world.kill_mirror(near), |world, near| world.mirrors[near].paused_until = FOR_EVER];
    for (eager, near) in POLICIES.into_iter().flat_map(|eager| [(eager, 0), (eager, 1)]) {
        for death in deaths {
            let mut world = World::new(7, 1, 2, eager);
            world.delays.insert(1 - near, ONE_WAY);
            world.run(5 * SECOND);
            for _ in 0..2_000 {
                world.step();
                assert!(world.status(0).lag < ONE_WAY);
                assert!(world.status(0).mirrors.iter().all(|mirror| mirror.caught_up));
            }
            death(&mut world, near);
            let before = world.confirmed();
            for _ in 0..4_000 {
                world.step();
                assert!(lag(&mut world) < MAX_LAG);
            }
            assert!(world.status(0).lag > ONE_WAY && world.confirmed() > before + 600);
        }
    }
}

#[test]
fn a_slow_disk_is_still_lag_when_the_mirrors_are_far() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.delays.extend([(0, ONE_WAY), (1, ONE_WAY)]);
    world.run(5 * SECOND);
    world.mirrors.iter_mut().for_each(|mirror| mirror.disk_stuck_until = FOR_EVER);
    world.run(SECOND / 2);
    assert!(lag(&mut world) > MAX_LAG);
}

/// Its archive grows by 5 MB a second, which is four times a piece for each round trip.
fn heavy() -> World {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.padding = 100_000;
    world.run(8 * SECOND);
    while world.hosts[0].disk.files[&FileId::Archive(world.hosts[0].key)].len() <= 30 << 20 {
        assert!(world.now.time < Time(0) + 12 * SECOND);
        world.step();
    }
    world
}

#[test]
fn a_far_mirror_is_refilled_under_load_in_a_few_round_trips() {
    let mut world = heavy();
    world.delays.insert(1, ONE_WAY);
    wipe_mirror(&mut world, 1);
    world.run(SECOND);
    assert!(!world.status(0).mirrors[1].caught_up);
    world.run(5 * SECOND);
    assert!(world.status(0).mirrors[1].caught_up);
}

#[test]
fn a_lost_disk_is_restored_from_far_mirrors_in_a_few_round_trips() {
    let mut world = heavy();
    world.delays.extend([(0, ONE_WAY), (1, ONE_WAY)]);
    restart_empty(&mut world);
    world.run(4 * SECOND);
    assert!(world.is_ready(0));
}
