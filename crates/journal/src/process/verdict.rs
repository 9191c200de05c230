//! Whether the copies that have been heard are sure to hold all that was ever committed.
//!
//! One function decides it for a standby's rehearsal, before a claim and after it.

use tallow_wire::PublicKey;

use super::copies::Copies;
use super::mirrors::Link;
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
        "a second sound copy: two copies of the journal are lost or old; restore one, or set accept_loss"
    )]
    SecondCopy,
    #[error(
        "instance {0}, the last primary: a mirror has restarted since it served, and may have lost commits; \
         start that instance, on an empty disk if need be"
    )]
    LastPrimary(u8),
    #[error(
        "instance {0}, the last primary: a mirror has restarted since it served, and may have lost commits; \
         start that instance and every standby, or the third mirror"
    )]
    ThirdMirror(u8),
    #[error(
        "instance {0}, the last primary: it went on without mirror {1} while a standby was away; \
         start that instance, on an empty disk if need be, or any mirror that is down"
    )]
    WrittenOff(u8, PublicKey),
    #[error("room for the journal at mirror {0}: free some of its disk, or give it more memory")]
    Room(PublicKey),
    #[error("a copy of the journal: none has been found, and this is not its first start")]
    Journal,
    #[error("spare {0} to be listed among the mirrors, since it holds more of the journal than they do")]
    Spare(PublicKey),
}

impl Lack {
    /// None if all of these mirrors have been heard.
    pub fn silence_in<'a>(
        mirrors: impl Iterator<Item = &'a Link>,
        heard: impl Fn(&Link) -> Option<Report>,
    ) -> Option<Self> {
        let link =
            mirrors.filter(|link| heard(link).is_none()).min_by_key(|link| link.is_dropped_and_silent())?;
        Some(if link.is_dropped_and_silent() { Self::Dropped(link.endpoint.key) } else { Self::Answers })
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
    if !mirrors.have_quorum(&heard) {
        return Err(Lack::silence_in(mirrors.voters(), heard).unwrap_or(Lack::Answers));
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
    // A first start waits for every copy, so once a batch exists, a copy without a log has lost it.
    let had_others = furthest.tip > 0 && copies.own().log().is_none_or(|log| log.mirrored);
    let is_sound = |log: Option<Mark>| log.is_some_and(|log| log.tip >= everywhere);
    // Other instances have committed without an own disk that is of an earlier epoch.
    let own_is_sound = is_sound(own.filter(|own| settings.standby.is_none() || own.epoch == furthest.epoch));
    let writer = furthest.epoch.writer();
    let other_writer = writer.filter(|writer| settings.standby.is_some() && *writer != settings.instance());
    // An earlier release knows nothing of witnesses, whether as the mirror or as the log's writer.
    let is_witness = |report: &Report| match report.condition.filter(|_| writer.is_some()) {
        Some(condition) => condition.is_witness,
        None => is_sound(report.durable.log),
    };
    for list in mirrors.lists() {
        let reports = Vec::from_iter(list.clone().filter_map(&heard));
        let unheard = Lack::silence_in(list.clone(), &heard);
        let sound = reports.iter().filter(|report| is_sound(report.durable.log)).count();
        if had_others && sound + usize::from(own_is_sound) < 2 {
            return Err(unheard.unwrap_or(other_writer.map_or(Lack::SecondCopy, Lack::LastPrimary)));
        }
        if settings.standby.is_none() {
            continue;
        }
        // A commit may be on the primary's disk and a single mirror, which then has only its own word for it.
        let is_witnessed_but_for = |excluded: &[PublicKey]| {
            let reports =
                list.clone().filter(|link| !excluded.contains(&link.endpoint.key)).filter_map(&heard);
            let epochs = reports.filter(is_witness).filter_map(|it| Some(it.durable.log?.epoch));
            matches!(Vec::from_iter(epochs)[..], [one, two, ..] if one == two || unheard.is_none())
        };
        let written_off = Vec::from_iter(reports.iter().filter_map(|it| it.condition?.written_off));
        // Only a primary that may still run relies on those, and one of an earlier release does not.
        let is_witnessed = is_witnessed_but_for(if other_writer.is_some() { &written_off } else { &[] });
        let is_writer = writer.map_or(own_is_sound || furthest.tip == 0, |_| other_writer.is_none());
        // A later run would be on its instance's disk, so the silent third mirror need not be asked about one.
        let is_last = writer == Some(settings.instance())
            && reports.iter().all(|report| mirrors.others_stand_by(report, furthest.epoch));
        match unheard {
            _ if is_witnessed || is_last => {}
            None if reports.len() == 3 || is_writer => {}
            _ if let Some((writer, mirror)) = writer.zip(written_off.first())
                && is_witnessed_but_for(&[]) =>
            {
                return Err(Lack::WrittenOff(writer, *mirror));
            }
            Some(Lack::Answers) => return Err(writer.map_or(Lack::Answers, Lack::ThirdMirror)),
            Some(lack) => return Err(lack),
            None => return Err(writer.map_or(Lack::SecondCopy, Lack::LastPrimary)),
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
