//! One process's connection, as its mirror serves it.

use std::collections::VecDeque;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use tallow_wire::{Conn, Malformed, PublicKey, Time, earliest};

use super::liveness::{LONG_SILENCE, Liveness, SILENCE};
use super::space::{Growth, Space};
use crate::Io;
use crate::batches::total_bytes;
use crate::channel::Channel;
use crate::clock::Clock;
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::{Mark, Tail};
use crate::parcel::{Head, Parcel, Secret};
use crate::protocol::{
    Check, Condition, Features, MAX_WINDOW_BYTES, MachineId, PIECE_BYTES, Presence, Reply, Report, Request,
    Run, STANDBY_SILENCE, Source, Word,
};
use crate::store::{Replica, Store, Summary, read_archive};

const MAX_WAITING_READS: usize = 8192;
/// A client keeps within its window, but may dial again while a stuck disk still has its last one.
const MAX_PENDING_ARCHIVE_BYTES: u64 = 4 * MAX_WINDOW_BYTES;
/// Far from where a sum of offsets could overflow.
const MAX_FLOOR: u64 = 1 << 60;
/// How often a refused journal is considered again.
const RETRY: Duration = Duration::from_secs(2);
const TOO_FAR_BEHIND: &str = "the mirror's disk is too far behind";

pub struct Client {
    /// The journal's.
    pub key: PublicKey,
    pub report_due: bool,
    /// A standby's report waits for its test write, or else for the next tick, so that one answers its whole poll.
    pub report_waits: bool,
    /// More is durable than it has been told.
    pub has_advanced: bool,
    /// It is owed a [`Reply::ArchiveSynced`].
    pub awaits_sync: bool,
    reported: Summary,
    pub sync_time: Duration,
    told_sync_time: Duration,
    /// For the journal's other instances.
    pub said: Option<Word>,
    pub introduced: Option<Run>,
    secret: Option<Secret>,
    /// The gateway that brought the latest batches, and its name for this client.
    via: Option<(Conn, PublicKey)>,
    /// As of the last look.
    pub presence: Presence,
    pub condition: Condition,
    /// The token of a test write, and its block.
    trial: Option<(u64, u64)>,
    /// Of the log that it would bring if it started.
    start_bytes: Option<u64>,
    role: Role,
    /// It has been sent [`Reply::Unheard`], and has not been heard since.
    pub is_warned: bool,
    channel: Channel,
    epoch: Option<Epoch>,
    token: u64,
    ping: Option<Time>,
    /// One is served in each round, so that a restore holds up no other journal.
    reads: VecDeque<Read>,
    refusal: Option<Refusal>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Role {
    #[default]
    Writer,
    /// A writer that sends heartbeats.
    Primary,
    /// It counts as warm until this time, on the [`Liveness::clock`].
    Standby(Time),
}

enum Read {
    Log(Option<Mark>),
    Archive { offset: u64 },
    Check(Check),
}

struct Refusal {
    growth: Growth,
    retry_at: Time,
    /// Until the client has been told.
    cause: Option<String>,
}

fn malformed<T>(why: &str) -> Result<T, Malformed> {
    Err(Malformed(why.into()))
}

impl Client {
    pub fn new(key: PublicKey, conn: Conn, machine: Option<MachineId>) -> Self {
        let (report_due, epoch, token, ping, reads, refusal) = Default::default();
        let (presence, role, channel) = (Presence::default(), Role::default(), Channel::new(conn));
        let (has_advanced, reported, secret, via, trial) = Default::default();
        Self {
            key,
            report_due,
            report_waits: false,
            has_advanced,
            awaits_sync: false,
            reported,
            sync_time: Duration::ZERO,
            told_sync_time: Duration::ZERO,
            said: None,
            introduced: None,
            secret,
            via,
            presence,
            condition: Condition { machine, ..Condition::default() },
            trial,
            start_bytes: None,
            role,
            is_warned: false,
            channel,
            epoch,
            token,
            ping,
            reads,
            refusal,
        }
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.is_some()
    }

    pub fn is_primary(&self) -> bool {
        self.role == Role::Primary
    }

