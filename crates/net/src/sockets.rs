//! All of a process's connections, with at most one up for each key.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tallow_wire::{Budget, Conn, Endpoint, NetEvent, Network, PublicKey, SecretKey, Time, decode, earliest};

use crate::arrivals::Arrivals;
use crate::connection::{Connection, Fault};
use crate::dialler::Dialler;
use crate::greeting::Greeting;
use crate::listener::{Budgets, Listener};
use crate::tls::Tls;
use crate::{Receiver, Transport};

const MOST_CONNECTIONS: usize = 16_384;
/// Over this the oldest handshake is dropped, so that callers who stall cannot keep others out.
const MOST_HANDSHAKES: usize = 1024;
/// Short, because a fresh attempt finds a healed path sooner than TCP's own retries do.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each new connection makes the logic send its state again.
const CONNECTIONS_BY_KEY: Budget = Budget::new(5, 30);
/// With this many connections to read, a round lasts long enough for more to arrive.
const LONG_ROUND: usize = 32;

// No slot's token is this small, but the slot map would take these for keys, so they must never reach it.
const WAKER: Token = Token(0);
const LISTENER: Token = Token(1);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Connecting,
    Handshaking,
    /// We dialled and greeted, and wait for the answer.
    Greeted,
    Up,
}

struct Slot {
    connection: Connection,
    stage: Stage,
    /// Known from the start if we dialled, and otherwise once the connection is up.
    key: Option<PublicKey>,
    /// For coming up.
    deadline: Time,
    /// It is listed in `readable`.
    readable: bool,
}

pub struct Sockets {
    key: PublicKey,
    tls: Tls,
    poll: Poll,
    events: Option<Events>,
    waker: Waker,
    started: Instant,
    listener: Option<Listener>,
    dialler: Dialler,
    greeting: Greeting,
    by_key: Budgets<PublicKey>,
    slots: SlotMap<DefaultKey, Slot>,
    up: HashMap<PublicKey, (Conn, Greeting)>,
    coming_up: BTreeSet<(Time, Conn)>,
    /// In turn. The first `turns_left` are read in this round.
    readable: VecDeque<Conn>,
    turns_left: usize,
    expedited: Vec<Conn>,
    writable: Vec<Conn>,
    /// Closed by the caller, who must see no more of their frames.
    dismissed: BTreeSet<Conn>,
    arrivals: Arrivals,
    delivered: Arrivals,
    scratch: Vec<u8>,
}

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("an event counter can be written");
    }
}

fn slot_of(conn: Conn) -> DefaultKey {
    KeyData::from_ffi(conn.0).into()
}

impl Sockets {
    /// Without an address it only dials.
    pub fn new(key: &SecretKey, listen: Option<SocketAddr>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::from(Arc::new(PollWaker(mio::Waker::new(poll.registry(), WAKER)?)));
        Ok(Self {
            key: key.public(),
            tls: Tls::new(key),
            listener: listen.map(|address| Listener::bind(address, poll.registry(), LISTENER)).transpose()?,
            poll,
            events: None,
            dialler: Dialler::new(waker.clone()),
            waker,
            started: Instant::now(),
            greeting: Greeting::first(),
            by_key: Budgets::new(CONNECTIONS_BY_KEY),
            slots: SlotMap::new(),
            up: HashMap::new(),
            coming_up: BTreeSet::new(),
            readable: VecDeque::new(),
            turns_left: 0,
            expedited: Vec::new(),
            writable: Vec::new(),
            dismissed: BTreeSet::new(),
            arrivals: Arrivals::default(),
            delivered: Arrivals::default(),
            scratch: vec![0; 64 << 10],
        })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.address().ok()
    }

    /// Ends a `wait` from another thread.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Why the last try at a kept endpoint failed.
    pub fn fault(&self, key: PublicKey) -> Option<&str> {
        self.dialler.fault(key)
    }

    fn now(&self) -> Time {
        Time(0) + self.started.elapsed()
    }

    fn deadline(&self) -> Option<Time> {
        let has_work = !self.readable.is_empty() || !self.arrivals.is_empty();
        earliest([
            has_work.then_some(Time(0)),
            self.dialler.deadline(),
            self.listener.as_ref().and_then(|listener| listener.due),
            self.coming_up.first().map(|(deadline, _)| *deadline),
        ])
    }

    fn add(&mut self, now: Time, socket: TcpStream, dialled: Option<PublicKey>) -> Result<Conn, Fault> {
        let (tls, stage, timeout) = match dialled {
            Some(key) => (self.tls.dial(key)?, Stage::Connecting, CONNECT_TIMEOUT),
            None => (self.tls.accept()?, Stage::Handshaking, HANDSHAKE_TIMEOUT),
        };
        let (mut connection, deadline) = (Connection::new(socket, tls)?, now + timeout);
        let slot = self.slots.try_insert_with_key(|slot| {
            // Events are edge-triggered, so this one registration serves for the socket's life.
            let (token, interest) =
                (Token(slot.data().as_ffi() as usize), Interest::READABLE | Interest::WRITABLE);
            let registered = self.poll.registry().register(connection.socket(), token, interest);
            registered.map(|()| Slot { connection, stage, key: dialled, deadline, readable: false })
        })?;
        let conn = Conn(slot.data().as_ffi());
        self.coming_up.insert((deadline, conn));
        Ok(conn)
    }

