//! Finds a moment in the history, with no index of its own: rows lie in the order of their times, but for
//! the [steps](super::steps) of the clock.

#[cfg(test)]
mod tests;

use std::io;

use tallow_wire::WallTime;

use super::HistoryReader;
use super::row::{Row, checked_length};
use super::steps::Span;
use crate::clock::wall_time;

/// What one step of a search reads. A node's rows are far shorter.
const PROBE_BYTES: usize = 32 << 10;
/// Reading that much in one go costs about as much as reading this many single rows.
const ROWS_PER_PROBE: usize = 16;

impl HistoryReader {
    /// The place that parts the rows which were written before `time` from the rest.
    ///
    /// If the clock was ever wrong, several may seem to. It is then the one that leaves least on the wrong side, not
    /// counting rows that are dated in the future, or by a clock that is known to have been wrong.
    /// A later time never gets an earlier place, so periods adjoin.
    pub fn place_of(&self, time: WallTime) -> io::Result<u64> {
        let spans = {
            let recent = &self.whole_layers()?.recent;
            recent.steps.spans(recent.end(), wall_time())
        };
        // What lies on the wrong side of the span's beginning, less a sum that is the same for all.
        let (mut misplaced, mut places) = (0, Vec::new());
        for span in &spans {
            let place = self.place_in(span, time)?;
            let past = self.place_in(span, span.right_until)?;
            let right = self.place_in(span, span.right_from)?.min(past);
            let parting = place.clamp(right, past);
            misplaced -= i128::from(parting - right);
            places.push((misplaced, place));
            misplaced += i128::from(past - parting);
        }
        Ok(places.into_iter().min().expect("there is always a span").1)
    }

    /// Of the span's first row that was written at `time` or later, or else its end.
    fn place_in(&self, span: &Span, time: WallTime) -> io::Result<u64> {
        if time == WallTime(0) || !(span.earliest..=span.latest).contains(&time) {
            return Ok(if time > span.latest { span.end } else { span.start });
        }
        let (mut earlier, mut later) = (span.start, span.end);
        // The disk's oldest row comes first, so that a recent time is found without the store.
        let mut edge =
            Some(self.layers().stored.shelf.local_from()).filter(|it| (earlier + 1..later).contains(it));
        while later - earlier > 2 * PROBE_BYTES as u64 {
            let middle = edge.take().unwrap_or(earlier.midpoint(later));
            let Some(start) = self.row_start_after(middle)? else { break };
            // The first release dated a row by when its payment began, so one row alone may mislead.
            let rows = self.scan(start, PROBE_BYTES)?.entries;
            if rows.iter().any(|(entry, next)| *next <= span.end && entry.at >= time) {
                later = middle;
            } else {
                earlier = start;
            }
        }
        while earlier < span.end {
            for (entry, next) in self.stretch_from(earlier)?.entries {
                if earlier == span.end || entry.at >= time {
                    return Ok(earlier);
                }
                earlier = next;
            }
        }
        Ok(earlier)
    }

    /// The offset of the owner's last row before `place`.
    ///
    /// It walks back from the owner's newest row, which is quick for a quiet owner, and by turns reads everyone's rows
    /// from `place` on, which soon finds one of a busy owner's.
    pub fn last_before(&self, owner: &str, place: u64) -> io::Result<Option<u64>> {
        let (mut walked, mut scanned) = (self.newest(owner)?, place);
        loop {
            for _ in 0..ROWS_PER_PROBE {
                let Some(offset) = walked.filter(|offset| *offset >= place) else { return Ok(walked) };
                walked = self.known_row(offset)?.previous;
            }
            for (entry, next) in self.stretch_from(scanned)?.entries {
                if entry.owner == owner {
                    return Ok(self.known_row(scanned)?.previous);
                }
                scanned = next;
            }
        }
    }

    /// The row at a place that a caller has given. None if no row starts there, which the rows before it tell from damage.
    pub(super) fn claimed_row(&self, place: u64) -> io::Result<Option<Row>> {
        let (end, row) = (self.end()?, self.row(place)?);
        if row.is_some() || place >= end {
            return Ok(row);
        }
        let (mut from, mut start) = (place, None);
        while start.is_none() {
            from = from.saturating_sub(PROBE_BYTES as u64);
            start = if from == 0 { Some(0) } else { self.row_start_after(from)?.filter(|it| *it < place) };
        }
        while let Some(at) = start.filter(|at| *at <= place) {
            start = Some(at + self.known_row(at)?.encode(self.salt()).len() as u64);
        }
        Ok(None)
    }

    /// At least the row at `place`.
    fn stretch_from(&self, place: u64) -> io::Result<super::Stretch> {
        let stretch = self.scan(place, PROBE_BYTES)?;
        if stretch.entries.is_empty() { self.after(place, None) } else { Ok(stretch) }
    }

    /// A row is known by its checksum, which is salted so that no memo can pass for one.
    pub(super) fn row_start_after(&self, place: u64) -> io::Result<Option<u64>> {
        let mut bytes = self.bytes_from(place, PROBE_BYTES)?;
        let is_row = |at: &usize, bytes: &[u8]| {
            checked_length(&bytes[*at..]).is_some_and(|length| length <= bytes.len() - at)
                && self.decode(&bytes[*at..]).is_some()
        };
        if bytes.len() < PROBE_BYTES {
            // The files end here, and the rest is in memory.
            bytes.extend(self.bytes_from(place + bytes.len() as u64, PROBE_BYTES)?);
        }
        Ok((0..bytes.len()).find(|at| is_row(at, &bytes)).map(|at| place + at as u64))
    }
}
