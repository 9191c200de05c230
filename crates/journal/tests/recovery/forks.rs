//! After a start on copies that had all gone back, the latest ones are brought back.

use tallow_journal::{Eager, FileId, Journal, Service};

use crate::random::Files;
use crate::spares::configure;
use crate::standbys::{pair, time_until_ready};
use crate::world::World;
use crate::{POLICIES, SECOND, busy, expect_halt};

/// The own disk, and then the mirrors.
fn stop(world: &mut World) -> [Files; 3] {
    world.kill(0);
    (0..2).for_each(|mirror| world.kill_mirror(mirror));
    [&world.hosts[0].disk, &world.mirrors[0].disk, &world.mirrors[1].disk].map(|disk| disk.files.clone())
}

fn start(world: &mut World, [own, one, two]: [Files; 3]) {
    (world.hosts[0].disk.files, world.mirrors[0].disk.files, world.mirrors[1].disk.files) = (own, one, two);
    (0..2).for_each(|mirror| world.boot_mirror(mirror));
    world.boot(0);
}

/// With the latest copies, and those of a later start on older ones. Nothing runs.
fn forked() -> (World, [Files; 3], [Files; 3]) {
    let mut world = busy(2, Eager::Mirrors);
    world.load = 0.0;
    world.run(2 * SECOND);
    let (snapshot, shared) = (stop(&mut world), world.confirmed());
    start(&mut world, snapshot.clone());
    (world.load, world.padding) = (0.01, 0);
    world.run(4 * SECOND);
    let latest = stop(&mut world);
    assert!(world.confirmed() > shared);
    world.journals[0].confirmed.truncate(shared);
    // The clock gives it the later epoch.
    (world.load, world.now.wall.0) = (0.0, world.now.wall.0 + 1_000);
    start(&mut world, snapshot);
    world.run(2 * SECOND);
    let old = stop(&mut world);
    (world, latest, old)
}

#[test]
fn no_start_writes_older_books_over_a_copy_that_was_brought_back() {
    for (back, accepts_loss) in [&[0][..], &[1], &[1, 2]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, latest, mut copies) = forked();
        back.iter().for_each(|copy| copies[*copy] = latest[*copy].clone());
        world.journals[0].settings.accept_loss = accepts_loss;
        start(&mut world, copies);
        world.run(SECOND);
        // Without `accept_loss`, a mirror's longer archive may stop the start first.
        expect_halt(
            &mut world,
            0,
            if accepts_loss { "holds confirmed records" } else { "confirmed records" },
        );

        let (mut copies, shared) = (stop(&mut world), world.confirmed());
        (0..3).filter(|copy| !back.contains(copy)).for_each(|copy| copies[copy].clear());
        world.journals[0].settings.accept_loss = back.len() == 1;
        start(&mut world, copies);
        world.run(2 * SECOND);
        assert!(world.is_ready(0) && world.confirmed() > shared, "{back:?}");
    }
}

/// As [`forked`], but a mirror was down while the latest books were written, and the later run has only just been booted.
fn forking_with_a_mirror_down() -> (World, [Files; 3]) {
    let mut world = busy(2, Eager::Mirrors);
    world.load = 0.0;
    world.run(2 * SECOND);
    let (snapshot, shared) = (stop(&mut world), world.confirmed());
    start(&mut world, snapshot.clone());
    world.run(SECOND);
    world.kill_mirror(1);
    (world.load, world.padding) = (0.01, 0);
    world.run(2 * SECOND);
    let latest = stop(&mut world);
    assert!(world.confirmed() > shared);
    world.journals[0].confirmed.truncate(shared);
    (world.load, world.now.wall.0) = (0.0, world.now.wall.0 + 1_000);
    start(&mut world, snapshot);
    (world, latest)
}

/// The later run says that its books are old, and stops as soon as that has committed.
fn forked_with_a_mirror_down() -> (World, [Files; 3], [Files; 3]) {
    let (mut world, latest) = forking_with_a_mirror_down();
    world.run(2 * SECOND);
    let marked = journal(&mut world, |journal| {
        journal.mark_as_old();
        journal.flush()
    });
    while journal(&mut world, |journal| journal.committed()) < marked {
        world.step();
    }
    let old = stop(&mut world);
    (world, latest, old)
}

