//! The [`Journal`] that a machine writes to: a few batches in flight, and the next gathering behind them.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use tallow_wire::{Time, Timings};

use super::backup::LostWindow;
use super::batch::Records;
use super::offsite::Offsite;
use super::reads::Reads;
use crate::failure::Failure;
use crate::{BackedUp, Boot, DayKeys, Entry, EntryKey, History, Journal, Position, Urgency, Whereabouts};

/// How long an [`Urgency::Soon`] record waits for a commit to ride with.
const SOON: Duration = Duration::from_secs(1);
/// With only one, a record would first wait half a round trip to the mirrors, on average, for its turn.
const MAX_IN_FLIGHT: usize = 8;
/// A far mirror takes more than that, but no closer together than this, so that they last out its round trip.
const SPACING: Duration = Duration::from_millis(10);
/// A mirror that has fallen silent, or a stuck disk, shows only as a commit that waits this long.
const STALL: Duration = Duration::from_secs(1);

pub struct Writer {
    pub now: Time,
    pub history: Box<dyn History>,
    /// A lookup failed, so what the machine did after it must never commit.
    pub failure: Option<Failure>,
    /// Too few copies can be reached for anything to commit.
    pub lacks_copies: bool,
    /// See [`Journal::round_trip`].
    pub distance: Duration,
    pub reads: Reads,
    pub has_accepted_loss: bool,
    pub has_older_point: bool,
    pub restore: Option<LostWindow>,
    pub restored_in: u64,
    /// None without a backup.
    pub offsite: Option<Offsite>,
    pub store: u32,
    /// The backup has been moved from there, so a restore would not find what this run stores.
    pub has_left_store: bool,
    pub is_witnessed: bool,
    pub has_mirrors: bool,
    pub is_on_one_machine: bool,
    pub boot: Option<Boot>,
    /// The next batch must say that the books are old.
    pub marks_as_old: bool,
    day_keys: DayKeys,
    gathering: Batch,
    last_begun_at: Time,
    /// When an urgent commit ended, unless a batch has begun since.
    pub confirmed_at: Option<Time>,
    in_flight: VecDeque<Commit>,
    /// The newest entry under each key that is not committed: the batch's place in this run, and its own in that.
    uncommitted: HashMap<EntryKey, (usize, usize)>,
    /// When this round's first frame came. What the copies have said since is not heard until the round ends.
    pub reading_since: Option<Time>,
    /// This round has appended something that must commit with the rest of the round.
    pub awaits_round_end: bool,
    /// Since the process started.
    pub commits: usize,
    pub commit_times: Timings,
    appended: Position,
    /// The same, without the barriers of reads, which no batch has.
    recorded: Position,
    pub history_height: u64,
    committed: Position,
}

#[derive(Default)]
struct Batch {
    records: Records,
    entries: Vec<Entry>,
    begun_at: Option<Time>,
    urgent_since: Option<Time>,
}

struct Commit {
    number: u64,
    last: Position,
    entries: Vec<Entry>,
    archive_end: u64,
    urgent_since: Option<Time>,
}

impl Writer {
    pub fn new(history: Box<dyn History>) -> Self {
        let (gathering, in_flight, uncommitted, appended, committed) = Default::default();
        Self {
            now: Time(0),
            history,
            failure: None,
            lacks_copies: false,
            distance: Duration::ZERO,
            reads: Reads::default(),
            has_accepted_loss: false,
            has_older_point: false,
            restore: None,
            restored_in: 0,
            offsite: None,
            store: 0,
            has_left_store: false,
            is_witnessed: false,
            has_mirrors: false,
            is_on_one_machine: false,
            boot: None,
            marks_as_old: false,
            day_keys: DayKeys::default(),
            gathering,
            last_begun_at: Time(0),
            confirmed_at: None,
            in_flight,
            uncommitted,
            reading_since: None,
            awaits_round_end: false,
            commits: 0,
            commit_times: Timings::default(),
            appended,
            recorded: appended,
            history_height: 0,
            committed,
        }
    }

