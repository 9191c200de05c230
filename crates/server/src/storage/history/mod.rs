//! The index of a process's history: a file of rows, and a few sorted runs that map names to rows.
//!
//! New rows gather in memory and are written on another thread, so a crash forgets the newest, and the process
//! adds them again from its archive. An index that is found damaged is built again at the next start.

mod chain;
mod dates;
mod editions;
mod fetches;
mod filter;
mod follow;
mod kept;
mod pages;
mod queue;
mod reach;
mod recent;
mod row;
mod run;
mod shelf;
mod shelving;
mod steps;
mod stored;
#[cfg(test)]
mod tests;
mod upkeep;

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use tallow_journal::backup::{Draft, Retention, Volume};
use tallow_journal::{DayKeys, Entry, EntryKey, History, Whereabouts};
use tallow_wire::WallTime;
use tokio::sync::Notify;

use crate::backup::Library;
use fetches::Fetches;
pub use follow::Stretch;
pub use pages::{Page, PageCursor};
use queue::Queue;
use reach::Reach;
use recent::Recent;
use row::{Name, Row, Salt};
pub(crate) use shelf::SHELF;
use stored::Stored;
pub use stored::is_index_damage;
use upkeep::{Upkeep, Work, finish};

/// Rows are written once this many bytes have gathered. It also bounds what a start must add again.
const FLUSH_BYTES: usize = 2 << 20;
/// With this much waiting behind a flush, commits wait for it.
const BACKLOG_BYTES: usize = 64 << 20;
/// With this much `add` does, as in a restore. That stops the whole process, so the commits in flight must not reach it.
const MAX_BACKLOG_BYTES: usize = 2 * BACKLOG_BYTES;
/// Or this much, while the runs are on their way from the store.
const BACKLOG_WITHOUT_RUNS_BYTES: usize = 4 * BACKLOG_BYTES;
/// How soon the store is tried again, and how often rows are looked at for their age.
const RETRY: Duration = Duration::from_secs(1);
const SHELVING_PERIOD: Duration = Duration::from_secs(600);

/// What an index needs to have a part in the store, and to answer later.
pub struct Surroundings {
    pub library: Arc<Library>,
    /// Causes a round of the logic.
    pub waker: Waker,
    /// Whether an entry must stay on the disk, however old it is.
    pub stays: fn(&Entry) -> bool,
    pub index_more: Box<IndexMore>,
}

/// [`tallow_journal::index_more`], on the data folder's archive.
type IndexMore = dyn Fn(&mut dyn History) -> io::Result<()> + Send + Sync;

impl Default for Surroundings {
    fn default() -> Self {
        Self {
            library: Arc::default(),
            waker: Waker::noop().clone(),
            stays: |_| true,
            index_more: Box::new(|_| Err(io::ErrorKind::Unsupported.into())),
        }
    }
}

pub struct HistoryIndex {
    reader: HistoryReader,
    upkeep: Arc<Upkeep>,
    loading: Option<Work>,
    flush: Option<Work>,
    shelving: Option<Work>,
    /// What that was last started with, and when.
    shelved: Option<(Retention, Instant)>,
    adopting: Option<mpsc::Receiver<Option<editions::Opened>>>,
    fetches: Fetches,
    indexed: u64,
    /// The bytes of the entries that have come since the last flush began.
    gathered: usize,
    backlogged_since: Option<Instant>,
    began_at: Option<WallTime>,
}

/// Sees every committed entry, from any thread.
#[derive(Clone)]
pub struct HistoryReader {
    shared: Arc<Shared>,
}

struct Shared {
    /// It changes only when an edition is adopted, which is before the process serves.
    salt: AtomicU64,
    surroundings: Surroundings,
    layers: Mutex<Layers>,
    making_rows: Mutex<()>,
    grown: Notify,
    day_keys: Mutex<DayKeys>,
}

/// Newest first.
struct Layers {
    queued: Queue,
    /// Some thread is making rows of these.
    taken: Option<Arc<Queue>>,
    recent: Recent,
    flushing: Option<Arc<Recent>>,
    stored: Arc<Stored>,
}

impl Layers {
    fn new(stored: Stored) -> Self {
        let (queued, recent) = (Queue::default(), stored.empty_successor());
        Self { queued, taken: None, recent, flushing: None, stored: Arc::new(stored) }
    }

    fn lacks_rows(&self) -> bool {
        !self.queued.is_empty() || self.taken.is_some()
    }

