//! Bits that rot, sectors that cannot be read, and writes that hang.

use tallow_journal::memory::MemoryDisk;
use tallow_journal::{Eager, FileId};
use tallow_wire::Time;

use crate::world::{Index, World};
use crate::{FOR_EVER, POLICIES, SECOND, busy, expect_halt, restart_empty, wipe_mirror};

type Harm = fn(&mut MemoryDisk, FileId, usize);

const ROT: Harm = |disk, file, at| disk.files.get_mut(&file).unwrap()[at] ^= 1;
const BAD_SECTOR: Harm = |disk, file, at| _ = disk.bad_bytes.insert((file, at as u64));
const CUT: Harm = |disk, file, at| disk.files.get_mut(&file).unwrap().truncate(at);

fn archive(world: &World) -> FileId {
    FileId::Archive(world.hosts[0].key)
}

/// Copy 0 is the own disk.
fn disk(world: &mut World, copy: usize) -> &mut MemoryDisk {
    if copy == 0 { &mut world.hosts[0].disk } else { &mut world.mirrors[copy - 1].disk }
}

/// Returns the sound archive.
fn harm_archive(world: &mut World, copy: usize, harm: Harm, at: usize) -> Vec<u8> {
    let file = archive(world);
    let sound = disk(world, copy).files[&file].clone();
    harm(disk(world, copy), file, at);
    sound
}

fn assert_sound(world: &mut World, sound: &[u8]) {
    let file = archive(world);
    for copy in 0..=world.mirrors.len() {
        let disk = disk(world, copy);
        assert!(disk.files[&file].starts_with(sound) && disk.bad_bytes.is_empty(), "copy {copy}");
    }
}

/// Past the first scrub, so that only a refill reads the archive.
fn scrubbed() -> World {
    let mut world = busy(2, Eager::Mirrors);
    world.run(5 * SECOND);
    world
}

#[test]
fn damage_in_the_own_archive_is_repaired_and_not_copied_to_the_mirrors() {
    for (harm, at) in [(ROT, 0), (ROT, 3), (ROT, 5_000), (BAD_SECTOR, 5_000), (CUT, 5_000)] {
        let mut world = scrubbed();
        let sound = harm_archive(&mut world, 0, harm, at);
        for mirror in 0..2 {
            wipe_mirror(&mut world, mirror);
            world.expect_progress();
        }
        assert_sound(&mut world, &sound);
        restart_empty(&mut world);
        world.expect_progress();
    }
}

#[test]
fn a_refill_is_pieced_together_from_copies_that_are_damaged_in_different_places() {
    let mut world = scrubbed();
    let sound = harm_archive(&mut world, 0, ROT, 5_000);
    harm_archive(&mut world, 2, ROT, 9_000);
    wipe_mirror(&mut world, 0);
    world.expect_progress();
    world.run(10 * SECOND);
    assert_sound(&mut world, &sound);
}

#[test]
fn a_mirror_is_not_caught_up_while_no_copy_can_give_it_a_sound_archive() {
    let mut world = scrubbed();
    harm_archive(&mut world, 0, ROT, 5_000);
    harm_archive(&mut world, 2, ROT, 5_000);
    wipe_mirror(&mut world, 0);
    let before = world.confirmed();
    world.run(5 * SECOND);
    assert!(world.confirmed() > before + 300 && !world.status(0).mirrors[0].caught_up);
    assert!(world.mirrors[0].disk.files[&archive(&world)].len() <= 5_000);
}

#[test]
fn a_restore_is_verified_even_when_the_index_needs_none_of_it() {
    for mirror in [1, 2] {
        let mut world = World::new(7, 1, 2, Eager::Mirrors);
        world.journals[0].kept_index = Some(Index::default());
        restart_empty(&mut world);
        world.run(5 * SECOND);
        let sound = harm_archive(&mut world, mirror, ROT, 5_000);
        restart_empty(&mut world);
        world.expect_progress();
        assert!(world.hosts[0].disk.files[&archive(&world)].starts_with(&sound[..10_000]));
    }
}

#[test]
fn a_start_restores_around_damage_in_every_copy() {
    for harm in [ROT, BAD_SECTOR, CUT] {
        let mut world = World::new(7, 1, 2, Eager::Mirrors);
        world.padding = 10_000;
        world.run(5 * SECOND);
        let sound = harm_archive(&mut world, 0, harm, 5_000);
        harm_archive(&mut world, 1, harm, 1_500_000);
        harm_archive(&mut world, 2, ROT, 700_000);
        world.kill(0);
        world.boot(0);
        world.expect_progress();
        world.run(25 * SECOND);
        assert_sound(&mut world, &sound);
    }
}

#[test]
fn the_scrub_repairs_any_one_archive_without_a_restart() {
    for (copy, harm) in (0..3).flat_map(|copy| [ROT, BAD_SECTOR, CUT].map(|harm| (copy, harm))) {
        let mut world = scrubbed();
        world.load = 0.0;
        world.run(2 * SECOND);
        let sound = harm_archive(&mut world, copy, harm, 5_000);
        world.now.time = world.now.time + 3_600 * SECOND;
        world.run(5 * SECOND);
        assert_sound(&mut world, &sound);
    }
}

#[test]
fn a_mirror_whose_archive_ends_inside_a_group_is_refilled() {
    let mut world = scrubbed();
    world.kill_mirror(0);
    let sound = harm_archive(&mut world, 1, CUT, 5_001);
    world.boot_mirror(0);
    world.expect_progress();
    assert_sound(&mut world, &sound);
}

