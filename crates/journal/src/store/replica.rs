//! One journal as one disk holds it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::log::{Epoch, Log, Mark, total_bytes};

/// How far a replica has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub promised: Epoch,
    pub log: Option<Mark>,
    /// The length of the archive. Its file may be longer, after a crash.
    pub archived: u64,
}

/// What a block of the ring says about one journal.
#[derive(Serialize, Deserialize)]
pub struct Update<'a> {
    promised: Epoch,
    archived: u64,
    log: LogUpdate<'a>,
}

#[derive(Serialize, Deserialize)]
enum LogUpdate<'a> {
    Whole(Option<Cow<'a, Log>>),
    More(Cow<'a, [ByteBuf]>),
}

#[derive(Default)]
pub struct Replica {
    pub promised: Epoch,
    pub archived: u64,
    /// What would be found after a crash.
    pub durable: Summary,
    /// The turn of the ring in which it was last written whole. None if it must be written whole next.
    pub(super) anchor: Option<u64>,
    log: Option<Log>,
    batch_bytes: usize,
}

impl Replica {
    pub fn log(&self) -> Option<&Log> {
        self.log.as_ref()
    }

    pub fn summary(&self) -> Summary {
        Summary { promised: self.promised, log: self.log.as_ref().map(Log::mark), archived: self.archived }
    }

    /// The size of all that follows the checkpoint.
    pub fn batch_bytes(&self) -> usize {
        self.batch_bytes
    }

    pub fn log_bytes(&self) -> usize {
        self.batch_bytes + self.log.as_ref().map_or(0, |log| log.checkpoint.len())
    }

    pub fn install(&mut self, log: Log) {
        (self.batch_bytes, self.anchor) = (total_bytes(&log.batches), None);
        self.log = Some(log);
    }

    pub fn append(&mut self, batch: ByteBuf) {
        if let Some(log) = &mut self.log {
            self.batch_bytes += batch.len();
            log.batches.push(batch);
        }
    }

    /// All that is not durable.
    pub(super) fn update(&self, whole: bool) -> Update<'_> {
        let log = match self.log.as_ref().and_then(|log| log.batches_after(self.durable.log)) {
            Some(batches) if !whole => LogUpdate::More(batches.into()),
            _ => LogUpdate::Whole(self.log.as_ref().map(Cow::Borrowed)),
        };
        Update { promised: self.promised, archived: self.archived, log }
    }

    pub(super) fn replay(&mut self, turn: u64, update: Update<'_>) {
        (self.promised, self.archived) = (update.promised, update.archived);
        match update.log {
            LogUpdate::Whole(log) => {
                log.into_iter().for_each(|log| self.install(log.into_owned()));
                self.anchor = Some(turn);
            }
            LogUpdate::More(batches) => batches.into_owned().into_iter().for_each(|batch| self.append(batch)),
        }
    }
}
