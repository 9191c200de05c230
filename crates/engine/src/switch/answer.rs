//! How a bundle ends: fulfilled and counted (rule 4), rejected, or expired.

use std::rc::Rc;

use tallow_ilp::{Code, Fulfill, Reject};
use tallow_journal::{Context, Position, Urgency};
use tallow_money::{Amount, Ppm};
use tallow_wire::{Conn, encode, with_encoded};

use super::{Downstream, Flight, Passage, Upstream};
use crate::address::PREFIX;
use crate::frame::{BundleId, Frame, Proof, Rejection};
use crate::link::LinkId;
use crate::node::{Held, Node};
use crate::payments::{Outcome, lesson};
use crate::request::{Output, Reply};
use crate::routes;
use crate::store::{KeptFulfill, Party, Record, Transfer};

/// The value that the next hop counted and its proofs, or why it refused.
type Answer<'a> = Result<(Amount, Vec<Proof<'a>>), Rejection>;

impl Node {
    /// A peer's answer. One for a bundle that is not in flight to that peer is late or a replay, and is dropped.
    pub(crate) fn on_answer(&mut self, cx: &mut Context<'_>, link: LinkId, id: BundleId, answer: Answer<'_>) {
        let awaited = |flight: &Flight| {
            !flight.held && matches!(flight.downstream, Downstream::Peer { link: to, .. } if to == link)
        };
        if let Some(flight) = self.switch.flights.remove_if(id, awaited) {
            self.conclude(cx, id, flight, answer);
        }
    }

    pub(super) fn conclude(
        &mut self,
        cx: &mut Context<'_>,
        id: BundleId,
        flight: Flight,
        answer: Answer<'_>,
    ) {
        self.land(cx.now.time, &flight);
        let rejection = match answer {
            // The timer may not have fired yet, after a pause.
            _ if cx.now.time > flight.deadline => self.counted(expired()),
            Ok((counted, proofs))
                if self.switch.conditions.are_met(flight.conditions, flight.passage.parts, &proofs) =>
            {
                // The next hop's word can only lower what it is owed.
                let passage = Passage { given: flight.passage.given.min(counted), ..flight.passage };
                let durable_at = self.fulfill(cx, passage, flight.downstream.party(), proofs);
                if let Downstream::Peer { link, lane } = flight.downstream {
                    self.books[lane].packets_sent += flight.passage.parts as u64;
                    self.gate.hold(durable_at, Held::Forget(link, id));
                }
                if let Some(path) = &flight.path {
                    let took = cx.now.time.since(flight.since);
                    self.routes.report(cx.now, path, routes::Outcome::Delivered { shortfall: Ppm(0), took });
                }
                self.traffic.packets_sent += flight.passage.parts as u64;
                return;
            }
            Ok(_) => {
                self.counted(Rejection::new(Code::F05_WRONG_CONDITION, "the next hop gave a wrong preimage"))
            }
            Err(rejection) if !rejection.is_within_limits() => {
                self.counted(Rejection::new(Code::T00_INTERNAL_ERROR, "the next hop gave a malformed Reject"))
            }
            Err(rejection) => {
                if let Downstream::Peer { lane, .. } = flight.downstream
                    && rejection.distance == 0
                    && rejection.reject.code == Code::T04_INSUFFICIENT_LIQUIDITY
                {
                    self.books.starve(lane);
                }
                Rejection { distance: rejection.distance.saturating_add(1), ..rejection }
            }
        };
        self.abort(cx, flight, rejection);
    }

    pub(crate) fn expire(&mut self, cx: &mut Context<'_>) {
        while let Some(flight) = self.switch.flights.pop_expired(cx.now.time) {
            self.land(cx.now.time, &flight);
            let rejection = self.counted(expired());
            self.abort(cx, flight, rejection);
        }
    }

