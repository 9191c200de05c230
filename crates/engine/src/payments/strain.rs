//! When a node holds back new payments and retries, so that those it has taken on still finish.
//!
//! A stall of a moment refuses nothing. Only a backlog that lasts does.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use tallow_wire::{Budget, NodeId, Time};

use crate::switch::MOST_LAG;

/// In microseconds: the journal may be behind for half a second, and for a tenth of the time.
const PATIENCE: Budget = Budget::new(100_000, 500_000);
const SHEDDING: Duration = Duration::from_secs(1);
/// A payment that busy hops have turned away this many times in a row, which takes about half a second, is a
/// backlog to its receiver.
const BACKLOG_STREAK: u32 = 8;
/// Beyond these, retries are earned by bundles that get through. Otherwise the payments that an outage has held up
/// would all retry together, and keep the mesh too busy to deliver them.
const FREE_RETRIES: Budget = Budget::new(5, 50);
const RETRIES_PER_DELIVERY: u32 = 2;
const MOST_EARNED_RETRIES: u32 = 2_000;

#[derive(Debug)]
pub(super) struct Strain {
    free_retries: Budget,
    earned_retries: u32,
    patience: Budget,
    charged_at: Time,
    shedding_until: Time,
    /// How many payments make up the backlog to each receiver.
    backlogs: HashMap<NodeId, u32>,
}

impl Strain {
    pub fn new() -> Self {
        Self {
            free_retries: FREE_RETRIES,
            earned_retries: 0,
            patience: PATIENCE,
            charged_at: Time(0),
            shedding_until: Time(0),
            backlogs: HashMap::new(),
        }
    }

    /// Why a new payment to `receiver` is refused, if it is.
    pub fn refusal(&mut self, now: Time, lag: Duration, receiver: Option<NodeId>) -> Option<&'static str> {
        if let Some(excess) = lag.checked_sub(MOST_LAG) {
            let behind = excess.min(now.since(std::mem::replace(&mut self.charged_at, now)));
            if !self.patience.take(now, behind.as_micros().try_into().unwrap_or(u32::MAX)) {
                self.shedding_until = now + SHEDDING;
            }
            if now < self.shedding_until {
                return Some("the node's journal is behind");
            }
        }
        receiver
            .filter(|receiver| self.backlogs.contains_key(receiver))
            .map(|_| "the routes to the receiver are overloaded")
    }

    pub fn earn_retries(&mut self) {
        self.earned_retries = (self.earned_retries + RETRIES_PER_DELIVERY).min(MOST_EARNED_RETRIES);
    }

    pub fn take_retry(&mut self, now: Time) -> bool {
        self.free_retries.take(now, 1)
            || self.earned_retries.checked_sub(1).inspect(|left| self.earned_retries = *left).is_some()
    }

    /// Counts one more busy answer in a payment's `streak`, or ends the streak.
    pub fn count(&mut self, receiver: Option<NodeId>, streak: &mut u32, busy: bool) {
        let before = std::mem::replace(streak, if busy { *streak + 1 } else { 0 });
        match (receiver, before >= BACKLOG_STREAK, *streak >= BACKLOG_STREAK) {
            (Some(receiver), false, true) => *self.backlogs.entry(receiver).or_default() += 1,
            (Some(receiver), true, false) => self.leave_backlog(receiver),
            _ => {}
        }
    }

    fn leave_backlog(&mut self, receiver: NodeId) {
        if let Entry::Occupied(mut count) = self.backlogs.entry(receiver) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_stall_refuses_nothing_and_a_lasting_one_refuses_at_once() {
        let (mut strain, ms) = (Strain::new(), Duration::from_millis);
        let mut refused = |at, lag| strain.refusal(Time(0) + ms(at), ms(lag), None).is_some();
        assert!((0..500).all(|stalled| !refused(10_000 + stalled, stalled)));
        assert!(!refused(10_500, 5));
        let lasting: Vec<_> = (0..2_000).map(|since| refused(20_000 + since, 200)).collect();
        assert!(lasting[600..].iter().all(|refused| *refused));
        assert!(!refused(22_001, 5), "it ends with the backlog");
    }

    #[test]
    fn retries_beyond_a_few_must_be_earned() {
        let mut strain = Strain::new();
        let retries = |strain: &mut Strain| (0..1_000).filter(|_| strain.take_retry(Time(0))).count();
        assert_eq!(retries(&mut strain), 50);
        (0..10).for_each(|_| strain.earn_retries());
        assert_eq!(retries(&mut strain), 20);
    }

    #[test]
    fn a_backlog_to_one_receiver_refuses_only_payments_to_it() {
        let (mut strain, mut streak, [busy, idle]) =
            (Strain::new(), 0, [1, 2].map(|byte| Some(NodeId([byte; 16]))));
        (0..BACKLOG_STREAK).for_each(|_| strain.count(busy, &mut streak, true));
        assert!(strain.refusal(Time(0), Duration::ZERO, busy).is_some());
        assert!(strain.refusal(Time(0), Duration::ZERO, idle).is_none());
        strain.count(busy, &mut streak, false);
        assert!(strain.refusal(Time(0), Duration::ZERO, busy).is_none());
    }
}
