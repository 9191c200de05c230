//! All of a process's connections, with at most one up for each key.

mod instances;
mod opening;
mod shortcuts;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use tallow_wire::{
    Budget, Conn, Endpoint, Instance, NetEvent, Network, PublicKey, SecretKey, Time, earliest,
};

use self::instances::Instances;
use self::shortcuts::Shortcuts;
use crate::arrivals::Arrivals;
use crate::connection::{Connection, Fault, READ_BUDGET};
use crate::dialler::Dialler;
use crate::expedited::Expedited;
use crate::files::FileLimit;
use crate::greeting::{Capabilities, Greeting};
use crate::listener::{Budgets, Listener};
use crate::pulse::Pulse;
use crate::strangers::{FIRST_TURN_BYTES, Strangers, TURN_BYTES};
use crate::tls::Tls;
use crate::{Receiver, Transport, Woken};

const MAX_CONNECTIONS: usize = 16_384;
/// All that a caller may send before it is greeted back.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;
const MAX_UNSENT_TO_STRANGER: usize = 64 << 10;
/// Anyone can call, and must not be able to fill the log.
const WARNINGS: Budget = Budget::new(1, 20);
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
const EXPEDITED_WAKER: Token = Token(2);
/// For [`Sockets::share_poll`], up to the first that a slot can have.
pub const FIRST_SHARED_TOKEN: Token = Token(3);
const LAST_SHARED_TOKEN: Token = Token(u32::MAX as usize);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Connecting,
    Handshaking,
    /// We dialled and greeted, and wait for the answer.
    Greeted,
    Up,
    /// It carries only greetings, and the logic never hears of it.
    Watch,
}

#[derive(Clone, Copy)]
enum Origin {
    Dialled(PublicKey),
    /// Dialled to watch another instance of a key.
    Watch {
        name: PublicKey,
        key: PublicKey,
    },
    Caller(SocketAddr),
}

struct Slot {
    origin: Origin,
    connection: Connection,
    stage: Stage,
    /// Known from the start if we dialled, and otherwise once the connection is up. A watch has none.
    key: Option<PublicKey>,
    /// For coming up.
    deadline: Time,
    /// It is listed in `readable`, or waits for a stranger's turn.
    readable: bool,
    /// It has been read as a stranger.
    had_turn: bool,
    /// It is read no more.
    ignored: bool,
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
    instances: Instances,
    shortcuts: Shortcuts,
    greeting: Greeting,
    by_key: Budgets<PublicKey>,
    files: FileLimit,
    strangers: Strangers,
    /// Callers that have come up since the last `wait`. Those that the logic leaves alone are members.
    newly_up: Vec<Conn>,
    warnings: Budget,
    slots: SlotMap<DefaultKey, Slot>,
    up: HashMap<PublicKey, (Conn, Greeting)>,
    coming_up: BTreeSet<(Time, Conn)>,
    /// In turn. The first `turns_left` are read in this round.
    readable: VecDeque<Conn>,
    turns_left: usize,
    expedited: Expedited,
    /// Only for a primary that has standbys. Its expedited connections are those to its mirrors.
    pulse: Option<Pulse>,
    writable: Vec<Conn>,
    /// Closed by the caller, who must see no more of their frames.
    dismissed: BTreeSet<Conn>,
    arrivals: Arrivals,
    delivered: Arrivals,
    scratch: Vec<u8>,
    on_shared_event: Box<OnEvent>,
}

type OnEvent = dyn FnMut(&Event) + Send;

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("an event counter can be written");
    }
}

fn slot_of(conn: Conn) -> DefaultKey {
    KeyData::from_ffi(conn.0).into()
}

fn warn_of_no_pulse(error: &io::Error) {
    tracing::warn!(%error, "a long round may be taken for a failure");
}

