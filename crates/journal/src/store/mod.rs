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
const TURN_OVER_LOGS: usize = 3;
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
        let write = Write { file: FileId::Archive(key), offset, bytes, truncates: false };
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
        let carried = self.recycle();
        self.changed.extend(&carried);
        let turn = self.ring.turn();
        let mut block = self.ring.empty_block();
        tallow_wire::encode_into(&self.changed.len(), &mut block);
        for key in std::mem::take(&mut self.changed) {
            let replica = self.replicas.entry(key).or_default();
            tallow_wire::encode_into(&key, &mut block);
            replica.write(turn, carried.contains(&key), &mut block);
            self.writing.push((key, replica.summary()));
        }
        let needs_other_file = self.ring.needs_other_file() && self.stragglers().next().is_some();
        disk.write(self.ring.write(block, needs_other_file));
    }

    /// Once the turn is long enough, moves to the other file, or names some replicas that must first be written
    /// again because they still rest on it. A busy one never is, since its checkpoints move it on.
    fn recycle(&mut self) -> BTreeSet<PublicKey> {
        let log_bytes: usize = self.replicas.values().map(Replica::log_bytes).sum();
        if self.ring.used_bytes() < (TURN_OVER_LOGS * log_bytes).max(2 * self.sizes.log_bytes) {
            return BTreeSet::new();
        }
        if !self.ring.needs_other_file() {
            self.ring.change_file();
            return BTreeSet::new();
        }
        let mut carried = 0;
        let has_room = |(_, replica): &(&PublicKey, &Replica)| {
            carried += replica.log_bytes();
            carried - replica.log_bytes() < CARRIED_BYTES_PER_WRITE
        };
        self.stragglers().take_while(has_room).map(|(key, _)| *key).collect()
    }

    fn stragglers(&self) -> impl Iterator<Item = (&PublicKey, &Replica)> {
        self.replicas.iter().filter(|(_, replica)| !replica.is_within(self.ring.turn()))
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
