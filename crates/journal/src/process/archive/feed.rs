//! Sends one mirror what its archive lacks, and what is damaged there.

use std::ops::Range;
use std::time::Duration;

use tallow_wire::{Conn, Time, earliest};

use super::reader::{Next, Reader, read_sound};
use super::window::Window;
use super::{Archive, piece_length};
use crate::Io;
use crate::failure::Failure;
use crate::process::connection::Connection;
use crate::process::copies::Copies;
use crate::protocol::{COPIED_PIECE_BYTES, PIECE_BYTES, Request, Source};
use crate::seal::Sealer;
use crate::store::Replica;

/// Verifying this many pieces takes a round a few milliseconds.
const MAX_PIECES_PER_ROUND: usize = 4;
/// How soon a part that is sound in no copy is looked for again.
const RETRY: Duration = Duration::from_secs(30);

pub struct Feed {
    conn: Conn,
    window: Window,
    /// The last that the mirror was told of.
    floor: u64,
    refill: Task,
    repair: Task,
    /// What the mirror had when this began, and has not been sent again. It may have dropped some of that.
    inherited: Range<u64>,
    backfill: Task,
}

/// Something that is read from the archive's files.
#[derive(Default)]
struct Task {
    reader: Option<Reader>,
    is_pending: bool,
    retry_at: Time,
}

impl Task {
    /// The next groups, and their offset.
    fn read(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        sealer: &Sealer,
        end: u64,
    ) -> Result<Option<(u64, Vec<u8>)>, Failure> {
        let Some(reader) = self.reader.as_mut().filter(|_| io.now.time >= self.retry_at) else {
            return Ok(None);
        };
        let (offset, next) = (reader.offset, reader.next(io.disk, copies, sealer, end)?);
        self.is_pending = matches!(next, Next::Pending);
        match next {
            Next::Groups(groups) => return Ok(Some((offset, groups))),
            Next::Pending => {}
            Next::Lost => {
                tracing::error!(cause = %Failure::ArchiveLost(offset), "a mirror cannot catch up");
                self.retry_at = io.now.time + RETRY;
            }
        }
        Ok(None)
    }

    fn deadline(&self) -> Option<Time> {
        (!self.is_pending).then_some(self.retry_at)
    }
}

impl Feed {
    pub fn new(conn: Conn, archived: u64) -> Self {
        Self {
            conn,
            window: Window::new(archived),
            floor: 0,
            refill: Task::default(),
            repair: Task::default(),
            inherited: 0..archived,
            backfill: Task::default(),
        }
    }

    pub fn conn(&self) -> Conn {
        self.conn
    }

    /// Does a round's share, and returns whether it repaired something.
    pub fn step(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        archive: &Archive,
        sealer: &Sealer,
    ) -> Result<bool, Failure> {
        let Some(connection) = copies.mirrors.connection(self.conn) else { return Ok(false) };
        let archived = connection.granted().map_or(0, |copy| copy.archived);
        self.window.acknowledge(io.now.time, archived, connection.pace.distance());
        if !connection.is_writable() {
            return Ok(false);
        }
        let is_sent = |group: &u64| (archive.floor()..archive.settled.min(self.window.sent)).contains(group);
        connection.damaged.retain(is_sent);
        let damaged = connection.damaged.first().copied();
        let awaits_sync = connection.awaits_sync;
        if self.floor < archive.floor() {
            self.raise_floor(io.now.time, copies, archive.floor());
        }
        let repaired = match damaged {
            Some(group) => self.repair(io, copies, sealer, group..archive.settled)?,
            None => false,
        };
        for _ in 0..MAX_PIECES_PER_ROUND {
            if !self.wants_more(archive) || !self.extend(io, copies, archive, sealer)? {
                break;
            }
        }
        if !awaits_sync && !self.hole(archive).is_empty() {
            self.backfill(io, copies, archive, sealer)?;
        }
        Ok(repaired)
    }

    /// What is still to be sent of the history that a restore has fetched back.
    fn hole(&self, archive: &Archive) -> Range<u64> {
        self.inherited.start.max(archive.floor())..self.inherited.end.min(archive.retention.hollow)
    }

    /// Whether all of that is durable at this mirror.
    pub fn has_filled(&self, to: &Connection, archive: &Archive) -> bool {
        let is_long = to.granted().is_some_and(|copy| copy.archived >= archive.retention.hollow);
        to.conn() == self.conn && is_long && self.hole(archive).is_empty() && !to.awaits_sync
    }

    fn backfill(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        archive: &Archive,
        sealer: &Sealer,
    ) -> Result<(), Failure> {
        let (hole, mut bytes) = (self.hole(archive), Vec::new());
        self.backfill.reader.take_if(|reader| reader.offset != hole.start);
        self.backfill.reader.get_or_insert(Reader::at(hole.start));
        let length = (hole.end - hole.start) as usize;
        while bytes.len() < length.min(MAX_PIECES_PER_ROUND * PIECE_BYTES as usize)
            && let Some((_, groups)) = self.backfill.read(io, copies, sealer, archive.retention.hollow)?
        {
            bytes.extend(groups);
        }
        bytes.truncate(length);
        if let Some(connection) = copies.mirrors.connection(self.conn).filter(|_| !bytes.is_empty()) {
            (self.inherited.start, connection.awaits_sync) = (hole.start + bytes.len() as u64, true);
            let source = Source::Bytes(bytes.into());
            connection.channel.queue(&Request::WriteArchive { offset: hole.start, source });
            connection.channel.queue(&Request::SyncArchive);
        }
        Ok(())
    }