#[test]
fn a_log_that_cannot_be_read_counts_as_damage_and_is_repaired() {
    for (copy, turn) in [(0, 0), (0, 1), (1, 0), (2, 1)] {
        let mut world = busy(2, Eager::Mirrors);
        world.kill(0);
        (0..2).for_each(|mirror| world.kill_mirror(mirror));
        BAD_SECTOR(disk(&mut world, copy), FileId::Log(turn), 100);
        (0..2).for_each(|mirror| world.boot_mirror(mirror));
        world.boot(0);
        world.expect_progress();
        world.run(2 * SECOND);
        assert!(disk(&mut world, copy).bad_bytes.is_empty());
    }
}

#[test]
fn a_log_that_cannot_be_read_is_left_as_it_is_without_mirrors() {
    let mut world = busy(0, Eager::Mirrors);
    world.kill(0);
    BAD_SECTOR(&mut world.hosts[0].disk, FileId::Log(0), 100);
    world.boot(0);
    expect_halt(&mut world, 0, "cannot read journal-0");
    world.hosts[0].disk.bad_bytes.clear();
    world.boot(0);
    world.expect_progress();
}

#[test]
fn without_mirrors_damage_to_the_last_write_loses_nothing_that_was_confirmed() {
    for steps in 0..40 {
        let mut world = busy(0, Eager::Mirrors);
        world.load = 0.0;
        (0..steps).for_each(|_| world.step());
        world.hosts[0].with(world.now, |process, io| process.call(io, |chain, cx| chain.extend(cx, 1, 10)));
        let (confirmed, mut last) = (world.confirmed(), None);
        while world.confirmed() == confirmed || steps > 20 && !world.hosts[0].disk.in_flight.is_empty() {
            let writes = &world.hosts[0].disk.in_flight;
            let write = writes.iter().find(|write| matches!(write.file, FileId::Log(_)));
            let (write, syncs) = (write.map(|write| (write.file, write.offset)), world.hosts[0].syncs);
            world.step();
            last = write.filter(|_| world.hosts[0].syncs > syncs).or(last);
        }
        world.hosts[0].disk.in_flight.clear();
        world.kill(0);
        let (file, offset) = last.unwrap();
        ROT(&mut world.hosts[0].disk, file, offset as usize + 20);
        world.boot(0);
        world.load = 0.2;
        world.expect_progress();
    }
}

#[test]
fn a_process_that_restarts_before_any_pass_ends_scrubs_all_of_its_archive() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    (world.padding, world.journals[0].kept_index) = (10_000, Some(Index::default()));
    restart_empty(&mut world);
    world.run(5 * SECOND);
    world.load = 0.0;
    let sound = harm_archive(&mut world, 1, ROT, 1_800_000);
    for _ in 0..20 {
        world.kill(0);
        world.boot(0);
        world.run(7 * SECOND);
    }
    assert_sound(&mut world, &sound);
}

#[test]
fn a_mirror_whose_writes_hang_is_shown_as_behind_until_they_end() {
    let hangs: [fn(&mut World); 2] = [
        |world| world.mirrors[1].disk_stuck_until = FOR_EVER,
        |world| world.mirrors[1].archives_stuck = true,
    ];
    let caught_up = |world: &World| [0, 1].map(|mirror| world.status(0).mirrors[mirror].caught_up);
    for (eager, (hang, load)) in
        POLICIES.into_iter().flat_map(|it| [(it, (hangs[0], 0.002)), (it, (hangs[1], 0.2))])
    {
        let mut world = busy(2, eager);
        world.load = load;
        hang(&mut world);
        world.run(6 * SECOND);
        for second in 0..20 {
            assert_eq!(caught_up(&world), [true, false]);
            if second == 10 {
                world.cut(0, 1);
                world.cuts.clear();
            }
            world.run(SECOND);
        }
        (world.mirrors[1].disk_stuck_until, world.mirrors[1].archives_stuck) = (Time(0), false);
        world.run(2 * SECOND);
        assert_eq!(caught_up(&world), [true, true]);
    }
}

/// With no new history, only the log can show it.
#[test]
fn a_mirror_whose_log_alone_hangs_is_shown_as_behind() {
    for eager in POLICIES {
        let mut world = busy(2, eager);
        world.load = 0.0;
        world.run(30 * SECOND);
        world.mirrors[1].disk_stuck_until = FOR_EVER;
        for _ in 0..6 {
            world.hosts[0].with(world.now, |process, io| process.call(io, |chain, cx| chain.note(cx)));
            world.run(SECOND);
        }
        assert_eq!([0, 1].map(|mirror| world.status(0).mirrors[mirror].caught_up), [true, false]);
    }
}

#[test]
fn the_scrub_goes_on_past_a_group_that_is_lost_in_every_copy() {
    for lost_at in [3, 100] {
        let mut world = busy(2, Eager::Mirrors);
        let sound = harm_archive(&mut world, 1, ROT, 9_000);
        (0..3).for_each(|copy| drop(harm_archive(&mut world, copy, ROT, lost_at)));
        world.kill_mirror(1);
        world.boot_mirror(1);
        world.run(15 * SECOND);
        assert_eq!(world.mirrors[0].disk.files[&archive(&world)][9_000], sound[9_000]);
    }
}
