//! Lists an owner's history, newest first.
//!
//! A page is read in two steps. Walking along the owner's rows is quick, and finds where the next page begins.
//! Looking up whether each was replaced takes most of the time, and several pages can do that at once.

use std::io;

use foldhash::HashSet;
use tallow_journal::{Entry, EntryKey};
use tallow_wire::WallTime;

use super::HistoryReader;

/// A page ends early after passing over this many rows that were replaced, or that a search does not want.
const MAX_REPLACED_ROWS: usize = 2_000;
const MAX_UNWANTED_ROWS: usize = 50_000;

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
    /// The offset at which the period begins.
    start: u64,
    pub next: Option<PageCursor>,
}

impl HistoryReader {
    /// Up to `limit` of an owner's entries, the last to have changed first. One that changes between two pages keeps
    /// its place, and is listed as it is now.
    /// A `before` that no page of this owner gave is [`io::ErrorKind::InvalidInput`].
    pub fn page(&self, owner: &str, before: Option<PageCursor>, limit: usize) -> io::Result<Page> {
        let walk = self.walk_page(owner, before, limit, (None, None), |_| true)?;
        Ok(Page { next: walk.next, entries: self.entries_of(walk)? })
    }

    /// Takes the wanted entries that were written from `since` on and before `until`.
    pub fn walk_page(
        &self,
        owner: &str,
        before: Option<PageCursor>,
        limit: usize,
        (since, until): (Option<WallTime>, Option<WallTime>),
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> io::Result<Walk> {
        let is_own = |offset| self.is_row_of(owner, offset);
        let first = match before {
            None => {
                let end = until.map_or(Ok(u64::MAX), |until| self.place_of(until))?;
                self.last_before(owner, end)?.map(|row| PageCursor { row, newest: row })
            }
            Some(PageCursor { row, newest }) if row <= newest && is_own(row)? && is_own(newest)? => before,
            Some(_) => {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "this is not a page's cursor"));
            }
        };
        let (start, newest) =
            (since.map_or(Ok(0), |since| self.place_of(since))?, first.map_or(0, |it| it.newest));
        let (mut chain, mut rows) = (self.chain(first.map(|it| it.row)), Vec::new());
        let (mut keys, mut replaced, mut unwanted) = (HashSet::default(), 0, 0);
        while rows.len() < limit
            && replaced < MAX_REPLACED_ROWS
            && unwanted < MAX_UNWANTED_ROWS
            && chain.next.is_some_and(|offset| offset >= start)
            && let Some((offset, entry)) = chain.next().transpose()?
        {
            if !keys.insert(entry.key) {
                replaced += 1;
            } else if is_wanted(&entry) {
                rows.push((offset, entry));
            } else {
                unwanted += 1;
            }
        }
        let next = chain.next.filter(|row| *row >= start).map(|row| PageCursor { row, newest });
        Ok(Walk { rows, newest, start, next })
    }

    /// Leaves out what an earlier period lists too.
    pub fn keep_only_new(&self, walk: &mut Walk) -> io::Result<()> {
        for (offset, entry) in std::mem::take(&mut walk.rows) {
            let mut version = Some(offset);
            // A receipt's rows have no owner while its pieces are gathered.
            while let Some(later) = version
                && (later >= walk.start || !self.is_row_of(&entry.owner, later)?)
            {
                version = self.locate(self.salt().name_replaced_by(later))?;
            }
            walk.rows.extend(version.is_none().then_some((offset, entry)));
        }
        Ok(())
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
        let now = self.locate(self.salt().name_key(key))?;
        let mut then = now;
        while let Some(later) = then.filter(|offset| *offset > newest) {
            then = self.locate(self.salt().name_replaced_by(later))?;
        }
        Ok(then.zip(now))
    }
}
