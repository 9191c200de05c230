//! How a bundle ends: fulfilled and counted (rule 4), rejected, or expired.

use std::rc::Rc;

use tallow_ilp::{Code, Fulfill, Reject};
use tallow_journal::{Context, Position, Urgency};
use tallow_money::{Amount, Ppm};
use tallow_wire::{Conn, encode, with_encoded};

use super::{Delivery, Downstream, Flight, Outcome, Parts, Passage, Reception, Switch};
use crate::address::PREFIX;
use crate::books::Ending;
use crate::frame::{BundleId, Frame, Proof, Rejection};
use crate::gate::Held;
use crate::link::LinkId;
use crate::upstream::Upstream;

use crate::request::{Output, Reply};
use crate::routes;
use crate::store::{Fate, KeptFulfill, Party, Record, Transfer};
use crate::timers::DUE_PER_ROUND;

/// The value that the next hop counted and its proofs, or why it refused.
type Answer<'a> = Result<(Amount, Vec<Proof<'a>>), Rejection>;

impl Switch {
    /// A peer's answer. One for a bundle that is not in flight to that peer is late or a replay, and is dropped.
    pub(crate) fn on_answer(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        id: BundleId,
        answer: Answer<'_>,
    ) {
        if answer.as_ref().is_err_and(Rejection::is_of_replay) {
            return;
        }
        let awaited = |flight: &Flight| flight.awaits(link);
        if answer.is_err() {
            parts.links[link].hear_reject(id);
        }
        if let Some(mut flight) = self.flights.remove_if(id, awaited) {
            if let (Some(frame), Err(rejection)) = (self.deferred.end_asking(id), &answer)
                && match rejection.reject.code {
                    Code::R00_TRANSFER_TIMED_OUT => rejection.distance == 0 || flight.passage.is_recalled(),
                    code => code == Code::R02_INSUFFICIENT_TIMEOUT && flight.passage.is_recalled(),
                }
            {
                return self.wait_for_room(cx, parts, id, flight, &frame);
            }
            flight.prolong(cx.now.time, &self.looks, parts.books);
            // The peer may have sent its Fulfill unasked, and will send it again for the repeat.
            if flight.is_repeat && answer.is_ok() {
                parts.links[link].bar(cx, id);
            }
            self.conclude(cx, parts, id, flight, answer);
        } else {
            let lanes = parts.links[link].lanes.iter().map(|(_, lane)| *lane);
            parts.books.hear_late(cx, id, lanes, answer.is_ok());
        }
    }

