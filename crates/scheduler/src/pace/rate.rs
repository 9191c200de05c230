//! How many things a second have happened lately.

use std::time::Duration;

use tallow_wire::Time;

/// The older a count, the less it weighs, and about this much of the past matters.
const MEMORY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Rate {
    weighed: f64,
    weighed_at: Time,
    added: usize,
}

impl Rate {
    pub fn add(&mut self, count: usize) {
        self.added += count;
    }

    pub fn per_second(&mut self, now: Time) -> f64 {
        let age = now.since(std::mem::replace(&mut self.weighed_at, now));
        let all = self.weighed + std::mem::take(&mut self.added) as f64;
        self.weighed = all / (1.0 + age.div_duration_f64(MEMORY));
        self.weighed / MEMORY.as_secs_f64()
    }
}
