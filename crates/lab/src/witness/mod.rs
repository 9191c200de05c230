//! Stands on a node's wire, and tallies each lane from the frames. It never sees the node's books, and asks it only
//! what no frame shows, such as which bundle or account a flight came from.
//!
//! It knows a bundle's expiry only as well as the frames tell it, so every tally is a bound that errs in the
//! node's favour. A node that is outside those bounds has broken a rule.

mod accounts;
mod arrivals;
mod bundles;
mod clock;
mod deliveries;
mod flights;
mod lag;
mod lane;
mod lingering;
mod prices;
mod record;
mod silences;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use accounts::Accounts;
use bundles::Bundles;
use clock::PeerClock;
use deliveries::Deliveries;
pub(crate) use deliveries::leaves_open;
use lane::Lane;
use prices::PriceWatch;
use record::Key;
pub use record::{LaneTally, PriceTally};
use tallow_engine::frame::{Frame, Open, Wait};
use tallow_engine::{Change, Engine, Output, Request, Settings, Ticket};
use tallow_ledger::{Frame as _, FromHub, Order, ToHub};
use tallow_money::{Method, Name, Ppm, Total};
use tallow_wire::{Conn, NetEvent, NodeId, Now, PublicKey, Time, WallTime};

use crate::hostile::{Brief, Notes, Taking};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::plan::customer;
use crate::report::Histogram;
use crate::scenario::Act;

pub struct Witness {
    /// They are taken into the record whenever that is written.
    pub notes: Notes,
    /// They are not in the record's file.
    pub deliveries: RefCell<Deliveries>,
    /// Nor are these.
    pub accounts: Accounts,
    /// The method of the node's customer.
    home: Option<Method>,
    /// The audit holds a hostile node to nothing that it sends, and it sends floods.
    ignores_sent: bool,
    peers: Vec<Peer>,
    parties: BTreeMap<PublicKey, Party>,
    conns: BTreeMap<Conn, Party>,
    bundles: Bundles,
    /// The flight whose notice the node is taking in.
    noticed: Option<Key>,
    /// The same for a peer's Prepare, and for a Fulfill or notice.
    entering: Option<Key>,
    fulfilled: Option<Key>,
    unopened: Option<Unopened>,
}

/// A file that need not be written yet.
struct Unopened {
    path: PathBuf,
    is_needed: Box<dyn Fn() -> bool>,
}

struct Peer {
    name: Name,
    node: NodeId,
    honest: bool,
    lanes: BTreeMap<Method, usize>,
    clock: PeerClock,
}

#[derive(Clone, Copy, PartialEq)]
enum Party {
    Peer(usize),
    Hub(Name),
}

impl Witness {
    /// Watches the lanes in `settings`, with their limits.
    pub fn new(settings: &Settings, brief: &Brief) -> Self {
        let mut parties: BTreeMap<_, _> =
            settings.hubs.iter().map(|(name, hub)| (hub.key, Party::Hub(*name))).collect();
        let (mut peers, mut lanes) = (Vec::new(), Vec::new());
        for (&name, peer) in &settings.peers {
            parties.insert(peer.key, Party::Peer(peers.len()));
            let places = peer.lanes.keys().copied().zip(lanes.len()..).collect();
            lanes.extend(
                peer.lanes
                    .iter()
                    .map(|(method, limits)| Lane::new(peer.key, brief.is_honest(peer.key), *method, *limits)),
            );
            peers.push(Peer {
                name,
                node: peer.key.node_id(),
                honest: brief.is_honest(peer.key),
                lanes: places,
                clock: PeerClock::default(),
            });
        }
        Self {
            notes: Notes::default(),
            deliveries: RefCell::default(),
            accounts: Accounts::default(),
            home: settings.accounts.get(&customer()).map(|account| account.method),
            ignores_sent: !brief.acts.is_empty(),
            peers,
            parties,
            conns: BTreeMap::new(),
            bundles: Bundles::new(lanes, PriceWatch::new(settings.maker.as_ref()), settings.fee_ppm),
            noticed: None,
            entering: None,
            fulfilled: None,
            unopened: None,
        }
    }

    /// Takes up the tallies in a file that [`Witness::kept_in`] wrote, and leaves the file alone.
    pub fn read(mut self, path: &Path) -> io::Result<Self> {
        self.bundles.record.load(path).map(|()| self)
    }

