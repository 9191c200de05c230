//! How soon a change of the table is passed on.
//!
//! Each message wakes a node, and the larger a network is, the more often something changes in it. So news of more
//! nodes is prompt, and so are the first few other changes. But while fees and lanes keep changing, a large network
//! passes them on in batches, and a node's messages follow its own peers.

use std::time::Duration;

use tallow_wire::Time;

/// A link carries a batch this often for each node of the table.
const PER_NODE: Duration = Duration::from_millis(10);
/// The shortest and the longest gap between a node's pulls for mere changes.
const PULL_GAPS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
const LONGEST_SUMMARY_GAP: Duration = Duration::from_secs(120);

/// Turns that each take some time, which may be spent a little in advance.
pub(super) struct Pace {
    spent_until: Time,
    advance: Duration,
}

impl Pace {
    pub const PULLS: Self = Self { spent_until: Time(0), advance: Duration::from_secs(16) };
    pub const SUMMARIES: Self = Self { spent_until: Time(0), advance: LONGEST_SUMMARY_GAP };

    pub fn next_turn(&self) -> Time {
        self.spent_until - self.advance
    }

    pub fn spend(&mut self, now: Time, gap: Duration) {
        self.spent_until = self.spent_until.max(now) + gap;
    }
}

/// Whether any node's pulls may have to wait, in a network of this size.
pub(super) fn is_paced(nodes: usize) -> bool {
    pull_gap(nodes, 1) > PULL_GAPS.0
}

pub(super) fn pull_gap(nodes: usize, peers: usize) -> Duration {
    (PER_NODE * nodes as u32 / peers.max(1) as u32).clamp(PULL_GAPS.0, PULL_GAPS.1)
}

/// Between summaries to peers that have yet to act on the last.
pub(super) fn summary_gap(nodes: usize) -> Duration {
    (PER_NODE * nodes as u32).min(LONGEST_SUMMARY_GAP)
}
