//! The simulated network: ordered connections that are delayed, reset and cut.
//!
//! A cut behaves as it does under TCP. Nothing is dropped and nobody is told: bytes wait, and arrive once the
//! cut heals, unless an end has given up by then.

mod instances;

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallow_wire::{Conn, Endpoint, Instance, LARGEST_FRAME, NetEvent, Network, PublicKey, Time};

use super::agenda::Agenda;

/// What the kernels at both ends hold before a sender sees bytes as unsent.
const WINDOW: usize = 256 * 1024;
/// What the server reads from one connection at a time.
const READ_BUDGET: usize = 256 * 1024;
const MAX_UNSENT: usize = 4 * 1024 * 1024;
const FIRST_REDIAL: Duration = Duration::from_millis(20);
const LAST_REDIAL: Duration = Duration::from_secs(1);

/// A process's place on the network.
pub type HostId = usize;

/// The one-way delay between two hosts, before jitter.
pub type Distance = Box<dyn Fn(HostId, HostId) -> Duration>;

/// What a process finds when it next reads.
enum Arrival {
    Up(Conn, PublicKey),
    /// One round's frames, each after its length.
    Frames(Conn, Vec<u8>),
    Down(Conn),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    pub mute: bool,
    pub deaf: bool,
    /// Stopped or paused: it finishes no handshake.
    pub still: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Conns {
    All,
    Expedited,
}

pub struct Net {
    hosts: Vec<Host>,
    /// A key has one host for each of its instances.
    by_key: BTreeMap<PublicKey, Vec<HostId>>,
    /// A connection is two neighbours here, so a [`Conn`] is an index and `^ 1` is the far end.
    ends: Vec<End>,
    /// Pairs that cannot reach each other, once for each partition that parts them.
    parted: Vec<[HostId; 2]>,
    agenda: Agenda<Task>,
    distance: Distance,
    jitter: Duration,
    rng: ChaCha8Rng,
    now: Time,
    woken: VecDeque<HostId>,
    sent: crc32fast::Hasher,
}

struct Host {
    key: PublicKey,
    instance: Option<Instance>,
    tells_instances_apart: bool,
    reach: Reach,
    /// It limits a connection if both ends have one.
    line_kbit: Option<NonZeroU32>,
    open: BTreeMap<HostId, usize>,
    dials: BTreeMap<HostId, Dial>,
    reset_at: BTreeMap<HostId, Time>,
    inbox: VecDeque<Arrival>,
    /// Its ends with frames from the present round.
    written: Vec<usize>,
    /// Ends, its own or not, whose bytes wait for its cut to heal.
    held_up: Vec<usize>,
}

struct Dial {
    pause: Duration,
    due: Option<Time>,
}

#[derive(Default)]
struct End {
    host: HostId,
    open: bool,
    /// Its own process closed it, and so gets none of the frames that had already arrived.
    hung_up: bool,
    /// Once it is ignored: how many more bytes its process gets, which a real one might have read already.
    last_bytes: Option<usize>,
    expedited: bool,
    writing: Vec<u8>,
    /// Oldest first. An empty segment says that this end has closed.
    travelling: VecDeque<(Time, Vec<u8>)>,
    unread: usize,
    /// When its line will have carried all that was written.
    line_free_at: Time,
}

enum Task {
    Arrive { from: usize },
    Dial { from: HostId, to: HostId },
}

impl Net {
    pub fn new(keys: &[PublicKey], distance: Distance, jitter: Duration, rng: ChaCha8Rng) -> Self {
        let host = |&key| Host {
            key,
            instance: None,
            tells_instances_apart: false,
            reach: Reach { still: true, ..Reach::default() },
            line_kbit: None,
            open: BTreeMap::new(),
            dials: BTreeMap::new(),
            reset_at: BTreeMap::new(),
            inbox: VecDeque::new(),
            written: Vec::new(),
            held_up: Vec::new(),
        };
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        keys.iter().enumerate().for_each(|(host, key)| by_key.entry(*key).or_default().push(host));
        Self {
            hosts: keys.iter().map(host).collect(),
            by_key,
            ends: Vec::new(),
            parted: Vec::new(),
            agenda: Agenda::default(),
            distance,
            jitter,
            rng,
            now: Time(0),
            woken: VecDeque::new(),
            sent: crc32fast::Hasher::new(),
        }
    }

    pub fn fingerprint(&self) -> u32 {
        self.sent.clone().finalize()
    }

    pub fn next_due(&self) -> Option<Time> {
        self.agenda.next_due()
    }

