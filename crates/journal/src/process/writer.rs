//! The [`Journal`] that a machine writes to: one batch in flight, and the next gathering behind it.

use std::collections::HashMap;
use std::time::Duration;

use tallow_wire::Time;

use super::batch::Records;
use crate::failure::Failure;
use crate::{Entry, EntryKey, History, Journal, Position, Urgency};

/// How long an [`Urgency::Soon`] record waits for a commit to ride with.
const SOON: Duration = Duration::from_secs(1);

pub struct Writer {
    pub now: Time,
    pub history: Box<dyn History + Send>,
    /// A lookup failed, so what the machine did after it must never commit.
    pub failure: Option<Failure>,
    gathering: Batch,
    in_flight: Option<Batch>,
    appended: Position,
    committed: Position,
}

#[derive(Default)]
pub struct Batch {
    pub records: Records,
    pub entries: Vec<Entry>,
    by_key: HashMap<EntryKey, usize>,
    last: Position,
    begun_at: Option<Time>,
    urgent_since: Option<Time>,
}

impl Writer {
    pub fn new(history: Box<dyn History + Send>) -> Self {
        let (gathering, appended, committed) = Default::default();
        Self { now: Time(0), history, failure: None, gathering, in_flight: None, appended, committed }
    }

    pub fn is_committing(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Whether the log holds all that was appended.
    pub fn is_all_sealed(&self) -> bool {
        self.gathering.begun_at.is_none()
    }

    /// When the next commit should begin.
    pub fn due_at(&self) -> Option<Time> {
        let next = &self.gathering;
        next.urgent_since.or(next.begun_at.map(|begun| begun + SOON)).filter(|_| !self.is_committing())
    }

    pub fn begin_commit(&mut self) -> &Batch {
        self.in_flight.insert(std::mem::take(&mut self.gathering))
    }

    /// The batch in flight is safe, and takes the archive to `archive_end`.
    pub fn end_commit(&mut self, archive_end: u64) -> Result<(), Failure> {
        let Some(batch) = self.in_flight.take() else { return Ok(()) };
        self.committed = batch.last;
        if batch.entries.is_empty() {
            return Ok(());
        }
        self.history.add(batch.entries, archive_end).map_err(Failure::History)
    }

    fn advance(&mut self, urgency: Urgency) -> Position {
        self.appended.0 += 1;
        self.gathering.last = self.appended;
        self.gathering.begun_at.get_or_insert(self.now);
        if urgency == Urgency::Now { self.flush() } else { self.appended }
    }

    /// Newest first.
    fn batches(&self) -> impl Iterator<Item = &Batch> {
        [&self.gathering].into_iter().chain(&self.in_flight)
    }
}

impl Journal for Writer {
    fn append(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        self.gathering.records.push(record);
        self.advance(urgency)
    }

    fn archive(&mut self, entry: Entry) -> Position {
        assert!(entry.value.len() <= Entry::LARGEST_VALUE_BYTES, "an entry of history is too large");
        self.gathering.by_key.insert(entry.key, self.gathering.entries.len());
        self.gathering.entries.push(entry);
        self.advance(Urgency::Now)
    }

    fn find(&mut self, key: &EntryKey) -> Option<Vec<u8>> {
        if let Some(entry) = self.batches().find_map(|batch| Some(&batch.entries[*batch.by_key.get(key)?])) {
            return Some(entry.value.clone());
        }
        self.history.find(key).unwrap_or_else(|error| {
            self.failure = Some(Failure::History(error));
            None
        })
    }

    fn flush(&mut self) -> Position {
        let newest = if self.is_all_sealed() { self.in_flight.as_mut() } else { Some(&mut self.gathering) };
        if let Some(batch) = newest {
            batch.urgent_since.get_or_insert(self.now);
        }
        self.appended
    }

    fn committed(&self) -> Position {
        self.committed
    }

    fn lag(&self, now: Time) -> Duration {
        self.batches()
            .filter_map(|batch| batch.urgent_since)
            .min()
            .map_or(Duration::ZERO, |since| now.since(since))
    }
}
