//! Commits and checkpoints.

use std::time::Duration;

use tallow_wire::{Time, earliest};

use super::archive::{Archive, Upkeep};
use super::batch::{Draft, Replayed, Trailer};
use super::copies::Copies;
use super::growth::Growth;
use super::members::{Progress, Swaps};
use super::pace::Backlog;
use super::writer::Writer;
use crate::failure::Failure;
use crate::protocol::HEARTBEAT;
use crate::seal::Sealer;
use crate::store::Summary;
use crate::{Io, Machine, Sizes};

/// A busy journal takes a checkpoint no more often than this, since each costs every copy two syncs or more...
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
/// ...unless its log has grown to this many times [`Sizes::log_bytes`], which bounds the time to start.
const LONG_LOG: usize = 32;
/// Nor is one taken before this many times the last one's size follows it, which bounds their cost.
const LOG_OVER_CHECKPOINT: usize = 2;
/// At this many times [`Sizes::log_bytes`] beyond that, commits wait for the checkpoint, so that a stuck disk cannot exhaust memory.
const MAX_LOG: usize = 256;
/// A batch takes this share of [`Sizes::log_bytes`] from a checkpoint, or its own size if that is more.
const PIECES_PER_LOG: usize = 16;
/// A primary that has a commit waiting for this long leaves the journal to a standby that could commit.
const STUCK: Duration = Duration::from_secs(10);
/// A copy that hangs keeps a process with old books from halting for no longer than this.
const MARKING: Duration = Duration::from_secs(2);
/// After this long with nothing to write, an empty batch says that the last one committed. No mirror could otherwise
/// tell that from a crash's tail.
const QUIET: Duration = Duration::from_millis(500);
/// The index does not say when it has room again.
const INDEX_POLL: Duration = Duration::from_millis(100);

pub struct Running {
    pub sealer: Sealer,
    pub archive: Archive,
    upkeep: Upkeep,
    pub swaps: Swaps,
    sizes: Sizes,
    checkpointing: Checkpointing,
    /// The log has a record that is to be destroyed.
    pub must_checkpoint: bool,
    checkpointed_at: Time,
    checkpoint_bytes: usize,
    everywhere: u64,
    /// The batch that says that the books are old, or may be, and until when its commit waits for every copy within
    /// reach. The process may halt on that commit, and any one copy may be all that the operator leaves of this run.
    marking: Option<(u64, Time)>,
    pub own_backlog: Backlog,
    pub growth: Growth,
}

enum Checkpointing {
    Idle,
    /// One is due. First the archive settles, so that the checkpoint need not carry it.
    Settling,
    Writing(Draft),
}

impl Running {
    pub fn new(sealer: Sealer, replayed: Replayed, sizes: Sizes, now: Time) -> Self {
        let Replayed { archive, checkpoint_bytes, everywhere, .. } = replayed;
        let (upkeep, checkpointing) = (Upkeep::new(now), Checkpointing::Idle);
        Self {
            sealer,
            archive,
            upkeep,
            swaps: Swaps::default(),
            sizes,
            checkpointing,
            must_checkpoint: false,
            checkpointed_at: now,
            checkpoint_bytes,
            everywhere,
            marking: None,
            own_backlog: Backlog::caught_up(),
            growth: Growth::default(),
        }
    }

    /// The last batch that is safe under this run's epoch.
    pub fn safe_tip(&self, copies: &Copies) -> Option<u64> {
        copies.safe(|copy| self.tip_of(copy))
    }

    fn tip_of(&self, copy: Summary) -> Option<u64> {
        copy.log.filter(|log| log.epoch == self.sealer.epoch()).map(|log| log.tip)
    }