    pub fn advance(&mut self, now: Time) {
        self.now = now;
        while let Some(task) = self.agenda.pop_due(now) {
            match task {
                Task::Arrive { from } => self.arrive(from),
                Task::Dial { from, to } => self.dial(from, to),
            }
        }
    }

    /// A host that has something new to read.
    pub fn next_woken(&mut self) -> Option<HostId> {
        self.woken.pop_front()
    }

    /// How many reads it would take to empty a host's sockets.
    pub fn unread(&self, host: HostId, which: Conns) -> usize {
        let inbox = &self.hosts[host].inbox;
        match which {
            Conns::All => inbox.len(),
            Conns::Expedited => inbox.iter().filter(|it| self.ends[it.conn().0 as usize].expedited).count(),
        }
    }

    /// Hands a process what one read would give it, from any connection or only from an expedited one.
    /// Says whether there was anything.
    pub fn read(
        &mut self,
        host: HostId,
        which: Conns,
        mut each: impl FnMut(&mut Socket<'_>, NetEvent<'_>),
    ) -> bool {
        let Some(arrival) = self.take_arrival(host, |end| which.include(end)) else { return false };
        arrival.events(|event| match event {
            NetEvent::Frame(conn, frame) if !self.ends[conn.0 as usize].takes(frame) => {}
            event => each(&mut self.socket(host), event),
        });
        true
    }

    fn take_arrival(&mut self, host: HostId, is_wanted: impl Fn(&End) -> bool) -> Option<Arrival> {
        let inbox = &mut self.hosts[host].inbox;
        let place = inbox.iter().position(|arrival| is_wanted(&self.ends[arrival.conn().0 as usize]))?;
        let arrival = inbox.remove(place)?;
        if let Arrival::Frames(conn, bytes) = &arrival {
            self.ends[conn.0 as usize ^ 1].unread -= bytes.len();
        }
        Some(arrival)
    }

    /// What one process sees of the network during a round. Call [`Net::flush`] when the round ends.
    pub fn socket(&mut self, host: HostId) -> Socket<'_> {
        Socket { net: self, host }
    }

    /// Returns how many connections it wrote to.
    pub fn flush(&mut self, host: HostId, which: Conns) -> u32 {
        let written = std::mem::take(&mut self.hosts[host].written);
        let (due, kept): (Vec<_>, _) = written.into_iter().partition(|&end| which.include(&self.ends[end]));
        self.hosts[host].written = kept;
        for &end in due.iter().rev() {
            self.write(end);
            if self.ends[end].unread > WINDOW + MAX_UNSENT {
                self.close(end);
            }
        }
        due.len() as u32
    }

    pub fn set_line(&mut self, host: HostId, kbit: Option<NonZeroU32>) {
        self.hosts[host].line_kbit = kbit;
    }

    pub fn set_reach(&mut self, host: HostId, reach: Reach) {
        self.hosts[host].reach = reach;
        self.retry_held_up(host);
    }

    pub fn set_parted(&mut self, pair: [HostId; 2], is_parted: bool) {
        if is_parted {
            self.parted.push(pair);
        } else if let Some(place) = self.parted.iter().position(|it| *it == pair) {
            self.parted.remove(place);
            pair.into_iter().for_each(|host| self.retry_held_up(host));
        }
    }

    fn are_parted(&self, one: HostId, other: HostId) -> bool {
        self.parted.iter().any(|pair| *pair == [one, other] || *pair == [other, one])
    }

    fn retry_held_up(&mut self, host: HostId) {
        for from in std::mem::take(&mut self.hosts[host].held_up) {
            let at = self.now + self.delay(from);
            self.agenda.add(at, Task::Arrive { from });
        }
    }

    /// The process is gone. If its machine lost power too, nobody hears of it until they write.
    pub fn kill(&mut self, host: HostId, silently: bool) {
        self.hosts[host].dials.clear();
        self.hosts[host].written.drain(..).for_each(|end| self.ends[end].writing.clear());
        for end in std::mem::take(&mut self.hosts[host].open).into_values() {
            self.ends[end].open = false;
            if !silently {
                self.launch(end, Vec::new());
            }
        }
        while self.take_arrival(host, |_| true).is_some() {}
    }

    /// Breaks one of this host's connections, and loses what was travelling on it.
    pub fn reset_one(&mut self, host: HostId) {
        let open = &self.hosts[host].open;
        let Some(&end) = open.values().nth(self.rng.random_range(0..open.len().max(1))) else { return };
        self.reset(end);
    }

    pub fn reset_between(&mut self, host: HostId, other: HostId) {
        let end = self.hosts[host].open.values().copied().find(|end| self.ends[end ^ 1].host == other);
        end.into_iter().for_each(|end| self.reset(end));
    }

