//! How many connections a process has heard lately. With many, a pause gathers their work. With few, it only makes them wait.

use std::time::Duration;

use tallow_journal::Heard;
use tallow_wire::Time;

const WINDOW: Duration = Duration::from_millis(250);
/// Of the 64 places into which connections fall.
const FEW: u32 = 16;
const MANY: u32 = 40;

#[derive(Default)]
pub struct Callers {
    heard: Heard,
    since: Time,
    in_last_window: u32,
}

impl Callers {
    pub fn hear(&mut self, more: Heard) {
        self.heard = self.heard.and_all(more);
    }

    /// From 0 with few to 1 with many.
    pub fn share(&mut self, now: Time) -> f64 {
        if now >= self.since + WINDOW {
            let heard = std::mem::take(&mut self.heard).places();
            self.in_last_window = if now < self.since + 2 * WINDOW { heard } else { 0 };
            self.since = now;
        }
        f64::from(self.in_last_window.clamp(FEW, MANY) - FEW) / f64::from(MANY - FEW)
    }
}
