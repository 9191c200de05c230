//! Where a run's time went: `tallow drill --timing`.
//!
//! One payment in so many is followed, by its client and by every node on its way. Each times only what it sees, on its
//! own clock, so no two clocks are ever compared. The time on links is what is left. See `journal/timing.md`.

mod follower;
mod journey;
mod last;
mod machines;
mod statistics;
mod table;
mod text;
mod waits;

pub use follower::{Follower, Note};
pub use journey::Step;
pub use machines::{Period, Stolen, Threads, Ticks, Usage};
use serde::{Deserialize, Serialize};
pub use statistics::Spread;
pub use table::{Limit, PhaseRow, Timing};
use tallow_engine::business::Id;
use tallow_journal::EntryKey;
pub use text::Table;
pub use waits::Waits;

use crate::plan::Plan;
use crate::traffic::payments_per_s;

/// About this many payments of a run are followed, so that its slowest 1% are a few hundred.
const FOLLOWED: f64 = 40_000.0;

/// Which payments are followed. Every process of a run comes to the same choice by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sampling {
    pub one_in: u64,
}

/// A followed payment. It is short, since the records hold it once for each hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(u64);

/// What one machine saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub usage: Usage,
    /// The rest is empty unless the run was timed.
    pub waits: Waits,
    /// By the node that took them.
    pub notes: Vec<(usize, Vec<Note>)>,
}

impl Sampling {
    pub fn of(plan: &Plan) -> Self {
        let traffic = &plan.scenario.traffic;
        Self { one_in: (payments_per_s(traffic) * traffic.seconds / FOLLOWED).ceil().max(1.0) as u64 }
    }

    /// A relay can work out a payment's id from any of its bundles.
    fn by_id(self, id: Id) -> Option<Tag> {
        self.by_hash(word(id.as_bytes()))
    }

    /// A payment that has sent nothing has no id, and only its sender knows of it.
    fn of_sent(self, sender: usize, id: Option<Id>, key: impl FnOnce() -> EntryKey) -> Option<Tag> {
        id.map_or_else(|| self.by_hash(word(&key()) ^ scramble(sender as u64)), |id| self.by_id(id))
    }

    fn by_hash(self, hash: u64) -> Option<Tag> {
        hash.is_multiple_of(self.one_in).then_some(Tag(hash >> 22))
    }
}

fn word(hash: &EntryKey) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("a key is longer than a word"))
}

/// Fibonacci hashing.
fn scramble(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