    fn reset(&mut self, end: usize) {
        for end in [end, end ^ 1] {
            self.ends[end].travelling.clear();
            self.hosts[self.ends[end].host].reset_at.insert(self.ends[end ^ 1].host, self.now);
            self.launch(end, Vec::new());
        }
    }

    /// The connection between these two, if neither has closed it or died.
    pub fn conn_between(&self, host: HostId, other: HostId) -> Option<Conn> {
        self.hosts[host].open.get(&other).filter(|end| self.ends[**end ^ 1].open).map(|end| Conn(*end as u64))
    }

    /// How long ago [`Net::reset_one`] last broke a connection between these two.
    pub fn since_reset(&self, host: HostId, other: HostId) -> Option<Duration> {
        self.hosts[host].reset_at.get(&other).map(|at| self.now.since(*at))
    }

    fn delay(&mut self, from: usize) -> Duration {
        (self.distance)(self.ends[from].host, self.ends[from ^ 1].host) + self.some_of(self.jitter)
    }

    fn some_of(&mut self, span: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=span.as_micros() as u64))
    }

    fn write(&mut self, end: usize) {
        let bytes = std::mem::take(&mut self.ends[end].writing);
        if self.line_kbit(end).is_some() {
            // On a slow line each frame arrives by itself.
            frames(&bytes).for_each(|frame| self.launch(end, frame.into()));
        } else if !bytes.is_empty() {
            self.launch(end, bytes);
        }
    }

    fn line_kbit(&self, end: usize) -> Option<NonZeroU32> {
        self.hosts[self.ends[end].host].line_kbit.min(self.hosts[self.ends[end ^ 1].host].line_kbit)
    }

    fn launch(&mut self, from: usize, bytes: Vec<u8>) {
        let micros =
            self.line_kbit(from).map_or(0, |kbit| bytes.len() as u64 * 8_000 / u64::from(kbit.get()));
        let left = self.now.max(self.ends[from].line_free_at) + Duration::from_micros(micros);
        self.ends[from].line_free_at = left;
        let at = left + self.delay(from);
        self.sent.update(&at.0.to_le_bytes());
        self.sent.update(&bytes);
        self.ends[from].unread += bytes.len();
        self.ends[from].travelling.push_back((at, bytes));
        self.agenda.add(at, Task::Arrive { from });
    }

    fn arrive(&mut self, from: usize) {
        let (to, now) = (from ^ 1, self.now);
        let (sender, receiver) = (self.ends[from].host, self.ends[to].host);
        if let Some(cut) = self.cut_between(sender, receiver) {
            if !self.hosts[cut].held_up.contains(&from) {
                self.hosts[cut].held_up.push(from);
            }
            return;
        }
        while let Some((_, bytes)) = self.ends[from].travelling.pop_front_if(|(at, _)| *at <= now) {
            match (self.ends[to].open, bytes.is_empty()) {
                (true, false) if self.ends[to].last_bytes.is_some() => {}
                (true, false) => self.deliver(receiver, Arrival::Frames(Conn(to as u64), bytes)),
                (true, true) => self.shut(to),
                // Only a machine that is running answers a stray segment with a reset.
                (false, false) if !self.hosts[receiver].reach.still => self.launch(to, Vec::new()),
                (false, _) => {}
            }
        }
    }

    fn cut_between(&self, sender: HostId, receiver: HostId) -> Option<HostId> {
        let mute = (self.hosts[sender].reach.mute || self.are_parted(sender, receiver)).then_some(sender);
        mute.or(self.hosts[receiver].reach.deaf.then_some(receiver))
    }

    fn deliver(&mut self, host: HostId, arrival: Arrival) {
        self.hosts[host].inbox.push_back(arrival);
        self.woken.push_back(host);
    }

    fn close(&mut self, end: usize) {
        if self.ends[end].open {
            self.ends[end].hung_up = true;
            self.write(end);
            self.launch(end, Vec::new());
            self.shut(end);
        }
    }

    fn shut(&mut self, end: usize) {
        let (host, other) = (self.ends[end].host, self.ends[end ^ 1].host);
        self.ends[end].open = false;
        self.hosts[host].open.remove(&other);
        self.deliver(host, Arrival::Down(Conn(end as u64)));
        self.instances_of(other).into_iter().for_each(|other| self.redial(host, other));
    }

    fn redial(&mut self, from: HostId, to: HostId) {
        let Some(&Dial { pause, due: None }) = self.hosts[from].dials.get(&to) else { return };
        let handshake = (self.distance)(from, to) * 4;
        let due = self.now + handshake + pause / 2 + self.some_of(pause / 2);
        let pause = (pause * 2).clamp(FIRST_REDIAL, LAST_REDIAL);
        self.hosts[from].dials.insert(to, Dial { pause, due: Some(due) });
        self.agenda.add(due, Task::Dial { from, to });
    }

    fn dial(&mut self, from: HostId, to: HostId) {
        let reachable = [from, to].iter().all(|&host| self.hosts[host].reach == Reach::default());
        let (reachable, is_wanted) = (
            reachable && !self.are_parted(from, to) && !self.is_replaced(from, to),
            self.is_worth_dialling(from, to),
        );
        let Host { dials, open, .. } = &mut self.hosts[from];
        let Some(dial) = dials.get_mut(&to).filter(|dial| dial.due == Some(self.now)) else { return };
        dial.due = None;
        if !is_wanted {
            return;
        }
        if !reachable && !open.contains_key(&to) {
            return self.redial(from, to);
        }
        dial.pause = FIRST_REDIAL;
        if !open.contains_key(&to) {
            self.connect(from, to);
        }
    }

    fn connect(&mut self, from: HostId, to: HostId) {
        if let Some(&replaced) = self.hosts[to].open.get(&from) {
            self.shut(replaced);
        }
        self.leave_other_instances(from, to);
        self.leave_other_instances(to, from);
        for (host, other) in [(from, to), (to, from)] {
            let end = self.ends.len();
            self.ends.push(End { host, open: true, ..End::default() });
            self.hosts[host].open.insert(other, end);
            self.deliver(host, Arrival::Up(Conn(end as u64), self.name_of(other, host)));
        }
    }
}

