//! When to ask again for the makers that this node itself uses or subscribes to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_wire::{NodeId, Time};

use super::snapshot::Held;

/// The least time between an answer and the next ask that it leads to.
pub const ASK_GAP: Duration = Duration::from_millis(200);
/// A quote this long after a snapshot arrived is for another payment than the one that fetched it.
const STEADY_USE: Duration = Duration::from_millis(100);
const MAX_FAILED: usize = 8;
const MARGIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Interest {
    /// The route of the last ask, if it brought a live snapshot.
    pub via: Option<Vec<NodeId>>,
    /// The routes of the asks that have failed since, oldest first.
    pub failed: Vec<Vec<NodeId>>,
    round_trip: Duration,
    /// When it was last asked for or answered.
    pub active: Time,
    timer: Option<Time>,
}

#[derive(Default)]
pub(super) struct Refresh {
    pub makers: BTreeMap<NodeId, Interest>,
    timers: BTreeSet<(Time, NodeId)>,
}

impl Refresh {
    /// Plans to replace a snapshot just before it expires, if it is in steady use.
    pub fn note_use(&mut self, now: Time, maker: NodeId, held: &Held) {
        let interest = self.makers.entry(maker).or_default();
        if interest.timer.is_none() && now.since(interest.active) >= STEADY_USE {
            let at = (held.until - MARGIN - 2 * interest.round_trip).max(interest.active + ASK_GAP);
            self.plan(maker, at);
        }
    }

    pub fn note_answer(
        &mut self,
        now: Time,
        maker: NodeId,
        (via, worked): (Vec<NodeId>, bool),
        round_trip: Duration,
    ) {
        let interest = self.makers.entry(maker).or_default();
        let kept = if worked { 0 } else { MAX_FAILED - 1 };
        interest.failed.drain(..interest.failed.len().saturating_sub(kept));
        interest.failed.extend((!worked).then(|| via.clone()));
        (interest.via, interest.round_trip, interest.active) = (worked.then_some(via), round_trip, now);
        if let Some(at) = interest.timer.take() {
            self.timers.remove(&(at, maker));
        }
    }

    /// Plans the next ask for a subscription to a maker that is not a peer: when its next snapshot is likely out.
    pub fn keep_up(&mut self, now: Time, maker: NodeId, held: Option<&Held>) {
        let at = held.map_or(now + 2 * ASK_GAP, |held| {
            let life = held.snapshot.head.expires.since(held.snapshot.head.issued);
            (held.until - life * 2 / 3 + ASK_GAP / 4).max(now + ASK_GAP)
        });
        self.plan(maker, at);
    }

    pub fn plan(&mut self, maker: NodeId, at: Time) {
        let interest = self.makers.entry(maker).or_default();
        if interest.timer.is_none() {
            interest.timer = Some(at);
            self.timers.insert((at, maker));
        }
    }

    pub fn due(&mut self, now: Time) -> Option<NodeId> {
        self.deadline().filter(|at| *at <= now)?;
        let (_, maker) = self.timers.pop_first()?;
        let interest = self.makers.entry(maker).or_default();
        (interest.timer, interest.active) = (None, now);
        Some(maker)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.first().map(|(at, _)| *at)
    }
}
