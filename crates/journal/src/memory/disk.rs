use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use crate::{Completion, Disk, FileId, Write};

const EIO: i32 = 5;

/// A disk whose owner decides when each write ends, and how.
#[derive(Debug, Default)]
pub struct MemoryDisk {
    /// What is durable. Clone it for an old disk, clear it for an empty one, flip a bit for a corrupt one.
    pub files: BTreeMap<FileId, Vec<u8>>,
    /// Oldest first. They may be reordered.
    pub in_flight: VecDeque<Write>,
    /// A write that would make the files larger than this fails.
    pub capacity: Option<usize>,
    /// A read of one of these bytes fails with EIO, until the byte is written again or cut off.
    pub bad_bytes: BTreeSet<(FileId, u64)>,
    completed: VecDeque<Completion>,
}

impl MemoryDisk {
    /// Makes the oldest write in flight durable. False if there is none.
    pub fn finish_write(&mut self) -> bool {
        let Some(write) = self.in_flight.front() else { return false };
        let end = write.offset as usize + write.bytes.len();
        if end.saturating_sub(self.files.get(&write.file).map_or(0, Vec::len)) as u64 > self.free_bytes() {
            return self.fail_write();
        }
        let write = self.in_flight.pop_front().expect("it was just seen");
        if write.truncates {
            self.truncate(write.file, write.offset);
        }
        self.put(write.file, write.offset as usize, &write.bytes);
        if write.drops {
            self.put(write.file, 0, &vec![0; write.offset as usize]);
        }
        self.completed.push_back(Completion { file: write.file, result: Ok(()) });
        true
    }

    /// Fails the oldest write in flight, as a full disk does. False if there is none.
    pub fn fail_write(&mut self) -> bool {
        let Some(write) = self.in_flight.pop_front() else { return false };
        self.completed
            .push_back(Completion { file: write.file, result: Err(io::ErrorKind::StorageFull.into()) });
        true
    }

    /// Ends the process. `survives` is asked about each write in flight: its truncation, then each 32 bytes.
    pub fn crash(&mut self, mut survives: impl FnMut() -> bool) {
        const PIECE: usize = 32;
        self.completed.clear();
        while let Some(write) = self.in_flight.pop_front() {
            if write.truncates && survives() {
                self.truncate(write.file, write.offset);
            }
            if write.drops && survives() {
                self.put(write.file, 0, &vec![0; write.offset as usize]);
            }
            for (index, piece) in write.bytes.chunks(PIECE).enumerate().filter(|_| survives()) {
                self.put(write.file, write.offset as usize + index * PIECE, piece);
            }
        }
    }

    fn truncate(&mut self, file: FileId, length: u64) {
        self.files.entry(file).or_default().truncate(length as usize);
        self.bad_bytes.retain(|(bad, at)| *bad != file || *at < length);
    }

    fn put(&mut self, file: FileId, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.bad_bytes.retain(|(bad, at)| *bad != file || !(offset..end).contains(&(*at as usize)));
        let file = self.files.entry(file).or_default();
        file.resize(file.len().max(end), 0);
        file[offset..end].copy_from_slice(bytes);
    }
}

impl Disk for MemoryDisk {
    fn write(&mut self, write: Write) {
        assert!(
            self.in_flight.iter().all(|other| other.file != write.file),
            "two writes in flight to one file"
        );
        self.in_flight.push_back(write);
    }

    fn completed(&mut self) -> Option<Completion> {
        self.completed.pop_front()
    }

    fn read(&mut self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if self.bad_bytes.range((file, offset)..(file, offset + length as u64)).next().is_some() {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let rest = self.files.get(&file).and_then(|bytes| bytes.get(offset as usize..)).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn size(&mut self, file: FileId) -> io::Result<u64> {
        Ok(self.files.get(&file).map_or(0, |bytes| bytes.len() as u64))
    }

    fn free_bytes(&mut self) -> u64 {
        let free = |capacity: usize| capacity.saturating_sub(self.files.values().map(Vec::len).sum()) as u64;
        self.capacity.map_or(u64::MAX, free)
    }
}
