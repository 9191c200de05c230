//! When the data folder gives up its vote.
//!
//! It votes only in a journal without standbys, since after a takeover it would be another disk. It leaves in a swap, as
//! a mirror does, and never comes back. Until then only its own instance may start.

use super::mirrors::{Mirrors, Seat};
use crate::JournalSettings;
use crate::epoch::Epoch;
use crate::failure::Failure;

/// Fewer could not do without one.
pub const LEAST_WITHOUT_FOLDER: usize = 3;
pub const MOST_WITH_FOLDER: usize = 3;

impl Mirrors {
    /// By the log that is being followed. That of an earlier release does not say, and with standbys any three of its
    /// mirrors hold every commit twice.
    pub fn seat_of_folder(&self) -> Seat {
        let has_too_few =
            self.has_list && self.lists().any(|list| list.mirrors().count() < LEAST_WITHOUT_FOLDER);
        let unsaid = if self.has_standbys && !has_too_few { Seat::Spare } else { Seat::Member };
        self.roster.folder.filter(|_| self.has_list).unwrap_or(unsaid)
    }

    /// Whether the log is of an earlier release, whose primary may have refilled a mirror without a poll.
    pub fn is_upgrade(&self) -> bool {
        self.has_standbys && self.has_list && self.roster.folder.is_none()
    }

    /// Whether the wanted mirrors are enough for the folder to do what it must. `writer` is the log's epoch.
    pub fn check_count(&self, settings: &JournalSettings, writer: Epoch) -> Result<(), Failure> {
        let (members, listed) = (self.voters().count(), self.wanted.mirrors.len());
        if self.has_list && self.roster.folder.is_some_and(|seat| seat != Seat::Member) {
            return Ok(());
        }
        let Some(standby) = &settings.standby else {
            return if listed > MOST_WITH_FOLDER { Err(Failure::MirrorCount) } else { Ok(()) };
        };
        let (key, writer) = (settings.key.public(), writer.writer().unwrap_or(1));
        let host = standby.address(writer).map_or("", host_of);
        if self.is_upgrade() && self.folder.votes() && writer != standby.instance {
            return Err(Failure::TwoMirrors { writer, host: host.into(), key });
        }
        let has_one_there = self.wanted.mirrors.iter().any(|mirror| host_of(&mirror.address) == host);
        let needed = mirrors_needed(if self.has_list { members } else { 0 }, has_one_there);
        if listed < needed { Err(Failure::TooFewCopies { needed, host: host.into(), key }) } else { Ok(()) }
    }
}

/// How many mirrors a journal that had so many needs once its data folder has left. A mirror takes the folder's place,
/// unless the folder's machine has one already.
pub fn mirrors_needed(had: usize, has_one_there: bool) -> usize {
    LEAST_WITHOUT_FOLDER.max(had.min(MOST_WITH_FOLDER) + usize::from(!has_one_there))
}

/// The machine that a `host:port` names.
pub fn host_of(address: &str) -> &str {
    match address.rsplit_once(':').map_or(address, |(host, _)| host) {
        "localhost" => "127.0.0.1",
        host => host,
    }
}
