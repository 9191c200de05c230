//! One journal as one disk holds it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Sizes;
use crate::clock::{Clock, LOST_TIME};
use crate::epoch::Epoch;
use crate::log::{Log, Mark, Tail};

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
    tail: Option<Tail<'a>>,
}

#[derive(Default)]
pub struct Replica {
    pub promised: Epoch,
    pub archived: u64,
    /// What would be found after a crash.
    pub durable: Summary,
    /// As much of that as a later block follows. Damage to the last block looks like a torn write, and to any other not.
    pub followed: Summary,
    /// See [`Condition::is_witness`](crate::protocol::Condition::is_witness). It is never stored.
    pub is_witness: bool,
    /// Nor is this. It goes by the mirror's [`Uptime`](crate::clock::Uptime).
    pub clock: Option<Clock>,
    /// Nor how much of its archive has been dropped.
    pub dropped: u64,
    log: Option<Log>,
    /// The last turn of the ring in which it was written, and the batch after which that turn has them all.
    written: Option<(u64, u64)>,
}

impl Replica {
    pub fn log(&self) -> Option<&Log> {
        self.log.as_ref()
    }

    pub fn into_log(self) -> Option<Log> {
        self.log
    }

    pub fn summary(&self) -> Summary {
        Summary { promised: self.promised, log: self.log.as_ref().map(Log::mark), archived: self.archived }
    }

    pub fn log_bytes(&self) -> usize {
        self.log.as_ref().map_or(0, |log| log.batches.bytes())
    }

    /// A mirror that has lost time stays behind, for every run to see, until one has polled. It is then no witness until
    /// that run has filled it.
    pub fn take_time(&mut self, told: Clock, follows_poll: bool) {
        let has_lost_time = self.clock.is_some_and(|own| own.gap_to(told) >= LOST_TIME);
        if follows_poll {
            (self.clock, self.is_witness) = (Some(told), self.is_witness && !has_lost_time);
        } else if !has_lost_time {
            self.clock = self.clock.map(|own| own.follow(told));
        }
    }

    pub fn install(&mut self, log: Log) {
        self.log = Some(log);
    }

    /// The file stays as long, and is written over.
    pub fn cut_archive(&mut self, end: u64) {
        self.dropped = 0;
        (self.archived, self.durable.archived) = (self.archived.min(end), self.durable.archived.min(end));
    }

    pub fn append(&mut self, batch: Bytes) {
        if let Some(log) = &mut self.log {
            log.batches.push(batch);
        }
    }

    /// Drops the batches up to number `base`.
    pub fn trim(&mut self, base: u64) {
        if let Some(log) = &mut self.log {
            let count = base.min(log.mark().tip).saturating_sub(log.base);
            log.batches.drop_first(count as usize);
            log.base += count;
        }
    }

    /// Adds the batches that are new, or starts again from `tail` if it does not join the log.
    pub fn extend(&mut self, tail: Tail<'_>) {
        let joined = self.log.as_mut().filter(|log| log.is_joined_by(&tail));
        let Tail { epoch, mirrored, base, after, batches } = tail;
        if let Some(log) = joined {
            let held = log.mark();
            if epoch != held.epoch {
                (log.epoch, log.mirrored, log.adopted) = (epoch, mirrored, Some(held));
            }
            batches
                .into_owned()
                .into_iter()
                .skip((held.tip - after) as usize)
                .for_each(|batch| self.append(batch));
        } else {
            let batches = batches.into_owned().into_iter().collect();
            self.install(Log { epoch, mirrored, base: after, batches, adopted: None });
        }
        self.trim(base);
    }

    /// Whether that turn of the ring holds all of it.
    pub(super) fn is_within(&self, turn: u64) -> bool {
        let base = self.log.as_ref().map_or(0, |log| log.base);
        self.written.is_some_and(|(last, after)| last == turn && after <= base)
    }

    /// Appends to `payload` all that is not durable, or the whole replica.
    pub(super) fn write(&mut self, turn: u64, whole: bool, payload: &mut Vec<u8>) {
        let tail = self.log.as_ref().map(|log| log.tail(self.durable.log.filter(|_| !whole)));
        self.written = written_after(self.written, turn, tail.as_ref());
        let update = Update { promised: self.promised, archived: self.archived, tail };
        // With room for the block's markers and padding, or all of it would be moved for those.
        let length = tallow_wire::encoded_length(&update);
        payload.reserve(length + length / 512 + Sizes::REAL.sector_bytes);
        tallow_wire::encode_into(&update, payload);
    }

    /// The oldest turn that is kept may begin in the middle of a log. Later updates trim that part away.
    pub(super) fn replay(&mut self, turn: u64, update: Update<'_>) {
        (self.promised, self.archived) = (update.promised, update.archived);
        self.written = written_after(self.written, turn, update.tail.as_ref());
        update.tail.into_iter().for_each(|tail| self.extend(tail));
    }
}

fn written_after(before: Option<(u64, u64)>, turn: u64, tail: Option<&Tail<'_>>) -> Option<(u64, u64)> {
    let goes_on = |(last, _): &(u64, u64)| *last == turn && tail.is_some_and(|tail| !tail.is_whole());
    before.filter(goes_on).or(Some((turn, tail.map_or(0, |tail| tail.after))))
}