    fn raise_floor(&mut self, now: Time, copies: &mut Copies, floor: u64) {
        let log = copies.store.replica(copies.key).and_then(Replica::log);
        let Some((connection, log)) = copies.mirrors.connection(self.conn).zip(log) else { return };
        let lacking = floor.saturating_sub(self.window.sent);
        (self.floor, self.refill) = (floor, Task::default());
        connection.send_log(now, log);
        connection.channel.queue(&Request::DropArchive { floor });
        (lacking > 0).then(|| self.window.send(now, lacking));
    }

    fn wants_more(&self, archive: &Archive) -> bool {
        (self.floor..archive.wanted).contains(&self.window.sent) && self.window.has_room()
    }

    fn repair(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        sealer: &Sealer,
        range: Range<u64>,
    ) -> Result<bool, Failure> {
        self.repair.reader.take_if(|reader| reader.offset != range.start);
        self.repair.reader.get_or_insert(Reader::at(range.start));
        let Some((offset, mut groups)) = self.repair.read(io, copies, sealer, range.end)? else {
            // A group that no copy has must not hold up the repair of later ones. The next scrub finds it again.
            if std::mem::take(&mut self.repair.retry_at) > io.now.time
                && let Some(connection) = copies.mirrors.connection(self.conn)
            {
                connection.damaged.remove(&range.start);
            }
            return Ok(false);
        };
        groups.truncate((self.window.sent - offset) as usize);
        if let Some(connection) = copies.mirrors.connection(self.conn) {
            connection.damaged.remove(&offset);
            connection.channel.queue(&Request::WriteArchive { offset, source: Source::Bytes(groups.into()) });
        }
        Ok(true)
    }

    /// Sends the next piece from the cheapest place that has it. Returns false if there is none yet.
    fn extend(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        archive: &Archive,
        sealer: &Sealer,
    ) -> Result<bool, Failure> {
        let held = copies.mirrors.connection(self.conn).and_then(|to| to.granted()?.log);
        let Some((base, own)) = copies.own().log().map(|log| (log.base, &log.batches)) else {
            return Ok(false);
        };
        let (offset, in_log_from) = (self.window.sent, archive.end() - own.group_bytes() as u64);
        let (length, source) = if offset >= in_log_from {
            let skip = (offset - in_log_from) as usize;
            let (start, groups) = own.groups_from(skip);
            let (first, lengths) = (in_log_from + start as u64, groups.map(|group| group.len() as u64));
            // A mirror counts from its own base, which may be that of a checkpoint that this run did not adopt.
            let is_ahead = held.is_some_and(|held| held.base > base);
            let max_bytes = if is_ahead { PIECE_BYTES } else { COPIED_PIECE_BYTES };
            match piece_length(first, lengths, offset..archive.wanted, max_bytes) {
                length if is_ahead => (length, Source::Bytes(own.read_groups(skip, length).into())),
                length => (length, Source::Groups { skip, length }),
            }
        } else if offset >= archive.settled {
            let bytes = archive.tail_piece(offset..archive.wanted.min(in_log_from), PIECE_BYTES);
            (bytes.len(), Source::Bytes(bytes.into()))
        } else {
            match self.read_files(io, copies, sealer, archive.settled)? {
                Some(bytes) if bytes.is_empty() => return Ok(true),
                Some(bytes) => (bytes.len(), Source::Bytes(bytes.into())),
                None => return Ok(false),
            }
        };
        self.window.send(io.now.time, length as u64);
        self.refill.reader.take_if(|reader| reader.offset != self.window.sent);
        (self.refill.is_pending, self.refill.retry_at) = Default::default();
        let log = copies.store.replica(copies.key).and_then(Replica::log);
        if let Some((connection, log)) = copies.mirrors.connection(self.conn).zip(log) {
            // The groups may come from the log. Nor may an archive run ahead of its log, which may be the last.
            connection.send_log(io.now.time, log);
            connection.channel.queue(&Request::WriteArchive { offset, source });
        }
        Ok(true)
    }

    /// Verified bytes from where the mirror's archive ends. They are empty while that place is being looked for.
    fn read_files(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        sealer: &Sealer,
        settled: u64,
    ) -> Result<Option<Vec<u8>>, Failure> {
        let sent = self.window.sent;
        if self.refill.reader.is_none() {
            // A file that was cut short may end inside a group, and only those before it say where that begins.
            let opens = read_sound(io.disk, copies.key, sealer, sent..settled)?.is_some();
            self.refill.reader = Some(Reader::at(if opens { sent } else { self.floor }));
        }
        let read = self.refill.read(io, copies, sealer, settled)?;
        Ok(read.map(|(offset, groups)| groups.get((sent - offset) as usize..).unwrap_or_default().to_vec()))
    }

    pub fn deadline(&self, copies: &Copies, archive: &Archive) -> Option<Time> {
        let connection = copies.mirrors.writable().find(|to| to.conn() == self.conn)?;
        earliest([
            self.refill.deadline().filter(|_| self.wants_more(archive)),
            self.backfill.deadline().filter(|_| !connection.awaits_sync && !self.hole(archive).is_empty()),
            self.repair.deadline().filter(|_| !connection.damaged.is_empty()),
        ])
    }
}
