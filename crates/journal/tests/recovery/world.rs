//! Processes and their mirrors under a seeded scheduler, with a tally of all that was ever confirmed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_journal::memory::{MemoryHistory, Objects, ShelvedHistory};
use tallow_journal::{
    Eager, Entry, EntryKey, History, JournalSettings, JournalStatus, Mirror, Process, Service, Sizes,
    StandbySettings,
};
use tallow_wire::{Conn, Endpoint, Now, PublicKey, SecretKey, Time, WallTime};

use crate::chain::Chain;
use crate::host::{Event, Host};
use crate::trunks::Trunks;

pub const STEP: Duration = Duration::from_millis(2);

pub struct Journal {
    pub settings: JournalSettings,
    /// The hash of each link that any run has confirmed, or has found at its start.
    pub confirmed: Vec<u64>,
    /// Without one, each start indexes the whole archive.
    pub kept_index: Option<Index>,
    /// With one, its index has editions there.
    pub store: Option<Objects>,
}

#[derive(Clone, Default)]
pub struct Index(Arc<Mutex<MemoryHistory>>);

impl History for Index {
    fn indexed(&self) -> u64 {
        self.0.lock().unwrap().indexed()
    }

    fn add(&mut self, entries: Vec<Entry>, end: u64) -> io::Result<()> {
        self.0.lock().unwrap().add(entries, end)
    }

    fn clear(&mut self) -> io::Result<()> {
        self.0.lock().unwrap().clear()
    }

    fn find(&mut self, key: &EntryKey) -> io::Result<Option<Vec<u8>>> {
        self.0.lock().unwrap().find(key)
    }

    fn has_owner(&mut self, owner: &str) -> io::Result<bool> {
        self.0.lock().unwrap().has_owner(owner)
    }

    fn values_after(&mut self, place: u64) -> io::Result<(Vec<Vec<u8>>, u64)> {
        self.0.lock().unwrap().values_after(place)
    }
}

pub struct World {
    pub random: ChaCha8Rng,
    pub now: Now,
    pub journals: Vec<Journal>,
    /// The first few run `journals`, in order. The rest are twins.
    pub hosts: Vec<Host<Process<Chain>>>,
    pub mirrors: Vec<Host<Mirror>>,
    /// Pairs of a host and a mirror that cannot connect.
    pub cuts: Vec<(usize, usize)>,
    /// The chance that a host extends its chain in a step.
    pub load: f64,
    /// A mirror is expected to close a connection.
    pub expects_closing: bool,
    pub padding: usize,
    pub ballast_bytes: usize,
    /// The time that a frame takes to or from a mirror that is not near.
    pub delays: BTreeMap<usize, Duration>,
    /// What mirrors are told that they have, when they boot.
    pub memory_bytes: u64,
    /// Processes that boot from now on cannot read a record.
    pub boots_older_program: bool,
    /// The hosts that are instances, with their numbers.
    pub instances: BTreeMap<usize, u8>,
    /// The config's list of the instances' addresses.
    pub addresses: &'static str,
    /// Set once one of the mirrors is the hosts' gateway.
    pub trunks: Option<Trunks>,
    /// The frames that hosts have sent to each mirror on their own connections.
    pub frames_to: BTreeMap<usize, usize>,
    /// For each mirror, in the order of their arrival.
    in_transit: BTreeMap<usize, VecDeque<Transit>>,
    /// For each host, how much had been confirmed when it booted.
    owed: Vec<usize>,
    wires: Vec<Wire>,
    conns: u64,
}

#[derive(Clone, Copy)]
struct Wire {
    conn: Conn,
    host: usize,
    mirror: usize,
}

struct Transit {
    arrives_at: Time,
    conn: Conn,
    to_mirror: bool,
    frame: Vec<u8>,
}

