//! The own disk and the mirrors together: what each is sent, and what they hold between them.

use serde_bytes::ByteBuf;
use tallow_wire::{PublicKey, Time, earliest};

use super::archive::Archive;
use super::mirrors::{Mirrors, Session};
use super::pace::{Health, Pace};
use crate::failure::Failure;
use crate::log::{Log, Mark};
use crate::protocol::{ARCHIVE_PIECE_BYTES, COPIED_PIECE_BYTES, Request, Source};
use crate::store::{Replica, Store, Summary};
use crate::{Eager, Io};

pub struct Copies {
    pub key: PublicKey,
    /// Its replica is the process's own log too, so it is always up to date in memory.
    pub store: Store,
    pub mirrors: Mirrors,
    eager: Eager,
    own_pace: Pace,
}

impl Copies {
    pub fn new(key: PublicKey, mut store: Store, mirrors: Mirrors, eager: Eager) -> Self {
        store.change(key);
        Self { key, store, mirrors, eager, own_pace: Pace::default() }
    }

    pub fn own(&self) -> &Replica {
        self.store.replica(self.key).expect("made in `new`")
    }

    pub fn append(&mut self, now: Time, batch: ByteBuf) {
        self.own_pace.fall_behind(now, batch.len());
        self.mirrors.sessions().for_each(|session| session.pace.fall_behind(now, batch.len()));
        self.store.change(self.key).append(batch);
    }

    /// The highest value that is safe: on every copy but one. A start then finds it, though one copy is lost or old
    /// and, of three mirrors, another is down.
    pub fn safe<T: Ord + Copy>(&self, value: impl Fn(Summary) -> Option<T>) -> Option<T> {
        let own = value(self.own().durable);
        let mut mirrors: Vec<_> = self.mirrors.links.iter().map(|link| value(link.granted()?)).collect();
        mirrors.sort_unstable();
        match mirrors[..] {
            [] => own,
            [lowest, next, ..] => lowest.max(own.min(next)),
            [_] => unreachable!("one mirror is refused"),
        }
    }

    /// The highest value that is on every copy.
    pub fn everywhere<T: Ord>(&self, value: impl Fn(Summary) -> Option<T>) -> Option<T> {
        self.mirrors
            .links
            .iter()
            .map(|link| value(link.granted()?))
            .fold(value(self.own().durable), Option::min)
    }

    /// Writes the log to the copies that a commit waits for, and to the others when their turn comes.
    pub fn write_log(&mut self, io: &mut Io<'_>, committing: bool) {
        let now = io.now.time;
        self.observe(now);
        let (own_is_eager, eager_mirrors) =
            if committing { self.choose_eager(now) } else { Default::default() };
        let own = self.store.replica(self.key).expect("made in `new`");
        let Some(log) = own.log() else { return };
        let is_replaced = |mark: Option<Mark>| mark.is_none_or(|mark| mark.epoch != log.epoch);

        for (index, link) in self.mirrors.links.iter_mut().enumerate() {
            let Some(session) = link.session.as_mut().filter(|session| is_writable(session)) else {
                continue;
            };
            let replaced = is_replaced(session.log_sent);
            if replaced || eager_mirrors.contains(&index) || session.pace.is_due(now) {
                send_log(session, now, log);
            }
        }
        let replaced = is_replaced(own.durable.log) || own.archived != own.durable.archived;
        let wanted = replaced || own_is_eager || self.own_pace.is_due(now);
        if wanted && !self.store.is_writing() && own.summary() != own.durable {
            self.store.flush(io.disk);
            self.own_pace.wrote(now);
        }
    }

    fn observe(&mut self, now: Time) {
        let tip = |mark: Option<Mark>| mark.map_or(0, |mark| mark.tip);
        self.own_pace.observe(now, tip(self.own().durable.log), self.store.is_writing());
        for session in self.mirrors.sessions() {
            if let Some(durable) = session.granted() {
                session.pace.observe(now, tip(durable.log), durable.log != session.log_sent);
            }
        }
    }

