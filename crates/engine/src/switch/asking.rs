//! Packets that ILP clients had out on lanes when the last run ended, or that expired while this node stood still.
//!
//! Each stays in flight, and keeps its amount reserved, until the next hop has said what came of it. That does not
//! end with the packet's expiry, which its sender chose, nor with the next hop's silence. Only the operator ends it, by
//! closing the lane.

use tallow_journal::{Context, Position};
use tallow_money::Amount;
use tallow_wire::{Time, decode, encode};

use super::forward::PASSED;
use super::{Downstream, Flight, LONGEST_EXPIRY, MARGIN, Parts, Passage, Switch};
use crate::books::{Books, LaneId};
use crate::frame::{Bundle, Frame, Part};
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

impl Flight {
    /// Gives a question more time while its lane is open, and returns whether it did. See [`Switch::look_at`].
    pub(super) fn prolong(&mut self, now: Time, looked_at: Option<Time>, books: &Books) -> bool {
        let (Upstream::Client { .. }, Downstream::Peer { lane, .. }) =
            (self.passage.upstream, self.downstream)
        else {
            return false;
        };
        // A node that runs looks at a flight shortly before it is due, and ends it on time. So no next hop can bring
        // this about.
        let missed_look = now >= self.deadline && looked_at.is_some_and(|at| at + MARGIN < self.deadline);
        let stood_still = missed_look || now > self.deadline + MARGIN;
        if stood_still && !self.is_question && !self.held && self.passage.taken > Amount::ZERO {
            self.is_question = true;
            self.frame = encode(&Frame::Prepare(Bundle { deadline: PASSED, ..self.bundle() }));
        }
        let waits = self.is_question && books[lane].limits.is_some();
        if waits {
            self.deadline = now + LONGEST_EXPIRY;
        }
        waits
    }
}

impl Switch {
    /// While clients have packets out, the node wakes a margin before any flight is due. A pause shows by that,
    /// however soon after the deadline it ends.
    pub(super) fn look_at(&self) -> Option<Time> {
        let (looked_at, due) = self.looked_at.zip(self.flights.deadline())?;
        (looked_at + MARGIN < due).then(|| due - MARGIN)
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
