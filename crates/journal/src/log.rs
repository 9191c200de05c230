//! A journal's log, as its copies hold it: sealed bytes that only the owner can read.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// One run of a process. A mirror that has promised an epoch refuses all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Tells apart two runs that chose the same number.
    pub entropy: u64,
}

/// A checkpoint and the batches since. It only grows, or is replaced whole, so a tail never has to be cut off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Log {
    /// The last run that adopted it.
    pub epoch: Epoch,
    /// Whether that run had mirrors.
    pub mirrored: bool,
    /// How many batches the checkpoint stands for.
    pub base: u64,
    pub checkpoint: ByteBuf,
    pub batches: Vec<ByteBuf>,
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

    /// What a copy at `mark` lacks, unless it needs the whole log.
    pub fn batches_after(&self, mark: Option<Mark>) -> Option<&[ByteBuf]> {
        let mark = mark.filter(|mark| (mark.epoch, mark.base) == (self.epoch, self.base))?;
        self.batches.get(mark.tip.checked_sub(self.base)? as usize..)
    }
}

pub fn total_bytes(batches: &[ByteBuf]) -> usize {
    batches.iter().map(|batch| batch.len()).sum()
}
