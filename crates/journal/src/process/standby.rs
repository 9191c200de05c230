//! A standby: it keeps the archive, the history and the log warm from the mirrors, and says when to start.
//!
//! It claims nothing and changes nothing at a mirror. What follows is an ordinary start, so a wrong decision here costs time,
//! and never a record.

use std::time::Duration;

use tallow_wire::{Time, earliest};

use super::archive::Restore;
use super::connection::Standing;
use super::copies::Copies;
use super::mirrors::Link;
use super::recovery::{Hearing, latest_claim};
use super::rehearsal::Rehearsal;
use super::replayer::Reading;
use super::verdict::{Lack, judge};
use crate::failure::Failure;
use crate::protocol::{MAX_WINDOW_BYTES, Report, Request, STANDBY_POLL, STANDBY_SILENCE};
use crate::seal::Sealer;
use crate::{History, Io, JournalSettings, Machine, StandbySettings};

/// How long an instance that has stepped down leaves the journal to the others.
const YIELD: Duration = Duration::from_secs(3);

/// How long one that has just started leaves it to the last primary, which may be starting too.
const HEAD_START: Duration = Duration::from_secs(1);
/// And to each instance with a lower number, so that those that boot together do not claim together.
const TURN: Duration = Duration::from_millis(200);

/// A rehearsal is given this long.
const REHEARSAL: Duration = Duration::from_secs(3);
/// The answers to a poll gather for this long, so that one round takes them all.
const DOZE: Duration = Duration::from_millis(20);

pub struct Standby {
    /// It only opens groups.
    sealer: Sealer,
    has_checked: bool,
    dozes_until: Time,
    /// The operator waits until it has read as far as the reports with this token.
    pub catches_up_to: Option<u64>,
    /// With when it began.
    rehearsal: Option<(Rehearsal, Time)>,
    /// When the last one showed that this standby could start.
    rehearsed_at: Option<Time>,
    /// The way to that length of the archive.
    catching_up: Option<(Restore, u64)>,
    /// The last attempt failed where the own file ends.
    is_misaligned: bool,
    pub is_warm: bool,
    poll_at: Time,
    retry_at: Time,
    yields_until: Option<Time>,
    defers_until: Option<Time>,
}

impl Standby {
    pub fn new(now: Time, sealer: Sealer, settings: &StandbySettings) -> Self {
        Self {
            sealer,
            has_checked: false,
            dozes_until: now,
            catches_up_to: None,
            rehearsal: None,
            rehearsed_at: None,
            catching_up: None,
            is_misaligned: false,
            is_warm: false,
            poll_at: now,
            retry_at: now,
            yields_until: settings.yields.then_some(now + YIELD),
            defers_until: Some(now + HEAD_START + TURN * u32::from(settings.instance.saturating_sub(1))),
        }
    }

