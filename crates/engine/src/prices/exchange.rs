//! How snapshots travel: pushed to peers that subscribe, and fetched along a route by anyone else.
//!
//! Nothing floods. A node takes a snapshot only from its maker under a subscription, or as the one answer to
//! an ask, so a peer cannot make it check more signatures than it chose to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_wire::{Budget, NodeId, Now, Time, earliest, encode};

use super::asks::{Ask, Asks, Waiter};
use super::cache::{Cache, Offer, Rejection};
use super::panel::Panel;
use super::port::{Port, PriceEvent};
use super::refresh::{ASK_GAP, Refresh};
use super::relay::{REQUESTS, RelayBudget, loops};
use super::snapshot::{Held, MAX_VALIDITY, Message, Parcel, millis};
use super::unsynced::Released;
use super::view::Counters;

const MAX_ROUTE_NODES: usize = 16;
/// For each link, once for what this node wants and once for what its peers do.
const SIGNATURES: Budget = Budget::new(400, 400);
/// Asks for a maker's very latest snapshot. They stay well within what a relay passes on for one peer.
const LATEST: Budget = Budget::new(50, 50);
/// A copy with less life than this is not worth handing to a node that has none.
const WORTH_SENDING: Duration = Duration::from_millis(500);
/// An ask that brings only a snapshot from before the start is put to the maker itself. For this long after the
/// start, that is repeated.
const WARM_UP: Duration = Duration::from_secs(2);

struct Link {
    requests: Budget,
    relayed: RelayBudget,
    signatures: Budget,
    relayed_signatures: Budget,
    is_up: bool,
    is_silent: bool,
}

enum Effect {
    Send(NodeId, Vec<u8>),
    ExpectReply(NodeId),
    Event(PriceEvent),
}

pub(super) struct Exchange {
    home: NodeId,
    pub cache: Cache,
    pub refresh: Refresh,
    pub panel: Panel,
    pub counters: Counters,
    /// A link's budgets outlive its connection, or reconnecting would refill them.
    links: BTreeMap<NodeId, Link>,
    pub subscribers: BTreeSet<NodeId>,
    subscriptions: BTreeSet<NodeId>,
    asks: Asks,
    latest: Budget,
    /// Asks to repeat at `repeat_at`, because their answers were older than this process.
    repeats: Vec<Ask>,
    repeat_at: Option<Time>,
    /// Asks whose link is gone or silent.
    lost: Vec<Ask>,
    effects: Vec<Effect>,
}

impl Exchange {
    pub fn new(home: NodeId) -> Self {
        let (cache, refresh, counters, links, subscribers, subscriptions) = Default::default();
        let (asks, repeats, repeat_at, lost, effects) = Default::default();
        Self {
            home,
            cache,
            refresh,
            panel: Panel::new(home),
            counters,
            links,
            subscribers,
            subscriptions,
            asks,
            latest: LATEST,
            repeats,
            repeat_at,
            lost,
            effects,
        }
    }

