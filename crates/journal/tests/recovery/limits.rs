//! Journals that outgrow a mirror.

use tallow_journal::{Eager, FileId};

use crate::standbys::{pair, time_until_ready};
use crate::world::World;
use crate::{SECOND, restart_empty};

/// Journal 0 also takes `bytes` of history ten times a second.
fn run_with_a_hog(world: &mut World, seconds: u32, bytes: usize) {
    for _ in 0..seconds * 10 {
        if !is_stalled(world, 0) {
            world.hosts[0]
                .with(world.now, |process, io| process.call(io, |chain, cx| chain.extend(cx, 1, bytes)));
        }
        world.run(SECOND / 10);
    }
}

fn is_stalled(world: &World, host: usize) -> bool {
    world.status(host).stalled
}

fn assert_only_the_first_is_refused(world: &mut World) {
    let before = [0, 1].map(|journal| world.journals[journal].confirmed.len());
    for _ in 0..100 {
        world.run(SECOND / 10);
        assert!(is_stalled(world, 0) && !is_stalled(world, 1));
    }
    assert_eq!(world.journals[0].confirmed.len(), before[0]);
    assert!(world.journals[1].confirmed.len() > before[1] + 100);
    for mirror in 0..2 {
        assert_eq!(world.mirrors[mirror].halted, None);
        assert_eq!([0, 1].map(|host| world.status(host).mirrors[mirror].caught_up), [false, true]);
        assert!(world.status(0).mirrors[mirror].refusal.as_ref().unwrap().contains("its share"));
    }
}

fn shared() -> World {
    let mut world = World::new(7, 2, 2, Eager::Mirrors);
    (world.load, world.expects_closing) = (0.05, true);
    world.run(SECOND);
    world
}

