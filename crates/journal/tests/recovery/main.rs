//! A process and its mirrors through crashes and lost disks. The world checks every start and every confirmation.

mod backups;
mod chain;
mod damage;
mod distance;
mod forks;
mod gateways;
mod host;
mod limits;
mod losses;
mod machines;
mod members;
mod promised_takeovers;
mod random;
mod spares;
mod standbys;
mod trunks;
mod upgrades;
mod witnesses;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::{Context, Eager, FileId, Service};
use tallow_wire::{Conn, NetEvent, Time};

use chain::Chain;
use world::{STEP, World};

const SECOND: Duration = Duration::from_secs(1);
const FOR_EVER: Time = Time(u64::MAX);
const POLICIES: [Eager; 2] = [Eager::Mirrors, Eager::OwnDisk];

/// One journal that has taken a few checkpoints.
fn busy(mirrors: usize, eager: Eager) -> World {
    let mut world = World::new(7, 1, mirrors, eager);
    world.run(5 * SECOND);
    assert!(world.confirmed() > 300);
    world
}

fn restart_empty(world: &mut World) {
    world.kill(0);
    world.hosts[0].disk.files.clear();
    world.boot(0);
}

fn wipe_mirror(world: &mut World, mirror: usize) {
    world.kill_mirror(mirror);
    world.mirrors[mirror].disk.files.clear();
    world.boot_mirror(mirror);
}

fn restart_mirror(world: &mut World, mirror: usize) {
    world.kill_mirror(mirror);
    world.boot_mirror(mirror);
}

/// Whether it goes on at about its usual rate, after a second to settle.
fn commits(world: &mut World) -> bool {
    world.run(SECOND);
    let confirmed = world.confirmed();
    world.run(SECOND);
    world.confirmed() > confirmed + 50
}

fn expect_halt(world: &mut World, host: usize, words: &str) {
    world.run(SECOND);
    let reason = world.hosts[host].halted.as_deref().unwrap_or("still running");
    assert!(reason.contains(words), "{reason}");
}

#[test]
fn a_start_waits_for_both_of_two_mirrors_or_two_of_three() {
    for (mirrors, starts) in [(2, false), (3, true)] {
        let mut world = busy(mirrors, Eager::Mirrors);
        world.kill_mirror(1);
        restart_empty(&mut world);
        world.run(SECOND);
        assert_eq!(world.is_ready(0), starts);
        world.boot_mirror(1);
        world.expect_progress();
    }
}

#[test]
fn of_three_mirrors_one_may_be_old_while_another_is_down() {
    for eager in [Eager::Mirrors, Eager::OwnDisk] {
        let mut world = busy(3, eager);
        let backup = world.mirrors[0].disk.files.clone();
        world.cut(0, 2);
        world.run(SECOND / 2);
        world.kill(0);
        world.kill_mirror(0);
        world.kill_mirror(1);
        world.mirrors[0].disk.files = backup;
        world.boot_mirror(0);
        world.cuts.clear();
        world.boot(0);
        world.run(2 * SECOND);
        assert!(world.is_ready(0));
        world.boot_mirror(1);
        world.expect_progress();
    }
}

#[test]
fn a_start_gives_the_third_mirror_time_to_outdo_an_old_one() {
    let mut world = busy(3, Eager::Mirrors);
    let backup = world.mirrors[0].disk.files.clone();
    world.cut(0, 2);
    world.run(SECOND / 2);
    world.kill(0);
    world.kill_mirror(0);
    world.mirrors[0].disk.files = backup;
    world.boot_mirror(0);
    world.cuts.clear();
    world.mirrors[1].paused_until = world.now.time + SECOND / 4;
    world.boot(0);
    world.expect_progress();
}

#[test]
fn the_time_that_a_round_spends_reading_is_no_lag() {
    let mut world = busy(2, Eager::Mirrors);
    while world.status(0).lag.is_zero() {
        world.step();
    }
    let (began, lag) = (world.now, world.status(0).lag);
    let event = NetEvent::Up(Conn(u64::MAX), world.mirrors[0].key);
    world.hosts[0].with(began, |process, io| process.on_net(io, event));
    world.now.time = began.time + SECOND;
    assert_eq!(world.status(0).lag, lag);
}