    pub fn link_up(&mut self, now: Time, peer: NodeId) {
        self.cache.started.get_or_insert(now);
        let new = Link {
            requests: REQUESTS,
            relayed: RelayBudget::new(),
            signatures: SIGNATURES,
            relayed_signatures: SIGNATURES,
            is_up: true,
            is_silent: false,
        };
        let link = self.links.entry(peer).or_insert(new);
        (link.is_up, link.is_silent) = (true, false);
        if self.subscriptions.contains(&peer) {
            self.send(peer, &Message::Subscribe(true));
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.links.entry(peer).and_modify(|link| link.is_up = false);
        self.subscribers.remove(&peer);
        self.lost.extend(self.asks.link_down(peer));
        if self.subscriptions.contains(&peer) {
            self.refresh.plan(peer, Time(0));
        }
    }

    pub fn set_silent(&mut self, peer: NodeId, is_silent: bool) {
        self.links.entry(peer).and_modify(|link| link.is_silent = is_silent);
        if is_silent {
            self.lost.extend(self.asks.sent_to(peer));
        }
    }

    pub fn set_subscriptions(&mut self, makers: BTreeSet<NodeId>) {
        let changed: Vec<NodeId> = makers.symmetric_difference(&self.subscriptions).copied().collect();
        for maker in changed {
            if self.is_linked(maker) {
                self.send(maker, &Message::Subscribe(makers.contains(&maker)));
            } else if makers.contains(&maker) {
                self.refresh.plan(maker, Time(0));
            }
        }
        self.subscriptions = makers;
    }

    pub fn publish(&mut self, now: Time, own: &Held, port: &mut impl Port) {
        let push = encode(&Message::Push(own.parcel(now)));
        self.subscribers.iter().for_each(|peer| port.send(*peer, &push));
    }

    /// `own` is this node's own live snapshot. Returns the maker whose snapshot came into use, if one did.
    pub fn receive(
        &mut self,
        now: Now,
        peer: NodeId,
        message: Message<'_>,
        own: Option<&Held>,
    ) -> Option<NodeId> {
        match message {
            Message::Subscribe(false) => drop(self.subscribers.remove(&peer)),
            Message::Subscribe(true) => {
                if self.subscribers.insert(peer)
                    && self.allows_request(now.time, peer)
                    && let Some(own) = own
                {
                    self.send(peer, &Message::Push(own.parcel(now.time)));
                }
            }
            Message::Ask { id, via, lasting_ms } => {
                if self.allows_request(now.time, peer) {
                    self.serve(now.time, peer, id, &via, Duration::from_millis(lasting_ms.into()), own);
                }
            }
            Message::Push(parcel) if self.subscriptions.contains(&peer) => {
                return self
                    .consider(now, peer, &Offer { maker: peer, parcel, since: now.time, is_wanted: true })
                    .ok()?;
            }
            Message::Push(_) => self.counters.reject(Rejection::Unsolicited),
            Message::Answer { id, parcel } => return self.take_answer(now, peer, id, parcel),
        }
        None
    }

    /// Asks for a better snapshot than the one held, unless that was tried a moment ago.
    pub fn fetch(&mut self, now: Time, via: &[NodeId]) {
        let Some(&maker) = via.last() else { return };
        let is_recent = self.refresh.makers.get(&maker).is_some_and(|it| now.since(it.active) < ASK_GAP);
        if is_recent && self.cache.live(now, maker).is_some() {
            return self.effects.push(Effect::Event(PriceEvent::Arrived { maker }));
        }
        self.ask(now, via, self.better_than_held(now, maker), Waiter::Own);
    }

    pub fn fetch_latest(&mut self, now: Time, via: &[NodeId]) -> bool {
        let affords = self.asks.is_open(via) || self.latest.take(now, 1);
        if affords {
            self.ask(now, via, Duration::MAX, Waiter::Own);
        }
        affords
    }

    pub fn deadline(&self) -> Option<Time> {
        let at_once = (!self.effects.is_empty() || !self.lost.is_empty()).then_some(Time(0));
        let unsynced = self.cache.unsynced.deadline();
        earliest([
            at_once,
            self.panel.deadline(),
            self.asks.deadline(),
            self.refresh.deadline(),
            self.repeat_at,
            unsynced,
        ])
    }

    /// Returns the makers whose snapshots have come into use, now that their numbers are on disk.
    pub fn release_synced(&mut self, now: Time, port: &mut impl Port) -> Vec<NodeId> {
        self.cache.unsynced.write(port);
        let mut makers = Vec::new();
        while let Some(Released { maker, held, asks }) = self.cache.unsynced.release(now) {
            if let Some(held) = held {
                self.cache.admit(maker, held);
                makers.push(maker);
            }
            asks.into_iter().for_each(|ask| self.finish(now, ask));
        }
        makers
    }

    pub fn poll(&mut self, now: Time, port: &mut impl Port) {
        self.cache.started.get_or_insert(now);
        while let Some(ask) = self.lost.pop().or_else(|| self.asks.timed_out(now)) {
            self.finish(now, ask);
        }
        if self.repeat_at.take_if(|at| *at <= now).is_some() {
            for ask in std::mem::take(&mut self.repeats) {
                // No copy lasts this long, so the ask reaches the maker.
                ask.waiters.iter().for_each(|waiter| self.ask(now, &ask.via, Duration::MAX, *waiter));
            }
        }
        while let Some(maker) = self.refresh.due(now) {
            self.renew(now, maker, port);
        }
        if let Some(seats) = self.panel.due() {
            self.consult(now, port.nearest_makers(seats, &self.panel.unconfirmed));
        }
        let waited = self.panel.stop_shopping(now);
        self.effects.extend(waited.into_iter().map(|maker| Effect::Event(PriceEvent::Arrived { maker })));
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Send(peer, bytes) => port.send(peer, &bytes),
                Effect::ExpectReply(peer) => port.expect_reply(peer),
                Effect::Event(event) => port.event(event),
            }
        }
    }

    fn renew(&mut self, now: Time, maker: NodeId, port: &mut impl Port) {
        let is_subscribed = self.subscriptions.contains(&maker);
        let via = match (self.is_linked(maker), is_subscribed) {
            (true, true) => return,
            (true, false) => Some(vec![maker]),
            (false, _) => self.refresh.makers.get(&maker).and_then(|interest| interest.via.clone()),
        };
        let failed = self.refresh.makers.get(&maker).map_or(&[][..], |interest| &interest.failed);
        match via.or_else(|| port.route_to(maker, failed)).filter(|via| via.last() == Some(&maker)) {
            Some(via) => self.ask(now, &via, self.better_than_held(now, maker), Waiter::Own),
            None if is_subscribed => self.refresh.keep_up(now, maker, None),
            None => {}
        }
    }

    fn consult(&mut self, now: Time, routes: Vec<Vec<NodeId>>) {
        self.panel.convene(routes.clone());
        // With no members it has already said all that it will.
        self.hear_panel(now);
        for via in routes {
            self.ask(now, &via, self.better_than_held(now, via[via.len() - 1]), Waiter::Panel);
        }
    }

    fn hear_panel(&mut self, now: Time) {
        let waited = self.panel.conclude(now, &self.cache);
        self.effects.extend(waited.into_iter().map(|maker| Effect::Event(PriceEvent::Arrived { maker })));
    }

    fn better_than_held(&self, now: Time, maker: NodeId) -> Duration {
        self.cache.live(now, maker).map_or(Duration::ZERO, |held| held.left(now)) + WORTH_SENDING
    }

    fn serve(
        &mut self,
        now: Time,
        peer: NodeId,
        id: u64,
        via: &[NodeId],
        lasting: Duration,
        own: Option<&Held>,
    ) {
        let parcel = match via {
            [] | [_] => own.map(|own| own.parcel(now)),
            [_, onward @ ..] if onward.len() > MAX_ROUTE_NODES || loops(peer, self.home, onward) => {
                self.counters.asks_dropped += 1;
                None
            }
            [_, onward @ ..] => {
                let copy =
                    self.cache.live(now, onward[onward.len() - 1]).filter(|held| held.left(now) >= lasting);
                let Some(copy) = copy else { return self.ask(now, onward, lasting, Waiter::Peer(peer, id)) };
                Some(copy.parcel(now))
            }
        };
        self.effects.push(Effect::Send(peer, encode(&Message::Answer { id, parcel })));
    }

    fn ask(&mut self, now: Time, via: &[NodeId], lasting: Duration, waiter: Waiter) {
        let maker = via[via.len() - 1];
        let via = if self.answers(maker) { &[maker] } else { via };
        if !self.answers(via[0]) || !self.affords(now, via, waiter) {
            self.finish(
                now,
                Ask { via: via.to_vec(), sent: now, is_for_maker: false, waiters: vec![waiter] },
            );
        } else if let Some(id) = self.asks.join(now, via, lasting >= MAX_VALIDITY, waiter) {
            self.counters.asks_sent += 1;
            self.send(via[0], &Message::Ask { id, via: via.to_vec(), lasting_ms: millis(lasting) });
            self.effects.push(Effect::ExpectReply(via[0]));
        }
    }

    /// This node's own asks are never held back, and neither is one that joins another.
    fn affords(&mut self, now: Time, via: &[NodeId], waiter: Waiter) -> bool {
        let Waiter::Peer(asker, _) = waiter else { return true };
        let affords = self.asks.is_open(via)
            || self.links.get_mut(&via[0]).is_some_and(|link| link.relayed.take(now, asker));
        self.counters.asks_dropped += u64::from(!affords);
        affords
    }

    fn take_answer(&mut self, now: Now, peer: NodeId, id: u64, parcel: Option<Parcel<'_>>) -> Option<NodeId> {
        let Some(ask) = self.asks.answered(peer, id) else {
            self.counters.reject(Rejection::Unsolicited);
            return None;
        };
        let is_wanted = !ask.is_relayed();
        // Counting from the ask leaves the answer's time in transit out of the snapshot's life.
        let offer = parcel.map(|parcel| Offer { maker: ask.maker(), parcel, since: ask.sent, is_wanted });
        let verdict = offer.map(|offer| self.consider(now, peer, &offer));
        let is_warming_up = self.cache.started.is_some_and(|started| now.time < started + WARM_UP);
        let is_too_old = matches!(verdict, Some(Err(Rejection::BeforeMemory | Rejection::Superseded)))
            && self.cache.live(now.time, ask.maker()).is_none();
        if let Some(asks) = self.cache.unsynced.asks_for(ask.maker()) {
            asks.push(ask);
        } else if is_too_old && (is_warming_up || !(ask.is_for_maker || ask.via.len() == 1)) {
            self.repeats.push(ask);
            self.repeat_at.get_or_insert(now.time + ASK_GAP);
        } else {
            self.finish(now.time, ask);
        }
        verdict?.ok()?
    }

    fn consider(&mut self, now: Now, peer: NodeId, offer: &Offer<'_>) -> Result<Option<NodeId>, Rejection> {
        let link = self.links.get_mut(&peer).ok_or(Rejection::Unsolicited)?;
        if self.cache.extend(now.time, offer) {
            return Ok(Some(offer.maker));
        }
        let signatures = if offer.is_wanted { &mut link.signatures } else { &mut link.relayed_signatures };
        let verdict = self.cache.accept(now, offer, signatures);
        verdict.inspect_err(|why| self.counters.reject(*why))?;
        self.counters.accepted += 1;
        Ok(None)
    }

    /// Gives every waiter the best that this node now has.
    fn finish(&mut self, now: Time, ask: Ask) {
        let maker = ask.maker();
        if ask.waiters.contains(&Waiter::Panel) {
            self.panel.note_answers(ask.waiters.iter().filter(|waiter| **waiter == Waiter::Panel).count());
            self.cache.take_up(now, maker);
            self.hear_panel(now);
        }
        let held = self.cache.live(now, maker);
        self.effects.extend(ask.waiters.iter().filter_map(|waiter| match (*waiter, held) {
            (Waiter::Peer(peer, id), _) => {
                let parcel = held.map(|held| held.parcel(now));
                Some(Effect::Send(peer, encode(&Message::Answer { id, parcel })))
            }
            (Waiter::Own, Some(_)) => Some(Effect::Event(PriceEvent::Arrived { maker })),
            (Waiter::Own, None) => Some(Effect::Event(PriceEvent::Failed { maker })),
            (Waiter::Panel, _) => None,
        }));
        if ask.waiters.contains(&Waiter::Own) {
            let worked = held.is_some() && self.cache.makers[&maker].arrived >= ask.sent;
            self.refresh.note_answer(now, maker, (ask.via, worked), now.since(ask.sent));
            if self.subscriptions.contains(&maker) {
                self.refresh.keep_up(now, maker, held);
            }
        }
    }

    fn is_linked(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_up)
    }

    fn answers(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_up && !link.is_silent)
    }

    fn allows_request(&mut self, now: Time, peer: NodeId) -> bool {
        let allowed = self.links.get_mut(&peer).is_some_and(|link| link.requests.take(now, 1));
        self.counters.asks_dropped += u64::from(!allowed);
        allowed
    }

    fn send(&mut self, peer: NodeId, message: &Message<'_>) {
        self.effects.push(Effect::Send(peer, encode(message)));
    }
}
