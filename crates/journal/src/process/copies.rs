//! The own disk and the mirrors together: what each is sent, and what they hold between them.

use std::time::Duration;

use bytes::Bytes;
use tallow_wire::{PublicKey, Time, earliest};

use super::backup::Watch;
use super::mirrors::{Link, Mirrors};
use super::pace::{Health, Pace};
use super::quorum::Voters;
use crate::log::Mark;
use crate::store::{Replica, Store, Summary};
use crate::{Eager, Io};

pub struct Copies {
    pub key: PublicKey,
    /// Its replica is the process's own log too, so it is always up to date in memory.
    pub store: Store,
    pub mirrors: Mirrors,
    /// None without a keeper.
    pub backup: Option<Watch>,
    /// No copy is left to wait for its turn.
    pub writes_to_all: bool,
    eager: Eager,
    own_pace: Pace,
}

impl Copies {
    pub fn new(key: PublicKey, mut store: Store, mirrors: Mirrors, eager: Eager) -> Self {
        store.change(key);
        Self { key, store, mirrors, backup: None, writes_to_all: false, eager, own_pace: Pace::default() }
    }

    pub fn own(&self) -> &Replica {
        self.store.replica(self.key).expect("made in `new`")
    }

    pub fn append(&mut self, now: Time, batch: Bytes) {
        self.own_pace.fall_behind(now, batch.len());
        self.mirrors.connections().for_each(|connection| connection.pace.fall_behind(now, batch.len()));
        self.store.change(self.key).append(batch);
    }

    /// The highest value that is on most voters.
    pub fn safe<T: Ord + Copy>(&self, value: impl Fn(Summary) -> Option<T>) -> Option<T> {
        let own = value(if self.mirrors.exist() { self.own().durable } else { self.own().followed });
        self.mirrors.lists().map(|list| list.reached(own, |link| value(link.granted()?))).min()?
    }

    /// The highest value that is on every copy.
    pub fn everywhere<T: Ord>(&self, value: impl Fn(Summary) -> Option<T>) -> Option<T> {
        self.mirrors.voters().map(|link| value(link.granted()?)).fold(value(self.own().durable), Option::min)
    }

    /// The highest value that is on every copy that can be reached.
    pub fn within_reach<T: Ord>(&self, value: impl Fn(Summary) -> Option<T>) -> Option<T> {
        self.mirrors
            .voters()
            .filter_map(Link::granted)
            .map(&value)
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

        let gateway = self.mirrors.gateway();
        for to in self.mirrors.connections() {
            if to.detour_deadline(gateway).is_some_and(|deadline| now >= deadline) {
                to.leave_detour(now, log);
            }
        }
        for (index, link) in self.mirrors.links.iter_mut().enumerate() {
            let Some(connection) = link.connection.as_mut().filter(|connection| connection.is_writable())
            else {
                continue;
            };
            let replaced = is_replaced(connection.log_sent);
            if replaced || eager_mirrors.contains(&index) || connection.pace.is_due(now) {
                connection.send_batches(now, io.net, gateway, log);
            }
        }
        let replaced = is_replaced(own.durable.log) || own.archived != own.durable.archived;
        let wanted = replaced || own_is_eager || self.own_pace.is_due(now);
        if wanted && !self.store.is_writing() && own.summary() != own.durable {
            self.store.flush(io.disk);
            self.own_pace.wrote(now);
        } else if self.awaits_next_block() || (!committing && self.owes_note()) {
            self.store.change(self.key);
            self.store.flush(io.disk);
        }
    }

    /// With no other copy, a block counts only once another follows it.
    fn awaits_next_block(&self) -> bool {
        !self.mirrors.exist() && !self.store.is_writing() && self.own().followed != self.own().durable
    }

    /// Whether the data folder has batches that it does not yet show to be committed, though they are.
    fn owes_note(&self) -> bool {
        let held = self.own().durable.log.map(|log| log.tip);
        !self.store.is_writing() && self.store.noted < self.store.committed.min(held)
    }

    /// With no other copy, no start can do without the folder.
    pub fn note_committed(&mut self, batch: u64) {
        self.store.committed = self.mirrors.exist().then_some(batch);
    }

    fn observe(&mut self, now: Time) {
        let tip = |mark: Option<Mark>| mark.map_or(0, |mark| mark.tip);
        let quickest = self.mirrors.in_use().map(|to| to.pace.usual).min().unwrap_or_default();
        self.own_pace.observe(now, tip(self.own().durable.log), self.store.is_writing(), quickest);
        // A note's block takes along the batches that were waiting for their turn.
        if self.own().summary() == self.own().durable {
            self.own_pace.caught_up();
        }
        for connection in self.mirrors.connections() {
            if let Some(durable) = connection.granted() {
                connection.pace.observe(now, tip(durable.log), durable.log != connection.log_sent, quickest);
            }
        }
    }

    /// The healthiest copies that make a commit safe: the own disk or not, and mirrors by index.
    fn choose_eager(&self, now: Time) -> (bool, Vec<usize>) {
        let connections = (self.mirrors.links.iter())
            .map(|link| link.connection.as_ref().filter(|to| link.seat.votes() && to.takes_writes()));
        let mut ranked: Vec<(Health, usize)> = connections
            .enumerate()
            .filter_map(|(index, connection)| Some((connection?.pace.health(now), index)))
            .collect();
        ranked.sort_unstable();
        let (own, prefers_own) = (self.own_pace.health(now), self.eager == Eager::OwnDisk);
        if self.writes_to_all || self.mirrors.is_swapping() {
            return (true, ranked.into_iter().map(|(_, index)| index).collect());
        }
        let needed: usize = self.mirrors.lists().map(Voters::majority).sum();
        let own_is_eager = match ranked[..] {
            _ if !self.mirrors.folder.votes() => false,
            _ if ranked.len() < needed => true,
            [.., (worst, _)] if prefers_own => own <= worst,
            // When all mirrors are late alike, this machine is overloaded, and more syncs would not help it.
            [(best, _), .., (worst, _)] => own < worst && best < worst,
            _ => true,
        };
        let mirrors = needed.saturating_sub(own_is_eager.into());
        (own_is_eager, ranked.iter().take(mirrors).map(|(_, index)| *index).collect())
    }

    /// Whether too few copies take writes for anything to commit.
    pub fn are_too_few(&self) -> bool {
        let is_out = |link: &&Link| link.connection.as_ref().is_none_or(|to| !to.takes_writes());
        self.mirrors.lists().any(|list| list.mirrors().filter(is_out).count() >= list.blocking())
    }

    /// The round trip to the furthest mirror that a commit must wait for.
    pub fn distance(&self, now: Time) -> Duration {
        if self.mirrors.in_use().all(|connection| connection.pace.distance().is_zero()) {
            return Duration::ZERO;
        }
        let eager =
            self.choose_eager(now).1.into_iter().flat_map(|index| &self.mirrors.links[index].connection);
        eager.map(|connection| connection.pace.distance()).max().unwrap_or_default()
    }

    pub fn deadline(&self, committing: bool) -> Option<Time> {
        let mirrors = self.mirrors.in_use().flat_map(|to| {
            [to.pace.deadline(committing, to.is_writable()), to.detour_deadline(self.mirrors.gateway())]
        });
        earliest(mirrors.chain([self.own_pace.deadline(committing, !self.store.is_writing())]))
    }
}
