//! The index of a journal's archive. It holds nothing that cannot be built again from the archive.

use std::io;

use crate::{Entry, EntryKey};

pub trait History {
    /// The `end` of the last [`History::add`] that the index still has. After a restart it may be any earlier one.
    fn indexed(&self) -> u64;

    /// Takes committed entries, oldest first, which reach to byte `end` of the archive. An error stops the process.
    fn add(&mut self, entries: Vec<Entry>, end: u64) -> io::Result<()>;

    /// Forgets all that was added.
    fn clear(&mut self) -> io::Result<()>;

    /// Whether so much waits for its disk that commits must wait too.
    fn is_backlogged(&self) -> bool {
        false
    }

    /// About how much disk it takes to index this much of an archive.
    fn disk_bytes(&self, _archive_bytes: u64) -> u64 {
        0
    }

    /// The value last added under `key`. An error stops the process.
    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>>;

    /// Whether any entry was added with this owner. An error stops the process.
    fn has_owner(&mut self, owner: &str) -> io::Result<bool>;

    /// See [`Journal::values_after`](crate::Journal::values_after). At the end it gives the same place back.
    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)>;
}