    /// Takes in what the copies have made durable.
    pub fn before_machine(
        &mut self,
        now: Time,
        copies: &mut Copies,
        writer: &mut Writer,
    ) -> Result<(), Failure> {
        (writer.lacks_copies, writer.distance) = (copies.are_too_few(), copies.distance(now));
        self.marking = self.marking.filter(|(number, until)| {
            now < *until && copies.within_reach(|copy| self.tip_of(copy)) < Some(*number)
        });
        if writer.is_committing()
            && let Some(safe) = self.safe_tip(copies)
        {
            let safe = self.marking.map_or(safe, |(number, _)| safe.min(number - 1));
            copies.note_committed(safe);
            while let Some(archive_end) = writer.end_commit(safe)? {
                self.archive.committed = archive_end;
            }
        }
        writer.end_reads(|| copies.mirrors.answered());
        if self.archive.retention != copies.mirrors.roster.retention
            && !self.swaps.is_unrecorded
            && self.safe_tip(copies) >= self.swaps.recorded_in
        {
            self.archive.retention = copies.mirrors.roster.retention;
        }
        writer.history.follow(self.archive.retention).map_err(Failure::History)?;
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
        writer.awaits_round_end = false;
        copies.writes_to_all = self.marking.is_some();
        self.observe(now, copies);
        let archived = self.archive.committed;
        self.growth
            .observe(now, io.disk, || archived - self.archive.floor() + writer.history.disk_bytes(archived));
        if copies.mirrors.roster.retention.hollow > 0 && self.upkeep.has_filled(copies, &self.archive) {
            (copies.mirrors.roster.retention.hollow, self.swaps.is_unrecorded) = (0, true);
        }
        self.swap_mirrors(io, copies, writer);
        self.commit_if_due(now, copies, writer);
        self.plan_checkpoint(now, copies, writer, machine);
        copies.mirrors.gives_way = writer.waited(now) >= STUCK && copies.mirrors.hear_warm_standby();
        if !copies.mirrors.gives_way {
            if writer.wants_question() {
                writer.reads.note_question(copies.mirrors.ask_again());
            }
            self.upkeep.step(io, copies, &self.archive, &self.sealer)?;
        }
        copies.write_log(io, writer.is_committing());
        Ok(())
    }

    pub fn repair_archive(&mut self, now: Time, offset: u64) {
        self.upkeep.scrub.jump_to(now, offset, self.archive.settled);
    }

    fn observe(&mut self, now: Time, copies: &mut Copies) {
        let wanted = [tip(copies), self.archive.wanted];
        let held = |copy: Summary| Some([self.tip_of(copy)?, copy.archived]);
        for connection in copies.mirrors.connections() {
            if let Some(copy) = connection.granted() {
                connection.backlog.observe(now, held(copy), wanted);
            }
        }
        self.own_backlog.observe(now, held(copies.own().durable), wanted);
    }

    fn swap_mirrors(&mut self, io: &mut Io<'_>, copies: &mut Copies, writer: &mut Writer) {
        let (epoch, everywhere, settled) = (self.sealer.epoch(), self.everywhere, self.archive.settled);
        let is_filled = |copy: Summary| {
            copy.log.is_some_and(|log| log.epoch == epoch && log.tip >= everywhere)
                && copy.archived >= settled
        };
        let progress = Progress { safe_tip: self.safe_tip(copies), is_filled };
        self.swaps.step(io.now.time, io.net, &mut copies.mirrors, progress);
        if self.swaps.is_unrecorded {
            // At once, whatever is in flight: no commit may count on a list that its log does not name.
            writer.now = io.now.time;
            writer.demand_commit();
            self.begin_commit(io.now.time, copies, writer);
        }
    }

    pub fn commit_early(&mut self, io: &mut Io<'_>, copies: &mut Copies, writer: &mut Writer) {
        if !writer.awaits_round_end && self.commit_if_due(io.now.time, copies, writer) {
            copies.write_log(io, true);
            copies.mirrors.send(io.now.time, io.net);
        }
    }

    fn commit_if_due(&mut self, now: Time, copies: &mut Copies, writer: &mut Writer) -> bool {
        let is_due = self.commit_at(copies, writer).is_some_and(|due| now >= due);
        if is_due {
            self.begin_commit(now, copies, writer);
        }
        is_due
    }

    /// The archive moves on between checkpoints and during them, so that no large write to it holds commits up.
    fn plan_checkpoint(&mut self, now: Time, copies: &Copies, writer: &Writer, machine: &impl Machine) {
        let gathered = (self.archive.committed - self.archive.wanted) as usize;
        if matches!(self.checkpointing, Checkpointing::Idle)
            && (std::mem::take(&mut self.must_checkpoint) || self.wants_checkpoint(now, copies))
        {
            (self.checkpointing, self.archive.wanted) = (Checkpointing::Settling, self.archive.committed);
        }
        // A standby follows an edition only once it has read that far.
        let lacks_edition = self.archive.retention.shelved.is_some_and(|it| it.indexed > self.archive.wanted);
        match self.checkpointing {
            _ if !self.archive.is_settled() => {}
            Checkpointing::Settling if writer.is_all_sealed() => {
                self.checkpointing = Checkpointing::Writing(Draft::new(tip(copies), &self.archive, machine));
            }
            Checkpointing::Idle | Checkpointing::Writing(_)
                if gathered >= self.sizes.log_bytes || lacks_edition =>
            {
                self.archive.wanted = self.archive.committed
            }
            _ => {}
        }
    }

