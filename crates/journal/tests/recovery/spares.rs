//! Mirrors that are replaced while their journal runs, with and without a standby.

use tallow_journal::{Eager, FileId, MirrorChange, MirrorLists};
use tallow_wire::{PublicKey, Time};

use crate::standbys::{can_take_over, pair, pair_with_spares, time_until_ready};
use crate::world::World;
use crate::{FOR_EVER, SECOND, busy, restart_empty};

pub fn members(world: &World, host: usize) -> Vec<usize> {
    let place = |key: PublicKey| world.mirrors.iter().position(|mirror| mirror.key == key).unwrap();
    let mut places: Vec<_> = world.status(host).mirrors.iter().map(|mirror| place(mirror.key)).collect();
    places.sort_unstable();
    places
}

/// The operator's command, with the config's lists.
pub fn configure(world: &mut World, host: usize) {
    while !world.is_ready(host) {
        assert!(world.hosts[host].halted.is_none() && world.now.time < Time(0) + 600 * SECOND);
        world.step();
    }
    let settings = world.journals[0].settings.clone();
    let change = MirrorChange::Set(MirrorLists { mirrors: settings.mirrors, spares: settings.spares });
    world.hosts[host].with(world.now, |process, io| process.change_mirrors(io, Some(change)).unwrap());
}

#[test]
fn a_spare_replaces_a_lost_mirror_under_load_and_a_start_from_nothing_finds_it() {
    let mut world = busy(2, Eager::Mirrors);
    world.journals[0].settings.spares = vec![world.add_mirror(), world.add_mirror()];
    configure(&mut world, 0);
    world.run(8 * SECOND);
    assert!(members(&world, 0) == [0, 1] && world.mirrors[2].disk.files.is_empty());

    for (lost, left) in [(1, [0, 2]), (0, [2, 3])] {
        world.kill_mirror(lost);
        for _ in 0..8 {
            let confirmed = world.confirmed();
            world.run(SECOND);
            assert!(world.confirmed() > confirmed + 50);
        }
        assert_eq!(members(&world, 0), left);
        restart_empty(&mut world);
        world.expect_progress();
    }
}

#[test]
fn a_mirror_that_is_soon_back_keeps_its_place() {
    let mut world = pair_with_spares(1, 3, 1);
    world.kill_mirror(1);
    world.run(3 * SECOND);
    world.boot_mirror(1);
    world.run(10 * SECOND);
    assert_eq!(members(&world, 0), [0, 1, 2]);
}

#[test]
fn a_standby_takes_over_after_an_idle_primary_has_replaced_a_silent_mirror() {
    let mut world = pair_with_spares(2, 3, 1);
    world.load = 0.0;
    world.mirrors[0].paused_until = FOR_EVER;
    world.run(20 * SECOND);
    assert!(members(&world, 0) == [1, 2, 3] && can_take_over(&world, 0) && can_take_over(&world, 1));
    world.hosts[0].paused_until = FOR_EVER;
    assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
    assert_eq!(members(&world, 1), [1, 2, 3]);
}

#[test]
fn mirrors_that_were_replaced_and_come_back_give_a_standby_nothing() {
    let mut world = pair_with_spares(3, 3, 3);
    world.kill(1);
    for lost in 0..3 {
        world.cut(0, lost);
        world.run(10 * SECOND);
    }
    assert_eq!(members(&world, 0), [3, 4, 5]);
    let epoch = world.status(0).epoch;
    // The standby's config and disk know only the first three, and it can reach no others.
    (3..6).for_each(|mirror| world.cut(1, mirror));
    world.boot(1);
    world.run(10 * SECOND);
    assert!(!world.is_ready(1) && world.is_ready(0) && world.status(0).epoch == epoch);
}

/// The old mirror and the standby could otherwise commit on one side, and the primary and the new one on the other.
#[test]
fn a_mirror_that_the_standbys_config_does_not_name_does_not_split_the_journal() {
    let mut world = pair(4, 3);
    let old = world.journals[0].settings.mirrors.clone();
    world.journals[0].settings.mirrors[1] = world.add_mirror();
    configure(&mut world, 0);
    world.run(5 * SECOND);
    assert_eq!(members(&world, 0), [0, 2, 3]);
    world.journals[0].settings.mirrors = old;

    world.cut(0, 0);
    world.run(10 * SECOND);
    assert!(world.is_ready(0) && !world.is_ready(1));
    world.hosts[0].paused_until = FOR_EVER;
    time_until_ready(&mut world, 1);
    world.hosts[0].paused_until = Time(0);
    world.run(3 * SECOND);
    assert!(!world.is_ready(0));
}

#[test]
fn a_spare_replaces_a_mirror_that_answers_but_cannot_write() {
    let faults: [fn(&mut World); 3] = [
        |world| world.mirrors[1].disk_stuck_until = FOR_EVER,
        |world| world.mirrors[1].archives_stuck = true,
        |world| world.mirrors[1].unwritable = Some(FileId::Archive(world.hosts[0].key)),
    ];
    for fault in faults {
        let mut world = pair_with_spares(5, 3, 2);
        world.expects_closing = true;
        fault(&mut world);
        world.mirrors[3].disk_stuck_until = FOR_EVER;
        world.run(20 * SECOND);
        assert_eq!(members(&world, 0), [0, 2, 4], "the first spare hangs too");
    }
}

#[test]
fn a_new_mirror_that_has_nothing_yet_is_shown_as_behind() {
    let mut world = pair_with_spares(6, 3, 1);
    world.journals[0].settings.mirrors[1] = world.add_mirror();
    world.kill_mirror(4);
    configure(&mut world, 0);
    world.run(8 * SECOND);
    let caught_up = |world: &World| Vec::from_iter(world.status(0).mirrors.iter().map(|it| it.caught_up));
    assert_eq!(caught_up(&world), [true, true, true, false]);
    world.boot_mirror(4);
    world.run(3 * SECOND);
    assert!(members(&world, 0) == [0, 2, 4] && caught_up(&world) == [true; 3]);
}
