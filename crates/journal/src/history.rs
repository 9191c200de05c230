//! The index of a journal's archive. It holds nothing that cannot be built again from the archive.

use std::io;

use tallow_wire::{SecretKey, WallTime};

use crate::backup::{Draft, Retention, Volume};
use crate::epoch::Epoch;
use crate::process::{index_groups, sound_groups};
use crate::protocol::COPIED_PIECE_BYTES;
use crate::seal::Sealer;
use crate::{DayKeys, Entry, EntryKey, Whereabouts};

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

    /// Whether so much waits for its part in the store that it takes no more. The end of that causes a round.
    fn awaits_store(&self) -> bool {
        false
    }

    /// About how much disk it takes to index this much of an archive.
    fn disk_bytes(&self, _archive_bytes: u64) -> u64 {
        0
    }

    /// The value last added under `key`. An error stops the process.
    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>>;

    /// See [`Journal::fetch`](crate::Journal::fetch).
    fn fetch(&mut self, _key: &EntryKey, _waits_for: Whereabouts) -> Whereabouts {
        Whereabouts::AtHand
    }

    /// Called in each round. Rows that are old enough may leave the disk once an edition has them.
    fn follow(&mut self, _retention: Retention) -> io::Result<()> {
        Ok(())
    }

    /// Whether some of its rows are in the store alone.
    fn needs_store(&self) -> bool {
        false
    }

    /// Becomes the latest edition. False while it waits for the store, whose answer causes a round.
    fn adopt(&mut self, _retention: Retention) -> io::Result<bool> {
        Err(io::Error::other("its older part is in the backup's store, and the config names none"))
    }

    /// The date of its first row.
    fn began_at(&mut self) -> Option<WallTime> {
        None
    }

    /// The edition after `last`, once it follows that, and reaches to byte `least`. New volumes are siblings of `mould`.
    fn draft(&mut self, _last: Option<Volume>, _mould: Volume, _least: u64) -> Option<Draft> {
        None
    }

    /// While that `is_wanted`, no row leaves the disk, and those that have are made again of the archive.
    /// Returns whether the disk has them all.
    fn regain_rows(&mut self, _is_wanted: bool) -> bool {
        true
    }

    /// A draft for a store that has lost something. All that the disk has is new.
    fn redraft(&mut self, _mould: Volume, _least: u64) -> Option<Draft> {
        None
    }

    /// For its other readers.
    fn use_day_keys(&mut self, _keys: &DayKeys) {}

    /// Whether any entry was added with this owner. An error stops the process.
    fn has_owner(&mut self, owner: &str) -> io::Result<bool>;

    /// See [`Journal::values_after`](crate::Journal::values_after). At the end it gives the same place back.
    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)>;

    /// See [`Journal::fetch_values`](crate::Journal::fetch_values).
    fn fetch_values(&mut self, _place: u64) -> bool {
        true
    }
}

/// Adds the next piece of an archive to an index that no process feeds. `read` takes an offset and a length.
pub fn index_more(
    key: &SecretKey,
    read: impl Fn(u64, usize) -> io::Result<Vec<u8>>,
    history: &mut dyn History,
) -> io::Result<()> {
    let (sealer, offset) = (Sealer::new(key, Epoch::default()), history.indexed());
    let groups =
        sound_groups(|length| read(offset, length as usize), &sealer, offset..u64::MAX, COPIED_PIECE_BYTES)?;
    let groups =
        groups.ok_or_else(|| io::Error::other(format!("the archive is damaged at byte {offset}")))?;
    index_groups(history, &sealer, &groups).map_err(io::Error::other)
}