    fn begin_commit(&mut self, now: Time, copies: &mut Copies, writer: &mut Writer) {
        let (number, group_start) = (tip(copies) + 1, self.archive.tail.len());
        let records = writer.begin_commit(number, |entries| self.archive.push(&mut self.sealer, entries));
        self.everywhere = self.everywhere.max(copies.everywhere(|copy| self.tip_of(copy)).unwrap_or(0));
        let committed = self.safe_tip(copies).unwrap_or(0);
        let piece = match &mut self.checkpointing {
            Checkpointing::Writing(draft) => {
                let mut roster = Vec::new();
                copies.mirrors.record().write(&mut roster);
                let own_bytes = records.bytes().max(roster.len());
                Some(draft.take_piece(own_bytes.max(self.sizes.log_bytes / PIECES_PER_LOG)))
            }
            _ => None,
        };
        let is_in_doubt =
            copies.mirrors.roster.doubts().last().is_some_and(|it| it.epoch == self.sealer.epoch());
        let records_doubt = is_in_doubt && self.swaps.recorded_in.is_none();
        if self.swaps.is_unrecorded {
            self.swaps.recorded_in = Some(number);
        }
        let marks_as_old = std::mem::take(&mut writer.marks_as_old);
        if marks_as_old {
            copies.mirrors.roster.found_old = Some(self.sealer.epoch());
        }
        if marks_as_old || records_doubt {
            (self.marking, copies.writes_to_all) = (self.marking.or(Some((number, now + MARKING))), true);
        }
        // A checkpoint carries them too, since the batches before it are dropped.
        let names_members = std::mem::take(&mut self.swaps.is_unrecorded) || marks_as_old || piece.is_some();
        let roster = names_members.then(|| copies.mirrors.record());
        let trailer = Trailer::new(self.everywhere, committed, piece);
        let batch =
            records.seal(&mut self.sealer, number, (&trailer, roster), &self.archive.tail[group_start..]);
        copies.append(now, batch);
        if let Checkpointing::Writing(draft) = &mut self.checkpointing
            && draft.is_all_taken()
        {
            copies.store.change(copies.key).trim(draft.base);
            (self.checkpoint_bytes, self.checkpointed_at) = (draft.bytes(), now);
            self.checkpointing = Checkpointing::Idle;
        }
    }

    fn commit_at(&self, copies: &Copies, writer: &Writer) -> Option<Time> {
        let max_bytes = (1 + LOG_OVER_CHECKPOINT) * self.checkpoint_bytes + MAX_LOG * self.sizes.log_bytes;
        let too_long = copies.own().log_bytes() >= max_bytes;
        let for_piece = matches!(self.checkpointing, Checkpointing::Writing(_)) && !writer.is_committing();
        let closing = writer.confirmed_at.filter(|_| copies.mirrors.exist() && !writer.is_committing());
        let closing = closing.map(|at| at + QUIET);
        let due = earliest([for_piece.then_some(Time(0)), closing, writer.due_at()]);
        let due = due.filter(|_| !too_long || self.archive.is_settled())?;
        Some(if writer.history.is_backlogged() { writer.now + INDEX_POLL } else { due })
    }

    fn wants_checkpoint(&self, now: Time, copies: &Copies) -> bool {
        let rested = now >= self.checkpointed_at + CHECKPOINT_INTERVAL;
        let least = (self.sizes.log_bytes * if rested { 1 } else { LONG_LOG })
            .max(LOG_OVER_CHECKPOINT * self.checkpoint_bytes);
        copies.own().log_bytes() >= self.checkpoint_bytes + least
    }

    pub fn deadline(&self, copies: &Copies, writer: &Writer) -> Option<Time> {
        let swap = copies.mirrors.swap_deadline().filter(|_| self.safe_tip(copies) >= self.swaps.recorded_in);
        let upkeep = match copies.mirrors.gives_way {
            // The driver speaks for a primary whose rounds are further apart, since it takes that one for busy.
            true => Some(writer.now + HEARTBEAT),
            false if writer.wants_question() => Some(Time(0)),
            false => self.upkeep.deadline(copies, &self.archive),
        };
        let (commit, marking) = (self.commit_at(copies, writer), self.marking.map(|(_, until)| until));
        earliest([commit, copies.deadline(writer.is_committing()), upkeep, swap, marking])
    }
}

fn tip(copies: &Copies) -> u64 {
    copies.own().summary().log.map_or(0, |log| log.tip)
}