impl Sockets {
    /// Without an address it only dials.
    pub fn new(key: &SecretKey, listen: Option<SocketAddr>) -> io::Result<Self> {
        let (poll, files) = (Poll::new()?, FileLimit::of_process());
        let waker = Waker::from(Arc::new(PollWaker(mio::Waker::new(poll.registry(), WAKER)?)));
        Ok(Self {
            key: key.public(),
            tls: Tls::new(key),
            listener: listen.map(|address| Listener::bind(address, poll.registry(), LISTENER)).transpose()?,
            expedited: Expedited::new(poll.registry(), EXPEDITED_WAKER)?,
            pulse: None,
            shortcuts: Shortcuts::default(),
            poll,
            events: None,
            dialler: Dialler::new(waker.clone()),
            instances: Instances::new(waker.clone()),
            waker,
            started: Instant::now(),
            greeting: Greeting::first(),
            by_key: Budgets::new(CONNECTIONS_BY_KEY),
            files,
            strangers: Strangers::new(files),
            newly_up: Vec::new(),
            warnings: WARNINGS,
            slots: SlotMap::new(),
            up: HashMap::new(),
            coming_up: BTreeSet::new(),
            readable: VecDeque::new(),
            turns_left: 0,
            writable: Vec::new(),
            dismissed: BTreeSet::new(),
            arrivals: Arrivals::default(),
            delivered: Arrivals::default(),
            scratch: vec![0; 64 << 10],
            on_shared_event: Box::new(|_| ()),
        })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.address().ok()
    }

    pub(crate) fn show_passes_of(&mut self, member: &SecretKey) {
        self.tls.pass_holder = member.clone();
    }

    /// Ends a `wait` from another thread.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Ends either kind of wait.
    pub fn expedited_waker(&self) -> Waker {
        self.expedited.waker()
    }

    /// Lets the caller register sockets of its own, from [`FIRST_SHARED_TOKEN`] on. Their events end a `wait`.
    pub fn share_poll(&mut self, on_event: impl FnMut(&Event) + Send + 'static) -> io::Result<Registry> {
        self.on_shared_event = Box::new(on_event);
        self.poll.registry().try_clone()
    }

    /// Why the last try at a kept endpoint failed.
    pub fn fault(&self, key: PublicKey) -> Option<&str> {
        self.dialler.fault(key)
    }

    /// Goes in every later greeting.
    pub fn advertise(&mut self, capabilities: Capabilities) {
        self.greeting.capabilities = capabilities;
    }

    /// What the other end advertised, while a connection to it is up.
    pub fn capabilities(&self, key: PublicKey) -> Option<&Capabilities> {
        self.up.get(&key).map(|(_, greeting)| &greeting.capabilities)
    }

    fn now(&self) -> Time {
        Time(0) + self.started.elapsed()
    }

    fn deadline(&self) -> Option<Time> {
        let has_work = !self.readable.is_empty() || !self.arrivals.is_empty();
        earliest([
            has_work.then_some(Time(0)),
            self.dialler.deadline(),
            self.instances.dialler.deadline(),
            self.strangers.deadline(),
            self.listener.as_ref().and_then(Listener::deadline),
            self.coming_up.first().map(|(deadline, _)| *deadline),
        ])
    }

    fn add(&mut self, now: Time, socket: TcpStream, origin: Origin) -> Result<Conn, Fault> {
        let (key, tls, stage, timeout) = match origin {
            Origin::Dialled(key) => (Some(key), self.tls.dial(key)?, Stage::Connecting, CONNECT_TIMEOUT),
            Origin::Watch { key, .. } => (None, self.tls.dial(key)?, Stage::Connecting, CONNECT_TIMEOUT),
            Origin::Caller(_) => (None, self.tls.accept()?, Stage::Handshaking, HANDSHAKE_TIMEOUT),
        };
        let (connection, deadline) = (Connection::new(socket, tls)?, now + timeout);
        let slot = self.slots.try_insert_with_key(|slot| {
            // Events are edge-triggered, so this one registration serves for the socket's life.
            let (token, interest) =
                (Token(slot.data().as_ffi() as usize), Interest::READABLE | Interest::WRITABLE);
            let registered = self.poll.registry().register(
                &mut SourceFd(&connection.stream().socket.as_raw_fd()),
                token,
                interest,
            );
            registered.map(|()| Slot {
                origin,
                connection,
                stage,
                key,
                deadline,
                readable: false,
                had_turn: false,
                ignored: false,
            })
        })?;
        let conn = Conn(slot.data().as_ffi());
        self.coming_up.insert((deadline, conn));
        Ok(conn)
    }

    fn remove(&mut self, conn: Conn, fault: Fault) {
        let Some(slot) = self.slots.remove(slot_of(conn)) else { return };
        tracing::debug!(key = ?slot.key, %fault, "connection ended");
        self.coming_up.remove(&(slot.deadline, conn));
        self.expedited.remove(conn);
        slot.connection.stream().shortcut.get().inspect(|shortcut| shortcut.deregister(self.poll.registry()));
        self.strangers.remove(conn);
        if let (Origin::Caller(from), Fault::WrongVersion) = (slot.origin, &fault) {
            self.warn_of_caller(from, &fault);
        }
        if let Origin::Watch { name, .. } = slot.origin {
            self.instances.note_lost(self.now(), name, &fault);
        }
        let Some(key) = slot.key else { return };
        if slot.stage == Stage::Up {
            self.up.remove(&key);
            self.arrivals.push(NetEvent::Down(conn));
        }
        self.dialler.lost(self.now(), key, &fault);
        if matches!(slot.origin, Origin::Caller(_)) {
            self.arrange(key);
        }
    }

