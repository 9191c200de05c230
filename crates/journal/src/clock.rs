//! The journal's time, which each run carries on from the last and tells its mirrors.
//!
//! A mirror that is put back together with its memory does not know it. But it has not counted the time between.

use std::time::Duration;

use tallow_wire::Time;

/// How far the journal's time is ahead of a local clock, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Clock(i128);

impl Clock {
    /// The one that reads `reading` at `local`.
    pub fn set(reading: Time, local: Time) -> Self {
        Self(i128::from(reading.0) - i128::from(local.0))
    }

    pub fn read(self, local: Time) -> Time {
        Time((i128::from(local.0) + self.0).clamp(0, u64::MAX.into()) as u64)
    }

    pub fn gap_to(self, other: Self) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0).try_into().unwrap_or(u64::MAX))
    }

    /// A reading that came late is behind, so it moves the clock back only as far as drift could need.
    pub fn follow(self, later: Self) -> Self {
        const MAX_STEP_BACK_MICROS: i128 = 10_000;
        later.max(Self(self.0 - MAX_STEP_BACK_MICROS))
    }
}

/// A mirror whose count is this far off may have been put back together with its memory.
pub const LOST_TIME: Duration = Duration::from_secs(2);
/// A mirror counts at least this often, and no more than twice as much at once. Its machine's clock may jump.
const TICK: Duration = Duration::from_millis(500);

/// The time for which a mirror has run.
#[derive(Default)]
pub struct Uptime {
    pub counted: Time,
    counted_at: Time,
}

impl Uptime {
    pub fn count(&mut self, now: Time) {
        self.counted = self.counted + now.since(self.counted_at).min(2 * TICK);
        self.counted_at = now;
    }

    pub fn deadline(&self) -> Time {
        self.counted_at + TICK
    }
}
