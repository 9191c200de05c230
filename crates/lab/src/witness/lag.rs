//! Times a lane's earnings from the Fulfill to the capture. A wait that spans a restart is not seen.

use std::time::Duration;

use tallow_ledger::Hold;
use tallow_money::Total;
use tallow_wire::Time;

#[derive(Default)]
pub struct Lag {
    /// The first Fulfill that no capture has asked for.
    earned_at: Option<Time>,
    /// The total that was asked for, and the first Fulfill that it covers.
    asked: Option<(Total, Time)>,
}

impl Lag {
    pub fn earn(&mut self, now: Time) {
        self.earned_at.get_or_insert(now);
    }

    pub fn capture(&mut self, total: Total) {
        let first = self.asked.map(|(_, first)| first).or(self.earned_at.take());
        self.asked = first.map(|first| (total, first));
    }

    pub fn settle(&mut self, now: Time, hold: &Hold) -> Option<Duration> {
        self.asked.take_if(|(total, _)| *total <= hold.captured).map(|(_, first)| now.since(first))
    }
}