#[test]
fn a_round_commits_early_only_until_it_appends_what_must_commit_with_the_rest() {
    let mut world = busy(2, Eager::Mirrors);
    world.load = 0.0;
    world.run(SECOND);
    let (now, host) = (world.now, &mut world.hosts[0]);
    let mut sends_early = |append: fn(&mut Chain, &mut Context<'_>)| {
        host.net.sent.clear();
        host.with(now, |process, io| {
            process.call(io, append);
            process.commit_early(io);
        });
        !host.net.sent.is_empty()
    };
    assert!(sends_early(Chain::note_alone));
    assert!(!sends_early(|chain, cx| chain.extend(cx, 1, 0)));
    assert!(!sends_early(Chain::note_alone));
}

#[test]
fn one_stuck_copy_delays_commits_only_briefly() {
    let faults: [fn(&mut World); 4] = [
        |world| world.kill_mirror(0),
        |world| world.mirrors[0].paused_until = FOR_EVER,
        |world| world.mirrors[1].disk_stuck_until = FOR_EVER,
        |world| world.hosts[0].disk_stuck_until = FOR_EVER,
    ];
    for (eager, fault) in POLICIES.into_iter().flat_map(|eager| faults.map(|fault| (eager, fault))) {
        let mut world = busy(2, eager);
        fault(&mut world);
        let (before, mut slow_steps) = (world.confirmed(), 0);
        for _ in 0..4_000 {
            world.step();
            slow_steps += u32::from(world.status(0).lag > 22 * STEP);
            assert!(world.status(0).lag < 50 * STEP);
        }
        assert!(slow_steps < 25, "only the first commit waits for the stuck copy");
        assert!(world.confirmed() > before + 600);
    }
}

#[test]
fn nothing_is_confirmed_on_one_copy() {
    let mut world = busy(2, Eager::OwnDisk);
    (0..2).for_each(|mirror| world.cut(0, mirror));
    world.run(10 * STEP);
    let before = world.confirmed();
    world.run(2 * SECOND);
    assert_eq!(world.confirmed(), before);
    world.cuts.clear();
    world.expect_progress();
}

#[test]
fn records_that_can_wait_cause_one_commit_a_second() {
    // A new journal, since a checkpoint makes a commit of its own.
    let mut world = World::new(7, 1, 2, Eager::Mirrors);
    world.load = 0.0;
    world.run(SECOND);
    let before = world.status(0).commits;
    for _ in 0..35 {
        world.hosts[0].with(world.now, |process, io| process.call(io, |chain, cx| chain.note(cx)));
        world.run(SECOND / 10);
    }
    assert_eq!(world.status(0).commits - before, 3);
}

#[test]
fn the_copy_that_no_commit_waits_for_syncs_seldom() {
    let (mirrors, own) = (busy(2, Eager::Mirrors), busy(2, Eager::OwnDisk));
    assert!(mirrors.hosts[0].syncs * 10 < mirrors.mirrors[1].syncs);
    assert!(own.mirrors[1].syncs * 10 < own.hosts[0].syncs);
}

#[test]
fn a_twin_fences_the_older_copy() {
    let mut world = busy(2, Eager::OwnDisk);
    let twin = world.add_host(0);
    world.swap_hosts(0, twin);
    world.boot(0);
    expect_halt(&mut world, twin, "fenced");
    world.expect_progress();
}

#[test]
fn a_fenced_twin_cannot_come_back_through_a_mirror_that_lost_its_disk() {
    let mut world = busy(2, Eager::OwnDisk);
    let twin = world.add_host(0);
    world.swap_hosts(0, twin);
    (0..2).for_each(|mirror| world.cut(twin, mirror));
    world.boot(0);
    world.expect_progress();

    world.cuts = vec![(twin, 1)];
    world.cut(0, 0);
    wipe_mirror(&mut world, 0);
    world.run(2 * SECOND);
    assert!(world.status(twin).lag > 2 * SECOND);
    world.cuts.clear();
    expect_halt(&mut world, twin, "fenced");
}

