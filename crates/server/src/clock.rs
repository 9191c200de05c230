//! The host's wall clock.

use std::time::{Duration, UNIX_EPOCH};

use tallow_wire::WallTime;

pub fn since_1970() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn wall_time() -> WallTime {
    WallTime(0) + since_1970()
}
