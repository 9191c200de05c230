//! A journal's log, as its copies hold it: sealed bytes that only the owner can read.

use std::borrow::Cow;
use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batches::{Batches, count_up_to};
use crate::epoch::Epoch;

/// Batches, numbered from `base + 1`. It grows at its end and shrinks at its start, or is replaced whole by a new
/// epoch, so a tail never has to be cut off. A copy that holds only batches which the new epoch adopted keeps them.
#[derive(Clone, Debug, Serialize)]
pub struct Log {
    /// The last run that adopted it.
    pub epoch: Epoch,
    /// Whether that run had mirrors.
    pub mirrored: bool,
    /// How many batches were dropped. The rest hold, among their records, a checkpoint that stands for those.
    pub base: u64,
    pub batches: Batches,
    /// The log that its epoch adopted, where that is known. It is not stored.
    #[serde(skip)]
    pub adopted: Option<Mark>,
}

/// The end of a log: what brings a copy that has batch number `after` up to date. Unless it is whole, it is made for
/// one copy, whose batches it vouches for even if they are of an earlier epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tail<'a> {
    pub epoch: Epoch,
    pub mirrored: bool,
    pub base: u64,
    pub after: u64,
    pub batches: Cow<'a, [Bytes]>,
}

/// How far a log reaches. Of any two logs, the one with the greater mark holds all that the other committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    /// The number of the last batch.
    pub tip: u64,
    pub base: u64,
}

impl Mark {
    /// Two logs that end alike hold the same records, whichever of them has dropped more.
    pub fn end(self) -> (Epoch, u64) {
        (self.epoch, self.tip)
    }
}

impl Log {
    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, tip: self.base.saturating_add(self.batches.len() as u64), base: self.base }
    }

    /// What a copy at `mark` lacks, which may be everything.
    pub fn tail(&self, mark: Option<Mark>) -> Tail<'_> {
        let Self { epoch, mirrored, base, .. } = *self;
        let after = mark.filter(|mark| self.follows(*mark)).map_or(base, |mark| mark.tip);
        Tail { epoch, mirrored, base, after, batches: self.batches[(after - base) as usize..].into() }
    }

    /// The start of [`Log::tail`]: its batches up to the first that ends beyond `max_bytes`.
    pub fn tail_up_to(&self, mark: Option<Mark>, max_bytes: usize) -> Tail<'_> {
        let tail = self.tail(mark);
        let rest = &self.batches[(tail.after - self.base) as usize..];
        Tail { batches: rest[..count_up_to(rest, max_bytes)].into(), ..tail }
    }

    /// Whether a copy at `mark` holds nothing that this log has replaced, and enough to go on from.
    fn follows(&self, mark: Mark) -> bool {
        let is_start_of = |log: Mark| mark.epoch == log.epoch && (self.base..=log.tip).contains(&mark.tip);
        is_start_of(self.mark()) || self.adopted.is_some_and(is_start_of)
    }

    /// Whether `tail` goes on from this log, and leaves no gap.
    pub fn is_joined_by(&self, tail: &Tail<'_>) -> bool {
        let tip = self.mark().tip;
        match tail.epoch.cmp(&self.epoch) {
            Ordering::Equal => (self.base..=tip).contains(&tail.after),
            Ordering::Greater => !tail.is_whole() && tail.after == tip,
            Ordering::Less => false,
        }
    }
}

impl Tail<'_> {
    pub fn is_whole(&self) -> bool {
        self.after == self.base
    }

    /// How far a copy reaches once it has this.
    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, tip: self.after.saturating_add(self.batches.len() as u64), base: self.base }
    }
}