    pub fn is_standby(&self) -> bool {
        matches!(self.role, Role::Standby(_))
    }

    /// A standby asks how far the log has got. The archive grows seldom, and by much.
    pub fn wants_news(&self, store: &Store) -> bool {
        !self.is_standby() || store.durable(self.key).archived > self.reported.archived
    }

    pub fn is_warm_standby(&self, liveness: &Liveness) -> bool {
        matches!(self.role, Role::Standby(until) if liveness.clock < until)
    }

    /// Whether it has claimed the latest epoch.
    pub fn holds_journal(&self, store: &Store) -> bool {
        self.epoch == Some(self.promised(store))
    }

    /// How long it may be silent, if it holds the journal.
    pub fn patience(&self) -> Duration {
        if self.is_primary() { SILENCE } else { LONG_SILENCE }
    }

    /// Returns whether there is now something to send.
    pub fn warn_of_silence(&mut self) -> bool {
        let warns = self.is_primary()
            && self.secret.is_some()
            && !self.channel.is_blocked()
            && !std::mem::replace(&mut self.is_warned, true);
        if warns {
            self.channel.queue(&Reply::Unheard);
        }
        warns
    }

    pub fn tell_of_twin(&mut self, other: Run) {
        self.channel.queue(&Reply::Twin(other));
    }

    pub fn conn(&self) -> Conn {
        self.channel.conn
    }

    pub fn on_frame(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        space: &mut Space,
        liveness: &Liveness,
        frame: &[u8],
    ) -> Result<(), Malformed> {
        let Some(request) = self.receive(io, store, space, frame)? else { return Ok(()) };
        let promised = self.promised(store);
        match request {
            Request::Ask { token, features } => {
                features.check()?;
                (self.token, self.report_due) = (token, true)
            }
            Request::TryDisk { token, log_bytes } => {
                (self.trial, self.start_bytes) = (Some((token, store.try_disk(self.key))), Some(log_bytes))
            }
            Request::Claim(epoch) => {
                self.start_bytes = None;
                (self.epoch, self.role) = (Some(epoch), Role::Writer);
                if epoch > promised {
                    store.change(self.key).promised = epoch;
                } else {
                    self.report_due = true;
                }
            }
            Request::Ping(sent_at) => self.ping = Some(sent_at),
            Request::Tell(word) => self.said = Some(word),
            Request::Introduce(run) => self.introduced = self.introduced.or(Some(run)),
            Request::Heartbeat => self.role = Role::Primary,
            Request::StandBy { is_warm } => {
                let until = if is_warm { liveness.clock + STANDBY_SILENCE } else { Time(0) };
                (self.role, self.report_waits) = (Role::Standby(until), self.trial.is_some());
                self.report_due = !self.report_waits;
            }
            Request::AcceptParcels(secret) => self.secret = Some(secret),
            Request::StandbysWord | Request::WriteOff | Request::Unknown => {}
            Request::ReadLog(mark) => self.queue_read(Read::Log(mark))?,
            Request::ReadArchive { offset } => self.queue_read(Read::Archive { offset })?,
            Request::CheckArchive(check) => self.queue_read(Read::Check(check))?,
            _ if self.refusal.is_some() => {}
            // The report tells a fenced process so.
            _ if self.epoch != Some(promised) => self.report_due = true,
            Request::Extend(tail) => {
                self.via = None;
                self.extend(io, store, space, tail)?
            }
            Request::Clock { time, follows_poll } => {
                let told = Clock::set(time, liveness.uptime.counted);
                store.replica_mut(self.key).into_iter().for_each(|it| it.take_time(told, follows_poll));
            }
            Request::WriteArchive { offset, source } => {
                self.write_archive(io, store, space, offset, source)?
            }
            // A write in flight would make it long again.
            Request::CutArchive { .. } if store.archive_writes.end(self.key).is_some() => {
                self.refuse(io.now.time, Growth::default(), TOO_FAR_BEHIND)
            }
            Request::CutArchive { end } => store.change(self.key).cut_archive(end),
            Request::DropArchive { floor } if floor > MAX_FLOOR => {
                return malformed("a floor beyond any archive");
            }
            Request::DropArchive { .. }
                if store.archive_writes.pending_bytes(self.key) > MAX_PENDING_ARCHIVE_BYTES =>
            {
                self.refuse(io.now.time, Growth::default(), TOO_FAR_BEHIND)
            }
            Request::DropArchive { floor } => store.drop_archive(io.disk, self.key, floor),
            Request::SyncArchive => self.awaits_sync = true,
        }
        Ok(())
    }

