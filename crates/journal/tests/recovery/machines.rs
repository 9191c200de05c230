//! Whole machines that are lost or go back in time, and a data folder that gives its vote to a mirror.
//!
//! Machine `n` has mirror `n`, and host `n` if there is one.

use std::time::Duration;

use rand::RngExt;
use tallow_journal::Eager;
use tallow_wire::Time;

use crate::random::{Files, seeds};
use crate::spares::members;
use crate::standbys::{heal, pair, pair_with_spares, restart_fenced, strike, time_until_ready};
use crate::world::World;
use crate::{FOR_EVER, SECOND, busy, commits, expect_halt, restart_mirror, wipe_mirror};

fn run_a_while(world: &mut World) {
    let longest = [30, 300, 2_000, 6_000][world.random.random_range(0..4)];
    let span = world.random.random_range(0..longest);
    world.run(Duration::from_millis(span));
    restart_fenced(world);
}

fn strike_a_few_times(world: &mut World) {
    for _ in 0..world.random.random_range(0..6) {
        strike(world);
        run_a_while(world);
    }
}

/// Cuts a machine off from the others, and leaves it its own mirror.
fn isolate(world: &mut World, machine: usize) {
    for (host, mirror) in (0..2).flat_map(|host| (0..4).map(move |mirror| (host, mirror))) {
        if (host == machine) != (mirror == machine) {
            world.cut(host, mirror);
        }
    }
}

#[test]
fn nothing_confirmed_is_lost_when_whole_machines_are_put_back() {
    for seed in seeds() {
        assert!(std::panic::catch_unwind(|| put_machines_back(seed)).is_ok(), "seed {seed}");
    }
}

fn put_machines_back(seed: u64) {
    let mirrors = [3, 3, 4][seed as usize % 3];
    let mut world = pair(seed, mirrors);
    world.expects_closing = true;
    for _ in 0..5 {
        let (victim, kind) = (world.random.random_range(0..mirrors), world.random.random_range(0..4));
        let files = |files: &Files| if kind == 0 { Files::new() } else { files.clone() };
        let folder = world.hosts.get(victim).map(|host| files(&host.disk.files));
        let (disk, memory) =
            (files(&world.mirrors[victim].disk.files), (kind == 1).then(|| world.freeze_mirror(victim)));
        // The worst case: another machine knows nothing of what follows, and then reaches only the victim.
        let (other, is_worst) =
            ((victim + world.random.random_range(1..mirrors)) % mirrors, world.random.random());
        world.run(SECOND / 2);
        if is_worst {
            isolate(&mut world, other);
        } else {
            strike_a_few_times(&mut world);
        }
        // A snapshot with memory that is under 2 s old goes unnoticed.
        world.run(4 * SECOND);
        restart_fenced(&mut world);
        world.kill_mirror(victim);
        world.mirrors[victim].disk.files = disk;
        world.boot_mirror(victim);
        memory.into_iter().for_each(|snapshot| world.thaw_mirror(victim, snapshot));
        if let Some(folder) = folder {
            world.kill(victim);
            world.hosts[victim].disk.files = folder;
            world.boot(victim);
        }
        if is_worst {
            world.cuts.clear();
            let third = (0..mirrors).find(|it| ![victim, other].contains(it)).unwrap();
            isolate(&mut world, third);
            world.run(5 * SECOND);
        }
        strike_a_few_times(&mut world);
        heal(&mut world);
    }
}

/// It falls silent. Returns the host that is to serve.
fn lose(world: &mut World, machine: usize) -> usize {
    world.mirrors[machine].paused_until = FOR_EVER;
    world.hosts.get_mut(machine).into_iter().for_each(|host| host.paused_until = FOR_EVER);
    usize::from(machine == 0)
}

#[test]
fn a_takeover_does_not_wait_for_the_mirror_that_was_lost_with_the_primary() {
    let mut world = pair(1, 3);
    let standby = lose(&mut world, 0);
    let took = time_until_ready(&mut world, standby);
    assert!(took < Duration::from_millis(1_300), "{took:?}");
}

#[test]
fn soon_after_a_machine_is_lost_a_spare_is_in_and_another_mirror_may_restart() {
    for machine in [0, 2] {
        let mut world = pair_with_spares(1, 3, 1);
        lose(&mut world, machine);
        world.run(Duration::from_millis(2_500));
        restart_mirror(&mut world, 1);
        assert!(commits(&mut world), "machine {machine}");
    }
}

/// The silent mirror and the restarted one may have served another run, which the restarted one has forgotten.
#[test]
fn if_one_restarts_sooner_three_mirrors_wait_until_the_machine_is_back_even_empty_and_four_go_on() {
    for (mirrors, machine) in [(3, 0), (3, 2), (4, 0), (4, 2)] {
        let mut world = pair_with_spares(1, mirrors, 1);
        let host = lose(&mut world, machine);
        restart_mirror(&mut world, 1);
        // The mirror gives a primary 3 s from when an instance first calls, and so does this test.
        let limit = world.now.time + SECOND / 5;
        for is_connected in [false, true] {
            while world.status(host).mirrors[1].connected != is_connected {
                assert!(world.now.time < limit, "it dials again at once");
                world.step();
            }
        }
        world.run(SECOND);
        assert_eq!(
            (commits(&mut world), world.waits_for(host, "tallow vouch")),
            (mirrors == 4, mirrors == 3)
        );
        wipe_mirror(&mut world, machine);
        world.mirrors[machine].paused_until = Time(0);
        assert!(commits(&mut world), "{mirrors} mirrors, machine {machine}");
    }
}

/// Host 0 has served alone, and has just been restarted as the first of two instances.
fn gain_standby(world: &mut World, new_mirrors: usize) {
    for _ in 0..new_mirrors {
        let mirror = world.add_mirror();
        world.journals[0].settings.mirrors.push(mirror);
    }
    world.kill(0);
    world.add_host(0);
    world.instances = [(0, 1), (1, 2)].into();
    (0..2).for_each(|host| world.boot(host));
}

#[test]
fn a_first_standby_waits_until_the_folder_has_given_its_vote_to_a_mirror() {
    let mut world = busy(2, Eager::Mirrors);
    gain_standby(&mut world, 1);
    world.kill_mirror(2);
    assert!(commits(&mut world));
    world.kill(0);
    world.run(5 * SECOND);
    assert!(world.waits_for(1, "instance 1 to give up"));
    world.boot(0);
    world.boot_mirror(2);
    heal(&mut world);
    assert_eq!(members(&world, 0), [0, 1, 2]);
    world.kill(0);
    world.kill_mirror(0);
    assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
}

#[test]
fn the_folder_does_not_leave_unless_a_mirror_takes_its_place() {
    for mirrors in [2, 3] {
        let mut world = busy(mirrors, Eager::Mirrors);
        gain_standby(&mut world, 0);
        expect_halt(&mut world, 0, &format!("needs {} mirrors", mirrors + 1));
    }
}

#[test]
fn nothing_confirmed_is_lost_whenever_faults_strike_while_the_folder_leaves() {
    for seed in seeds() {
        let run = || {
            let mut world = World::new(seed, 1, 2 + seed as usize % 2, Eager::Mirrors);
            world.run(2 * SECOND);
            gain_standby(&mut world, 1);
            for _ in 0..12 {
                let span = world.random.random_range(0..120);
                world.run(Duration::from_millis(span));
                strike(&mut world);
                restart_fenced(&mut world);
            }
            strike_a_few_times(&mut world);
            heal(&mut world);
        };
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed}");
    }
}