    /// Rule 4. Counts both sides in one record, and answers upstream once that is durable.
    pub(crate) fn fulfill(
        &mut self,
        cx: &mut Context<'_>,
        passage: Passage,
        to: Party,
        mut proofs: Vec<Proof<'_>>,
    ) -> Position {
        let transfer = passage.transfer(to);
        self.count(&transfer);
        if let Some(fill) = transfer.fill {
            self.prices.settle(fill);
        }
        let record = |cx: &mut Context<'_>, kept: Option<KeptFulfill<'_>>| {
            let record = Record::Fulfilled(transfer, kept);
            // A payment's progress, or a receipt, must commit with the money that it moved.
            match (transfer.from, transfer.to) {
                (Party::Lane(_), Party::Lane(_)) => record.append_alone(cx, Urgency::Now),
                _ => record.append(cx, Urgency::Now),
            }
        };
        let Proof { preimage, data } = proofs[0];
        match passage.upstream {
            Upstream::Peer { link, id, .. } => {
                if !self.links[link].affords_answer(cx, proofs.iter().map(|proof| proof.data.len()).sum()) {
                    proofs.iter_mut().for_each(|proof| proof.data = &[]);
                }
                let frame = with_encoded(&Frame::Fulfill(id, passage.taken, proofs), |frame| Rc::from(frame));
                let durable_at =
                    self.links[link].kept.insert(id, &frame, cx.now.time, |kept| record(cx, Some(kept)));
                self.gate.hold(durable_at, Held::Fulfill(link, frame));
                durable_at
            }
            Upstream::Client { ticket, .. } => {
                let durable_at = record(cx, None);
                self.reply(cx, ticket, Ok(Reply::Packet(Ok(Fulfill { preimage, data: data.into() }))));
                durable_at
            }
            Upstream::Payment { key, .. } => {
                self.payments.outcomes.push_back((key, Outcome::Fulfilled(data.into())));
                record(cx, None)
            }
        }
    }

    /// Moves the counters. Replay comes here too.
    pub(crate) fn count(&mut self, transfer: &Transfer) {
        match transfer.from {
            Party::Lane(lane) => self.books.count_earned(lane, transfer.taken),
            Party::Account(account, method) => {
                self.accounts.count_debit(account, method, transfer.taken.total());
            }
        }
        match transfer.to {
            Party::Lane(lane) => self.books.count_owed(lane, transfer.given),
            Party::Account(account, method) => {
                self.accounts.count_credit(account, method, transfer.given.total());
            }
        }
    }

    fn abort(&mut self, cx: &mut Context<'_>, Flight { passage, path, .. }: Flight, rejection: Rejection) {
        // A client's receiver turns its probes away, and that is no fault of the route.
        let code = rejection.reject.code;
        if let Some(path) = path.filter(|_| code.is_temporary() || code == Code::R00_TRANSFER_TIMED_OUT) {
            self.routes.report(cx.now, &path, lesson(&rejection));
        }
        if let Some(fill) = passage.fill {
            self.prices.cancel(fill);
        }
        self.reject(cx, passage.upstream, rejection);
    }

    pub(crate) fn reject(&mut self, cx: &mut Context<'_>, upstream: Upstream, rejection: Rejection) {
        match upstream {
            Upstream::Peer { link, conn, id, .. } => self.reject_peer(cx, link, conn, id, rejection),
            Upstream::Client { ticket, .. } => {
                let reject = self.signed(rejection).reject;
                self.outputs.push(Output::Reply(ticket, Ok(Reply::Packet(Err(reject)))));
            }
            Upstream::Payment { key, .. } => {
                self.payments.outcomes.push_back((key, Outcome::Rejected(rejection)))
            }
        }
    }

    /// A Reject goes only on the connection that brought the Prepare. On a newer one it could cross with the
    /// Prepare being sent again, and the peer would give up on a bundle that then gets fulfilled.
    pub(super) fn reject_peer(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        conn: Conn,
        id: BundleId,
        mut rejection: Rejection,
    ) {
        if self.links[link].conn() == Some(conn) {
            let Reject { code, triggered_by, message, data } = &rejection.reject;
            if !self.links[link].affords_answer(cx, triggered_by.len() + message.len() + data.len()) {
                rejection.reject = Reject::new(*code, "", "");
            }
            let frame = encode(&Frame::Reject(id, self.signed(rejection)));
            self.links[link].send(cx, &frame);
        }
    }

    fn signed(&self, mut rejection: Rejection) -> Rejection {
        if rejection.distance == 0 {
            rejection.reject.triggered_by = format!("{PREFIX}.{}", self.id);
        }
        rejection
    }

    pub(crate) fn count_rejection(&mut self, rejection: &Rejection) {
        *self.traffic.rejected.entry(rejection.reject.code.to_string()).or_default() += 1;
    }

    fn counted(&mut self, rejection: Rejection) -> Rejection {
        self.count_rejection(&rejection);
        rejection
    }
}

fn expired() -> Rejection {
    Rejection::new(Code::R00_TRANSFER_TIMED_OUT, "the next hop did not answer in time")
}
