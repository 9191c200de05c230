//! A standby: it keeps the archive, the history and any long log warm from the mirrors, and says when to start.
//!
//! It claims nothing and writes to no mirror. What follows is an ordinary start, so a wrong decision here costs time,
//! and never a record.

use std::time::Duration;

use tallow_wire::{Time, earliest};

use super::archive::Restore;
use super::connection::Standing;
use super::copies::Copies;
use super::mirrors::Link;
use super::recovery::{Hearing, quorum, reported};
use super::replayer::Reading;
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::protocol::{MAX_WINDOW_BYTES, Report, Request, STANDBY_POLL};
use crate::seal::Sealer;
use crate::{History, Io, Machine, StandbySettings};

/// How long an instance that has stepped down leaves the journal to the others.
const YIELD: Duration = Duration::from_secs(3);

/// How long one that has just started leaves it to the last primary, which may be starting too. If both claimed, the
/// loser's disk would no longer vouch for the journal, while the winner's does not yet.
const HEAD_START: Duration = Duration::from_secs(1);

pub struct Standby {
    /// It only opens groups.
    sealer: Sealer,
    /// It checks the log at once, so that a program or a config that could not take over stops. It does so again
    /// before it starts, since the log says whose word counts.
    pub hearing: Hearing,
    has_checked: bool,
    /// The way to that length of the archive.
    catching_up: Option<(Restore, u64)>,
    /// The last attempt failed where the own file ends.
    is_misaligned: bool,
    pub is_warm: bool,
    poll_at: Time,
    retry_at: Time,
    yields_until: Option<Time>,
    defers_until: Option<Time>,
    is_first_instance: bool,
    /// The token with which the mirrors were asked whether the journal is really vacant.
    asked: Option<u64>,
}

impl Standby {
    pub fn new(now: Time, sealer: Sealer, settings: &StandbySettings) -> Self {
        Self {
            sealer,
            hearing: Hearing::default(),
            has_checked: false,
            catching_up: None,
            is_misaligned: false,
            is_warm: false,
            poll_at: now,
            retry_at: now,
            yields_until: settings.yields.then_some(now + YIELD),
            defers_until: Some(now + HEAD_START),
            is_first_instance: settings.instance == 1,
            asked: None,
        }
    }

    /// Does a round's share, and returns whether this process is now to start.
    pub fn step(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<bool, Failure> {
        let now = io.now.time;
        self.yields_until.take_if(|until| now >= *until);
        self.defers_until.take_if(|until| now >= *until);
        let mut reports = copies.mirrors.links.iter().filter_map(Link::report);
        let follows = reports.clone().any(|report| report.presence.is_long);
        self.hearing.replayer.follows = follows;
        let has_news = |report: Report| {
            (follows || report.presence.is_vacant)
                && report.durable.log.is_some_and(|mark| self.hearing.is_news(mark))
        };
        let has_news = reports.any(has_news);
        if !self.has_checked || has_news || self.hearing.is_downloading() {
            self.has_checked |= self.hearing.check(io.net, copies, reading)?;
        } else if now >= self.poll_at && self.asked.is_none() {
            self.hearing.discard();
        }
        if self.has_checked && !self.hearing.is_downloading() && self.should_start(copies) {
            for connection in copies.mirrors.connections() {
                connection.standing = Standing::Unclaimed;
                connection.cancel_archive_reads();
            }
            return Ok(true);
        }
        self.catch_up(io, copies, reading.history)?;
        self.poll(now, copies);
        Ok(false)
    }

    fn poll(&mut self, now: Time, copies: &mut Copies) {
        let archived = furthest_archive(copies);
        let is_warm = self.has_checked && copies.own().archived + MAX_WINDOW_BYTES >= archived;
        let is_due = now >= self.poll_at || is_warm != self.is_warm;
        if is_due {
            (self.poll_at, self.is_warm) = (now + STANDBY_POLL, is_warm);
        }
        for connection in copies.mirrors.connections() {
            if std::mem::replace(&mut connection.standing, Standing::Following) != Standing::Following
                || is_due
            {
                connection.channel.queue(&Request::StandBy { is_warm });
            }
        }
    }

    fn catch_up(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        history: &mut dyn History,
    ) -> Result<(), Failure> {
        let (indexed, archived) = (history.indexed(), copies.store.archive_end(copies.key));
        let end = furthest_archive(copies);
        if self.catching_up.is_none() && indexed.min(archived) < end && io.now.time >= self.retry_at {
            let from = if self.is_misaligned { 0 } else { archived };
            self.catching_up = Some((Restore::resume(indexed, from), end));
        }
        if let Some((restore, end)) = &mut self.catching_up {
            match restore.step(io.disk, copies, (history, &self.sealer), *end) {
                Ok(false) => {}
                Ok(true) => (self.catching_up, self.is_misaligned) = (None, false),
                // A mirror may also have been emptied since it reported, or be awaiting the primary's repair.
                Err(Failure::ArchiveLost(offset)) => {
                    tracing::warn!(offset, "no mirror's archive can be read here: trying again");
                    copies.mirrors.connections().for_each(|connection| connection.damaged.clear());
                    self.is_misaligned = offset < indexed;
                    (self.catching_up, self.retry_at) = (None, io.now.time + STANDBY_POLL);
                }
                Err(failure) => return Err(failure),
            }
        }
        if copies.own().summary() != copies.own().durable {
            copies.store.flush(io.disk);
        }
        Ok(())
    }

    fn should_start(&mut self, copies: &mut Copies) -> bool {
        if self.yields_until.is_some() {
            return false;
        }
        let Some(heard) = quorum(&copies.mirrors, reported) else { return false };
        let latest = heard.iter().map(|copy| copy.promised).fold(Epoch::default(), Epoch::max);
        if copies.own().log().is_some_and(|own| own.epoch >= latest) {
            // It was the last primary, so no other can be running.
            return true;
        }
        let is_new = self.is_first_instance && heard.iter().flat_map(|copy| copy.log).all(|log| log.tip == 0);
        if !is_new && self.defers_until.is_some() {
            return false;
        }
        // With a mirror that is empty or old, the start would fail, and would first fence the only other good copy.
        let is_sound =
            |report: &Report| report.durable.log.is_some_and(|log| log.tip >= self.hearing.everywhere);
        let is_vacant = |since: u64| {
            let agrees = |report: &Report| {
                report.token >= since && report.presence.is_vacant && (is_new || is_sound(report))
            };
            // Without any two of its mirrors a primary cannot commit, even if it runs.
            copies.mirrors.lists().all(|list| list.filter_map(Link::report).filter(agrees).count() >= 2)
        };
        match self.asked {
            _ if !is_vacant(0) => self.asked = None,
            Some(token) => return is_vacant(token),
            // A mirror that has hung since it said so would leave the start waiting, with the primary fenced.
            None => self.asked = Some(copies.mirrors.ask_again()),
        }
        false
    }

    pub fn deadline(&self) -> Option<Time> {
        let is_busy = self.catching_up.as_ref().is_some_and(|(restore, _)| restore.is_busy);
        earliest([is_busy.then_some(Time(0)), Some(self.poll_at), self.yields_until, self.defers_until])
    }
}

fn furthest_archive(copies: &Copies) -> u64 {
    copies.mirrors.links.iter().filter_map(Link::readable).map(|copy| copy.archived).max().unwrap_or(0)
}
