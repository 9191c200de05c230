//! How busy the whole machine is. That is the price of a round: nothing on an idle one, and others' time on a full one.

use std::time::Duration;
use std::{fs, thread};

use tallow_wire::Time;

const SAMPLE: Duration = Duration::from_millis(250);

pub struct Crowding {
    cores: f64,
    read_at: Time,
    idle_s: Option<f64>,
    share: f64,
}

impl Crowding {
    pub fn new(now: Time) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from) as f64;
        let idle_s = idle_s();
        // A system that does not say is taken to be partly busy.
        Self { cores, read_at: now, idle_s, share: if idle_s.is_some() { 0.0 } else { 0.3 } }
    }

    /// The share of the cores that was lately at work, waiting for a disk, or taken by the host.
    pub fn share(&mut self, now: Time) -> f64 {
        let span = now.since(self.read_at);
        if span >= SAMPLE {
            self.read_at = now;
            if let (Some(before), Some(after)) = (std::mem::replace(&mut self.idle_s, idle_s()), self.idle_s)
            {
                let idle_cores = (after - before) / span.as_secs_f64();
                self.share = self.share.midpoint((1.0 - idle_cores / self.cores).clamp(0.0, 1.0));
            }
        }
        self.share
    }
}

/// How long all cores together have been idle.
fn idle_s() -> Option<f64> {
    fs::read_to_string("/proc/uptime")
        .ok()?
        .split_whitespace()
        .nth(1)?
        .parse()
        .ok()
        .filter(|s: &f64| s.is_finite())
}
