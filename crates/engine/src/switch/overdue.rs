//! A deadline ends only the source's wait. The flight is then overdue, until the next hop answers or its lane closes.
//! Only a Fulfill makes it lost. A hub shows just a sum, which says nothing of any one flight.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, Urgency};
use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::answer::expired;
use super::asking::ASK_AGAIN_AFTER;
use super::flights::State;
use super::marks::unmarked;
use super::{Downstream, Flight, LONGEST_EXPIRY, MARGIN, Parts, Switch};
use crate::books::{Books, LaneId, Load};
use crate::containers::timers::DUE_PER_ROUND;
use crate::frame::{BundleId, Rejection};
use crate::gate::Held;
use crate::store::{FlightRecord, Record};
use crate::types::upstream::Upstream;

/// After a start or a pause, how long a payment to a Tallow address waits for its first link.
pub(super) const PATIENCE: Duration = Duration::from_secs(8);

enum Ending<'a> {
    Rejected,
    /// With the data of its first part.
    Fulfilled(&'a [u8]),
    /// Its lane has closed, and the peer may have taken this much of what it gave.
    Unanswered(Total),
}

impl Flight {
    /// A customer does not lose by this node's own absence. Returns whether the flight has got more time.
    fn outlast_pause(&mut self, now: Time, stood_still: bool, books: &Books) -> bool {
        let is_customers = !matches!(self.passage.upstream, Upstream::Peer { .. });
        let Some(lane) = self.next_lane().filter(|_| is_customers && self.has_money()) else { return false };
        if stood_still && self.is_packet && matches!(self.state, State::Flying) {
            self.state = State::Asking;
        }
        self.deadline = match self.state {
            State::Asking if books[lane].limits.is_some() => now + LONGEST_EXPIRY,
            State::Flying if stood_still => now + PATIENCE,
            _ => return false,
        };
        true
    }
}

impl Switch {
    /// For a flight that has been removed, and may be due. Returns whether it has got more time.
    pub(super) fn prolong(&mut self, now: Time, parts: &Parts<'_>, flight: &mut Flight) -> bool {
        let stood_still = self.looks.stood_still_at(flight.deadline, now);
        if flight.outlast_pause(now, stood_still, parts.books) {
            return true;
        }
        if now < flight.deadline {
            return false;
        }
        self.presume_delay(now, parts.links, flight, stood_still);
        flight.linger(now);
        now < flight.deadline
    }

    pub(crate) fn expire(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        self.committing.tell_of_delays(cx, parts.links);
        self.forget_late(cx);
        self.send_unsent(cx, parts);
        self.handed.sweep(cx);
        self.exits.sweep(cx.now.time);
        for _ in 0..DUE_PER_ROUND {
            let Some((id, mut flight)) = self.flights.pop_expired(cx.now.time) else { break };
            if self.prolong(cx.now.time, parts, &mut flight) {
                self.flights.insert(id, flight);
            } else {
                self.end_wait(cx, parts, id, flight);
            }
        }
        self.ask_for_time(cx, parts.links);
        self.ask_again(cx, parts);
        self.list_some(cx, parts);
        self.looks.note(cx.now.time, self.flights.deadline());
    }

    /// The node wakes a margin before any flight is due. A pause shows by that, however soon after the deadline it ends.
    pub(super) fn look_at(&self) -> Option<Time> {
        let due = self.flights.deadline()?;
        (self.looks.last() + MARGIN < due).then(|| due - MARGIN)
    }

    /// The operator settles a payment whose packet waits for the next hop. Any other flight goes on.
    pub(crate) fn stop_asking(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId) {
        if let Some(flight) = self.flights.remove_if(id, |flight| matches!(flight.state, State::Asking)) {
            self.end_wait(cx, parts, id, flight);
        }
    }

    /// Tells the source of a flight that has been removed that its time is up.
    pub(super) fn end_wait(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        flight: Flight,
    ) {
        if flight.is_held() || !flight.has_money() || flight.next_lane().is_none() {
            let rejection = self.counted(if flight.is_unmarked() { unmarked() } else { expired() });
            return self.fail(cx, parts, id, flight, rejection);
        }
        let (upstream, data) =
            (flight.passage.upstream, flight.proofs().map(|proofs| proofs[0].data.to_vec()));
        let rejection = self.counted(match upstream {
            Upstream::Client { .. } => Rejection::new(
                Code::R00_TRANSFER_TIMED_OUT,
                "the next hop did not answer in time: the amount stays reserved until it says that the packet failed",
            ),
            _ => expired(),
        });
        self.land(parts, cx.now.time, &flight);
        self.learn(cx, parts, &flight, &rejection);
        let durable_at = FlightRecord::Overdue(id).append(cx);
        self.keep_reject(cx, parts, upstream, &rejection);
        let is_awaited = flight.overtaken.is_none();
        self.keep_overdue(cx, parts, id, flight);
        if is_awaited {
            self.reject_after(cx, parts, durable_at, upstream, rejection);
        }
        if data.is_some() {
            self.hear_late(cx, parts, id, data.as_deref());
        }
    }