    pub(super) fn conclude(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        flight: Flight,
        answer: Answer<'_>,
    ) {
        let ending = match answer {
            Ok(_) if cx.now.time > flight.deadline => Ending::Late,
            // With other preimages, it may be the answer to another bundle that had this id.
            Ok(_) => Ending::Unknown,
            Err(_) => Ending::Void,
        };
        let rejection = match answer {
            // The timer may not have fired yet, after a pause.
            _ if cx.now.time > flight.deadline => self.counted(expired()),
            Ok((counted, proofs))
                if self.conditions.are_met(flight.conditions, flight.passage.parts, &proofs) =>
            {
                self.land(parts, cx.now.time, &flight);
                // A probe moves no counter, so a relay has nothing to commit for it.
                if let (
                    Upstream::Peer { link: from, conn, id: theirs, .. },
                    Downstream::Peer { link: to, .. },
                ) = (flight.passage.upstream, flight.downstream)
                    && flight.passage.taken == Amount::ZERO
                    && proofs.iter().all(|proof| proof.data.is_empty())
                {
                    // It is not kept, so on another connection it could be taken for a new bundle's answer.
                    if parts.links[from].conn() == Some(conn) {
                        parts.links[from]
                            .send_when_free(cx, encode(&Frame::Fulfill(theirs, Amount::ZERO, proofs)));
                    }
                    return parts.links[to].let_forget(cx, id);
                }
                let passage = self.as_counted(parts, &flight, counted);
                if let Downstream::Client { method, .. } = flight.downstream {
                    self.handed.pay(cx, id, passage.given < parts.settings.dust_of(method.asset()));
                }
                parts.books.end_packet(cx, id);
                let durable_at = self.fulfill(cx, parts, passage, flight.downstream.party(), proofs);
                flight.end_stake(cx, parts, id, Ending::Counted(durable_at));
                if let Downstream::Peer { link, lane } = flight.downstream {
                    if flight.is_repeat {
                        parts.books[lane].backdate(passage.given);
                    }
                    if flight.is_repeat && flight.bundle().resent {
                        parts.books.note_repeat(lane, passage.given);
                    }
                    parts.books[lane].packets_sent += flight.passage.parts as u64;
                    parts.gate.hold(durable_at, Held::Forget(link, id));
                }
                self.exits.note_fulfill(parts, &flight);
                if let Some(path) = &flight.path {
                    let took = cx.now.time.since(flight.since);
                    parts.routes.report(cx.now, path, routes::Outcome::Delivered { shortfall: Ppm(0), took });
                }
                self.traffic.packets_sent += flight.passage.parts as u64;
                return;
            }
            Ok(_) => {
                self.counted(Rejection::new(Code::F05_WRONG_CONDITION, "the next hop gave a wrong preimage"))
            }
            Err(rejection) if !rejection.is_within_limits() => {
                let malformed =
                    Rejection::new(Code::T00_INTERNAL_ERROR, "the next hop gave a malformed Reject");
                Rejection { distance: 1, ..self.counted(self.signed(parts, malformed)) }
            }
            Err(mut rejection) => {
                if let Downstream::Peer { lane, .. } = flight.downstream
                    && rejection.distance == 0
                    && rejection.reject.code == Code::T04_INSUFFICIENT_LIQUIDITY
                {
                    parts.books.starve(lane);
                }
                // Any other code would say that no copy had arrived. Only the receiver knows that.
                if flight.is_repeat && rejection.reject.code != Code::F99_APPLICATION_ERROR {
                    (rejection.reject.code, rejection.reject.data) =
                        (Code::R00_TRANSFER_TIMED_OUT, Vec::new());
                }
                Rejection { distance: rejection.distance.saturating_add(1), ..rejection }
            }
        };
        flight.end_stake(cx, parts, id, ending);
        self.fail(cx, parts, id, flight, rejection);
    }

    /// The next hop's word can only lower what it is owed, unless the last run may have given it a better price.
    fn as_counted(&self, parts: &mut Parts<'_>, flight: &Flight, counted: Amount) -> Passage {
        if let (Some(fill), Downstream::Peer { lane, .. }) = (flight.passage.fill, flight.downstream)
            && flight.is_repeat
            && self.is_resuming(flight.since)
            && let Some(first) = parts.books.first_swap(lane, fill, counted)
        {
            parts.prices.cancel(fill);
            parts.prices.reserve(first);
            return Passage { given: first.given, fill: Some(first), ..flight.passage };
        }
        Passage { given: flight.passage.given.min(counted), ..flight.passage }
    }

    /// Ends the flights that are due. Of the others, it sends again those that were waiting for room.
    pub(crate) fn expire(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        self.forget_late(cx);
        self.handed.sweep(cx);
        self.exits.sweep(cx.now.time);
        for _ in 0..DUE_PER_ROUND {
            let Some((id, mut flight)) = self.flights.pop_expired(cx.now.time) else { break };
            if flight.prolong(cx.now.time, &self.looks, parts.books) {
                self.flights.insert(id, flight);
            } else {
                self.end_unanswered(cx, parts, id, flight);
            }
        }
        self.list_some(cx, parts);
        self.looks.note(cx.now.time, self.flights.deadline());
        for link in Vec::from_iter(self.backlogs.keys().copied()) {
            self.send_backlog(cx, parts, link);
        }
    }

