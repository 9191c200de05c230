//! Distance and cuts, for a drilled process's connections.
//!
//! Frames are held back and not dropped, as TCP would hold them: a cut that heals before either end gives up
//! loses nothing. A handshake still gets through a cut, but no frame follows it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallow_net::{Receiver, Sockets, Transport, Woken};
use tallow_wire::{Conn, Endpoint, Instance, NetEvent, Network, PublicKey};

use super::cues::Cues;

pub struct Distant {
    sockets: Sockets,
    delays: BTreeMap<PublicKey, Duration>,
    cues: Arc<Cues>,
    mute: bool,
    deaf: bool,
    /// The connections that the process knows to be up, and the delay of each.
    open: BTreeMap<Conn, Duration>,
    /// By when each may leave, and then in the order sent.
    leaving: BTreeMap<(Instant, u64), Departure>,
    sent: u64,
    /// When this round first sent a frame. A round writes once to a connection, so its frames travel together.
    written_at: Option<Instant>,
    arrived: VecDeque<Arrival>,
    /// Closed by the process, which has yet to see them go down.
    closed: Vec<Conn>,
}

/// A frame, or `None` to close the connection.
type Departure = (Conn, Option<Vec<u8>>);

enum Arrival {
    Up(Conn, PublicKey),
    Frame(Conn, Vec<u8>),
    Down(Conn),
}

impl Distant {
    pub fn new(sockets: Sockets, delays: BTreeMap<PublicKey, Duration>, cues: Arc<Cues>) -> Self {
        let (open, leaving, arrived, closed) = Default::default();
        Self {
            sockets,
            delays,
            cues,
            mute: false,
            deaf: false,
            open,
            leaving,
            sent: 0,
            written_at: None,
            arrived,
            closed,
        }
    }

    fn pass_on(&mut self, conn: Conn, delay: Duration, frame: Option<&[u8]>) {
        if delay.is_zero() && !self.mute {
            return write(&mut self.sockets, conn, frame);
        }
        self.sent += 1;
        let written_at = *self.written_at.get_or_insert_with(Instant::now);
        self.leaving.insert((written_at + delay, self.sent), (conn, frame.map(Vec::from)));
    }

    fn next_stop(&self, until: Option<Instant>) -> Option<Duration> {
        let leaves = self.leaving.first_key_value().filter(|_| !self.mute).map(|((at, _), _)| *at);
        Some(leaves.into_iter().chain(until).min()?.saturating_duration_since(Instant::now()))
    }

    fn let_leave(&mut self) {
        let (now, waiting) = (Instant::now(), self.leaving.len());
        while let Some(due) = self.leaving.first_entry().filter(|first| !self.mute && first.key().0 <= now) {
            let (conn, frame) = due.remove();
            write(&mut self.sockets, conn, frame.as_deref());
        }
        if self.leaving.len() < waiting {
            self.sockets.flush();
        }
    }

    /// The next event that the process should see.
    fn next_arrival(&mut self) -> Option<Arrival> {
        if let Some(conn) = self.closed.pop() {
            return Some(Arrival::Down(conn));
        }
        while let Some(arrival) = self.arrived.pop_front_if(|_| !self.deaf) {
            let is_news = match arrival {
                Arrival::Up(conn, key) => {
                    self.open.insert(conn, self.delays.get(&key).copied().unwrap_or_default());
                    true
                }
                Arrival::Frame(conn, _) => self.open.contains_key(&conn),
                Arrival::Down(conn) => self.open.remove(&conn).is_some(),
            };
            if is_news {
                return Some(arrival);
            }
        }
        None
    }
}

fn write(sockets: &mut Sockets, conn: Conn, frame: Option<&[u8]>) {
    match frame {
        Some(frame) => sockets.send(conn, frame),
        None => sockets.close(conn),
    }
}

impl Network for Distant {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.sockets.keep(endpoint);
    }

    fn forget(&mut self, key: PublicKey) {
        self.sockets.forget(key);
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        if let Some(&delay) = self.open.get(&conn) {
            self.pass_on(conn, delay, Some(frame));
        }
    }

    fn close(&mut self, conn: Conn) {
        if let Some(delay) = self.open.remove(&conn) {
            self.pass_on(conn, delay, None);
            self.closed.push(conn);
        }
    }

    fn ignore(&mut self, conn: Conn) {
        self.sockets.ignore(conn);
    }

    fn expedite(&mut self, conn: Conn) {
        self.sockets.expedite(conn);
    }

    fn restrict(&mut self, conn: Conn) {
        self.sockets.restrict(conn);
    }

    fn admit(&mut self, conn: Conn) {
        self.sockets.admit(conn);
    }

    fn announce(&mut self, instance: &Instance) {
        self.sockets.announce(instance);
    }

    fn tell_instances_apart(&mut self) {
        self.sockets.tell_instances_apart();
    }

    fn unsent(&self, conn: Conn) -> usize {
        self.sockets.unsent(conn)
    }
}

impl Transport for Distant {
    /// A frame that leaves causes no round, as none would on a real line.
    fn wait(&mut self, timeout: Option<Duration>) -> io::Result<Woken> {
        let goes_down = (!self.closed.is_empty()).then_some(Duration::ZERO);
        let longest = [timeout, goes_down, self.cues.until_change()].into_iter().flatten().min();
        let until = longest.map(|longest| Instant::now() + longest);
        loop {
            let woken = self.sockets.wait(self.next_stop(until))?;
            let condition = self.cues.condition();
            (self.mute, self.deaf) = (condition.mute, condition.deaf);
            self.let_leave();
            if woken != Woken::Nothing || until.is_some_and(|until| Instant::now() >= until) {
                return Ok(woken);
            }
        }
    }

    /// Frames travel while their sender rests.
    fn wait_expedited(&mut self, timeout: Duration) -> io::Result<bool> {
        let until = Instant::now() + timeout;
        loop {
            let was_woken = self.sockets.wait_expedited(self.next_stop(Some(until)).unwrap_or(timeout))?;
            self.let_leave();
            if was_woken || Instant::now() >= until {
                return Ok(was_woken);
            }
        }
    }

    fn read_more(&mut self) -> bool {
        self.sockets.read_more()
    }

    fn deliver(&mut self, receiver: &mut Receiver<'_>) {
        self.sockets.deliver(&mut |_, event| {
            self.arrived.push_back(match event {
                NetEvent::Up(conn, key) => Arrival::Up(conn, key),
                NetEvent::Frame(conn, frame) => Arrival::Frame(conn, frame.into()),
                NetEvent::Down(conn) => Arrival::Down(conn),
            });
        });
        while let Some(arrival) = self.next_arrival() {
            match arrival {
                Arrival::Up(conn, key) => receiver(self, NetEvent::Up(conn, key)),
                Arrival::Frame(conn, frame) => receiver(self, NetEvent::Frame(conn, &frame)),
                Arrival::Down(conn) => receiver(self, NetEvent::Down(conn)),
            }
        }
    }

    fn flush(&mut self) {
        self.written_at = None;
        self.sockets.flush();
    }
}
