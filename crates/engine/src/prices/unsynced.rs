//! Snapshots numbered ahead of this node's clock, which are not used until their numbers are on disk.
//!
//! A start refuses every number that its clock has passed. Only the journal can rule out these ones.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_journal::{Position, Urgency};
use tallow_wire::{NodeId, Time};

use super::asks::Ask;
use super::snapshot::Held;
use super::{Port, Record};

const MOST_WAITING: usize = 256;
const LONGEST_WAIT: Duration = Duration::from_secs(1);

struct Waiting {
    maker: NodeId,
    held: Held,
    since: Time,
    written_at: Option<Position>,
    asks: Vec<Ask>,
}

/// The end of a wait. There is no snapshot if its commit took too long.
pub(super) struct Released {
    pub maker: NodeId,
    pub held: Option<Held>,
    pub asks: Vec<Ask>,
}

#[derive(Default)]
pub(super) struct Unsynced(VecDeque<Waiting>);

impl Unsynced {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_WAITING
    }

    pub fn push(&mut self, now: Time, maker: NodeId, held: Held) {
        self.0.push_back(Waiting { maker, held, since: now, written_at: None, asks: Vec::new() });
    }

    /// The asks that end when this maker's latest snapshot is released, if one waits.
    pub fn asks_for(&mut self, maker: NodeId) -> Option<&mut Vec<Ask>> {
        self.0.iter_mut().rfind(|waiting| waiting.maker == maker).map(|waiting| &mut waiting.asks)
    }

    pub fn deadline(&self) -> Option<Time> {
        let is_written = self.0.back()?.written_at.is_some();
        Some(if is_written { self.0[0].since + LONGEST_WAIT } else { Time(0) })
    }

    pub fn write(&mut self, port: &mut impl Port) {
        for waiting in self.0.iter_mut().filter(|waiting| waiting.written_at.is_none()) {
            let record = Record::Seen { maker: waiting.maker, sequence: waiting.held.snapshot.head.sequence };
            waiting.written_at = Some(port.append(Urgency::Now, record));
        }
    }

    pub fn release(&mut self, now: Time, committed: Position) -> Option<Released> {
        let first = self.0.front()?;
        let is_durable = first.written_at.is_some_and(|position| position <= committed);
        if !is_durable && now < first.since + LONGEST_WAIT {
            return None;
        }
        let Waiting { maker, held, asks, .. } = self.0.pop_front()?;
        Some(Released { maker, held: is_durable.then_some(held), asks })
    }
}