    /// Does a round's share, and returns whether this process is now to start.
    pub fn step(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        hearing: &mut Hearing,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<bool, Failure> {
        let now = io.now.time;
        self.yields_until.take_if(|until| now >= *until);
        self.defers_until.take_if(|until| now >= *until);
        self.check_log(io, copies, hearing, reading)?;
        let is_free = self.is_free(copies, reading.settings, 0);
        if !is_free {
            (hearing.lack, copies.mirrors.is_vouched) = (None, false);
        } else if !self.has_checked {
            hearing.note(Err(Lack::of_poll(&copies.mirrors, Link::report)));
        } else if !hearing.is_downloading() {
            let verdict = judge(copies, reading.settings, hearing.everywhere, Link::report);
            // No other instance has a better copy than the last primary, so it stops as a lone process does.
            if verdict == Err(Lack::SecondCopy) && was_last_primary(copies, reading.settings) {
                return Err(Failure::TwoCopiesLost);
            }
            if hearing.note(verdict) {
                for connection in copies.mirrors.connections() {
                    connection.standing = Standing::Unclaimed;
                    connection.cancel_archive_reads();
                }
                (self.catching_up, self.rehearsal) = (None, None);
                return Ok(true);
            }
        }
        let indexed = reading.history.indexed();
        reading.history.follow(copies.mirrors.roster.retention).map_err(Failure::History)?;
        self.catch_up(io, copies, reading.history)?;
        if reading.history.indexed() > indexed {
            hearing.replayer.show_history(&self.sealer, reading.history, reading.machine)?;
        }
        self.rehearse(io, copies, reading.settings, hearing);
        if now >= self.poll_at && self.is_warm && !is_free {
            self.dozes_until = now + DOZE;
        }
        self.poll(now, copies, reading.history.indexed());
        Ok(false)
    }

    /// The log is checked at once and then as it grows, so that a program or a config that could not take over stops
    /// while the primary still runs.
    fn check_log(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        hearing: &mut Hearing,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<(), Failure> {
        let mut reports = copies.mirrors.links.iter().filter_map(Link::report);
        hearing.replayer.follows = true;
        let has_answers =
            |token| copies.mirrors.may_start(|link| link.report().filter(|it| it.token >= token));
        let is_awaited = self.catches_up_to.is_some_and(has_answers);
        let has_news = reports.any(|report| report.durable.log.is_some_and(|mark| hearing.is_news(mark)));
        if !self.has_checked || has_news || hearing.is_downloading() {
            self.has_checked |= hearing.check(io, copies, reading).map_err(|failure| match failure {
                Failure::Replay(cause) if self.has_checked => Failure::Outgrown(cause),
                failure => failure,
            })?;
        }
        self.catches_up_to.take_if(|_| is_awaited && !hearing.is_downloading());
        Ok(())
    }

    fn rehearse(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        settings: &JournalSettings,
        hearing: &Hearing,
    ) {
        let now = io.now.time;
        self.rehearsed_at.take_if(|at| now >= *at + STANDBY_SILENCE);
        self.rehearsal.take_if(|(_, began)| now >= *began + REHEARSAL);
        let is_due = self.rehearsed_at.is_none() || now >= self.poll_at;
        if self.has_checked && self.rehearsal.is_none() && is_due {
            self.rehearsal = Some((hearing.begin_rehearsal(copies), now));
        }
        if self.rehearsal.is_some_and(|(it, _)| it.outcome(io.disk, copies, settings) == Some(Ok(()))) {
            (self.rehearsal, self.rehearsed_at) = (None, Some(now));
        }
    }

    fn poll(&mut self, now: Time, copies: &mut Copies, indexed: u64) {
        let (archived, held) = (furthest_archive(copies), copies.own().archived.min(indexed));
        let is_warm = self.rehearsed_at.is_some() && held + MAX_WINDOW_BYTES >= archived;
        let is_due = now >= self.poll_at || is_warm != self.is_warm;
        if is_due {
            (self.poll_at, self.is_warm) = (now + STANDBY_POLL, is_warm);
        }
        for connection in copies.mirrors.connections() {
            let is_new =
                std::mem::replace(&mut connection.standing, Standing::Following) != Standing::Following;
            if is_new || is_due {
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
        // Only the log says where the archive begins.
        if self.has_checked
            && self.catching_up.is_none()
            && indexed.min(archived) < end
            && io.now.time >= self.retry_at
        {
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

    /// Whether no other instance has the journal, by reports that carry this token or a later one.
    pub fn is_free(&self, copies: &Copies, settings: &JournalSettings, token: u64) -> bool {
        let reports = copies.mirrors.links.iter().filter_map(Link::report);
        let is_new =
            settings.instance() == 1 && reports.flat_map(|it| it.durable.log).all(|log| log.tip == 0);
        let agrees = |report: &Report| report.token >= token && report.presence.is_vacant;
        // Without so many of its mirrors a primary cannot commit, even if it runs.
        let is_vacant = (copies.mirrors.lists())
            .all(|list| list.mirrors().filter_map(Link::report).filter(agrees).count() >= list.blocking());
        self.yields_until.is_none()
            && (was_last_primary(copies, settings) || is_vacant && (is_new || self.defers_until.is_none()))
    }

    pub fn dozes_until(&self) -> Time {
        self.dozes_until
    }

    pub fn deadline(&self) -> Option<Time> {
        let is_busy = self.catching_up.as_ref().is_some_and(|(restore, _)| restore.is_busy);
        earliest([is_busy.then_some(Time(0)), Some(self.poll_at), self.yields_until, self.defers_until])
    }
}

/// If so, no other instance can be running.
fn was_last_primary(copies: &Copies, settings: &JournalSettings) -> bool {
    let own = copies.own().log().map(|own| own.epoch);
    let own = own.filter(|own| own.writer().is_none_or(|writer| writer == settings.instance()));
    own >= Some(latest_claim(&copies.mirrors))
}

fn furthest_archive(copies: &Copies) -> u64 {
    copies.mirrors.links.iter().filter_map(Link::readable).map(|copy| copy.archived).max().unwrap_or(0)
}
