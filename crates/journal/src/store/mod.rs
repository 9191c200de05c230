//! Replicas of any number of journals on one disk, with one sync for all. A process has one; a mirror has many.
//!
//! Logs are bounded by their checkpoints, so they stay in memory, and the ring is read only at start.

mod replica;
mod ring;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tallow_wire::PublicKey;

use crate::failure::Failure;
use crate::{Disk, FileId, Sizes, Write};
use replica::Update;
pub use replica::{Replica, Summary};
use ring::Ring;

/// A turn of the ring is this many times as long as all the logs, which bounds the cost of carrying them over.
const TURN_OVER_LOGS: usize = 4;
/// Logs are carried over a few at a time, so that no commit waits for all of them.
const CARRIED_BYTES_PER_WRITE: usize = 256 << 10;

pub struct Store {
    sizes: Sizes,
    ring: Ring,
    replicas: BTreeMap<PublicKey, Replica>,
    changed: BTreeSet<PublicKey>,
    /// What the block in flight makes durable.
    writing: Vec<(PublicKey, Summary)>,
    archiving: BTreeMap<PublicKey, ArchiveWrite>,
    /// The ring was damaged before its tail, so the store started empty.
    pub was_damaged: bool,
}

struct ArchiveWrite {
    end: u64,
    next: Option<Write>,
}

impl Store {
    pub fn open(disk: &mut dyn Disk, sizes: Sizes) -> Result<Self, Failure> {
        let (ring, contents) = Ring::open(disk, sizes)?;
        let was_damaged = contents.is_none();
        let mut replicas = BTreeMap::<PublicKey, Replica>::new();
        for (turn, payload) in contents.into_iter().flatten() {
            let updates: Vec<(PublicKey, Update<'_>)> =
                tallow_wire::decode(&payload).map_err(Failure::Replay)?;
            for (key, update) in updates {
                replicas.entry(key).or_default().replay(turn, update);
            }
        }
        for (key, replica) in &mut replicas {
            let file = FileId::Archive(*key);
            if disk.size(file).map_err(|error| Failure::Read(file, error))? < replica.archived {
                replica.archived = 0;
            }
            replica.durable = replica.summary();
        }
        let (changed, writing, archiving) = Default::default();
        Ok(Self { sizes, ring, replicas, changed, writing, archiving, was_damaged })
    }

    pub fn replica(&self, key: PublicKey) -> Option<&Replica> {
        self.replicas.get(&key)
    }

    pub fn holds_other_than(&self, key: PublicKey) -> bool {
        self.replicas.keys().any(|other| *other != key)
    }

    pub fn durable(&self, key: PublicKey) -> Summary {
        self.replica(key).map(|replica| replica.durable).unwrap_or_default()
    }

    /// The next [`Store::flush`] writes what the caller changes.
    pub fn change(&mut self, key: PublicKey) -> &mut Replica {
        self.changed.insert(key);
        self.replicas.entry(key).or_default()
    }

    /// Starts to extend an archive. Once that is durable, the new length is a change like any other.
    pub fn write_archive(&mut self, disk: &mut dyn Disk, key: PublicKey, offset: u64, bytes: Vec<u8>) {
        let write = Write { file: FileId::Archive(key), offset, bytes };
        match self.archiving.get_mut(&key) {
            // Left by an earlier connection. Archives never disagree, so the two writes may overlap.
            Some(busy) => busy.next = Some(write),
            None => {
                self.archiving
                    .insert(key, ArchiveWrite { end: offset + write.bytes.len() as u64, next: None });
                disk.write(write);
            }
        }
    }

    pub fn is_archiving(&self, key: PublicKey) -> bool {
        self.archiving.contains_key(&key)
    }

    pub fn is_writing(&self) -> bool {
        !self.writing.is_empty()
    }

    /// Starts to write all changes as one block, unless one is in flight.
    pub fn flush(&mut self, disk: &mut dyn Disk) {
        if self.changed.is_empty() || self.is_writing() {
            return;
        }
        self.recycle();
        let (turn, mut floor, mut updates) = (self.ring.turn(), self.ring.turn(), Vec::new());
        for (key, replica) in &mut self.replicas {
            let whole = replica.anchor.is_none();
            floor = floor.min(*replica.anchor.get_or_insert(turn));
            if whole || self.changed.contains(key) {
                self.writing.push((*key, replica.summary()));
                updates.push((*key, Replica::update(replica, whole)));
            }
        }
        self.changed.clear();
        disk.write(self.ring.write(floor, |payload| tallow_wire::encode_into(&updates, payload)));
    }

    /// In the second half of a turn, rewrites the replicas that still need the other file. Then moves to that file.
    fn recycle(&mut self) {
        let log_bytes: usize = self.replicas.values().map(Replica::log_bytes).sum();
        let turn_bytes = (TURN_OVER_LOGS * log_bytes).max(2 * self.sizes.log_bytes);
        if self.ring.used_bytes() >= turn_bytes {
            self.ring.change_file();
        }
        if self.ring.used_bytes() < turn_bytes / 2 {
            return;
        }
        let mut carried = 0;
        for replica in self.replicas.values_mut() {
            if carried < CARRIED_BYTES_PER_WRITE && replica.anchor != Some(self.ring.turn()) {
                carried += replica.log_bytes();
                replica.anchor = None;
            }
        }
    }

    /// Takes the disk's completions, and returns the journals of which more is durable.
    pub fn complete(&mut self, disk: &mut dyn Disk) -> Result<Vec<PublicKey>, Failure> {
        let mut advanced = Vec::new();
        while let Some(completion) = disk.completed() {
            completion.result.map_err(|error| Failure::Write(completion.file, error))?;
            if let FileId::Archive(key) = completion.file {
                self.complete_archive(disk, key);
                continue;
            }
            for (key, summary) in self.writing.drain(..) {
                self.replicas.entry(key).or_default().durable = summary;
                advanced.push(key);
            }
        }
        Ok(advanced)
    }

    fn complete_archive(&mut self, disk: &mut dyn Disk, key: PublicKey) {
        let written = self.archiving.remove(&key).expect("the disk completes only what it was given");
        let replica = self.change(key);
        replica.archived = replica.archived.max(written.end);
        if let Some(next) = written.next {
            self.write_archive(disk, key, next.offset, next.bytes);
        }
    }
}

pub fn read_archive(
    disk: &mut dyn Disk,
    key: PublicKey,
    bytes: std::ops::Range<u64>,
) -> Result<Vec<u8>, Failure> {
    let (file, length) = (FileId::Archive(key), bytes.end.saturating_sub(bytes.start) as usize);
    match disk.read(file, bytes.start, length) {
        Ok(read) if read.len() == length => Ok(read),
        Ok(_) => Err(Failure::Read(file, std::io::ErrorKind::UnexpectedEof.into())),
        Err(error) => Err(Failure::Read(file, error)),
    }
}
