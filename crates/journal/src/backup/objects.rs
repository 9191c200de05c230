//! The two kinds of object. A name says all that is needed to choose among them, so that takes only a listing.
//!
//! The order of each kind's fields is a stored format.

use serde::{Deserialize, Serialize};
use tallow_wire::{WallTime, sha256};

use super::Reach;
use crate::epoch::Epoch;
use crate::log::Mark;

/// The first half of the SHA-256 of an object's bytes.
pub type Digest = [u64; 2];

pub fn digest(bytes: &[u8]) -> Digest {
    let hash = sha256(bytes);
    std::array::from_fn(|half| u64::from_be_bytes(hash.as_chunks().0[half]))
}

pub trait Object: Copy + Ord {
    const FOLDER: &str;

    fn folder(&self) -> &str {
        Self::FOLDER
    }

    fn digest(&self) -> Digest;

    fn fields(&self) -> Vec<u64>;

    fn from_fields(fields: &[u64], digest: Digest) -> Option<Self>;
}

/// A place between two groups of the archive. The end of the seal before it tells apart histories that have parted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Anchor {
    pub offset: u64,
    pub tag: u64,
}

impl Anchor {
    pub const TAG_BYTES: usize = size_of::<u64>();

    /// `bytes` end at `offset`.
    pub fn after(bytes: &[u8], offset: u64) -> Self {
        Self { offset, tag: bytes.last_chunk().map_or(0, |tag| u64::from_be_bytes(*tag)) }
    }
}

/// Whole groups of the archive, byte for byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub end: Anchor,
    pub start: Anchor,
    pub digest: Digest,
    /// A second name for the same bytes, under which they are kept while the first is stored anew.
    pub is_spare: bool,
}

impl Segment {
    pub fn new(start: Anchor, groups: &[u8]) -> Self {
        Self {
            end: Anchor::after(groups, start.offset + groups.len() as u64),
            start,
            digest: digest(groups),
            is_spare: false,
        }
    }
}

impl Object for Segment {
    const FOLDER: &str = "history";

    fn digest(&self) -> Digest {
        self.digest
    }

    fn fields(&self) -> Vec<u64> {
        let own = [self.start.offset, self.end.offset, self.start.tag, self.end.tag];
        own.into_iter().chain(self.is_spare.then_some(1)).collect()
    }

    fn from_fields(fields: &[u64], digest: Digest) -> Option<Self> {
        let (&[start, end, start_tag, end_tag], spare) = fields.split_first_chunk()?;
        let (start, end) = (Anchor { offset: start, tag: start_tag }, Anchor { offset: end, tag: end_tag });
        Some(Self { end, start, digest, is_spare: !spare.is_empty() })
    }
}

/// The batches of one epoch's log that follow number `after`, up to `tip`. There may be none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slice {
    pub epoch: Epoch,
    pub tip: u64,
    /// Only the last of those that were stored together has one.
    pub point: Option<Point>,
    pub after: u64,
    pub digest: Digest,
}

/// A state of the journal that can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    /// It holds all that was confirmed before this.
    pub at: WallTime,
    /// It needs the batches that follow this one.
    pub base: u64,
    pub restored_in: u64,
    /// And the archive up to here.
    pub history: Anchor,
}

impl Slice {
    pub fn reach(&self) -> Option<Reach> {
        let Point { base, restored_in, .. } = self.point?;
        Some(Reach { mark: Mark { epoch: self.epoch, tip: self.tip, base }, restored_in })
    }
}

impl Object for Slice {
    const FOLDER: &str = "log";

    fn digest(&self) -> Digest {
        self.digest
    }

    fn fields(&self) -> Vec<u64> {
        let point =
            self.point.map(|it| [it.at.0, it.base, it.restored_in, it.history.offset, it.history.tag]);
        let own = [self.epoch.number, self.epoch.entropy, self.tip, self.after];
        own.into_iter().chain(point.into_iter().flatten()).collect()
    }

    fn from_fields(fields: &[u64], digest: Digest) -> Option<Self> {
        let (&[number, entropy, tip, after], point) = fields.split_first_chunk()?;
        let point = point.as_array().map(|&[at, base, restored_in, offset, tag]| Point {
            at: WallTime(at),
            base,
            restored_in,
            history: Anchor { offset, tag },
        });
        Some(Self { epoch: Epoch { number, entropy }, tip, point, after, digest })
    }
}
