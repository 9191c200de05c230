//! The seam between an honest node and its network. The witness and every hostile act are layers, and they
//! run unchanged in the simulator and in real processes.

use std::collections::{BTreeMap, VecDeque};

use tallow_engine::{Engine, Node, Output, Request, Ticket};
use tallow_journal::{Checkpoint, Context, LaterRecords, Lookup, Machine};
use tallow_scheduler::Shortage;
use tallow_wire::{Conn, Endpoint, Malformed, NetEvent, Network, Now, PublicKey, Time, earliest};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    Drop,
}

/// Sees all that a node hears and says, to peers and hubs alike. To delay or forge a frame, drop it and
/// hand a copy to the [`Wire`].
pub trait Layer {
    fn inbound(&mut self, _wire: &mut Wire<'_>, _event: NetEvent<'_>) -> Verdict {
        Verdict::Pass
    }

    /// Comes before the node starts, which a standby may never do.
    fn start(&mut self) {}

    /// Comes just before the node takes an event that [`Layer::inbound`] passed.
    fn handing(&mut self, _node: &dyn Engine) {}

    /// Comes after the node has taken an event that [`Layer::inbound`] passed.
    fn handled(&mut self, _now: Now, _node: &dyn Engine) {}

    fn outbound(&mut self, _wire: &mut Wire<'_>, _conn: Conn, _frame: &[u8]) -> Verdict {
        Verdict::Pass
    }

    fn request(&mut self, _wire: &mut Wire<'_>, _request: &mut Request) {}

    /// Comes just before the node takes a request.
    fn asking(&mut self, _ticket: Ticket, _request: &Request, _node: &dyn Engine) {}

    /// A layer drops the replies to its own requests.
    fn output(&mut self, _output: &Output) -> Verdict {
        Verdict::Pass
    }

    /// Comes before the node ends its round, so what is given to the node here belongs to the round.
    fn tick(&mut self, _wire: &mut Wire<'_>) {}

    /// Comes after the node has ended its round, and before any of the round's frames or records leave.
    fn round_ended(&mut self, _now: Now, _node: &dyn Engine) {}

    /// Comes before any records leave in the middle of a round.
    fn before_early_commit(&mut self) {}

    /// When it wants a [`Layer::tick`] even if nothing happens.
    fn deadline(&self) -> Option<Time> {
        None
    }
}

/// What a layer may do.
pub struct Wire<'a> {
    pub now: Now,
    /// What is sent here skips this layer, but not those outside it.
    pub net: &'a mut dyn Network,
    port: &'a mut Port,
}

#[derive(Default)]
struct Port {
    conns: BTreeMap<Conn, PublicKey>,
    for_node: VecDeque<(Conn, Vec<u8>)>,
    requests: VecDeque<(Ticket, Request)>,
}

impl Wire<'_> {
    /// The connections that are up, and who is at the other end of each.
    pub fn conns(&self) -> &BTreeMap<Conn, PublicKey> {
        &self.port.conns
    }

    /// Gives the node a frame as if it had come on `conn`, unless that is down by then.
    pub fn deliver(&mut self, conn: Conn, frame: Vec<u8>) {
        self.port.for_node.push_back((conn, frame));
    }

    /// Makes a request of the node, whose reply comes to [`Layer::output`].
    pub fn ask(&mut self, ticket: Ticket, request: Request) {
        self.port.requests.push_back((ticket, request));
    }

    /// Also returns how many frames `act` made, and how many connections it closed.
    pub fn counting<T>(&mut self, act: impl FnOnce(&mut Wire<'_>) -> T) -> (T, u64) {
        let queued = self.port.for_node.len();
        let mut net = Counting { net: self.net, deeds: 0 };
        let result = act(&mut Wire { now: self.now, net: &mut net, port: self.port });
        (result, net.deeds + (self.port.for_node.len() - queued) as u64)
    }
}

/// A node inside a layer. It is a node itself, so layers stack.
pub struct Layered<L> {
    pub layer: L,
    inner: Box<dyn Engine>,
    port: Port,
}

impl<L: Layer> Layered<L> {
    pub fn new(layer: L, inner: Box<dyn Engine>) -> Self {
        Self { layer, inner, port: Port::default() }
    }

    fn outside<T>(&mut self, cx: &mut Context<'_>, call: impl FnOnce(&mut L, &mut Wire<'_>) -> T) -> T {
        call(&mut self.layer, &mut Wire { now: cx.now, net: cx.net, port: &mut self.port })
    }

