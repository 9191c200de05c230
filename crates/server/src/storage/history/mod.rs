//! The index of a process's history: a file of rows, and a few sorted runs that map names to rows.
//!
//! New rows gather in memory and are written on another thread, so a crash forgets the newest, and the process
//! adds them again from its archive. An index that is found damaged is built again at the next start.

mod chain;
mod dates;
mod filter;
mod follow;
mod pages;
mod queue;
mod recent;
mod row;
mod run;
mod steps;
mod stored;
#[cfg(test)]
mod tests;
mod upkeep;

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tallow_journal::{Entry, EntryKey, History};
use tokio::sync::Notify;

pub use follow::Stretch;
pub use pages::{Page, PageCursor};
use queue::Queue;
use recent::Recent;
use row::{Name, Row, Salt};
use stored::Stored;
pub use stored::is_index_damage;
use upkeep::{Upkeep, Work, finish};

/// Rows are written once this many bytes have gathered. It also bounds what a start must add again.
const FLUSH_BYTES: usize = 2 << 20;
/// With this much waiting behind a flush, commits wait for it.
const BACKLOG_BYTES: usize = 64 << 20;
/// With this much `add` does, as in a restore. That stops the whole process, so the commits in flight must not reach it.
const MAX_BACKLOG_BYTES: usize = 2 * BACKLOG_BYTES;

pub struct HistoryIndex {
    reader: HistoryReader,
    upkeep: Arc<Upkeep>,
    loading: Option<Work>,
    flush: Option<Work>,
    indexed: u64,
    /// The bytes of the entries that have come since the last flush began.
    gathered: usize,
}

/// Sees every committed entry, from any thread.
#[derive(Clone)]
pub struct HistoryReader {
    salt: Salt,
    shared: Arc<Shared>,
}

struct Shared {
    layers: Mutex<Layers>,
    making_rows: Mutex<()>,
    grown: Notify,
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
        let layers = Layers::new(Stored::open(folder)?);
        let (salt, indexed, has_runs) =
            (layers.stored.salt(), layers.recent.indexed, !layers.stored.runs.is_empty());
        let shared = Shared { layers: layers.into(), making_rows: Mutex::default(), grown: Notify::new() };
        let reader = HistoryReader { salt, shared: shared.into() };
        let upkeep = Upkeep::new(reader.clone());
        let loading = has_runs.then(|| upkeep.spawn("history-load", |it| it.load_filters())).transpose()?;
        Ok(Self { reader, upkeep, loading, flush: None, indexed, gathered: 0 })
    }

    pub fn reader(&self) -> HistoryReader {
        self.reader.clone()
    }

    fn finish_flush(&mut self) -> io::Result<()> {
        self.flush.take().map_or(Ok(()), finish)
    }

    fn stop_upkeep(&mut self) -> io::Result<()> {
        self.finish_flush().and(self.upkeep.stop()).and(self.loading.take().map_or(Ok(()), finish))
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
        {
            let (queued, salt) = (&mut self.reader.layers().queued, self.reader.salt);
            self.gathered += entries.iter().map(|it| queued.push(salt.name_key(&it.key), it)).sum::<usize>();
            (queued.indexed, self.indexed) = (end, end);
        }
        self.reader.shared.grown.notify_waiters();
        self.loading.take_if(|loading| loading.is_finished()).map_or(Ok(()), finish)?;
        if self.gathered >= MAX_BACKLOG_BYTES || self.flush.as_ref().is_some_and(Work::is_finished) {
            self.finish_flush()?;
        }
        if self.gathered >= FLUSH_BYTES && self.flush.is_none() {
            (self.flush, self.gathered) = (Some(self.upkeep.spawn("history", Upkeep::flush)?), 0);
        }
        Ok(())
    }

    fn clear(&mut self) -> io::Result<()> {
        self.stop_upkeep()?;
        (self.upkeep, self.indexed, self.gathered) = (Upkeep::new(self.reader.clone()), 0, 0);
        let (_turn, mut layers) = (lock(&self.reader.shared.making_rows), self.reader.layers());
        *layers = Layers::new(layers.stored.cleared()?);
        Ok(())
    }

    fn is_backlogged(&self) -> bool {
        self.gathered >= BACKLOG_BYTES && self.flush.as_ref().is_some_and(|flush| !flush.is_finished())
    }

    /// The rows hold the entries again, and the runs their names.
    fn disk_bytes(&self, archive_bytes: u64) -> u64 {
        archive_bytes + archive_bytes / 2
    }

    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>> {
        Ok(self.reader.find(key)?.map(|entry| entry.value))
    }

    fn has_owner(&mut self, owner: &str) -> io::Result<bool> {
        Ok(self.reader.newest(owner)?.is_some())
    }

    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)> {
        let Stretch { entries, next } = self.reader.after(place, None)?;
        Ok((entries.into_iter().map(|(entry, _)| entry.value).collect(), next))
    }
}

impl HistoryReader {
    pub fn find(&self, key: &EntryKey) -> io::Result<Option<Entry>> {
        let (name, layers) = (self.salt.name_key(key), self.layers());
        if let Some(entry) = layers.queued.find(name).or_else(|| layers.taken.as_ref()?.find(name)) {
            return Ok(Some(entry));
        }
        locate(layers, name)?.map(|offset| Ok(self.known_row(offset)?.entry)).transpose()
    }

    fn locate(&self, name: Name) -> io::Result<Option<u64>> {
        locate(self.whole_layers()?, name)
    }

    fn row(&self, offset: u64) -> io::Result<Option<Row>> {
        match self.in_memory(|recent| Some(Row::decode(recent.rows_from(offset)?, self.salt))) {
            Ok(row) => Ok(row),
            Err(stored) => stored.row(offset),
        }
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
fn locate(layers: MutexGuard<'_, Layers>, name: Name) -> io::Result<Option<u64>> {
    let found = layers.look(|recent| recent.names.get(&name).copied());
    drop(layers);
    found.map(Some).or_else(|stored| stored.locate(name))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
