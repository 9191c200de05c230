//! A journal's log, as its copies hold it: sealed bytes that only the owner can read.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::seal::sealed_length;

/// One run of a process. A mirror that has promised an epoch refuses all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Tells apart two runs that chose the same number.
    pub entropy: u64,
}

/// Batches, numbered from `base + 1`. It grows at its end and shrinks at its start, or is replaced whole by a new
/// epoch, so a tail never has to be cut off.
#[derive(Clone, Debug, Serialize)]
pub struct Log {
    /// The last run that adopted it.
    pub epoch: Epoch,
    /// Whether that run had mirrors.
    pub mirrored: bool,
    /// How many batches were dropped. The rest hold, among their records, a checkpoint that stands for those.
    pub base: u64,
    pub batches: Vec<ByteBuf>,
}

/// The end of a log: what brings a copy that has batch number `after` up to date.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tail<'a> {
    pub epoch: Epoch,
    pub mirrored: bool,
    pub base: u64,
    pub after: u64,
    pub batches: Cow<'a, [ByteBuf]>,
}

/// How far a log reaches. Of any two logs, the one with the greater mark holds all that the other committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    /// The number of the last batch.
    pub tip: u64,
    pub base: u64,
}

impl Log {
    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, tip: self.base.saturating_add(self.batches.len() as u64), base: self.base }
    }

    /// What a copy at `mark` lacks, which may be everything.
    pub fn tail(&self, mark: Option<Mark>) -> Tail<'_> {
        let Self { epoch, mirrored, base, .. } = *self;
        let after = mark.filter(|mark| self.reaches(mark.epoch, mark.tip)).map_or(base, |mark| mark.tip);
        Tail { epoch, mirrored, base, after, batches: self.batches[(after - base) as usize..].into() }
    }

    /// The start of [`Log::tail`]: its batches up to the first that ends beyond `max_bytes`.
    pub fn tail_up_to(&self, mark: Option<Mark>, max_bytes: usize) -> Tail<'_> {
        let (tail, mut taken) = (self.tail(mark), 0);
        let rest = &self.batches[(tail.after - self.base) as usize..];
        let fills = |batch: &ByteBuf| {
            taken += batch.len();
            taken >= max_bytes
        };
        let count = rest.iter().position(fills).map_or(rest.len(), |last| last + 1);
        Tail { batches: rest[..count].into(), ..tail }
    }

    /// Each batch's part of the archive, which follows its records.
    pub fn groups(&self) -> impl Iterator<Item = &[u8]> {
        self.batches.iter().filter_map(|batch| batch.get(sealed_length(batch)?.try_into().ok()?..))
    }

    /// Up to `length` bytes of the groups, end to end, after the first `skip`.
    pub fn read_groups(&self, mut skip: usize, length: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        for group in self.groups() {
            let rest = group.get(skip..).unwrap_or_default();
            skip = skip.saturating_sub(group.len());
            bytes.extend_from_slice(&rest[..rest.len().min(length - bytes.len())]);
        }
        bytes
    }

    /// Whether what follows batch `number` of that epoch would leave no gap.
    pub fn reaches(&self, epoch: Epoch, number: u64) -> bool {
        epoch == self.epoch && (self.base..=self.mark().tip).contains(&number)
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

pub fn total_bytes(batches: &[ByteBuf]) -> usize {
    batches.iter().map(|batch| batch.len()).sum()
}
