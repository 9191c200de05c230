//! A peer's Prepare: is it a duplicate, and does rule 3 let it in?

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::{Code, Reject};
use tallow_journal::Context;
use tallow_money::Amount;
use tallow_wire::{Conn, Time, decode, encode};

use super::{Delivery, LONGEST_EXPIRY, MARGIN, MAX_LAG, Parts, Switch};
use crate::books::{Full, LaneId, Load};
use crate::frame::{Bundle, BundleId, Frame, Rejection};
use crate::link::LinkId;
use crate::upstream::Upstream;

const RETRY: Duration = Duration::from_millis(50);
/// Keeps the retries to a small share of the node's time, however many wait.
const RETRY_PER_BUNDLE: Duration = Duration::from_micros(20);
const MAX_DEFERRED_BYTES: usize = 16 << 20;
/// A smaller frame counts as this much, which bounds their number and so the wait between retries.
const MIN_DEFERRED_BYTES: usize = 512;

/// Bundles that were in flight when this node crashed, and that it cannot forward again just yet: a link is
/// still down, or no price has come. Refusing one that the next hop has fulfilled would make drift.
#[derive(Debug, Default)]
pub(super) struct Deferred {
    frames: Vec<(LinkId, Conn, Vec<u8>)>,
    bytes: usize,
    bytes_by_link: BTreeMap<LinkId, usize>,
    retry_at: Option<Time>,
    /// By outgoing id, those that have only asked the next hop.
    asked: BTreeMap<BundleId, Asked>,
    /// By then, all that was in flight before the restart has expired.
    pub resuming_until: Time,
}

/// Why a repeat only asks. A question that lacks room stops at the next hop, so it cannot stand for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lack {
    Room,
    Price,
}

#[derive(Debug, Default)]
struct Asked {
    lacked: Vec<Lack>,
    /// Empty unless a question is in flight.
    frame: Vec<u8>,
}

impl Deferred {
    pub fn start(&mut self, now: Time) {
        self.resuming_until = now + LONGEST_EXPIRY;
    }

    pub fn retry_at(&self) -> Option<Time> {
        self.retry_at
    }

    /// Whether this is the bundle's first time for this reason.
    pub fn begin_asking(&mut self, id: BundleId, lack: Lack) -> bool {
        let asked = self.asked.entry(id).or_default();
        asked.frame.clear();
        let is_first = !asked.lacked.contains(&lack);
        asked.lacked.extend(is_first.then_some(lack));
        is_first
    }

    fn questions(&self, id: BundleId) -> usize {
        self.asked.get(&id).map_or(0, |asked| asked.lacked.len())
    }

    /// The frame of a bundle whose flight has ended, if that only asked.
    pub fn end_asking(&mut self, id: BundleId) -> Option<Vec<u8>> {
        self.asked
            .get_mut(&id)
            .map(|asked| std::mem::take(&mut asked.frame))
            .filter(|frame| !frame.is_empty())
    }

    pub fn forget_asked(&mut self) {
        self.asked.clear();
    }

    /// Any peer can call a bundle re-sent, so a link gets no more room than it leaves free.
    fn push(&mut self, now: Time, link: LinkId, conn: Conn, frame: &[u8]) -> bool {
        let (own, charge) =
            (self.bytes_by_link.entry(link).or_default(), frame.len().max(MIN_DEFERRED_BYTES));
        let fits = *own + self.bytes + 2 * charge <= MAX_DEFERRED_BYTES;
        if fits {
            (*own, self.bytes) = (*own + charge, self.bytes + charge);
            self.frames.push((link, conn, frame.into()));
            self.retry_at = Some(self.retry_at.unwrap_or(now + RETRY) + RETRY_PER_BUNDLE);
        }
        fits
    }
}

