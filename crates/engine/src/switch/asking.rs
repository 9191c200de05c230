//! On each connection the payer names the flights that have no answer, and the payee answers for each id.
//! Overdue flights are named again for as long as they last.

use std::rc::Rc;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, Position, Urgency};
use tallow_wire::{Conn, Malformed, Time, encode};

use super::flights::State;
use super::marks::unmarked;
use super::{Downstream, Flight, LONGEST_EXPIRY, Parts, Switch};
use crate::frame::{BundleId, Features, Frame, Open, Rejection, Wait, Worth};
use crate::gate::Held;
use crate::link::{LinkId, not_keeping_up};
use crate::store::Record;
use crate::types::cause::NOT_ARRIVED;
use crate::types::upstream::Upstream;

const IDS_PER_PAGE: usize = 8_192;
pub(super) const ASK_AGAIN_AFTER: Duration = LONGEST_EXPIRY;

/// How far a node can trust its own books to say what it never had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Memory {
    Whole,
    /// They may have gone back, and later ones may yet take their place.
    MayBeOld,
    /// They have gone back, and the operator has accepted that. The peer may know of bundles that they lack.
    Lost,
}

impl Switch {
    /// A link has opened.
    pub(crate) fn resume(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        memory: Memory,
    ) {
        for id in self.flights.ids(|flight| flight.awaits(link)) {
            let flight = self.flights.get_mut(id).expect("it was just found");
            flight.was_cut_off = true;
            // The peer keeps no answer to a bundle of nothing, and its sender loses nothing by sending another.
            if let Some(flight) = self.flights.remove_if(id, |flight| !flight.has_money()) {
                let rejection = self.counted(cut_off());
                self.fail(cx, parts, id, flight, rejection);
            }
        }
        self.ask(cx, parts, link, memory);
    }

    /// For a link that opened while the books might have been old, and so has not had its last page.
    pub(crate) fn finish_asking(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        memory: Memory,
    ) {
        if parts.links[link].conn().is_some() && !parts.links[link].asking().was_told_all {
            self.ask(cx, parts, link, memory);
        }
    }

    /// It waits for the disk, since the peer forgets every answer that it does not name.
    fn ask(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: LinkId, memory: Memory) {
        self.refuse_held(cx, parts, id);
        let (link, now) = (&parts.links[id], cx.now.time);
        let Some(conn) = link.conn() else { return };
        let ids = self.flights.ids(|flight| flight.is_bound_for(id) && flight.has_money());
        let flights = ids.iter().map(|id| (*id, self.flights.get(*id).expect("it was just found")));
        let on_peer_clock = |until| link.on_peer_clock(until).expect("the link is open");
        let wait = |flight: &Flight| match flight.waits_until(now) {
            _ if flight.is_unmarked() && link.has(Features::MARKS) => Wait::Unmarked,
            until => until.map(on_peer_clock).map_or(Wait::Overdue, Wait::Until),
        };
        let dues =
            self.dues_on(parts.books, link).map(|id| (id, Wait::Until(on_peer_clock(now + LONGEST_EXPIRY))));
        let mut pages = Vec::from_iter(flights.map(|(id, flight)| (id, wait(flight))).chain(dues))
            .chunks(IDS_PER_PAGE)
            .map(|page| Open { flights: page.to_vec(), is_last: false })
            .collect::<Vec<_>>();
        // The books that replace old ones may need the other answers.
        if memory != Memory::MayBeOld {
            pages.push(Open { flights: Vec::new(), is_last: true });
        }
        let frames = pages.into_iter().map(|page| encode(&Frame::Open(page)));
        let barrier = cx.journal.read_barrier();
        parts.links[id].asking().was_told_all = memory != Memory::MayBeOld;
        frames.for_each(|frame| parts.gate.hold(barrier, Held::Question(id, conn, frame.into())));
        if memory != Memory::MayBeOld {
            parts.gate.hold(barrier, Held::LastPage(id, conn));
        }
    }

    /// A peer that has dropped a bundle says so only when it is asked, and its connection may last for ever.
    pub(super) fn ask_again(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        if self.ask_again_at.take_if(|at| *at <= cx.now.time).is_none() {
            return;
        }
        for lane in self.flights.lanes_with_overdue() {
            self.ask_again_at = Some(cx.now.time + ASK_AGAIN_AFTER);
            let ids = self.flights.overdue_on(lane);
            let Some(Downstream::Peer { link: id, .. }) = self.flights.get(ids[0]).map(|it| it.downstream)
            else {
                unreachable!("only a flight on a lane is overdue")
            };
            let link = &parts.links[id];
            let Some(conn) = link.conn().filter(|_| link.is_alive()) else { continue };
            for page in ids.chunks(IDS_PER_PAGE) {
                let flights = page.iter().map(|id| (*id, Wait::Overdue)).collect();
                let frame = encode(&Frame::Open(Open { flights, is_last: false }));
                parts.gate.hold(cx.journal.read_barrier(), Held::Question(id, conn, frame.into()));
            }
        }
    }