    /// What `look` finds among the rows in memory, or else the files to read.
    fn look<T>(&self, look: impl Fn(&Recent) -> Option<T>) -> Result<T, Arc<Stored>> {
        look(&self.recent).or_else(|| look(self.flushing.as_ref()?)).ok_or_else(|| self.stored.clone())
    }
}

impl HistoryIndex {
    pub fn open(folder: &Path) -> io::Result<Self> {
        Self::open_in(folder, Surroundings::default())
    }

    pub fn open_in(folder: &Path, surroundings: Surroundings) -> io::Result<Self> {
        let layers = Layers::new(Stored::open(folder, &surroundings.library)?);
        let (salt, indexed, has_runs) =
            (layers.stored.salt(), layers.recent.indexed, !layers.stored.runs.is_empty());
        let shared = Shared {
            salt: salt.0.into(),
            surroundings,
            layers: layers.into(),
            making_rows: Mutex::default(),
            day_keys: Mutex::default(),
            grown: Notify::new(),
        };
        let reader = HistoryReader { shared: shared.into() };
        upkeep::THREADS.keep_one()?;
        let upkeep = Upkeep::new(reader.clone());
        let loading = has_runs.then(|| upkeep.spawn(|it| it.load_filters())).transpose()?;
        let (flush, shelving, shelved, adopting, fetches) = Default::default();
        Ok(Self {
            reader,
            upkeep,
            loading,
            flush,
            shelving,
            shelved,
            adopting,
            fetches,
            indexed,
            gathered: 0,
            backlogged_since: None,
            began_at: None,
        })
    }

    pub fn reader(&self) -> HistoryReader {
        self.reader.clone()
    }

    fn flush_if_due(&mut self) -> io::Result<()> {
        if self.is_backlogged() {
            self.backlogged_since.get_or_insert_with(Instant::now);
        } else if let Some(since) = self.backlogged_since.take() {
            tracing::warn!(took = ?since.elapsed(), "commits waited for the history's index");
        }
        if self.gathered >= MAX_BACKLOG_BYTES || self.flush.as_ref().is_some_and(Work::is_finished) {
            self.finish_flush()?;
        }
        if self.gathered >= FLUSH_BYTES && self.flush.is_none() && self.upkeep.stored().has_its_runs() {
            (self.flush, self.gathered) = (Some(self.upkeep.spawn(Upkeep::flush)?), 0);
        }
        Ok(())
    }

    fn finish_flush(&mut self) -> io::Result<()> {
        self.flush.take().map_or(Ok(()), finish)
    }

    fn stop_upkeep(&mut self) -> io::Result<()> {
        let stopped = self.finish_flush().and(self.upkeep.stop());
        [self.loading.take(), self.shelving.take()]
            .into_iter()
            .flatten()
            .map(finish)
            .fold(stopped, Result::and)
    }

    fn replace(&mut self, with: impl FnOnce(&Stored) -> io::Result<Stored>) -> io::Result<()> {
        self.stop_upkeep()?;
        let (_turn, mut layers) = (lock(&self.reader.shared.making_rows), self.reader.layers());
        *layers = Layers::new(with(&layers.stored)?);
        self.reader.shared.salt.store(layers.stored.salt().0, Relaxed);
        (self.upkeep, self.indexed) = (Upkeep::new(self.reader.clone()), layers.recent.indexed);
        (self.gathered, self.shelved, self.fetches) = Default::default();
        Ok(())
    }

    fn is_due_for_shelving(&self, retention: Retention) -> bool {
        let Some((_, at)) = self.shelved.filter(|(last, _)| *last == retention) else { return true };
        at.elapsed() >= if self.upkeep.has_shelved.load(Relaxed) { SHELVING_PERIOD } else { RETRY }
    }
}

impl Drop for HistoryIndex {
    fn drop(&mut self) {
        if let Err(error) = self.stop_upkeep() {
            tracing::warn!(%error, "the history's last flush failed");
        }
    }
}

impl History for HistoryIndex {
    fn indexed(&self) -> u64 {
        self.indexed
    }

    fn add(&mut self, entries: Vec<Entry>, end: u64) -> io::Result<()> {
        self.fetches.forget(&entries);
        {
            let (queued, salt) = (&mut self.reader.layers().queued, self.reader.salt());
            self.gathered += entries.iter().map(|it| queued.push(salt.name_key(&it.key), it)).sum::<usize>();
            (queued.indexed, self.indexed) = (end, end);
        }
        self.reader.shared.grown.notify_waiters();
        self.loading.take_if(|loading| loading.is_finished()).map_or(Ok(()), finish)?;
        self.flush_if_due()
    }

