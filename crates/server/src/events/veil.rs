//! Hides places in the history from those who are given them as cursors and ids.
//!
//! A place is a count of bytes over all accounts, from which any customer could read how much business the node does.

use std::io;

use siphasher::sip::SipHasher24;
use tallow_engine::Numbering;
use tallow_wire::SecretKey;

use crate::storage::HistoryReader;

const ROUNDS: u32 = 8;

/// A keyed permutation of 64-bit numbers: a Feistel network. It follows from the node's key, so what it has given
/// out stays good on any disk.
#[derive(Clone, Copy)]
pub(super) struct Shuffle(SipHasher24);

/// It gives no place the name of one that a restore has lost.
pub struct Veil {
    shuffle: Shuffle,
    numbering: Numbering,
}

impl Veil {
    /// Good for all that the history has now. It may read the disk.
    pub(super) fn of(history: &HistoryReader, shuffle: Shuffle) -> io::Result<Self> {
        let find = |key: &_| Ok(history.find(key)?.map(|entry| entry.value));
        let place_of =
            |key: &_| history.offset_of(key)?.ok_or_else(|| io::Error::other("a row has no place yet"));
        Ok(Self { shuffle, numbering: Numbering::of_places(find, place_of)? })
    }

    pub fn hide(&self, place: u64) -> u64 {
        self.shuffle.hide(self.numbering.number_of(place))
    }

    /// A lost place lies beyond every row.
    pub fn reveal(&self, hidden: u64) -> u64 {
        self.numbering.count_of(self.shuffle.reveal(hidden)).unwrap_or(u64::MAX)
    }
}

impl Shuffle {
    pub fn new(key: &SecretKey) -> Self {
        Self(SipHasher24::new_with_key(
            key.derive("history cursors").first_chunk().expect("32 bytes hold 16"),
        ))
    }

    /// Zero stays zero, so the start of the history can be named without the key.
    fn hide(&self, place: u64) -> u64 {
        self.permute(place, 0..ROUNDS) ^ self.permute(0, 0..ROUNDS)
    }

    fn reveal(&self, hidden: u64) -> u64 {
        self.permute(hidden ^ self.permute(0, 0..ROUNDS), (0..ROUNDS).rev())
    }

    /// The same rounds in reverse order undo it.
    fn permute(&self, number: u64, rounds: impl Iterator<Item = u32>) -> u64 {
        let (mut left, mut right) = ((number >> 32) as u32, number as u32);
        for round in rounds {
            (left, right) = (right, left ^ self.0.hash(&join(round, right).to_le_bytes()) as u32);
        }
        join(right, left)
    }
}

fn join(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_place_reads_back_and_says_nothing_of_its_size() {
        let [veil, other] = [1, 2].map(|seed| Shuffle::new(&SecretKey::from_seed([seed; 32])));
        assert_eq!(veil.hide(0), 0);
        for place in [1, 412, 413, 1 << 40, u64::MAX] {
            assert_eq!(veil.reveal(veil.hide(place)), place);
            assert!(veil.hide(place).abs_diff(veil.hide(place - 1)) > 1 << 32);
            assert_ne!(other.reveal(veil.hide(place)), place);
        }
    }
}
