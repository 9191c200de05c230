//! Starts from a config that names other mirrors than the journal does, and from copies that are all empty.

use tallow_journal::{Eager, MirrorChange, MirrorLists};

use crate::spares::{configure, members};
use crate::standbys::pair;
use crate::world::World;
use crate::{SECOND, busy, expect_halt, restart_empty, wipe_mirror};

fn restart(world: &mut World) {
    world.kill(0);
    world.boot(0);
}

/// Under no load, so that the mirrors that leave look as good as they can.
fn move_both_mirrors(world: &mut World) {
    world.load = 0.0;
    for old in 0..2 {
        world.journals[0].settings.mirrors[old] = world.add_mirror();
        configure(world, 0);
        world.run(3 * SECOND);
    }
    world.load = 0.2;
    world.run(2 * SECOND);
}

#[test]
fn a_config_from_before_both_mirrors_moved_finds_the_new_ones_or_waits() {
    let mut world = busy(2, Eager::Mirrors);
    let backup = world.journals[0].settings.clone();
    move_both_mirrors(&mut world);
    world.journals[0].settings = backup;
    (2..4).for_each(|mirror| world.cut(0, mirror));
    restart_empty(&mut world);
    world.run(5 * SECOND);
    assert!(world.status(0).waiting_for.is_some_and(|what| what.contains("the config does not name")));
    world.cuts.clear();
    world.expect_progress();
}

#[test]
fn a_config_from_before_a_spare_was_added_starts_after_that_has_stepped_in() {
    let mut world = busy(2, Eager::Mirrors);
    world.journals[0].settings.spares = vec![world.add_mirror()];
    configure(&mut world, 0);
    world.kill_mirror(0);
    world.run(8 * SECOND);
    world.journals[0].settings.spares.clear();
    restart_empty(&mut world);
    world.run(2 * SECOND);
    assert!(world.is_ready(0));
}

/// As the guide to recovery says: the operator vouches, and then names the new mirror.
fn start_without(world: &mut World, lost: usize) {
    world.journals[0].settings.mirrors[lost] = world.add_mirror();
    restart(world);
    world.run(2 * SECOND);
    assert!(world.waits_for(0, "tallow vouch"));
    world.vouch(0).unwrap();
    configure(world, 0);
    world.expect_progress();
}

#[test]
fn a_stopped_process_takes_a_new_mirror_for_a_lost_one_even_if_it_once_had_a_spare() {
    let mut world = busy(2, Eager::Mirrors);
    for spares in [vec![world.add_mirror()], Vec::new()] {
        world.journals[0].settings.spares = spares;
        configure(&mut world, 0);
        world.expect_progress();
    }
    world.kill_mirror(0);
    start_without(&mut world, 0);
    assert_eq!(members(&world, 0), [1, 3]);
}

#[test]
fn a_process_can_gain_a_third_mirror_and_lose_it() {
    let mut world = busy(2, Eager::Mirrors);
    let third = world.add_mirror();
    world.journals[0].settings.mirrors.push(third);
    configure(&mut world, 0);
    world.expect_progress();
    assert_eq!(members(&world, 0), [0, 1, 2]);
    world.kill_mirror(0);
    world.journals[0].settings.mirrors.remove(0);
    restart(&mut world);
    configure(&mut world, 0);
    world.expect_progress();
    assert_eq!(members(&world, 0), [1, 2]);
}

#[test]
fn no_start_takeover_or_reload_changes_the_voters_and_status_says_that_the_config_differs() {
    let mut world = pair(3, 3);
    let mirrors = [world.journals[0].settings.mirrors[1..].to_vec(), vec![world.add_mirror()]].concat();
    world.journals[0].settings.mirrors = mirrors.clone();
    let events: [&dyn Fn(&mut World); 3] = [
        &|world| {
            let lists = MirrorLists { mirrors: mirrors.clone(), spares: Vec::new() };
            world.hosts[0].with(world.now, |process, io| process.look_for_mirrors(io, lists).unwrap());
        },
        &restart,
        &|world| (world.kill(1), world.boot(1), world.kill(0)).0,
    ];
    for event in events {
        event(&mut world);
        world.run(10 * SECOND);
        let primary = (0..2).find(|host| world.is_ready(*host)).unwrap();
        assert!(members(&world, primary) == [0, 1, 2] && world.mirrors[3].disk.files.is_empty());
        assert!(world.status(primary).config_problem().is_some_and(|it| it.contains("tallow mirrors apply")));
    }
    configure(&mut world, 1);
    world.run(3 * SECOND);
    assert!(members(&world, 1) == [1, 2, 3] && world.status(1).config_problem().is_none());
}