    fn on_event(&mut self, now: Time, event: &Event) {
        match event.token() {
            WAKER => {}
            EXPEDITED_WAKER => self.expedited.reset_waker(),
            LISTENER => self.listener.iter_mut().for_each(|listener| listener.due = Some(now)),
            token if token <= LAST_SHARED_TOKEN => (self.on_shared_event)(event),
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
        // A shortcut has one bell, for news and for room.
        if slot.connection.unsent() > 0
            || (slot.stage != Stage::Up && event.is_writable() && slot.connection.wants_write())
        {
            self.writable.push(conn);
        }
        slot.connection.hung_up |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || slot.connection.hung_up) && !mem::replace(&mut slot.readable, true) {
            self.queue_read(conn);
        }
    }

    fn queue_read(&mut self, conn: Conn) {
        if self.slots[slot_of(conn)].had_turn && self.is_restricted(conn) {
            self.strangers.wait_for_turn(conn)
        } else {
            self.readable.push_back(conn)
        }
    }

    fn is_restricted(&self, conn: Conn) -> bool {
        self.strangers.restricted.contains(conn)
    }

    fn note_member(&mut self, conn: Conn) {
        if let Some(Slot { origin: Origin::Caller(from), connection, .. }) = self.slots.get(slot_of(conn))
            && !self.strangers.restricted.contains(conn)
            && let Some(listener) = &mut self.listener
        {
            listener.note_member(from.ip().into(), connection.pass());
        }
    }

    /// In a long round, expedited connections get the last turns even if they are not yet ready.
    fn deal_turns(&mut self, now: Time) {
        self.readable.extend(std::iter::from_fn(|| self.strangers.next_turn(now)));
        if self.readable.len() >= LONG_ROUND {
            self.readable.retain(|conn| !self.expedited.conns().contains(conn));
            self.readable.extend(self.expedited.conns());
        }
        self.turns_left = self.readable.len();
    }

    fn write(&mut self, conn: Conn) {
        if let Some(Err(fault)) = self.slots.get_mut(slot_of(conn)).map(|slot| slot.connection.write()) {
            self.remove(conn, fault);
        } else if self.unsent(conn) > MAX_UNSENT_TO_STRANGER && self.is_restricted(conn) {
            self.remove(conn, Fault::Evicted);
        }
    }

    fn write_expedited(&mut self) {
        let has_queued = |slots: &SlotMap<_, Slot>, conn| slots[slot_of(conn)].connection.has_queued();
        self.expedited.expect_answers(|conn| has_queued(&self.slots, conn));
        while let Some(&conn) = self.expedited.conns().iter().find(|conn| has_queued(&self.slots, **conn)) {
            self.write(conn);
        }
    }

    fn share_with_pulse(&mut self, conn: Conn) {
        if let Some(pulse) = &self.pulse {
            self.slots[slot_of(conn)].connection.share_with(pulse);
        }
    }

    fn is_expedited(&self, event: &Event) -> bool {
        event.token() == EXPEDITED_WAKER || self.expedited.conns().contains(&Conn(event.token().0 as u64))
    }

    fn read_or_remove(&mut self, conn: Conn) {
        if let Err(fault) = self.read(conn) {
            self.remove(conn, fault);
        }
    }

