//! From the journal to the flights on lanes, and back as a checkpoint.

use std::time::Duration;

use tallow_journal::{Context, EntryKey, Position, Urgency};
use tallow_wire::{Conn, NodeId};

use super::conditions::Fingerprint;
use super::delays::Delay;
use super::flights::State;
use super::overdue::PATIENCE;
use super::{Downstream, Flight, LONGEST_EXPIRY, Parts, Passage, Switch};
use crate::books::{Books, LaneId};
use crate::frame::BundleId;
use crate::store::{Departure, FlightRecord, Record, Side, Source};
use crate::types::upstream::Upstream;

/// Until the peer asks for the flight.
const NO_CONN: Conn = Conn(u64::MAX);

/// A flight that was read from the journal, until the node starts.
#[derive(Debug)]
pub(super) struct Replayed {
    departure: Departure,
    is_overdue: bool,
    overtaken: Option<NodeId>,
}

impl Flight {
    fn departure(&self, lane: LaneId) -> Departure {
        let Passage { upstream, taken, given, parts, weight, fill } = self.passage;
        Departure {
            source: upstream.into(),
            lane,
            taken,
            given,
            fill,
            parts,
            weight,
            conditions: self.conditions.0,
            life_ms: self.life.as_millis() as u32,
            is_packet: self.is_packet,
            question: self.old_question.as_deref().map(Vec::from),
        }
    }

    /// The bundle may leave once the returned position is durable.
    pub(super) fn record(&self, cx: &mut Context<'_>, id: BundleId, lane: LaneId) -> Position {
        let record = Record::Flight(FlightRecord::Left(id, self.departure(lane)));
        match self.passage.upstream {
            // It must commit with its payment's progress.
            Upstream::Payment { .. } => record.append(cx, Urgency::Now),
            _ => record.append_alone(cx, Urgency::Now),
        }
    }
}

impl Parts<'_> {
    /// Nobody waits for a client's answer after a start.
    pub(super) fn upstream_of(&mut self, source: Source) -> Upstream {
        match source {
            Source::Peer { lane, id } => {
                let link = self.links.find_or_add(self.books[lane].peer);
                Upstream::Peer { link, lane, conn: NO_CONN, id, has_money: true }
            }
            Source::Client { account, method } => Upstream::Client { account, method, ticket: None },
            Source::Payment { account, method, key, number } => {
                Upstream::Payment { account, method, key, number }
            }
        }
    }
}

impl Switch {
    pub(crate) fn replay(&mut self, books: &mut Books, record: FlightRecord) {
        match record {
            FlightRecord::Left(id, departure) => {
                _ = self.replayed.insert(id, Replayed { departure, is_overdue: false, overtaken: None })
            }
            FlightRecord::Overdue(id) => {
                let flight = self.replayed.get_mut(&id).expect("it has left");
                (flight.is_overdue, flight.overtaken) = (true, None);
                let is_relayed = matches!(flight.departure.source, Source::Peer { .. });
                flight.departure.fill.take_if(|_| is_relayed);
            }
            FlightRecord::Overtaken(id, receiver) => {
                self.replayed.get_mut(&id).expect("it has left").overtaken = Some(receiver)
            }
            FlightRecord::TakesBoth(receiver) => self.claims.copies.note_taker(receiver),
            FlightRecord::TakenTwice(asset, lost) => self.claims.copies.set_lost(asset, lost),
            FlightRecord::Ended(id) => _ = self.replayed.remove(&id),
            FlightRecord::Due(id, lane, given) => self.add_due(books, id, lane, given),
            FlightRecord::Answered(id, is_owed) => self.end_due(books, id, is_owed),
            FlightRecord::Blamed(pair, taken) => books.replay_blame(pair, taken),
            FlightRecord::OldDoubtEnded(pair) => self.old_doubts.end(books, pair),
            FlightRecord::Lost(account, method, taken) => self.claims.replay_lost((account, method), taken),
            FlightRecord::Unanswered(account, method, taken) => {
                self.claims.replay_unanswered((account, method), taken)
            }
            FlightRecord::Claim(key, account, method, claim) => {
                self.claims.replay(key, (account, method), claim)
            }
        }
    }

