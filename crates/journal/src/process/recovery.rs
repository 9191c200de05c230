//! The steps of a start: hear from the mirrors, take an epoch, and adopt the furthest log.
//!
//! The own disk may be old and cannot know it. But every commit is on one of any two mirrors, and once they have
//! promised the new epoch, no earlier run can commit again. So the furthest log holds all that was ever committed.

use std::time::Duration;

use tallow_wire::{Now, Time, WallTime};

use super::copies::Copies;
use super::mirrors::Link;
use crate::failure::Failure;
use crate::log::{Epoch, Log};
use crate::protocol::{Reply, Request};
use crate::store::Summary;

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
}

impl Hearing {
    /// Claims an epoch, and returns what the mirrors hold once enough have promised it.
    pub fn hear(
        &mut self,
        copies: &mut Copies,
        entropy: u64,
        now: Now,
    ) -> Result<Option<Vec<Summary>>, Failure> {
        if copies.mirrors.epoch.is_none() {
            copies.mirrors.epoch = choose_epoch(copies, entropy, now.wall);
        }
        copies.mirrors.claim()?;
        self.grace_is_over |= self.deadline.take_if(|deadline| now.time >= *deadline).is_some();
        let Some(heard) = quorum(&copies.mirrors.links, Link::granted) else { return Ok(None) };
        if heard.len() == copies.mirrors.links.len() || self.grace_is_over {
            return Ok(Some(heard));
        }
        self.deadline.get_or_insert(now.time + GRACE);
        Ok(None)
    }
}

/// None while the log is being fetched.
pub fn choose_log(copies: &mut Copies, heard: &[Summary]) -> Option<Choice> {
    let own = copies.own().summary().log;
    let Some(furthest) = heard.iter().map(|copy| copy.log).fold(own, Option::max) else {
        return Some(Choice::Blank);
    };
    if own.is_some_and(|own| (own.epoch, own.tip) == (furthest.epoch, furthest.tip)) {
        return copies.own().log().cloned().map(Choice::Adopt);
    }
    let mut sessions = copies.mirrors.sessions();
    let source = sessions.find(|source| source.granted().is_some_and(|copy| copy.log == Some(furthest)))?;
    match source.read(Request::ReadLog) {
        Some(Reply::Log(log)) if log.mark() == furthest => Some(Choice::Adopt(log.into_owned())),
        _ => None,
    }
}

/// Whether the adopted log is the only copy heard that is not known to be lost or old. Any one copy may have missed
/// a commit, so it takes two to vouch for them all.
///
/// A copy that lacks batch `everywhere` once had it, and so is old. A first start waits for every copy, so once a
/// batch exists, a copy without a log has lost it.
pub fn is_last_copy(copies: &Copies, heard: &[Summary], adopted: &Log, everywhere: u64) -> bool {
    let marks = heard.iter().map(|copy| copy.log).chain([copies.own().summary().log]);
    let sound = marks.flatten().filter(|mark| mark.tip >= everywhere).count();
    let had_others = copies.own().log().is_none_or(|log| log.mirrored);
    had_others && sound < 2 && adopted.mark().tip > 0
}

fn choose_epoch(copies: &Copies, entropy: u64, wall: WallTime) -> Option<Epoch> {
    let claims =
        |link: &Link| link.report().map(|report| Summary { promised: report.claimed, ..report.durable });
    let own = copies.own().summary().log.map(|log| log.epoch).unwrap_or_default();
    let latest =
        quorum(&copies.mirrors.links, claims)?.iter().map(|copy| copy.promised).fold(own, Epoch::max);
    // The clock only helps to outbid a failed start that reached nothing but an absent third mirror.
    Some(Epoch { number: latest.number.saturating_add(1).max(wall.0), entropy })
}

/// What the mirrors say, once all have, or two that have not lost their disks.
fn quorum(links: &[Link], summary: impl Fn(&Link) -> Option<Summary>) -> Option<Vec<Summary>> {
    let heard: Vec<_> = links.iter().filter_map(summary).collect();
    let with_logs = heard.iter().filter(|copy| copy.log.is_some()).count();
    (heard.len() == links.len() || with_logs >= 2).then_some(heard)
}
