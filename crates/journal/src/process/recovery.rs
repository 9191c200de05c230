//! The steps of a start: hear from the mirrors, check the log, take an epoch, and adopt the furthest log.
//!
//! The own disk may be old and cannot know it. But every commit is on one of any two mirrors, and once they have
//! promised the new epoch, no earlier run can commit again. So the furthest log holds all that was ever committed.

use std::io::ErrorKind;
use std::time::Duration;

use tallow_wire::{Conn, Network, Time, WallTime};

use super::copies::Copies;
use super::download::Download;
use super::mirrors::{Link, Mirrors};
use super::replayer::{Reading, Replayer};
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::{Log, Mark};
use crate::store::Summary;
use crate::{Disk, FileId, Io, Machine};

pub enum Choice {
    /// No copy has a log: this is the first start.
    Blank,
    Adopt(Log),
}

/// How long a start that has heard from two of three mirrors waits for the last, which outlasts a second bad copy.
const GRACE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Hearing {
    /// Set while the grace runs.
    pub deadline: Option<Time>,
    grace_is_over: bool,
    download: Download,
    pub replayer: Replayer,
    is_checked: bool,
    has_tried_disk: bool,
    /// How far the last log that was checked reached.
    checked: Option<(Epoch, u64)>,
    /// The last batch that, by that log, every copy has synced.
    pub everywhere: u64,
    /// Enough mirrors had answered when the download began, so it brings a log that is recent.
    had_quorum: bool,
    /// The latest epoch that a mirror had promised before this run's.
    pub previous: Epoch,
    /// The connections that had granted the epoch when they were asked again, and the token of that question.
    rechecked: Option<(Vec<Conn>, u64)>,
}

impl Hearing {
    /// Claims an epoch, and returns what the mirrors hold once enough have promised it.
    pub fn hear(
        &mut self,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
        io: &mut Io<'_>,
    ) -> Result<Option<Vec<Summary>>, Failure> {
        let now = io.now;
        self.is_checked = self.is_checked || self.check(io.net, copies, reading)?;
        // A start that claims an epoch and then fails has stopped the running copy, and its own disk vouches for nothing.
        let tries_disk = copies.mirrors.exist();
        if tries_disk && self.is_checked && !std::mem::replace(&mut self.has_tried_disk, true) {
            check_room(copies, io.disk)?;
            copies.store.change(copies.key);
            copies.store.flush(io.disk);
        }
        if self.is_checked && copies.mirrors.epoch.is_none() && !(tries_disk && copies.store.is_writing()) {
            copies.mirrors.epoch = choose_epoch(copies, reading.settings.entropy, now.wall);
        }
        let claims = copies.mirrors.links.iter().filter_map(|link| Some(link.report()?.claimed));
        self.previous =
            claims.filter(|claim| Some(*claim) != copies.mirrors.epoch).fold(self.previous, Epoch::max);
        copies.mirrors.claim()?;
        self.grace_is_over |= self.deadline.take_if(|deadline| now.time >= *deadline).is_some();
        let Some(heard) = quorum(&copies.mirrors, Link::granted) else { return Ok(None) };
        if copies.mirrors.voters().all(|link| link.granted().is_some()) || self.grace_is_over {
            return Ok(self.recheck(&mut copies.mirrors).then_some(heard));
        }
        self.deadline.get_or_insert(now.time + GRACE);
        Ok(None)
    }

    /// Asks again once the last promise has come. A mirror may have lost its disk since its own, and been refilled by
    /// an earlier run which the others had not yet fenced. Its connection does not outlive that.
    fn recheck(&mut self, mirrors: &mut Mirrors) -> bool {
        let granted = mirrors.connections().filter(|to| to.granted().is_some());
        let (conns, tokens): (Vec<_>, Vec<_>) =
            granted.filter_map(|to| Some((to.conn(), to.report?.token))).unzip();
        match &self.rechecked {
            Some((asked, token)) if *asked == conns => tokens.iter().all(|answered| answered >= token),
            _ => {
                self.rechecked = Some((conns, mirrors.ask_again()));
                !mirrors.exist()
            }
        }
    }

    /// Reads the furthest log before any claim, and takes its list of mirrors. Otherwise an older program, or one with
    /// the wrong settings, would fence a run that works and then stop. Returns whether that is done.
    pub fn check(
        &mut self,
        net: &mut dyn Network,
        copies: &mut Copies,
        reading: &mut Reading<'_, impl Machine>,
    ) -> Result<bool, Failure> {
        let has_quorum = |copies: &Copies| quorum(&copies.mirrors, reported).is_some();
        if self.download.receive(&mut copies.mirrors) {
            let log = self.download.log().expect("a download ends with a log");
            self.checked = self.checked.max(Some(log.mark().end()));
            self.everywhere = self.replayer.check(net, &mut copies.mirrors, log, reading)?;
            if self.had_quorum && has_quorum(copies) {
                return Ok(true);
            }
        }
        if self.download.is_running() {
            return Ok(false);
        }
        // The mirrors that the config names may have been replaced, and only a log can say so.
        if has_quorum(copies) || reading.settings.records_members() {
            let heard: Vec<_> = copies.mirrors.links.iter().filter_map(reported).collect();
            if let Some(mark) = further_than_own(copies, &heard).filter(|mark| self.is_news(*mark)) {
                self.had_quorum = has_quorum(copies);
                self.fetch(copies, mark);
                return Ok(false);
            }
            let own = copies.store.replica(copies.key).and_then(|own| own.log());
            if let Some(log) = own.filter(|own| copies.mirrors.exist() && self.is_news(own.mark())) {
                self.checked = Some(log.mark().end());
                self.everywhere = self.replayer.check(net, &mut copies.mirrors, log, reading)?;
            }
        }
        Ok(has_quorum(copies))
    }