    pub fn use_day_keys(&mut self, keys: DayKeys) {
        self.history.use_day_keys(&keys);
        self.day_keys = keys;
    }

    pub fn is_committing(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn oldest_in_flight(&self) -> Option<u64> {
        self.in_flight.front().map(|commit| commit.number)
    }

    /// Whether the log holds all that was appended.
    pub fn is_all_sealed(&self) -> bool {
        self.gathering.begun_at.is_none()
    }

    /// When the next commit should begin.
    pub fn due_at(&self) -> Option<Time> {
        let next = &self.gathering;
        let due = next.urgent_since.or(next.begun_at.map(|begun| begun + SOON))?;
        match self.in_flight.len().checked_sub(MAX_IN_FLIGHT) {
            None => Some(due),
            Some(more) => {
                (SPACING * (more as u32) < self.distance).then(|| due.max(self.last_begun_at + SPACING))
            }
        }
    }

    /// How long the oldest urgent record that is not yet durable has waited.
    pub fn waited(&self, now: Time) -> Duration {
        let oldest =
            self.in_flight.iter().find_map(|commit| commit.urgent_since).or(self.gathering.urgent_since);
        oldest.map_or(Duration::ZERO, |since| self.reading_since.unwrap_or(now).since(since))
    }

    /// Returns the records of batch `number`. `archive` takes its entries, and returns the archive's new end.
    pub fn begin_commit(&mut self, number: u64, archive: impl FnOnce(&[Entry]) -> u64) -> Records {
        let Batch { records, entries, urgent_since, .. } = std::mem::take(&mut self.gathering);
        self.gathering.records = Records::like(records.bytes());
        (self.last_begun_at, self.confirmed_at) = (self.now, None);
        let archive_end = archive(&entries);
        self.in_flight.push_back(Commit { number, last: self.appended, entries, archive_end, urgent_since });
        records
    }

    /// Ends the oldest commit if its number is at most `safe`, and returns where it leaves the archive.
    pub fn end_commit(&mut self, safe: u64) -> Result<Option<u64>, Failure> {
        let Some(commit) = self.in_flight.pop_front_if(|commit| commit.number <= safe) else {
            return Ok(None);
        };
        for entry in &commit.entries {
            if self.uncommitted.get(&entry.key).is_some_and(|(batch, _)| *batch == self.commits) {
                self.uncommitted.remove(&entry.key);
            }
        }
        (self.committed, self.commits) = (commit.last, self.commits + 1);
        if let Some(since) = commit.urgent_since {
            self.commit_times.add(self.now.since(since));
            self.confirmed_at = Some(self.now);
        }
        if !commit.entries.is_empty() {
            self.history.add(commit.entries, commit.archive_end).map_err(Failure::History)?;
        }
        Ok(Some(commit.archive_end))
    }

    pub fn wants_question(&self) -> bool {
        self.reads.wants_question(self.in_flight.back().map_or(self.committed, |commit| commit.last))
    }

    /// Passes the barriers that the answers with this token prove, once all before them is committed.
    pub fn end_reads(&mut self, answered: impl Fn() -> Option<u64>) {
        let proven = self.reads.hear(answered);
        if self.in_flight.front().is_none_or(|commit| commit.last > proven) {
            self.committed = self.committed.max(proven);
        }
        self.reads.forget_up_to(self.committed);
    }

    /// Makes a batch due, even one with no records.
    pub fn demand_commit(&mut self) -> Position {
        if self.is_all_sealed() { self.advance(Urgency::Now) } else { self.flush() }
    }

    fn advance(&mut self, urgency: Urgency) -> Position {
        self.appended.0 += 1;
        self.recorded = self.appended;
        self.gathering.begun_at.get_or_insert(self.now);
        if urgency == Urgency::Now { self.flush() } else { self.appended }
    }
}

impl Journal for Writer {
    fn append(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        self.awaits_round_end = true;
        self.append_alone(urgency, record)
    }

    fn append_alone(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        self.gathering.records.push(record);
        self.advance(urgency)
    }

