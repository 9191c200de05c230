//! Whether the copies that have been heard are sure to hold all that was ever committed.
//!
//! One function decides it for a standby's rehearsal, before a claim and after it.

use std::time::Duration;

use tallow_wire::{PublicKey, Time};

use super::copies::Copies;
use super::mirrors::{Link, Mirrors};
use crate::JournalSettings;
use crate::log::Mark;
use crate::protocol::Report;

/// Why a start cannot go on. Each reads after "waiting for".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lack {
    #[error("the mirrors to answer")]
    Answers,
    #[error("the mirrors to answer: the journal counts on {0}, which the config does not name")]
    Dropped(PublicKey),
    #[error(
        "mirror {0} to answer, since a voter that has restarted may have lost commits; start that mirror, or if it is \
         gone and no disk was emptied or put back, run `tallow vouch`"
    )]
    Proof(PublicKey),
    #[error("mirror {0} to answer, since the first start of this release needs them all")]
    Upgrade(PublicKey),
    #[error(
        "a second sound copy: two copies of the journal are lost or old; bring one back, or run `tallow restore`"
    )]
    SecondCopy,
    #[error(
        "instance {0} to give up its data folder's vote; restart it with the config that names this standby"
    )]
    Folder(u8),
    #[error("room for the journal at mirror {0}: free some of its disk, or give it more memory")]
    Room(PublicKey),
    #[error("a copy of the journal: none has been found, and this is not its first start")]
    Journal,
    #[error("spare {0} to be listed among the mirrors, since it holds more of the journal than they do")]
    Spare(PublicKey),
}

impl Lack {
    /// Why a start's poll does not pass.
    pub fn of_poll(mirrors: &Mirrors, heard: impl Fn(&Link) -> Option<Report>) -> Self {
        let has_log = mirrors.voters().filter_map(&heard).any(|report| report.durable.log.is_some());
        match mirrors.silent_voter(&heard) {
            Some(link) if has_log && mirrors.may_start_if(true, &heard) => Self::Proof(link.endpoint.key),
            Some(link) if !mirrors.is_configured(link) => Self::Dropped(link.endpoint.key),
            _ => Self::Answers,
        }
    }

    /// Whether it may end while an instance holds on to its claim.
    pub fn passes(self) -> bool {
        matches!(self, Self::Answers | Self::Dropped(_) | Self::Proof(_) | Self::Upgrade(_) | Self::Room(_))
    }
}

/// Logs a lack once it has lasted. Most end as soon as the next mirror has connected.
#[derive(Default)]
pub struct LackLog {
    lack: Option<Lack>,
    pub due_at: Option<Time>,
}

impl LackLog {
    const PATIENCE: Duration = Duration::from_secs(1);

    pub fn note(&mut self, now: Time, lack: Option<Lack>) {
        let lack = lack.filter(|lack| *lack != Lack::Answers);
        if std::mem::replace(&mut self.lack, lack) != lack {
            self.due_at = lack.map(|_| now + Self::PATIENCE);
        }
        if let Some((lack, _)) = lack.zip(self.due_at.take_if(|at| now >= *at)) {
            tracing::warn!("waiting for {lack}");
        }
    }
}

/// `heard` gives the reports that count. Every copy has synced batch `everywhere`, so one that lacks it is old.
pub fn judge(
    copies: &Copies,
    settings: &JournalSettings,
    everywhere: u64,
    heard: impl Fn(&Link) -> Option<Report>,
) -> Result<(), Lack> {
    let (mirrors, own) = (&copies.mirrors, copies.own().summary().log);
    if !mirrors.may_start(&heard) {
        return Err(Lack::of_poll(mirrors, heard));
    }
    let Some(furthest) = mirrors.links.iter().filter_map(|link| heard(link)?.durable.log).chain(own).max()
    else {
        return may_begin(copies, settings);
    };
    if settings.accept_loss {
        // The config names the mirrors anew, and the furthest log may be at a spare that replaced one.
        let adopted = mirrors.voters().filter_map(|link| heard(link)?.durable.log).chain(own).max();
        for link in mirrors.links.iter().filter(|link| !link.seat.votes()) {
            if link.report().ok_or(Lack::Answers)?.durable.log.map(Mark::end) > adopted.map(Mark::end) {
                return Err(Lack::Spare(link.endpoint.key));
            }
        }
        return Ok(());
    }
    let writer = furthest.epoch.writer().unwrap_or(1);
    if settings.standby.is_some() && mirrors.folder.votes() && writer != settings.instance() {
        return Err(Lack::Folder(writer));
    }
    // A mirror that is to take the folder's place is not claimed yet.
    let is_absent =
        |link: &&Link| if link.seat.votes() { heard(link).is_none() } else { link.report().is_none() };
    if let Some(link) =
        mirrors.voters().chain(mirrors.awaited()).find(is_absent).filter(|_| mirrors.is_upgrade())
    {
        return Err(Lack::Upgrade(link.endpoint.key));
    }
    // A first start waits for every copy, so once a batch exists, a copy without a log has lost it.
    let had_others = furthest.tip > 0 && copies.own().log().is_none_or(|log| log.mirrored);
    let is_sound = |log: Option<Mark>| log.is_some_and(|log| log.tip >= everywhere);
    for list in mirrors.lists().filter(|_| had_others) {
        let logs = list.mirrors().filter_map(&heard).map(|report| report.durable.log);
        if logs.chain(list.has_folder.then_some(own)).filter(|log| is_sound(*log)).count()
            < list.blocking().max(2)
        {
            let is_any_silent = list.mirrors().any(|link| heard(link).is_none());
            return Err(if is_any_silent { Lack::Answers } else { Lack::SecondCopy });
        }
    }
    Ok(())
}

/// Empty copies may be lost ones, and the journal may have moved to the spares.
fn may_begin(copies: &Copies, settings: &JournalSettings) -> Result<(), Lack> {
    for link in &copies.mirrors.links {
        if link.report().ok_or(Lack::Answers)?.durable.log.is_some() {
            return Err(if link.seat.votes() { Lack::Answers } else { Lack::Spare(link.endpoint.key) });
        }
    }
    let is_first = settings.may_begin && settings.instance() == 1;
    if is_first || settings.accept_loss { Ok(()) } else { Err(Lack::Journal) }
}
