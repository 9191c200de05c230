//! Committed entries that are not rows yet.
//!
//! A row points to its owner's previous one, which may take a read of the disk to find. So the logic only queues an
//! entry, and the next reader or flush makes the row.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tallow_journal::Entry;

use super::reach::Reach;
use super::row::{Name, Row};
use super::{HistoryReader, lock};

/// How long a reader waits for the runs to come from the store, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Queue {
    bytes: Vec<u8>,
    /// Where the last entry with each key begins.
    starts: FxHashMap<Name, usize>,
    /// How far into the archive the entries reach.
    pub indexed: u64,
}

impl Queue {
    /// Gives its length in bytes.
    pub fn push(&mut self, key: Name, entry: &Entry) -> usize {
        let start = self.bytes.len();
        self.starts.insert(key, start);
        self.bytes.extend(key.to_le_bytes());
        tallow_wire::encode_into(entry, &mut self.bytes);
        self.bytes.len() - start
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn find(&self, key: Name) -> Option<Entry> {
        Some(take(&mut &self.bytes[*self.starts.get(&key)?..])?.1)
    }

    pub fn entries(&self) -> impl Iterator<Item = (Name, Entry)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || take(&mut rest))
    }
}

fn take(bytes: &mut &[u8]) -> Option<(Name, Entry)> {
    let (key, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some((Name::from_le_bytes(*key), tallow_wire::take(bytes).expect("the queue holds what it was given")))
}

impl HistoryReader {
    /// Makes rows of all that was committed before the call.
    pub(super) fn make_rows(&self) -> io::Result<()> {
        let began = Instant::now();
        while !self.layers().stored.has_its_runs() {
            if began.elapsed() > PATIENCE {
                return Err(io::Error::other("the index is still arriving from the store"));
            }
            thread::sleep(POLL);
        }
        let _turn = lock(&self.shared.making_rows);
        // What an earlier call failed at comes first.
        self.finish_rows()?;
        let mut layers = self.layers();
        if layers.queued.is_empty() {
            return Ok(());
        }
        layers.taken = Some(Arc::new(std::mem::take(&mut layers.queued)));
        drop(layers);
        self.finish_rows()
    }

    /// The logic needs the layers for each lookup, so they are locked only a few times, and never over a read.
    fn finish_rows(&self) -> io::Result<()> {
        let (Some(queue), salt) = (self.layers().taken.clone(), self.salt()) else { return Ok(()) };
        let entries = Vec::from_iter(queue.entries().map(|(key, it)| (key, salt.name_owner(&it.owner), it)));
        let (mut new, known, flushing, stored) = {
            let layers = self.layers();
            let names = entries.iter().flat_map(|(key, owner, _)| [key, owner]);
            let known = names.filter_map(|name| Some((*name, *layers.recent.names.get(name)?)));
            let new = layers.recent.empty_successor();
            (new, FxHashMap::from_iter(known), layers.flushing.clone(), layers.stored.clone())
        };
        new.names.reserve(entries.len());
        new.rows.reserve(queue.bytes.len());
        for (key, owner, entry) in entries {
            let offset = new.end();
            let mut point_here = |name| {
                let in_memory = (new.names.insert(name, offset))
                    .or_else(|| known.get(&name).or_else(|| flushing.as_ref()?.names.get(&name)).copied());
                in_memory.map_or_else(|| stored.locate(name, Reach::ANYWHERE), |before| Ok(Some(before)))
            };
            let (replaced, previous) = (point_here(key)?, point_here(owner)?);
            new.names.extend(replaced.map(|replaced| (salt.name_replaced_by(offset), replaced)));
            new.steps.note_row(offset, entry.at);
            Row { previous, entry }.encode_into(salt, &mut new.rows);
        }
        new.indexed = queue.indexed;
        let mut layers = self.layers();
        layers.recent.append(new);
        layers.taken = None;
        Ok(())
    }
}
