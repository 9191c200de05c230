//! More time for a Fulfill that waits for a slow disk, or for its node to come back.
//!
//! No node can foresee that its disk will slow down, nor take back a Fulfill that it has begun to commit. So it says that
//! the Fulfill is delayed, and the word goes back to the sender. From there each hop puts off its deadline, once, and by no
//! more than its source has: to outwait a source would pass the loss to it. See `journal/delayed-fulfills.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_journal::{Context, Position};
use tallow_wire::{NodeId, Time};

use super::flights::State;
use super::forward::ahead_of;
use super::{Downstream, Flight, LONGEST_EXPIRY, MARGIN, Parts, Switch};
use crate::frame::{BundleId, Frame, Grant};
use crate::link::{LinkId, Links};
use crate::types::address::{Address, PAYMENT_MARK};
use crate::types::upstream::Upstream;

/// The most that a hop adds. A commit may take two syncs, each as long as a bundle's first life.
pub const EXTRA_TIME: Duration = Duration::from_secs(5);
/// Every bundle that is admitted has a margin left. The other half of it is for the word to travel.
const TELL_AFTER: Duration = MARGIN.checked_div(2).unwrap();
const IDS_PER_FRAME: usize = 1_024;

/// What each peer is to be told.
pub(super) type Words<T> = BTreeMap<NodeId, Vec<T>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delay {
    None,
    /// The next hop's Fulfill may be delayed, and the source is told so on each connection.
    Asked,
    /// It is of the last run, and asks once its source has named it.
    Unnamed,
    /// It has asked, and its deadline has passed. It is unmarked until the answer comes.
    Lingering,
    /// The deadline has moved by this much. The next hop is told so whenever it asks.
    Granted(Duration),
}

/// The Fulfills that wait for a commit, and of which their peers have had no word. Oldest first.
#[derive(Debug, Default)]
pub(super) struct Committing(VecDeque<Untold>);

#[derive(Debug)]
struct Untold {
    tell_at: Time,
    durable_at: Position,
    peer: NodeId,
    id: BundleId,
}

impl Committing {
    pub fn add(&mut self, now: Time, durable_at: Position, peer: NodeId, id: BundleId) {
        self.0.push_back(Untold { tell_at: now + TELL_AFTER, durable_at, peer, id });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.front().map(|it| it.tell_at)
    }

    pub fn tell_of_delays(&mut self, cx: &mut Context<'_>, links: &mut Links) {
        let committed = cx.journal.committed();
        while self.0.pop_front_if(|it| it.durable_at <= committed).is_some() {}
        let mut words = Words::new();
        while let Some(Untold { peer, id, .. }) = self.0.pop_front_if(|it| it.tell_at <= cx.now.time) {
            words.entry(peer).or_default().push(id);
        }
        tell(cx, links, words, Frame::Delayed);
    }
}

impl Switch {
    pub(crate) fn on_delayed(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        mut ids: Vec<BundleId>,
    ) {
        let now = cx.now.time;
        ids.retain(|&id| {
            let Some(mut flight) = self.flights.remove_if(id, |it| it.awaits(link)) else { return false };
            // The timer may not have fired yet, after a pause.
            self.prolong(now, parts, &mut flight);
            let is_open = flight.is_waiting(now) && flight.has_patient_source();
            if is_open && flight.delay == Delay::None {
                self.seek_time(now, parts.links, &mut flight);
            }
            self.flights.insert(id, flight);
            is_open
        });
        self.answer_delays(cx, parts.links, ids);
    }

    /// For a flight that is due. A frozen hop passes no `Delayed` on, be it the next one or this node.
    pub(super) fn presume_delay(&mut self, now: Time, links: &Links, flight: &mut Flight, stood_still: bool) {
        let Downstream::Peer { link, .. } = flight.downstream else { return };
        if (stood_still || links[link].is_silent())
            && matches!(flight.state, State::Flying)
            && flight.delay == Delay::None
            && flight.has_patient_source()
        {
            self.seek_time(now, links, flight);
        }
    }

    /// A sender takes the time, and a relay must ask its source.
    fn seek_time(&mut self, now: Time, links: &Links, flight: &mut Flight) {
        if let Upstream::Peer { link, id, .. } = flight.passage.upstream {
            flight.delay = Delay::Asked;
            self.unasked.entry(links[link].node).or_default().push(id);
        } else {
            flight.extend(now, EXTRA_TIME, now + LONGEST_EXPIRY);
        }
    }

    pub(super) fn ask_for_time(&mut self, cx: &mut Context<'_>, links: &mut Links) {
        tell(cx, links, std::mem::take(&mut self.unasked), Frame::Delayed);
    }

