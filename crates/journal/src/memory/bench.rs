use std::collections::BTreeMap;
use std::time::Duration;

use tallow_wire::{Conn, Endpoint, Instance, NetEvent, Network, Now, PublicKey, Time, WallTime};

use crate::{BackedUp, Context, DayKeys, Entry, EntryKey, Journal, Machine, Position, Urgency};

/// A journal that commits only when it is told to.
#[derive(Clone, Debug, Default)]
pub struct MemoryJournal {
    pub records: Vec<(Position, Vec<u8>)>,
    pub entries: Vec<(Position, Entry)>,
    /// What [`Journal::lag`] answers.
    pub lag: Duration,
    /// What [`Journal::round_trip`] answers.
    pub round_trip: Duration,
    pub has_accepted_loss: bool,
    pub is_restoring: bool,
    pub backed_up: BackedUp,
    pub has_restarted_copies: bool,
    pub is_on_one_machine: bool,
    day_keys: DayKeys,
    appended: Position,
    urgent: Position,
    committed: Position,
}

impl MemoryJournal {
    pub fn commit(&mut self) {
        self.committed = self.appended;
    }

    /// Whether a real journal would be committing now.
    pub fn is_urgent(&self) -> bool {
        self.urgent > self.committed
    }

    /// Drops all that is not committed.
    pub fn crash(&mut self) {
        self.records.retain(|(at, _)| *at <= self.committed);
        self.entries.retain(|(at, _)| *at <= self.committed);
        (self.appended, self.urgent) = (self.committed, self.committed);
    }
}

impl Journal for MemoryJournal {
    fn append(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        self.appended.0 += 1;
        self.records.push((self.appended, record.to_vec()));
        if urgency == Urgency::Now { self.flush() } else { self.appended }
    }

    fn archive(&mut self, entry: Entry) -> Position {
        self.appended.0 += 1;
        self.entries.push((self.appended, entry));
        self.flush()
    }

    fn find(&mut self, key: &EntryKey) -> Option<Vec<u8>> {
        self.entries.iter().rfind(|(_, entry)| entry.key == *key).map(|(_, entry)| entry.value.clone())
    }

    fn values_after(&mut self, place: u64) -> Option<(Vec<Vec<u8>>, u64)> {
        let (_, entry) = self.entries.get(place as usize).filter(|(at, _)| *at <= self.committed)?;
        Some((vec![entry.value.clone()], place + 1))
    }

    fn day_keys(&self) -> &DayKeys {
        &self.day_keys
    }

    fn has_owner(&mut self, owner: &str) -> bool {
        self.entries.iter().any(|(_, entry)| entry.owner == owner)
    }

    fn history_height(&self) -> u64 {
        self.entries.len() as u64
    }

    fn has_accepted_loss(&self) -> bool {
        self.has_accepted_loss
    }

    fn is_restoring(&self) -> bool {
        self.is_restoring
    }

    fn backed_up(&mut self, _: Position) -> BackedUp {
        self.backed_up
    }

    fn is_witnessed(&self) -> bool {
        !self.has_restarted_copies
    }

    fn is_on_one_machine(&self) -> bool {
        self.is_on_one_machine
    }

    fn flush(&mut self) -> Position {
        self.urgent = self.appended;
        self.appended
    }

    fn committed(&self) -> Position {
        self.committed
    }

    fn lag(&self, _: Time) -> Duration {
        self.lag
    }

    fn round_trip(&self) -> Duration {
        self.round_trip
    }

    fn is_stalled(&self, _: Time) -> bool {
        false
    }
}

/// A network that only notes what it was asked to do.
#[derive(Clone, Debug, Default)]
pub struct RecordingNetwork {
    pub kept: BTreeMap<PublicKey, Endpoint>,
    pub sent: Vec<(Conn, Vec<u8>)>,
    pub closed: Vec<Conn>,
    /// What [`Network::unsent`] answers.
    pub unsent: usize,
    pub announced: Option<Instance>,
}

impl Network for RecordingNetwork {
    fn keep(&mut self, endpoint: &Endpoint) {
        self.kept.insert(endpoint.key, endpoint.clone());
    }

    fn forget(&mut self, key: PublicKey) {
        self.kept.remove(&key);
    }

    fn send(&mut self, conn: Conn, frame: &[u8]) {
        self.sent.push((conn, frame.to_vec()));
    }

    fn close(&mut self, conn: Conn) {
        self.closed.push(conn);
    }

    fn announce(&mut self, instance: &Instance) {
        self.announced = Some(instance.clone());
    }

    fn unsent(&self, _: Conn) -> usize {
        self.unsent
    }
}

/// One machine with a journal, a network and a clock that the test controls.
#[derive(Debug)]
pub struct Bench<M> {
    pub machine: M,
    pub journal: MemoryJournal,
    pub net: RecordingNetwork,
    pub now: Now,
}

impl<M: Machine> Bench<M> {
    /// Starts `machine` on an empty journal.
    pub fn new(machine: M) -> Self {
        Self::with_history(machine, Vec::new())
    }

    pub fn with_history(machine: M, entries: Vec<Entry>) -> Self {
        let entries = entries.into_iter().map(|entry| (Position::default(), entry)).collect();
        let now = Now { time: Time(1_000_000), wall: WallTime(1_800_000_000_000) };
        let mut bench = Self {
            machine,
            journal: MemoryJournal { entries, ..MemoryJournal::default() },
            net: RecordingNetwork::default(),
            now,
        };
        bench.call(M::start);
        bench
    }

    /// Calls into the machine, in the current round.
    pub fn call<T>(&mut self, call: impl FnOnce(&mut M, &mut Context<'_>) -> T) -> T {
        call(
            &mut self.machine,
            &mut Context { now: self.now, net: &mut self.net, journal: &mut self.journal },
        )
    }

    pub fn on_net(&mut self, event: NetEvent<'_>) {
        self.call(|machine, cx| machine.on_net(cx, event));
    }

    /// Ends the round without a commit.
    pub fn end_round(&mut self) {
        self.call(M::end_round);
    }

    /// Ends the round, then commits and runs rounds until nothing urgent is left.
    pub fn settle(&mut self) {
        self.end_round();
        while self.journal.is_urgent() {
            self.journal.commit();
            self.end_round();
        }
    }

    /// Moves both clocks.
    pub fn advance(&mut self, span: Duration) {
        self.now = Now { time: self.now.time + span, wall: self.now.wall + span };
    }

    /// The frames sent since the last call.
    pub fn take_sent(&mut self) -> Vec<(Conn, Vec<u8>)> {
        std::mem::take(&mut self.net.sent)
    }

    /// Commits, and replaces the journal's records by the machine's checkpoint.
    pub fn checkpoint(&mut self) {
        self.journal.commit();
        let (at, records) = (self.journal.committed, &mut self.journal.records);
        records.clear();
        self.machine.checkpoint(&mut |record| records.push((at, record.to_vec())));
    }

    /// Crashes, and starts `fresh` on what was committed.
    pub fn restart(&mut self, mut fresh: M) {
        self.journal.crash();
        for (_, record) in &self.journal.records {
            fresh.replay(record).expect("a machine replays its own records");
        }
        (self.machine, self.net) = (fresh, RecordingNetwork::default());
        self.call(M::start);
    }
}