    /// The healthiest copies that make a commit safe: the own disk or not, and mirrors by index.
    fn choose_eager(&self, now: Time) -> (bool, Vec<usize>) {
        let sessions =
            self.mirrors.links.iter().map(|link| link.session.as_ref().filter(|_| link.granted().is_some()));
        let mut ranked: Vec<(Health, usize)> = sessions
            .enumerate()
            .filter_map(|(index, session)| Some((session?.pace.health(now), index)))
            .collect();
        ranked.sort_unstable();
        let (own, prefers_own) = (self.own_pace.health(now), self.eager == Eager::OwnDisk);
        let needed = self.mirrors.links.len();
        let own_is_eager = match ranked[..] {
            _ if ranked.len() < needed => true,
            [.., (worst, _)] if prefers_own => own <= worst,
            // When all mirrors are late alike, this machine is overloaded, and more syncs would not help it.
            [(best, _), .., (worst, _)] => own < worst && best < worst,
            _ => true,
        };
        let mirrors = needed.saturating_sub(own_is_eager.into());
        (own_is_eager, ranked.iter().take(mirrors).map(|(_, index)| *index).collect())
    }

    /// Gives each copy that lacks some of the wanted archive its next piece.
    pub fn write_archive(&mut self, io: &mut Io<'_>, archive: &Archive) -> Result<(), Failure> {
        let piece = |offset: u64, most_bytes: u64| offset..archive.wanted.min(offset + most_bytes);
        let offset = self.own().archived;
        if offset < archive.wanted && !self.store.is_archiving(self.key) {
            let bytes = archive.read(io.disk, self.key, piece(offset, COPIED_PIECE_BYTES))?;
            self.store.write_archive(io.disk, self.key, offset, bytes);
        }
        let Some(log) = self.store.replica(self.key).and_then(Replica::log) else { return Ok(()) };
        for session in self.mirrors.sessions().filter(|session| is_writable(session)) {
            let offset = session.granted().map_or(0, |durable| durable.archived);
            if offset >= archive.wanted || offset < session.archive_sent {
                continue;
            }
            // The groups may come from the log. Nor may an archive run ahead of its log, which may be the last.
            send_log(session, io.now.time, log);
            let in_log_from = archive.end() - log.groups().map(|group| group.len() as u64).sum::<u64>();
            let (length, source) = if offset >= in_log_from {
                let length = (piece(offset, COPIED_PIECE_BYTES).end - offset) as usize;
                (length, Source::Groups { skip: (offset - in_log_from) as usize, length })
            } else {
                let missing = piece(offset, ARCHIVE_PIECE_BYTES.min(in_log_from - offset));
                let bytes = archive.read(io.disk, self.key, missing)?;
                (bytes.len(), Source::Bytes(bytes.into()))
            };
            session.archive_sent = offset + length as u64;
            session.channel.queue(&Request::WriteArchive { offset, source });
        }
        Ok(())
    }

    pub fn deadline(&self, committing: bool) -> Option<Time> {
        let sessions =
            self.mirrors.links.iter().filter(|link| link.granted().is_some()).flat_map(|link| &link.session);
        let mirrors = sessions.map(|session| session.pace.deadline(committing, is_writable(session)));
        earliest(mirrors.chain([self.own_pace.deadline(committing, !self.store.is_writing())]))
    }
}

fn is_writable(session: &Session) -> bool {
    session.granted().is_some() && session.channel.backlog() == 0
}

fn send_log(session: &mut Session, now: Time, log: &Log) {
    if session.log_sent == Some(log.mark()) {
        return session.pace.caught_up();
    }
    session.channel.queue(&Request::Extend(log.tail(session.log_sent)));
    session.log_sent = Some(log.mark());
    session.pace.wrote(now);
}
