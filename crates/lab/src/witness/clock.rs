//! A peer's clock, as its Pings and Pongs show it to the node.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::LONGEST_EXPIRY;
use tallow_wire::Time;

/// Two monotonic clocks drift apart by no more than one part in this many.
const TOLERANCE: u32 = 2_000;

#[derive(Clone, Copy, Default)]
pub struct PeerClock {
    /// The peer's clock was at least the first time when the node's was the second.
    reading: Option<(Time, Time)>,
    /// How far recent readings have moved it forward.
    gained: Duration,
}

/// When a bundle expires at the node that sent it. Its deadline may come from an earlier reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    pub earliest: Time,
    pub latest: Time,
}

impl PeerClock {
    pub fn read(&mut self, now: Time, clock: Time) {
        let (theirs, ours) = self.reading.unwrap_or((clock, now));
        let age = now.since(ours);
        let aged = theirs + (age - age / TOLERANCE);
        let recent = if age < LONGEST_EXPIRY { self.gained } else { Duration::ZERO };
        self.gained = recent.saturating_add(clock.since(aged));
        self.reading = Some((clock.max(aged), now));
    }

    pub fn expiry(&self, deadline: Time) -> Expiry {
        let (theirs, ours) = self.reading.unwrap_or_default();
        let ahead = deadline.since(theirs);
        // The node has taken the tolerance off its deadline, which is much once a jump of time has aged the reading.
        Expiry { earliest: ours + ahead, latest: ours + ahead + ahead / (TOLERANCE - 1) + self.gained }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_expiry_gives_back_only_what_the_node_took_off_for_drift() {
        let mut clock = PeerClock::default();
        clock.read(Time(0), Time(0));
        for ahead in [7, 1_000, 34_560_000].map(Duration::from_secs) {
            let Expiry { latest, .. } = clock.expiry(Time(0) + (ahead - ahead / TOLERANCE));
            assert_eq!(latest, Time(0) + ahead);
        }
    }
}