    /// Carries on from the file as it is when the node starts, so it passes from a primary to its standby. Keeps it
    /// up to date from the first round in which it `is_needed`. It belongs outside the node's data folder.
    pub fn kept_in(self, path: &Path, is_needed: impl Fn() -> bool + 'static) -> Self {
        let unopened = Some(Unopened { path: path.into(), is_needed: Box::new(is_needed) });
        Self { unopened, ..self }
    }

    /// For one that knows nothing of its node's earlier lives. The node may have come to any of these fees, which are in
    /// the order of their setting.
    pub fn with_fees(mut self, fees: Vec<Ppm>) -> Self {
        self.bundles.presume_fees(fees);
        self
    }

    /// Carries on from the witness of the node's last life, with only what its file would hold.
    pub fn succeed(&mut self, earlier: &mut Self) {
        std::mem::swap(&mut self.bundles.record, &mut earlier.bundles.record);
        self.deliveries.swap(&earlier.deliveries);
        std::mem::swap(&mut self.accounts, &mut earlier.accounts);
        for witness in [self, earlier] {
            witness.bundles.restart();
            witness.accounts.restart();
        }
    }

    pub fn tallies(&self) -> impl Iterator<Item = (PublicKey, Method, LaneTally)> {
        let Bundles { lanes, record, .. } = &self.bundles;
        lanes.iter().enumerate().map(|(place, lane)| (lane.peer, lane.method, *record.tally(place)))
    }

    /// The same, widened by what a later life may make of the bundles that are open. That life's witness counts none of them.
    pub fn tallies_handed_on(&self) -> impl Iterator<Item = (PublicKey, Method, LaneTally)> {
        let Bundles { lanes, record, .. } = &self.bundles;
        let mut tallies = Vec::from_iter((0..lanes.len()).map(|lane| *record.tally(lane)));
        record.flights().for_each(|(_, flight)| flight.leave_open(&mut tallies[flight.lane]));
        record.arrivals().for_each(|(_, arrival)| arrival.leave_open(&mut tallies));
        lanes.iter().zip(tallies).map(|(lane, tally)| (lane.peer, lane.method, tally))
    }

    /// What has passed its deadline on this lane, with no answer.
    pub fn overdue(&self, peer: PublicKey, method: Method) -> Total {
        self.bundles
            .lanes
            .iter()
            .filter(|it| (it.peer, it.method) == (peer, method))
            .map(|it| it.overdue)
            .sum()
    }

    pub fn tries(&self) -> &BTreeMap<Act, u64> {
        &self.bundles.record.tries
    }

    pub fn price_tally(&self) -> PriceTally {
        self.bundles.record.prices
    }

    /// The whole units that conversions brought in, less those that they paid out, second by second.
    pub fn swapped(&self) -> impl Iterator<Item = (WallTime, Method, f64)> {
        let Bundles { lanes, record, .. } = &self.bundles;
        let whole = Total::whole(1).0 as f64;
        record.swapped.iter().map(move |(&(wall, lane), &net)| (wall, lanes[lane].method, net as f64 / whole))
    }

    /// For each capture: from the first Fulfill that it covers to the hub's word that it is made.
    pub fn settlement_lags_ms(&self) -> &Histogram {
        &self.bundles.record.lags_ms
    }

    /// The value that each lane has in flight. A forwarded bundle counts once, on the lane that it left by.
    pub fn in_flight(&self) -> impl Iterator<Item = (Method, Total)> {
        self.bundles.in_flight()
    }

    fn watch_snapshots(&mut self, now: Now, node: &dyn Engine) {
        let Bundles { prices, record, .. } = &mut self.bundles;
        prices.judge(now, node.node().prices(), record);
        prices.remember_used(|maker| node.node().prices().sequence_in_use(maker), record);
    }

    fn take_notes(&mut self) {
        self.notes
            .tries
            .take()
            .into_iter()
            .for_each(|(act, tries)| self.bundles.record.add_tries(act, tries));
        for (sender, amount, taking) in self.notes.takings.take() {
            let Some(&Party::Peer(peer)) = self.parties.get(&sender) else { continue };
            let Some(&lane) = self.home.and_then(|home| self.peers[peer].lanes.get(&home)) else { continue };
            let tally = self.bundles.record.tally_mut(lane);
            match taking {
                Taking::Fulfilled => tally.client_fulfilled += amount,
                Taking::Paid => tally.client_paid += amount,
                Taking::Refused => tally.client_refused += amount,
            }
        }
    }

