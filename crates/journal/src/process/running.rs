//! Commits and checkpoints.

use std::time::Duration;

use tallow_wire::{Time, earliest};

use super::archive::Archive;
use super::batch::seal_checkpoint;
use super::copies::Copies;
use super::writer::Writer;
use crate::failure::Failure;
use crate::seal::{Place, Sealer};
use crate::store::Summary;
use crate::{Io, Machine, Sizes};

/// A busy journal takes a checkpoint no more often than this, since each costs every copy two syncs or more...
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
/// ...unless its log has grown to this many times [`Sizes::log_bytes`], which bounds the time to start.
const LONG_LOG: usize = 32;
/// At this many times, commits wait for the checkpoint, so that a stuck disk cannot exhaust memory.
const LONGEST_LOG: usize = 256;

pub struct Running {
    pub sealer: Sealer,
    pub archive: Archive,
    pub commits: u64,
    sizes: Sizes,
    checkpointed_at: Time,
    /// A checkpoint is due, and waits for the archive to settle.
    checkpoint_due: bool,
}

impl Running {
    pub fn new(sealer: Sealer, archive: Archive, sizes: Sizes, now: Time) -> Self {
        Self { sealer, archive, commits: 0, sizes, checkpointed_at: now, checkpoint_due: false }
    }

    /// Whether all of the log is safe, under this run's epoch.
    pub fn is_committed(&self, copies: &Copies) -> bool {
        let safe =
            copies.safe(|copy| copy.log.filter(|log| log.epoch == self.sealer.epoch()).map(|log| log.tip));
        safe.is_some_and(|safe| safe >= tip(copies))
    }

    /// Takes in what the copies have made durable.
    pub fn before_machine(&mut self, copies: &Copies, writer: &mut Writer) -> Result<(), Failure> {
        if writer.is_committing() && self.is_committed(copies) {
            self.archive.committed = self.archive.end();
            self.commits += 1;
            writer.end_commit(self.archive.committed)?;
        }
        let holds_wanted = |copy: Summary| (copy.archived >= self.archive.wanted).then_some(());
        if !self.archive.is_settled()
            && holds_wanted(copies.own().durable).and(copies.safe(holds_wanted)).is_some()
        {
            self.archive.settle();
        }
        Ok(())
    }

    /// Begins the next commit, and takes a checkpoint, if they are due.
    pub fn after_machine(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        writer: &mut Writer,
        machine: &impl Machine,
    ) -> Result<(), Failure> {
        let now = io.now.time;
        if self.commit_at(copies, writer).is_some_and(|due| now >= due) {
            let batch = writer.begin_commit();
            let groups = self.archive.push(&mut self.sealer, &batch.entries);
            let place = Place::Batch { number: tip(copies) + 1 };
            copies.append(now, batch.records.seal(&mut self.sealer, place, groups));
        }
        if !self.checkpoint_due && self.wants_checkpoint(now, copies) {
            (self.checkpoint_due, self.archive.wanted) = (true, self.archive.committed);
        }
        if self.checkpoint_due && self.archive.is_settled() && writer.is_all_sealed() {
            let (base, mirrored) = (tip(copies), copies.mirrors.exist());
            let log = seal_checkpoint(&mut self.sealer, base, mirrored, &self.archive, |out| {
                machine.checkpoint(out)
            });
            copies.store.change(copies.key).install(log);
            (self.checkpoint_due, self.checkpointed_at) = (false, now);
        }
        copies.write_log(io, writer.is_committing());
        copies.write_archive(io, &self.archive)
    }

    fn commit_at(&self, copies: &Copies, writer: &Writer) -> Option<Time> {
        let too_long = copies.own().batch_bytes() >= LONGEST_LOG * self.sizes.log_bytes;
        writer.due_at().filter(|_| !too_long || self.archive.is_settled())
    }

    fn wants_checkpoint(&self, now: Time, copies: &Copies) -> bool {
        let batch_bytes = copies.own().batch_bytes();
        let checkpoint_bytes = copies.own().log_bytes() - batch_bytes;
        let rested = now >= self.checkpointed_at + CHECKPOINT_INTERVAL;
        batch_bytes >= (self.sizes.log_bytes * if rested { 1 } else { LONG_LOG }).max(2 * checkpoint_bytes)
    }

    pub fn deadline(&self, copies: &Copies, writer: &Writer) -> Option<Time> {
        earliest([self.commit_at(copies, writer), copies.deadline(writer.is_committing())])
    }
}

fn tip(copies: &Copies) -> u64 {
    copies.own().summary().log.map_or(0, |log| log.tip)
}