#[test]
fn no_command_leaves_a_standby_fewer_than_three_mirrors_and_none_is_taken_by_a_standby() {
    let mut world = pair(4, 3);
    let change = Some(MirrorChange::Remove(world.mirrors[0].key));
    for (host, words) in [(0, "three to five"), (1, "only the instance that serves")] {
        let answer =
            world.hosts[host].with(world.now, |process, io| process.change_mirrors(io, change.clone()));
        assert!(answer.unwrap().is_err_and(|why| why.contains(words)));
    }
}

#[test]
fn no_journal_is_begun_before_the_spares_have_answered() {
    let mut world = busy(2, Eager::Mirrors);
    world.journals[0].settings.spares = vec![world.add_mirror(), world.add_mirror()];
    configure(&mut world, 0);
    for mirror in 0..2 {
        world.kill_mirror(mirror);
        world.run(8 * SECOND);
    }
    world.kill(0);
    (0..2).for_each(|mirror| wipe_mirror(&mut world, mirror));
    world.mirrors[2..].iter_mut().for_each(|spare| spare.paused_until = world.now.time + 2 * SECOND);
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn only_a_first_start_takes_empty_copies_for_a_new_journal() {
    let mut world = busy(2, Eager::Mirrors);
    let backup = world.journals[0].settings.clone();
    move_both_mirrors(&mut world);
    world.journals[0].settings = backup;
    world.journals[0].settings.may_begin = false;
    (0..2).for_each(|mirror| wipe_mirror(&mut world, mirror));
    restart_empty(&mut world);
    expect_halt(&mut world, 0, "no copy has the journal");
}

#[test]
fn an_empty_instance_and_empty_mirrors_leave_the_journal_to_the_last_copy() {
    let mut world = pair(1, 3);
    world.journals[0].settings.may_begin = false;
    world.kill(0);
    world.run(3 * SECOND);
    world.hosts[1].paused_until = world.now.time + 3 * SECOND;
    (0..3).for_each(|mirror| wipe_mirror(&mut world, mirror));
    restart_empty(&mut world);
    world.run(8 * SECOND);
    assert!(world.is_ready(1) && !world.is_ready(0));
}

#[test]
fn one_command_can_replace_all_mirrors_and_add_a_fourth() {
    let mut world = pair(2, 3);
    world.journals[0].settings.mirrors = (0..4).map(|_| world.add_mirror()).collect();
    configure(&mut world, 0);
    world.expect_progress();
    assert_eq!(members(&world, 0), [3, 4, 5, 6]);
    (0..3).for_each(|mirror| world.kill_mirror(mirror));
    world.kill(1);
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn a_stopped_process_takes_a_new_mirror_for_one_whose_disk_hangs() {
    let mut world = busy(2, Eager::Mirrors);
    world.mirrors[0].disk_stuck_until = crate::FOR_EVER;
    start_without(&mut world, 0);
    assert_eq!(members(&world, 0), [1, 2]);
}

/// Mirror 2 has replaced mirror 0, and has the last commits, which mirror 1 missed. Returns the folder from before.
fn with_a_former_mirror_in_the_config() -> (World, crate::random::Files) {
    let mut world = busy(2, Eager::Mirrors);
    world.load = 0.0;
    world.run(2 * SECOND);
    let (config, folder) = (world.journals[0].settings.clone(), world.hosts[0].disk.files.clone());
    world.journals[0].settings.mirrors[0] = world.add_mirror();
    configure(&mut world, 0);
    world.run(3 * SECOND);
    world.cut(0, 1);
    world.load = 0.2;
    world.run(SECOND);
    world.kill(0);
    world.cuts = vec![(0, 2)];
    world.journals[0].settings = config;
    (world, folder)
}

#[test]
fn a_former_mirror_that_was_emptied_replaces_a_lost_one() {
    let (mut world, _) = with_a_former_mirror_in_the_config();
    wipe_mirror(&mut world, 0);
    world.boot(0);
    world.run(2 * SECOND);
    world.vouch(0).unwrap();
    configure(&mut world, 0);
    world.expect_progress();
    assert_eq!(members(&world, 0), [0, 1]);
}

#[test]
fn a_former_mirror_does_not_stand_in_with_its_old_log_or_beside_an_old_folder() {
    for has_old_folder in [false, true] {
        let (mut world, folder) = with_a_former_mirror_in_the_config();
        if has_old_folder {
            world.hosts[0].disk.files = folder;
            wipe_mirror(&mut world, 0);
        }
        world.boot(0);
        world.run(5 * SECOND);
        assert!(!world.is_ready(0));
        world.cuts.clear();
        world.expect_progress();
    }
}
