use std::collections::{BTreeMap, VecDeque};
use std::io;

use crate::{Completion, Disk, FileId, Write};

/// A disk whose owner decides when each write ends, and how.
#[derive(Debug, Default)]
pub struct MemoryDisk {
    /// What is durable. Clone it for an old disk, clear it for an empty one, flip a bit for a corrupt one.
    pub files: BTreeMap<FileId, Vec<u8>>,
    /// Oldest first. They may be reordered.
    pub in_flight: VecDeque<Write>,
    completed: VecDeque<Completion>,
}

impl MemoryDisk {
    /// Makes the oldest write in flight durable. False if there is none.
    pub fn finish_write(&mut self) -> bool {
        let Some(write) = self.in_flight.pop_front() else { return false };
        self.put(write.file, write.offset as usize, &write.bytes);
        if write.truncates {
            self.files.entry(write.file).or_default().truncate(write.offset as usize + write.bytes.len());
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
                self.files.entry(write.file).or_default().truncate(write.offset as usize);
            }
            for (index, piece) in write.bytes.chunks(PIECE).enumerate().filter(|_| survives()) {
                self.put(write.file, write.offset as usize + index * PIECE, piece);
            }
        }
    }

    fn put(&mut self, file: FileId, offset: usize, bytes: &[u8]) {
        let (file, end) = (self.files.entry(file).or_default(), offset + bytes.len());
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
        let rest = self.files.get(&file).and_then(|bytes| bytes.get(offset as usize..)).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn size(&mut self, file: FileId) -> io::Result<u64> {
        Ok(self.files.get(&file).map_or(0, |bytes| bytes.len() as u64))
    }
}