    fn read(&mut self, conn: Conn) -> Result<(), Fault> {
        let Some(slot) = self.slots.get_mut(slot_of(conn)) else { return Ok(()) };
        if slot.ignored {
            slot.readable = false;
            return if slot.connection.hung_up { Err(Fault::Closed) } else { Ok(()) };
        }
        let (is_up, mut early) = (slot.stage == Stage::Up, Arrivals::default());
        let into = if is_up { &mut self.arrivals } else { &mut early };
        let budget = match slot.origin {
            Origin::Caller(_) if self.strangers.restricted.contains(conn) => {
                if mem::replace(&mut slot.had_turn, true) { TURN_BYTES } else { FIRST_TURN_BYTES }
            }
            Origin::Caller(_) if !is_up => MAX_HANDSHAKE_BYTES,
            _ => READ_BUDGET,
        };
        let on_frame = &mut |frame: &[u8]| into.push(NetEvent::Frame(conn, frame));
        let received = slot.connection.received;
        let more = slot.connection.read(&mut self.scratch, budget, on_frame);
        if slot.connection.received > received {
            self.expedited.heard(conn);
        }
        if slot.key.is_none() && slot.connection.received > MAX_HANDSHAKE_BYTES {
            return Err(Fault::BadGreeting);
        }
        if slot.connection.wants_write() {
            self.writable.push(conn);
        }
        let was_greeted = slot.stage == Stage::Greeted;
        slot.readable = matches!(more, Ok(true));
        if slot.readable {
            self.queue_read(conn);
        }
        // What came before the end of the stream still counts: it may say why the other end closed.
        if !is_up && (more.is_ok() || was_greeted) {
            self.come_up(self.now(), conn, &early)?;
        }
        more.map(drop)
    }
}

impl Network for Sockets {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.keep_addresses(endpoint);
    }

    fn forget(&mut self, key: PublicKey) {
        let attempt = self.dialler.attempt(key);
        self.dialler.forget(key);
        self.forget_addresses(key);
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

    fn ignore(&mut self, conn: Conn) {
        self.slots.get_mut(slot_of(conn)).into_iter().for_each(|slot| slot.ignored = true);
    }

    fn expedite(&mut self, conn: Conn) {
        if self.slots.contains_key(slot_of(conn)) {
            self.expedited.add(conn);
            self.share_with_pulse(conn);
        }
    }

    fn restrict(&mut self, conn: Conn) {
        if let Some(&Slot { origin: Origin::Caller(from), deadline, .. }) = self.slots.get(slot_of(conn)) {
            self.strangers.restricted.insert(conn, from.ip().into(), deadline);
        }
    }

    fn admit(&mut self, conn: Conn) {
        if self.is_restricted(conn) {
            self.readable.extend(self.strangers.remove(conn).then_some(conn));
            self.note_member(conn);
        }
    }

    fn announce(&mut self, instance: &Instance) {
        self.announce_instance(instance);
        if instance.epoch.is_some() && self.pulse.is_none() {
            self.pulse = Pulse::start().inspect_err(warn_of_no_pulse).ok();
            self.expedited.conns().to_vec().into_iter().for_each(|conn| self.share_with_pulse(conn));
        }
    }

    fn tell_instances_apart(&mut self) {
        self.instances.are_told_apart = true;
    }

    fn unsent(&self, conn: Conn) -> usize {
        self.slots.get(slot_of(conn)).map_or(0, |slot| slot.connection.unsent())
    }
}

impl Transport for Sockets {
    fn wait(&mut self, timeout: Option<Duration>) -> io::Result<Woken> {
        self.evict_excess();
        while let Some(conn) = self.newly_up.pop() {
            self.note_member(conn);
        }
        let deadline = self.deadline();
        let own_timeout = deadline.map(|deadline| deadline.since(self.now()));
        let mut events = self.events.take().unwrap_or_else(|| Events::with_capacity(1024));
        match self.poll.poll(&mut events, timeout.into_iter().chain(own_timeout).min()) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let now = self.now();
        let is_all_expedited = deadline.is_none_or(|deadline| now < deadline)
            && events.iter().all(|event| self.is_expedited(event));
        let woken = if events.is_empty() { Woken::Nothing } else { Woken::Expedited };
        events.iter().for_each(|event| self.on_event(now, event));
        self.events = Some(events);
        self.deal_turns(now);
        self.read_more();
        while let Some(&(_, late)) = self.coming_up.first().filter(|(deadline, _)| *deadline <= now) {
            self.remove(late, Fault::TimedOut);
        }
        self.accept(now);
        self.dial(now);
        self.dial_watches(now);
        self.take_shortcuts(now);
        Ok(if is_all_expedited && self.writable.is_empty() { woken } else { Woken::Other })
    }

    fn wait_expedited(&mut self, timeout: Duration) -> io::Result<bool> {
        let ready =
            self.expedited.wait(timeout, |conn| self.slots[slot_of(conn)].connection.prepare_to_wait())?;
        self.turns_left = 0;
        Ok(ready.map(|ready| ready.into_iter().for_each(|conn| self.read_or_remove(conn))).is_some())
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
            self.read_or_remove(conn);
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
        self.pulse.iter().for_each(Pulse::note_round);
        self.write_expedited();
        while let Some(conn) = self.writable.pop() {
            self.write(conn);
        }
    }
}