fn journal<T>(world: &mut World, call: impl FnOnce(&mut dyn Journal) -> T) -> T {
    let result = world.hosts[0].with(world.now, |process, io| process.call(io, |_, cx| call(cx.journal)));
    result.flatten().expect("it is ready")
}

#[test]
fn books_that_are_known_to_be_old_replace_no_copy_that_has_more() {
    for back in [&[0][..], &[1], &[0, 1], &[1, 2]] {
        let (mut world, latest, mut copies) = forked_with_a_mirror_down();
        back.iter().for_each(|copy| copies[*copy] = latest[*copy].clone());
        world.journals[0].settings.accept_loss = true;
        start(&mut world, copies);
        expect_halt(&mut world, 0, "holds confirmed records");

        let (mut copies, shared) = (stop(&mut world), world.confirmed());
        (0..3).filter(|copy| !back.contains(copy)).for_each(|copy| copies[copy].clear());
        start(&mut world, copies);
        world.run(2 * SECOND);
        assert!(world.is_ready(0) && world.confirmed() > shared, "{back:?}");
    }
}

#[test]
fn nor_do_books_that_never_learnt_it_however_far_they_have_run() {
    for (back, seconds) in [&[0][..], &[1], &[0, 1], &[1, 2]].into_iter().flat_map(|it| [(it, 0), (it, 6)]) {
        let (mut world, latest) = forking_with_a_mirror_down();
        while world.hosts[0].service.as_ref().is_none_or(|process| !process.has_committed()) {
            world.step();
        }
        let mut copies = stop(&mut world);
        let shared = world.confirmed();
        // Through checkpoints and further starts.
        world.load = 0.5;
        for _ in 0..seconds {
            start(&mut world, copies);
            world.run(SECOND);
            copies = stop(&mut world);
        }
        back.iter().for_each(|copy| copies[*copy] = latest[*copy].clone());
        (world.load, world.journals[0].settings.accept_loss) = (0.0, true);
        start(&mut world, copies);
        world.run(SECOND);
        let (halted, mut copies) = (world.hosts[0].halted.clone(), stop(&mut world));
        assert!(halted.is_some_and(|why| why.contains("confirmed records")), "{back:?} {seconds}");

        world.journals[0].confirmed.truncate(shared);
        (0..3).filter(|copy| !back.contains(copy)).for_each(|copy| copies[copy].clear());
        start(&mut world, copies);
        world.run(2 * SECOND);
        assert!(world.is_ready(0) && world.confirmed() > shared, "{back:?} {seconds}");
    }
}

#[test]
fn nor_a_mirror_that_they_never_heard_and_whose_commits_another_had_missed() {
    let mut world = busy(3, Eager::Mirrors);
    world.load = 0.0;
    world.run(2 * SECOND);
    world.kill_mirror(2);
    let snapshot = (world.hosts[0].disk.files.clone(), world.mirrors[1].disk.files.clone());
    let shared = world.confirmed();
    (world.load, world.padding) = (0.01, 0);
    world.run(2 * SECOND);
    world.kill(0);
    (0..2).for_each(|mirror| world.kill_mirror(mirror));
    world.journals[0].confirmed.truncate(shared);
    (world.hosts[0].disk.files, world.mirrors[1].disk.files) = snapshot;
    (1..3).for_each(|mirror| world.boot_mirror(mirror));
    world.boot(0);
    world.run(2 * SECOND);
    world.boot_mirror(0);
    world.run(2 * SECOND);
    let refusal = world.status(0).mirrors[0].refusal.clone();
    assert!(refusal.is_some_and(|why| why.contains("holds confirmed records")));

    world.kill(0);
    world.boot(0);
    world.run(SECOND);
    expect_halt(&mut world, 0, "confirmed records");
}

/// The start after the power cut never hears the disk that has the tail.
#[test]
fn a_tail_that_was_never_committed_does_not_keep_a_former_primary_from_taking_over() {
    let mut world = pair(1, 3);
    (0..3).for_each(|mirror| world.kill_mirror(mirror));
    world.run(2 * SECOND);
    world.kill(0);
    world.load = 0.0;
    (0..3).for_each(|mirror| world.boot_mirror(mirror));
    time_until_ready(&mut world, 1);
    world.boot(0);
    world.run(5 * SECOND);
    world.kill(1);
    time_until_ready(&mut world, 0);
}

