//! Says from memory that a run lacks a name, which nearly every lookup would otherwise read the disk to learn.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use branches::prefetch_read_data;

use super::row::{Name, checksum};

/// One absent name in 1,100 then gets past a large run's filter, which takes 2 bytes a name.
const NAMES_PER_BLOCK: u64 = 32;
/// Small runs are many and cost little memory, so they let only one in 9,000 past.
const NAMES_PER_SMALL_RUNS_BLOCK: u64 = 22;
const SMALL_RUN: u64 = 4 << 20;
/// A larger run goes without.
const MAX_NAMES: u64 = 1 << 31;

/// A Bloom filter in which a name sets one bit in each word of one cache line.
pub struct Filter(Vec<Block>);

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct Block([[u8; 8]; 8]);

impl Filter {
    pub fn new(names: u64) -> Option<Self> {
        let per_block = if names <= SMALL_RUN { NAMES_PER_SMALL_RUNS_BLOCK } else { NAMES_PER_BLOCK };
        (names <= MAX_NAMES).then(|| Self(bytemuck::zeroed_vec((names / per_block + 1) as usize)))
    }

    pub fn add(&mut self, name: Name) {
        let place = self.place(name);
        for (word, bit) in self.0[place].0.iter_mut().zip(bits(name)) {
            *word = (u64::from_le_bytes(*word) | bit).to_le_bytes();
        }
    }

    pub fn lacks(&self, name: Name) -> bool {
        let words = self.0[self.place(name)].0.map(u64::from_le_bytes);
        words.into_iter().zip(bits(name)).fold(0, |unset, (word, bit)| unset | (bit & !word)) != 0
    }

    pub fn prefetch(&self, name: Name) {
        prefetch_read_data::<_, 0>(&self.0[self.place(name)]);
    }

    /// Names come in order, so a filter is filled from front to back.
    fn place(&self, name: Name) -> usize {
        (((name >> 64) * self.0.len() as u128) >> 64) as usize
    }

    pub fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.0)
    }

    /// It is not synced: one that fails its checksum is made again from its run.
    pub fn save(&self, path: &Path, seed: u32) -> io::Result<()> {
        let (mut file, bytes) = (File::create(path)?, self.bytes());
        file.write_all(bytes)?;
        file.write_all(&checksum(bytes, seed))
    }

    /// Fills an empty filter, and says whether the file was sound. If not, the filter stays empty.
    pub fn load(&mut self, path: &Path, seed: u32) -> bool {
        let (bytes, mut sum) = (self.bytes_mut(), [0; 4]);
        let read = File::open(path).and_then(|mut it| it.read_exact(bytes).and(it.read_exact(&mut sum)));
        let is_sound = read.is_ok() && sum == checksum(bytes, seed);
        if !is_sound {
            bytes.fill(0);
        }
        is_sound
    }
}

/// Names are uniform, so their own bits serve as the hashes.
fn bits(name: Name) -> [u64; 8] {
    (name as u64).to_le_bytes().map(|byte| 1 << (byte % 64))
}
