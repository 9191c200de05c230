//! A mirror that has restarted, or lost time, may have gone back. It does not vouch for itself.

use std::time::Duration;

use tallow_journal::{Eager, is_fenced};
use tallow_wire::Time;

use crate::standbys::{can_take_over, heal, pair, time_until_ready};
use crate::world::World;
use crate::{FOR_EVER, SECOND, busy, commits, expect_halt, restart_mirror, wipe_mirror};

fn put_back(world: &mut World, mirror: usize, files: crate::random::Files) {
    world.kill_mirror(mirror);
    world.mirrors[mirror].disk.files = files;
    world.boot_mirror(mirror);
}

fn confirms_nothing(world: &mut World, span: Duration) -> bool {
    world.run(SECOND);
    let confirmed = world.confirmed();
    world.run(span);
    world.confirmed() == confirmed
}

#[test]
fn a_standby_waits_for_the_third_mirror_when_another_may_have_lost_its_commits() {
    let mut world = pair(1, 3);
    world.cut(0, 1);
    world.run(SECOND);
    let backup = world.mirrors[0].disk.files.clone();
    world.run(SECOND);
    world.kill(0);
    world.kill_mirror(2);
    put_back(&mut world, 0, backup);
    world.run(10 * SECOND);
    assert!(world.waits_for(1, &format!("mirror {} to answer", world.mirrors[2].key)));
    world.boot_mirror(2);
    time_until_ready(&mut world, 1);
}

#[test]
fn after_a_power_cut_either_instance_starts_even_on_an_empty_disk() {
    for host in 0..2 {
        let mut world = pair(2, 3);
        world.kill(0);
        time_until_ready(&mut world, 1);
        world.run(2 * SECOND);
        world.kill(1);
        world.hosts[host].disk.files.clear();
        (0..3).for_each(|mirror| restart_mirror(&mut world, mirror));
        world.boot(host);
        time_until_ready(&mut world, host);
    }
}

#[test]
fn a_mirror_that_restarts_under_an_idle_primary_is_soon_a_witness_again() {
    let mut world = pair(3, 3);
    world.load = 0.0;
    for mirror in 0..2 {
        world.run(3 * SECOND);
        restart_mirror(&mut world, mirror);
    }
    world.run(SECOND);
    world.kill(0);
    world.kill_mirror(2);
    assert!(time_until_ready(&mut world, 1) < SECOND);
}

#[test]
fn a_mirror_that_is_put_back_does_not_let_the_replaced_primary_commit() {
    for has_memory in [false, true] {
        let mut world = pair(4, 3);
        let (backup, snapshot) = (world.mirrors[0].disk.files.clone(), world.freeze_mirror(0));
        world.run(SECOND);
        (0..3).for_each(|mirror| world.cut(0, mirror));
        world.cut(1, 2);
        time_until_ready(&mut world, 1);
        world.run(3 * SECOND);
        if has_memory {
            world.thaw_mirror(0, snapshot)
        } else {
            put_back(&mut world, 0, backup)
        }
        world.cuts = vec![(0, 1), (1, 0), (1, 2)];
        assert!(confirms_nothing(&mut world, 3 * SECOND));
        world.cuts.clear();
        world.run(SECOND);
        assert!(world.hosts[0].halted.as_deref().is_some_and(is_fenced) && world.is_ready(1));
    }
}

#[test]
fn nor_does_it_let_a_fenced_twin_commit() {
    let mut world = busy(2, Eager::Mirrors);
    (0..2).for_each(|mirror| world.cut(0, mirror));
    let (backup, twin) = (world.mirrors[0].disk.files.clone(), world.add_host(0));
    world.boot(twin);
    world.run(2 * SECOND);
    world.hosts[twin].paused_until = FOR_EVER;
    put_back(&mut world, 0, backup);
    world.cuts = vec![(0, 1)];
    assert!(confirms_nothing(&mut world, 10 * SECOND));
}

#[test]
fn a_mirror_that_is_put_back_with_its_memory_is_no_witness_for_a_takeover() {
    let mut world = pair(13, 3);
    world.kill(1);
    let snapshot = world.freeze_mirror(0);
    world.run(SECOND);
    world.cut(0, 1);
    world.run(3 * SECOND);
    world.kill(0);
    world.kill_mirror(2);
    world.thaw_mirror(0, snapshot);
    world.boot(1);
    world.run(10 * SECOND);
    assert!(world.waits_for(1, "tallow vouch"));
    world.boot_mirror(2);
    time_until_ready(&mut world, 1);
}

/// Its connection has lasted, so only the time in its reports can show that it may have been put back.
#[test]
fn a_mirror_that_has_lost_time_counts_again_only_after_a_poll() {
    for (pause, goes_on) in [(2 * SECOND, true), (4 * SECOND, false)] {
        let mut world = pair(14, 3);
        world.kill_mirror(2);
        world.mirrors[0].paused_until = world.now.time + pause;
        world.run(pause);
        assert_eq!(commits(&mut world), goes_on);
        world.boot_mirror(2);
        heal(&mut world);
    }
}

