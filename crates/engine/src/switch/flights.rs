//! The bundles in flight, and when they expire.
//!
//! Nearly all are answered seconds before their deadlines, so their timers are lazy.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tallow_wire::Time;

use super::Flight;
use crate::frame::BundleId;
use crate::timers::{LazyTimers, Timer};

/// Also the least time between two surveys of the flights.
const NEARLY_DUE_MS: u64 = 500;

#[derive(Debug, Default)]
pub(super) struct Flights {
    /// By outgoing id, which is a keyed hash already. Boxed, so that a busy node's table fits in the processor's cache.
    by_id: FxHashMap<BundleId, Box<(Flight, Timer)>>,
    /// Those that have failed, and wait to be ended. They have no timer, and no answer reaches them.
    parked: FxHashMap<BundleId, Box<Flight>>,
    expiries: LazyTimers<BundleId, NEARLY_DUE_MS>,
}

impl Flights {
    pub fn len(&self) -> usize {
        self.by_id.len() + self.parked.len()
    }

    pub fn get(&self, id: BundleId) -> Option<&Flight> {
        self.by_id.get(&id).map(|timed| &timed.0).or_else(|| self.parked.get(&id).map(Box::as_ref))
    }

    pub fn get_mut(&mut self, id: BundleId) -> Option<&mut Flight> {
        let timed = self.by_id.get_mut(&id).map(|timed| &mut timed.0);
        timed.or_else(|| self.parked.get_mut(&id).map(Box::as_mut))
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (BundleId, &Flight)> {
        let parked = self.parked.iter().map(|(id, flight)| (*id, flight.as_ref()));
        self.by_id.iter().map(|(id, timed)| (*id, &timed.0)).chain(parked)
    }

    pub fn insert(&mut self, id: BundleId, flight: Flight) {
        let timer = self.expiries.set(flight.deadline, id);
        self.by_id.insert(id, Box::new((flight, timer)));
    }

    pub fn remove_if(&mut self, id: BundleId, is_it: impl FnOnce(&Flight) -> bool) -> Option<Flight> {
        let Entry::Occupied(entry) = self.by_id.entry(id) else { return None };
        let (flight, timer) = *is_it(&entry.get().0).then(|| entry.remove())?;
        self.expiries.cancel(timer, id);
        Some(flight)
    }

    pub fn park(&mut self, id: BundleId, flight: Flight) {
        self.parked.insert(id, Box::new(flight));
    }

    pub fn unpark(&mut self, id: BundleId) -> Flight {
        *self.parked.remove(&id).expect("it was parked")
    }

    pub fn deadline(&self) -> Option<Time> {
        self.expiries.next()
    }

    /// Removes the flight that expired first.
    pub fn pop_expired(&mut self, now: Time) -> Option<(BundleId, Flight)> {
        self.expiries.pop_due(now).and_then(|id| Some((id, self.remove_if(id, |_| true)?)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tallow_money::Amount;

    use super::*;
    use crate::switch::conditions::Fingerprint;
    use crate::switch::{Downstream, Passage, Upstream};

    fn flight(since: Time, deadline: Time) -> Flight {
        let (account, method) = ("amina".parse().unwrap(), "USD@hub".parse().unwrap());
        let upstream = Upstream::Payment { account, method, key: Default::default(), number: 0 };
        Flight {
            passage: Passage {
                upstream,
                taken: Amount(1),
                given: Amount(1),
                parts: 1,
                weight: 1,
                fill: None,
            },
            downstream: Downstream::Client { account, method },
            since,
            deadline,
            held: false,
            is_repeat: false,
            is_question: false,
            delivery: None,
            conditions: Fingerprint::default(),
            frame: Vec::new(),
            conn: None,
            path: None,
        }
    }

    #[test]
    fn each_flight_expires_on_time_and_no_choice_of_deadlines_makes_surveys_frequent() {
        let (mut flights, mut expired, mut surveys) = (Flights::default(), 0, 0);
        for ms in 0..10_000 {
            let now = Time(ms * 1_000);
            if ms < 5_000 {
                flights.insert(BundleId(ms), flight(now, now + Duration::from_millis(1 + ms * 37 % 4_000)));
            }
            if ms % 2 == 1 {
                flights.remove_if(BundleId(ms), |_| true);
            }
            surveys += u32::from(flights.expiries.sort_at().is_some_and(|at| at <= now));
            while flights.deadline().is_some_and(|at| at <= now) {
                let late_by = flights.pop_expired(now).map(|(_, flight)| now.0.abs_diff(flight.deadline.0));
                expired += u32::from(late_by == Some(0));
            }
        }
        assert_eq!((expired, flights.len(), flights.deadline()), (2_500, 0, None));
        assert!(surveys <= 20, "{surveys}");
    }

    #[test]
    fn a_crowd_that_expires_together_is_not_sorted_in_one_call() {
        let (mut flights, deadline) = (Flights::default(), Time(10_000_000));
        (0..200_000).for_each(|id| flights.insert(BundleId(id), flight(Time(0), deadline)));
        let before = flights.expiries.sorted();
        assert!(flights.pop_expired(deadline).is_some());
        assert!(flights.expiries.sorted() - before < 40_000);
    }
}
