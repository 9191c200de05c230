//! How long a round takes in a node's requests.

use std::time::Duration;

use tallow_wire::Time;

/// A payment needs several rounds, so a backlog that made rounds long would delay it several times over.
const USUAL: Duration = Duration::from_millis(2);
/// When other work has made the rounds long anyway, requests get this part of its time, so that they are not starved.
const PARTS_OF_OTHER_WORK: u32 = 3;
const LONGEST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Intake {
    /// When the last round stopped taking requests in, if it left any.
    cut_short: Option<Time>,
}

impl Intake {
    /// For how long to take requests in, from `now`. Those that will wait or be refused bring no other work, and must not
    /// queue where nothing refuses them.
    pub fn allowance(&self, now: Time, will_wait: bool) -> Duration {
        if will_wait {
            return LONGEST;
        }
        let other_work = self.cut_short.map_or(Duration::ZERO, |at| now.since(at));
        (other_work / PARTS_OF_OTHER_WORK).clamp(USUAL, LONGEST)
    }

    pub fn has_backlog(&self) -> bool {
        self.cut_short.is_some()
    }

    pub fn end(&mut self, now: Time, has_backlog: bool) {
        self.cut_short = has_backlog.then_some(now);
    }
}