    fn write_record(&mut self) {
        self.take_notes();
        let written = match self.unopened.take_if(|file| (file.is_needed)()) {
            Some(Unopened { path, .. }) => self.bundles.record.keep_in(path),
            None => self.bundles.record.write(),
        };
        written.expect("a witness that cannot write would falsify the audit");
    }

    fn on_up(&mut self, conn: Conn, key: PublicKey) {
        let Some(&party) = self.parties.get(&key) else { return };
        let replaces = self.conns.values().any(|it| *it == party);
        self.conns.insert(conn, party);
        if let Party::Peer(peer) = party {
            if replaces {
                self.bundles.disconnect(peer);
            }
            // It may have restarted, and its clock with it.
            self.peers[peer].clock = PeerClock::default();
            self.bundles.connect(peer);
        }
    }

    /// `is_closed` gives `None` for a lane that the operator leaves as it is.
    fn set_closed(&mut self, node: &dyn Engine, peer: Name, is_closed: impl Fn(Method) -> Option<bool>) {
        let (node, lanes) =
            (node.node(), self.peers.iter().filter(|it| it.name == peer).flat_map(|it| &it.lanes));
        for (&method, &lane) in lanes {
            let Some(is_closed) = is_closed(method) else { continue };
            self.bundles.set_closed(lane, is_closed);
            let closed = is_closed.then_some((self.bundles.lanes[lane].peer, method));
            let own = node.flight_ids().filter_map(|id| Some((id, node.own_flight(id)?)));
            self.accounts.cut_off.extend(own.filter(|(_, it)| Some(it.lane) == closed));
        }
    }

    fn on_heard(&mut self, now: Now, peer: usize, frame: &[u8]) {
        self.bundles.silences.end(peer);
        if self.ignores_sent && Kind::is_among(&[Kind::Fulfill, Kind::Reject, Kind::Notice], frame) {
            return;
        }
        let Ok(Some(frame)) = Frame::read(frame) else { return };
        tracing::trace!(peer, heard = ?frame);
        let (key, bundles) = (|id| Key { peer, id }, &mut self.bundles);
        if let Frame::Forget(ids) | Frame::Marks(_, ids) = &frame
            && !self.peers[peer].honest
        {
            ids.iter().for_each(|id| self.deliveries.get_mut().forget(key(*id)));
        }
        let Peer { honest, lanes, clock, .. } = &mut self.peers[peer];
        match frame {
            Frame::Ping(reading) | Frame::Pong(reading) => clock.read(now.time, reading),
            Frame::Prepare(bundle) => {
                self.deliveries.get_mut().receive(key(bundle.id), &bundle, *honest);
                self.entering = (!bundle.route.is_empty()).then_some(key(bundle.id));
                let lane = lanes.get(&bundle.method);
                lane.into_iter().for_each(|&lane| bundles.receive(now.time, key(bundle.id), lane, &bundle));
            }
            Frame::Open(Open { flights, is_last }) => {
                flights.iter().for_each(|(id, _)| self.deliveries.get_mut().ask(key(*id)));
                bundles.hear_open(now.time, peer, &flights);
                if is_last {
                    bundles.hear_last_page(now.time, peer, *honest);
                }
            }
            Frame::Marks(marks, forgotten) => {
                marks.iter().for_each(|it| bundles.hear_mark(now.time, key(it.id), it.deadline));
                forgotten.into_iter().for_each(|id| bundles.hear_forget(key(id), *honest));
            }
            Frame::Fulfill(id, _, proofs) => {
                self.fulfilled = Some(key(id));
                bundles.hear_fulfill(now, key(id), &proofs, false);
            }
            Frame::Notice(id, proofs) => {
                (self.noticed, self.fulfilled) = (Some(key(id)), Some(key(id)));
                bundles.hear_fulfill(now, key(id), &proofs, true);
            }
            Frame::Delayed(ids) => ids.into_iter().for_each(|id| bundles.hear_delayed(key(id))),
            Frame::Extended(grants) => bundles.hear_extended(now, peer, &grants),
            Frame::Reject(id, rejection) => {
                if let Some(own) = bundles.record.flight(&key(id)).filter(|it| it.source.is_none()) {
                    self.deliveries.get_mut().hear_refusal(own.conditions, rejection.reject.code);
                }
                bundles.hear_reject(key(id));
            }
            Frame::Forget(ids) => ids.into_iter().for_each(|id| bundles.hear_forget(key(id), *honest)),
            Frame::Prices(_) => bundles.prices.is_suspect |= !*honest,
            _ => {}
        }
    }

