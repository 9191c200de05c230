//! Where the history goes on after a restore.
//!
//! The lost books have given out numbers, and so may an earlier restore of the same backup. So at each seam, all that
//! the node counts for others leaps to a number that follows from the clock.

use std::io;

use tallow_journal::{Context, EntryKey};
use tallow_wire::WallTime;

use super::codec::read_whole;
use super::{Memo, entry_key};
use crate::types::history::own_account;

/// More than a node uses up in a millisecond. These are stored formats, as are the two below.
const NUMBERS_PER_MS: u64 = 1_000;
const BYTES_PER_MS: u64 = 1_000_000;
/// For a clock that has been set back.
const LEAST_LEAP_MS: u64 = 1_000_000;
/// Numbers stay exact in JSON, and places fit 64 bits.
const LAST_MS: u64 = 1 << 43;

/// The first row that restored books write.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seam {
    pub at: WallTime,
    /// The last number that a trade from before it has.
    pub last_trade: u64,
}

/// Turns a count into the numbers that are given out, which leap at each seam.
#[derive(Clone, Debug, Default)]
pub struct Numbering {
    /// The last number before each, and the one that those after it follow.
    gaps: Vec<(u64, u64)>,
}

impl Seam {
    fn key(index: u64) -> EntryKey {
        entry_key("seam", own_account(), &index.to_string())
    }

    pub fn archive(self, cx: &mut Context<'_>) {
        let free = (0..).map(Self::key).find(|key| cx.journal.find(key).is_none());
        Memo::new(free.expect("there is no end to them")).write(cx, &self);
    }

    pub fn last(cx: &mut Context<'_>) -> Option<Self> {
        (0..).map_while(|index| Memo::new(Self::key(index)).find(cx)).last()
    }

    /// What a counter that had come to `last` goes on from.
    pub fn leap(self, last: u64) -> u64 {
        self.leap_at(NUMBERS_PER_MS, last)
    }

    fn leap_at(self, per_ms: u64, last: u64) -> u64 {
        (self.at.0.min(LAST_MS) * per_ms).max(last + LEAST_LEAP_MS * per_ms)
    }
}

impl Numbering {
    /// `find` looks a key up in the history.
    pub fn of_trades(find: impl FnMut(&EntryKey) -> io::Result<Option<Vec<u8>>>) -> io::Result<Self> {
        Self::read(NUMBERS_PER_MS, find, |_, seam, _| Ok(seam.last_trade))
    }

    /// For places in the history. `place_of` gives the one before a key's row.
    pub fn of_places(
        find: impl FnMut(&EntryKey) -> io::Result<Option<Vec<u8>>>,
        place_of: impl Fn(&EntryKey) -> io::Result<u64>,
    ) -> io::Result<Self> {
        Self::read(BYTES_PER_MS, find, |key, _, so_far| Ok(so_far.number_of(place_of(key)?)))
    }

    fn read(
        per_ms: u64,
        mut find: impl FnMut(&EntryKey) -> io::Result<Option<Vec<u8>>>,
        last_before: impl Fn(&EntryKey, Seam, &Self) -> io::Result<u64>,
    ) -> io::Result<Self> {
        let mut numbering = Self::default();
        for key in (0..).map(Seam::key) {
            let Some(value) = find(&key)? else { break };
            let seam: Seam = read_whole(&value).map_err(io::Error::other)?;
            let last = last_before(&key, seam, &numbering)?;
            numbering.gaps.push((last, seam.leap_at(per_ms, last)));
        }
        Ok(numbering)
    }

    pub fn number_of(&self, count: u64) -> u64 {
        let leap = |number: u64, &(last, next): &(u64, u64)| {
            if number > last { number.saturating_add(next - last) } else { number }
        };
        self.gaps.iter().fold(count, leap)
    }

    /// How many of the numbers up to this one are of these books.
    pub fn count_to(&self, number: u64) -> u64 {
        number - self.gaps.iter().map(|&(last, next)| number.clamp(last, next) - last).sum::<u64>()
    }

    /// `None` for a number that only lost books can have given.
    pub fn count_of(&self, number: u64) -> Option<u64> {
        Some(self.count_to(number)).filter(|count| self.number_of(*count) == number)
    }
}

#[cfg(test)]
mod tests {
    use super::super::codec::with_written;
    use super::*;

    fn trades(seams: &[Seam]) -> Numbering {
        let find = |key: &EntryKey| (0..).zip(seams).find(|(index, _)| Seam::key(*index) == *key);
        Numbering::of_trades(|key| Ok(find(key).map(|(_, it)| with_written(it, <[u8]>::to_vec)))).unwrap()
    }

    #[test]
    fn numbers_rise_through_restores_and_none_of_lost_books_comes_again() {
        let first = Seam { at: WallTime(1_800_000_000_000), last_trade: 2 };
        let lost = trades(&[first]).number_of(50_000);
        let again = Seam { at: WallTime(first.at.0 + 1_000), ..first };
        let set_back = Seam { at: WallTime(0), last_trade: again.leap(2) + 1 };
        let numbering = trades(&[again, set_back]);

        let numbers = [1, 2, 3, 4].map(|count| numbering.number_of(count));
        assert_eq!(numbers, [1, 2, set_back.last_trade, set_back.leap(set_back.last_trade) + 1]);
        assert!(numbers.is_sorted() && numbers[2] > lost && numbers[3] < 1 << 53);
        assert_eq!(numbers.map(|it| numbering.count_of(it)), [1, 2, 3, 4].map(Some));
        assert_eq!([3, lost].map(|it| (numbering.count_of(it), numbering.count_to(it))), [(None, 2); 2]);
    }
}