#[test]
fn a_primary_that_was_paused_blames_no_mirror_for_that() {
    let mut world = busy(2, Eager::Mirrors);
    world.kill_mirror(1);
    world.hosts[0].paused_until = world.now.time + 4 * SECOND;
    world.run(4 * SECOND);
    assert!(commits(&mut world));
}

#[test]
fn mirrors_that_were_polled_again_still_notice_within_a_second_that_a_busy_primary_has_frozen() {
    let mut world = pair(16, 3);
    world.mirrors.iter_mut().for_each(|mirror| mirror.paused_until = world.now.time + 4 * SECOND);
    world.run(8 * SECOND);
    world.hosts[0].paused_until = FOR_EVER;
    assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
}

#[test]
fn a_mirror_that_is_emptied_at_any_step_of_a_takeover_needs_no_operator() {
    for (steps, kills_standby) in (45..100).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut world = pair(5, 3);
        world.kill(0);
        (0..steps).for_each(|_| world.step());
        wipe_mirror(&mut world, 1);
        if kills_standby {
            world.kill(1);
            world.boot(1);
        }
        world.boot(0);
        world.run(8 * SECOND);
        assert!((0..2).any(|host| world.is_ready(host) && can_take_over(&world, host)), "{steps}");
    }
}

#[test]
fn of_four_mirrors_one_that_missed_a_takeover_is_used_while_another_is_down() {
    let mut world = pair(6, 4);
    world.kill_mirror(2);
    world.kill(0);
    time_until_ready(&mut world, 1);
    world.kill_mirror(1);
    world.boot_mirror(2);
    assert!(commits(&mut world));
}

#[test]
fn four_mirrors_commit_with_one_lost_while_the_others_restart_with_or_without_the_standby() {
    for has_standby in [false, true] {
        let mut world = pair(10, 4);
        if !has_standby {
            world.kill(1);
        }
        world.kill_mirror(0);
        for mirror in (1..4).chain(1..4) {
            restart_mirror(&mut world, mirror);
            assert!(commits(&mut world));
        }
        if has_standby {
            world.kill(0);
            assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
        }
    }
}

#[test]
fn three_voters_then_wait_for_the_lost_one_or_for_the_operator_whose_word_counts_once() {
    for mut world in [pair(7, 3), busy(2, Eager::Mirrors)] {
        assert!(world.vouch(0).is_err());
        world.kill_mirror(0);
        for _ in 0..2 {
            restart_mirror(&mut world, 1);
            assert!(confirms_nothing(&mut world, 3 * SECOND) && world.waits_for(0, "tallow vouch"));
            world.vouch(0).unwrap();
            assert!(commits(&mut world));
        }
    }
}

#[test]
fn after_a_power_cut_four_mirrors_start_without_one_and_three_on_the_operators_word() {
    for mirrors in [3, 4] {
        let mut world = pair(8, mirrors);
        world.kill_mirror(0);
        world.run(SECOND);
        (0..2).for_each(|host| world.kill(host));
        (1..mirrors).for_each(|mirror| restart_mirror(&mut world, mirror));
        world.boot(1);
        world.run(8 * SECOND);
        assert_eq!(world.is_ready(1), mirrors == 4);
        assert_eq!(world.vouch(1).is_ok(), mirrors == 3);
        assert!(commits(&mut world));
    }
}

#[test]
fn a_standby_takes_no_word_while_it_reaches_no_mirror_or_its_primary_serves() {
    let mut world = pair(15, 3);
    assert!(world.vouch(1).is_err());
    (0..3).for_each(|mirror| world.cut(1, mirror));
    world.kill(0);
    world.run(5 * SECOND);
    assert!(world.vouch(1).is_err());
}

/// The standby has served on mirrors 0 and 2. Its machine is put back together with mirror 0, and mirror 2 is lost.
#[test]
fn a_machine_that_is_put_back_does_not_vouch_for_the_primary_before_it() {
    for restarts_primary in [false, true] {
        let mut world = pair(9, 3);
        (0..3).for_each(|mirror| world.cut(0, mirror));
        world.cut(1, 1);
        let (folder, backup) = (world.hosts[1].disk.files.clone(), world.mirrors[0].disk.files.clone());
        time_until_ready(&mut world, 1);
        world.run(SECOND);
        world.kill(1);
        world.kill_mirror(2);
        put_back(&mut world, 0, backup);
        world.cuts.clear();
        world.hosts[1].disk.files = folder;
        world.boot(1);
        if restarts_primary {
            world.kill(0);
            world.boot(0);
        }
        let confirmed = world.confirmed();
        world.run(15 * SECOND);
        assert_eq!(world.confirmed(), confirmed);
    }
}

#[test]
fn a_start_fences_nothing_while_a_mirrors_disk_hangs_or_two_copies_are_lost() {
    let mut world = busy(2, Eager::Mirrors);
    let twin = world.add_host(0);
    world.mirrors[1].disk_stuck_until = FOR_EVER;
    world.hosts[0].paused_until = FOR_EVER;
    world.boot(twin);
    world.run(3 * SECOND);
    world.mirrors[1].disk_stuck_until = Time(0);
    wipe_mirror(&mut world, 1);
    expect_halt(&mut world, twin, "two copies");
    world.hosts[0].paused_until = Time(0);
    world.expect_progress();
}