    /// Returns whether it was news from the client. Anything else is dropped, since a gateway may repeat or lose parcels.
    pub fn on_parcel(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        space: &mut Space,
        uptime: Time,
        (via, parcel): (Conn, Parcel<'_>),
    ) -> bool {
        let opened = self.secret.as_ref().and_then(|secret| parcel.open(secret));
        let Some((Head::Append { tip }, batches, beat)) = opened else { return false };
        if let Some(sent_at) = beat {
            // Or a gateway could save heartbeats up, and hide a primary's death with them.
            let clock = store.replica(self.key).and_then(|replica| replica.clock);
            return clock.is_some_and(|clock| clock.read(uptime) < sent_at + SILENCE / 2);
        }
        let log = store.replica(self.key).and_then(Replica::log);
        let log = log.filter(|log| self.holds_journal(store) && Some(log.epoch) == self.epoch);
        let (Some(log), Some(after), None) = (log, tip.checked_sub(batches.len() as u64), &self.refusal)
        else {
            return false;
        };
        let (held, mirrored, via) = (log.mark(), log.mirrored, (via, parcel.party));
        if batches.is_empty() {
            self.acknowledge(io, via, store.durable(self.key));
        }
        if tip <= held.tip || !(held.base..=held.tip).contains(&after) {
            return false;
        }
        self.via = Some(via);
        let tail = Tail { epoch: held.epoch, mirrored, base: held.base, after, batches: batches.into() };
        self.extend(io, store, space, tail).is_ok()
    }

    /// Returns false unless the log that is durable is this client's.
    fn acknowledge(&self, io: &mut Io<'_>, via: (Conn, PublicKey), durable: Summary) -> bool {
        let own = self.secret.as_ref().zip(durable.log.filter(|log| Some(log.epoch) == self.epoch));
        own.inspect(|(secret, log)| Parcel::send(io.net, via, secret, Head::Ack { tip: log.tip }, &[]))
            .is_some()
    }

    /// An acknowledgement says only that the log is longer. Anything else takes a report.
    fn tell_progress(&mut self, io: &mut Io<'_>, store: &Store) {
        let durable = store.durable(self.key);
        let but_for_tip = |copy: Summary| Summary { log: copy.log.map(|log| Mark { tip: 0, ..log }), ..copy };
        let is_only_longer = but_for_tip(durable) == but_for_tip(self.reported) && self.holds_journal(store);
        let via = self.via.filter(|_| is_only_longer && !self.report_due);
        self.report_due |= !via.is_some_and(|via| self.acknowledge(io, via, durable));
    }

    /// Returns whether its test write has just ended.
    pub fn end_trial(&mut self, store: &Store) -> bool {
        let Some((token, _)) = self.trial.take_if(|(_, block)| store.has_written(*block)) else {
            return false;
        };
        (self.condition.tried, self.report_due) = (token, true);
        true
    }

    /// A message is held only if a log of its length could be.
    fn receive(
        &mut self,
        io: &mut Io<'_>,
        store: &Store,
        space: &mut Space,
        frame: &[u8],
    ) -> Result<Option<Request<'static>>, Malformed> {
        let mut refused = None;
        let request = self.channel.receive(frame, |length| {
            let growth = Growth::to_log(store, self.key, length as u64);
            if length as u64 > MAX_WINDOW_BYTES {
                refused = space.reserve(io, store, self.key, growth).err().map(|cause| (growth, cause));
            }
            refused.is_none()
        });
        if let Some((growth, cause)) = refused {
            self.refuse(io.now.time, growth, cause);
        }
        request
    }