    /// Who pays in its source's place, if this flight is the next to be replayed as fulfilled.
    pub(crate) fn replayed_payer(&self, id: BundleId) -> Option<Side> {
        self.replayed.get(&id)?.overtaken.map(|_| Side::Equity)
    }

    pub(crate) fn checkpoint(&self) -> impl Iterator<Item = FlightRecord> {
        let replayed =
            self.replayed.iter().map(|(id, it)| (*id, it.departure.clone(), it.is_overdue, it.overtaken));
        let live = self.flights.ids(Flight::has_money).into_iter().filter_map(|id| {
            let flight = self.flights.get(id)?;
            Some((
                id,
                flight.departure(flight.next_lane()?),
                matches!(flight.state, State::Overdue),
                flight.overtaken,
            ))
        });
        let flights = replayed.chain(live).flat_map(|(id, departure, is_overdue, overtaken)| {
            [FlightRecord::Left(id, departure)]
                .into_iter()
                .chain(is_overdue.then_some(FlightRecord::Overdue(id)))
                .chain(overtaken.map(|receiver| FlightRecord::Overtaken(id, receiver)))
        });
        let dues = self.dues.iter().map(|(&id, &(lane, given))| FlightRecord::Due(id, lane, given));
        flights.chain(dues).chain(self.claims.checkpoint())
    }

    /// Comes before anything else can use the credit, the caps and the positions that the last run's flights hold.
    pub(crate) fn revive(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        let now = cx.now.time;
        self.old_doubts.end_replay();
        self.claims.start(parts.accounts);
        for (id, Replayed { departure, is_overdue, overtaken }) in std::mem::take(&mut self.replayed) {
            let Departure { source, lane, taken, given, fill, parts: count, weight, is_packet, .. } =
                departure;
            // No clock says how long the node was down. A relay has lost its link ahead, and any `Delayed` that came by it.
            let (state, wait, delay) = match source {
                Source::Peer { .. } => (State::Unmarked, LONGEST_EXPIRY, Delay::Unnamed),
                _ if is_packet => (State::Asking, LONGEST_EXPIRY, Delay::None),
                _ => (State::Flying, PATIENCE, Delay::None),
            };
            fill.into_iter().for_each(|fill| parts.prices.reserve(fill));
            let passage =
                Passage { upstream: parts.upstream_of(source), taken, given, parts: count, weight, fill };
            let downstream = Downstream::Peer { link: parts.links.find_or_add(parts.books[lane].peer), lane };
            let flight = Flight {
                state,
                delay,
                life: Duration::from_millis(departure.life_ms.into()),
                is_packet,
                overtaken,
                old_question: departure.question.map(Vec::into_boxed_slice),
                ..Flight::new(passage, downstream, (now, now + wait), Fingerprint(departure.conditions))
            };
            if overtaken.is_some() {
                self.claims.add(cx, parts.accounts, passage.upstream, taken.total());
            }
            if is_overdue {
                self.keep_overdue(cx, parts, id, flight);
            } else {
                self.take_off(parts, id, flight);
            }
        }
        for (lane, _) in self.dues.values() {
            let link = parts.links.find_or_add(parts.books[*lane].peer);
            parts.links.expect_answer(link, now);
        }
        self.revive_handed(cx, parts);
    }

    /// Whether a source still waits for a flight from before the start.
    pub(crate) fn has_open_old_flights(&self) -> bool {
        self.flights.open().any(|(_, flight)| flight.is_of_last_run())
    }

    /// The bundles that payments still wait for, by their keys and numbers.
    pub(crate) fn payments_flights(&self) -> impl Iterator<Item = ((EntryKey, u32), BundleId)> {
        self.flights.open().filter_map(|(id, flight)| match flight.passage.upstream {
            Upstream::Payment { key, number, .. } if flight.overtaken.is_none() => Some(((key, number), id)),
            _ => None,
        })
    }
}
