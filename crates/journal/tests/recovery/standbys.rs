//! A primary and its standby. The world checks that they never confirm different things.

use std::time::Duration;

use rand::RngExt;
use tallow_journal::{Eager, FileId, is_fenced, is_outgrown, is_twin};
use tallow_wire::Time;

use crate::random::{seeds, spoil};
use crate::world::World;
use crate::{FOR_EVER, SECOND, wipe_mirror};

/// Host 0 is the primary, and host 1 its warm standby.
pub fn pair(seed: u64, mirrors: usize) -> World {
    pair_with_spares(seed, mirrors, 0)
}

pub fn pair_with_spares(seed: u64, mirrors: usize, spares: usize) -> World {
    let mut world = World::new(seed, 1, mirrors, Eager::Mirrors);
    world.journals[0].settings.spares = (0..spares).map(|_| world.add_mirror()).collect();
    world.kill(0);
    world.add_host(0);
    world.instances = [(0, 1), (1, 2)].into();
    (0..2).for_each(|host| world.boot(host));
    world.run(5 * SECOND);
    assert!(world.is_ready(0) && can_take_over(&world, 0) && can_take_over(&world, 1));
    world
}

pub fn can_take_over(world: &World, host: usize) -> bool {
    world.status(host).standby.is_some_and(|standby| standby.can_take_over)
}

pub fn time_until_ready(world: &mut World, host: usize) -> Duration {
    let began = world.now.time;
    while !world.is_ready(host) {
        world.step();
        assert!(
            world.now.time < began + 60 * SECOND,
            "{:?} {:?}",
            world.status(host),
            world.hosts[host].halted
        );
    }
    world.now.time.since(began)
}

#[test]
fn a_standby_takes_over_from_a_silent_primary_which_comes_back_as_the_standby() {
    let mut world = pair(1, 3);
    for (old, new) in [(0, 1), (1, 0), (0, 1)] {
        world.hosts[old].paused_until = FOR_EVER;
        assert!(time_until_ready(&mut world, new) < Duration::from_millis(1_300));
        world.run(SECOND);
        world.hosts[old].paused_until = Time(0);
        world.run(SECOND);
        assert!(world.hosts[old].halted.as_deref().is_some_and(is_fenced));
        let (epoch, confirmed) = (world.status(new).epoch, world.confirmed());
        world.boot(old);
        world.run(5 * SECOND);
        assert!(can_take_over(&world, new) && !world.is_ready(old));
        assert!(world.status(new).epoch == epoch && world.confirmed() > confirmed + 300);
    }
}

#[test]
fn a_primary_that_exits_is_replaced_without_the_wait() {
    let mut world = pair(2, 3);
    world.kill(0);
    assert!(time_until_ready(&mut world, 1) < Duration::from_millis(400));
}

#[test]
fn when_both_start_at_once_only_the_last_primary_claims() {
    let mut world = pair(13, 3);
    (0..2).for_each(|host| world.kill(host));
    world.run(SECOND);
    world.boot(1);
    world.run(Duration::from_millis(200));
    world.boot(0);
    world.run(3 * SECOND);
    assert!(world.is_ready(0) && can_take_over(&world, 0) && world.hosts[1].halted.is_none());
}

#[test]
fn a_standby_holds_the_archive_before_it_is_needed() {
    let mut world = pair(3, 3);
    world.load = 0.0;
    world.run(3 * SECOND);
    let archive = |host: usize| &world.hosts[host].disk.files[&FileId::Archive(world.hosts[0].key)];
    assert!(archive(1).len() > 10_000 && archive(1) == archive(0));
}

#[test]
fn a_standby_replays_a_large_checkpoint_before_it_is_needed() {
    let mut world = pair(11, 3);
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = 1 << 20;
    world.run(20 * SECOND);
    let replayed = |world: &World| world.hosts[1].service.as_ref().unwrap().machine().replayed_bytes;
    let before = replayed(&world);
    world.hosts[0].paused_until = FOR_EVER;
    time_until_ready(&mut world, 1);
    assert!(before > 1 << 20 && replayed(&world) < before + 10_000, "{before}, then {}", replayed(&world));
}

#[test]
fn trouble_at_the_mirrors_or_an_idle_primary_causes_no_takeover() {
    let mut world = pair(4, 3);
    let epoch = world.status(0).epoch;
    let troubles: [fn(&mut World); 6] = [
        |world| world.load = 0.0,
        |world| world.mirrors.iter_mut().for_each(|mirror| mirror.paused_until = world.now.time + 4 * SECOND),
        |world| world.hosts[0].paused_until = world.now.time + Duration::from_millis(600),
        |world| (0..3).for_each(|mirror| (world.kill_mirror(mirror), world.boot_mirror(mirror)).1),
        |world| wipe_mirror(world, 1),
        |world| world.cut(0, 0),
    ];
    for trouble in troubles {
        trouble(&mut world);
        world.run(12 * SECOND);
        assert!(world.is_ready(0) && world.status(0).epoch == epoch);
    }
}

