//! Corridors on which nothing is getting through, such as those to a dead node or over a dead hub's holds.
//!
//! Their payments pile up, and if each kept searching and trying, they would use up what the others need. So
//! they wait while scouts, ever further apart, try for all of them. One delivery lets them all go.

use std::collections::HashMap;
use std::time::Duration;

use tallow_money::{Method, Name, Total};
use tallow_wire::{NodeId, Time};

use crate::allowance::Allowance;

/// This many failed tries in a row block a corridor.
const FAILURES: u32 = 4;
/// Scouts are this part of the blockage's age apart, so the end of a short one is noticed soon.
const GAPS_PER_AGE: u32 = 8;
const MIN_GAP: Duration = Duration::from_millis(10);
const MAX_GAP: Duration = Duration::from_secs(1);
/// From this age, a corridor that is busy takes no new payments.
const LASTING: Duration = Duration::from_secs(1);
/// A corridor gets a scout this often whatever the allowance.
const MAX_UNSCOUTED: Duration = Duration::from_secs(4);
/// A corridor with no failure for this long has no payment waiting.
const FORGOTTEN: Duration = Duration::from_secs(10);
/// Beyond these, a corridor's payments only back off one by one.
const MAX_BLOCKAGES: usize = 65_536;

/// The account is part of it, so that one customer's hopeless payments hold up nobody else's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Corridor {
    pub account: Name,
    pub from: Method,
    pub to: (NodeId, Method),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// Nothing lasting is in the way.
    Open,
    Scout,
    /// Ask again in about this long.
    Wait(Duration),
}

#[derive(Debug, Default)]
pub(super) struct Blockages {
    by_corridor: HashMap<Corridor, Blockage>,
    swept_at: Time,
}

#[derive(Debug)]
struct Blockage {
    failures: u32,
    since: Time,
    failed_at: Time,
    /// A smaller bundle may still fit.
    least_failed: Total,
    /// The last failure was for load, which is the throttle's business at first.
    is_busy: bool,
    /// Payments that have not been tried take turns of their own: what stops the others may not stop them.
    retried_at: Time,
    first_tried_at: Time,
}

impl Blockages {
    pub fn failed(&mut self, now: Time, corridor: Corridor, value: Total, is_busy: bool) {
        if now >= self.swept_at + FORGOTTEN {
            self.by_corridor.retain(|_, blockage| blockage.is_current(now));
            self.swept_at = now;
        }
        let has_room = self.by_corridor.len() < MAX_BLOCKAGES;
        match self.by_corridor.get_mut(&corridor).filter(|blockage| blockage.is_current(now)) {
            Some(blockage) => {
                blockage.failures = blockage.failures.saturating_add(1);
                blockage.least_failed = blockage.least_failed.min(value);
                (blockage.failed_at, blockage.is_busy) = (now, is_busy);
            }
            None if has_room => drop(self.by_corridor.insert(corridor, Blockage::new(now, value, is_busy))),
            None => {}
        }
    }

    pub fn delivered(&mut self, corridor: &Corridor) {
        if !self.by_corridor.is_empty() {
            self.by_corridor.remove(corridor);
        }
    }

    /// Whether busy hops have let nothing through for long, and still do.
    pub fn is_overloaded(&self, now: Time, corridor: &Corridor) -> bool {
        let is_overloaded = |blockage: &Blockage| {
            blockage.is_busy && blockage.has_lasted() && now < blockage.failed_at + MAX_GAP
        };
        self.by_corridor.get(corridor).is_some_and(is_overloaded)
    }

    /// Whether a bundle of `value` may be tried now.
    pub fn turn(
        &mut self,
        now: Time,
        corridor: &Corridor,
        value: Total,
        is_retry: bool,
        scouts: &mut Allowance,
    ) -> Turn {
        let Some(blockage) = self.by_corridor.get_mut(corridor).filter(|blockage| blockage.stops(now, value))
        else {
            return Turn::Open;
        };
        let age = now.since(blockage.since);
        let gap = (age / GAPS_PER_AGE).clamp(MIN_GAP, MAX_GAP);
        let last = if is_retry { &mut blockage.retried_at } else { &mut blockage.first_tried_at };
        if now < *last + gap || (now < *last + MAX_UNSCOUTED && !scouts.take(now)) {
            return Turn::Wait(gap);
        }
        *last = now;
        Turn::Scout
    }
}

impl Blockage {
    fn new(now: Time, least_failed: Total, is_busy: bool) -> Self {
        Self {
            failures: 1,
            since: now,
            failed_at: now,
            least_failed,
            is_busy,
            retried_at: now,
            first_tried_at: now,
        }
    }

    fn is_current(&self, now: Time) -> bool {
        now < self.failed_at + FORGOTTEN
    }

    fn has_lasted(&self) -> bool {
        self.failures >= FAILURES && self.failed_at >= self.since + LASTING
    }

    fn stops(&self, now: Time, value: Total) -> bool {
        let is_blocked = if self.is_busy { self.has_lasted() } else { self.failures >= FAILURES };
        is_blocked && value >= self.least_failed && self.is_current(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payments::strain::Strain;

    fn corridor(receiver: u8) -> Corridor {
        let method = "USD@hub".parse().unwrap();
        Corridor { account: "main".parse().unwrap(), from: method, to: (NodeId([receiver; 16]), method) }
    }

    /// The first corridor has failed for two seconds.
    fn blocked(is_busy: bool) -> (Blockages, Time) {
        let mut blockages = Blockages::default();
        (0..5).for_each(|half| blockages.failed(Time(half * 500_000), corridor(1), Total(100), is_busy));
        (blockages, Time(2_000_000))
    }

    #[test]
    fn a_blocked_corridor_lets_through_only_scouts_and_smaller_bundles_until_a_delivery() {
        let ((mut blockages, now), mut scouts) = (blocked(false), Strain::new().scouts);
        let mut turn = |blockages: &mut Blockages, receiver, value, is_retry| {
            blockages.turn(now, &corridor(receiver), Total(value), is_retry, &mut scouts)
        };
        for is_retry in [true, false] {
            assert_eq!(turn(&mut blockages, 1, 100, is_retry), Turn::Scout);
            assert_eq!(turn(&mut blockages, 1, 100, is_retry), Turn::Wait(Duration::from_millis(250)));
        }
        assert_eq!(turn(&mut blockages, 1, 99, true), Turn::Open);
        assert_eq!(turn(&mut blockages, 2, 100, true), Turn::Open);
        blockages.delivered(&corridor(1));
        assert_eq!(turn(&mut blockages, 1, 100, true), Turn::Open);
    }

    #[test]
    fn a_backlog_to_one_receiver_refuses_only_payments_to_it() {
        let (mut blockages, now) = blocked(true);
        assert!(blockages.is_overloaded(now, &corridor(1)));
        assert!(!blockages.is_overloaded(now, &corridor(2)));
        blockages.delivered(&corridor(1));
        assert!(!blockages.is_overloaded(now, &corridor(1)));
        assert!(!blocked(false).0.is_overloaded(now, &corridor(1)), "payments wait for a node that is down");
    }
}