    fn inside(&mut self, cx: &mut Context<'_>, call: impl FnOnce(&mut dyn Engine, &mut Context<'_>)) {
        let wire = Wire { now: cx.now, net: cx.net, port: &mut self.port };
        let mut net = Intercepted { layer: &mut self.layer, wire };
        call(&mut *self.inner, &mut Context { now: cx.now, net: &mut net, journal: cx.journal });
    }

    fn feed_node(&mut self, cx: &mut Context<'_>) {
        while let Some((conn, frame)) = self.port.for_node.pop_front() {
            if self.port.conns.contains_key(&conn) {
                self.inside(cx, |node, cx| node.on_net(cx, NetEvent::Frame(conn, &frame)));
            }
        }
        while let Some((ticket, request)) = self.port.requests.pop_front() {
            self.inside(cx, |node, cx| node.request(cx, ticket, request));
        }
    }
}

impl<L: Layer> Machine for Layered<L> {
    fn check(&self, records: &[&[u8]], history: &mut Lookup<'_>) -> Result<(), Malformed> {
        self.inner.check(records, history)
    }

    fn preview(&mut self, history: &mut Lookup<'_>) {
        self.inner.preview(history);
    }

    fn vouch(&mut self, cx: &mut Context<'_>) -> bool {
        self.inner.vouch(cx)
    }

    fn forget(&mut self) -> bool {
        self.inner.forget()
    }

    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        self.inner.replay(record)
    }

    fn begin_checkpoint(&self, out: &mut Checkpoint<'_>) -> LaterRecords {
        self.inner.begin_checkpoint(out)
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        self.inner.checkpoint(out);
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        self.layer.start();
        self.inside(cx, |node, cx| node.start(cx));
    }

    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>) {
        if let NetEvent::Up(conn, key) = event {
            self.port.conns.insert(conn, key);
        }
        if self.outside(cx, |layer, wire| layer.inbound(wire, event)) == Verdict::Pass {
            self.layer.handing(&*self.inner);
            self.inside(cx, |node, cx| node.on_net(cx, event));
            self.layer.handled(cx.now, &*self.inner);
        }
        if let NetEvent::Down(conn) = event {
            self.port.conns.remove(&conn);
        }
        self.feed_node(cx);
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        self.outside(cx, L::tick);
        self.feed_node(cx);
        self.inside(cx, |node, cx| node.end_round(cx));
        self.layer.round_ended(cx.now, &*self.inner);
    }

    fn before_early_commit(&mut self) {
        self.inner.before_early_commit();
        self.layer.before_early_commit();
    }

    fn deadline(&self) -> Option<Time> {
        let at_once = (!self.port.for_node.is_empty()).then_some(Time(0));
        earliest([at_once, self.layer.deadline(), self.inner.deadline()])
    }

    fn halted(&self) -> Option<&str> {
        self.inner.halted()
    }
}

impl<L: Layer> Engine for Layered<L> {
    fn set_shortage(&mut self, shortage: Shortage) {
        self.inner.set_shortage(shortage);
    }

    fn node(&self) -> &Node {
        self.inner.node()
    }

    fn request(&mut self, cx: &mut Context<'_>, ticket: Ticket, mut request: Request) {
        let mut asked = &mut request;
        while let Request::By(_, inner) | Request::Provided(_, inner) = asked {
            asked = inner;
        }
        self.outside(cx, |layer, wire| layer.request(wire, asked));
        self.layer.asking(ticket, asked, &*self.inner);
        self.inside(cx, |node, cx| node.request(cx, ticket, request));
    }

    fn take_outputs(&mut self, outputs: &mut Vec<Output>) {
        let earlier = outputs.len();
        self.inner.take_outputs(outputs);
        outputs.extract_if(earlier.., |output| self.layer.output(output) == Verdict::Drop).for_each(drop);
    }
}

/// The network as the node inside sees it.
struct Intercepted<'a, L> {
    layer: &'a mut L,
    wire: Wire<'a>,
}

impl<L: Layer> Network for Intercepted<'_, L> {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.wire.net.keep(endpoint);
    }

    fn forget(&mut self, key: PublicKey) {
        self.wire.net.forget(key);
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        if self.layer.outbound(&mut self.wire, conn, frame) == Verdict::Pass {
            self.wire.net.send(conn, frame);
        }
    }

    fn close(&mut self, conn: Conn) {
        self.wire.net.close(conn);
    }

    fn ignore(&mut self, conn: Conn) {
        self.wire.net.ignore(conn);
    }

    fn unsent(&self, conn: Conn) -> usize {
        self.wire.net.unsent(conn)
    }
}

struct Counting<'a> {
    net: &'a mut dyn Network,
    deeds: u64,
}

impl Network for Counting<'_> {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.net.keep(endpoint);
    }

    fn forget(&mut self, key: PublicKey) {
        self.net.forget(key);
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        self.deeds += 1;
        self.net.send(conn, frame);
    }

    fn close(&mut self, conn: Conn) {
        self.deeds += 1;
        self.net.close(conn);
    }

    fn ignore(&mut self, conn: Conn) {
        self.net.ignore(conn);
    }

    fn unsent(&self, conn: Conn) -> usize {
        self.net.unsent(conn)
    }
}
