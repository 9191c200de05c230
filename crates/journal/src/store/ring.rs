//! Checksummed blocks in two files that take turns, so that a sync overwrites space that is already allocated.
//!
//! A block is one write and one sync, and the next starts only when it is durable. So only the last can be torn,
//! and a gap before a sound block is damage.

use crate::failure::Failure;
use crate::{Disk, FileId, Sizes, Write};

const VERSION: u8 = 1;
const MAGIC: &[u8; 3] = b"TLW";
/// The version, the magic, a checksum of all else, then the turn, number, floor and length as little-endian `u64`s.
const HEADER_BYTES: usize = 40;
const LARGEST_GROWTH_BYTES: usize = 1 << 20;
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
}

/// The payloads that are still needed, oldest first and each with its turn, unless some are damaged.
pub type Contents = Option<Vec<(u64, Vec<u8>)>>;

struct Block<'a> {
    turn: u64,
    number: u64,
    floor: u64,
    offset: usize,
    payload: &'a [u8],
}

impl Ring {
    pub fn open(disk: &mut dyn Disk, sizes: Sizes) -> Result<(Self, Contents), Failure> {
        let files = [read_whole(disk, FileId::Log(0))?, read_whole(disk, FileId::Log(1))?];
        let mut blocks = Vec::new();
        for file in &files {
            find_blocks(file, sizes, &mut blocks)?;
        }
        blocks.sort_by_key(|block| (block.turn, block.number));
        let file_bytes = [files[0].len(), files[1].len()];
        let mut ring = Self { sizes, file_bytes, turn: 0, floor: 0, offset: 0, next_number: 0 };
        let Some(last) = blocks.last() else { return Ok((ring, Some(Vec::new()))) };

        (ring.turn, ring.floor, ring.next_number) = (last.turn, last.floor, last.number + 1);
        ring.offset = last.offset + padded(last.payload.len(), sizes);
        blocks.retain(|block| block.turn >= ring.floor);
        let starts = (blocks[0].turn, blocks[0].offset) == (ring.floor, 0);
        if starts && blocks.windows(2).all(|pair| pair[0].number + 1 == pair[1].number) {
            return Ok((
                ring,
                Some(blocks.iter().map(|block| (block.turn, block.payload.to_vec())).collect()),
            ));
        }
        (ring.turn, ring.floor, ring.offset) = (ring.turn + 1, ring.turn + 1, 0);
        Ok((ring, None))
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

    pub fn write(&mut self, mut bytes: Vec<u8>, needs_other_file: bool) -> Write {
        let floor = self.turn - u64::from(needs_other_file);
        let length = bytes.len() - HEADER_BYTES;
        let fields = [self.turn, self.next_number, floor, length as u64].map(u64::to_le_bytes);
        bytes[0] = VERSION;
        bytes[1..4].copy_from_slice(MAGIC);
        bytes[8..HEADER_BYTES].copy_from_slice(fields.as_flattened());
        let checksum = checksum(&bytes);
        bytes[4..8].copy_from_slice(&checksum);

        let (file, offset) = (self.turn as usize % 2, self.offset);
        self.offset += padded(length, self.sizes);
        (self.floor, self.next_number) = (floor, self.next_number + 1);
        let (mut end, truncates) = (self.offset, self.file_bytes[file] == 0);
        if end > self.file_bytes[file] {
            // A sync that grows a file costs about twice as much, so grow it with zeros, well ahead.
            end += (end / 2).clamp(self.sizes.log_bytes / 8, LARGEST_GROWTH_BYTES);
            end = end.next_multiple_of(self.sizes.sector_bytes);
            self.file_bytes[file] = end;
        }
        bytes.resize(end - offset, 0);
        Write { file: FileId::Log(file as u8), offset: offset as u64, bytes, truncates }
    }
}

fn read_whole(disk: &mut dyn Disk, file: FileId) -> Result<Vec<u8>, Failure> {
    disk.size(file)
        .and_then(|size| disk.read(file, 0, size as usize))
        .map_err(|error| Failure::Read(file, error))
}

/// Every sound block, those left from earlier turns too.
fn find_blocks<'a>(file: &'a [u8], sizes: Sizes, blocks: &mut Vec<Block<'a>>) -> Result<(), Failure> {
    let mut offset = 0;
    while offset < file.len() {
        match parse(file, offset) {
            Some(_) if file[offset] != VERSION => return Err(Failure::Version(file[offset])),
            Some(block) => {
                offset += padded(block.payload.len(), sizes);
                blocks.push(block);
            }
            None => offset += sizes.sector_bytes,
        }
    }
    Ok(())
}

fn parse(file: &[u8], offset: usize) -> Option<Block<'_>> {
    let header = file[offset..].first_chunk::<HEADER_BYTES>().filter(|header| header[1..4] == *MAGIC)?;
    let [turn, number, floor, length] = header[8..].as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    let block = file[offset..].get(..HEADER_BYTES.checked_add(length.try_into().ok()?)?)?;
    let sound = header[4..8] == checksum(block) && floor <= turn && turn.max(number) < u64::MAX / 2;
    sound.then_some(Block { turn, number, floor, offset, payload: &block[HEADER_BYTES..] })
}

fn checksum(block: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&block[..4]);
    hasher.update(&block[8..]);
    hasher.finalize().to_le_bytes()
}

fn padded(payload_bytes: usize, sizes: Sizes) -> usize {
    (HEADER_BYTES + payload_bytes).next_multiple_of(sizes.sector_bytes)
}
