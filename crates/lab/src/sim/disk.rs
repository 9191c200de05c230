//! A simulated disk: writes that take time, and what a kill leaves of them.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tallow_journal::FileId;
use tallow_journal::memory::MemoryDisk;

use crate::scenario::Disk as Damage;

/// The shares of a torn write that may survive a power cut.
const SURVIVAL: [f64; 4] = [0.0, 0.5, 0.95, 1.0];

#[derive(Default)]
pub struct Disk {
    pub memory: MemoryDisk,
    /// A write has failed in this life, which the process must stop for.
    pub failed: bool,
    /// Writes in flight whose ends are on the agenda.
    scheduled: usize,
    /// Where the last durable write to the log began.
    tail: Option<(FileId, u64)>,
    /// What [`Damage::Old`] brings back.
    copy: BTreeMap<FileId, Vec<u8>>,
}

impl Disk {
    /// A write that has started since the last call.
    pub fn next_started(&mut self) -> Option<FileId> {
        let file = self.memory.in_flight.get(self.scheduled)?.file;
        self.scheduled += 1;
        Some(file)
    }

    pub fn end_write(&mut self, file: FileId, fails: bool) {
        let in_flight = &mut self.memory.in_flight;
        let place = in_flight.iter().position(|write| write.file == file).expect("it was scheduled");
        in_flight.swap(0, place);
        self.scheduled -= 1;
        if fails {
            self.failed = true;
            self.memory.fail_write();
            return;
        }
        if let FileId::Log(_) = file {
            self.tail = Some((file, in_flight[0].offset));
        }
        self.memory.finish_write();
    }

    pub fn take_copy(&mut self) {
        self.copy = self.memory.files.clone();
    }

    pub fn crash(&mut self, damage: Damage, rng: &mut ChaCha8Rng) {
        let survival = match damage {
            Damage::UnsyncedLost => *SURVIVAL.choose(rng).expect("the list is not empty"),
            // The kernel finishes a write that it was given.
            _ => f64::from(rng.random::<bool>()),
        };
        self.memory.crash(|| rng.random_bool(survival));
        (self.scheduled, self.failed) = (0, false);
        match damage {
            Damage::Kept | Damage::UnsyncedLost => {}
            Damage::Old => (self.memory.files, self.tail) = (self.copy.clone(), None),
            Damage::Empty => (self.memory.files, self.tail) = (BTreeMap::new(), None),
            Damage::Corrupt => self.corrupt(rng),
        }
    }

    /// Damages the log before its tail, and half the time an archive too.
    fn corrupt(&mut self, rng: &mut ChaCha8Rng) {
        let files = &mut self.memory.files;
        if let Some((file, tail)) = self.tail
            && let Some(log) = files.get_mut(&file)
        {
            flip_bit(&mut log[..tail as usize], rng);
        }
        let archives = files.iter_mut().filter(|(file, _)| matches!(file, FileId::Archive(_)));
        if let Some((_, archive)) = archives.choose(rng).filter(|_| rng.random()) {
            flip_bit(archive, rng);
        }
    }
}

/// Zeros are mostly padding, which nothing reads.
fn flip_bit(bytes: &mut [u8], rng: &mut ChaCha8Rng) {
    if let Some(byte) = bytes.iter_mut().filter(|byte| **byte != 0).choose(rng) {
        *byte ^= 1 << rng.random_range(0..8);
    }
}
