//! Checks every copy of the archive in the background, so that damage is repaired while a sound copy is left.
//!
//! Only the owner can tell that a group is sound. It reads its own file, and sends the mirrors checksums.

use std::ops::Range;
use std::time::Duration;

use tallow_wire::Time;

use super::reader::{Next, Reader};
use crate::Io;
use crate::failure::Failure;
use crate::process::copies::Copies;
use crate::protocol::{Check, PIECE_BYTES, Request};
use crate::seal::Sealer;

/// A pass begins this long after a start or a mirror's return, since either may follow trouble with a disk.
const DELAY: Duration = Duration::from_secs(5);
/// Between passes.
const REST: Duration = Duration::from_secs(3_600);
/// A pass checks a piece this often, or as much oftener as it takes to end within [`MAX_PASS`].
const INTERVAL: Duration = Duration::from_secs(1);
const MAX_PASS: Duration = Duration::from_secs(24 * 3_600);

pub struct Scrub {
    /// Its place, and where it ends.
    pass: Option<(Reader, u64)>,
    /// A run's first pass begins anywhere, or a process that often restarts would never check the end. It then goes on
    /// from the beginning to there.
    wraps_to: Option<u64>,
    is_first: bool,
    due: Time,
    is_pending: bool,
    /// It is looking for the group after one that is lost.
    is_seeking: bool,
    /// The next pass is not to wait for its turn.
    is_wanted: bool,
}

impl Scrub {
    pub fn new(now: Time) -> Self {
        let (pass, wraps_to, is_pending, is_seeking, is_wanted) = Default::default();
        Self { pass, wraps_to, is_first: true, due: now + DELAY, is_pending, is_seeking, is_wanted }
    }

    pub fn request_pass(&mut self, now: Time) {
        self.is_wanted = true;
        self.due = self.due.min(now + DELAY);
    }

    /// Damage is seldom alone.
    pub fn hurry(&mut self, now: Time) {
        if self.pass.is_some() {
            self.due = now;
        }
    }

    /// Goes on from a group that is known to be damaged.
    pub fn jump_to(&mut self, now: Time, offset: u64, settled: u64) {
        if !self.is_pending {
            (self.pass, self.wraps_to, self.due) = (Some((Reader::at(offset), settled)), Some(offset), now);
            (self.is_first, self.is_seeking) = (false, false);
        }
    }

    pub fn step(&mut self, io: &mut Io<'_>, copies: &mut Copies, sealer: &Sealer, kept: Range<u64>) {
        let (now, floor, settled) = (io.now.time, kept.start, kept.end.max(kept.start));
        if now < self.due {
            return;
        }
        self.is_wanted &= self.pass.is_some();
        if std::mem::take(&mut self.is_first) {
            let start = floor + sealer.epoch().random() % ((settled - floor) / PIECE_BYTES + 1) * PIECE_BYTES;
            (self.pass, self.is_seeking) = (Some((Reader::at(start), settled)), start > floor);
            self.wraps_to = (start > floor).then_some(settled);
        }
        let (reader, end) = self.pass.get_or_insert((Reader::at(0), settled));
        if reader.offset < floor {
            (*reader, self.is_seeking) = (Reader::at(floor), false);
        }
        if self.is_seeking && reader.offset < *end {
            let found = reader.seek(io.disk, copies.key, sealer, *end);
            self.is_seeking = matches!(found, Ok(false)) && reader.offset < *end;
            if matches!(found, Ok(true)) {
                self.wraps_to.iter_mut().for_each(|first| *first = reader.offset.min(*first));
            }
            return;
        }
        let offset = reader.offset;
        let next = (offset < *end).then(|| reader.next(io.disk, copies, sealer, *end));
        let was_damaged = std::mem::replace(&mut self.is_pending, matches!(next, Some(Ok(Next::Pending))));
        match next {
            Some(Ok(Next::Pending)) => return,
            Some(Ok(Next::Groups(groups))) => {
                check_mirrors(copies, offset, &groups);
                let share = groups.len() as f64 / (settled - floor) as f64;
                self.due = if was_damaged { now } else { now + INTERVAL.min(MAX_PASS.mul_f64(share)) };
                return;
            }
            Some(Ok(Next::Lost)) => {
                self.is_seeking = true;
                return tracing::error!(cause = %Failure::ArchiveLost(offset), "the scrub goes on past lost history");
            }
            Some(Err(cause)) => tracing::error!(%cause, "the scrub stopped"),
            None => {}
        }
        (self.pass, self.is_seeking) = (self.wraps_to.take().map(|first| (Reader::at(0), first)), false);
        if self.pass.is_none() {
            self.due = now + if self.is_wanted { DELAY } else { REST };
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.is_pending).then_some(self.due)
    }
}

fn check_mirrors(copies: &mut Copies, group: u64, groups: &[u8]) {
    for connection in copies.mirrors.connections().filter(|to| to.takes_writes()) {
        let held = connection.granted().map_or(0, |copy| copy.archived.saturating_sub(group));
        let pieces = groups[..groups.len().min(held as usize)].chunks(PIECE_BYTES as usize);
        for (offset, piece) in (group..).step_by(PIECE_BYTES as usize).zip(pieces) {
            let check = Check { offset, length: piece.len() as u64, checksum: crc32fast::hash(piece), group };
            connection.channel.queue(&Request::CheckArchive(check));
        }
    }
}
