//! The peers that leave a node's Ping unanswered.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_wire::Time;

/// The least that a node waits for a Pong before it takes the peer for silent.
const PATIENCE: Duration = Duration::from_millis(150);
/// Each look scans the flights, so it stands for this long.
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Silences {
    /// By peer, the first Ping since it was last heard.
    pinged: BTreeMap<usize, Time>,
    next_look: Time,
}

impl Silences {
    pub fn ping(&mut self, now: Time, peer: usize) {
        self.pinged.entry(peer).or_insert(now);
    }

    pub fn end(&mut self, peer: usize) {
        self.pinged.remove(&peer);
    }

    /// Those that the node may take for silent before the next look, if one is due.
    pub fn look(&mut self, now: Time) -> Vec<usize> {
        if now < self.next_look {
            return Vec::new();
        }
        self.next_look = now + BETWEEN_LOOKS;
        self.pinged
            .iter()
            .filter(|(_, at)| **at + PATIENCE <= self.next_look)
            .map(|(peer, _)| *peer)
            .collect()
    }
}
