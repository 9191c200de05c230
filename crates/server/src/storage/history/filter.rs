//! Says from memory that a run lacks a name, which nearly every lookup would otherwise read the file to learn.

use super::row::Name;

/// About one absent name in a hundred then gets past the filter.
const NAMES_PER_WORD: u64 = 4;
/// Larger runs go without, so the filters of an index never take more than about 11 MiB.
const MAX_NAMES: u64 = 4 << 20;

/// A Bloom filter in which each name touches one word.
pub struct Filter(Vec<u64>);

impl Filter {
    pub fn new(names: u64) -> Option<Self> {
        (names <= MAX_NAMES).then(|| Self(vec![0; (names / NAMES_PER_WORD + 1) as usize]))
    }

    pub fn add(&mut self, name: Name) {
        let (word, bits) = self.place(name);
        self.0[word] |= bits;
    }

    pub fn lacks(&self, name: Name) -> bool {
        let (word, bits) = self.place(name);
        self.0[word] & bits != bits
    }

    /// Names are uniform, so their own bits serve as the hashes.
    fn place(&self, name: Name) -> (usize, u64) {
        let word = ((name >> 64) * self.0.len() as u128) >> 64;
        (word as usize, name.to_le_bytes()[..4].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }
}