#[test]
fn every_disk_can_be_lost_in_turn_with_a_long_log_and_history() {
    let mut world = World::new(3, 1, 2, Eager::Mirrors);
    (world.padding, world.ballast_bytes) = (20_000, 3 << 20);
    for mirror in 0..2 {
        restart_empty(&mut world);
        world.run(8 * SECOND);
        wipe_mirror(&mut world, mirror);
        world.expect_progress();
    }
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn a_tail_that_one_start_abandoned_is_not_revived_by_the_next() {
    let mut world = busy(2, Eager::OwnDisk);
    world.load = 0.0;
    world.run(SECOND);
    (0..2).for_each(|mirror| world.cut(0, mirror));
    world.load = 0.2;
    world.run(SECOND);
    let with_tail = world.hosts[0].disk.files.clone();
    world.load = 0.0;
    world.cuts.clear();
    restart_empty(&mut world);
    world.run(SECOND);
    let answered = world.confirmed();

    world.kill(0);
    world.hosts[0].disk.files = with_tail;
    world.boot(0);
    world.run(SECOND);
    assert!(world.is_ready(0));
    assert_eq!(world.confirmed(), answered);
}

#[test]
fn a_checkpoint_drops_no_history_that_only_one_archive_holds() {
    let mut world = busy(2, Eager::Mirrors);
    world.mirrors.iter_mut().for_each(|mirror| mirror.archives_stuck = true);
    world.run(10 * SECOND);
    restart_empty(&mut world);
    world.run(SECOND);
    assert!(world.is_ready(0));
}

#[test]
fn a_mirrored_journal_does_not_start_alone_without_the_operators_word() {
    let mut world = busy(2, Eager::Mirrors);
    world.kill(0);
    world.journals[0].settings.mirrors.clear();
    world.boot(0);
    expect_halt(&mut world, 0, "no longer listed");
}

#[test]
fn both_mirrors_can_be_replaced_while_commits_go_on() {
    let mut world = busy(2, Eager::Mirrors);
    for old in 0..2 {
        world.kill_mirror(old);
        world.journals[0].settings.mirrors[old] = world.add_mirror();
        spares::configure(&mut world, 0);
        world.expect_progress();
    }
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn a_start_on_the_last_copy_needs_the_operators_word() {
    let second_losses: [fn(&mut World); 2] =
        [|world| world.hosts[0].disk.files.clear(), |world| wipe_mirror(world, 1)];
    for second_loss in second_losses {
        let mut world = busy(2, Eager::Mirrors);
        world.load = 0.0;
        world.run(2 * SECOND);
        world.kill(0);
        wipe_mirror(&mut world, 0);
        second_loss(&mut world);
        world.boot(0);
        expect_halt(&mut world, 0, "two copies");
        (world.load, world.journals[0].settings.accept_loss) = (0.2, true);
        world.boot(0);
        world.expect_progress();
    }
}

/// Copy 0 is the own disk. Returns once the process has been started again, with the `old` copies a while behind
/// and the `empty` one wiped.
fn restart_on_backups(world: &mut World, old: &[usize], empty: Option<usize>) {
    fn files(world: &mut World, copy: usize) -> &mut BTreeMap<FileId, Vec<u8>> {
        match copy {
            0 => &mut world.hosts[0].disk.files,
            _ => &mut world.mirrors[copy - 1].disk.files,
        }
    }
    let backups: Vec<_> = old.iter().map(|copy| (*copy, files(world, *copy).clone())).collect();
    world.run(3 * SECOND);
    world.kill(0);
    (0..world.mirrors.len()).for_each(|mirror| world.kill_mirror(mirror));
    for (copy, backup) in backups.into_iter().chain(empty.map(|copy| (copy, BTreeMap::new()))) {
        *files(world, copy) = backup;
    }
    (0..world.mirrors.len()).for_each(|mirror| world.boot_mirror(mirror));
    world.boot(0);
}

#[test]
fn a_start_stops_when_two_of_three_copies_are_old_or_one_is_old_and_one_empty() {
    for eager in POLICIES {
        for (one, other) in [(0, 1), (0, 2), (1, 2)] {
            for (old, empty) in [(&[one, other][..], None), (&[one], Some(other)), (&[other], Some(one))] {
                let mut world = busy(2, eager);
                restart_on_backups(&mut world, old, empty);
                expect_halt(&mut world, 0, "two copies");
            }
        }
    }
}

#[test]
fn with_the_operators_word_a_start_takes_all_that_the_one_sound_copy_holds() {
    let mut world = busy(2, Eager::Mirrors);
    world.journals[0].settings.accept_loss = true;
    restart_on_backups(&mut world, &[0, 1], None);
    world.expect_progress();
}

#[test]
fn of_four_copies_two_may_be_old_while_the_others_are_heard() {
    for old in [[0, 1], [1, 2], [2, 3]] {
        let mut world = busy(3, Eager::Mirrors);
        restart_on_backups(&mut world, &old, None);
        world.expect_progress();
    }
}

#[test]
fn a_lone_journal_can_gain_mirrors() {
    let mut world = busy(0, Eager::Mirrors);
    world.kill(0);
    world.journals[0].settings.mirrors = vec![world.add_mirror(), world.add_mirror()];
    world.boot(0);
    world.expect_progress();
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn damage_before_the_tail_stops_a_process_without_mirrors() {
    let mut world = busy(0, Eager::Mirrors);
    world.kill(0);
    for turn in 0..2 {
        world.hosts[0].disk.files.get_mut(&FileId::Log(turn)).unwrap()[10] ^= 1;
    }
    world.boot(0);
    expect_halt(&mut world, 0, "damaged before its tail");
}

#[test]
fn a_damaged_archive_is_restored_from_the_mirror_whose_copy_is_sound() {
    let mut world = busy(2, Eager::Mirrors);
    let archive = FileId::Archive(world.hosts[0].key);
    world.mirrors[0].disk.files.get_mut(&archive).unwrap()[5_000] ^= 1;
    restart_empty(&mut world);
    world.expect_progress();
}

#[test]
fn a_failed_write_stops_the_process_and_it_restarts_cleanly() {
    for mirrors in [0, 2] {
        let mut world = busy(mirrors, Eager::Mirrors);
        world.hosts[0].disk_full = true;
        world.run(SECOND);
        expect_halt(&mut world, 0, "cannot write");
        world.hosts[0].disk_full = false;
        world.boot(0);
        world.expect_progress();
    }
}

#[test]
fn the_log_takes_no_more_disk_as_history_grows() {
    let mut world = busy(2, Eager::Mirrors);
    let log_bytes = |world: &World| {
        let disks = [&world.hosts[0].disk, &world.mirrors[0].disk];
        disks
            .iter()
            .flat_map(|disk| disk.files.range(..=FileId::Log(1)))
            .map(|(_, bytes)| bytes.len())
            .sum::<usize>()
    };
    world.run(15 * SECOND);
    let early = log_bytes(&world);
    world.run(100 * SECOND);
    assert!(log_bytes(&world) < 2 * early);
}

#[test]
fn a_mirror_stores_nothing_for_a_key_that_it_does_not_list() {
    let mut world = World::new(1, 1, 2, Eager::Mirrors);
    world.expects_closing = true;
    world.mirrors[0].with(world.now, |mirror, io| mirror.set_clients(io, []));
    world.run(SECOND);
    assert!(!world.is_ready(0) && world.mirrors[0].disk.files.is_empty());
}

#[test]
fn a_journal_that_commits_in_every_round_still_gives_its_mirrors_the_archive() {
    let mut world = busy(2, Eager::Mirrors);
    world.load = 1.0;
    let archive = FileId::Archive(world.hosts[0].key);
    let mut archived = || {
        world.run(SECOND / 4);
        world.mirrors[0].disk.files[&archive].len()
    };
    let sizes: Vec<_> = (0..80).map(|_| archived()).collect();
    assert!(sizes.is_sorted_by(|earlier, later| earlier < later), "{sizes:?}");
}

#[test]
fn a_process_sleeps_once_its_load_has_ended() {
    let mut world = busy(2, Eager::Mirrors);
    world.load = 0.0;
    world.run(3 * SECOND);
    for _ in 0..3 {
        // The folder writes the second batch before it commits, and so owes a note. The third comes meanwhile.
        world.hosts[0].disk_stuck_until = world.now.time + 3 * SECOND / 2;
        for pause in [SECOND, SECOND / 4, 3 * SECOND] {
            world.hosts[0].with(world.now, |process, io| process.call(io, |chain, cx| chain.pad(cx, 1)));
            world.run(pause);
        }
        let due = world.hosts[0].service.as_ref().unwrap().deadline();
        assert!(due.is_none_or(|due| due >= world.now.time), "{due:?} is before {:?}", world.now.time);
    }
}

#[test]
fn a_checkpoint_in_tiny_pieces_does_not_call_for_the_next() {
    let mut world = World::new(7, 1, 3, Eager::Mirrors);
    (world.journals[0].settings.sizes.log_bytes, world.ballast_bytes, world.load) = (1024, 4096, 0.0);
    world.kill(0);
    world.boot(0);
    world.run(SECOND);
    world.load = 0.2;
    world.run(3 * SECOND);
    world.load = 0.0;
    world.run(10 * SECOND);
    let commits = world.status(0).commits;
    world.run(10 * SECOND);
    assert_eq!(world.status(0).commits, commits);
}
