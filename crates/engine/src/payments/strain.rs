//! When a node holds back new payments and retries, so that those it has taken on still finish.
//!
//! A stall of a moment refuses nothing. Only a backlog that lasts does.

use std::time::Duration;

use tallow_wire::{Budget, Time};

use super::patience::Patience;
use crate::allowance::Allowance;
use crate::switch::MAX_LAG;

const MAX_STALL: Duration = Duration::from_millis(500);
/// 8,000 a second is about a third of what a node can send, so that new payments have the rest.
const BACKLOG_GAP: Duration = Duration::from_micros(125);
const BACKLOG_AT_ONCE: u32 = 500;
const FREE_TRIES: Budget = Budget::new(5, 50);
/// In the units that deliveries earn.
const TRY: u32 = 16;
const MAX_SAVED_TRIES: u32 = 2_000;

#[derive(Debug)]
pub(super) struct Strain {
    /// Otherwise the payments that an outage has held up would all retry together, and keep the mesh too busy to
    /// deliver them.
    pub retries: Allowance,
    /// For tries on corridors that are blocked. They have their own, so that they take none of the above.
    pub scouts: Allowance,
    last_turn: Time,
    patience: Patience,
}

impl Strain {
    pub fn new() -> Self {
        let tries = || Allowance::new(FREE_TRIES, TRY, MAX_SAVED_TRIES);
        Self { retries: tries(), scouts: tries(), last_turn: Time(0), patience: Patience::new(MAX_STALL) }
    }

    /// Whether the journal is behind, and has been for too long.
    pub fn is_behind(&mut self, now: Time, lag: Duration) -> bool {
        let Some(excess) = lag.checked_sub(MAX_LAG) else { return false };
        self.patience.wear(now, excess);
        self.patience.is_lost(now)
    }

    /// Books a turn for a payment that has waited, and returns it unless it is now. Otherwise the end of an outage
    /// would let tens of thousands go at once, and put this node's own journal behind.
    pub fn join_backlog(&mut self, now: Time) -> Option<Time> {
        self.last_turn = self.last_turn.max(now - BACKLOG_GAP * BACKLOG_AT_ONCE) + BACKLOG_GAP;
        Some(self.last_turn).filter(|turn| *turn > now)
    }

    /// A bundle has got through.
    pub fn earn_tries(&mut self) {
        self.retries.earn(2 * TRY);
        self.scouts.earn(TRY / 16);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_stall_refuses_nothing_and_a_lasting_one_refuses_at_once() {
        let (mut strain, ms) = (Strain::new(), Duration::from_millis);
        let mut refused = |at, lag| strain.is_behind(Time(0) + ms(at), ms(lag));
        assert!((0..500).all(|stalled| !refused(10_000 + stalled, stalled)));
        assert!(!refused(10_500, 5));
        let lasting: Vec<_> = (0..2_000).map(|since| refused(20_000 + since, 200)).collect();
        assert!(lasting[600..].iter().all(|refused| *refused));
        assert!(!refused(22_001, 5), "it ends with the backlog");
    }

    #[test]
    fn retries_beyond_a_few_must_be_earned() {
        let mut strain = Strain::new();
        let retries = |strain: &mut Strain| (0..1_000).filter(|_| strain.retries.take(Time(0))).count();
        assert_eq!(retries(&mut strain), 50);
        (0..10).for_each(|_| strain.earn_tries());
        assert_eq!(retries(&mut strain), 20);
    }
}
