//! Commits that go through a gateway.

use std::time::Duration;

use tallow_journal::{Eager, FileId};
use tallow_wire::Time;

use crate::standbys::{pair, time_until_ready};
use crate::world::{STEP, World};
use crate::{FOR_EVER, SECOND, restart_empty};

/// Returns the gateway's index too.
fn through_a_gateway() -> (World, usize) {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    let gateway = world.add_gateway();
    world.run(3 * SECOND);
    (world, gateway)
}

/// The frames that the host sends straight to its first mirror, for each hundred links that it confirms.
fn direct_per_hundred(world: &mut World) -> usize {
    let before = (world.frames_to[&0], world.confirmed());
    world.run(3 * SECOND);
    100 * (world.frames_to[&0] - before.0) / (world.confirmed() - before.1)
}

fn longest_wait(world: &mut World, span: Duration) -> Duration {
    let lag = |_| {
        world.step();
        world.status(0).lag
    };
    (0..span.as_micros() / STEP.as_micros()).map(lag).max().unwrap()
}

#[test]
fn commits_leave_the_mirrors_own_connections() {
    let mut alone = World::new(7, 1, 2, Eager::Mirrors);
    alone.run(3 * SECOND);
    assert!(direct_per_hundred(&mut alone) >= 95);
    let direct = direct_per_hundred(&mut through_a_gateway().0);
    assert!(direct <= 15, "{direct}");
}

#[test]
fn p7_a_frozen_gateway_costs_one_short_wait_and_is_used_again_when_it_wakes() {
    let (mut world, gateway) = through_a_gateway();
    world.mirrors[gateway].paused_until = FOR_EVER;
    let first = longest_wait(&mut world, SECOND / 2);
    assert!((100..150).contains(&first.as_millis()), "{first:?}");
    let later = longest_wait(&mut world, 5 * SECOND);
    assert!(later.as_millis() < 50, "{later:?}");

    world.mirrors[gateway].paused_until = Time(0);
    world.run(2 * SECOND);
    assert!(direct_per_hundred(&mut world) <= 15);
}

#[test]
fn p7_a_killed_gateway_costs_no_wait() {
    let (mut world, gateway) = through_a_gateway();
    let before = world.confirmed();
    world.kill_mirror(gateway);
    let wait = longest_wait(&mut world, 2 * SECOND);
    assert!(wait.as_millis() < 50, "{wait:?}");
    assert!(world.confirmed() > before + 100);
}

#[test]
fn p7_a_gateway_cannot_answer_for_mirrors_that_have_not_synced() {
    let mut carried_meanwhile = 0;
    for moment in 0..10 {
        let (mut world, _) = through_a_gateway();
        world.run(moment * SECOND / 10);
        world.trunks.as_mut().unwrap().mischief = 0.5;
        world.mirrors[..2].iter_mut().for_each(|mirror| mirror.disk_stuck_until = FOR_EVER);
        let synced = [0, 1].map(|mirror| world.mirrors[mirror].disk.files.clone());
        world.run(SECOND / 20);
        let carried = world.trunks.as_ref().unwrap().carried;
        world.run(20 * SECOND);
        carried_meanwhile += world.trunks.as_ref().unwrap().carried - carried;
        // The world checks that this start, from what the mirrors had synced and nothing else, finds all that was confirmed.
        for (mirror, files) in synced.into_iter().enumerate() {
            world.kill_mirror(mirror);
            (world.mirrors[mirror].disk.files, world.mirrors[mirror].disk_stuck_until) = (files, Time(0));
            world.boot_mirror(mirror);
        }
        crate::restart_empty(&mut world);
        world.expect_progress();
    }
    assert!(carried_meanwhile > 0);
}

#[test]
fn a_gateway_that_is_one_of_the_mirrors_is_refused() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.journals[0].settings.gateway = Some(world.journals[0].settings.mirrors[0].clone());
    world.kill(0);
    world.boot(0);
    world.step();
    assert!(world.hosts[0].halted.as_ref().is_some_and(|why| why.contains("the gateway cannot be")));
}

/// A checkpoint's new base goes only on the direct connection, and later batches must not overtake it.
#[test]
fn a_start_follows_a_stall_of_the_direct_connections_at_any_moment() {
    for moment in 0..25 {
        let (mut world, _) = through_a_gateway();
        world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = 20_000;
        world.run(moment * SECOND / 10);
        world.delays = [(0, 3 * SECOND), (1, 3 * SECOND)].into();
        world.run(SECOND * 3 / 2);
        world.kill(0);
        world.delays.clear();
        world.boot(0);
        world.expect_progress();
    }
}

#[test]
fn a_mirror_that_is_a_checkpoint_ahead_of_the_adopted_log_gets_the_right_history() {
    for moment in 0..25 {
        let (mut world, _) = through_a_gateway();
        world.run(moment * SECOND / 10);
        world.delays = [(0, 3 * SECOND)].into();
        world.run(SECOND / 2);
        world.kill_mirror(1);
        world.run(SECOND / 4);
        world.delays.clear();
        restart_empty(&mut world);
        world.boot_mirror(1);
        world.expect_progress();
        world.run(SECOND);
        let file = FileId::Archive(world.hosts[0].key);
        let own = &world.hosts[0].disk.files[&file];
        for mirror in &world.mirrors[..2] {
            assert!(mirror.disk.files[&file].iter().zip(own).all(|(one, other)| one == other), "{moment}");
        }
    }
}

/// Host 0 is an idle primary, and host 1 its standby.
fn idle_pair() -> (World, usize) {
    let mut world = pair(7, 3);
    let gateway = world.add_gateway();
    world.kill(1);
    world.boot(1);
    world.run(5 * SECOND);
    world.load = 0.0;
    world.run(5 * SECOND);
    assert!(world.is_ready(0));
    (world, gateway)
}

#[test]
fn heartbeats_go_through_the_gateway_and_a_frozen_one_unseats_no_primary() {
    let (mut world, gateway) = idle_pair();
    let epoch = world.status(0).epoch;
    let direct_in_ten_seconds = |world: &mut World| {
        let before = world.frames_to[&0];
        world.run(10 * SECOND);
        world.frames_to[&0] - before
    };
    let with_gateway = direct_in_ten_seconds(&mut world);
    world.mirrors[gateway].paused_until = FOR_EVER;
    assert!(direct_in_ten_seconds(&mut world) >= with_gateway + 40);
    assert!(world.is_ready(0) && world.status(0).epoch == epoch);
}

#[test]
fn a_takeover_is_as_quick_behind_a_gateway() {
    let (mut world, _) = idle_pair();
    world.hosts[0].paused_until = FOR_EVER;
    assert!(time_until_ready(&mut world, 1) < Duration::from_millis(1_300));
}
