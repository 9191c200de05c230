//! With standbys, a mirror that has restarted may have gone back, and does not vouch for itself.

use tallow_journal::is_fenced;
use tallow_wire::Time;

use crate::standbys::{can_take_over, pair, time_until_ready};
use crate::world::World;
use crate::{FOR_EVER, SECOND, expect_halt, wipe_mirror};

fn waits_for(world: &World, host: usize, words: &str) -> bool {
    world.status(host).waiting_for.is_some_and(|what| what.contains(words))
}

#[test]
fn a_standby_waits_for_the_last_primary_when_a_mirror_may_have_lost_its_commits() {
    let mut world = pair(1, 2);
    world.kill_mirror(1);
    world.run(SECOND);
    let backup = world.mirrors[0].disk.files.clone();
    world.run(SECOND);
    world.kill(0);
    world.kill_mirror(0);
    world.mirrors[0].disk.files = backup;
    (0..2).for_each(|mirror| world.boot_mirror(mirror));
    world.run(10 * SECOND);
    assert!(waits_for(&world, 1, "instance 1, the last primary"));
    world.boot(0);
    world.expect_progress();
}

#[test]
fn after_a_power_cut_the_last_primary_starts_even_on_an_empty_disk() {
    let mut world = pair(2, 2);
    world.kill(0);
    time_until_ready(&mut world, 1);
    world.run(2 * SECOND);
    world.kill(1);
    world.hosts[1].disk.files.clear();
    for index in 0..2 {
        world.kill_mirror(index);
        world.boot_mirror(index);
        world.boot(index);
    }
    time_until_ready(&mut world, 1);
}

#[test]
fn a_mirror_that_restarts_under_an_idle_primary_is_soon_a_witness_again() {
    let mut world = pair(3, 2);
    world.load = 0.0;
    for mirror in 0..2 {
        world.run(3 * SECOND);
        world.kill_mirror(mirror);
        world.boot_mirror(mirror);
    }
    world.run(SECOND);
    world.kill(0);
    assert!(time_until_ready(&mut world, 1) < SECOND);
}

#[test]
fn a_mirror_that_is_put_back_does_not_let_the_replaced_primary_commit() {
    let mut world = pair(4, 2);
    (0..2).for_each(|mirror| world.cut(0, mirror));
    let backup = world.mirrors[0].disk.files.clone();
    time_until_ready(&mut world, 1);
    world.run(SECOND);
    world.kill_mirror(0);
    world.mirrors[0].disk.files = backup;
    world.boot_mirror(0);
    world.cuts = vec![(0, 1), (1, 0)];
    world.run(3 * SECOND);
    world.cuts.clear();
    world.run(SECOND);
    assert!(world.hosts[0].halted.as_deref().is_some_and(is_fenced) && world.is_ready(1));
}

#[test]
fn a_mirror_that_is_emptied_at_any_step_of_a_takeover_needs_no_operator() {
    for (steps, kills_standby) in (45..100).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut world = pair(5, 2);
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
fn a_third_mirror_that_missed_a_takeover_is_used_while_another_is_down() {
    let mut world = pair(6, 3);
    world.kill_mirror(2);
    world.kill(0);
    time_until_ready(&mut world, 1);
    world.kill_mirror(1);
    world.boot_mirror(2);
    world.run(SECOND);
    let confirmed = world.confirmed();
    world.run(SECOND);
    assert!(world.confirmed() > confirmed + 50);
}

fn restart_mirror(world: &mut World, mirror: usize) {
    world.kill_mirror(mirror);
    world.boot_mirror(mirror);
}

#[test]
fn on_the_standbys_word_commits_go_on_with_one_mirror_lost_and_another_restarted() {
    for mirrors in [2, 3] {
        let mut world = pair(7, mirrors);
        world.kill_mirror(0);
        world.run(SECOND);
        restart_mirror(&mut world, 1);
        world.run(SECOND);
        let confirmed = world.confirmed();
        world.run(SECOND);
        assert!(world.confirmed() > confirmed + 50);
    }
}

#[test]
fn with_no_standby_commits_go_on_through_restarts_of_a_mirror_once_another_is_written_off() {
    for (mirrors, standby_goes_first) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut world = pair(10, mirrors);
        for is_standbys_turn in [standby_goes_first, !standby_goes_first] {
            if is_standbys_turn {
                world.kill(1)
            } else {
                world.kill_mirror(0)
            }
            world.run(SECOND / 2);
        }
        for mirror in (1..mirrors).chain(1..mirrors) {
            restart_mirror(&mut world, mirror);
            world.run(SECOND);
            let confirmed = world.confirmed();
            world.run(SECOND);
            assert!(world.confirmed() > confirmed + 50);
        }
    }
}