    fn remove(&mut self, conn: Conn, fault: Fault) {
        let Some(slot) = self.slots.remove(slot_of(conn)) else { return };
        tracing::debug!(key = ?slot.key, %fault, "connection ended");
        self.coming_up.remove(&(slot.deadline, conn));
        self.expedited.retain(|other| *other != conn);
        let Some(key) = slot.key else { return };
        if slot.stage == Stage::Up {
            self.up.remove(&key);
            self.arrivals.push(NetEvent::Down(conn));
        }
        self.dialler.lost(self.now(), key, &fault);
    }

    fn accept(&mut self, now: Time) {
        for socket in self.listener.as_mut().map(|listener| listener.accept(now)).unwrap_or_default() {
            if let Some(&(_, oldest)) =
                self.coming_up.first().filter(|_| self.coming_up.len() >= MOST_HANDSHAKES)
            {
                self.remove(oldest, Fault::Storm);
            }
            if self.slots.len() < MOST_CONNECTIONS
                && let Err(fault) = self.add(now, socket, None)
            {
                tracing::debug!(%fault, "cannot take a connection");
            }
        }
    }

    fn dial(&mut self, now: Time) {
        while let Some((key, address)) = self.dialler.next_due(now) {
            let socket = address.and_then(TcpStream::connect).map_err(Fault::from);
            match socket.and_then(|socket| self.add(now, socket, Some(key))) {
                Ok(conn) => self.dialler.dialling(key, conn),
                Err(fault) => self.dialler.lost(now, key, &fault),
            }
        }
    }

    fn on_event(&mut self, now: Time, event: &Event) {
        match event.token() {
            WAKER => {}
            LISTENER => self.listener.iter_mut().for_each(|listener| listener.due = Some(now)),
            Token(conn) => self.on_ready(now, Conn(conn as u64), event),
        }
    }

    fn on_ready(&mut self, now: Time, conn: Conn, event: &Event) {
        let Some(slot) = self.slots.get_mut(slot_of(conn)) else { return };
        if slot.stage == Stage::Connecting {
            self.coming_up.remove(&(slot.deadline, conn));
            (slot.stage, slot.deadline) = (Stage::Handshaking, now + HANDSHAKE_TIMEOUT);
            self.coming_up.insert((slot.deadline, conn));
        }
        slot.connection.hung_up |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || slot.connection.hung_up) && !mem::replace(&mut slot.readable, true) {
            self.readable.push_back(conn);
        }
        if event.is_writable() && slot.connection.wants_write() {
            self.writable.push(conn);
        }
    }

    /// In a long round, expedited connections get the last turns even if they are not yet ready.
    fn deal_turns(&mut self) {
        if self.readable.len() >= LONG_ROUND {
            self.readable.retain(|conn| !self.expedited.contains(conn));
            self.readable.extend(&self.expedited);
        }
        self.turns_left = self.readable.len();
    }

    fn write(&mut self, conn: Conn) {
        if let Some(Err(fault)) = self.slots.get_mut(slot_of(conn)).map(|slot| slot.connection.write()) {
            self.remove(conn, fault);
        }
    }

    fn write_expedited(&mut self) {
        let has_queued = |slot: &Slot| slot.connection.has_queued();
        while let Some(&conn) =
            self.expedited.iter().find(|conn| self.slots.get(slot_of(**conn)).is_some_and(has_queued))
        {
            self.write(conn);
        }
    }

    fn read(&mut self, conn: Conn) -> Result<(), Fault> {
        let Some(slot) = self.slots.get_mut(slot_of(conn)) else { return Ok(()) };
        let (is_up, mut early) = (slot.stage == Stage::Up, Arrivals::default());
        let into = if is_up { &mut self.arrivals } else { &mut early };
        let more =
            slot.connection.read(&mut self.scratch, &mut |frame| into.push(NetEvent::Frame(conn, frame)));
        slot.readable = matches!(more, Ok(true));
        if slot.readable {
            self.readable.push_back(conn);
        }
        if slot.connection.wants_write() {
            self.writable.push(conn);
        }
        // What came before the end of the stream still counts: it may say why the other end closed.
        if !is_up && (more.is_ok() || slot.stage == Stage::Greeted) {
            self.come_up(self.now(), conn, &early)?;
        }
        more.map(drop)
    }

    /// Moves a connection on from its handshake, given the frames that it has just brought.
    fn come_up(&mut self, now: Time, conn: Conn, early: &Arrivals) -> Result<(), Fault> {
        let slot = &mut self.slots[slot_of(conn)];
        let Some(key) = slot.connection.proven_key()? else { return Ok(()) };
        let dialled = slot.key.is_some();
        if dialled && mem::replace(&mut slot.stage, Stage::Greeted) != Stage::Greeted {
            self.greet(conn);
        }
        let mut frames = early.iter();
        let Some(NetEvent::Frame(_, first)) = frames.next() else { return Ok(()) };
        let greeting = decode(first).map_err(|_| Fault::BadGreeting)?;
        if !dialled {
            self.make_way(now, key, greeting)?;
            self.greet(conn);
        }
        let slot = &mut self.slots[slot_of(conn)];
        (slot.stage, slot.key) = (Stage::Up, Some(key));
        self.coming_up.remove(&(slot.deadline, conn));
        self.up.insert(key, (conn, greeting));
        self.dialler.up(now, key);
        self.arrivals.push(NetEvent::Up(conn, key));
        frames.for_each(|frame| self.arrivals.push(frame));
        Ok(())
    }

    fn greet(&mut self, conn: Conn) {
        let greeting = self.greeting.advance();
        self.send(conn, &greeting);
    }

    /// Drops our other connection to a key that has dialled us, unless that is the one to keep.
    fn make_way(&mut self, now: Time, key: PublicKey, greeting: Greeting) -> Result<(), Fault> {
        let (current, attempt) = (self.up.get(&key).copied(), self.dialler.attempt(key));
        let crossed = attempt.is_some_and(|attempt| self.slots[slot_of(attempt)].stage == Stage::Greeted);
        if (crossed && self.key <= key) || current.is_some_and(|(_, latest)| greeting.precedes(latest)) {
            return Err(Fault::Superseded);
        }
        if !self.by_key.take(now, key) {
            return Err(Fault::Storm);
        }
        if let Some(other) = attempt.or(current.map(|(conn, _)| conn)) {
            self.remove(other, Fault::Superseded);
        }
        Ok(())
    }
}