impl Switch {
    /// `frame` is the encoding of `bundle`.
    pub(crate) fn on_prepare<'b>(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        conn: Conn,
        mut bundle: Bundle<'b>,
        frame: &'b [u8],
    ) -> Option<Delivery<'b>> {
        let (now, id) = (cx.now.time, bundle.id);
        let outgoing = self.outgoing_id(parts.links[link].node.0, id.0);
        if let Some((fulfill, durable_at)) = parts.links[link].replies.get(id) {
            if !parts.gate.has_passed(durable_at) {
                // The gate still has the Fulfill, and will send it.
            } else if bundle.resent {
                parts.links[link].send_fulfill(cx, &fulfill);
            } else {
                // The peer is passing on another's replay, and would count the same Fulfill a second time.
                self.refuse_peer(cx, parts, (link, conn, id), Rejection::of_replay(), None);
            }
            return None;
        }
        if let Some(flight) = self.flights.get_mut(outgoing) {
            if let Upstream::Peer { link: from, conn: last, .. } = &mut flight.passage.upstream
                && *from == link
            {
                *last = conn;
            }
            return None;
        }

        let value = bundle.parts.iter().map(|part| part.amount).sum();
        if bundle.resent {
            // The peer's clock may have stood still while it was away, and any Fulfill of the first copy is soon forgotten.
            let latest = (parts.links[link].heard_before + LONGEST_EXPIRY).max(self.deferred.resuming_until);
            if latest <= now {
                let rejection =
                    Rejection::new(Code::R00_TRANSFER_TIMED_OUT, "the bundle is too old to send again");
                self.refuse_peer(cx, parts, (link, conn, id), rejection, None);
                return None;
            }
            bundle.deadline = bundle.deadline.min(latest + MARGIN);
        } else {
            parts.links[link].hear_new_bundle(now, value);
        }
        bundle.resent &= self.is_resuming(now);
        let resent = bundle.resent.then_some(frame);
        // One that has expired may have waited out a pause, long after the peer gave it up.
        let is_in_flight = !bundle.resent && bundle.deadline > now;
        let method = bundle.method;
        let questions = self.deferred.questions(outgoing);
        match self.admit(cx, parts, link, conn, outgoing, bundle) {
            Ok(delivery) => {
                if let Some(asked) =
                    self.deferred.asked.get_mut(&outgoing).filter(|it| it.lacked.len() > questions)
                {
                    // Without the bytes that may trail it, which no cap counts.
                    asked.frame = decode::<Frame<'_>>(frame).map(|it| encode(&it)).unwrap_or_default();
                }
                return delivery.map(|delivery| Delivery { resent, ..delivery });
            }
            Err(rejection) => self.refuse_peer(cx, parts, (link, conn, id), rejection, resent),
        }
        if let Some(lane) = parts.links[link].lane(method).filter(|_| is_in_flight) {
            let largest_hold = parts.books[lane].peak_credit_in.max(parts.books[lane].hold_limit());
            if parts.links[link].flood.refuse(now, lane, value, largest_hold) {
                parts.links.shun(cx, link);
            }
        }
        None
    }

    /// A bundle that was `resent` after a crash waits instead, if the refusal may pass.
    pub(super) fn refuse_peer(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (link, conn, id): (LinkId, Conn, BundleId),
        rejection: Rejection,
        resent: Option<&[u8]>,
    ) {
        let may_pass = rejection.reject.code.is_temporary();
        let rejection = match resent {
            Some(frame) if may_pass && self.deferred.push(cx.now.time, link, conn, frame) => return,
            // It may have gone on before the crash, and any other code would say that it had not.
            Some(_)
                if rejection.reject.data.is_empty()
                    || rejection.reject.code == Code::F08_AMOUNT_TOO_LARGE =>
            {
                Rejection::new(Code::R00_TRANSFER_TIMED_OUT, rejection.reject.message)
            }
            _ => rejection,
        };
        self.count_rejection(&rejection);
        self.reject_peer(cx, parts, link, conn, id, rejection);
    }

    fn admit<'b>(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        conn: Conn,
        outgoing: BundleId,
        bundle: Bundle<'b>,
    ) -> Result<Option<Delivery<'b>>, Rejection> {
        let value = bundle.value().map_err(|limit| Rejection::new(Code::F01_INVALID_PACKET, limit))?;
        let lane = parts.links[link].lane(bundle.method).ok_or_else(no_lane)?;
        if bundle.deadline <= cx.now.time + MARGIN && !bundle.is_question_for_next_hop() {
            return Err(Rejection::new(Code::R02_INSUFFICIENT_TIMEOUT, "too little time is left"));
        }
        if bundle.route.iter().any(|hop| hop.node == parts.id) {
            return Err(Rejection::new(Code::F02_UNREACHABLE, "the route passes through this node twice"));
        }
        self.check_lane_in(parts, lane, &bundle, value)?;
        self.check_pace(cx, parts)?;
        if parts.links[link].is_backed_up(cx) || parts.links[link].replies.is_full() {
            return Err(Rejection::new(Code::T05_RATE_LIMITED, "the peer is not taking its answers"));
        }
        let upstream = Upstream::Peer { link, lane, conn, id: bundle.id };
        self.forward(cx, parts, upstream, Bundle { id: outgoing, ..bundle }, value)
    }

    /// The packet limit comes first: a sender shrinks its packets on F08, but only waits on T04.
    fn check_lane_in(
        &mut self,
        parts: &mut Parts<'_>,
        lane: LaneId,
        bundle: &Bundle<'_>,
        value: Amount,
    ) -> Result<(), Rejection> {
        let limit = parts.books[lane].open_limits().ok_or(Full::Closed)?.largest_packet;
        let largest = bundle.largest_part();
        if largest > limit {
            return Err(Reject::too_large("", largest.0, limit.0).into());
        }
        let admitted = parts.books[lane].can_admit(Load::of(value, bundle.weight()));
        admitted.map_err(|full| parts.books.refuse(lane, full).into())
    }

    pub(super) fn check_pace(&self, cx: &Context<'_>, parts: &Parts<'_>) -> Result<(), Rejection> {
        let (code, cause) = if parts.is_draining {
            (Code::T03_CONNECTOR_BUSY, "the node is shutting down")
        } else if cx.journal.is_stalled(cx.now.time) {
            // Not T03, which makes senders send less.
            (Code::T00_INTERNAL_ERROR, "the node's journal has stalled")
        } else if cx.journal.lag(cx.now.time) > MAX_LAG {
            (Code::T03_CONNECTOR_BUSY, "the node's journal is behind")
        } else {
            return Ok(());
        };
        Err(Rejection::new(code, cause))
    }

    /// The Prepares to offer again.
    pub(crate) fn take_deferred(&mut self, now: Time) -> Vec<(LinkId, Conn, Vec<u8>)> {
        if self.deferred.retry_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        self.deferred.bytes = 0;
        self.deferred.bytes_by_link.clear();
        std::mem::take(&mut self.deferred.frames)
    }
}