#[test]
fn the_journal_that_fills_its_mirrors_disks_is_refused_alone_and_goes_on_when_there_is_room() {
    let mut world = shared();
    world.mirrors.iter_mut().for_each(|mirror| mirror.disk.capacity = Some(8 << 20));
    run_with_a_hog(&mut world, 50, 20_000);
    assert_only_the_first_is_refused(&mut world);
    assert!(world.mirrors[0].disk.files[&FileId::Archive(world.hosts[0].key)].len() > 3 << 20);

    world.mirrors.iter_mut().for_each(|mirror| mirror.disk.capacity = Some(32 << 20));
    world.expect_progress();
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn the_journal_that_fills_its_mirrors_memory_is_refused_alone() {
    let mut world = shared();
    world.memory_bytes = 3 << 20;
    for mirror in 0..2 {
        world.kill_mirror(mirror);
        world.boot_mirror(mirror);
    }
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = 2 << 20;
    run_with_a_hog(&mut world, 10, 20_000);
    assert_only_the_first_is_refused(&mut world);
}

#[test]
fn an_archive_that_cannot_be_written_stops_no_mirror() {
    let mut world = shared();
    let archive = FileId::Archive(world.hosts[0].key);
    world.mirrors[0].unwritable = Some(archive);
    run_with_a_hog(&mut world, 10, 20_000);
    assert_eq!(world.mirrors[0].halted, None);
    assert_eq!([0, 1].map(|host| world.status(host).mirrors[0].caught_up), [false, true]);
    world.mirrors[0].unwritable = None;
    world.expect_progress();
}

#[test]
fn a_start_does_not_write_again_what_the_copies_hold() {
    const LOG_BYTES: usize = 1 << 20;
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.load = 0.0;
    world.run(SECOND);
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = LOG_BYTES;
    world.hosts[0].with(world.now, |process, io| process.call(io, |chain, cx| chain.pad(cx, 64 << 10)));
    world.run(60 * SECOND);
    let logs = |world: &World| {
        let disks = world.mirrors.iter().map(|mirror| &mirror.disk).chain([&world.hosts[0].disk]);
        let logs = disks.flat_map(|disk| [0, 1].map(|turn| disk.files.get(&FileId::Log(turn)).cloned()));
        logs.map(Option::unwrap_or_default).collect::<Vec<_>>()
    };
    let before = logs(&world);
    assert!(before.concat().len() > 3 * LOG_BYTES);
    for _ in 0..2 {
        world.kill(0);
        world.boot(0);
        world.run(5 * SECOND);
        assert!(world.is_ready(0));
    }
    for (after, before) in logs(&world).iter().zip(before) {
        let kept = after.iter().zip(before).filter(|(after, before)| *after == before).count();
        assert!(after.len() - kept < LOG_BYTES / 10);
    }

    // Each copy reads back as the whole log.
    for mirror in 0..2 {
        world.kill_mirror(mirror);
        world.boot_mirror(mirror);
    }
    world.load = 0.2;
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
#[ignore = "takes 13 GiB of memory, and a minute"]
fn a_log_of_over_a_gibibyte_commits_restarts_and_is_restored() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.load = 0.0;
    world.run(SECOND);
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = 400 << 20;
    let mut write = |mebibytes: usize| {
        for _ in 0..mebibytes / 4 {
            world.hosts[0]
                .with(world.now, |process, io| process.call(io, |chain, cx| chain.pad(cx, 4 << 20)));
            world.run(SECOND / 5);
        }
    };
    // The first checkpoint enters beside as much again, and the second is due at 1,200.
    write(700);
    assert!(!is_stalled(&world, 0));
    world.load = 0.2;
    restart_empty(&mut world);
    (0..5).for_each(|_| world.run(20 * SECOND));
    world.expect_progress();
}

/// Mirror 0 of a pair refuses the primary, and has fallen far behind.
fn pair_with_a_full_mirror() -> World {
    let mut world = pair(7, 3);
    world.expects_closing = true;
    world.mirrors[0].disk.capacity = Some(600 << 10);
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = 64 << 10;
    world.run(10 * SECOND);
    assert!(world.status(0).mirrors[0].refusal.is_some() && world.mirrors[0].halted.is_none());
    world
}

#[test]
fn a_standby_fences_no_primary_while_a_mirror_has_no_room_for_its_log() {
    let mut world = pair_with_a_full_mirror();
    world.cut(1, 2);
    (0..3).for_each(|mirror| world.cut(0, mirror));
    world.run(3 * SECOND);
    let waiting_for = world.status(1).waiting_for;
    // The primary's links first. With mirror 2 the standby has room, and may replace a primary that is still silent.
    world.cuts.clear();
    world.cut(1, 2);
    world.run(SECOND);
    world.cuts.clear();
    world.run(SECOND);
    let confirmed = world.confirmed();
    world.run(SECOND);
    assert!(world.is_ready(0) && world.confirmed() > confirmed + 50);
    assert!(waiting_for.is_some_and(|what| what.starts_with("room")));

    world.cut(1, 2);
    world.kill(0);
    world.run(3 * SECOND);
    world.mirrors[0].disk.capacity = None;
    assert!(time_until_ready(&mut world, 1) < 6 * SECOND);
}

#[test]
fn a_full_mirror_stops_no_start_that_can_do_without_it() {
    let mut world = pair_with_a_full_mirror();
    world.kill(0);
    assert!(time_until_ready(&mut world, 1) < 2 * SECOND);

    // After a power cut its word is needed, but not its disk.
    world.run(SECOND);
    world.kill(1);
    for mirror in 0..3 {
        world.kill_mirror(mirror);
        world.boot_mirror(mirror);
    }
    world.boot(1);
    time_until_ready(&mut world, 1);

    let mut world = shared();
    world.mirrors[0].disk.capacity = Some(600 << 10);
    world.hosts[0].service.as_mut().unwrap().machine_mut().ballast_bytes = 64 << 10;
    world.run(10 * SECOND);
    world.kill(0);
    world.boot(0);
    time_until_ready(&mut world, 0);
}