    pub(super) fn keep_overdue(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        mut flight: Flight,
    ) {
        // A peer that has been told R00 never pays, so nothing is exchanged. A customer pays for a late Fulfill.
        let is_relayed = matches!(flight.passage.upstream, Upstream::Peer { .. });
        flight.passage.fill.take_if(|_| is_relayed).into_iter().for_each(|fill| parts.prices.cancel(fill));
        self.ask_again_at.get_or_insert(cx.now.time + ASK_AGAIN_AFTER);
        let (passage, lane) =
            (flight.passage, flight.next_lane().expect("only a flight on a lane is overdue"));
        parts.books[lane].overdue.add(Load::of(passage.given, 1));
        match passage.pair(flight.downstream) {
            Some(pair) => parts.books.restake(pair, |stakes| stakes.overdue += passage.taken),
            None if flight.overtaken.take().is_some() => {}
            None => self.claims.add(cx, parts.accounts, passage.upstream, passage.taken.total()),
        }
        self.flights.insert_overdue(
            id,
            lane,
            Flight { state: State::Overdue, frame: Vec::new(), path: None, ..flight },
        );
    }

    /// The next hop has answered an overdue flight. A Fulfill comes with the `data` of its first part.
    pub(super) fn hear_late(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        data: Option<&[u8]>,
    ) {
        self.end_overdue(cx, parts, id, data.map_or(Ending::Rejected, Ending::Fulfilled));
    }

    fn end_overdue(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId, ending: Ending<'_>) {
        let Flight { passage, downstream, .. } = self.flights.remove_overdue(id);
        let Downstream::Peer { link, lane } = downstream else {
            unreachable!("only a flight on a lane is overdue")
        };
        let taken = passage.taken.total();
        let (unearned, data) = match ending {
            Ending::Rejected => (Total::ZERO, None),
            Ending::Fulfilled(data) => (taken, Some(data)),
            Ending::Unanswered(part) => (taken.share(part, passage.given.total(), Round::Up), None),
        };
        FlightRecord::Ended(id).append(cx);
        passage.fill.into_iter().for_each(|fill| parts.prices.cancel(fill));
        if let Some(fill) = passage.fill.filter(|_| unearned > Total::ZERO) {
            let fill = fill.part(fill.taken.total().share(unearned, taken, Round::Up).saturating_amount());
            Record::LateFill(fill).append(cx, Urgency::Now);
            parts.prices.count_late(fill);
        }
        match passage.pair(downstream) {
            Some(pair) => {
                parts.books.restake(pair, |stakes| stakes.overdue -= taken);
                if unearned > Total::ZERO {
                    parts.books.blame(cx, pair, unearned);
                }
            }
            None => self.claims.end(cx, parts.accounts, passage.upstream, (taken, unearned), data),
        }
        parts.books.end_overdue(cx, lane, passage.given, data.is_some());
        parts.gate.hold(cx.journal.flush(), Held::Forget(link, id));
    }

    /// Ends the overdue flights of a closed lane, whose peer has taken `unexplained`. Nothing says for whose flights, so
    /// each source answers for as much of that sum as its own could explain.
    pub(crate) fn give_up_on(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        lane: LaneId,
        unexplained: Total,
    ) {
        let mut left = BTreeMap::new();
        for id in self.flights.overdue_on(lane) {
            let passage = self.flights.get(id).expect("it was just found").passage;
            let left = left.entry(passage.upstream.party()).or_insert(unexplained);
            let part = passage.given.total().min(*left);
            *left -= part;
            self.end_overdue(cx, parts, id, Ending::Unanswered(part));
        }
    }

    pub(crate) fn lanes_with_overdue(&self) -> impl Iterator<Item = LaneId> {
        self.flights.lanes_with_overdue()
    }

    /// Nothing is in flight but what the next run would wait for just as well.
    pub(crate) fn is_drained(&self) -> bool {
        self.flights
            .open()
            .all(|(_, it)| matches!(it.state, State::Asking) || (it.is_unmarked() && it.is_of_last_run()))
    }
}