    pub(super) fn end_unanswered(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        flight: Flight,
    ) {
        if let Downstream::Peer { link, .. } = flight.downstream
            && !flight.held
        {
            parts.links[link].bar(cx, id);
        }
        flight.end_stake(cx, parts, id, if flight.held { Ending::Void } else { Ending::Unknown });
        let rejection = self.counted(expired());
        self.fail(cx, parts, id, flight, rejection);
    }

    /// Takes the receiver's answer. On `Err` nothing has changed, and the upstream party has yet to be told.
    pub(crate) fn settle(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        delivery: &Delivery<'_>,
        answer: Result<Reception, Rejection>,
    ) -> Result<(), Rejection> {
        let Delivery { passage, to, .. } = *delivery;
        if let Some(fill) = passage.fill.filter(|_| !matches!(answer, Ok(Reception::Taken { .. }))) {
            parts.prices.cancel(fill);
        }
        match answer? {
            Reception::Taken { preimages, data, surplus } => {
                let passage = Passage { given: passage.given.saturating_sub(surplus), ..passage };
                assert_eq!(preimages.len(), passage.parts, "the receiver proves every part");
                let mut proofs: Vec<_> =
                    preimages.into_iter().map(|preimage| Proof { preimage, data: &[] }).collect();
                proofs[0].data = &data;
                self.fulfill(cx, parts, passage, Party::Account(to.account, to.method), proofs);
                self.traffic.packets_received += passage.parts as u64;
            }
            Reception::Declined(reject) => {
                parts
                    .gate
                    .hold(cx.journal.flush(), Held::Reject(Box::new((passage.upstream, reject.into()))));
            }
        }
        Ok(())
    }

    /// Answers a bundle that went no further than this node. `resent` is as in a [`Delivery`].
    pub(crate) fn refuse(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        rejection: Rejection,
        resent: Option<&[u8]>,
    ) {
        if let Upstream::Peer { link, conn, id, .. } = upstream {
            return self.refuse_peer(cx, parts, (link, conn, id), rejection, resent);
        }
        self.count_rejection(&rejection);
        self.reject(cx, parts, upstream, rejection);
    }

    /// Rule 4. Counts both sides in one record, and answers upstream once that is durable.
    pub(super) fn fulfill(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        passage: Passage,
        to: Party,
        proofs: Vec<Proof<'_>>,
    ) -> Position {
        let transfer = passage.transfer(to);
        assert!(
            transfer.fill.is_some() || transfer.given <= transfer.taken,
            "only a conversion gives more than it takes"
        );
        self.count(parts, &transfer);
        parts.accounts.book_bundle(
            cx.now.time,
            &transfer,
            matches!(passage.upstream, Upstream::Payment { .. }),
        );
        if let Some(fill) = transfer.fill {
            parts.prices.settle(fill);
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
            Upstream::Peer { link, lane, id, .. } => {
                let encoded =
                    |proofs| with_encoded(&Frame::Fulfill(id, passage.taken, proofs), |it| Rc::from(it));
                let bare = || encoded(proofs.iter().map(|proof| Proof { data: &[], ..*proof }).collect());
                let bytes = proofs.iter().map(|proof| proof.data.len()).sum();
                let kept = parts.links[link].replies.is_half_full().then(bare);
                let frame =
                    if parts.links[link].affords_answer(cx, bytes) { encoded(proofs) } else { bare() };
                let is_dust =
                    parts.is_dust(&passage, passage.fill.map_or(parts.books[lane].method, |it| it.to));
                let (replies, kept) = (&mut parts.links[link].replies, kept.as_ref().unwrap_or(&frame));
                let durable_at =
                    replies.insert(id, kept, is_dust, cx.now.time, |kept| record(cx, Some(kept)));
                parts.gate.hold(durable_at, Held::Fulfill(link, frame));
                durable_at
            }
            Upstream::Client { ticket, .. } => {
                let durable_at = record(cx, None);
                if let Some(ticket) = ticket {
                    parts.gate.reply(
                        cx,
                        ticket,
                        Ok(Reply::Packet(Ok(Fulfill { preimage, data: data.into() }))),
                    );
                }
                durable_at
            }
            Upstream::Payment { key, number, .. } => {
                self.outcomes.push_back((key, number, Outcome::Fulfilled(data.into())));
                record(cx, None)
            }
        }
    }

