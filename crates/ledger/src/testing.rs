//! Runs one machine on a journal and a network in memory, with each sync and delivery in the test's hands.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::{Context, Entry, EntryKey, Journal, Machine, Position, Urgency};
use tallow_wire::{Conn, Endpoint, NetEvent, Network, Now, PublicKey, Time};

#[derive(Clone)]
enum Written {
    Record(Vec<u8>),
    Entry(Entry),
}

#[derive(Clone, Default)]
pub struct MemoryJournal {
    written: Vec<Written>,
    synced: usize,
}

impl MemoryJournal {
    fn write(&mut self, written: Written) -> Position {
        self.written.push(written);
        self.flush()
    }
}

impl Journal for MemoryJournal {
    fn append(&mut self, _: Urgency, record: &[u8]) -> Position {
        self.write(Written::Record(record.into()))
    }

    fn archive(&mut self, entry: Entry) -> Position {
        self.write(Written::Entry(entry))
    }

    fn find(&mut self, key: &EntryKey) -> Option<Vec<u8>> {
        self.written.iter().rev().find_map(|written| match written {
            Written::Entry(entry) if entry.key == *key => Some(entry.value.clone()),
            _ => None,
        })
    }

    fn flush(&mut self) -> Position {
        Position(self.written.len() as u64)
    }

    fn committed(&self) -> Position {
        Position(self.synced as u64)
    }

    fn lag(&self, _: Time) -> Duration {
        Duration::ZERO
    }
}

#[derive(Default)]
pub struct MemoryNetwork {
    pub sent: Vec<(Conn, Vec<u8>)>,
    pub closed: Vec<Conn>,
    pub kept: BTreeSet<PublicKey>,
}

impl Network for MemoryNetwork {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.kept.insert(endpoint.key);
    }

    fn forget(&mut self, key: PublicKey) {
        self.kept.remove(&key);
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        self.sent.push((conn, frame.into()));
    }

    fn close(&mut self, conn: Conn) {
        self.closed.push(conn);
    }

    fn unsent(&self, _: Conn) -> usize {
        0
    }
}

pub struct Rig<M> {
    pub machine: M,
    pub journal: MemoryJournal,
    pub net: MemoryNetwork,
    pub now: Now,
}

impl<M: Machine> Rig<M> {
    /// Starts `machine` on what `journal` has synced. The rest is lost, as in a power cut.
    pub fn start(mut machine: M, mut journal: MemoryJournal, now: Now) -> Self {
        journal.written.truncate(journal.synced);
        for written in &journal.written {
            if let Written::Record(record) = written {
                machine.replay(record).expect("a machine replays its own records");
            }
        }
        let mut rig = Self { machine, journal, net: MemoryNetwork::default(), now };
        rig.round(M::start);
        rig
    }

    pub fn round<T>(&mut self, step: impl FnOnce(&mut M, &mut Context<'_>) -> T) -> T {
        let mut cx = Context { now: self.now, net: &mut self.net, journal: &mut self.journal };
        let result = step(&mut self.machine, &mut cx);
        self.machine.end_round(&mut cx);
        result
    }

    pub fn deliver(&mut self, event: NetEvent<'_>) {
        self.round(|machine, cx| machine.on_net(cx, event));
    }

    /// Moves the clock, and runs a round only if the machine asked for one by then.
    pub fn wait(&mut self, span: Duration) {
        self.now = Now { time: self.now.time + span, wall: self.now.wall + span };
        if self.machine.deadline().is_some_and(|deadline| deadline <= self.now.time) {
            self.round(|_, _| ());
        }
    }

    pub fn sync(&mut self) {
        if self.journal.synced < self.journal.written.len() {
            self.journal.synced = self.journal.written.len();
            self.round(|_, _| ());
        }
    }

    /// The disk as a checkpoint would leave it.
    pub fn compacted(&self) -> MemoryJournal {
        let mut written = self.journal.written.clone();
        written.retain(|written| matches!(written, Written::Entry(_)));
        self.machine.checkpoint(&mut |record| written.push(Written::Record(record.into())));
        MemoryJournal { synced: written.len(), written }
    }
}
