//! Notices that a journal's primary has fallen silent, for its standbys.
//!
//! Silence is counted in the mirror's own ticks and not by the clock. So a mirror that was paused, or is short of a
//! core, does not blame its clients for what it has not read.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_wire::{PublicKey, Time};

use crate::clock::Uptime;
use crate::protocol::HEARTBEAT;

const TICK: Duration = Duration::from_millis(50);
/// A tick looks at each journal whose primary is falling silent, and at this many of the others in turn.
const JOURNALS_PER_TICK: usize = 100;

/// For a primary that sends heartbeats. Four may be lost or late.
pub const SILENCE: Duration = Duration::from_secs(1);
/// For one that sends none: it is replaying its log, or was started before it had standbys.
pub const LONG_SILENCE: Duration = Duration::from_secs(30);
/// For one whose connection has ended, in case it is only dialling again.
const AFTER_CLOSE: Duration = Duration::from_millis(100);
/// For one that this mirror has not heard since its own start.
const AFTER_START: Duration = Duration::from_secs(3);

const _: () = assert!(SILENCE.as_millis() >= 5 * HEARTBEAT.as_millis());

#[derive(Default)]
pub struct Liveness {
    /// For each journal that has had standbys, when it falls vacant.
    vacant_at: BTreeMap<PublicKey, Time>,
    /// It moves by one tick at a time, however late that comes.
    pub clock: Time,
    tick_at: Time,
    /// Unlike that clock, it keeps up with the true time while the mirror runs.
    pub uptime: Uptime,
}

impl Liveness {
    /// `is_claimed` is whether any run has ever claimed the journal here.
    pub fn track(&mut self, journal: PublicKey, is_claimed: bool) {
        let patience = if is_claimed { AFTER_START } else { Duration::ZERO };
        self.vacant_at.entry(journal).or_insert(self.clock + patience);
    }

    pub fn is_tracked(&self, journal: PublicKey) -> bool {
        self.vacant_at.contains_key(&journal)
    }

    pub fn expect_within(&mut self, journal: PublicKey, patience: Duration) {
        if let Some(vacant_at) = self.vacant_at.get_mut(&journal) {
            *vacant_at = self.clock + patience;
        }
    }

    pub fn primary_left(&mut self, journal: PublicKey) {
        if !self.is_vacant(journal) {
            self.expect_within(journal, AFTER_CLOSE);
        }
    }

    pub fn is_vacant(&self, journal: PublicKey) -> bool {
        self.vacant_at.get(&journal).is_some_and(|vacant_at| self.clock >= *vacant_at)
    }

    /// Whether a primary's heartbeats must now come another way, if it is alive.
    pub fn is_half_silent(&self, journal: PublicKey) -> bool {
        self.vacant_at.get(&journal).is_some_and(|vacant_at| self.clock + SILENCE / 2 >= *vacant_at)
    }

    /// The journals to look at, if a tick is due.
    pub fn tick(&mut self, now: Time) -> Vec<PublicKey> {
        if self.deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        (self.clock, self.tick_at) = (self.clock + TICK, now + TICK);
        let laps = self.vacant_at.len().div_ceil(JOURNALS_PER_TICK);
        let turn = (self.clock.0 / TICK.as_micros() as u64) as usize % laps;
        let is_due = |(place, (_, vacant_at)): &(usize, (_, &Time))| {
            place % laps == turn || (self.clock - TICK..=self.clock + SILENCE / 2).contains(vacant_at)
        };
        self.vacant_at.iter().enumerate().filter(is_due).map(|(_, (journal, _))| *journal).collect()
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.vacant_at.is_empty()).then_some(self.tick_at)
    }
}
