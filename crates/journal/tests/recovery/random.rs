//! Any number of crashes, pauses and cuts, around the loss of one disk at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallow_journal::{Eager, FileId};
use tallow_wire::Time;

use crate::world::World;

pub type Files = BTreeMap<FileId, Vec<u8>>;

/// `TALLOW_SEEDS=1000..5000` runs others.
pub fn seeds() -> std::ops::Range<u64> {
    let Ok(text) = std::env::var("TALLOW_SEEDS") else { return 0..30 };
    let (first, end) = text.split_once("..").expect("TALLOW_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn nothing_confirmed_is_lost_under_random_faults() {
    for seed in seeds() {
        let outcome = std::panic::catch_unwind(|| run(seed, |_| ()));
        assert!(outcome.is_ok(), "seed {seed}");
    }
}

#[test]
fn nor_is_it_through_a_gateway_that_drops_spoils_and_repeats_parcels() {
    for seed in seeds().filter(|seed| seed % 5 != 4) {
        let set_up = |world: &mut World| {
            world.add_gateway();
            world.trunks.as_mut().unwrap().mischief = [0.0, 0.002, 0.02, 0.2][seed as usize % 4];
        };
        assert!(std::panic::catch_unwind(|| run(seed, set_up)).is_ok(), "seed {seed}");
    }
}

fn run(seed: u64, set_up: impl FnOnce(&mut World)) {
    let eager = if seed.is_multiple_of(2) { Eager::Mirrors } else { Eager::OwnDisk };
    let mut world = World::new(seed, 2, [2, 2, 2, 3, 0][seed as usize % 5], eager);
    set_up(&mut world);
    // Some checkpoints take many batches, so that crashes fall in the middle of them.
    world.ballast_bytes = [0, 0, 20_000][seed as usize % 3];
    let mut backups = (world.hosts[0].disk.files.clone(), vec![Files::new(); world.mirrors.len()]);
    for _ in 0..8 {
        shake(&mut world);
        heal(&mut world);
        let mirrors = world.mirrors.iter().map(|mirror| mirror.disk.files.clone()).collect();
        let newer = (world.hosts[0].disk.files.clone(), mirrors);
        let span = world.random.random_range(0..2_500);
        world.run(Duration::from_millis(span));
        if !world.mirrors.is_empty() {
            lose_a_disk(&mut world, &backups);
        }
        if world.random.random() {
            backups = newer;
        }
    }
    heal(&mut world);
}

/// Faults that harm no disk, often close enough together to strike during a recovery.
fn shake(world: &mut World) {
    for _ in 0..world.random.random_range(0..25) {
        let host = world.random.random_range(0..world.journals.len());
        let mirror = (!world.mirrors.is_empty()).then(|| world.random.random_range(0..world.mirrors.len()));
        let until = world.now.time + Duration::from_millis(world.random.random_range(0..400));
        match (world.random.random_range(0..10), mirror) {
            (0, _) => world.hosts[host].paused_until = until,
            (1, _) => world.hosts[host].disk_stuck_until = until,
            (2, Some(mirror)) => world.mirrors[mirror].paused_until = until,
            (3, Some(mirror)) => world.mirrors[mirror].disk_stuck_until = until,
            (4, Some(mirror)) => world.cut(host, mirror),
            (5, Some(mirror)) => world.kill_mirror(mirror),
            (6 | 7, _) => revive(world),
            _ => {
                world.kill(host);
                world.boot(host);
            }
        }
        let longest = [20, 80, 400][world.random.random_range(0..3)];
        let span = world.random.random_range(0..longest);
        world.run(Duration::from_millis(span));
    }
}

fn revive(world: &mut World) {
    world.cuts.clear();
    for mirror in 0..world.mirrors.len() {
        assert_eq!(world.mirrors[mirror].halted, None);
        if world.mirrors[mirror].service.is_none() {
            world.boot_mirror(mirror);
        }
    }
}

fn heal(world: &mut World) {
    revive(world);
    world.hosts.iter_mut().for_each(|host| host.paused_until = Time(0));
    world.run(Duration::from_millis(1_000));
    for twin in world.journals.len()..world.hosts.len() {
        world.kill(twin);
    }
    for host in 0..world.journals.len() {
        if world.hosts[host].service.is_none() {
            assert!(
                world.hosts[host].halted.as_ref().is_some_and(|why| why.starts_with("fenced")),
                "{:?}",
                world.hosts[host].halted
            );
            world.boot(host);
        }
    }
    world.expect_progress();
    // Lets the copies that follow in batches catch up.
    world.run(Duration::from_millis(1_200));
}

fn lose_a_disk(world: &mut World, (own_backup, mirror_backups): &(Files, Vec<Files>)) {
    let mirror = world.random.random_range(0..world.mirrors.len());
    match world.random.random_range(0..3) {
        0 => {
            world.kill(0);
            spoil(&mut world.hosts[0].disk.files, own_backup, &mut world.random);
            world.boot(0);
        }
        1 => {
            world.kill_mirror(mirror);
            let files = &mut world.mirrors[mirror].disk.files;
            let archives: Files =
                files.extract_if(.., |file, _| matches!(file, FileId::Archive(_))).collect();
            spoil(files, &mirror_backups[mirror], &mut world.random);
            files.extend(archives.into_iter().filter(|_| world.random.random()));
            world.boot_mirror(mirror);
        }
        _ => {
            // The first copy runs on, as a twin, while its successor starts elsewhere.
            let twin = world.add_host(0);
            world.swap_hosts(0, twin);
            world.hosts[0].disk.files = own_backup.clone();
            world.boot(0);
        }
    }
}

/// Makes a disk old, empty or corrupt.
pub fn spoil(files: &mut Files, backup: &Files, random: &mut ChaCha8Rng) {
    match random.random_range(0..3) {
        0 => files.clone_from(backup),
        1 => files.clear(),
        _ => {
            for bytes in files.values_mut().filter(|bytes| !bytes.is_empty()) {
                let at = random.random_range(0..bytes.len());
                bytes[at] ^= 1 << random.random_range(0..8);
            }
        }
    }
}
