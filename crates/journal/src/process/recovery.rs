//! The steps of a start: hear from the mirrors, check the log, take an epoch, and adopt the furthest log.
//!
//! The own disk may be old and cannot know it. But once a [poll](super::quorum) of those who have promised the new
//! epoch passes, no earlier run can commit again, and the furthest log holds all that was ever committed.

use std::io::ErrorKind;
use std::time::Duration;

use tallow_wire::{Conn, Network, Time, WallTime, earliest};

use super::batch::{Replayed, read_log};
use super::copies::Copies;
use super::download::Download;
use super::mirrors::{Link, Mirrors};
use super::rehearsal::Rehearsal;
use super::replayer::{Reading, Replayer};
use super::verdict::{Lack, judge};
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::{Log, Mark};
use crate::protocol::Report;
use crate::seal::Sealer;
use crate::{Disk, FileId, History, Io, JournalSettings, Machine};

/// How long a start that has heard from enough mirrors waits for the rest, which outlasts a second bad copy.
const GRACE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Hearing {
    attempt: Attempt,
    download: Download,
    pub replayer: Replayer,
    /// How far the last log reached whose list of mirrors was taken, and the last that was checked in full.
    read: Option<(Epoch, u64)>,
    checked: Option<(Epoch, u64)>,
    /// The last batch that, by the log that was read, every copy has synced.
    pub everywhere: u64,
    /// Of the log that was read.
    log_bytes: u64,
    /// Enough mirrors had answered when the download began, so it brings a log that is recent.
    had_quorum: bool,
    /// What keeps it from starting, as last judged.
    pub lack: Option<Lack>,
}

/// What a standby forgets when it stands by again.
#[derive(Default)]
struct Attempt {
    is_checked: bool,
    rehearsal: Option<Rehearsal>,
    for_promises: Grace,
    /// The connections that had granted the epoch when they were asked again, and the token of that question.
    rechecked: Option<(Vec<Conn>, u64)>,
    for_answers: Grace,
}

#[derive(Default)]
struct Grace {
    ends: Option<Time>,
    is_over: bool,
}

impl Grace {
    /// The first call begins it.
    fn is_over(&mut self, now: Time) -> bool {
        if !self.is_over {
            self.ends.get_or_insert(now + GRACE);
        }
        self.is_over
    }

    fn pass_time(&mut self, now: Time) {
        self.is_over |= self.ends.take_if(|end| now >= *end).is_some();
    }
}