    /// Offers the next hops the time that these flights have taken.
    fn answer_delays(&self, cx: &mut Context<'_>, links: &mut Links, ids: Vec<BundleId>) {
        let mut granted = Words::new();
        for (id, flight) in ids.into_iter().filter_map(|id| Some((id, self.flights.get(id)?))) {
            let Downstream::Peer { link, .. } = flight.downstream else { continue };
            let link = &links[link];
            let is_told = flight.is_waiting(cx.now.time);
            let Some(deadline) = link.on_peer_clock(flight.deadline).filter(|_| is_told) else { continue };
            if let Delay::Granted(extra) = flight.delay {
                let extra_ms = extra.as_millis() as u16;
                granted.entry(link.node).or_default().push(Grant { id, extra_ms, deadline });
            }
        }
        tell(cx, links, granted, Frame::Extended);
    }

    /// A peer whose link has broken cannot say which bundles it has taken, so any of their Fulfills may be delayed.
    pub(crate) fn await_return(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, link: LinkId) {
        self.on_delayed(cx, parts, link, self.flights.ids(|flight| flight.awaits(link)));
    }

    /// The peer has named or marked these bundles. A `Delayed` about one, or the answer, may have found no link to go on.
    pub(super) fn repeat_delays(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        named: impl Iterator<Item = BundleId>,
    ) {
        if parts.links[link].conn().is_some() {
            let flight = |source| self.flights.get(self.forwards_as(link, source)?);
            let ids = named.filter(|id| flight(*id).is_some_and(Flight::wants_time)).collect();
            let asked = Words::from([(parts.links[link].node, ids)]);
            tell(cx, parts.links, asked, Frame::Delayed);
        }
    }

    pub(crate) fn on_extended(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        grants: Vec<Grant>,
    ) {
        let (now, mut granted) = (cx.now.time, Vec::new());
        for Grant { id: source, extra_ms, deadline } in grants {
            let Some(id) = self.forwards_as(link, source) else { continue };
            let Some(mut flight) = self.flights.remove_if(id, Flight::wants_time) else { continue };
            flight.extend(now, Duration::from_millis(extra_ms.into()), ahead_of(cx, deadline));
            if flight.is_unmarked() {
                self.wait_on(cx, parts, id, flight, None);
            } else {
                self.flights.insert(id, flight);
            }
            granted.push(id);
        }
        self.answer_delays(cx, parts.links, granted);
    }
}

impl Flight {
    fn is_waiting(&self, now: Time) -> bool {
        match self.state {
            State::Flying => now <= self.deadline,
            _ => self.is_unmarked() && self.delay != Delay::None,
        }
    }

    fn wants_time(&self) -> bool {
        match self.delay {
            Delay::Asked => matches!(self.state, State::Flying),
            Delay::Lingering => self.is_unmarked(),
            Delay::None | Delay::Unnamed | Delay::Granted(_) => false,
        }
    }

    /// For a flight that is due. If it has had no answer, a hop on the way back may be frozen or away, and the sender
    /// may well have given the time. So it waits on, but counts no Fulfill until its source's `Extended` has come.
    pub(super) fn linger(&mut self, now: Time) {
        let until = self.since + self.extended_life();
        if self.delay == Delay::Asked && matches!(self.state, State::Flying) && now < until {
            (self.state, self.delay, self.deadline) = (State::Unmarked, Delay::Lingering, until);
        }
    }

    /// The most that its source could have had it wait, in one run.
    pub(super) fn extended_life(&self) -> Duration {
        (self.life + EXTRA_TIME).min(self.passage.longest_life())
    }

    /// Takes what it may of the time that its source offers. A flight of the last run cannot tell whether its deadline
    /// has that time in it already, so it goes by `until`, the latest that its source allows.
    fn extend(&mut self, now: Time, offered: Duration, until: Time) {
        let extra = offered.min(EXTRA_TIME).min(self.passage.longest_life().saturating_sub(self.life));
        let later = self.since + self.life + extra;
        let allowed = if self.is_of_last_run() { later.min(until) } else { later };
        self.deadline = allowed.max(if self.delay == Delay::Lingering { now } else { self.deadline });
        self.delay = Delay::Granted(extra);
    }

    /// Only a payment between Tallow nodes has an expiry that can move. No destination is stored, but after a start
    /// the node already allows for the longest expiry.
    fn has_patient_source(&self) -> bool {
        let can_wait = !matches!(self.passage.upstream, Upstream::Client { .. });
        let is_payment = |to| Address::split(to).is_some_and(|(_, rest)| rest.starts_with(PAYMENT_MARK));
        can_wait && self.has_money() && (self.is_of_last_run() || is_payment(self.bundle().destination))
    }
}

fn tell<T: Clone>(
    cx: &mut Context<'_>,
    links: &mut Links,
    words: Words<T>,
    frame: fn(Vec<T>) -> Frame<'static>,
) {
    for (peer, ids) in words {
        ids.chunks(IDS_PER_FRAME).for_each(|ids| links.send_to(cx, peer, &frame(ids.to_vec())));
    }
}
