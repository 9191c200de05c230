//! The format of one write to the ring, and the search for those that a file holds.
//!
//! A start looks for a header at every sector, and finds the remains of half-overwritten blocks there too. So each
//! sector after a block's first begins with zeros, and no byte that a client chose lies where a header could.
//!
//! The payload has an entry for each journal that changed: its key, the epoch promised, the archive's
//! length, the number of the last batch dropped, and its new batches. A turn's lowest bit names its file,
//! and the floor is the oldest turn that is still needed.

use std::io;

use crate::failure::Failure;
use crate::{Disk, FileId};

/// Its payload ends with the last batch that was committed. Only a data folder has such blocks.
pub const NOTED_VERSION: u8 = 3;
pub const VERSION: u8 = 2;
/// It had no zeros between its sectors.
pub const UNMARKED_VERSION: u8 = 1;
const MAGIC: &[u8; 3] = b"TLW";
/// The version, the magic, a checksum of all else, then the turn, number, floor and length as little-endian `u64`s.
/// Every version keeps this much, so that an older program knows a newer block from damage.
pub const HEADER_BYTES: usize = 40;
const MARKER_BYTES: usize = 4;
const READ_AHEAD_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Header {
    pub turn: u64,
    pub number: u64,
    pub floor: u64,
}

pub struct Block {
    pub header: Header,
    pub version: u8,
    pub file: usize,
    pub offset: usize,
    /// With the header and the markers, and without the padding.
    pub length: usize,
}

/// Makes a block of a payload that follows room for a header.
pub fn encode(bytes: &mut Vec<u8>, version: u8, Header { turn, number, floor }: Header, sector_bytes: usize) {
    let (unmarked, step) = (bytes.len(), sector_bytes - MARKER_BYTES);
    let markers = unmarked.saturating_sub(sector_bytes).div_ceil(step);
    bytes.resize(unmarked + markers * MARKER_BYTES, 0);
    for sector in (1..=markers).rev() {
        let (from, to) = (sector_bytes + (sector - 1) * step, sector * sector_bytes);
        bytes.copy_within(from..unmarked.min(from + step), to + MARKER_BYTES);
        bytes[to..to + MARKER_BYTES].fill(0);
    }
    let fields = [turn, number, floor, (bytes.len() - HEADER_BYTES) as u64].map(u64::to_le_bytes);
    bytes[0] = version;
    bytes[1..4].copy_from_slice(MAGIC);
    bytes[8..HEADER_BYTES].copy_from_slice(fields.as_flattened());
    let checksum = checksum(bytes);
    bytes[4..8].copy_from_slice(&checksum);
}

fn checksum(block: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&block[..4]);
    hasher.update(&block[8..]);
    hasher.finalize().to_le_bytes()
}

/// Reads one of the ring's files without holding all of it.
pub struct BlockReader {
    file: usize,
    pub size: usize,
    sector_bytes: usize,
    /// Where `buffer` begins in the file.
    start: usize,
    buffer: Vec<u8>,
}

impl BlockReader {
    pub fn open(disk: &mut dyn Disk, file: usize, sector_bytes: usize) -> Result<Self, Failure> {
        let id = FileId::Log(file as u8);
        let size = disk.size(id).map_err(|error| Failure::Read(id, error))? as usize;
        Ok(Self { file, size, sector_bytes, start: 0, buffer: Vec::new() })
    }

    /// Every sound block, those left from earlier turns too.
    pub fn find_blocks(&mut self, disk: &mut dyn Disk) -> Result<Vec<Block>, Failure> {
        let (mut blocks, mut offset) = (Vec::new(), 0);
        while offset + HEADER_BYTES <= self.size {
            let block = self.parse(disk, offset)?;
            offset += block.as_ref().map_or(1, |block| block.length).next_multiple_of(self.sector_bytes);
            blocks.extend(block);
        }
        match blocks.iter().find(|block| !matches!(block.version, UNMARKED_VERSION..=NOTED_VERSION)) {
            Some(newer) => Err(Failure::Version(newer.version)),
            None => Ok(blocks),
        }
    }

    fn parse(&mut self, disk: &mut dyn Disk, offset: usize) -> Result<Option<Block>, Failure> {
        let (file, room) = (self.file, self.size - offset - HEADER_BYTES);
        let header = self.read(disk, offset, HEADER_BYTES)?;
        let fields = header[8..].as_chunks().0.first_chunk().expect("a header has four fields");
        let [turn, number, floor, length] = fields.map(u64::from_le_bytes);
        if header[1..4] != *MAGIC || length > room as u64 || floor > turn || turn.max(number) >= u64::MAX / 2
        {
            return Ok(None);
        }
        let (header, length) = (Header { turn, number, floor }, HEADER_BYTES + length as usize);
        let bytes = self.read(disk, offset, length)?;
        Ok((bytes[4..8] == checksum(bytes)).then_some(Block {
            header,
            version: bytes[0],
            file,
            offset,
            length,
        }))
    }

    pub fn payload(&mut self, disk: &mut dyn Disk, block: &Block) -> Result<Vec<u8>, Failure> {
        let marker_bytes = if block.version == UNMARKED_VERSION { 0 } else { MARKER_BYTES };
        let (sector_bytes, mut payload) = (self.sector_bytes, Vec::with_capacity(block.length));
        for start in (0..block.length).step_by(sector_bytes) {
            let sector = self.read(disk, block.offset + start, sector_bytes.min(block.length - start))?;
            let skipped = if start == 0 { HEADER_BYTES } else { marker_bytes };
            payload.extend_from_slice(sector.get(skipped..).unwrap_or_default());
        }
        Ok(payload)
    }

    fn read(&mut self, disk: &mut dyn Disk, offset: usize, length: usize) -> Result<&[u8], Failure> {
        let file = FileId::Log(self.file as u8);
        if offset < self.start || offset + length > self.start + self.buffer.len() {
            let read = disk.read(file, offset as u64, length.max(READ_AHEAD_BYTES));
            (self.start, self.buffer) = (offset, read.map_err(|error| Failure::Read(file, error))?);
        }
        let bytes = self.buffer[offset - self.start..].get(..length);
        bytes.ok_or_else(|| Failure::Read(file, io::ErrorKind::UnexpectedEof.into()))
    }
}
