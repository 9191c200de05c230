//! Times a mirror's syncs. Less work would not shorten a slow one, so its clients count it as distance.

use std::ops::Range;
use std::time::Duration;

use tallow_wire::Time;

/// A quicker one is not told apart from the waits of a busy machine, and a slower one is an outage.
const SLOW: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(500);

#[derive(Default)]
pub struct Syncs {
    began: Option<Time>,
    last: [Duration; 2],
}

impl Syncs {
    pub fn observe(&mut self, now: Time, is_writing: bool) {
        if is_writing {
            self.began.get_or_insert(now);
        } else if let Some(began) = self.began.take() {
            self.last = [now.since(began), self.last[0]];
        }
    }

    /// Zero unless they are slow.
    pub fn time(&self) -> Duration {
        self.last.into_iter().filter(|took| SLOW.contains(took)).max().unwrap_or_default()
    }
}
