//! The steps of a start: hear from the mirrors, take an epoch, and adopt the furthest log.
//!
//! The own disk may be old and cannot know it. But every commit is on one of any two mirrors, and once they have
//! promised the new epoch, no earlier run can commit again. So the furthest log holds all that was ever committed.

use tallow_wire::WallTime;

use super::copies::Copies;
use super::mirrors::Link;
use crate::JournalSettings;
use crate::failure::Failure;
use crate::log::{Epoch, Log};
use crate::protocol::{Reply, Request};
use crate::store::Summary;

pub enum Choice {
    /// No copy has a log: this is the first start.
    Blank,
    Adopt(Log),
}

/// None until the mirrors have said enough.
pub fn choose_log(
    copies: &mut Copies,
    settings: &JournalSettings,
    wall: WallTime,
) -> Result<Option<Choice>, Failure> {
    if copies.mirrors.epoch.is_none() {
        copies.mirrors.epoch = choose_epoch(copies, settings.entropy, wall);
    }
    copies.mirrors.claim()?;
    let Some(heard) = quorum(&copies.mirrors.links, Link::granted) else { return Ok(None) };
    let own = copies.own().summary().log;
    let Some(furthest) = heard.iter().map(|copy| copy.log).fold(own, Option::max) else {
        return Ok(Some(Choice::Blank));
    };

    // A first start waits for every copy, so once a batch exists, a copy without a log has lost it.
    let survivors = heard.iter().filter(|copy| copy.log.is_some()).count() + usize::from(own.is_some());
    let had_three = copies.own().log().is_none_or(|log| log.mirrored);
    if had_three && survivors == 1 && furthest.tip > 0 && !settings.accept_loss {
        return Err(Failure::TwoCopiesLost);
    }
    if own.is_some_and(|own| (own.epoch, own.tip) == (furthest.epoch, furthest.tip)) {
        return Ok(copies.own().log().cloned().map(Choice::Adopt));
    }
    let mut sessions = copies.mirrors.sessions();
    let Some(source) =
        sessions.find(|source| source.granted().is_some_and(|copy| copy.log == Some(furthest)))
    else {
        return Ok(None);
    };
    Ok(match source.read(Request::ReadLog) {
        Some(Reply::Log(log)) if log.mark() == furthest => Some(Choice::Adopt(log.into_owned())),
        _ => None,
    })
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
