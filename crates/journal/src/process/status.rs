//! How a journal is doing, for its operator.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{PublicKey, Time};

use super::connection::Connection;
use super::mirrors::Mirrors;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalStatus {
    /// What a process that is not ready waits for.
    pub waiting_for: Option<String>,
    pub epoch: u64,
    /// Since the process started.
    pub commits: u64,
    pub lag: Duration,
    /// Commits have stopped, so the process refuses new work.
    pub stalled: bool,
    pub mirrors: Vec<MirrorStatus>,
    /// The listed mirrors that commits do not count on. One that is being filled becomes `caught_up`.
    #[serde(default)]
    pub spares: Vec<MirrorStatus>,
    /// None for a process that has no standbys and is none.
    #[serde(default)]
    pub standby: Option<StandbyStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyStatus {
    pub instance: u8,
    /// False once this instance has begun to start as the primary.
    pub is_standby: bool,
    /// Whether a mirror hears an instance that has the journal.
    pub has_primary: bool,
    /// Those that two mirrors hear, and that hold nearly all of the history.
    pub warm_standbys: u8,
    /// Whether a standby would take over if the primary's machine were lost now.
    pub can_take_over: bool,
}

impl StandbyStatus {
    pub(super) fn of(instance: u8, is_standby: bool, mirrors: &Mirrors, now: Time) -> Self {
        // A standby does not follow changes of mirrors, but only those in use hear the primary.
        let is_sound = |to: &&Connection| {
            if is_standby {
                to.report.is_some_and(|it| it.presence.is_served && it.durable.log.is_some())
            } else {
                to.is_caught_up(now)
            }
        };
        let sound = mirrors.links.iter().filter(|link| is_standby || link.seat.votes());
        let sound = sound.flat_map(|link| &link.connection).filter(is_sound);
        let mut counts: Vec<_> = sound.filter_map(|to| Some(to.report?.presence.warm_standbys)).collect();
        counts.sort_unstable();
        let warm_standbys = counts.iter().nth_back(1).copied().unwrap_or(0);
        let has_primary =
            mirrors.links.iter().filter_map(|link| link.report()).any(|it| it.presence.is_served);
        Self { instance, is_standby, has_primary, warm_standbys, can_take_over: warm_standbys > 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorStatus {
    pub key: PublicKey,
    pub connected: bool,
    /// It takes writes, has no known damage, and lacks nothing that is over a few seconds old.
    pub caught_up: bool,
    /// Why it takes no writes from this journal, if it has said so.
    pub refusal: Option<String>,
}