impl World {
    pub fn new(seed: u64, journals: usize, mirrors: usize, eager: Eager) -> Self {
        let mut world = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            // The wall clock stands still, so that epochs rest on the mirrors alone.
            now: Now { time: Time(1_000_000), wall: WallTime(0) },
            journals: Vec::new(),
            hosts: Vec::new(),
            mirrors: Vec::new(),
            cuts: Vec::new(),
            load: 0.2,
            expects_closing: false,
            padding: 100,
            ballast_bytes: 0,
            delays: BTreeMap::new(),
            memory_bytes: u64::MAX,
            boots_older_program: false,
            instances: BTreeMap::new(),
            addresses: "",
            trunks: None,
            frames_to: BTreeMap::new(),
            in_transit: BTreeMap::new(),
            owed: Vec::new(),
            wires: Vec::new(),
            conns: 0,
        };
        for index in 0..journals {
            let settings = JournalSettings::new(SecretKey::from_seed([index as u8; 32]), Vec::new(), 0);
            let settings = JournalSettings { eager, sizes: Sizes::SMALL, ..settings };
            world.journals.push(Journal { settings, confirmed: Vec::new(), kept_index: None, store: None });
        }
        let endpoints: Vec<_> = (0..mirrors).map(|_| world.add_mirror()).collect();
        for index in 0..journals {
            world.journals[index].settings.mirrors = endpoints.clone();
            world.add_host(index);
            world.boot(index);
        }
        world
    }

    pub fn add_mirror(&mut self) -> Endpoint {
        let key = SecretKey::from_seed([100 + self.mirrors.len() as u8; 32]).public();
        self.mirrors.push(Host::new(key));
        self.boot_mirror(self.mirrors.len() - 1);
        Endpoint { key, address: format!("mirror-{}", self.mirrors.len()) }
    }

    /// Restarts everything with it, and returns its index among the mirrors.
    pub fn add_gateway(&mut self) -> usize {
        let (endpoint, gateway) = (self.add_mirror(), self.mirrors.len() - 1);
        self.trunks = Some(Trunks::to(gateway));
        for mirror in 0..self.mirrors.len() {
            self.kill_mirror(mirror);
            self.boot_mirror(mirror);
        }
        for host in 0..self.journals.len() {
            self.journals[host].settings.gateway = Some(endpoint.clone());
            self.kill(host);
            self.boot(host);
        }
        gateway
    }

    pub fn add_host(&mut self, journal: usize) -> usize {
        self.hosts.push(Host::new(self.journals[journal].settings.key.public()));
        self.owed.push(0);
        self.hosts.len() - 1
    }

    pub fn swap_hosts(&mut self, one: usize, other: usize) {
        self.hosts.swap(one, other);
        self.owed.swap(one, other);
        for wire in self.wires.iter_mut().filter(|wire| wire.host == one || wire.host == other) {
            wire.host = one + other - wire.host;
        }
    }

    fn journal_of(&self, host: usize) -> usize {
        self.journals
            .iter()
            .position(|journal| journal.settings.key.public() == self.hosts[host].key)
            .unwrap()
    }

    pub fn boot(&mut self, host: usize) {
        let journal = &self.journals[self.journal_of(host)];
        self.owed[host] = journal.confirmed.len();
        let standby = self.instances.get(&host);
        let standby = standby.map(|&instance| StandbySettings {
            instance,
            addresses: self.addresses.into(),
            yields: false,
        });
        let settings = JournalSettings { entropy: self.random.random(), standby, ..journal.settings.clone() };
        let mut chain = Chain::default();
        (chain.ballast_bytes, chain.is_older) = (self.ballast_bytes, self.boots_older_program);
        let index: Box<dyn History> = match &journal.store {
            Some(store) => Box::new(ShelvedHistory::new(&settings.key, store.clone(), |_| false)),
            None => Box::new(journal.kept_index.clone().unwrap_or_default()),
        };
        self.hosts[host].boot(self.now, Process::new(settings, chain, index));
    }

    pub fn boot_mirror(&mut self, mirror: usize) {
        let keys: Vec<_> = self.journals.iter().map(|journal| journal.settings.key.public()).collect();
        let gateway = self.trunks.as_ref().map(|trunks| trunks.settings(&self.mirrors, mirror, keys.clone()));
        let gateway = gateway.unwrap_or_default();
        let clients = keys.into_iter().filter(|key| !gateway.users.contains(key));
        let service = Mirror::new(clients, Sizes::SMALL).with_memory(self.memory_bytes);
        self.mirrors[mirror].boot(self.now, service.with_gateway(gateway));
    }

    pub fn kill(&mut self, host: usize) {
        self.hosts[host].kill(&mut self.random);
        self.disconnect(|wire| wire.host == host);
    }

    pub fn kill_mirror(&mut self, mirror: usize) {
        self.mirrors[mirror].kill(&mut self.random);
        self.disconnect(|wire| wire.mirror == mirror);
        self.trunks.iter_mut().for_each(|trunks| trunks.disconnect(&mut self.mirrors, mirror));
    }

    /// A snapshot with the mirror's memory. It cannot be cloned, so the mirror itself is set aside, and a restart on a
    /// copy of its disk goes on in its place.
    pub fn freeze_mirror(&mut self, mirror: usize) -> Host<Mirror> {
        self.disconnect(|wire| wire.mirror == mirror);
        let mut later = Host::new(self.mirrors[mirror].key);
        later.disk.files = self.mirrors[mirror].disk.files.clone();
        let snapshot = std::mem::replace(&mut self.mirrors[mirror], later);
        self.boot_mirror(mirror);
        snapshot
    }

    pub fn thaw_mirror(&mut self, mirror: usize, snapshot: Host<Mirror>) {
        self.kill_mirror(mirror);
        self.mirrors[mirror] = snapshot;
    }

    pub fn cut(&mut self, host: usize, mirror: usize) {
        self.cuts.push((host, mirror));
        self.disconnect(|wire| (wire.host, wire.mirror) == (host, mirror));
    }

    fn disconnect(&mut self, chosen: impl Fn(&Wire) -> bool) {
        for wire in self.wires.extract_if(.., |wire| chosen(wire)) {
            self.hosts[wire.host].disconnect(wire.conn);
            self.mirrors[wire.mirror].disconnect(wire.conn);
        }
    }

    pub fn status(&self, host: usize) -> JournalStatus {
        self.hosts[host].service.as_ref().map(|process| process.status(self.now.time)).unwrap_or_default()
    }

    pub fn vouch(&mut self, host: usize) -> Result<(), String> {
        self.hosts[host].with(self.now, |process, io| process.vouch(io)).unwrap()
    }

    pub fn waits_for(&self, host: usize, words: &str) -> bool {
        let status = self.status(host);
        status.waiting_for.or(status.poll_awaits).is_some_and(|what| what.contains(words))
    }

    pub fn is_ready(&self, host: usize) -> bool {
        self.hosts[host].service.as_ref().is_some_and(Process::is_ready)
    }

    pub fn confirmed(&self) -> usize {
        self.journals[0].confirmed.len()
    }

    pub fn run(&mut self, span: Duration) {
        (0..span.as_micros() / STEP.as_micros()).for_each(|_| self.step());
    }

    /// Runs until every journal is ready, has confirmed more, and is on all of its mirrors.
    pub fn expect_progress(&mut self) {
        let before: Vec<_> = self.journals.iter().map(|journal| journal.confirmed.len()).collect();
        let is_well = |world: &Self, host: usize| {
            let confirms = world.journals[host].confirmed.len() > before[host] + 3;
            confirms
                && world.is_ready(host)
                && world.status(host).mirrors.iter().all(|mirror| mirror.caught_up)
        };
        for _ in 0..10_000 {
            self.step();
            if (0..self.journals.len()).all(|host| is_well(self, host)) {
                return;
            }
        }
        let hosts = (0..self.hosts.len()).map(|host| (self.status(host), &self.hosts[host].halted));
        panic!("no progress: {:?}", hosts.collect::<Vec<_>>());
    }

    pub fn step(&mut self) {
        self.now.time = self.now.time + STEP;
        for host in 0..self.hosts.len() {
            if self.hosts[host].is_awake(self.now) && self.random.random_bool(self.load) {
                let (value, padding) = (self.random.random(), self.random.random_range(0..=self.padding));
                self.hosts[host].with(self.now, |process, io| {
                    process.call(io, |chain, cx| chain.extend(cx, value, padding))
                });
            }
            if self.status(host).standby.is_some_and(|it| it.is_standby) {
                self.owed[host] = self.journals[self.journal_of(host)].confirmed.len();
            }
            self.hosts[host].step(self.now, &mut self.random);
            self.tally(host);
        }
        self.mirrors.iter_mut().for_each(|mirror| mirror.step(self.now, &mut self.random));
        self.trunks.iter_mut().for_each(|trunks| trunks.step(&mut self.mirrors, &mut self.random));
        self.carry_frames();
        self.dial();
    }

    fn tally(&mut self, host: usize) {
        let journal = self.journal_of(host);
        let Some(chain) = self.hosts[host].service.as_mut().map(Process::machine_mut) else { return };
        let recovered = chain.recovered.take().inspect(|hashes| {
            assert!(
                hashes.len() >= self.owed[host],
                "confirmed {}, recovered {}",
                self.owed[host],
                hashes.len()
            );
        });
        let confirmed = &mut self.journals[journal].confirmed;
        for (number, hash) in (1..).zip(recovered.into_iter().flatten()).chain(chain.confirmed.drain(..)) {
            if number as usize > confirmed.len() {
                confirmed.push(hash);
            }
            assert_eq!(confirmed[number as usize - 1], hash, "two answers for link {number}");
        }
    }

    fn carry_frames(&mut self) {
        let (mut closed, mut sent) = (Vec::new(), Vec::new());
        for host in &mut self.hosts {
            closed.append(&mut host.net.closed);
            sent.extend(host.net.sent.drain(..).map(|(conn, frame)| (conn, true, frame)));
        }
        for mirror in &mut self.mirrors {
            assert!(
                mirror.net.closed.is_empty() || self.expects_closing,
                "a mirror refused what a client sent"
            );
            closed.append(&mut mirror.net.closed);
            sent.extend(mirror.net.sent.drain(..).map(|(conn, frame)| (conn, false, frame)));
        }
        let wire_of = |conn: Conn| self.wires.iter().find(|wire| wire.conn == conn);
        for (conn, to_mirror, frame) in sent {
            let Some(wire) = wire_of(conn) else { continue };
            *self.frames_to.entry(wire.mirror).or_default() += usize::from(to_mirror);
            let arrives_at = self.now.time + self.delays.get(&wire.mirror).copied().unwrap_or_default();
            self.in_transit.entry(wire.mirror).or_default().push_back(Transit {
                arrives_at,
                conn,
                to_mirror,
                frame,
            });
        }
        for frames in self.in_transit.values_mut() {
            while let Some(transit) = frames.pop_front_if(|transit| transit.arrives_at <= self.now.time) {
                let Some(wire) = wire_of(transit.conn) else { continue };
                let inbox = match transit.to_mirror {
                    true => &mut self.mirrors[wire.mirror].inbox,
                    false => &mut self.hosts[wire.host].inbox,
                };
                inbox.push_back(Event::Frame(transit.conn, transit.frame));
            }
        }
        let is_dead = |wire: &&Wire| {
            self.hosts[wire.host].service.is_none() || self.mirrors[wire.mirror].service.is_none()
        };
        closed.extend(self.wires.iter().filter(is_dead).map(|wire| wire.conn));
        self.disconnect(|wire| closed.contains(&wire.conn));
    }

    /// A twin's connection takes the place of the one that has its key.
    fn dial(&mut self) {
        if self.mirrors.is_empty() || self.random.random_bool(0.6) {
            return;
        }
        let (host, mirror) =
            (self.random.random_range(0..self.hosts.len()), self.random.random_range(0..self.mirrors.len()));
        let (from, to) = (&self.hosts[host], &self.mirrors[mirror]);
        let wanted = from.net.kept.contains_key(&to.key) && !self.cuts.contains(&(host, mirror));
        let is_up = self.wires.iter().any(|wire| (wire.host, wire.mirror) == (host, mirror));
        if !wanted || is_up || !from.is_awake(self.now) || !to.is_awake(self.now) {
            return;
        }
        let name =
            |host: &Host<_>| host.key.of_instance(host.net.announced.as_ref().map_or(0, |it| it.number));
        let keys: Vec<PublicKey> = self.hosts.iter().map(name).collect();
        self.disconnect(|wire| wire.mirror == mirror && keys[wire.host] == keys[host]);
        self.conns += 1;
        let conn = Conn(self.conns);
        self.wires.push(Wire { conn, host, mirror });
        self.hosts[host].inbox.push_back(Event::Up(conn, self.mirrors[mirror].key));
        self.mirrors[mirror].inbox.push_back(Event::Up(conn, keys[host]));
    }
}
