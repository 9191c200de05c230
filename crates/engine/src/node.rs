//! The node: one state machine that owns the books and everything that acts on them.
//!
//! This file routes what comes in to the part that handles it, and lets out what has become durable.

use std::rc::Rc;

use tallow_journal::{Checkpoint, Context, Gate, Machine};
use tallow_wire::{Conn, Malformed, NetEvent, NodeId, PublicKey, SecretKey, Time, earliest};

use crate::accounts::Accounts;
use crate::announcer::Announcer;
use crate::books::Books;
use crate::event::Event;
use crate::frame::{BundleId, Frame, Rejection};
use crate::funding::Funding;
use crate::link::{LinkId, Links};
use crate::operator::RemovedPeers;
use crate::payments::Payments;
use crate::prices::{self, Prices};
use crate::request::{Output, Refusal, Reply, Request, Ticket};
use crate::routes::{Profile, Routes};
use crate::settings::Settings;
use crate::store::Record;
use crate::switch::{Switch, Upstream};
use crate::view::Traffic;

/// What a server or simulator drives: a [`Node`], or something wrapped around one.
pub trait Engine: Machine {
    /// Only between [`Machine::start`] and a round's end.
    fn request(&mut self, cx: &mut Context<'_>, ticket: Ticket, request: Request);

    /// Moves what is ready into `outputs`. Called after each round.
    fn take_outputs(&mut self, outputs: &mut Vec<Output>);

    /// The node itself, inside any wrappers.
    fn node(&self) -> &Node;
}

pub struct Node {
    pub(crate) key: PublicKey,
    pub(crate) id: NodeId,
    pub(crate) settings: Settings,
    /// The settings file as it was last applied, and as it is at this start.
    pub(crate) filed: Settings,
    unapplied: Option<Settings>,
    baseline: Option<Settings>,

    pub(crate) books: Books,
    pub(crate) accounts: Accounts,
    pub(crate) links: Links,
    pub(crate) removed: RemovedPeers,
    pub(crate) switch: Switch,
    pub(crate) payments: Payments,
    pub(crate) funding: Funding,
    pub(crate) prices: Prices,
    pub(crate) routes: Routes,
    pub(crate) announcer: Announcer,

    /// The one place where things wait for the disk.
    pub(crate) gate: Gate<Held>,
    /// This round's, which go into the gate at its end.
    pub(crate) events: Vec<Event>,
    pub(crate) outputs: Vec<Output>,
    pub(crate) traffic: Traffic,
    /// Set once the node takes no new work, with those who wait for the old to end.
    pub(crate) draining: Option<Vec<Ticket>>,
    halted: Option<String>,
}

/// What must not leave before a record is durable.
#[derive(Debug)]
pub(crate) enum Held {
    Fulfill(LinkId, Rc<[u8]>),
    Forget(LinkId, BundleId),
    Frame(LinkId, Box<[u8]>),
    Launch(BundleId),
    Announcement(Box<(u64, Profile)>),
    Prices(Box<prices::Record>),
    Reject(Box<(Upstream, Rejection)>),
    Output(Box<Output>),
}

impl Node {
    /// `settings` are the file's. What was edited since the journal last saw them is applied at start.
    pub fn new(key: SecretKey, settings: Settings) -> Result<Self, String> {
        settings.check()?;
        Ok(Self {
            key: key.public(),
            id: key.public().node_id(),
            settings: Settings::default(),
            filed: Settings::default(),
            unapplied: Some(settings),
            baseline: None,
            books: Books::default(),
            accounts: Accounts::default(),
            links: Links::default(),
            removed: RemovedPeers::default(),
            switch: Switch::new(&key),
            payments: Payments::new(&key),
            funding: Funding::default(),
            prices: Prices::new(&key),
            routes: Routes::new(&key),
            announcer: Announcer::default(),
            gate: Gate::default(),
            events: Vec::new(),
            outputs: Vec::new(),
            traffic: Traffic::default(),
            draining: None,
            halted: None,
        })
    }

    /// Names the version from which the file was edited, in case that is not the one that the journal last read.
    pub fn with_baseline(self, baseline: Option<Settings>) -> Self {
        Self { baseline, ..self }
    }

    pub fn books(&self) -> &Books {
        &self.books
    }

    /// A lane's claim on a short hub account, against the other lanes in its method.
    pub fn funding_weight(&self, now: Time, lane: crate::books::LaneId) -> u64 {
        self.funding.weight(now, lane, &self.books[lane])
    }

    pub fn prices(&self) -> &Prices {
        &self.prices
    }