    /// No bundle may leave after the question about it, since the peer would deny it and then take it. A mark, or room in
    /// the line, can come at any time. Nor can one go unnamed, since the last page makes the peer forget its answer.
    fn refuse_held(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, link: LinkId) {
        let may_yet_leave = |flight: &Flight| match flight.state {
            State::Early(_) => true,
            State::Held(conn) => flight.has_money() && conn == parts.links[link].conn(),
            _ => false,
        };
        for id in self.flights.ids(|it| it.is_bound_for(link) && may_yet_leave(it)) {
            let flight = self.flights.remove_if(id, |_| true).expect("it was just found");
            let rejection = self.counted(if flight.is_unmarked() { unmarked() } else { not_keeping_up() });
            self.fail(cx, parts, id, flight, rejection);
        }
    }

    pub(crate) fn on_open(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (link, conn): (LinkId, Conn),
        Open { flights, is_last }: Open,
        memory: Memory,
    ) -> Result<(), Malformed> {
        let barrier = cx.journal.read_barrier();
        parts.links[link].asking().admit(parts.gate, barrier, flights.len())?;
        for &question in &flights {
            if self.answer_for(cx, parts, (link, conn), question, (barrier, memory)) {
                parts.links[link].asking().note_named(question.0);
            }
        }
        self.repeat_delays(cx, parts, link, flights.into_iter().map(|(id, _)| id));
        if is_last {
            let named = parts.links[link].asking().finish()?;
            let is_unnamed = |flight: &Flight| matches!(flight.passage.upstream, Upstream::Peer { link: from, id, .. } if from == link && !named.contains(&id));
            for id in self.flights.ids(is_unnamed) {
                self.hear_source(cx, parts, id, Wait::Overdue, None);
            }
            parts.links[link].replies.keep_only(|id| named.contains(&id));
        }
        Ok(())
    }

    /// Whether the link has yet to answer for a flight from before this run.
    pub(crate) fn has_old_flights(&self, link: LinkId) -> bool {
        !self.flights.ids(|flight| flight.is_bound_for(link) && flight.is_of_last_run()).is_empty()
    }

    /// Returns whether the node knows the id.
    fn answer_for(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (link, conn): (LinkId, Conn),
        (id, wait): (BundleId, Wait),
        (barrier, memory): (Position, Memory),
    ) -> bool {
        if let Some(outgoing) = self.forwards_as(link, id) {
            let flight = self.flights.get_mut(outgoing).expect("only flights have sources");
            if let Upstream::Peer { conn: asked_on, .. } = &mut flight.passage.upstream {
                *asked_on = conn;
            }
            self.hear_source(cx, parts, outgoing, wait, None);
            return true;
        }
        let kept = parts.links[link].replies.get(id).cloned();
        let mut is_known = kept.is_some();
        let frame = kept.unwrap_or_else(|| {
            let rejection = match memory {
                Memory::Whole => NOT_ARRIVED.into(),
                _ => Rejection::new(Code::R00_TRANSFER_TIMED_OUT, "the node's books may lack the bundle"),
            };
            Rc::from(encode(&Frame::Reject(id, self.signed(parts, rejection))))
        });
        // The peer may ask again when the node no longer doubts its books.
        if let (Memory::Lost, false, link) = (memory, is_known, &mut parts.links[link])
            && !link.replies.is_full()
        {
            link.replies.insert(id, &frame, |kept| Record::Kept(link.key, kept).append(cx, Urgency::Now));
            is_known = true;
        }
        let worth = match Frame::read(&frame) {
            Ok(Some(Frame::Fulfill(_, value, _))) => Worth::Fulfill(value),
            _ => Worth::Reject,
        };
        parts.gate.hold(barrier, Held::Answer(link, conn, worth, frame));
        is_known
    }
}

impl Flight {
    /// Until when a Fulfill could still be counted, as far as this node can promise.
    fn waits_until(&self, now: Time) -> Option<Time> {
        match self.state {
            State::Overdue => None,
            State::Asking => Some(now + self.life),
            _ => Some(self.deadline),
        }
    }
}

pub(super) fn cut_off() -> Rejection {
    Rejection::new(Code::T01_PEER_UNREACHABLE, "the link to the next hop broke")
}