pub(crate) fn no_lane() -> Rejection {
    Rejection::new(Code::F02_UNREACHABLE, "there is no such lane")
}

impl From<Full> for Rejection {
    fn from(full: Full) -> Self {
        match full {
            Full::Closed => Self::new(Code::T01_PEER_UNREACHABLE, "the lane is closed"),
            Full::Credit => Self::new(Code::T04_INSUFFICIENT_LIQUIDITY, "the lane has too little credit"),
            Full::Value => Self::new(Code::T04_INSUFFICIENT_LIQUIDITY, "the lane is at its cap"),
            Full::Count => Self::new(Code::T05_RATE_LIMITED, "the lane has too many packets in flight"),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallow_wire::PublicKey;

    use super::*;
    use crate::link::Links;

    #[test]
    fn a_flood_of_re_sent_bundles_neither_shuts_out_nor_holds_up_another_links() {
        let (mut deferred, mut links) = (Deferred::default(), Links::default());
        let [flooder, other] = [1, 2].map(|byte| links.find_or_add(PublicKey([byte; 32])));
        while deferred.push(Time(0), flooder, Conn(1), &[0; 60]) {}
        assert!(deferred.push(Time(0), other, Conn(2), &[0; 600]));
        assert!(deferred.retry_at() < Some(Time(0) + MARGIN));
    }
}