impl Network for Sockets {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.dialler.keep(self.now(), endpoint, self.up.contains_key(&endpoint.key));
    }

    fn forget(&mut self, key: PublicKey) {
        let attempt = self.dialler.attempt(key);
        self.dialler.forget(key);
        if let Some(attempt) = attempt {
            self.remove(attempt, Fault::Dismissed);
        }
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        let Some(slot) = self.slots.get_mut(slot_of(conn)) else { return };
        if !slot.connection.has_queued() {
            self.writable.push(conn);
        }
        if let Err(fault) = slot.connection.queue(frame) {
            tracing::warn!(key = ?slot.key, %fault, "closing a connection");
            self.remove(conn, fault);
        }
    }

    fn close(&mut self, conn: Conn) {
        self.dismissed.insert(conn);
        if let Some(slot) = self.slots.get_mut(slot_of(conn)) {
            let fault = slot.connection.write().err().unwrap_or(Fault::Dismissed);
            self.remove(conn, fault);
        }
    }

    fn expedite(&mut self, conn: Conn) {
        if self.slots.contains_key(slot_of(conn)) {
            self.expedited.push(conn);
        }
    }

    fn unsent(&self, conn: Conn) -> usize {
        self.slots.get(slot_of(conn)).map_or(0, |slot| slot.connection.unsent())
    }
}

impl Transport for Sockets {
    fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let own_timeout = self.deadline().map(|deadline| deadline.since(self.now()));
        let mut events = self.events.take().unwrap_or_else(|| Events::with_capacity(1024));
        match self.poll.poll(&mut events, timeout.into_iter().chain(own_timeout).min()) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let now = self.now();
        events.iter().for_each(|event| self.on_event(now, event));
        self.events = Some(events);
        self.deal_turns();
        self.read_more();
        while let Some(&(_, late)) = self.coming_up.first().filter(|(deadline, _)| *deadline <= now) {
            self.remove(late, Fault::TimedOut);
        }
        self.accept(now);
        self.dial(now);
        Ok(())
    }

    fn read_more(&mut self) -> bool {
        if self.turns_left > 0 {
            self.write_expedited();
        }
        while self.turns_left > 0
            && !self.arrivals.has_enough()
            && let Some(conn) = self.readable.pop_front()
        {
            self.turns_left -= 1;
            if let Err(fault) = self.read(conn) {
                self.remove(conn, fault);
            }
        }
        !self.arrivals.is_empty()
    }

    fn deliver(&mut self, receiver: &mut Receiver<'_>) {
        while !self.arrivals.is_empty() {
            let mut batch = mem::replace(&mut self.arrivals, mem::take(&mut self.delivered));
            for event in batch.iter() {
                if !matches!(event, NetEvent::Frame(conn, _) if self.dismissed.contains(&conn)) {
                    receiver(self, event);
                }
            }
            batch.clear();
            self.delivered = batch;
        }
        self.dismissed.clear();
    }

    fn flush(&mut self) {
        while let Some(conn) = self.writable.pop() {
            self.write(conn);
        }
    }
}
