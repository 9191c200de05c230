//! Replicas of any number of journals on one disk, with one sync for all. A process has one; a mirror has many.
//!
//! Logs are bounded by their checkpoints, so they stay in memory, and the ring is read only at start.

mod archives;
mod block;
mod replica;
mod ring;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tallow_wire::PublicKey;

use crate::failure::Failure;
use crate::{Disk, FileId, Sizes, Write};
use archives::ArchiveWrites;
pub use archives::read_archive;
use replica::Update;
pub use replica::{Replica, Summary};
use ring::Ring;

/// A turn of the ring is this many times as long as all the logs, which bounds the cost of carrying them over.
const TURN_OVER_LOGS: usize = 3;
/// So each of the two files may come to hold that much, and the logs once more.
pub const DISK_BYTES_PER_LOG_BYTE: u64 = 2 * (TURN_OVER_LOGS as u64 + 1);
/// Logs are carried over a few at a time, so that no commit waits for all of them.
const CARRIED_BYTES_PER_WRITE: usize = 256 << 10;
/// With more logs than this, they are added up only at every few writes.
const COUNTED_LOGS_PER_WRITE: usize = 32;

pub struct Store {
    sizes: Sizes,
    ring: Ring,
    /// How long a turn of the ring is to be, by the last count of the logs.
    turn_bytes: usize,
    replicas: BTreeMap<PublicKey, Replica>,
    changed: BTreeSet<PublicKey>,
    /// What the block in flight makes durable.
    writing: Option<Vec<(PublicKey, Summary)>>,
    /// Since the store was opened.
    blocks_begun: u64,
    blocks_written: u64,
    pub archive_writes: ArchiveWrites,
    /// For a data folder, the last batch that its run knows to be committed. Each block says so, which tells a tail
    /// that was confirmed from one that was not. Release 0873548 wrote none.
    pub committed: Option<u64>,
    /// What the last block said of that.
    pub noted: Option<u64>,
    /// The tails that are being saved.
    saving: BTreeSet<FileId>,
    /// Why the store started empty, if its ring was unreadable, or damaged before its tail.
    pub damage: Option<Failure>,
}

/// What the disk has done since it was last asked.
#[derive(Default)]
pub struct Completed {
    /// The journals of which more is durable.
    pub advanced: Vec<PublicKey>,
    /// Those whose archives could not be written, which harms no other.
    pub failed: Vec<(PublicKey, Failure)>,
}

