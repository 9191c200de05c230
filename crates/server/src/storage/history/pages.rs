//! Lists an owner's history, newest first.
//!
//! A page is read in two steps. Walking along the owner's rows is quick, and finds where the next page begins.
//! Looking up whether each was replaced takes most of the time, and several pages can do that at once.

use std::collections::HashSet;
use std::io;

use tallow_journal::{Entry, EntryKey};

use super::HistoryReader;
use super::row::Row;

/// A page ends early after passing over this many replaced rows.
const MAX_SKIPPED_ROWS: usize = 2_000;
/// One read takes this much of what lies before a row, if the owner's rows are within [`NEAR_BYTES`] of each other.
const WINDOW_BYTES: u64 = 64 << 10;
const NEAR_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Newest first.
    pub entries: Vec<Entry>,
    /// The `before` of the next page, if there may be one.
    pub next: Option<PageCursor>,
}

/// Pages list the entries that there were at the first page, each in the place that it had then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageCursor {
    /// The offset of the row to go on with.
    pub row: u64,
    /// The offset of the owner's newest row at the first page.
    pub newest: u64,
}

/// The rows of a page, of which some may yet turn out to have been replaced.
pub struct Walk {
    rows: Vec<(u64, Entry)>,
    newest: u64,
    pub next: Option<PageCursor>,
}

/// Some of the file of rows.
#[derive(Default)]
struct Window {
    start: u64,
    bytes: Vec<u8>,
}

impl HistoryReader {
    /// Up to `limit` of an owner's entries, the last to have changed first. One that changes between two pages keeps
    /// its place, and is listed as it is now.
    /// A `before` that no page of this owner gave is [`io::ErrorKind::InvalidInput`].
    pub fn page(&self, owner: &str, before: Option<PageCursor>, limit: usize) -> io::Result<Page> {
        let walk = self.walk_page(owner, before, limit)?;
        Ok(Page { next: walk.next, entries: self.entries_of(walk)? })
    }

    pub fn walk_page(&self, owner: &str, before: Option<PageCursor>, limit: usize) -> io::Result<Walk> {
        let is_own = |offset| io::Result::Ok(self.row(offset)?.is_some_and(|row| row.entry.owner == owner));
        let next = match before {
            None => self.locate(self.salt.name_owner(owner))?.map(|row| PageCursor { row, newest: row }),
            Some(PageCursor { row, newest }) if row <= newest && is_own(row)? && is_own(newest)? => before,
            Some(_) => {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "this is not a page's cursor"));
            }
        };
        let mut walk = Walk { rows: Vec::new(), newest: next.map_or(0, |next| next.newest), next };
        let (mut keys, mut skipped, mut window, mut later) = (HashSet::new(), 0, Window::default(), None);
        while let Some(PageCursor { row: offset, newest }) =
            walk.next.filter(|_| walk.rows.len() < limit && skipped < MAX_SKIPPED_ROWS)
        {
            let Row { previous, entry } = self.row_before(later.replace(offset), offset, &mut window)?;
            walk.next = previous.map(|row| PageCursor { row, newest });
            if keys.insert(entry.key) {
                walk.rows.push((offset, entry));
            } else {
                skipped += 1;
            }
        }
        Ok(walk)
    }

    /// A busy owner's rows lie close together, so one read serves many.
    fn row_before(&self, later: Option<u64>, offset: u64, window: &mut Window) -> io::Result<Row> {
        if let Some(end) = later.filter(|later| later - offset <= NEAR_BYTES)
            && (offset < window.start || window.bytes.is_empty())
            && let Err(stored) = self.in_memory(|recent| recent.rows_from(offset).map(drop))
        {
            window.start = end.saturating_sub(WINDOW_BYTES);
            window.bytes = stored.rows_from(window.start, (end - window.start) as usize)?;
        }
        let bytes = offset.checked_sub(window.start).and_then(|at| window.bytes.get(at as usize..));
        bytes.and_then(|bytes| Row::decode(bytes, self.salt)).map_or_else(|| self.known_row(offset), Ok)
    }

    pub fn entries_of(&self, walk: Walk) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::with_capacity(walk.rows.len());
        for (offset, entry) in walk.rows {
            match self.versions(&entry.key, walk.newest)? {
                Some((then, now)) if then == offset && now == offset => entries.push(entry),
                Some((then, now)) if then == offset => entries.push(self.known_row(now)?.entry),
                _ => {}
            }
        }
        Ok(entries)
    }

    /// The offsets of a key's last row up to `newest`, and of its last row of all.
    fn versions(&self, key: &EntryKey, newest: u64) -> io::Result<Option<(u64, u64)>> {
        let now = self.locate(self.salt.name_key(key))?;
        let mut then = now;
        while let Some(later) = then.filter(|offset| *offset > newest) {
            then = self.locate(self.salt.name_replaced_by(later))?;
        }
        Ok(then.zip(now))
    }
}