    /// Whether a log that reaches so far holds anything that has not been checked.
    pub fn is_news(&self, mark: Mark) -> bool {
        Some(mark.end()) > self.checked
    }

    pub fn is_downloading(&self) -> bool {
        self.download.is_running()
    }

    /// Frees the log that was checked, unless it is followed.
    pub fn discard(&mut self) {
        if !self.replayer.follows {
            self.download.take_log();
        }
    }

    /// None while the log is being fetched.
    pub fn choose_log(&mut self, copies: &mut Copies, heard: &[Summary]) -> Option<Choice> {
        let Some(furthest) = further_than_own(copies, heard) else {
            return Some(copies.own().log().cloned().map_or(Choice::Blank, Choice::Adopt));
        };
        self.download.receive(&mut copies.mirrors);
        if self.download.log().is_some_and(|log| log.mark().end() == furthest.end()) {
            return self.download.take_log().map(Choice::Adopt);
        }
        self.fetch(copies, furthest);
        None
    }

    fn fetch(&mut self, copies: &mut Copies, mark: Mark) {
        if !self.download.is_running() {
            let own = copies.store.replica(copies.key).and_then(|own| own.log());
            self.download.begin(&mut copies.mirrors, mark, own);
        }
    }
}

/// The part of the archive that the own disk lacks must fit there.
fn check_room(copies: &Copies, disk: &mut dyn Disk) -> Result<(), Failure> {
    let archived = copies.mirrors.links.iter().filter_map(reported).map(|copy| copy.archived).max();
    if archived.unwrap_or(0).saturating_sub(copies.store.archive_end(copies.key)) > disk.free_bytes() {
        return Err(Failure::Write(FileId::Archive(copies.key), ErrorKind::StorageFull.into()));
    }
    Ok(())
}

/// The furthest of the mirrors' logs, if it has what the own log lacks.
fn further_than_own(copies: &Copies, heard: &[Summary]) -> Option<Mark> {
    let own = copies.own().summary().log;
    heard
        .iter()
        .filter_map(|copy| copy.log)
        .max()
        .filter(|furthest| Some(furthest.end()) > own.map(Mark::end))
}

/// Whether the adopted log is the only copy heard that is not known to be lost or old. Any one copy may have missed
/// a commit, so it takes two to vouch for them all.
///
/// A copy that lacks batch `everywhere` once had it, and so is old. A first start waits for every copy, so once a
/// batch exists, a copy without a log has lost it.
///
/// The own disk vouches for nothing if its epoch is before `since`: other instances have committed without it.
pub fn is_last_copy(copies: &Copies, adopted: &Log, everywhere: u64, since: Epoch) -> bool {
    let own = copies.own().summary().log.filter(|own| own.epoch >= since);
    let is_alone = copies.mirrors.lists().any(|list| {
        let marks = list.filter_map(Link::granted).map(|copy| copy.log).chain([own]);
        marks.flatten().filter(|mark| mark.tip >= everywhere).count() < 2
    });
    let had_others = copies.own().log().is_none_or(|log| log.mirrored);
    had_others && is_alone && adopted.mark().tip > 0
}

fn choose_epoch(copies: &Copies, entropy: u64, wall: WallTime) -> Option<Epoch> {
    let own = copies.own().summary().log.map(|log| log.epoch).unwrap_or_default();
    let latest = quorum(&copies.mirrors, reported)?.iter().map(|copy| copy.promised).fold(own, Epoch::max);
    // The clock only helps to outbid a failed start that reached nothing but an absent third mirror.
    Some(Epoch { number: latest.number.saturating_add(1).max(wall.0), entropy })
}

/// What a mirror holds and has been asked to promise, whether or not this run has claimed anything there.
pub fn reported(link: &Link) -> Option<Summary> {
    link.report().map(|report| Summary { promised: report.claimed, ..report.durable })
}

/// What the mirrors say, once all of each list have, or two that have not lost their disks.
pub fn quorum(mirrors: &Mirrors, summary: impl Fn(&Link) -> Option<Summary>) -> Option<Vec<Summary>> {
    let is_enough = mirrors.lists().all(|mut list| {
        let with_logs = list.clone().filter_map(&summary).filter(|copy| copy.log.is_some()).count();
        with_logs >= 2 || list.all(|link| summary(link).is_some())
    });
    is_enough.then(|| mirrors.links.iter().filter_map(summary).collect())
}
