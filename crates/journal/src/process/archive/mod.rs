//! The archive: every entry of history, as one stream of sealed groups that only grows.
//!
//! A group travels in the log first. Only once it is committed does it go to the archive files, so no two copies
//! of the archive ever disagree. Until it is safe there, each checkpoint carries it along.

mod feed;
mod reader;
mod restore;
mod scrub;
mod upkeep;
mod window;

use std::ops::Range;

use crate::backup::Retention;
use crate::failure::Failure;
use crate::seal::{Place, Sealer, sealed_length};
use crate::{Entry, History};
pub use reader::{read_sound, sound_groups};
pub use restore::Restore;
pub use upkeep::Upkeep;

pub struct Archive {
    /// All before this is in the own archive file, and is safe.
    pub settled: u64,
    /// All that follows.
    pub tail: Vec<u8>,
    pub committed: u64,
    /// How much the copies are to be given. It moves in large steps, since each costs them a sync.
    pub wanted: u64,
    /// As far as that is committed.
    pub retention: Retention,
}

impl Archive {
    pub fn new(settled: u64, tail: Vec<u8>) -> Self {
        Self { settled, tail, committed: settled, wanted: settled, retention: Retention::default() }
    }

    /// No copy need have what lies before this.
    pub fn floor(&self) -> u64 {
        self.retention.floor().offset
    }

    pub fn end(&self) -> u64 {
        self.settled + self.tail.len() as u64
    }

    /// Adds a group, unless there are no entries, and returns the new end.
    pub fn push(&mut self, sealer: &mut Sealer, entries: &[Entry]) -> u64 {
        if !entries.is_empty() {
            sealer.seal(
                Place::Archive { offset: self.end() },
                &[&tallow_wire::encode(entries)],
                &mut self.tail,
            );
        }
        self.end()
    }

    pub fn is_settled(&self) -> bool {
        self.settled == self.wanted
    }

    /// All that was wanted is safe.
    pub fn settle(&mut self) {
        self.tail = self.tail.split_off((self.wanted - self.settled) as usize);
        self.settled = self.wanted;
    }

    /// About `max_bytes` from the start of `range`, which is not yet settled.
    fn tail_piece(&self, range: Range<u64>, max_bytes: u64) -> Vec<u8> {
        let mut rest = &self.tail[..];
        let lengths = std::iter::from_fn(|| {
            let length = sealed_length(rest).filter(|length| *length > 0)?;
            rest.split_off(..length as usize).map(|_| length)
        });
        let start = (range.start - self.settled) as usize;
        self.tail[start..start + piece_length(self.settled, lengths, range, max_bytes)].to_vec()
    }
}

/// The length of a piece of `range` that ends between two of the groups which begin at `first`. A copy that is left
/// with such a piece can be verified from its end on.
fn piece_length(first: u64, lengths: impl Iterator<Item = u64>, range: Range<u64>, max_bytes: u64) -> usize {
    let mut ends = lengths.scan(first, |end, length| {
        *end += length;
        Some(*end)
    });
    let end = ends.find(|end| *end >= range.end.min(range.start + max_bytes)).unwrap_or(range.end);
    (end.min(range.end) - range.start) as usize
}

/// Adds the groups in `bytes` to the index, which must reach to their start. Stops at one that does not open.
pub fn index_groups(history: &mut dyn History, sealer: &Sealer, mut bytes: &[u8]) -> Result<(), Failure> {
    let mut offset = history.indexed();
    while let Some((plain, rest)) = sealer.open(Place::Archive { offset }, bytes) {
        offset += (bytes.len() - rest.len()) as u64;
        let entries = tallow_wire::decode(&plain).map_err(Failure::Replay)?;
        history.add(entries, offset).map_err(Failure::History)?;
        bytes = rest;
    }
    Ok(())
}