    fn clear(&mut self) -> io::Result<()> {
        self.replace(Stored::cleared)
    }

    fn awaits_store(&self) -> bool {
        self.gathered >= BACKLOG_WITHOUT_RUNS_BYTES
    }

    fn is_backlogged(&self) -> bool {
        self.awaits_store()
            || self.gathered >= BACKLOG_BYTES && self.flush.as_ref().is_some_and(|flush| !flush.is_finished())
    }

    /// The rows hold the entries again, and the runs their names.
    fn disk_bytes(&self, archive_bytes: u64) -> u64 {
        let stored = self.upkeep.stored();
        stored.disk_bytes() + archive_bytes.saturating_sub(stored.empty_successor().indexed) * 5 / 4
    }

    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>> {
        self.fetches.find(key).map_or_else(|| Ok(self.reader.find(key)?.map(|entry| entry.value)), Ok)
    }

    fn fetch(&mut self, key: &EntryKey, waits_for: Whereabouts) -> Whereabouts {
        self.fetches.fetch(&self.reader, key, waits_for)
    }

    fn follow(&mut self, retention: Retention) -> io::Result<()> {
        let Some(shelved) = retention.shelved else { return Ok(()) };
        self.shelving.take_if(|work| work.is_finished()).map_or(Ok(()), finish)?;
        if self.shelving.is_none() && self.is_due_for_shelving(retention) {
            let work = move |upkeep: &Arc<Upkeep>| {
                let shelved = upkeep.shelve(retention);
                upkeep.has_shelved.store(matches!(shelved, Ok(true)), Relaxed);
                match shelved {
                    Err(error) if tallow_journal::is_damage(&error) => return Err(error),
                    // A store that is down stops nothing.
                    Err(error) => tracing::warn!(%error, "the index cannot keep up with the store"),
                    Ok(_) => {}
                }
                Ok(())
            };
            self.shelving = Some(self.upkeep.spawn(work)?);
            self.shelved = Some((retention, Instant::now()));
            // It is followed only once the files reach as far.
            if (self.upkeep.stored().empty_successor().indexed + 1..=self.indexed).contains(&shelved.indexed)
                && self.gathered > 0
            {
                self.gathered = self.gathered.max(FLUSH_BYTES);
            }
        }
        self.flush_if_due()
    }

    fn needs_store(&self) -> bool {
        self.upkeep.stored().shelf.local_from() > 0
    }

    fn adopt(&mut self, retention: Retention) -> io::Result<bool> {
        match self.adopting.as_ref().map(mpsc::Receiver::try_recv) {
            Some(Ok(Some(edition))) if Some(edition.0) == retention.edition() => {
                self.replace(|stored| stored.replaced_by(edition))?;
                return self.follow(retention).map(|()| true);
            }
            Some(Err(mpsc::TryRecvError::Empty)) => return Ok(false),
            _ => {}
        }
        let (edition, shared) =
            (retention.edition().expect("a floor has its edition"), self.reader.shared.clone());
        let (sender, answer) = mpsc::channel();
        self.adopting = Some(answer);
        let work = move || {
            let opened = editions::open(&shared.surroundings.library, edition).inspect_err(|error| {
                tracing::error!(%error, "this start needs the index from the store: if that has lost it, run `tallow restore`");
                thread::sleep(RETRY);
            });
            sender.send(opened.ok()).ok();
            shared.surroundings.waker.wake_by_ref();
        };
        upkeep::THREADS.run(work).map(|()| false)
    }

    fn began_at(&mut self) -> Option<WallTime> {
        self.began_at = self.began_at.or_else(|| Some(self.reader.row(0).ok()??.entry.at));
        self.began_at
    }

    fn draft(&mut self, last: Option<Volume>, mould: Volume, least: u64) -> Option<Draft> {
        let stored = self.upkeep.stored();
        let list = stored.shelf.list();
        ((last.is_none() || list.edition == last) && stored.can_draft(least))
            .then(|| stored.draft(mould, last.is_some(), list.rows_end()))?
    }

    fn regain_rows(&mut self, is_wanted: bool) -> bool {
        if self.upkeep.regains_rows.swap(is_wanted, Relaxed) != is_wanted {
            self.shelved = None;
        }
        !self.needs_store()
    }

