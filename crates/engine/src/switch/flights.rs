//! A flight and its states, and the table of them all.
//!
//! Nearly all are answered seconds before their deadlines, so their timers are lazy.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tallow_money::Amount;
use tallow_wire::{Conn, NodeId, Time, decode};

use super::conditions::Fingerprint;
use super::delays::Delay;
use super::{Downstream, Passage};
use crate::containers::timers::{LazyTimers, Timer};
use crate::frame::{Bundle, BundleId, Frame, Proof, Tail};
use crate::link::LinkId;
use crate::routes::Path;
use crate::store::LaneId;

/// A flight ends with its answer. One to an ILP client is only ever held or flying.
#[derive(Debug)]
pub(super) enum State {
    /// It is held, and waits for its source's mark as well.
    Early(Option<Conn>),
    /// Its record is not yet durable. It may leave only on the connection by whose clock its deadline was set.
    Held(Option<Conn>),
    /// It has left, and its source waits until its deadline.
    Flying,
    /// It has left, and the peer that sent it has yet to mark it, or to say after either's absence that it still waits.
    Unmarked,
    /// The same, and this Fulfill has come meanwhile.
    Proved(Vec<u8>),
    /// A customer's packet that a start or a pause has outlasted. It has no deadline while its lane is open.
    Asking,
    /// Its source no longer waits. A Reject clears it, and a Fulfill makes it a loss.
    Overdue,
}

/// A bundle that this node has passed on, and for which it has no answer.
#[derive(Debug)]
pub(super) struct Flight {
    pub passage: Passage,
    pub downstream: Downstream,
    pub state: State,
    /// Its record is on disk.
    pub is_durable: bool,
    /// Its next hop has connected anew since it began.
    pub was_cut_off: bool,
    /// What it lacked if it left early, once this node has that.
    pub tail: Option<Tail>,
    pub since: Time,
    pub deadline: Time,
    /// The time that it had at first.
    pub life: Duration,
    pub delay: Delay,
    /// A customer's ILP packet, of which only the next hop can say whether it arrived.
    pub is_packet: bool,
    pub conditions: Fingerprint,
    /// What an earlier release stored of a flight to a peer that could forget it, and whose Reject so proves nothing.
    pub old_question: Option<Box<[u8]>>,
    /// The id under which a client was given it.
    pub delivery: Option<BundleId>,
    /// The outgoing Prepare. A flight from before a start has none.
    pub frame: Vec<u8>,
    /// The route that this node picked for a client's packet, to learn from its answer.
    pub path: Option<Path>,
    /// The receiver of its payment, once that no longer waits for it.
    pub overtaken: Option<NodeId>,
}

pub(super) fn bundle_in(prepare: &[u8]) -> Bundle<'_> {
    match tallow_wire::decode(prepare) {
        Ok(Frame::Prepare(bundle)) => bundle,
        _ => unreachable!("this node encoded the Prepare"),
    }
}

impl Flight {
    pub fn new(
        passage: Passage,
        downstream: Downstream,
        (since, deadline): (Time, Time),
        conditions: Fingerprint,
    ) -> Self {
        Self {
            passage,
            downstream,
            state: State::Flying,
            was_cut_off: false,
            is_durable: true,
            tail: None,
            since,
            deadline,
            life: deadline.since(since),
            delay: Delay::None,
            is_packet: false,
            conditions,
            old_question: None,
            delivery: None,
            frame: Vec::new(),
            path: None,
            overtaken: None,
        }
    }

    /// One without is not journalled, and ends at its deadline.
    pub fn has_money(&self) -> bool {
        self.passage.given > Amount::ZERO
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Early(_) | State::Held(_))
    }

    pub fn is_of_last_run(&self) -> bool {
        self.frame.is_empty()
    }

    pub fn next_lane(&self) -> Option<LaneId> {
        if let Downstream::Peer { lane, .. } = self.downstream { Some(lane) } else { None }
    }

    pub fn is_bound_for(&self, link: LinkId) -> bool {
        matches!(self.downstream, Downstream::Peer { link: to, .. } if to == link)
    }

    /// Whether it has left for this peer.
    pub fn awaits(&self, link: LinkId) -> bool {
        !self.is_held() && self.is_bound_for(link)
    }

    pub fn bundle(&self) -> Bundle<'_> {
        bundle_in(&self.frame)
    }

    /// The proofs of the Fulfill that it holds, if any.
    pub fn proofs(&self) -> Option<Vec<Proof<'_>>> {
        let State::Proved(fulfill) = &self.state else { return None };
        Some(proofs_in(fulfill))
    }
}

pub(super) fn proofs_in(fulfill: &[u8]) -> Vec<Proof<'_>> {
    match decode(fulfill) {
        Ok(Frame::Fulfill(_, _, proofs)) => proofs,
        _ => unreachable!("this node encoded the Fulfill"),
    }
}

/// Also the least time between two surveys of the flights.
const NEARLY_DUE_MS: u64 = 500;

#[derive(Debug, Default)]
pub(super) struct Flights {
    /// By outgoing id, which is a keyed hash already. Boxed, so that a busy node's table fits in the processor's cache.
    by_id: FxHashMap<BundleId, Box<(Flight, Timer)>>,
    /// Those without a timer: the overdue, and clients' packets that have failed and wait to be listed.
    parked: FxHashMap<BundleId, Box<Flight>>,
    overdue: BTreeSet<(LaneId, BundleId)>,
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

    /// Those whose sources wait, in no order.
    pub fn open(&self) -> impl Iterator<Item = (BundleId, &Flight)> {
        self.iter().filter(|(_, flight)| !matches!(flight.state, State::Overdue))
    }

    /// Oldest first.
    pub fn ids(&self, is_wanted: impl Fn(&Flight) -> bool) -> Vec<BundleId> {
        let mut found =
            Vec::from_iter(self.iter().filter(|(_, it)| is_wanted(it)).map(|(id, it)| (it.since, id)));
        found.sort_unstable();
        found.into_iter().map(|(_, id)| id).collect()
    }

    pub fn overdue(&self) -> usize {
        self.overdue.len()
    }

    pub fn overdue_on(&self, lane: LaneId) -> Vec<BundleId> {
        self.overdue.range((lane, BundleId(0))..=(lane, BundleId(u64::MAX))).map(|(_, id)| *id).collect()
    }

    pub fn lanes_with_overdue(&self) -> impl Iterator<Item = LaneId> {
        let after =
            |lane: &LaneId| self.overdue.range((LaneId(lane.0 + 1), BundleId(0))..).next().map(|it| it.0);
        std::iter::successors(self.overdue.first().map(|it| it.0), after)
    }

    pub fn insert_overdue(&mut self, id: BundleId, lane: LaneId, flight: Flight) {
        self.overdue.insert((lane, id));
        self.park(id, flight);
    }

    pub fn remove_overdue(&mut self, id: BundleId) -> Flight {
        let flight = self.unpark(id);
        assert!(flight.next_lane().is_some_and(|lane| self.overdue.remove(&(lane, id))), "it was overdue");
        flight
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
    use super::*;
    use crate::types::upstream::Upstream;

    fn flight(since: Time, deadline: Time) -> Flight {
        let (account, method) = ("amina".parse().unwrap(), "USD@hub".parse().unwrap());
        let upstream = Upstream::Payment { account, method, key: Default::default(), number: 0 };
        let passage =
            Passage { upstream, taken: Amount(1), given: Amount(1), parts: 1, weight: 1, fill: None };
        Flight::new(
            passage,
            Downstream::Client { account, method },
            (since, deadline),
            Fingerprint::default(),
        )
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
