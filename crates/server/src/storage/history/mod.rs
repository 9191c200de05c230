//! The index of a process's history: a file of rows, and a few sorted runs that map names to rows.
//!
//! New rows gather in memory and are written on another thread, so a crash forgets the newest, and the process
//! adds them again from its archive. An index that is found damaged is built again at the next start.

mod chain;
mod dates;
mod filter;
mod follow;
mod pages;
mod recent;
mod row;
mod run;
mod steps;
mod stored;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustc_hash::FxHashSet;
use tallow_journal::{Entry, EntryKey, History};
use tokio::sync::Notify;

pub use follow::Stretch;
pub use pages::{Page, PageCursor};
use recent::Recent;
use row::{Name, Row, Salt};
use stored::Stored;
pub use stored::is_index_damage;

/// Rows are written once this many bytes have gathered. It also bounds what a start must add again.
const FLUSH_BYTES: usize = 2 << 20;
/// With this much waiting behind a flush, commits wait for it.
const BACKLOG_BYTES: usize = 64 << 20;
/// With this much `add` does, as in a restore. That stops the whole process, so the commits in flight must not reach it.
const MAX_BACKLOG_BYTES: usize = 2 * BACKLOG_BYTES;
const MAX_ABSENT: usize = 28_000;
/// A lookup that began before a flush ended is nearly always over after this long.
const LAST_LOOKUP: Duration = Duration::from_millis(5);

pub struct HistoryIndex {
    reader: HistoryReader,
    flush: Option<JoinHandle<io::Result<()>>>,
    /// Keys that were looked for in vain. Most are added soon after, and need not be looked for again then.
    absent: FxHashSet<Name>,
}

/// Sees every committed entry, from any thread.
#[derive(Clone)]
pub struct HistoryReader {
    salt: Salt,
    layers: Arc<Mutex<Layers>>,
    grown: Arc<Notify>,
}

/// Newest first.
struct Layers {
    recent: Recent,
    flushing: Option<Arc<Recent>>,
    stored: Arc<Stored>,
}

impl HistoryIndex {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let stored = Stored::open(folder)?;
        let (salt, recent) = (stored.salt(), stored.empty_successor());
        let layers = Layers { recent, flushing: None, stored: Arc::new(stored) };
        Ok(Self {
            reader: HistoryReader { salt, layers: Arc::new(Mutex::new(layers)), grown: Arc::default() },
            flush: None,
            absent: FxHashSet::default(),
        })
    }

    pub fn reader(&self) -> HistoryReader {
        self.reader.clone()
    }

    fn start_flush(&mut self) -> io::Result<()> {
        let mut layers = self.reader.layers();
        let successor = layers.recent.empty_successor();
        let flushing = Arc::new(std::mem::replace(&mut layers.recent, successor));
        layers.flushing = Some(flushing.clone());
        let (stored, reader) = (layers.stored.clone(), self.reader.clone());
        self.flush = Some(thread::Builder::new().name("history".into()).spawn(move || {
            let extended = Arc::new(stored.extend(&flushing)?);
            let mut layers = reader.layers();
            (layers.stored, layers.flushing) = (extended, None);
            drop(layers);
            // Whoever closes a merged run frees its pages, which for a large one takes tens of milliseconds.
            if Arc::strong_count(&stored) > 1 {
                thread::sleep(LAST_LOOKUP);
            }
            Ok(())
        })?);
        Ok(())
    }

    fn finish_flush(&mut self) -> io::Result<()> {
        self.flush.take().map_or(Ok(()), |flush| flush.join().expect("a flush does not panic"))
    }
}

impl Drop for HistoryIndex {
    fn drop(&mut self) {
        if let Err(error) = self.finish_flush() {
            tracing::warn!(%error, "the history's last flush failed");
        }
    }
}

impl History for HistoryIndex {
    fn indexed(&self) -> u64 {
        self.reader.layers().recent.indexed
    }

    fn add(&mut self, entries: Vec<Entry>, end: u64) -> io::Result<()> {
        let salt = self.reader.salt;
        // A busy node's rows are mostly one account's.
        let mut last: Option<(String, Name, u64)> = None;
        for entry in entries {
            let key = salt.name_key(&entry.key);
            let replaced = if self.absent.remove(&key) { None } else { self.reader.locate(key)? };
            let (owner, previous) = match last {
                Some((ref same, owner, offset)) if *same == entry.owner => (owner, Some(offset)),
                _ => {
                    let owner = salt.name_owner(&entry.owner);
                    (owner, self.reader.locate(owner)?)
                }
            };
            let (row, recent) = (Row { previous, entry }, &mut self.reader.layers().recent);
            let offset = recent.end();
            recent.steps.note_row(offset, row.entry.at);
            recent.names.extend(replaced.map(|replaced| (salt.name_replaced_by(offset), replaced)));
            recent.names.extend([(key, offset), (owner, offset)]);
            row.encode_into(salt, &mut recent.rows);
            last = Some((row.entry.owner, owner, offset));
        }
        let gathered = {
            let recent = &mut self.reader.layers().recent;
            recent.indexed = end;
            recent.rows.len()
        };
        self.reader.grown.notify_waiters();
        if gathered >= MAX_BACKLOG_BYTES || self.flush.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_flush()?;
        }
        if gathered >= FLUSH_BYTES && self.flush.is_none() {
            self.start_flush()?;
        }
        Ok(())
    }

    fn clear(&mut self) -> io::Result<()> {
        self.finish_flush()?;
        let mut layers = self.reader.layers();
        let stored = layers.stored.cleared()?;
        *layers = Layers { recent: stored.empty_successor(), flushing: None, stored: Arc::new(stored) };
        Ok(())
    }

    fn is_backlogged(&self) -> bool {
        self.flush.as_ref().is_some_and(|flush| !flush.is_finished())
            && self.reader.layers().recent.rows.len() >= BACKLOG_BYTES
    }

    /// The rows hold the entries again, and the runs their names.
    fn disk_bytes(&self, archive_bytes: u64) -> u64 {
        archive_bytes + archive_bytes / 2
    }

    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>> {
        let name = self.reader.salt.name_key(key);
        let Some(offset) = self.reader.locate(name)? else {
            if self.absent.len() == MAX_ABSENT {
                self.absent.clear();
            }
            self.absent.insert(name);
            return Ok(None);
        };
        Ok(Some(self.reader.known_row(offset)?.entry.value))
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
        let offset = self.locate(self.salt.name_key(key))?;
        offset.map(|offset| Ok(self.known_row(offset)?.entry)).transpose()
    }

    /// The offset of the newest row with this name.
    fn locate(&self, name: Name) -> io::Result<Option<u64>> {
        match self.in_memory(|recent| recent.names.get(&name).copied()) {
            Ok(offset) => Ok(Some(offset)),
            Err(stored) => stored.locate(name),
        }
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

    /// What `look` finds in memory, or else the files to read. The lock is never held over a read.
    fn in_memory<T>(&self, look: impl Fn(&Recent) -> Option<T>) -> Result<T, Arc<Stored>> {
        let layers = self.layers();
        look(&layers.recent).or_else(|| look(layers.flushing.as_ref()?)).ok_or_else(|| layers.stored.clone())
    }

    fn layers(&self) -> MutexGuard<'_, Layers> {
        self.layers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
