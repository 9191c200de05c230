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
        let earliest = ours + deadline.since(theirs);
        Expiry { earliest, latest: earliest + self.gained }
    }
}
