//! When one copy of the log is written to, and whether it keeps up.

use std::time::Duration;

use tallow_wire::{Time, earliest};

/// A copy that has taken this long over a write loses its place to the next.
const LATE: Duration = Duration::from_millis(25);
/// A copy that no commit waits for is written to this often, or once this much has gathered.
const LAZY: Duration = Duration::from_secs(1);
const LAZY_BYTES: usize = 256 << 10;
/// How long a late copy stays last in line. It outlasts `LAZY`, so a slow copy stays there.
const PENALTY: Duration = Duration::from_secs(3);

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Prompt,
    WasLate,
    Late,
}

#[derive(Default)]
pub struct Pace {
    /// Since when the copy has had a write in flight and made no progress.
    waiting_since: Option<Time>,
    durable_tip: u64,
    late: bool,
    forgiven_at: Time,
    /// Since when there are batches that it has not been given.
    behind_since: Option<Time>,
    behind_bytes: usize,
}

impl Pace {
    pub fn observe(&mut self, now: Time, durable_tip: u64, in_flight: bool) {
        let is_late = |since: Option<Time>| since.is_some_and(|since| now >= since + LATE);
        if is_late(self.waiting_since) {
            self.forgiven_at = now + PENALTY;
        }
        if durable_tip != self.durable_tip || !in_flight {
            (self.durable_tip, self.waiting_since) = (durable_tip, in_flight.then_some(now));
        }
        self.late = is_late(self.waiting_since);
    }

    pub fn health(&self, now: Time) -> Health {
        match self.late {
            true => Health::Late,
            false if now < self.forgiven_at => Health::WasLate,
            false => Health::Prompt,
        }
    }

    pub fn fall_behind(&mut self, now: Time, bytes: usize) {
        self.behind_since.get_or_insert(now);
        self.behind_bytes += bytes;
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.behind_bytes >= LAZY_BYTES || self.behind_since.is_some_and(|since| now >= since + LAZY)
    }

    pub fn caught_up(&mut self) {
        (self.behind_since, self.behind_bytes) = (None, 0);
    }

    pub fn wrote(&mut self, now: Time) {
        self.caught_up();
        self.waiting_since.get_or_insert(now);
    }

    /// A copy that is not `writable` causes a round by itself when it can take more.
    pub fn deadline(&self, committing: bool, writable: bool) -> Option<Time> {
        let turns_late = self.waiting_since.filter(|_| committing && !self.late).map(|since| since + LATE);
        earliest([turns_late, self.behind_since.filter(|_| writable).map(|since| since + LAZY)])
    }
}
