//! Reads the history oldest first, as it grows.
//!
//! A place in the history is the offset of a row. A row's length follows from the archive alone, so a place
//! stays good when the index is built again, on this disk or another.

use std::io;

use tallow_journal::Entry;

use super::HistoryReader;
use super::row::checked_length;

/// How much one read looks at, unless a single row is longer.
const STRETCH_BYTES: usize = 256 << 10;
/// An owner with more new rows than this is served by reading everyone's.
const MAX_WALK: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stretch {
    /// Oldest first, each with the place that follows it. An entry that was replaced later is listed too.
    pub entries: Vec<(Entry, u64)>,
    /// Where each of them begins.
    pub places: Vec<u64>,
    /// Where to go on from.
    pub next: u64,
}

impl HistoryReader {
    pub fn end(&self) -> io::Result<u64> {
        Ok(self.whole_layers()?.recent.end())
    }

    /// It reads nothing.
    fn reaches_past(&self, place: u64) -> bool {
        let layers = self.layers();
        layers.lacks_rows() || layers.recent.end() > place
    }

    /// The place after the owner's latest row, or the start if it has none.
    pub fn end_of(&self, owner: &str) -> io::Result<u64> {
        let Some(offset) = self.locate(self.salt().name_owner(owner))? else { return Ok(0) };
        Ok(offset + self.known_row(offset)?.encode(self.salt()).len() as u64)
    }

    /// Returns once there is something after `place`.
    pub async fn grown_past(&self, place: u64) {
        loop {
            let grown = self.shared.grown.notified();
            if self.reaches_past(place) {
                return;
            }
            grown.await;
        }
    }

    /// Some of what follows `place`, of one owner or of all. It may be nothing, though `next` moves on.
    /// A place where no row starts is [`io::ErrorKind::InvalidInput`].
    pub fn after(&self, place: u64, owner: Option<&str>) -> io::Result<Stretch> {
        let end = self.end()?;
        if place == end {
            return Ok(Stretch { next: end, ..Stretch::default() });
        }
        let foreign =
            || io::Error::new(io::ErrorKind::InvalidInput, "this cursor is not from this node's history");
        let most = STRETCH_BYTES.max(self.claimed_row(place)?.ok_or_else(foreign)?.encode(self.salt()).len());
        let Some(owner) = owner else { return self.scan(place, most) };
        if let Some(stretch) = self.walk(owner, place, end)? {
            return Ok(stretch);
        }
        let Stretch { entries, places, next } = self.scan(place, most)?;
        let (entries, places) =
            entries.into_iter().zip(places).filter(|((entry, _), _)| entry.owner == owner).unzip();
        Ok(Stretch { entries, places, next })
    }

    /// The entry that begins there, and the place that follows it.
    pub fn entry_at(&self, place: u64) -> io::Result<(Entry, u64)> {
        let row = self.known_row(place)?;
        let next = place + row.encode(self.salt()).len() as u64;
        Ok((row.entry, next))
    }

    /// At most `most` bytes, which end where the memory or the file that has the first of them does.
    pub(super) fn bytes_from(&self, place: u64, most: usize) -> io::Result<Vec<u8>> {
        let in_memory = self
            .in_memory(|recent| recent.rows_from(place).map(|rows| rows[..rows.len().min(most)].to_vec()));
        in_memory.or_else(|stored| stored.rows_from(place, most))
    }

    pub(super) fn scan(&self, place: u64, most: usize) -> io::Result<Stretch> {
        let bytes = self.bytes_from(place, most)?;
        let (mut stretch, mut rest) = (Stretch { next: place, ..Stretch::default() }, &bytes[..]);
        while let Some((row, length)) = self.decode(rest).zip(checked_length(rest)) {
            stretch.places.push(stretch.next);
            (stretch.next, rest) = (stretch.next + length as u64, &rest[length..]);
            stretch.entries.push((row.entry, stretch.next));
        }
        Ok(stretch)
    }

    /// Goes back along the owner's own rows, so that a quiet customer of a busy node costs little.
    fn walk(&self, owner: &str, place: u64, end: u64) -> io::Result<Option<Stretch>> {
        let (mut entries, mut previous) = (Vec::new(), self.locate(self.salt().name_owner(owner))?);
        while let Some(offset) = previous.filter(|offset| *offset >= place) {
            if entries.len() == MAX_WALK {
                return Ok(None);
            }
            let row = self.known_row(offset)?;
            let next = offset + row.encode(self.salt()).len() as u64;
            previous = row.previous;
            entries.push(((row.entry, next), offset));
        }
        let next = entries.first().map_or(end, |((_, next), _)| end.max(*next));
        let (entries, places) = entries.into_iter().rev().unzip();
        Ok(Some(Stretch { entries, places, next }))
    }
}