impl Store {
    pub fn open(disk: &mut dyn Disk, sizes: Sizes) -> Result<Self, Failure> {
        let mut replicas = BTreeMap::<PublicKey, Replica>::new();
        let mut noted = None;
        let opened = Ring::open(disk, sizes, |turn, mut payload| {
            let updates: Vec<(PublicKey, Update<'_>)> =
                tallow_wire::take(&mut payload).map_err(Failure::Replay)?;
            let note = (!payload.is_empty()).then(|| tallow_wire::decode(payload));
            noted = note.transpose().map_err(Failure::Replay)?;
            updates
                .into_iter()
                .for_each(|(key, update)| replicas.entry(key).or_default().replay(turn, update));
            Ok(())
        });
        let (ring, damage) = match opened {
            Ok(ring) => (ring, None),
            Err(failure) if matches!(failure, Failure::Damaged) || failure.is_damage() => {
                (replicas, noted) = Default::default();
                (Ring::after_damage(sizes), Some(failure))
            }
            Err(failure) => return Err(failure),
        };
        for (key, replica) in &mut replicas {
            let file = FileId::Archive(*key);
            let size = disk.size(file).or_else(|error| Failure::Read(file, error).tolerate_damage())?;
            replica.archived = replica.archived.min(size);
            replica.dropped = disk.dropped(file).min(replica.archived);
            replica.durable = replica.summary();
        }
        let (changed, writing, blocks_begun, blocks_written, archive_writes) = Default::default();
        Ok(Self {
            sizes,
            ring,
            turn_bytes: usize::MAX,
            replicas,
            changed,
            writing,
            blocks_begun,
            blocks_written,
            archive_writes,
            committed: noted,
            noted,
            saving: BTreeSet::new(),
            damage,
        })
    }

    /// Of all the journals together.
    pub fn log_bytes(&self) -> usize {
        self.replicas.values().map(Replica::log_bytes).sum()
    }

    /// How much more disk it will take to hold what the store has already been given.
    pub fn owed_bytes(&self) -> u64 {
        let ring_bytes = DISK_BYTES_PER_LOG_BYTE * (self.log_bytes() + self.sizes.log_bytes) as u64;
        ring_bytes.saturating_sub(self.ring.allocated_bytes() as u64)
            + self.archive_writes.all_pending_bytes()
    }

    pub fn replica(&self, key: PublicKey) -> Option<&Replica> {
        self.replicas.get(&key)
    }

    /// For what is never stored.
    pub fn replica_mut(&mut self, key: PublicKey) -> Option<&mut Replica> {
        self.replicas.get_mut(&key)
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

    /// How long an archive will be once its writes are durable. Then its new length is a change like any other.
    pub fn archive_end(&self, key: PublicKey) -> u64 {
        let archived = self.replica(key).map_or(0, |replica| replica.archived);
        archived.max(self.archive_writes.end(key).unwrap_or(0))
    }

    pub fn drop_archive(&mut self, disk: &mut dyn Disk, key: PublicKey, floor: u64) {
        if std::mem::replace(&mut self.replicas.entry(key).or_default().dropped, floor) < floor {
            self.archive_writes.drop_before(disk, key, floor);
        }
    }

    /// Has the next [`Store::flush`] write even if nothing has changed, and returns that block's number.
    pub fn try_disk(&mut self, key: PublicKey) -> u64 {
        self.change(key);
        self.blocks_begun + 1
    }

    pub fn has_written(&self, block: u64) -> bool {
        self.blocks_written >= block
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Keeps batches that are about to be overwritten, in a file of their own.
    pub fn save_tail(&mut self, disk: &mut dyn Disk, write: Write) {
        if self.saving.insert(write.file) {
            tracing::warn!(
                "a copy has writes that seem never to have been confirmed: saving them to {}, which `tallow tail` reads",
                write.file
            );
            disk.write(write);
        }
    }

    pub fn is_saving_tail(&self) -> bool {
        !self.saving.is_empty()
    }

    /// Starts to write all changes as one block, unless one is in flight.
    pub fn flush(&mut self, disk: &mut dyn Disk) {
        if self.changed.is_empty() || self.is_writing() {
            return;
        }
        if let Some(erasure) = self.ring.next_erasure() {
            self.writing = Some(Vec::new());
            return disk.write(erasure);
        }
        self.blocks_begun += 1;
        let carried = self.recycle();
        self.changed.extend(&carried);
        let turn = self.ring.turn();
        let mut block = self.ring.empty_block();
        tallow_wire::encode_into(&self.changed.len(), &mut block);
        for key in std::mem::take(&mut self.changed) {
            let replica = self.replicas.entry(key).or_default();
            tallow_wire::encode_into(&key, &mut block);
            replica.write(turn, carried.contains(&key), &mut block);
            self.writing.get_or_insert_default().push((key, replica.summary()));
        }
        self.noted = self.committed.inspect(|committed| tallow_wire::encode_into(committed, &mut block));
        let version = if self.noted.is_some() { block::NOTED_VERSION } else { block::VERSION };
        let needs_other_file = self.ring.needs_other_file() && self.stragglers().next().is_some();
        disk.write(self.ring.write(version, block, needs_other_file));
    }

    /// Once the turn is long enough, moves to the other file, or names some replicas that must first be written
    /// again because they still rest on it. A busy one never is, since its checkpoints move it on.
    fn recycle(&mut self) -> BTreeSet<PublicKey> {
        if self.blocks_begun.is_multiple_of(self.replicas.len().div_ceil(COUNTED_LOGS_PER_WRITE) as u64) {
            self.turn_bytes = TURN_OVER_LOGS * self.log_bytes();
        }
        if self.ring.used_bytes() < self.turn_bytes.max(2 * self.sizes.log_bytes) {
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

    /// Takes the disk's completions.
    pub fn complete(&mut self, disk: &mut dyn Disk) -> Result<Completed, Failure> {
        let mut completed = Completed::default();
        while let Some(completion) = disk.completed() {
            let result = completion.result.map_err(|error| Failure::Write(completion.file, error));
            match (completion.file, result) {
                (FileId::Archive(key), Ok(())) => {
                    let end = self.archive_writes.complete(disk, key);
                    let replica = self.change(key);
                    replica.archived = replica.archived.max(end);
                }
                (FileId::Archive(key), Err(failure)) => {
                    self.archive_writes.abandon(key);
                    self.replicas.entry(key).or_default().dropped = 0;
                    completed.failed.push((key, failure));
                }
                (FileId::Log(_), Ok(())) => {
                    self.blocks_written = self.blocks_begun;
                    for (key, summary) in self.writing.take().into_iter().flatten() {
                        let replica = self.replicas.entry(key).or_default();
                        replica.followed = std::mem::replace(&mut replica.durable, summary);
                        completed.advanced.push(key);
                    }
                }
                (file @ FileId::Tail { .. }, Ok(())) => drop(self.saving.remove(&file)),
                (FileId::Log(_) | FileId::Tail { .. }, Err(failure)) => return Err(failure),
            }
        }
        Ok(completed)
    }
}
