//! How many connections a process has heard lately. With many, a pause gathers their work. With few, it only makes them wait.

use std::time::Duration;

use tallow_wire::{Conn, Time};

const WINDOW: Duration = Duration::from_millis(250);
/// Of the 64 places into which connections fall.
const FEW: u32 = 16;
const MANY: u32 = 40;

/// A sketch of a set of connections.
#[derive(Clone, Copy, Default)]
pub struct Heard(u64);

impl Heard {
    pub fn and(self, conn: Conn) -> Self {
        // Fibonacci hashing, since numbers may be any multiple apart.
        Self(self.0 | 1 << (conn.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58))
    }
}

#[derive(Default)]
pub struct Callers {
    heard: Heard,
    since: Time,
    in_last_window: u32,
}

impl Callers {
    pub fn hear(&mut self, more: Heard) {
        self.heard.0 |= more.0;
    }

    /// From 0 with few to 1 with many.
    pub fn share(&mut self, now: Time) -> f64 {
        if now >= self.since + WINDOW {
            let heard = std::mem::take(&mut self.heard).0.count_ones();
            self.in_last_window = if now < self.since + 2 * WINDOW { heard } else { 0 };
            self.since = now;
        }
        f64::from(self.in_last_window.clamp(FEW, MANY) - FEW) / f64::from(MANY - FEW)
    }
}
