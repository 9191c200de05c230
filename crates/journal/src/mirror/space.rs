//! Shares a mirror's disk and memory, so that the journal which fills one is refused and the others are not.
//!
//! The rule is a switch's dynamic threshold (Choudhury and Hahne): a journal may grow only while it holds less than
//! a multiple of what is free. So the largest stops first, and leaves room for all that are smaller.

use std::time::Duration;

use tallow_wire::{PublicKey, Time};

use crate::Io;
use crate::store::{DISK_BYTES_PER_LOG_BYTE, Replica, Store};

/// One journal can take four fifths of a shared mirror, and ten equal ones 97%.
const MAX_HELD_OVER_FREE: u64 = 4;
/// A log that is being replaced is held three times: the old one, the message, and the new one.
const MEMORY_BYTES_PER_LOG_BYTE: u64 = 3;
/// The disk is asked for its free space this often, and whenever this share of it has been granted.
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);
const MEASURES_PER_FREE: u64 = 16;

/// What a write would add to a journal.
#[derive(Clone, Copy, Default)]
pub struct Growth {
    pub log_bytes: u64,
    pub archive_bytes: u64,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Shortage {
    #[error("the journal has used up its share of the mirror's disk; free some space there")]
    Disk,
    #[error("the journal's log has used up its share of the mirror's memory; give the mirror more")]
    Memory,
}

pub struct Space {
    pub journals: usize,
    pub memory_bytes: u64,
    free_disk: u64,
    free_memory: u64,
    /// Until when the two above are trusted, and for how many more bytes of disk.
    trusted: (Time, u64),
}

impl Growth {
    /// For a log of this length in the place of the journal's present one.
    pub fn to_log(store: &Store, key: PublicKey, log_bytes: u64) -> Self {
        let held = store.replica(key).map_or(0, Replica::log_bytes) as u64;
        Self { log_bytes: log_bytes.saturating_sub(held), archive_bytes: 0 }
    }

    fn disk_bytes(self) -> u64 {
        self.log_bytes.saturating_mul(DISK_BYTES_PER_LOG_BYTE).saturating_add(self.archive_bytes)
    }

    fn memory_bytes(self) -> u64 {
        self.log_bytes.saturating_mul(MEMORY_BYTES_PER_LOG_BYTE)
    }
}

impl Space {
    pub fn new(journals: usize) -> Self {
        Self { journals, memory_bytes: u64::MAX, free_disk: 0, free_memory: 0, trusted: (Time(0), 0) }
    }

    /// Takes room for `growth`. What is not used comes back at the next measurement.
    pub fn reserve(
        &mut self,
        io: &mut Io<'_>,
        store: &Store,
        key: PublicKey,
        growth: Growth,
    ) -> Result<(), Shortage> {
        self.check(io, store, key, growth)?;
        self.free_disk -= growth.disk_bytes();
        self.free_memory -= growth.memory_bytes();
        self.trusted.1 = self.trusted.1.saturating_sub(growth.disk_bytes());
        Ok(())
    }

    pub fn check(
        &mut self,
        io: &mut Io<'_>,
        store: &Store,
        key: PublicKey,
        growth: Growth,
    ) -> Result<(), Shortage> {
        let (disk, memory) = (growth.disk_bytes(), growth.memory_bytes());
        let log_bytes = store.replica(key).map_or(0, Replica::log_bytes) as u64;
        let dropped = store.replica(key).map_or(0, |replica| replica.dropped);
        let held = Growth { log_bytes, archive_bytes: store.archive_end(key).saturating_sub(dropped) };
        let shortage = |space: &Self| {
            let disk = (!space.fits(held.disk_bytes(), disk, space.free_disk)).then_some(Shortage::Disk);
            disk.or((!space.fits(held.memory_bytes(), memory, space.free_memory)).then_some(Shortage::Memory))
        };
        if io.now.time >= self.trusted.0 || disk > self.trusted.1 || shortage(self).is_some() {
            self.measure(io, store);
        }
        shortage(self).map_or(Ok(()), Err)
    }

    fn fits(&self, held: u64, more: u64, free: u64) -> bool {
        let is_fair =
            |left: u64| self.journals <= 1 || held.saturating_add(more) / MAX_HELD_OVER_FREE <= left;
        more == 0 || free.checked_sub(more).is_some_and(is_fair)
    }

    fn measure(&mut self, io: &mut Io<'_>, store: &Store) {
        self.free_disk = io.disk.free_bytes().saturating_sub(store.owed_bytes());
        self.free_memory =
            self.memory_bytes.saturating_sub(MEMORY_BYTES_PER_LOG_BYTE * store.log_bytes() as u64);
        self.trusted = (io.now.time + MEASURE_INTERVAL, self.free_disk / MEASURES_PER_FREE);
    }
}