impl Hearing {
    /// Does all that can fail before a claim. Once a claim would succeed, it returns the token of the reports that
    /// show that.
    pub fn rehearse(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<Option<u64>, Failure> {
        // Until there is a log, any mirror that answers may bring one.
        self.attempt.is_checked =
            self.attempt.is_checked && self.read.is_some() || self.check(io, copies, reading)?;
        if !copies.mirrors.exist() {
            return Ok(Some(0));
        }
        if !self.attempt.is_checked {
            self.note(Err(Lack::of_poll(&copies.mirrors, Link::report)));
            return Ok(None);
        }
        if self.attempt.rehearsal.is_none() {
            check_room(copies, io.disk, reading.history)?;
        }
        let rehearsal = self.attempt.rehearsal.unwrap_or_else(|| self.begin_rehearsal(copies));
        self.attempt.rehearsal = Some(rehearsal);
        let outcome = rehearsal.outcome(io.disk, copies, reading.settings);
        Ok(outcome.is_some_and(|outcome| self.note(outcome)).then_some(rehearsal.token))
    }

    pub fn begin_rehearsal(&self, copies: &mut Copies) -> Rehearsal {
        Rehearsal::begin(copies, self.everywhere, self.log_bytes)
    }

    /// Returns whether nothing is lacking.
    pub fn note(&mut self, verdict: Result<(), Lack>) -> bool {
        self.lack = verdict.err();
        verdict.is_ok()
    }

    pub fn withdraw(&mut self, net: &mut dyn Network, mirrors: &mut Mirrors) {
        self.attempt = Attempt::default();
        mirrors.withdraw(net);
    }

    /// The furthest log, under the new epoch and replayed, once enough mirrors have promised that epoch.
    pub fn adopt(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<Option<(Log, Replayed)>, Failure> {
        let (epoch, settings) =
            (copies.mirrors.epoch.expect("a log is adopted under an epoch"), reading.settings);
        loop {
            copies.mirrors.claim(io.now.time)?;
            if !self.has_promises(io.now.time, io.net, &mut copies.mirrors)
                || !self.note(judge(copies, settings, self.everywhere, promised))
            {
                return Ok(None);
            }
            let mirrored = copies.mirrors.exist();
            let log = match self.choose_log(io, copies) {
                None => return Ok(None),
                Some(None) => Log { epoch, mirrored, base: 0, batches: Default::default(), adopted: None },
                Some(Some(log)) => Log { epoch, mirrored, adopted: Some(log.mark()), ..log },
            };
            // The log may name other mirrors, whose promises are needed too, or show that a copy is old.
            let replayed = self.replayer.adopt(&log, reading, |read| {
                self.everywhere = read.everywhere;
                !copies.mirrors.follow(io.net, &read.roster, settings)
                    && judge(copies, settings, read.everywhere, promised).is_ok()
            })?;
            if let Some(replayed) = replayed {
                return Ok(Some((log, replayed)));
            }
        }
    }

    fn has_promises(&mut self, now: Time, net: &mut dyn Network, mirrors: &mut Mirrors) -> bool {
        let attempt = &mut self.attempt;
        attempt.for_promises.pass_time(now);
        attempt.for_answers.pass_time(now);
        if !mirrors.may_start(promised) {
            // A promise that is only on its way is no news.
            if !mirrors.may_start(Link::report) {
                self.note(Err(Lack::of_poll(mirrors, Link::report)));
            }
            return false;
        }
        // One that was silent all through the rehearsal was probably lost with the primary. Witnesses can do without it.
        let token = attempt.rehearsal.filter(|_| mirrors.have_witnesses(promised)).map(|it| it.token);
        let is_awaited = |link: &Link| link.granted().is_none() && link.report().map(|it| it.token) >= token;
        (!mirrors.voters().any(is_awaited) || attempt.for_promises.is_over(now))
            && self.recheck(now, net, mirrors)
    }

    /// Asks again once the last promise has come. A mirror may have lost its disk since its own, and been refilled by
    /// an earlier run which the others had not yet fenced. Its connection does not outlive that.
    fn recheck(&mut self, now: Time, net: &mut dyn Network, mirrors: &mut Mirrors) -> bool {
        let granted = mirrors.connections().filter(|to| to.granted().is_some());
        let (conns, tokens): (Vec<_>, Vec<_>) =
            granted.filter_map(|to| Some((to.conn(), to.report?.token))).unzip();
        match &self.attempt.rechecked {
            Some((asked, token)) if *asked == conns => {
                let has_all = tokens.iter().all(|answered| answered >= token);
                let answer = |link: &Link| promised(link).filter(|report| report.token >= *token);
                if has_all || !mirrors.may_start(answer) || !self.attempt.for_answers.is_over(now) {
                    return has_all;
                }
                // A promise ends with its connection, so only those who answered are counted.
                let is_silent = |link: &&mut Link| promised(link).is_some() && answer(link).is_none();
                mirrors.links.iter_mut().filter(is_silent).for_each(|link| link.close(net));
                true
            }
            _ => {
                self.attempt.rechecked = Some((conns, mirrors.ask_again()));
                self.attempt.for_answers = Grace::default();
                !mirrors.exist()
            }
        }
    }

    /// Reads the furthest log before any claim, and takes its list of mirrors. Otherwise an older program, or one with
    /// the wrong settings, would fence a run that works and then stop. Returns whether that is done.
    pub fn check(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<bool, Failure> {
        let is_checked = self.check_log(io, copies, reading)?;
        if is_checked {
            copies.mirrors.check_count(reading.settings, self.read.unwrap_or_default().0)?;
        }
        Ok(is_checked)
    }

    fn check_log(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<bool, Failure> {
        let is_recent = self.receive(io, &mut copies.mirrors) && self.had_quorum;
        if self.download.is_running() || !copies.mirrors.exist() {
            return Ok(!copies.mirrors.exist());
        }
        let has_quorum = copies.mirrors.may_start(Link::report);
        let own = copies.store.replica(copies.key).and_then(|own| own.log());
        let held = own.into_iter().chain(self.download.log()).max_by_key(|log| log.mark());
        let end = held.map(|log| log.mark().end());
        let reported = copies.mirrors.links.iter().filter_map(|link| link.report()?.durable.log).max();
        if let Some(mark) = reported.filter(|mark| !is_recent && Some(mark.end()) > end.max(self.checked)) {
            self.had_quorum = has_quorum;
            self.download.begin(io.now.time, &mut copies.mirrors, mark, own);
            return Ok(false);
        }
        let Some(log) = held.filter(|_| end > if has_quorum { self.checked } else { self.read }) else {
            return Ok(has_quorum);
        };
        (self.read, self.log_bytes) = (end, log.batches.bytes() as u64);
        if has_quorum {
            self.checked = end;
            self.everywhere = self.replayer.check(io.net, &mut copies.mirrors, log, reading)?;
        } else {
            // The mirrors that the config names may have been replaced, and only a log can say so.
            let read = read_log(&Sealer::new(&reading.settings.key, log.epoch), log, None, |_, _| Ok(()))?;
            self.everywhere = read.everywhere;
            copies.mirrors.follow(io.net, &read.roster, reading.settings);
        }
        match copies.mirrors.may_start(Link::report) {
            true if !has_quorum => self.check_log(io, copies, reading),
            has_quorum => Ok(has_quorum),
        }
    }

    /// Whether a log that reaches so far holds anything that has not been checked.
    pub fn is_news(&self, mark: Mark) -> bool {
        Some(mark.end()) > self.checked
    }

    pub fn is_downloading(&self) -> bool {
        self.download.is_running()
    }

    fn receive(&mut self, io: &mut Io<'_>, mirrors: &mut Mirrors) -> bool {
        self.download.leave_silent_source(io.now.time, io.net, mirrors);
        self.download.receive(mirrors)
    }

    /// None while the log is being fetched, and `Some(None)` if no copy has one.
    fn choose_log(&mut self, io: &mut Io<'_>, copies: &mut Copies) -> Option<Option<Log>> {
        let own = copies.store.replica(copies.key).and_then(|own| own.log());
        let furthest = copies.mirrors.links.iter().filter_map(|link| link.granted()?.log).max();
        let Some(furthest) = furthest.filter(|mark| Some(mark.end()) > own.map(|own| own.mark().end()))
        else {
            return Some(own.cloned());
        };
        self.receive(io, &mut copies.mirrors);
        if self.download.log().is_some_and(|log| log.mark().end() == furthest.end()) {
            return Some(self.download.take_log());
        }
        if !self.download.is_running() {
            self.download.begin(io.now.time, &mut copies.mirrors, furthest, own);
        }
        None
    }

    pub fn deadline(&self, mirrors: &Mirrors) -> Option<Time> {
        earliest([
            self.attempt.for_promises.ends,
            self.attempt.for_answers.ends,
            self.download.deadline(mirrors),
        ])
    }
}

/// What the own disk lacks of the archive and of its index must fit there.
fn check_room(copies: &Copies, disk: &mut dyn Disk, history: &dyn History) -> Result<(), Failure> {
    let reports = copies.mirrors.links.iter().filter_map(Link::report);
    let archived = reports.map(|report| report.durable.archived).max().unwrap_or(0);
    let index_bytes = history.disk_bytes(archived.saturating_sub(history.indexed()));
    if archived.saturating_sub(copies.store.archive_end(copies.key)) + index_bytes > disk.free_bytes() {
        return Err(Failure::Write(FileId::Archive(copies.key), ErrorKind::StorageFull.into()));
    }
    Ok(())
}

/// The report of a mirror that has granted this run's epoch.
fn promised(link: &Link) -> Option<Report> {
    link.granted().and(link.report())
}

/// The latest epoch that any mirror is known to have been asked for.
pub fn latest_claim(mirrors: &Mirrors) -> Epoch {
    mirrors.links.iter().filter_map(Link::report).map(|report| report.claimed).max().unwrap_or_default()
}

pub fn choose_epoch(copies: &Copies, settings: &JournalSettings, wall: WallTime) -> Epoch {
    let own = copies.own().summary().log.map(|log| log.epoch).unwrap_or_default();
    let stored = copies.backup.as_ref().and_then(|watch| watch.latest);
    let own = stored.map_or(own, |stored| own.max(stored.mark.epoch));
    // The clock only helps to outbid a failed start that reached nothing but an absent third mirror.
    let number = own.max(latest_claim(&copies.mirrors)).number.saturating_add(1).max(wall.0);
    Epoch::new(number, settings.instance(), settings.entropy)
}