#[test]
fn so_they_do_while_one_standby_is_there_and_another_is_gone() {
    for mirrors in [2, 3] {
        let mut world = pair(12, mirrors);
        world.kill(1);
        world.instances.insert(1, 3);
        world.boot(1);
        world.run(5 * SECOND);
        world.kill_mirror(0);
        world.run(SECOND / 2);
        restart_mirror(&mut world, 1);
        world.run(SECOND);
        let confirmed = world.confirmed();
        world.run(SECOND);
        assert!(world.confirmed() > confirmed + 50);
        if mirrors == 3 {
            world.kill(0);
            assert!(time_until_ready(&mut world, 1) < 2 * SECOND);
        }
    }
}

/// Or the primary would commit again once mirror 1 was put back.
#[test]
fn no_standby_takes_over_on_the_word_of_a_mirror_that_is_written_off() {
    for (mirrors, is_withdrawn) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut world = pair(11, mirrors);
        world.kill(1);
        world.cut(0, 0);
        world.run(SECOND);
        if is_withdrawn {
            world.boot(1);
            world.run(3 * SECOND);
        }
        world.cut(0, 1);
        (2..mirrors).for_each(|mirror| world.cut(1, mirror));
        if is_withdrawn {
            time_until_ready(&mut world, 1);
            continue;
        }
        world.boot(1);
        world.run(5 * SECOND);
        assert!(waits_for(&world, 1, "it went on without mirror"));
        world.kill(0);
        world.cuts.clear();
        world.boot(0);
        world.run(5 * SECOND);
        assert!((0..2).any(|host| world.is_ready(host)));
    }
}

#[test]
fn on_the_standbys_word_the_last_primary_starts_after_a_power_cut_without_the_third_mirror() {
    let mut world = pair(8, 3);
    world.kill_mirror(2);
    world.run(SECOND);
    (0..2).for_each(|host| world.kill(host));
    (0..2).for_each(|mirror| restart_mirror(&mut world, mirror));
    world.boot(0);
    world.run(5 * SECOND);
    assert!(waits_for(&world, 0, "every standby, or the third mirror"));
    world.boot(1);
    time_until_ready(&mut world, 0);
}

/// The standby has served on mirrors 0 and 2. Mirror 0 forgets that, and mirror 2 is lost.
#[test]
fn a_standby_that_has_served_does_not_vouch_for_the_primary_before_it() {
    for restarts_primary in [false, true] {
        let mut world = pair(9, 3);
        (0..3).for_each(|mirror| world.cut(0, mirror));
        world.cut(1, 1);
        let backup = world.mirrors[0].disk.files.clone();
        time_until_ready(&mut world, 1);
        world.run(SECOND);
        world.kill(1);
        [0, 2].into_iter().for_each(|mirror| world.kill_mirror(mirror));
        world.mirrors[0].disk.files = backup;
        world.boot_mirror(0);
        world.cuts.clear();
        world.boot(1);
        // It can give its word, but not start.
        world.hosts[1].disk_stuck_until = FOR_EVER;
        if restarts_primary {
            world.kill(0);
            world.boot(0);
        }
        let confirmed = world.confirmed();
        world.run(10 * SECOND);
        assert_eq!(world.confirmed(), confirmed);
    }
}

#[test]
fn a_start_fences_nothing_while_a_mirrors_disk_hangs_or_two_copies_are_lost() {
    let mut world = crate::busy(2, tallow_journal::Eager::Mirrors);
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