    /// A reply may show any of the node's state, so it waits until all of that is durable.
    pub(crate) fn reply(&mut self, cx: &mut Context<'_>, ticket: Ticket, reply: Result<Reply, Refusal>) {
        self.output(cx, Output::Reply(ticket, reply));
    }

    pub(crate) fn output(&mut self, cx: &mut Context<'_>, output: Output) {
        self.gate.hold(cx.journal.flush(), Held::Output(Box::new(output)));
    }

    fn on_frame(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        conn: Conn,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        let peer = self.links[link].node;
        let Some(frame) = Frame::read(bytes)? else { return Ok(()) };
        match frame {
            Frame::Ping(clock) => {
                self.read_clock(cx, link, clock);
                self.links.send_to(cx, peer, &Frame::Pong(cx.now.time));
            }
            Frame::Pong(clock) => {
                self.links.ponged(link, cx.now.time);
                self.read_clock(cx, link, clock);
            }
            _ if self.links[link].conn().is_none() => {
                return Err(Malformed("a link opens with a Ping".into()));
            }
            Frame::Prepare(bundle) => self.on_prepare(cx, link, conn, bundle, bytes),
            Frame::Fulfill(id, counted, proofs) => self.on_answer(cx, link, id, Ok((counted, proofs))),
            Frame::Reject(id, rejection) => self.on_answer(cx, link, id, Err(rejection)),
            Frame::Forget(ids) => ids.into_iter().for_each(|id| self.links[link].kept.forget(id)),
            Frame::Release(method, most) => self.links[link]
                .lane(method)
                .into_iter()
                .for_each(|lane| self.funding.asked_to_release(lane, most)),
            Frame::Lanes(lanes) => self.hear_lanes(link, lanes),
            Frame::Gossip(bytes) => self.routes.receive(cx.now, peer, bytes)?,
            Frame::Prices(bytes) => self.prices.receive(cx.now, peer, bytes)?,
        }
        Ok(())
    }

    fn read_clock(&mut self, cx: &mut Context<'_>, link: LinkId, clock: Time) {
        if self.links.read_clock(link, cx.now.time, clock) {
            let peer = self.links[link].key;
            self.resume(cx, link);
            self.state_lanes(cx, link);
            self.announcer.link_up(cx.now.time);
            self.routes.link_up(cx.now, self.links[link].node);
            self.prices.link_up(cx.now, peer);
            self.events.push(Event::PeerUp { peer });
        }
    }

    fn on_down(&mut self, conn: Conn) {
        if let Some(link) = self.links.disconnect(conn) {
            let (peer, node) = (self.links[link].key, self.links[link].node);
            self.routes.link_down(node);
            self.prices.link_down(node);
            self.events.push(Event::PeerDown { peer });
        }
    }

    fn release(&mut self, cx: &mut Context<'_>) {
        while let Some(held) = self.gate.release(cx.journal.committed()) {
            match held {
                Held::Fulfill(link, frame) => self.links[link].send_fulfill(cx, &frame),
                Held::Forget(link, id) => self.links[link].let_forget(cx, id),
                Held::Frame(link, frame) => self.links[link].send(cx, &frame),
                Held::Launch(id) => self.let_leave(cx, id),
                Held::Announcement(held) => self.routes.announce(cx.now, held.0, held.1),
                Held::Prices(record) => self.prices.on_durable(&record),
                Held::Reject(held) => self.reject(cx, held.0, held.1),
                Held::Output(output) => self.outputs.push(*output),
            }
        }
    }
}

impl Engine for Node {
    fn node(&self) -> &Node {
        self
    }