    fn on_said(&mut self, now: Time, peer: usize, frame: &[u8]) {
        if self.ignores_sent && Kind::is_among(&[Kind::Prepare], frame) {
            return self.deliveries.get_mut().send_as_hostile(frame);
        }
        let Ok(Some(frame)) = Frame::read(frame) else { return };
        tracing::trace!(peer, said = ?frame);
        let (key, bundles) = (|id| Key { peer, id }, &mut self.bundles);
        if let Frame::Forget(ids) | Frame::Marks(_, ids) = &frame {
            let flights = ids.iter().filter_map(|id| bundles.record.flight(&key(*id)));
            let counted = flights.filter(|it| it.source.is_none() && it.surely_counts());
            self.deliveries.get_mut().pay(counted.map(|it| it.conditions));
        }
        let Peer { lanes, clock, .. } = &self.peers[peer];
        match frame {
            Frame::Ping(_) => bundles.silences.ping(now, peer),
            Frame::Prepare(bundle) => {
                if let Some(&lane) = lanes.get(&bundle.method) {
                    self.deliveries.get_mut().send(&bundle);
                    bundles.send(now, key(bundle.id), lane, &bundle, clock.expiry(bundle.deadline))
                }
            }
            Frame::Open(Open { flights, is_last }) => {
                flights
                    .iter()
                    .filter(|it| it.1 == Wait::Overdue)
                    .for_each(|it| bundles.call_overdue(key(it.0)));
                bundles.ask(peer, flights.iter().map(|(id, _)| *id), is_last)
            }
            Frame::Marks(marks, forgotten) => {
                marks.iter().for_each(|it| bundles.mark(key(it.id)));
                forgotten.into_iter().for_each(|id| bundles.forget(key(id)));
            }
            Frame::Fulfill(id, counted, proofs) => {
                self.deliveries.get_mut().fulfil(key(id));
                bundles.fulfil(now, key(id), counted, &proofs);
            }
            Frame::Reject(id, rejection) => {
                self.deliveries.get_mut().reject(key(id), rejection.reject.code);
                bundles.reject(now, key(id));
            }
            Frame::Forget(ids) => ids.into_iter().for_each(|id| bundles.forget(key(id))),
            Frame::Extended(grants) => grants
                .iter()
                .for_each(|it| bundles.extend(key(it.id), it.extra_ms, clock.expiry(it.deadline).earliest)),
            _ => {}
        }
    }

    /// What the node has charged the peer.
    fn earned(&self, node: &dyn Engine, peer: usize, method: Method) -> Total {
        let (books, lane) = (node.node().books(), self.peers[peer].lanes.get(&method));
        let id = lane.and_then(|lane| books.find(self.bundles.lanes[*lane].peer, method));
        id.map_or(Total::ZERO, |id| books[id].counters().earned)
    }

    fn lane_at(&mut self, peer: PublicKey, asset: Name, hub: Name) -> Option<&mut Lane> {
        let Party::Peer(peer) = *self.parties.get(&peer)? else { return None };
        let mut lanes = self.peers[peer].lanes.iter();
        let (_, lane) = lanes.find(|(method, _)| (method.asset(), method.hub()) == (asset, hub))?;
        Some(&mut self.bundles.lanes[*lane])
    }

    fn on_hub_frame(&mut self, now: Time, hub: Name, frame: &[u8]) {
        let Ok(FromHub::Update(update)) = FromHub::from_bytes(frame) else { return };
        for (id, hold) in update.holds {
            if let Some(lane) = self.lane_at(id.payee, id.asset, hub) {
                lane.funded = Some(hold.funded);
            }
            if let Some(lag) =
                self.lane_at(id.payer, id.asset, hub).and_then(|lane| lane.lag.settle(now, &hold))
            {
                self.bundles.record.add_lag(lag);
            }
        }
    }

