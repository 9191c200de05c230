//! The host's clocks.

use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tallow_wire::WallTime;

pub fn since_1970() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn wall_time() -> WallTime {
    WallTime(0) + since_1970()
}

/// It never steps, and unlike `Instant` it counts the time for which the machine was suspended.
pub fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    clock_gettime(clock).try_into().expect("it counts from zero")
}