#[test]
fn a_standby_waits_while_one_mirror_is_down_and_another_down_or_empty() {
    for is_emptied in [false, true] {
        let mut world = pair(5, 3);
        [0, 2].into_iter().for_each(|mirror| world.kill_mirror(mirror));
        world.run(SECOND);
        assert!(!can_take_over(&world, 0) && !can_take_over(&world, 1));
        world.kill(0);
        if is_emptied {
            wipe_mirror(&mut world, 0);
        }
        world.run(6 * SECOND);
        assert!(world.status(1).standby.is_some_and(|it| it.is_standby));
        if !is_emptied {
            wipe_mirror(&mut world, 0);
        }
        world.boot_mirror(2);
        world.boot(0);
        heal(&mut world);
    }
}

#[test]
fn with_three_mirrors_a_takeover_needs_only_two() {
    let mut world = pair(6, 3);
    world.mirrors[1].paused_until = FOR_EVER;
    world.hosts[0].paused_until = FOR_EVER;
    assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
}

#[test]
fn a_primary_that_was_replaced_unawares_passes_no_read_barrier() {
    let mut world = pair(7, 3);
    let passes = |world: &mut World| {
        let call = |barrier: bool, world: &mut World| {
            let now = world.now;
            let read = |_: &mut _, cx: &mut tallow_journal::Context<'_>| {
                if barrier { cx.journal.read_barrier() } else { cx.journal.committed() }
            };
            world.hosts[0].with(now, |process, io| process.call(io, read)).flatten().unwrap()
        };
        let barrier = call(true, world);
        world.run(2 * SECOND);
        call(false, world) >= barrier
    };
    world.load = 0.0;
    world.run(SECOND);
    assert!(passes(&mut world));
    (0..3).for_each(|mirror| world.cut(0, mirror));
    time_until_ready(&mut world, 1);
    assert!(!passes(&mut world));
}

#[test]
fn a_read_that_a_later_commit_has_proven_leaves_no_lag() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.load = 0.0;
    world.run(3 * SECOND);
    let now = world.now;
    world.hosts[0].with(now, |process, io| {
        process.call(io, |chain, cx| {
            cx.journal.read_barrier();
            chain.extend(cx, 1, 0)
        })
    });
    world.run(3 * SECOND);
    assert_eq!((world.confirmed(), world.status(0).lag), (1, Duration::ZERO));
}

#[test]
fn of_two_processes_with_one_instance_number_one_stops_and_the_journal_goes_on() {
    for (seed, number) in (0..20).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut world = pair(seed, 3);
        let twin = world.add_host(0);
        world.instances.insert(twin, number);
        world.boot(twin);
        for _ in 0..10 {
            world.run(SECOND);
            for host in 0..3 {
                if world.hosts[host].halted.as_deref().is_some_and(is_fenced) {
                    world.boot(host);
                }
            }
        }
        let causes = Vec::from_iter(world.hosts.iter().filter_map(|host| host.halted.as_deref()));
        assert!(matches!(causes[..], [cause] if is_twin(cause)), "seed {seed}, number {number}: {causes:?}");
        let confirmed = world.confirmed();
        world.run(SECOND);
        assert!(world.confirmed() > confirmed);
    }
}

#[test]
fn a_standby_that_could_not_read_the_log_stops_at_once_and_fences_nothing() {
    let mut world = pair(8, 3);
    world.kill(1);
    world.boots_older_program = true;
    world.boot(1);
    crate::expect_halt(&mut world, 1, "cannot be replayed");
    assert!(world.is_ready(0));
}

#[test]
fn a_standby_whose_disk_is_full_fences_nothing() {
    let mut world = pair(9, 3);
    world.load = 0.0;
    world.run(3 * SECOND);
    world.hosts[1].disk_full = true;
    world.hosts[0].paused_until = world.now.time + 2 * SECOND;
    world.run(3 * SECOND);
    assert!(world.hosts[1].halted.as_deref().is_some_and(|cause| cause.contains("cannot write")));
    assert!(world.is_ready(0));
}

