//! Snapshots that are not used or passed on until their numbers are on disk.
//!
//! A clock can be set back across a crash, so only the journal can rule out a lower number afterwards.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_wire::{NodeId, Time};

use super::asks::Ask;
use super::port::{Port, Record};
use super::snapshot::Held;

const MAX_WAITING: usize = 256;
const MAX_WAIT: Duration = Duration::from_secs(1);

#[derive(PartialEq)]
enum Stage {
    Unwritten,
    Written,
    Durable,
}

struct Waiting {
    maker: NodeId,
    held: Held,
    /// Until then asks wait for it. The snapshot itself waits for as long as its commit takes.
    awaited_until: Option<Time>,
    stage: Stage,
    asks: Vec<Ask>,
}

/// The end of a wait. There is no snapshot yet if its commit is slow.
pub(super) struct Released {
    pub maker: NodeId,
    pub held: Option<Held>,
    pub asks: Vec<Ask>,
}

#[derive(Default)]
pub(super) struct Unsynced(VecDeque<Waiting>);

impl Unsynced {
    /// Half of the places are kept for makers that this node wants for itself. One whose commit is slow gives way.
    pub fn is_full(&self, is_wanted: bool) -> bool {
        let slow = self.0.partition_point(|waiting| waiting.awaited_until.is_none());
        self.0.len() - slow >= if is_wanted { MAX_WAITING } else { MAX_WAITING / 2 }
    }

    pub fn find(&mut self, bytes: &[u8]) -> Option<&mut Held> {
        self.0.iter_mut().map(|waiting| &mut waiting.held).rfind(|held| held.bytes == bytes)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Held> {
        self.0.iter().map(|waiting| &waiting.held)
    }

    pub fn push(&mut self, now: Time, maker: NodeId, held: Held) {
        self.0.drain(..self.0.len().saturating_sub(MAX_WAITING - 1));
        self.0.push_back(Waiting {
            maker,
            held,
            awaited_until: Some(now + MAX_WAIT),
            stage: Stage::Unwritten,
            asks: Vec::new(),
        });
    }

    /// The asks that end when this maker's latest snapshot is released, if one waits.
    pub fn asks_for(&mut self, maker: NodeId) -> Option<&mut Vec<Ask>> {
        self.0
            .iter_mut()
            .rfind(|it| it.maker == maker && it.awaited_until.is_some())
            .map(|waiting| &mut waiting.asks)
    }

    pub fn deadline(&self) -> Option<Time> {
        let (first, last) = (self.0.front()?, self.0.back()?);
        let has_work = first.stage == Stage::Durable || last.stage == Stage::Unwritten;
        if has_work { Some(Time(0)) } else { self.0.iter().find_map(|waiting| waiting.awaited_until) }
    }

    pub fn write(&mut self, port: &mut impl Port) {
        for waiting in self.0.iter_mut().filter(|waiting| waiting.stage == Stage::Unwritten) {
            port.commit(Record::Seen { maker: waiting.maker, sequence: waiting.held.snapshot.head.sequence });
            waiting.stage = Stage::Written;
        }
    }

    pub fn on_durable(&mut self, maker: NodeId, sequence: u64) {
        let is_it = |it: &&mut Waiting| (it.maker, it.held.snapshot.head.sequence) == (maker, sequence);
        if let Some(waiting) = self.0.iter_mut().find(is_it) {
            waiting.stage = Stage::Durable;
        }
    }

    pub fn release(&mut self, now: Time) -> Option<Released> {
        if let Some(Waiting { maker, held, asks, .. }) = self.0.pop_front_if(|it| it.stage == Stage::Durable)
        {
            return Some(Released { maker, held: Some(held), asks });
        }
        let slow = self.0.iter_mut().find(|waiting| waiting.awaited_until.is_some())?;
        slow.awaited_until.take_if(|until| *until <= now)?;
        Some(Released { maker: slow.maker, held: None, asks: std::mem::take(&mut slow.asks) })
    }
}
