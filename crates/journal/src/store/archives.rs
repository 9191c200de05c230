//! The archive files: one write at a time to each, and the next gathering behind it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tallow_wire::PublicKey;

use crate::failure::Failure;
use crate::{Disk, FileId, Write};

/// A drop that waits counts as this much, so that those are bounded too.
const DROP_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct ArchiveWrites(BTreeMap<PublicKey, Queue>);

struct Queue {
    in_flight: Range<u64>,
    waiting: VecDeque<Write>,
}

fn extent(write: &Write) -> Range<u64> {
    write.offset..write.offset + write.bytes.len() as u64
}

impl Queue {
    fn extents(&self) -> impl Iterator<Item = Range<u64>> {
        self.waiting.iter().map(extent).chain([self.in_flight.clone()])
    }

    fn bytes(&self) -> u64 {
        self.extents().map(|extent| extent.end - extent.start).sum::<u64>()
            + DROP_BYTES * self.waiting.iter().filter(|it| it.drops).count() as u64
    }
}

impl ArchiveWrites {
    /// Sound archives never disagree, so writes may overlap.
    pub fn write(&mut self, disk: &mut dyn Disk, key: PublicKey, offset: u64, bytes: Vec<u8>) {
        self.push(
            disk,
            key,
            Write { file: FileId::Archive(key), offset, bytes, truncates: false, drops: false },
        );
    }

    /// An archive that is shorter then goes on from there.
    pub fn drop_before(&mut self, disk: &mut dyn Disk, key: PublicKey, offset: u64) {
        let (file, bytes) = (FileId::Archive(key), Vec::new());
        self.push(disk, key, Write { file, offset, bytes, truncates: false, drops: true });
    }

    fn push(&mut self, disk: &mut dyn Disk, key: PublicKey, write: Write) {
        let Some(queue) = self.0.get_mut(&key) else {
            self.0.insert(key, Queue { in_flight: extent(&write), waiting: VecDeque::new() });
            return disk.write(write);
        };
        match queue
            .waiting
            .back_mut()
            .filter(|last| extent(last).end == write.offset && !last.drops && !write.drops)
        {
            Some(last) => last.bytes.extend(write.bytes),
            None => queue.waiting.push_back(write),
        }
    }

    /// Starts the next write, and returns where the one that is now durable ended.
    pub fn complete(&mut self, disk: &mut dyn Disk, key: PublicKey) -> u64 {
        let queue = self.0.get_mut(&key).expect("the disk completes only what it was given");
        let end = queue.in_flight.end;
        match queue.waiting.pop_front() {
            Some(next) => {
                queue.in_flight = extent(&next);
                disk.write(next);
            }
            None => drop(self.0.remove(&key)),
        }
        end
    }

    /// What waited behind a write that failed would leave a gap.
    pub fn abandon(&mut self, key: PublicKey) {
        self.0.remove(&key);
    }

    /// How far the writes that are not yet durable reach.
    pub fn end(&self, key: PublicKey) -> Option<u64> {
        self.0.get(&key)?.extents().map(|extent| extent.end).max()
    }

    pub fn pending_bytes(&self, key: PublicKey) -> u64 {
        self.0.get(&key).map_or(0, Queue::bytes)
    }

    pub fn all_pending_bytes(&self) -> u64 {
        self.0.values().map(Queue::bytes).sum()
    }
}

/// Fewer bytes, or none, if the file is cut short or the disk cannot read them.
pub fn read_archive(disk: &mut dyn Disk, key: PublicKey, bytes: Range<u64>) -> Result<Vec<u8>, Failure> {
    let (file, length) = (FileId::Archive(key), bytes.end.saturating_sub(bytes.start) as usize);
    let read = disk.read(file, bytes.start, length).map_err(|error| Failure::Read(file, error));
    read.or_else(Failure::tolerate_damage)
}
