//! A peer's Prepare: is it a duplicate, and does rule 3 let it in?

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::{Code, Reject};
use tallow_journal::Context;
use tallow_money::Amount;
use tallow_wire::{Conn, Time, decode};

use super::{LONGEST_EXPIRY, MARGIN, MOST_LAG, Upstream};
use crate::books::{Full, LaneId, Load};
use crate::frame::{Bundle, BundleId, Frame, Rejection};
use crate::link::LinkId;
use crate::node::Node;

const RETRY: Duration = Duration::from_millis(50);
/// Keeps the retries to a small share of the node's time, however many wait.
const RETRY_PER_BUNDLE: Duration = Duration::from_micros(20);
const MOST_DEFERRED_BYTES: usize = 16 << 20;
/// A smaller frame counts as this much, which bounds their number and so the wait between retries.
const LEAST_DEFERRED_BYTES: usize = 512;

/// Bundles that were in flight when this node crashed, and that it cannot forward again just yet: a link is
/// still down, or no price has come. Refusing one that the next hop has fulfilled would make drift.
#[derive(Debug, Default)]
pub(super) struct Deferred {
    frames: Vec<(LinkId, Conn, Vec<u8>)>,
    bytes: usize,
    bytes_by_link: BTreeMap<LinkId, usize>,
    retry_at: Option<Time>,
    /// By then, all that was in flight before the restart has expired.
    pub resuming_until: Time,
}

impl Deferred {
    pub fn start(&mut self, now: Time) {
        self.resuming_until = now + LONGEST_EXPIRY;
    }

    pub fn retry_at(&self) -> Option<Time> {
        self.retry_at
    }

    /// Any peer can call a bundle re-sent, so a link gets no more room than it leaves free.
    fn push(&mut self, now: Time, link: LinkId, conn: Conn, frame: &[u8]) -> bool {
        let (own, charge) =
            (self.bytes_by_link.entry(link).or_default(), frame.len().max(LEAST_DEFERRED_BYTES));
        let fits = *own + self.bytes + 2 * charge <= MOST_DEFERRED_BYTES;
        if fits {
            (*own, self.bytes) = (*own + charge, self.bytes + charge);
            self.frames.push((link, conn, frame.into()));
            self.retry_at = Some(self.retry_at.unwrap_or(now + RETRY) + RETRY_PER_BUNDLE);
        }
        fits
    }
}

impl Node {
    /// `frame` is the encoding of `bundle`.
    pub(crate) fn on_prepare(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        conn: Conn,
        mut bundle: Bundle<'_>,
        frame: &[u8],
    ) {
        let (now, id) = (cx.now.time, bundle.id);
        let outgoing = self.switch.outgoing_id(self.links[link].node.0, id.0);
        if let Some((_, durable_at)) = self.links[link].kept.get(id) {
            // The peer is passing on another's replay, and would count the same Fulfill a second time.
            if !bundle.resent && durable_at <= cx.journal.committed() {
                let rejection =
                    Rejection::new(Code::F00_BAD_REQUEST, "a bundle with this id was fulfilled before");
                self.count_rejection(&rejection);
                return self.reject_peer(cx, link, conn, id, rejection);
            }
            return self.links[link].send_kept(cx, id);
        }
        if let Some(flight) = self.switch.flights.get_mut(outgoing) {
            if let Upstream::Peer { link: from, conn: last, .. } = &mut flight.passage.upstream
                && *from == link
            {
                *last = conn;
            }
            return;
        }

        bundle.resent &= self.switch.is_resuming(now);
        let resent = bundle.resent;
        let Err(rejection) = self.admit(cx, link, conn, outgoing, bundle) else { return };
        if !(resent
            && rejection.reject.code.is_temporary()
            && self.switch.deferred.push(now, link, conn, frame))
        {
            self.count_rejection(&rejection);
            self.reject_peer(cx, link, conn, id, rejection);
        }
    }

    fn admit(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        conn: Conn,
        outgoing: BundleId,
        bundle: Bundle<'_>,
    ) -> Result<(), Rejection> {
        let value = bundle.value().map_err(|limit| Rejection::new(Code::F01_INVALID_PACKET, limit))?;
        let lane = self.links[link].lane(bundle.method).ok_or_else(no_lane)?;
        if bundle.deadline <= cx.now.time + MARGIN {
            return Err(Rejection::new(Code::R02_INSUFFICIENT_TIMEOUT, "too little time is left"));
        }
        if bundle.route.iter().any(|hop| hop.node == self.id) {
            return Err(Rejection::new(Code::F02_UNREACHABLE, "the route passes through this node twice"));
        }
        self.check_lane_in(lane, &bundle, value)?;
        self.check_pace(cx)?;
        if self.links[link].is_backed_up(cx) || self.links[link].kept.is_full() {
            return Err(Rejection::new(Code::T05_RATE_LIMITED, "the peer is not taking its answers"));
        }
        let upstream = Upstream::Peer { link, lane, conn, id: bundle.id };
        self.forward(cx, upstream, Bundle { id: outgoing, ..bundle }, value)
    }

    /// The packet limit comes first: a sender shrinks its packets on F08, but only waits on T04.
    fn check_lane_in(&mut self, lane: LaneId, bundle: &Bundle<'_>, value: Amount) -> Result<(), Rejection> {
        let limit = self.books[lane].open_limits().ok_or(Full::Closed)?.largest_packet;
        let largest = bundle.largest_part();
        if largest > limit {
            return Err(Reject::too_large("", largest.0, limit.0).into());
        }
        let admitted = self.books[lane].can_admit(Load::of(value, bundle.weight()));
        admitted.map_err(|full| self.books.refuse(lane, full).into())
    }

    pub(super) fn check_pace(&self, cx: &Context<'_>) -> Result<(), Rejection> {
        let (code, cause) = if self.draining.is_some() {
            (Code::T03_CONNECTOR_BUSY, "the node is shutting down")
        } else if cx.journal.is_stalled(cx.now.time) {
            // Not T03, which makes senders send less.
            (Code::T00_INTERNAL_ERROR, "the node's journal has stalled")
        } else if cx.journal.lag(cx.now.time) > MOST_LAG {
            (Code::T03_CONNECTOR_BUSY, "the node's journal is behind")
        } else {
            return Ok(());
        };
        Err(Rejection::new(code, cause))
    }

    pub(crate) fn retry_deferred(&mut self, cx: &mut Context<'_>) {
        let deferred = &mut self.switch.deferred;
        if deferred.retry_at.take_if(|at| *at <= cx.now.time).is_none() {
            return;
        }
        deferred.bytes = 0;
        deferred.bytes_by_link.clear();
        for (link, conn, frame) in std::mem::take(&mut deferred.frames) {
            // On a new connection the peer sends it again itself.
            if let Ok(Frame::Prepare(bundle)) = decode(&frame)
                && self.links[link].conn() == Some(conn)
            {
                self.on_prepare(cx, link, conn, bundle, &frame);
            }
        }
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
