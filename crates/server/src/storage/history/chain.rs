//! One owner's rows, from a given one back to the first. A row that was replaced later is among them.

use std::io;

use tallow_journal::{Entry, EntryKey};

use super::HistoryReader;
use super::row::Row;

/// One read takes this much of what lies before a row, if the owner's rows are within [`NEAR_BYTES`] of each other.
const WINDOW_BYTES: u64 = 64 << 10;
const NEAR_BYTES: u64 = 4 << 10;

pub struct Chain<'a> {
    history: &'a HistoryReader,
    /// The offset of the row that comes next.
    pub next: Option<u64>,
    later: Option<u64>,
    /// Some of the file of rows, and where that begins.
    window: Vec<u8>,
    window_start: u64,
}

impl HistoryReader {
    pub fn chain(&self, from: Option<u64>) -> Chain<'_> {
        Chain { history: self, next: from, later: None, window: Vec::new(), window_start: 0 }
    }

    /// The offset of the owner's newest row.
    pub fn newest(&self, owner: &str) -> io::Result<Option<u64>> {
        self.locate(self.salt().name_owner(owner))
    }

    /// The offset of the latest row with this key.
    pub fn offset_of(&self, key: &EntryKey) -> io::Result<Option<u64>> {
        self.locate(self.salt().name_key(key))
    }

    /// For an offset that a caller has given.
    pub fn is_row_of(&self, owner: &str, offset: u64) -> io::Result<bool> {
        Ok(self.claimed_row(offset)?.is_some_and(|row| row.entry.owner == owner))
    }

    /// The offset of the same owner's row before this one.
    pub fn previous(&self, offset: u64) -> io::Result<Option<u64>> {
        Ok(self.known_row(offset)?.previous)
    }

    /// The row with the same key that the one at `offset` took the place of.
    pub fn replaced_by(&self, offset: u64) -> io::Result<Option<Entry>> {
        let earlier = self.locate(self.salt().name_replaced_by(offset))?;
        earlier.map(|earlier| Ok(self.known_row(earlier)?.entry)).transpose()
    }

    /// Whether no row that `counts` has replaced the one at `offset`. Those that count must be the older ones.
    pub fn is_last_version(
        &self,
        (offset, entry): (u64, &Entry),
        counts: impl Fn(&Entry) -> bool,
    ) -> io::Result<bool> {
        let mut version = self.locate(self.salt().name_key(&entry.key))?;
        while let Some(later) = version.filter(|version| *version > offset) {
            if counts(&self.known_row(later)?.entry) {
                return Ok(false);
            }
            version = self.locate(self.salt().name_replaced_by(later))?;
        }
        Ok(true)
    }
}

impl Chain<'_> {
    /// A busy owner's rows lie close together, so one read serves many.
    fn read(&mut self, offset: u64) -> io::Result<Row> {
        if let Some(end) = self.later.replace(offset).filter(|later| later - offset <= NEAR_BYTES)
            && (offset < self.window_start || self.window.is_empty())
            && let Err(stored) = self.history.in_memory(|recent| recent.rows_from(offset).map(drop))
        {
            self.window_start = end.saturating_sub(WINDOW_BYTES);
            self.window = stored.rows_from(self.window_start, (end - self.window_start) as usize)?;
        }
        let bytes = offset.checked_sub(self.window_start).and_then(|at| self.window.get(at as usize..));
        let row = bytes.and_then(|bytes| self.history.decode(bytes));
        row.map_or_else(|| self.history.known_row(offset), Ok)
    }
}

impl Iterator for Chain<'_> {
    type Item = io::Result<(u64, Entry)>;

    fn next(&mut self) -> Option<Self::Item> {
        let offset = self.next.take()?;
        Some(self.read(offset).map(|Row { previous, entry }| {
            self.next = previous;
            (offset, entry)
        }))
    }
}
