//! Marks, which let the commits of a bundle's way out run side by side.
//!
//! A bundle leaves for a relay at once, as [`Timing::Early`]. Its mark follows when this node's record is durable and its
//! source's mark has come. Whoever could take the bundle gets it only then. See `journal/marks.md`.
//!
//! [`Timing::Early`]: crate::frame::Timing::Early

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_wire::Time;

use super::asking::cut_off;
use super::delays::Delay;
use super::flights::{State, proofs_in};
use super::forward::ahead_of;
use super::{Downstream, Flight, Parts, Switch};
use crate::frame::{BundleId, Mark, Rejection, Tail, Wait};
use crate::link::{LinkId, not_keeping_up};

/// How long a bundle may keep its room on a lane that it has not been sent on. Withholding a mark costs nothing.
pub(super) const MARK_WAIT: Duration = Duration::from_secs(1);
/// How long one that is ready to leave may wait for room in the line: a few round trips of a far one.
const LINE_WAIT: Duration = Duration::from_secs(1);

impl Flight {
    /// Whether its source has yet to say that its own record is durable, and that it still waits.
    pub(super) fn is_unmarked(&self) -> bool {
        matches!(self.state, State::Early(_) | State::Unmarked | State::Proved(_))
    }

    /// Puts `tail` at the end of the outgoing Prepare, and gives what was there.
    pub(super) fn swap_tail(&mut self, tail: Tail) -> Tail {
        std::mem::replace(self.frame.last_chunk_mut().expect("the bundle has a tail"), tail)
    }
}

impl Switch {
    pub(crate) fn on_marks(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        marks: Vec<Mark>,
    ) {
        for &Mark { id, deadline, tail } in &marks {
            if let Some(id) = self.forwards_as(link, id) {
                self.hear_source(cx, parts, id, Wait::Until(deadline), tail);
            }
        }
        // Of those that want time, only a flight of the last run has not asked before its mark.
        if self.is_resuming(cx.now.time) {
            self.repeat_delays(cx, parts, link, marks.iter().map(|mark| mark.id));
        }
    }

    /// The source of a flight says how long it waits. That counts only once, and again after a start.
    pub(super) fn hear_source(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        wait: Wait,
        tail: Option<Tail>,
    ) {
        let now = cx.now.time;
        let until = match wait {
            Wait::Until(until) => ahead_of(cx, until),
            Wait::Overdue => now,
            Wait::Unmarked => return,
        };
        let listens =
            |it: &Flight| it.is_unmarked() && (it.delay != Delay::Lingering || wait == Wait::Overdue);
        let Some(mut flight) = self.flights.remove_if(id, listens) else { return };
        if flight.delay == Delay::Unnamed {
            flight.delay = Delay::Asked;
        }
        flight.deadline = if flight.is_of_last_run() || wait == Wait::Overdue {
            until.min(now + flight.extended_life())
        } else {
            flight.since + flight.life
        };
        self.wait_on(cx, parts, id, flight, tail);
    }

    /// For an unmarked flight that has been removed, and whose deadline is now what its source allows.
    pub(super) fn wait_on(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        mut flight: Flight,
        tail: Option<Tail>,
    ) {
        if flight.deadline <= cx.now.time {
            return self.end_wait(cx, parts, id, flight);
        }
        match std::mem::replace(&mut flight.state, State::Flying) {
            State::Proved(fulfill) => return self.conclude(cx, parts, id, flight, Ok(proofs_in(&fulfill))),
            State::Early(conn) => {
                flight.state = State::Held(conn);
                let Some(tail) = tail else {
                    let rejection = self.counted(unmarked());
                    return self.fail(cx, parts, id, flight, rejection);
                };
                flight.swap_tail(tail);
            }
            _ => flight.tail = tail,
        }
        self.flights.insert(id, flight);
        self.go_on(cx, parts, id);
    }

    /// What is journalled of this bundle is durable.
    pub(crate) fn let_leave(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId) {
        self.flights.get_mut(id).into_iter().for_each(|flight| flight.is_durable = true);
        self.go_on(cx, parts, id);
    }

    /// A commit may let out more bundles than their line has room for. They leave as it gains room, or are refused.
    pub(super) fn send_unsent(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        let now = cx.now.time;
        for (link, mut unsent) in std::mem::take(&mut self.unsent) {
            while let Some((_, id)) = unsent.pop_front_if(|(since, _)| now >= *since + LINE_WAIT) {
                if let Some(flight) = self.flights.remove_if(id, Flight::is_held) {
                    let rejection = self.counted(not_keeping_up());
                    self.fail(cx, parts, id, flight, rejection);
                }
            }
            while let Some((_, id)) = unsent.pop_front_if(|_| !parts.links[link].is_line_full()) {
                self.go_on(cx, parts, id);
            }
            self.unsent.extend((!unsent.is_empty()).then_some((link, unsent)));
        }
    }

    pub(super) fn unsent_until(&self) -> Option<Time> {
        self.unsent.values().filter_map(|unsent| Some(unsent.front()?.0 + LINE_WAIT)).min()
    }

    /// Sends the bundle or its mark, once the flight is both durable and marked.
    fn go_on(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, id: BundleId) {
        let now = cx.now.time;
        let Some(flight) = self.flights.get_mut(id).filter(|it| it.is_durable && now < it.deadline) else {
            return;
        };
        match (&flight.state, flight.downstream) {
            (State::Held(_), Downstream::Client { account, .. }) => {
                flight.state = State::Flying;
                self.give_to_client(cx, parts, account, id);
            }
            (State::Held(conn), Downstream::Peer { link, .. }) if parts.links[link].conn() == *conn => {
                if parts.links[link].is_line_full() {
                    return self.unsent.entry(link).or_default().push_back((now, id));
                }
                flight.state = State::Flying;
                parts.links[link].promised -= flight.promised();
                parts.links[link].send(cx, &flight.frame);
            }
            (State::Held(_), Downstream::Peer { .. }) => {
                let flight = self.flights.remove_if(id, |_| true).expect("it was just found");
                let rejection = self.counted(cut_off());
                self.fail(cx, parts, id, flight, rejection);
            }
            (State::Flying | State::Asking, Downstream::Peer { link, .. }) => {
                parts.links.mark(cx, link, id, flight.deadline, flight.tail)
            }
            _ => {}
        }
    }
}

/// Among honest nodes it comes from a slow commit or a broken link further back, so it blames no lane ahead.
pub(super) fn unmarked() -> Rejection {
    Rejection::new(Code::T03_CONNECTOR_BUSY, "the bundle's mark did not come")
}
