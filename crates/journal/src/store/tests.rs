use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::log::{Epoch, Log};
use crate::memory::MemoryDisk;

const KEYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

fn contents(store: &Store) -> Vec<u8> {
    tallow_wire::encode(&KEYS.map(|key| store.replica(key).and_then(Replica::log)))
}

fn change(store: &mut Store, random: &mut ChaCha8Rng) {
    // The last journal is nearly idle, so the ring has to carry it over.
    let replica = store.change(KEYS[random.random_range(0..=200) / 100]);
    let bytes = vec![random.random(); random.random_range(1..300)].into();
    match (replica.summary().log, random.random_range(0..100)) {
        (Some(_), 15..) => replica.append(bytes),
        (Some(mark), 3..) => replica.trim(random.random_range(mark.base..=mark.tip)),
        (mark, _) => {
            let epoch = Epoch { number: mark.map_or(0, |mark| mark.epoch.number + 1), entropy: 0 };
            replica.install(Log {
                epoch,
                mirrored: true,
                base: random.random_range(0..9),
                batches: vec![bytes],
            });
        }
    }
}

/// A disk after some writes, and the store's contents after each.
fn written(random: &mut ChaCha8Rng) -> (MemoryDisk, Store, Vec<Vec<u8>>) {
    let mut disk = MemoryDisk::default();
    let mut store = Store::open(&mut disk, Sizes::SMALL).unwrap();
    let mut past = vec![contents(&store)];
    for _ in 0..random.random_range(2..400) {
        change(&mut store, random);
        store.flush(&mut disk);
        disk.finish_write();
        store.complete(&mut disk).unwrap();
        past.push(contents(&store));
    }
    (disk, store, past)
}

#[test]
fn a_torn_write_is_dropped_whole_and_harms_nothing_before_it() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut disk, mut store, _) = written(random);
    for _ in 0..3_000 {
        let before = contents(&store);
        (0..3).for_each(|_| change(&mut store, random));
        let after = contents(&store);
        store.flush(&mut disk);
        disk.crash(|| random.random_bool(0.97));
        store = Store::open(&mut disk, Sizes::SMALL).unwrap();
        assert!(!store.was_damaged && [before, after].contains(&contents(&store)));
    }
}

#[test]
fn a_flipped_bit_is_noticed_unless_it_is_in_the_last_block_or_in_none() {
    let (random, mut noticed) = (&mut ChaCha8Rng::seed_from_u64(2), 0);
    for _ in 0..500 {
        let (mut disk, _, past) = written(random);
        let file = random.random_range(0..disk.files.len());
        let bytes = disk.files.values_mut().nth(file).unwrap();
        let at = random.random_range(0..bytes.len());
        bytes[at] ^= 1 << random.random_range(0..8);
        let store = Store::open(&mut disk, Sizes::SMALL).unwrap();
        noticed += u32::from(store.was_damaged);
        assert!(store.was_damaged || past[past.len() - 2..].contains(&contents(&store)));
    }
    assert!(noticed > 100);
}

#[test]
fn mangled_files_give_a_state_that_once_was_or_none() {
    let random = &mut ChaCha8Rng::seed_from_u64(3);
    for _ in 0..500 {
        let (mut disk, _, past) = written(random);
        for bytes in disk.files.values_mut() {
            let [from, to] = [0; 2].map(|_| random.random_range(0..bytes.len()) / 64 * 64);
            let length = random.random_range(0..bytes.len() - from.max(to));
            match random.random_range(0..4) {
                0 => bytes.truncate(from),
                1 => bytes.copy_within(from..from + length, to),
                2 => random.fill(&mut bytes[from..from + length]),
                _ => {}
            }
        }
        let mut store = Store::open(&mut disk, Sizes::SMALL).unwrap();
        assert!(past.contains(&contents(&store)));

        change(&mut store, random);
        store.flush(&mut disk);
        disk.finish_write();
        assert_eq!(contents(&Store::open(&mut disk, Sizes::SMALL).unwrap()), contents(&store));
    }
}

/// The log keeps its last ten batches.
fn append_and_flush(store: &mut Store, disk: &mut MemoryDisk, batch_bytes: usize) {
    let replica = store.change(KEYS[0]);
    replica.append(vec![1; batch_bytes].into());
    replica.trim(replica.summary().log.unwrap().tip.saturating_sub(10));
    store.flush(disk);
}

#[test]
fn the_files_shrink_again_after_a_long_log() {
    let random = &mut ChaCha8Rng::seed_from_u64(4);
    let (mut disk, mut store, _) = written(random);
    let mut commit = |batch_bytes| {
        append_and_flush(&mut store, &mut disk, batch_bytes);
        disk.finish_write();
        store.complete(&mut disk).unwrap();
        assert_eq!(contents(&Store::open(&mut disk, Sizes::SMALL).unwrap()), contents(&store));
        disk.files.values().map(Vec::len).sum::<usize>()
    };
    let peak = (0..100).map(|_| commit(10_000)).max().unwrap();
    let later: Vec<_> = (0..500).map(|_| commit(200)).collect();
    assert!(peak > 500_000 && later[499] < 60_000, "{peak} bytes, then {}", later[499]);
}

#[test]
fn a_crash_just_after_a_file_is_cut_to_nothing_loses_nothing() {
    let (mut disk, mut store, _) = written(&mut ChaCha8Rng::seed_from_u64(5));
    let mut cuts = 0;
    for batch_bytes in [10_000; 100].into_iter().chain([200; 500]) {
        let before = contents(&store);
        append_and_flush(&mut store, &mut disk, batch_bytes);
        let mut is_first = true;
        disk.crash(|| std::mem::take(&mut is_first));
        cuts += disk.files.values().filter(|bytes| bytes.is_empty()).count();
        store = Store::open(&mut disk, Sizes::SMALL).unwrap();
        assert!(!store.was_damaged && contents(&store) == before);

        append_and_flush(&mut store, &mut disk, batch_bytes);
        disk.finish_write();
        store.complete(&mut disk).unwrap();
    }
    assert!(cuts > 0);
}