/// At some steps the twin adopts an epoch whose first batch is on the fenced run's disk alone.
#[test]
fn a_twin_at_any_step_of_a_start_leaves_a_folder_that_starts_again() {
    for (mirrors, eager) in [2, 3].into_iter().flat_map(|mirrors| POLICIES.map(|eager| (mirrors, eager))) {
        let mut world = busy(mirrors, eager);
        let twin = world.add_host(0);
        for steps in 0..60 {
            world.kill(0);
            world.boot(0);
            (0..steps).for_each(|_| world.step());
            (0..mirrors).for_each(|mirror| world.cut(0, mirror));
            world.hosts[twin].disk.files.clear();
            world.boot(twin);
            world.run(2 * SECOND);
            assert!(world.is_ready(twin));
            [0, twin].into_iter().for_each(|host| world.kill(host));
            world.cuts.clear();
            world.boot(0);
            world.expect_progress();
        }
    }
}

/// The twin has too few witnesses, so it records that it heard the folder.
#[test]
fn nor_does_a_twin_beside_restarted_mirrors_make_the_fenced_runs_tail_look_confirmed() {
    for (restarted, is_clone) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut world = busy(2, Eager::Mirrors);
        let twin = world.add_host(0);
        world.hosts[twin].disk.files =
            if is_clone { world.hosts[0].disk.files.clone() } else { Files::default() };
        (0..2).for_each(|mirror| world.cut(0, mirror));
        world.run(SECOND);
        for mirror in 0..restarted {
            world.kill_mirror(mirror);
            world.boot_mirror(mirror);
        }
        world.boot(twin);
        world.run(2 * SECOND);
        assert!(world.is_ready(twin));
        [0, twin].into_iter().for_each(|host| world.kill(host));
        world.cuts.clear();
        world.boot(0);
        world.expect_progress();
    }
}

#[test]
fn books_that_were_once_marked_as_old_still_start_after_any_crash() {
    let (mut world, _, mut copies) = forked_with_a_mirror_down();
    world.load = 0.5;
    for _ in 0..20 {
        start(&mut world, copies);
        world.expect_progress();
        copies = stop(&mut world);
    }
}

#[test]
fn nor_is_a_mirror_that_holds_the_latest_filled_as_a_spare() {
    let (mut world, [_, latest, _], old) = forked();
    let former = world.journals[0].settings.mirrors[0].clone();
    start(&mut world, old);
    world.journals[0].settings.mirrors[0] = world.add_mirror();
    configure(&mut world, 0);
    world.run(5 * SECOND);
    world.kill_mirror(0);
    world.mirrors[0].disk.files = latest;
    let archive = FileId::Archive(world.hosts[0].key);
    let history = world.mirrors[0].disk.files[&archive].clone();
    world.boot_mirror(0);
    world.journals[0].settings.mirrors[0] = former.clone();
    configure(&mut world, 0);
    world.run(5 * SECOND);
    assert!(world.status(0).mirrors.iter().all(|it| it.key != former.key || it.is_awaited));
    // Through many checkpoints.
    world.load = 0.5;
    for _ in 0..20 {
        let confirmed = world.confirmed();
        world.run(SECOND);
        assert!(world.confirmed() > confirmed + 50);
    }
    assert!(world.status(0).mirrors.iter().all(|it| it.caught_up == (it.key != former.key)));
    assert!(world.mirrors[0].disk.files[&archive] == history);
}

/// Only the folder's own note tells that commit from a tail.
#[test]
fn a_start_on_an_empty_folder_does_not_cost_the_real_one_its_last_commit() {
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.load = 0.0;
    world.run(3 * SECOND);
    let ([one, two], shared) = ([0, 1].map(|it| world.mirrors[it].disk.files.clone()), world.confirmed());
    world.kill_mirror(1);
    world.hosts[0].with(world.now, |process, io| process.call(io, |chain, cx| chain.extend(cx, 1, 0)));
    world.run(SECOND / 2);
    let [latest, ..] = stop(&mut world);
    assert_eq!(world.journals[0].confirmed.drain(shared..).count(), 1);
    world.now.wall.0 += 1_000;
    start(&mut world, [Files::default(), one, two]);
    world.run(2 * SECOND);
    let [_, one, two] = stop(&mut world);
    start(&mut world, [latest, one, two]);
    expect_halt(&mut world, 0, "the data folder holds confirmed records");
}
