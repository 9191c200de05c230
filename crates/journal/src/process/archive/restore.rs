//! Brings the own archive, and the index of the history, up to the adopted log's checkpoint.

use super::index_groups;
use super::reader::{Next, Reader};
use crate::failure::Failure;
use crate::process::copies::Copies;
use crate::protocol::MAX_WINDOW_BYTES;
use crate::seal::Sealer;
use crate::{Disk, History};

pub struct Restore {
    reader: Reader,
    /// It has more to do at once.
    pub is_busy: bool,
}

impl Restore {
    pub fn new(indexed: u64, archived: u64, settled: u64) -> Self {
        // The index ends between two groups, and a file that was cut short may not.
        let start = if archived >= indexed.min(settled) { indexed } else { 0 };
        Self { reader: Reader::at(start), is_busy: false }
    }

    /// Goes on from the end of the own file even if the index is further. If that end lies inside a group, the
    /// archive will seem lost there.
    pub fn resume(indexed: u64, archived: u64) -> Self {
        Self { reader: Reader::at(indexed.min(archived)), is_busy: false }
    }

    /// Does a round's share, and returns whether both reach to `settled`.
    pub fn step(
        &mut self,
        disk: &mut dyn Disk,
        copies: &mut Copies,
        (history, sealer): (&mut dyn History, &Sealer),
        settled: u64,
    ) -> Result<bool, Failure> {
        self.is_busy = false;
        let retention = copies.mirrors.roster.retention;
        let floor = retention.floor().offset;
        if self.reader.offset < floor {
            // The index causes a round once the store has answered.
            if history.indexed() < floor && !history.adopt(retention).map_err(Failure::History)? {
                return Ok(false);
            }
            self.reader = Reader::at(floor);
        }
        copies.store.drop_archive(disk, copies.key, floor);
        history.follow(retention).map_err(Failure::History)?;
        if history.awaits_store() {
            return Ok(false);
        }
        let offset = self.reader.offset;
        if offset >= settled || copies.store.archive_writes.pending_bytes(copies.key) > MAX_WINDOW_BYTES {
            return Ok(offset >= settled && copies.own().archived >= settled.max(floor));
        }
        match self.reader.next(disk, copies, sealer, settled)? {
            Next::Groups(groups) => {
                let unindexed = groups.get((history.indexed() - offset) as usize..).unwrap_or_default();
                index_groups(history, sealer, unindexed)?;
                if history.indexed() < self.reader.offset {
                    return Err(Failure::HistoryAhead);
                }
                self.is_busy = true;
            }
            Next::Pending => {}
            Next::Lost => return Err(Failure::ArchiveLost(offset)),
        }
        Ok(false)
    }
}