#[test]
fn a_second_copy_whose_disk_is_full_fences_nothing() {
    let mut world = World::new(12, 1, 2, Eager::Mirrors);
    world.run(3 * SECOND);
    let twin = world.add_host(0);
    world.boot(twin);
    world.hosts[twin].disk_full = true;
    crate::expect_halt(&mut world, twin, "cannot write");
    world.run(3 * SECOND);
    assert!(world.is_ready(0), "{:?}", world.hosts[0].halted);
}

#[test]
fn a_standby_that_finds_a_mirror_old_leaves_the_journal_to_its_frozen_primary() {
    let mut world = pair(10, 3);
    world.cut(1, 2);
    let backup = world.mirrors[1].disk.files.clone();
    world.run(3 * SECOND);
    world.hosts[0].paused_until = world.now.time + 6 * SECOND;
    world.kill_mirror(1);
    world.mirrors[1].disk.files = backup;
    world.boot_mirror(1);
    world.run(6 * SECOND);
    world.expect_progress();
    assert!(world.status(1).standby.is_some_and(|it| it.is_standby));
}

#[test]
fn nothing_confirmed_is_lost_under_random_takeovers() {
    for seed in seeds() {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed}");
    }
}

fn run(seed: u64) {
    let mut world = pair_with_spares(seed, [3, 3, 4][seed as usize % 3], seed as usize % 4);
    // With such a checkpoint the log is long enough to be followed, always or at times.
    world.ballast_bytes = [0, 0, 0, 50_000, 150_000][seed as usize % 5];
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = world.ballast_bytes;
    for _ in 0..5 {
        for _ in 0..world.random.random_range(1..10) {
            strike(&mut world);
            let longest = [30, 300, 2_000, 9_000][world.random.random_range(0..4)];
            let span = world.random.random_range(0..longest);
            world.run(Duration::from_millis(span));
            restart_fenced(&mut world);
        }
        let primary = heal(&mut world);
        let host = [primary, 1 - primary][world.random.random_range(0..2)];
        world.kill(host);
        spoil(&mut world.hosts[host].disk.files, &Default::default(), &mut world.random);
        world.boot(host);
        heal(&mut world);
    }
}

#[test]
fn nor_is_it_when_a_mirror_is_spoilt_in_their_midst_and_disks_hang() {
    for seed in seeds() {
        assert!(std::panic::catch_unwind(|| run_with_a_bad_mirror(seed)).is_ok(), "seed {seed}");
    }
}

fn run_with_a_bad_mirror(seed: u64) {
    let mut world = pair_with_spares(seed, [3, 3, 4][seed as usize % 3], seed as usize % 4 / 2);
    let mirrors = world.mirrors.len();
    world.expects_closing = true;
    if seed % 5 < 2 {
        world.add_gateway();
        world.kill(1);
        world.boot(1);
        heal(&mut world);
    }
    for _ in 0..5 {
        let (victim, strikes) = (world.random.random_range(0..mirrors), world.random.random_range(2..10));
        let (mut backup, spoils_at) = (Default::default(), world.random.random_range(1..strikes));
        // The worst case: the last commits are on a bare majority, and one of those fails with the primary.
        let is_worst = world.random.random();
        if is_worst {
            (0..2).for_each(|host| world.cut(host, (victim + 1) % mirrors));
        }
        for count in 0..strikes {
            let until = world.now.time + Duration::from_millis(world.random.random_range(0..4_000));
            match world.random.random_range(0..8) {
                0 => world.mirrors[world.random.random_range(0..mirrors)].disk_stuck_until = until,
                1 => world.hosts[world.random.random_range(0..2)].disk_stuck_until = until,
                _ => strike(&mut world),
            }
            if count == spoils_at {
                world.kill_mirror(victim);
                spoil(&mut world.mirrors[victim].disk.files, &backup, &mut world.random);
                world.boot_mirror(victim);
                if let Some(primary) = (0..2).find(|host| is_worst && world.is_ready(*host)) {
                    world.hosts[primary].paused_until = until + 3 * SECOND;
                    world.cuts.clear();
                }
            } else if count == 0 || world.random.random() {
                backup = world.mirrors[victim].disk.files.clone();
            }
            let longest = [30, 300, 2_000, 6_000][world.random.random_range(0..4)];
            let span = world.random.random_range(0..longest);
            world.run(Duration::from_millis(span));
            restart_fenced(&mut world);
        }
        heal(&mut world);
        // So that the scrub has mended the archive before the next is harmed.
        world.run(8 * SECOND);
    }
}

