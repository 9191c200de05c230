//! One machine of the test world: a service, its disk and its end of the network.

use std::collections::VecDeque;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallow_journal::memory::{MemoryDisk, RecordingNetwork};
use tallow_journal::{FileId, Io, Service};
use tallow_wire::{Conn, NetEvent, Now, PublicKey, Time};

pub enum Event {
    Up(Conn, PublicKey),
    Frame(Conn, Vec<u8>),
    Down(Conn),
}

pub struct Host<S> {
    pub key: PublicKey,
    pub service: Option<S>,
    pub disk: MemoryDisk,
    pub net: RecordingNetwork,
    pub inbox: VecDeque<Event>,
    /// Why the service last stopped by itself.
    pub halted: Option<String>,
    pub paused_until: Time,
    pub disk_stuck_until: Time,
    pub archives_stuck: bool,
    pub disk_full: bool,
    pub unwritable: Option<FileId>,
    pub syncs: u64,
    round_due: bool,
}

impl<S: Service> Host<S> {
    pub fn new(key: PublicKey) -> Self {
        Self {
            key,
            service: None,
            disk: MemoryDisk::default(),
            net: RecordingNetwork::default(),
            inbox: VecDeque::new(),
            halted: None,
            paused_until: Time(0),
            disk_stuck_until: Time(0),
            archives_stuck: false,
            disk_full: false,
            unwritable: None,
            syncs: 0,
            round_due: false,
        }
    }

    pub fn boot(&mut self, now: Now, service: S) {
        (self.service, self.halted, self.paused_until) = (Some(service), None, Time(0));
        self.with(now, |service, io| service.start(io));
    }

    /// Writes in flight are kept, dropped or torn.
    pub fn kill(&mut self, random: &mut ChaCha8Rng) {
        let share = [0.0, 0.5, 0.95, 1.0][random.random_range(0..4)];
        self.disk.crash(|| random.random_bool(share));
        (self.service, self.net) = (None, RecordingNetwork::default());
        self.inbox.clear();
    }

    pub fn is_awake(&self, now: Now) -> bool {
        self.service.is_some() && now.time >= self.paused_until
    }

    pub fn with<T>(&mut self, now: Now, call: impl FnOnce(&mut S, &mut Io<'_>) -> T) -> Option<T> {
        self.round_due = true;
        Some(call(self.service.as_mut()?, &mut Io { now, net: &mut self.net, disk: &mut self.disk }))
    }

    /// Runs a round only if the contract makes one due, so a missing deadline stalls the test.
    pub fn step(&mut self, now: Now, random: &mut ChaCha8Rng) {
        if !self.is_awake(now) {
            return;
        }
        if now.time >= self.disk_stuck_until && random.random_bool(0.7) {
            self.finish_a_write(random);
        }
        while let Some(event) = self.inbox.pop_front_if(|_| random.random_bool(0.8)) {
            let event = match &event {
                Event::Up(conn, key) => NetEvent::Up(*conn, *key),
                Event::Frame(conn, frame) => NetEvent::Frame(*conn, frame),
                Event::Down(conn) => NetEvent::Down(*conn),
            };
            self.with(now, |service, io| service.on_net(io, event));
        }
        let deadline = self.service.as_ref().and_then(S::deadline);
        if self.round_due || deadline.is_some_and(|deadline| now.time >= deadline) {
            self.with(now, |service, io| service.end_round(io));
            self.round_due = false;
        }
        if let Some(reason) = self.service.as_ref().and_then(S::halted) {
            self.halted = Some(reason.into());
            self.kill(random);
        }
    }

    fn finish_a_write(&mut self, random: &mut ChaCha8Rng) {
        let writes = &mut self.disk.in_flight;
        let chosen = random.random_range(0..writes.len().max(1));
        if writes
            .get(chosen)
            .is_some_and(|write| !self.archives_stuck || matches!(write.file, FileId::Log(_)))
        {
            writes.swap(0, chosen);
            let fails = self.disk_full || self.unwritable == Some(writes[0].file);
            self.round_due |= if fails { self.disk.fail_write() } else { self.disk.finish_write() };
            self.syncs += 1;
        }
    }

    /// What a closed connection still had on its way is lost.
    pub fn disconnect(&mut self, conn: Conn) {
        self.inbox.retain(|event| !matches!(event, Event::Frame(on, _) if *on == conn));
        if self.service.is_some() {
            self.inbox.push_back(Event::Down(conn));
        }
    }
}