    fn archive(&mut self, entry: Entry) -> Position {
        assert!(entry.value.len() <= Entry::MAX_VALUE_BYTES, "an entry of history is too large");
        self.uncommitted
            .insert(entry.key, (self.commits + self.in_flight.len(), self.gathering.entries.len()));
        self.gathering.entries.push(entry);
        self.awaits_round_end = true;
        self.history_height += 1;
        self.advance(Urgency::Now)
    }

    fn history_height(&self) -> u64 {
        self.history_height
    }

    fn find(&mut self, key: &EntryKey) -> Option<Vec<u8>> {
        if let Some((batch, index)) = self.uncommitted.get(key) {
            let commit = self.in_flight.get(batch - self.commits);
            return Some(
                commit.map_or(&self.gathering.entries, |commit| &commit.entries)[*index].value.clone(),
            );
        }
        self.history.find(key).unwrap_or_else(|error| {
            self.failure = Some(Failure::History(error));
            None
        })
    }

    fn fetch(&mut self, key: &EntryKey, waits_for: Whereabouts) -> Whereabouts {
        if self.uncommitted.contains_key(key) {
            Whereabouts::AtHand
        } else {
            self.history.fetch(key, waits_for)
        }
    }

    fn day_keys(&self) -> &DayKeys {
        &self.day_keys
    }

    fn has_owner(&mut self, owner: &str) -> bool {
        self.history.has_owner(owner).unwrap_or_else(|error| {
            self.failure = Some(Failure::History(error));
            false
        })
    }

    fn values_after(&mut self, place: u64) -> Option<(Vec<Vec<u8>>, u64)> {
        let read = self.history.values_after(place);
        read.map_err(|error| self.failure = Some(Failure::History(error)))
            .ok()
            .filter(|(_, next)| *next > place)
    }

    fn fetch_values(&mut self, place: u64) -> bool {
        self.history.fetch_values(place)
    }

    fn flush(&mut self) -> Position {
        if !self.is_all_sealed() {
            self.gathering.urgent_since.get_or_insert(self.now);
        } else if let Some(commit) = self.in_flight.back_mut() {
            commit.urgent_since.get_or_insert(self.now);
        }
        self.appended
    }

    fn read_barrier(&mut self) -> Position {
        if self.has_mirrors && self.is_all_sealed() {
            self.appended.0 += 1;
            self.reads.add(self.now, self.appended);
        }
        self.flush()
    }

    fn committed(&self) -> Position {
        self.committed
    }

    fn lag(&self, now: Time) -> Duration {
        self.waited(now).saturating_sub(self.distance)
    }

    fn round_trip(&self) -> Duration {
        self.distance
    }

    fn has_accepted_loss(&self) -> bool {
        self.has_accepted_loss
    }

    fn is_restoring(&self) -> bool {
        self.restore.is_some()
    }

    fn restored_in(&self) -> u64 {
        self.restored_in
    }

    fn is_restoring_from_backup(&self) -> bool {
        self.restore.is_some_and(|window| window.from.is_some()) && !self.has_older_point
    }

    fn has_backup(&self) -> bool {
        self.offsite.is_some()
    }

    fn backed_up(&mut self, position: Position) -> BackedUp {
        match &mut self.offsite {
            None => BackedUp::Yes,
            Some(_) if self.has_left_store => BackedUp::StoreIsDown,
            Some(offsite) => offsite.has(self.now, position.min(self.recorded)),
        }
    }

    fn boot(&self) -> Option<Boot> {
        self.boot
    }

    fn mark_as_old(&mut self) {
        self.marks_as_old = true;
        self.demand_commit();
    }

    fn is_witnessed(&self) -> bool {
        self.is_witnessed
    }

    fn has_mirrors(&self) -> bool {
        self.has_mirrors
    }

    fn is_on_one_machine(&self) -> bool {
        self.is_on_one_machine
    }

    fn is_stalled(&self, now: Time) -> bool {
        self.lacks_copies || self.lag(now) > STALL
    }
}