pub fn strike(world: &mut World) {
    let (host, mirror) = (world.random.random_range(0..2), world.random.random_range(0..world.mirrors.len()));
    let until = world.now.time + Duration::from_millis(world.random.random_range(0..2_500));
    match world.random.random_range(0..8) {
        0 | 1 => world.hosts[host].paused_until = until,
        2 => world.mirrors[mirror].paused_until = until,
        3 => world.cut(host, mirror),
        4 => (0..world.mirrors.len()).for_each(|mirror| world.cut(host, mirror)),
        5 => world.cuts.clear(),
        6 => (world.kill_mirror(mirror), world.boot_mirror(mirror)).1,
        _ => (world.kill(host), world.boot(host)).1,
    }
}

pub fn restart_fenced(world: &mut World) {
    for host in 0..2 {
        if let Some(cause) = &world.hosts[host].halted {
            assert!(is_fenced(cause), "{cause}");
            world.boot(host);
        }
    }
}

/// Returns the primary, once it confirms and has a standby.
pub fn heal(world: &mut World) -> usize {
    world.cuts.clear();
    for _ in 0..20 {
        let confirmed = world.confirmed();
        world.run(3 * SECOND);
        restart_fenced(world);
        let is_well = |host: &usize| world.status(*host).mirrors.iter().all(|mirror| mirror.caught_up);
        let primary =
            (0..2).filter(is_well).find(|host| world.is_ready(*host) && can_take_over(world, *host));
        if let Some(primary) = primary.filter(|_| world.confirmed() > confirmed) {
            return primary;
        }
    }
    panic!("no progress: {:?}", [world.status(0), world.status(1)]);
}

#[test]
fn a_mirror_whose_disk_hangs_lets_no_standby_fence_the_primary() {
    let mut world = pair(14, 3);
    world.cut(1, 2);
    let epoch = world.status(0).epoch;
    world.mirrors[1].disk_stuck_until = FOR_EVER;
    world.hosts[0].paused_until = world.now.time + 2 * SECOND;
    world.run(6 * SECOND);
    assert!(world.is_ready(0) && world.status(0).epoch == epoch && !can_take_over(&world, 0));
}

#[test]
fn a_standby_is_not_shown_as_ready_while_its_disk_or_an_idle_mirrors_hangs() {
    let disks: [fn(&mut World) -> &mut Time; 2] =
        [|world| &mut world.hosts[1].disk_stuck_until, |world| &mut world.mirrors[0].disk_stuck_until];
    for disk in disks {
        let mut world = pair(15, 3);
        world.kill_mirror(2);
        world.load = 0.0;
        world.run(3 * SECOND);
        *disk(&mut world) = FOR_EVER;
        world.run(5 * SECOND);
        assert!(!can_take_over(&world, 0));
        *disk(&mut world) = Time(0);
        world.run(2 * SECOND);
        assert!(can_take_over(&world, 0));
    }
}

#[test]
fn a_primary_that_cannot_commit_leaves_the_journal_to_a_standby_that_can() {
    let mut world = pair(16, 3);
    world.cut(0, 1);
    world.mirrors[0].disk_stuck_until = FOR_EVER;
    assert!(time_until_ready(&mut world, 1) < 14 * SECOND);
}

#[test]
fn a_primary_whose_machines_disk_hangs_commits_on_the_other_mirrors() {
    let mut world = pair(16, 3);
    world.hosts[0].disk_stuck_until = FOR_EVER;
    world.mirrors[0].disk_stuck_until = FOR_EVER;
    assert!(crate::commits(&mut world) && world.is_ready(0));
}

#[test]
fn a_slow_standby_leaves_the_journal_to_the_one_that_has_taken_over() {
    let mut world = pair(17, 3);
    let slow = world.add_host(0);
    world.instances.insert(slow, 3);
    world.boot(slow);
    world.run(3 * SECOND);
    world.hosts[slow].disk_stuck_until = world.now.time + 5 * SECOND;
    world.kill(0);
    world.run(10 * SECOND);
    assert!(world.is_ready(1) && can_take_over(&world, slow));
}

#[test]
fn a_takeover_does_not_wait_for_whichever_of_three_mirrors_is_lost_with_the_primary() {
    for mirror in 0..3 {
        let mut world = pair(18, 3);
        world.run(SECOND / 2);
        world.load = 0.0;
        world.run(2 * SECOND);
        world.mirrors[mirror].paused_until = FOR_EVER;
        world.hosts[0].paused_until = FOR_EVER;
        assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
    }
}

#[test]
fn a_standby_that_the_journal_outgrows_says_so_while_the_primary_runs() {
    let mut world = pair(19, 3);
    world.hosts[1].service.as_mut().unwrap().machine_mut().is_older = true;
    world.run(5 * SECOND);
    assert!(world.hosts[1].halted.as_deref().is_some_and(is_outgrown) && world.is_ready(0));
}