    fn request(&mut self, cx: &mut Context<'_>, ticket: Ticket, request: Request) {
        // `None`: the part that took the request will answer it.
        let later = |()| None;
        let reply = match request {
            Request::Quote { from, to, amount, mode } => {
                self.quote(cx, ticket, (from, to), amount, mode).map(later)
            }
            Request::Pay { order, wait } => self.pay(cx, ticket, order, None, wait).map(later),
            Request::PayOutside { order, details, wait } => {
                self.pay(cx, ticket, order, Some(*details), wait).map(later)
            }
            Request::Send { account, prepare } => {
                self.on_client_prepare(cx, ticket, account, &prepare).map(later)
            }
            Request::Answer { id, answer } => {
                self.on_client_answer(cx, id, &answer);
                return self.outputs.push(Output::Reply(ticket, Ok(Reply::Done)));
            }
            Request::Drain => {
                self.draining.get_or_insert_default().push(ticket);
                Ok(None)
            }
            Request::Payment { account, key } => self.find_payment(cx, account, &key).map(Some),
            Request::Pending { account, after, limit } => {
                Ok(Some(self.payments.list(cx, account, after, limit)))
            }
            Request::Abandon { account, key, doubt } => self.abandon(cx, account, &key, doubt).map(Some),
            Request::Credit { account, key, method, amount } => {
                self.credit(cx, account, key, method, amount).map(Some)
            }
            Request::Payout { account, key, method, amount, to, memo } => {
                self.payout(cx, account, key, method, amount, (to, memo)).map(Some)
            }
            Request::Change(change) => self.change(cx, change).map(done),
            Request::Reopen(name, account) => self.reopen(cx, name, account).map(done),
            Request::Reload(settings) => self.reload(cx, &settings).map(done),
            Request::Freeze { peer, frozen } => self.freeze(cx, peer, frozen).map(done),
            Request::WriteOff { peer, method, amount } => self.write_off(cx, peer, method, amount).map(done),
            Request::Feed(reading) => self.prices.feed(cx.now, reading).map(done).map_err(Refusal::Invalid),
            Request::Adjust(adjustment) => {
                self.prices.adjust(adjustment);
                self.poll_prices(cx);
                Ok(Some(Reply::Done))
            }
            Request::Status => Ok(Some(Reply::Status(Box::new(self.status(cx))))),
            Request::Peers => Ok(Some(Reply::Peers(self.peer_views()))),
            Request::Account(name) => self.account_view(name).map(|view| Some(Reply::Account(view))),
            Request::Accounts { after } => Ok(Some(Reply::Accounts(self.account_views(after)))),
            Request::Prices => Ok(Some(Reply::Prices(Box::new(self.prices.view(cx.now))))),
            Request::Routes => Ok(Some(Reply::Routes(self.settings.routes.clone()))),
            Request::Settings => Ok(Some(Reply::Settings(Box::new(self.settings.clone())))),
        };
        match reply.transpose() {
            // Refusing for load says nothing of the books, and must be quick.
            Some(Err(busy @ Refusal::Busy(_))) => self.outputs.push(Output::Reply(ticket, Err(busy))),
            Some(reply) => self.reply(cx, ticket, reply),
            None => {}
        }
    }

    fn take_outputs(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outputs);
    }
}

fn done((): ()) -> Option<Reply> {
    Some(Reply::Done)
}

impl Machine for Node {
    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        self.replay_record(Record::read(record)?);
        Ok(())
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        self.write_checkpoint(out);
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        self.links.start(cx.now.time);
        self.switch.start(cx.now);
        self.funding.start(cx, self.key);
        self.connect_all(cx);
        if let Some(file) = self.unapplied.take() {
            self.baseline.take().into_iter().for_each(|baseline| self.rebase_file(cx, &file, baseline));
            self.halted = self
                .reload(cx, &file)
                .err()
                .map(|refusal| format!("the settings file cannot be applied: {refusal}"));
        }
        self.resume_payments(cx);
    }

    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>) {
        if let NetEvent::Frame(conn, bytes) = event
            && let Some(link) = self.links.hear(conn, cx.now.time)
        {
            if let Err(error) = self.on_frame(cx, link, conn, bytes) {
                tracing::warn!(peer = %self.links[link].key, %error, "closing a link");
                cx.net.close(conn);
            }
        } else if !self.with_funding(cx, |funding, cx, parts| funding.on_net(cx, event, parts)) {
            match event {
                NetEvent::Up(conn, key) => self.links.connect(cx, conn, key),
                NetEvent::Down(conn) => self.on_down(conn),
                NetEvent::Frame(..) => {}
            }
        }
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        self.release(cx);
        self.expire(cx);
        self.links.fire_timers(cx);
        self.note_silences();
        self.retry_deferred(cx);
        self.step_payments(cx);
        self.poll_prices(cx);
        self.absorb_outcomes(cx);
        self.poll_routes(cx);
        self.with_funding(cx, |funding, cx, parts| funding.end_round(cx, parts));

        for event in std::mem::take(&mut self.events) {
            self.output(cx, Output::Event(event));
        }
        if self.switch.in_flight() == 0 {
            for ticket in self.draining.as_mut().map(std::mem::take).unwrap_or_default() {
                self.reply(cx, ticket, Ok(Reply::Done));
            }
        }
        self.release(cx);
        self.forget_removed_peers(cx);
    }

    fn deadline(&self) -> Option<Time> {
        earliest([
            self.switch.deadline(),
            self.links.deadline(),
            self.removed.deadline(),
            self.payments.deadline(),
            self.funding.deadline(),
            self.prices.deadline(),
            self.routes.deadline(),
            self.announcer.deadline(),
        ])
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref().or_else(|| self.funding.halted())
    }
}
