//! Customers' packets that were out on lanes when the last run ended, or that expired while this node stood still.
//!
//! A customer may be its packet's receiver too, so only the next hop can say what came of it. Until then it stays in
//! flight, and keeps its amount reserved. That does not end with the packet's expiry, which its sender chose, nor with
//! the next hop's silence. Only the operator ends it.

use tallow_journal::{Context, Position};
use tallow_money::Amount;
use tallow_wire::{Time, decode, encode};

use super::forward::PASSED;
use super::looks::Looks;
use super::{Downstream, Flight, LONGEST_EXPIRY, MARGIN, Parts, Passage, Switch};
use crate::books::{Books, LaneId};
use crate::frame::{Bundle, BundleId, Frame, Handover, Part};
use crate::store::ClientPacket;
use crate::upstream::Upstream;

/// If the bundle is a client's packet with money, it may leave only once the returned position is durable.
pub(super) fn record_client_packet(
    cx: &mut Context<'_>,
    books: &mut Books,
    &Passage { upstream, taken, fill, .. }: &Passage,
    lane: LaneId,
    bundle: &Bundle<'_>,
) -> Option<Position> {
    let (Upstream::Client { account, method, .. }, true) = (upstream, taken > Amount::ZERO) else {
        return None;
    };
    let parts = vec![Part { data: &[], ..bundle.parts[0] }];
    let question =
        encode(&Frame::Prepare(Bundle { deadline: PASSED, resent: true, parts, ..bundle.clone() }));
    Some(books.open_packet(cx, bundle.id, ClientPacket { account, method, taken, fill, lane, question }))
}

impl Passage {
    /// With money. The node at the end of any other bundle of a payment says what it took, by any route.
    pub(super) fn is_customers_packet(&self, handover: Handover) -> bool {
        let is_packet = match self.upstream {
            Upstream::Peer { .. } => false,
            Upstream::Client { .. } => true,
            Upstream::Payment { .. } => handover == Handover::Once,
        };
        is_packet && self.taken > Amount::ZERO
    }
}

impl Flight {
    /// Gives a question more time while its lane is open, and returns whether it did. See [`Switch::look_at`].
    pub(super) fn prolong(&mut self, now: Time, looks: &Looks, books: &Books) -> bool {
        let (Upstream::Client { .. } | Upstream::Payment { .. }, Downstream::Peer { lane, .. }) =
            (self.passage.upstream, self.downstream)
        else {
            return false;
        };
        // A node that runs looks at a flight shortly before it is due, and ends it on time. So no next hop can bring
        // this about.
        let (looked_at, seen_at) = looks.around(self.deadline, now);
        let missed_look = seen_at >= self.deadline && looked_at + MARGIN < self.deadline;
        let stood_still = missed_look || seen_at > self.deadline + MARGIN;
        if stood_still && !self.is_question && !self.held && self.needs_answer() {
            self.only_ask();
        }
        let waits = self.is_question && books[lane].limits.is_some();
        if waits {
            self.deadline = now + LONGEST_EXPIRY;
        }
        waits
    }

    fn needs_answer(&self) -> bool {
        matches!(self.downstream, Downstream::Peer { .. })
            && self.passage.is_customers_packet(self.bundle().handover)
    }

    /// A peer looks for a bundle's id before it looks at the deadline, so with one that has passed it can answer for
    /// the first copy, and can begin nothing.
    fn only_ask(&mut self) {
        self.is_question = self.needs_answer();
        self.frame = encode(&Frame::Prepare(Bundle { deadline: PASSED, ..self.bundle() }));
    }
}

impl Switch {
    /// For a payment's repeat that has not left.
    pub(crate) fn only_ask(&mut self, id: BundleId) {
        self.flights.get_mut(id).expect("it was just forwarded").only_ask();
    }

    /// Ends a question as unanswered. Any other flight goes on.
    pub(crate) fn stop_asking(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId) {
        if let Some(flight) = self.flights.remove_if(id, |flight| flight.is_question) {
            self.end_unanswered(cx, parts, id, flight);
        }
    }

    /// The node wakes a margin before any flight is due. A pause shows by that,
    /// however soon after the deadline it ends.
    pub(super) fn look_at(&self) -> Option<Time> {
        let due = self.flights.deadline()?;
        (self.looks.last() + MARGIN < due).then(|| due - MARGIN)
    }

    /// Nothing is in flight but questions, which the next run would ask again.
    pub(crate) fn is_drained(&self) -> bool {
        self.flights.iter().all(|(_, flight)| flight.is_question)
    }

    /// The questions leave when their links open.
    pub(super) fn ask_about_client_packets(&mut self, cx: &Context<'_>, parts: &mut Parts<'_>) {
        for (id, packet) in Vec::from_iter(parts.books.client_packets()) {
            let ClientPacket { account, method, taken, fill, lane, question } = packet;
            let Ok(Frame::Prepare(bundle)) = decode(&question) else { unreachable!("this node encoded it") };
            let (upstream, given) =
                (Upstream::Client { account, method, ticket: None }, bundle.parts[0].amount);
            fill.into_iter().for_each(|fill| parts.prices.reserve(fill));
            let flight = Flight {
                passage: Passage { upstream, taken, given, parts: 1, weight: 1, fill },
                downstream: Downstream::Peer { link: parts.links.find_or_add(parts.books[lane].peer), lane },
                since: cx.now.time,
                deadline: cx.now.time + LONGEST_EXPIRY,
                held: false,
                is_repeat: true,
                is_question: true,
                delivery: None,
                conditions: self.conditions.of(&bundle),
                frame: question,
                conn: None,
                path: None,
            };
            self.take_off(parts, id, flight);
        }
    }
}
