use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::epoch::Epoch;
use crate::log::Log;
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
        (Some(mark), 2) => {
            let log = replica.log().unwrap().clone();
            let epoch = Epoch { number: mark.epoch.number + 1, entropy: 0 };
            replica.install(Log { epoch, adopted: Some(mark), ..log });
        }
        (mark, _) => {
            let epoch = Epoch { number: mark.map_or(0, |mark| mark.epoch.number + 1), entropy: 0 };
            replica.install(Log {
                epoch,
                mirrored: true,
                base: random.random_range(0..9),
                batches: [bytes].into_iter().collect(),
                adopted: None,
            });
        }
    }
}

fn write_all(store: &mut Store, disk: &mut MemoryDisk) {
    store.flush(disk);
    while disk.finish_write() {
        store.complete(disk).unwrap();
        store.flush(disk);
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
        assert!(store.damage.is_none() && [before, after].contains(&contents(&store)));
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
        noticed += u32::from(store.damage.is_some());
        assert!(store.damage.is_some() || past[past.len() - 2..].contains(&contents(&store)));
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
        write_all(&mut store, &mut disk);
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
        assert!(store.damage.is_none() && contents(&store) == before);

        append_and_flush(&mut store, &mut disk, batch_bytes);
        disk.finish_write();
        store.complete(&mut disk).unwrap();
    }
    assert!(cuts > 0);
}

/// A sound header of this version and turn, with nothing in it.
fn forged_block(version: u8, turn: u64) -> Vec<u8> {
    let fields = [turn, 1 << 40, turn, 0].map(u64::to_le_bytes);
    let start = [version, b'T', b'L', b'W'];
    let checksum = crc32fast::hash(&[&start, fields.as_flattened()].concat());
    [&start, &checksum.to_le_bytes(), fields.as_flattened()].concat()
}

/// An odd length apart, so that some fall on the start of a sector.
fn forged_blocks(version: u8) -> Vec<u8> {
    [forged_block(version, 1 << 40), vec![0]].concat().repeat(200)
}

#[test]
fn a_clients_bytes_never_pass_for_a_block() {
    for version in [1, 2, 9] {
        let random = &mut ChaCha8Rng::seed_from_u64(6);
        let (mut disk, mut store, _) = written(random);
        for round in 0..1_500 {
            if round % 300 < 5 {
                store.change(KEYS[0]).append(forged_blocks(version).into());
            }
            append_and_flush(&mut store, &mut disk, 100);
            disk.finish_write();
            store.complete(&mut disk).unwrap();
            assert_eq!(contents(&Store::open(&mut disk, Sizes::SMALL).unwrap()), contents(&store));
        }
    }
}

/// One block as version 1 wrote it, whose journal holds `batch`.
fn unmarked_file(batch: &[u8]) -> Vec<u8> {
    let (epoch, batches) = (Epoch::default(), [serde_bytes::Bytes::new(batch)]);
    let tail = Some((epoch, true, 0u64, 0u64, &batches[..]));
    let payload = tallow_wire::encode(&[(KEYS[0], epoch, 0u64, tail)][..]);
    let rest = [[0, 0, 0, payload.len() as u64].map(u64::to_le_bytes).as_flattened(), &payload].concat();
    let checksum = crc32fast::hash(&[b"\x01TLW", &rest[..]].concat());
    [&b"\x01TLW"[..], &checksum.to_le_bytes(), &rest].concat()
}

#[test]
fn a_file_of_version_1_opens_and_is_cut_off_before_its_remains_could_be_misread() {
    let (mut disk, batch) = (MemoryDisk::default(), forged_blocks(1));
    disk.files.insert(FileId::Log(0), unmarked_file(&batch));
    let mut store = Store::open(&mut disk, Sizes::SMALL).unwrap();
    assert_eq!(store.replica(KEYS[0]).unwrap().log().unwrap().batches[..], [batch]);
    for _ in 0..500 {
        append_and_flush(&mut store, &mut disk, 100);
        disk.finish_write();
        let written = contents(&store);
        store = Store::open(&mut disk, Sizes::SMALL).unwrap();
        assert_eq!(contents(&store), written);
    }
    assert!(store.ring.turn() > 2);
}

#[test]
fn a_block_of_a_newer_version_is_not_taken_for_damage() {
    let mut disk = MemoryDisk::default();
    disk.files.insert(FileId::Log(0), forged_block(block::NOTED_VERSION + 1, 0));
    assert!(matches!(Store::open(&mut disk, Sizes::SMALL), Err(Failure::Version(_))));
}

#[test]
fn what_could_not_be_read_does_not_come_back_when_it_can() {
    for file in 0..2 {
        let random = &mut ChaCha8Rng::seed_from_u64(7);
        let (mut disk, mut store, _) = written(random);
        for _ in 0..500 {
            change(&mut store, random);
            write_all(&mut store, &mut disk);
        }
        disk.bad_bytes.insert((FileId::Log(file), 100));
        let mut store = Store::open(&mut disk, Sizes::SMALL).unwrap();
        assert!(store.damage.is_some());
        disk.bad_bytes.clear();
        change(&mut store, random);
        write_all(&mut store, &mut disk);
        assert_eq!(contents(&Store::open(&mut disk, Sizes::SMALL).unwrap()), contents(&store));
    }
}
