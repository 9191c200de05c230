//! The archive: every entry of history, as one stream of sealed groups that only grows.
//!
//! A group travels in the log first. Only once it is committed does it go to the archive files, so no two copies
//! of the archive ever disagree. Until it is safe there, each checkpoint carries it along.

use std::ops::Range;

use tallow_wire::PublicKey;

use crate::failure::Failure;
use crate::seal::{Place, Sealer};
use crate::store::read_archive;
use crate::{Disk, Entry, History};

pub struct Archive {
    /// All before this is in the own archive file, and is safe.
    pub settled: u64,
    /// All that follows.
    pub tail: Vec<u8>,
    pub committed: u64,
    /// How much the copies are to be given. It moves in large steps, since each costs them a sync.
    pub wanted: u64,
}

impl Archive {
    pub fn new(settled: u64, tail: Vec<u8>) -> Self {
        Self { settled, tail, committed: settled, wanted: settled }
    }

    pub fn end(&self) -> u64 {
        self.settled + self.tail.len() as u64
    }

    /// Adds a group, unless there are no entries, and returns the new end.
    pub fn push(&mut self, sealer: &mut Sealer, entries: &[Entry]) -> u64 {
        if !entries.is_empty() {
            sealer.seal(
                Place::Archive { offset: self.end() },
                &[&tallow_wire::encode(entries)],
                &mut self.tail,
            );
        }
        self.end()
    }

    pub fn is_settled(&self) -> bool {
        self.settled == self.wanted
    }

    /// All that was wanted is safe.
    pub fn settle(&mut self) {
        self.tail = self.tail.split_off((self.wanted - self.settled) as usize);
        self.settled = self.wanted;
    }

    /// Some bytes from the start of `range`.
    pub fn read(&self, disk: &mut dyn Disk, key: PublicKey, range: Range<u64>) -> Result<Vec<u8>, Failure> {
        match range.start.checked_sub(self.settled) {
            Some(start) => Ok(self.tail[start as usize..(range.end - self.settled) as usize].to_vec()),
            None => read_archive(disk, key, range.start..range.end.min(self.settled)),
        }
    }
}

/// Adds the groups in `bytes` to the index, which must reach to their start. Stops at one that does not open.
pub fn index_groups(history: &mut dyn History, sealer: &Sealer, mut bytes: &[u8]) -> Result<(), Failure> {
    let mut offset = history.indexed();
    while let Some((plain, rest)) = sealer.open(Place::Archive { offset }, bytes) {
        offset += (bytes.len() - rest.len()) as u64;
        let entries = tallow_wire::decode(&plain).map_err(Failure::Replay)?;
        history.add(entries, offset).map_err(Failure::History)?;
        bytes = rest;
    }
    Ok(())
}