    fn on_hub_request(&mut self, hub: Name, frame: &[u8]) {
        let Ok(ToHub { request: tallow_ledger::Request::Batch { orders, .. }, .. }) =
            ToHub::from_bytes(frame)
        else {
            return;
        };
        for order in orders {
            if let Order::Capture { payer, asset, total } = order
                && let Some(lane) = self.lane_at(payer, asset, hub)
            {
                lane.lag.capture(total);
            }
        }
    }
}

impl Layer for Witness {
    fn start(&mut self) {
        self.accounts.restart();
        self.bundles.restart();
        if let Some(Unopened { path, .. }) = &self.unopened {
            self.bundles.record.load(path).expect("a witness without its file would falsify the audit");
        }
    }

    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        self.bundles.wake(wire.now);
        match event {
            NetEvent::Up(conn, key) => self.on_up(conn, key),
            NetEvent::Down(conn) => {
                if let Some(Party::Peer(peer)) = self.conns.remove(&conn) {
                    self.bundles.disconnect(peer);
                }
            }
            NetEvent::Frame(conn, frame) => match self.conns.get(&conn) {
                Some(&Party::Peer(peer)) => self.on_heard(wire.now, peer, frame),
                Some(&Party::Hub(hub)) => self.on_hub_frame(wire.now.time, hub, frame),
                None => {}
            },
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        self.bundles.wake(wire.now);
        match self.conns.get(&conn) {
            Some(&Party::Peer(peer)) => self.on_said(wire.now.time, peer, frame),
            Some(&Party::Hub(hub)) => self.on_hub_request(hub, frame),
            None => {}
        }
        Verdict::Pass
    }

    fn handing(&mut self, node: &dyn Engine) {
        self.deliveries.borrow_mut().hand(|peer, method| self.earned(node, peer, method));
        let node = node.node();
        // The flight that is already under this id was not made from this copy.
        if self
            .entering
            .take_if(|key| node.forwards_as(self.peers[key.peer].node, key.id).is_some())
            .is_some()
        {
            self.bundles.name_forward(None);
        }
        if let Some(key) = self.fulfilled.take()
            && let Some(own) = node.own_flight(key.id)
            && (node.is_overtaken(key.id)
                || !self.bundles.record.flight(&key).is_some_and(|it| it.surely_counts()))
        {
            self.accounts.late.insert(key.id, own);
        }
    }

    fn handled(&mut self, now: Now, node: &dyn Engine) {
        self.deliveries.borrow_mut().handled(|peer, method| self.earned(node, peer, method));
        let forward = |key: Key| node.node().forwards_as(self.peers[key.peer].node, key.id);
        self.bundles.name_forward(self.entering.take().and_then(forward));
        if let Some(key) = self.noticed.take().filter(|key| node.node().is_overtaken(key.id)) {
            self.bundles.drop_notice(key);
        }
        self.watch_snapshots(now, node);
    }

    fn request(&mut self, wire: &mut Wire<'_>, request: &mut Request) {
        if let Request::Feed(reading) = request {
            self.bundles.prices.feed(wire.now, reading);
        }
    }

    fn asking(&mut self, ticket: Ticket, request: &Request, node: &dyn Engine) {
        let Request::Change(change) = request else { return };
        self.accounts.watch_copies(&node.node().copy_limits());
        match change {
            Change::Fee(fee) => self.bundles.order_fee(ticket, *fee),
            Change::Lane(peer, method, limits) => {
                self.set_closed(node, *peer, |it| (it == *method).then_some(limits.is_none()));
            }
            Change::Peer(name, peer) => {
                self.set_closed(node, *name, |it| {
                    Some(peer.as_ref().is_none_or(|peer| !peer.lanes.contains_key(&it)))
                });
            }
            _ => {}
        }
    }

    fn output(&mut self, output: &Output) -> Verdict {
        if let Output::Reply(ticket, Ok(_)) = output {
            self.bundles.confirm(*ticket);
        }
        Verdict::Pass
    }

    fn round_ended(&mut self, now: Now, node: &dyn Engine) {
        self.watch_snapshots(now, node);
        self.accounts.watch_copies(&node.node().copy_limits());
        self.bundles.wake(now);
        self.bundles.end_round(now);
        self.write_record();
    }

    fn before_early_commit(&mut self) {
        self.write_record();
    }
}
