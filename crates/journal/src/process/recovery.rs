//! The steps of a start: hear from the mirrors, check the log, take an epoch, and adopt the furthest log.
//!
//! The own disk may be old and cannot know it. But every commit is on one of any two mirrors, and once they have
//! promised the new epoch, no earlier run can commit again. So the furthest log holds all that was ever committed.

use std::time::Duration;

use tallow_wire::{Conn, Now, Time, WallTime};

use super::batch::read_log;
use super::copies::Copies;
use super::download::Download;
use super::mirrors::{Link, Mirrors};
use crate::failure::Failure;
use crate::log::{Epoch, Log, Mark};
use crate::seal::Sealer;
use crate::store::Summary;
use crate::{JournalSettings, Machine};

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
    is_checked: bool,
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
        settings: &JournalSettings,
        machine: &impl Machine,
        now: Now,
    ) -> Result<Option<Vec<Summary>>, Failure> {
        self.is_checked = self.is_checked || self.check(copies, settings, machine)?;
        if self.is_checked && copies.mirrors.epoch.is_none() {
            copies.mirrors.epoch = choose_epoch(copies, settings.entropy, now.wall);
        }
        let claims = copies.mirrors.links.iter().filter_map(|link| Some(link.report()?.claimed));
        self.previous =
            claims.filter(|claim| Some(*claim) != copies.mirrors.epoch).fold(self.previous, Epoch::max);
        copies.mirrors.claim()?;
        self.grace_is_over |= self.deadline.take_if(|deadline| now.time >= *deadline).is_some();
        let Some(heard) = quorum(&copies.mirrors.links, Link::granted) else { return Ok(None) };
        if heard.len() == copies.mirrors.links.len() || self.grace_is_over {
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

    /// Reads the furthest log before any claim. Otherwise an older program, or one with the wrong settings, would
    /// fence a run that works and then stop. Returns whether that is done.
    pub fn check(
        &mut self,
        copies: &mut Copies,
        settings: &JournalSettings,
        machine: &impl Machine,
    ) -> Result<bool, Failure> {
        let log = if self.download.receive(&mut copies.mirrors) {
            self.download.log()
        } else {
            let Some(heard) = quorum(&copies.mirrors.links, reported) else { return Ok(false) };
            match further_than_own(copies, &heard) {
                Some(mark) => {
                    self.fetch(copies, mark);
                    return Ok(false);
                }
                None => copies.own().log().filter(|_| copies.mirrors.exist()),
            }
        };
        if let Some(log) = log {
            read_log(&Sealer::new(&settings.key, log.epoch), log, |records| machine.check(records))?;
        }
        Ok(true)
    }

    /// None while the log is being fetched.
    pub fn choose_log(&mut self, copies: &mut Copies, heard: &[Summary]) -> Option<Choice> {
        let Some(furthest) = further_than_own(copies, heard) else {
            return Some(copies.own().log().cloned().map_or(Choice::Blank, Choice::Adopt));
        };
        self.download.receive(&mut copies.mirrors);
        if self.download.log().is_some_and(|log| log.mark() == furthest) {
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

/// The furthest of the mirrors' logs, if it has what the own log lacks.
fn further_than_own(copies: &Copies, heard: &[Summary]) -> Option<Mark> {
    let (own, end) = (copies.own().summary().log, |mark: Mark| (mark.epoch, mark.tip));
    heard.iter().filter_map(|copy| copy.log).max().filter(|furthest| Some(end(*furthest)) > own.map(end))
}

/// Whether the adopted log is the only copy heard that is not known to be lost or old. Any one copy may have missed
/// a commit, so it takes two to vouch for them all.
///
/// A copy that lacks batch `everywhere` once had it, and so is old. A first start waits for every copy, so once a
/// batch exists, a copy without a log has lost it.
///
/// The own disk vouches for nothing if its epoch is before `since`: other instances have committed without it.
pub fn is_last_copy(
    copies: &Copies,
    heard: &[Summary],
    adopted: &Log,
    everywhere: u64,
    since: Epoch,
) -> bool {
    let own = copies.own().summary().log.filter(|own| own.epoch >= since);
    let marks = heard.iter().map(|copy| copy.log).chain([own]);
    let sound = marks.flatten().filter(|mark| mark.tip >= everywhere).count();
    let had_others = copies.own().log().is_none_or(|log| log.mirrored);
    had_others && sound < 2 && adopted.mark().tip > 0
}

fn choose_epoch(copies: &Copies, entropy: u64, wall: WallTime) -> Option<Epoch> {
    let own = copies.own().summary().log.map(|log| log.epoch).unwrap_or_default();
    let latest =
        quorum(&copies.mirrors.links, reported)?.iter().map(|copy| copy.promised).fold(own, Epoch::max);
    // The clock only helps to outbid a failed start that reached nothing but an absent third mirror.
    Some(Epoch { number: latest.number.saturating_add(1).max(wall.0), entropy })
}

/// What a mirror holds and has been asked to promise, whether or not this run has claimed anything there.
pub fn reported(link: &Link) -> Option<Summary> {
    link.report().map(|report| Summary { promised: report.claimed, ..report.durable })
}

/// What the mirrors say, once all have, or two that have not lost their disks.
pub fn quorum(links: &[Link], summary: impl Fn(&Link) -> Option<Summary>) -> Option<Vec<Summary>> {
    let heard: Vec<_> = links.iter().filter_map(summary).collect();
    let with_logs = heard.iter().filter(|copy| copy.log.is_some()).count();
    (heard.len() == links.len() || with_logs >= 2).then_some(heard)
}