    fn queue_read(&mut self, read: Read) -> Result<(), Malformed> {
        self.reads.push_back(read);
        if self.reads.len() > MAX_WAITING_READS { malformed("too many reads at once") } else { Ok(()) }
    }

    fn extend(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        space: &mut Space,
        tail: Tail<'_>,
    ) -> Result<(), Malformed> {
        if tail.epoch != self.promised(store) {
            return malformed("a log of another epoch");
        }
        let replica = store.replica(self.key);
        let joined = replica.and_then(Replica::log).filter(|log| log.is_joined_by(&tail));
        let synced = store.durable(self.key).log.map(|log| log.epoch);
        let dropped_bytes = match joined {
            // It would have the whole log written again. A start waits for its promise, and so for all before that.
            Some(log) if log.epoch != tail.epoch && Some(log.epoch) != synced => {
                return malformed("a log adopted before it was durable");
            }
            Some(log) => {
                total_bytes(&log.batches[..(tail.base.clamp(log.base, tail.after) - log.base) as usize])
            }
            None if tail.is_whole() => replica.map_or(0, Replica::log_bytes),
            None => return malformed("a gap in the log"),
        };
        let log_bytes = total_bytes(&tail.batches).saturating_sub(dropped_bytes) as u64;
        if self.has_room(io, store, space, Growth { log_bytes, archive_bytes: 0 }) {
            let replica = store.change(self.key);
            replica.extend(tail);
            replica.is_witness = true;
        }
        Ok(())
    }

    fn write_archive(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        space: &mut Space,
        offset: u64,
        source: Source,
    ) -> Result<(), Malformed> {
        let end = store.archive_end(self.key);
        if offset > end {
            return malformed("a gap in the archive");
        }
        let bytes = match (source, store.replica(self.key).and_then(Replica::log)) {
            (Source::Bytes(bytes), _) => Some(bytes.into_vec()),
            (Source::Groups { skip, length }, log) => {
                log.map(|it| it.batches.read_groups(skip, length)).filter(|bytes| bytes.len() == length)
            }
        };
        let Some(bytes) = bytes else { return malformed("groups that are not in the log") };
        // Or a client could fill what it has dropped, and have none of that count.
        store.replica_mut(self.key).into_iter().for_each(|it| it.dropped = it.dropped.min(offset));
        let growth =
            Growth { log_bytes: 0, archive_bytes: (offset + bytes.len() as u64).saturating_sub(end) };
        if store.archive_writes.pending_bytes(self.key) > MAX_PENDING_ARCHIVE_BYTES {
            self.refuse(io.now.time, growth, TOO_FAR_BEHIND);
        } else if self.has_room(io, store, space, growth) {
            store.archive_writes.write(io.disk, self.key, offset, bytes);
        }
        Ok(())
    }

    fn has_room(&mut self, io: &mut Io<'_>, store: &Store, space: &mut Space, growth: Growth) -> bool {
        let reserved = space.reserve(io, store, self.key, growth);
        reserved.map_err(|cause| self.refuse(io.now.time, growth, cause)).is_ok()
    }

    pub fn refuse_after(&mut self, now: Time, failure: &Failure) {
        self.refuse(now, Growth { log_bytes: 0, archive_bytes: PIECE_BYTES }, failure);
    }

    fn refuse(&mut self, now: Time, growth: Growth, cause: impl Display) {
        self.refusal.get_or_insert_with(|| {
            tracing::error!(key = %self.key, %cause, "refused a journal's writes");
            Refusal { growth, retry_at: now + RETRY, cause: Some(cause.to_string()) }
        });
    }

    /// Whether there is now room for the write that was refused.
    pub fn may_try_again(&mut self, io: &mut Io<'_>, store: &Store, space: &mut Space) -> bool {
        let Some(refusal) = self.refusal.as_mut().filter(|refusal| io.now.time >= refusal.retry_at) else {
            return false;
        };
        refusal.retry_at = io.now.time + RETRY;
        store.archive_writes.pending_bytes(self.key) == 0
            && space.reserve(io, store, self.key, refusal.growth).is_ok()
    }

    fn promised(&self, store: &Store) -> Epoch {
        store.replica(self.key).map(|replica| replica.promised).unwrap_or_default()
    }

