//! The history as a process has it before its start: its index, and the newest entries, which only the log has yet.

use std::io;

use super::archive::{Archive, index_groups};
use crate::failure::{Failure, is_damage};
use crate::memory::MemoryHistory;
use crate::seal::Sealer;
use crate::{History, Lookup};

#[derive(Default)]
pub struct Preview {
    recent: MemoryHistory,
    /// The groups that follow those. They are opened only if a machine looks.
    unindexed: Vec<u8>,
    end: u64,
}

impl Preview {
    /// `goes_on` says that this archive begins with the last one.
    pub fn take_tail(&mut self, archive: &Archive, goes_on: bool) {
        if !goes_on {
            *self = Self { end: archive.settled, ..Self::default() };
            self.recent.add(Vec::new(), archive.settled).ok();
        }
        self.unindexed.extend(&archive.tail[(self.end - archive.settled) as usize..]);
        self.end = archive.end();
    }

    /// Fails at damage to the index, which is best built again before a takeover needs it. Whatever else cannot be read
    /// is left for the start to report.
    pub fn look<T>(
        &mut self,
        sealer: &Sealer,
        history: &mut dyn History,
        look: impl FnOnce(&mut Lookup<'_>) -> T,
    ) -> Result<T, Failure> {
        let mut damage = None;
        let seen = look(&mut |key| {
            index_groups(&mut self.recent, sealer, &std::mem::take(&mut self.unindexed)).ok();
            let note = |error: io::Error| {
                damage = damage.take().or(Some(error).filter(is_damage));
                None
            };
            self.recent.find(key).ok().flatten().or_else(|| history.find(key).unwrap_or_else(note))
        });
        damage.map_or(Ok(seen), |error| Err(Failure::History(error)))
    }
}
