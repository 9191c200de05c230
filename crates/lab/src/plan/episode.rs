//! Faults with their targets and times, and what they add up to at any moment.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::WallTime;

use super::{Instance, Process};
use crate::scenario::{Act, Disk, Fault, Limp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    /// With all its standbys.
    Process(Process),
    /// One instance of a process that has standbys.
    Instance(Instance),
    /// The price of one method's asset.
    Price(usize),
    Traffic,
    Corridors,
}

/// One fault on one target, on the run's clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Episode {
    pub from: Duration,
    /// `Duration::MAX` if it is never undone.
    pub until: Duration,
    pub fault: Fault,
}

impl Episode {
    /// The first moment after `at` when one of them begins or ends.
    pub fn next_edge(episodes: &[Self], at: Duration) -> Option<Duration> {
        episodes.iter().flat_map(|episode| [episode.from, episode.until]).filter(|&edge| edge > at).min()
    }

    pub fn performs(episodes: &[Self], at: Duration, act: Act) -> bool {
        in_force(episodes, at).any(|fault| matches!(fault, Fault::Hostile(acts) if acts.contains(&act)))
    }
}

/// All that is wrong with a process at one moment. Overlapping events add up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Condition {
    /// With the disk of the earliest kill that is in force. Only the kill that finds the process alive counts.
    pub dead: Option<Disk>,
    pub paused: bool,
    pub limp: Option<Limp>,
    /// The share of its machine's cores that is taken away.
    pub stolen: Option<f64>,
    /// Nothing that it sends arrives.
    pub mute: bool,
    /// Nothing that is sent to it arrives.
    pub deaf: bool,
    pub sync_delay: Duration,
    pub disk_full: bool,
    pub skew_ms: i64,
    pub feed_stalled: bool,
    /// The `funding` of a `short` event.
    pub short: Option<f64>,
    pub acts: BTreeSet<Act>,
}

impl Condition {
    pub fn at(episodes: &[Episode], at: Duration) -> Self {
        let mut now = Self::default();
        for fault in in_force(episodes, at) {
            match *fault {
                Fault::Kill(disk) => now.dead = now.dead.or(Some(disk)),
                Fault::Pause => now.paused = true,
                Fault::Cut { one_way } => (now.mute, now.deaf) = (true, now.deaf || !one_way),
                Fault::DiskSlow { ms } => now.sync_delay += Duration::from_secs_f64(ms / 1e3),
                Fault::DiskFull => now.disk_full = true,
                Fault::Short { funding } => {
                    now.short = Some(now.short.map_or(funding, |other| other.min(funding)))
                }
                Fault::FeedStall => now.feed_stalled = true,
                Fault::ClockSkew { ms } => now.skew_ms += ms,
                Fault::Hostile(ref acts) => now.acts.extend(acts),
                Fault::Limp(limp) => now.limp = Some(limp),
                Fault::Steal { share } => {
                    now.stolen = Some(1.0 - (1.0 - now.stolen.unwrap_or(0.0)) * (1.0 - share))
                }
                Fault::Surge { .. } | Fault::PriceJump { .. } | Fault::Shift { .. } => {}
            }
        }
        now
    }

    /// Whether it is paused, or in the still part of its limp.
    pub fn stands_still(&self, at: Duration) -> bool {
        self.paused || self.limp.is_some_and(|limp| limp.phase(at).0)
    }

    /// What the process's wall clock shows.
    pub fn skewed(&self, wall: WallTime) -> WallTime {
        WallTime(wall.0.saturating_add_signed(self.skew_ms))
    }

    /// Honest, running and not cut off. A full disk stops a process, so it is not running.
    pub fn is_sound(&self) -> bool {
        self.acts.is_empty() && self.dead.is_none() && !self.paused && !self.mute && !self.disk_full
    }
}

pub(super) fn in_force(episodes: &[Episode], at: Duration) -> impl Iterator<Item = &Fault> {
    episodes
        .iter()
        .filter(move |episode| (episode.from..episode.until).contains(&at))
        .map(|episode| &episode.fault)
}