impl End {
    fn takes(&mut self, frame: &[u8]) -> bool {
        self.last_bytes = self.last_bytes.map(|left| left.saturating_sub(frame.len()));
        !self.hung_up && self.last_bytes != Some(0)
    }
}

impl Conns {
    fn include(self, end: &End) -> bool {
        self == Self::All || end.expedited
    }
}

impl Arrival {
    fn conn(&self) -> Conn {
        let (Self::Up(conn, _) | Self::Frames(conn, _) | Self::Down(conn)) = self;
        *conn
    }

    fn events(&self, mut each: impl FnMut(NetEvent<'_>)) {
        match self {
            Self::Up(conn, key) => each(NetEvent::Up(*conn, *key)),
            Self::Down(conn) => each(NetEvent::Down(*conn)),
            Self::Frames(conn, bytes) => {
                frames(bytes).for_each(|frame| each(NetEvent::Frame(*conn, &frame[4..])))
            }
        }
    }
}

/// Each with its length.
fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || bytes.split_off(..4 + u32::from_le_bytes(*bytes.first_chunk()?) as usize))
}

pub struct Socket<'a> {
    net: &'a mut Net,
    host: HostId,
}

impl Network for Socket<'_> {
    fn keep(&mut self, endpoint: &Endpoint) {
        for to in self.net.by_key.get(&endpoint.key).cloned().unwrap_or_default() {
            self.net.hosts[self.host].dials.entry(to).or_insert(Dial { pause: Duration::ZERO, due: None });
            self.net.redial(self.host, to);
        }
    }

    fn forget(&mut self, key: PublicKey) {
        for to in self.net.by_key.get(&key).into_iter().flatten() {
            self.net.hosts[self.host].dials.remove(to);
        }
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        if frame.len() > LARGEST_FRAME {
            return self.close(conn);
        }
        let end = &mut self.net.ends[conn.0 as usize];
        if end.open {
            if end.writing.is_empty() {
                self.net.hosts[self.host].written.push(conn.0 as usize);
            }
            end.writing.reserve(frame.len() + 4);
            end.writing.extend_from_slice(&(frame.len() as u32).to_le_bytes());
            end.writing.extend_from_slice(frame);
        }
    }

    fn close(&mut self, conn: Conn) {
        self.net.close(conn.0 as usize);
    }

    fn ignore(&mut self, conn: Conn) {
        self.net.ends[conn.0 as usize].last_bytes.get_or_insert(READ_BUDGET);
    }

    fn expedite(&mut self, conn: Conn) {
        self.net.ends[conn.0 as usize].expedited = true;
    }

    fn announce(&mut self, instance: &Instance) {
        self.net.announce(self.host, instance);
    }

    fn tell_instances_apart(&mut self) {
        self.net.hosts[self.host].tells_instances_apart = true;
    }

    fn unsent(&self, conn: Conn) -> usize {
        self.net.ends[conn.0 as usize].unread.saturating_sub(WINDOW)
    }
}

#[cfg(test)]
mod tests;