    /// Words are repeated, so a client that is not reading can do without.
    pub fn tell(&mut self, word: Word) {
        if !self.channel.is_blocked() {
            self.channel.queue(&Reply::Told(word));
        }
    }

    pub fn answer(&mut self, io: &mut Io<'_>, store: &Store, space: &mut Space, uptime: Time) {
        if let Some(cause) = self.refusal.as_mut().and_then(|refusal| refusal.cause.take()) {
            self.channel.queue(&Reply::Refused { cause });
        }
        if self.told_sync_time != self.sync_time && !self.channel.is_blocked() {
            self.told_sync_time = self.sync_time;
            self.channel.queue(&Reply::SlowSyncs(self.sync_time));
        }
        if std::mem::take(&mut self.has_advanced) {
            self.tell_progress(io, store);
        }
        if !self.channel.is_blocked() {
            if let Some(sent_at) = self.ping.take() {
                self.channel.queue(&Reply::Pong(sent_at));
            }
            if self.awaits_sync && !self.is_refused() && store.archive_writes.end(self.key).is_none() {
                self.awaits_sync = false;
                self.channel.queue(&Reply::ArchiveSynced);
            }
            if std::mem::take(&mut self.report_due) {
                let (claimed, durable) = (self.promised(store), store.durable(self.key));
                let (token, presence) = (self.token, self.presence);
                let replica = store.replica(self.key);
                (self.reported, self.report_waits) = (durable, false);
                self.condition.is_witness = replica.is_some_and(|it| it.is_witness);
                self.condition.lacks_room = self.start_bytes.is_some_and(|bytes| {
                    space.check(io, store, self.key, Growth::to_log(store, self.key, bytes)).is_err()
                });
                let (condition, time) = (self.condition, replica.and_then(|it| Some(it.clock?.read(uptime))));
                let report = Report { token, claimed, durable, features: Features::OWN, presence, condition };
                self.channel.queue(&Reply::Timed(report, condition, time, condition.machine));
            }
            if let Some(read) = self.reads.pop_front() {
                self.serve(io, store, read);
            }
        }
        self.channel.send(io.now.time, io.net);
    }

    fn serve(&mut self, io: &mut Io<'_>, store: &Store, read: Read) {
        let archived = store.durable(self.key).archived;
        let piece =
            |offset: u64, length: u64| offset.min(archived)..archived.min(offset.saturating_add(length));
        match read {
            Read::Log(mark) => {
                let log = store.replica(self.key).and_then(Replica::log);
                let tail = log.map(|log| log.tail_up_to(mark, PIECE_BYTES as usize));
                let reached = tail.as_ref().map(Tail::mark);
                let is_last = reached == log.map(|log| log.mark());
                self.channel.queue(&Reply::Log { tail, is_last });
                if !is_last {
                    self.reads.push_front(Read::Log(reached));
                }
            }
            Read::Archive { offset } => {
                let bytes = self.read_archive(io, piece(offset, PIECE_BYTES)).unwrap_or_default();
                self.channel.queue(&Reply::Archive { offset, bytes: bytes.into() });
            }
            Read::Check(Check { offset, length, checksum, group }) => {
                let bytes = self.read_archive(io, piece(offset, length.min(PIECE_BYTES)));
                if bytes.is_none_or(|bytes| crc32fast::hash(&bytes) != checksum) {
                    self.channel.queue(&Reply::Damaged { group });
                }
            }
        }
    }

    /// One archive that cannot be read is no reason to stop serving the others.
    fn read_archive(&self, io: &mut Io<'_>, bytes: Range<u64>) -> Option<Vec<u8>> {
        read_archive(io.disk, self.key, bytes).inspect_err(|cause| tracing::error!(%cause)).ok()
    }

    /// None if nothing is owed.
    pub fn deadline(&self) -> Option<Time> {
        let is_due = self.report_due || self.ping.is_some() || !self.reads.is_empty();
        let answer_at = self.channel.deadline().or(is_due.then_some(Time(0)));
        earliest([answer_at, self.refusal.as_ref().map(|refusal| refusal.retry_at)])
    }
}