    fn redraft(&mut self, mould: Volume, least: u64) -> Option<Draft> {
        let stored = self.upkeep.stored();
        let list = stored.shelf.list();
        // Rows arrive from the store in pieces that may begin inside one.
        let start = match list.local_from {
            start if start == list.dropped() => start,
            start => self.reader.row_start_after(start).ok()?.unwrap_or(u64::MAX).min(list.rows_end()),
        };
        stored.can_draft(least).then(|| stored.draft(mould, false, start))?
    }

    fn use_day_keys(&mut self, keys: &DayKeys) {
        *lock(&self.reader.shared.day_keys) = keys.clone();
    }

    fn has_owner(&mut self, owner: &str) -> io::Result<bool> {
        let stored = self.upkeep.stored();
        if stored.has_its_runs() {
            return Ok(self.reader.newest(owner)?.is_some());
        }
        let is_queued = self.reader.layers().queued.entries().any(|(_, entry)| entry.owner == owner);
        Ok(is_queued || stored.locate(stored.salt().name_owner(owner), Reach::ANYWHERE)?.is_some())
    }

    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)> {
        let Stretch { entries, next, .. } =
            self.fetches.take_stretch(place).map_or_else(|| self.reader.after(place, None), Ok)?;
        Ok((entries.into_iter().map(|(entry, _)| entry.value).collect(), next))
    }

    fn fetch_values(&mut self, place: u64) -> bool {
        let stored = self.upkeep.stored();
        place >= stored.shelf.local_from() && stored.has_its_runs()
            || self.fetches.fetch_stretch(&self.reader, place)
    }
}

impl HistoryReader {
    pub fn find(&self, key: &EntryKey) -> io::Result<Option<Entry>> {
        self.find_within(key, Reach::ANYWHERE)
    }

    fn find_within(&self, key: &EntryKey, reach: Reach) -> io::Result<Option<Entry>> {
        let (name, layers) = (self.salt().name_key(key), self.layers());
        if let Some(entry) = layers.queued.find(name).or_else(|| layers.taken.as_ref()?.find(name)) {
            return Ok(Some(entry));
        }
        let Some(offset) = locate(layers, name, reach)? else { return Ok(None) };
        let row = self.recent_row(offset).or_else(|stored| match stored.kept_row(offset, reach)? {
            Some(row) if row.entry.key == *key => Ok(Some(row)),
            _ => stored.row(offset, reach),
        })?;
        row.map(|row| Some(row.entry)).ok_or_else(|| self.layers().stored.damaged())
    }

    pub fn day_keys(&self) -> DayKeys {
        lock(&self.shared.day_keys).clone()
    }

    fn salt(&self) -> Salt {
        Salt(self.shared.salt.load(Relaxed))
    }

    /// The row that `bytes` begin with.
    fn decode(&self, bytes: &[u8]) -> Option<Row> {
        Row::decode(bytes, self.salt()).or_else(|| {
            let stored = self.layers().stored.clone();
            stored.decode(bytes)
        })
    }

    fn locate(&self, name: Name) -> io::Result<Option<u64>> {
        locate(self.whole_layers()?, name, Reach::ANYWHERE)
    }

    fn row(&self, offset: u64) -> io::Result<Option<Row>> {
        self.recent_row(offset).or_else(|stored| stored.row(offset, Reach::ANYWHERE))
    }

    fn recent_row(&self, offset: u64) -> Result<Option<Row>, Arc<Stored>> {
        self.in_memory(|recent| Some(Row::decode(recent.rows_from(offset)?, self.salt())))
    }

    fn known_row(&self, offset: u64) -> io::Result<Row> {
        self.row(offset)?.ok_or_else(|| self.layers().stored.damaged())
    }

    fn in_memory<T>(&self, look: impl Fn(&Recent) -> Option<T>) -> Result<T, Arc<Stored>> {
        self.layers().look(look)
    }

    /// With a row for all that was committed before the call.
    fn whole_layers(&self) -> io::Result<MutexGuard<'_, Layers>> {
        let layers = self.layers();
        if !layers.lacks_rows() {
            return Ok(layers);
        }
        drop(layers);
        self.make_rows().map(|()| self.layers())
    }

    fn layers(&self) -> MutexGuard<'_, Layers> {
        lock(&self.shared.layers)
    }
}

/// The offset of the newest row with this name. The lock is never held over a read.
fn locate(layers: MutexGuard<'_, Layers>, name: Name, reach: Reach) -> io::Result<Option<u64>> {
    let found = layers.look(|recent| recent.names.get(&name).copied());
    drop(layers);
    found.map(Some).or_else(|stored| stored.locate(name, reach))
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
