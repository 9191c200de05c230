//! Checksummed blocks in two files that take turns, so that a sync overwrites space that is already allocated.
//!
//! A block is one write and one sync, and the next starts only when it is durable. So only the last can be torn,
//! and a gap before a sound block is damage.

use super::block::{self, BlockReader, HEADER_BYTES, Header};
use crate::failure::Failure;
use crate::{Disk, FileId, Sizes, Write};

const MAX_GROWTH_BYTES: usize = 1 << 20;
/// A file that is this many times as long as the last turn starts again from nothing, since a start reads all of it.
const OVERSIZE: usize = 4;

pub struct Ring {
    sizes: Sizes,
    /// Zero for a file whose contents the next write may cut off.
    file_bytes: [usize; 2],
    /// Counts the changes of file. Its lowest bit names the file.
    turn: u64,
    /// The oldest turn that is still needed: this one or the one before.
    floor: u64,
    offset: usize,
    next_number: u64,
    to_erase: Vec<FileId>,
}

impl Ring {
    /// Gives `replay` the payloads that are still needed, oldest first and each with its turn.
    pub fn open(
        disk: &mut dyn Disk,
        sizes: Sizes,
        mut replay: impl FnMut(u64, &[u8]) -> Result<(), Failure>,
    ) -> Result<Self, Failure> {
        let (mut ring, mut readers, mut blocks) = (Self::blank(sizes), Vec::new(), Vec::new());
        for file in 0..2 {
            let mut reader = BlockReader::open(disk, file, sizes.sector_bytes)?;
            let found = reader.find_blocks(disk)?;
            // Half of an older block could pass for a whole one, so such a file is cut off and not overwritten.
            if found.iter().all(|block| block.version != block::UNMARKED_VERSION) {
                ring.file_bytes[file] = reader.size;
            }
            blocks.extend(found);
            readers.push(reader);
        }
        blocks.sort_by_key(|block| (block.header.turn, block.header.number));
        let Some(last) = blocks.last() else { return Ok(ring) };

        (ring.turn, ring.floor, ring.next_number) =
            (last.header.turn, last.header.floor, last.header.number + 1);
        ring.offset = last.offset + last.length.next_multiple_of(sizes.sector_bytes);
        blocks.retain(|block| block.header.turn >= ring.floor);
        let starts = (blocks[0].header.turn, blocks[0].offset) == (ring.floor, 0);
        if !starts || blocks.windows(2).any(|pair| pair[0].header.number + 1 != pair[1].header.number) {
            return Err(Failure::Damaged);
        }
        for block in &blocks {
            replay(block.header.turn, &readers[block.file].payload(disk, block)?)?;
        }
        Ok(ring)
    }

    fn blank(sizes: Sizes) -> Self {
        Self { sizes, file_bytes: [0; 2], turn: 0, floor: 0, offset: 0, next_number: 0, to_erase: Vec::new() }
    }

    /// Starts again. What could not be read today might be read tomorrow, so both files are erased first.
    pub fn after_damage(sizes: Sizes) -> Self {
        Self { to_erase: vec![FileId::Log(0), FileId::Log(1)], ..Self::blank(sizes) }
    }

    /// A write that must be durable before the next block.
    pub fn next_erasure(&mut self) -> Option<Write> {
        self.to_erase.pop().map(|file| Write {
            file,
            offset: 0,
            bytes: Vec::new(),
            truncates: true,
            drops: false,
        })
    }

    /// How much disk the files take.
    pub fn allocated_bytes(&self) -> usize {
        self.file_bytes.iter().sum()
    }

    pub fn turn(&self) -> u64 {
        self.turn
    }

    /// How much has been written in this turn.
    pub fn used_bytes(&self) -> usize {
        self.offset
    }

    pub fn needs_other_file(&self) -> bool {
        self.floor < self.turn
    }

    pub fn change_file(&mut self) {
        assert!(!self.needs_other_file(), "the other file is still needed");
        let next = &mut self.file_bytes[(self.turn + 1) as usize % 2];
        if *next > OVERSIZE * self.offset {
            *next = 0;
        }
        (self.turn, self.offset) = (self.turn + 1, 0);
    }

    /// Room for a header, to which the payload is to be appended.
    pub fn empty_block(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.sizes.sector_bytes);
        bytes.resize(HEADER_BYTES, 0);
        bytes
    }

    pub fn write(&mut self, version: u8, mut bytes: Vec<u8>, needs_other_file: bool) -> Write {
        let floor = self.turn - u64::from(needs_other_file);
        let header = Header { turn: self.turn, number: self.next_number, floor };
        block::encode(&mut bytes, version, header, self.sizes.sector_bytes);

        let (file, offset) = (self.turn as usize % 2, self.offset);
        self.offset += bytes.len().next_multiple_of(self.sizes.sector_bytes);
        (self.floor, self.next_number) = (floor, self.next_number + 1);
        let (mut end, truncates) = (self.offset, self.file_bytes[file] == 0);
        if end > self.file_bytes[file] {
            // A sync that grows a file costs about twice as much, so grow it with zeros, well ahead.
            end += (end / 2).clamp(self.sizes.log_bytes / 8, MAX_GROWTH_BYTES);
            end = end.next_multiple_of(self.sizes.sector_bytes);
            self.file_bytes[file] = end;
        }
        bytes.resize(end - offset, 0);
        Write { file: FileId::Log(file as u8), offset: offset as u64, bytes, truncates, drops: false }
    }
}