    /// Moves the counters. Replay comes here too.
    pub(crate) fn count(&mut self, parts: &mut Parts<'_>, transfer: &Transfer) {
        parts.books.count_earnings(transfer);
        if let Party::Lane(lane) = transfer.from {
            parts.books.count_earned(lane, transfer.taken);
        }
        if let Party::Lane(lane) = transfer.to {
            parts.books.count_owed(lane, transfer.given);
        }
        parts.accounts.post_bundle(parts.books, transfer);
    }

    pub(super) fn abort(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        flight: Flight,
        rejection: Rejection,
    ) {
        self.land(parts, cx.now.time, &flight);
        self.exits.note_reject(cx.now.time, parts, &flight, &rejection);
        let Flight { passage, path, downstream, held, deadline, .. } = flight;
        if let Some(path) = path
            && let Some(lesson) = self.exits.lesson(cx.now.time, passage.upstream, &path, &rejection)
        {
            parts.routes.report(cx.now, &path, lesson);
        }
        if let Some(fill) = passage.fill {
            parts.prices.cancel(fill);
        }
        if let Downstream::Client { .. } = downstream {
            self.handed.end(cx, id, (!held).then_some(Fate::Unknown));
            // Until then a restart would bring the flight back, and could charge for what was rejected.
            if passage.given > Amount::ZERO && cx.now.time < deadline {
                let durable_at = cx.journal.flush();
                return parts.gate.hold(durable_at, Held::Reject(Box::new((passage.upstream, rejection))));
            }
        }
        // Until then a restart would ask again, and could charge for what the client was told had failed.
        if let Some(durable_at) = parts.books.end_packet(cx, id).filter(|_| !held) {
            return parts.gate.hold(durable_at, Held::Reject(Box::new((passage.upstream, rejection))));
        }
        self.reject(cx, parts, passage.upstream, rejection);
    }

    pub(crate) fn reject(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        upstream: Upstream,
        rejection: Rejection,
    ) {
        if !matches!(upstream, Upstream::Peer { .. }) {
            self.traffic.own_rejected.add(rejection.reject.code.to_string());
        }
        match upstream {
            Upstream::Peer { link, conn, id, .. } => self.reject_peer(cx, parts, link, conn, id, rejection),
            Upstream::Client { ticket: None, .. } => {}
            Upstream::Client { ticket: Some(ticket), .. } => {
                let reject = self.signed(parts, rejection).reject;
                parts.gate.pass(Output::Reply(ticket, Ok(Reply::Packet(Err(reject)))));
            }
            Upstream::Payment { key, number, .. } => {
                self.outcomes.push_back((key, number, Outcome::Rejected(rejection)))
            }
        }
    }

    /// A Reject goes only on the connection that brought the Prepare. On a newer one it could cross with the
    /// Prepare being sent again, and the peer would give up on a bundle that then gets fulfilled.
    pub(super) fn reject_peer(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        conn: Conn,
        id: BundleId,
        mut rejection: Rejection,
    ) {
        if parts.links[link].conn() == Some(conn) {
            let Reject { code, triggered_by, message, data } = &rejection.reject;
            if !parts.links[link].affords_answer(cx, triggered_by.len() + message.len() + data.len()) {
                rejection.reject = Reject::new(*code, "", "");
            }
            let frame = encode(&Frame::Reject(id, self.signed(parts, rejection)));
            parts.links[link].send_when_free(cx, frame);
        }
    }

    fn signed(&self, parts: &Parts<'_>, mut rejection: Rejection) -> Rejection {
        if rejection.distance == 0 {
            rejection.reject.triggered_by = format!("{PREFIX}.{}", parts.id);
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
