//! Checks a node from the inside: its invariants after each round, its state against a replay of its records, and that
//! it commits nothing once it has been replaced. A node that fails halts with the reason.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tallow_engine::{Engine, Node, Output, Request, Ticket};
use tallow_journal::{
    BackedUp, Boot, Checkpoint, Context, Entry, EntryKey, Journal, LaterRecords, Lookup, Machine, Position,
    Urgency, Whereabouts,
};
use tallow_scheduler::Shortage;
use tallow_wire::{Malformed, NetEvent, Time};

/// How the reason begins.
pub const BROKEN: &str = "invariant";
/// Of the rounds that append records, one in so many ends with a comparison, which costs two checkpoints.
const COMPARED_EVERY: u32 = 16;
/// And after one in so many, the replay begins again from a checkpoint.
const RESTARTED_EVERY: u32 = 8 * COMPARED_EVERY;

/// Shared by all instances and lives of one node, which are numbered as they start.
#[derive(Default)]
pub struct Lineage {
    started: Cell<u32>,
    last_to_commit: Cell<u32>,
}

pub struct Shadowed {
    node: Node,
    replayed: Node,
    blank: Box<dyn Fn() -> Node>,
    lineage: Rc<Lineage>,
    number: u32,
    /// Its first record, and the first that it appended after a later run had committed.
    first: Option<Position>,
    first_stale: Option<Position>,
    has_appended: bool,
    busy_rounds: u32,
    broken: Option<String>,
}

impl Shadowed {
    pub fn new(blank: impl Fn() -> Node + 'static, lineage: Rc<Lineage>) -> Self {
        let (number, first, first_stale, has_appended, busy_rounds, broken) = Default::default();
        let (node, replayed, blank) = (blank(), blank(), Box::new(blank) as _);
        Self { node, replayed, blank, lineage, number, first, first_stale, has_appended, busy_rounds, broken }
    }

    fn call(&mut self, cx: &mut Context<'_>, call: impl FnOnce(&mut Node, &mut Context<'_>)) {
        let mut tee =
            Tee { journal: cx.journal, replayed: &mut self.replayed, first: None, broken: &mut self.broken };
        call(&mut self.node, &mut Context { now: cx.now, net: cx.net, journal: &mut tee });
        self.has_appended |= tee.first.is_some();
        self.first = self.first.or(tee.first);
        self.first_stale =
            self.first_stale.or(tee.first.filter(|_| self.lineage.last_to_commit.get() > self.number));
    }

    fn check_round(&mut self, committed: Position) -> Result<(), String> {
        if self.first_stale.is_some_and(|stale| stale <= committed) {
            return Err("it committed a record that it appended after its successor had committed".into());
        }
        if self.first.is_some_and(|first| first <= committed) {
            self.lineage.last_to_commit.update(|last| last.max(self.number));
        }
        self.node.check_invariants()?;
        if !std::mem::take(&mut self.has_appended) {
            return Ok(());
        }
        self.busy_rounds += 1;
        if self.busy_rounds.is_multiple_of(COMPARED_EVERY) {
            self.node.check_replay(&self.replayed)?;
        }
        if self.busy_rounds.is_multiple_of(RESTARTED_EVERY) {
            self.replayed = (self.blank)();
            self.node
                .checkpoint(&mut |record| self.replayed.replay(record).expect("it reads its checkpoint"));
        }
        Ok(())
    }
}

#[warn(clippy::missing_trait_methods)]
impl Machine for Shadowed {
    fn check(&self, records: &[&[u8]], history: &mut Lookup<'_>) -> Result<(), Malformed> {
        self.node.check(records, history)
    }

    fn check_replayed(&self) -> Result<(), Malformed> {
        self.node.check_replayed()
    }

    fn preview(&mut self, history: &mut Lookup<'_>) {
        self.node.preview(history);
    }

    fn forget(&mut self) -> bool {
        self.replayed.forget() && self.node.forget()
    }

    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        self.replayed.replay(record)?;
        self.node.replay(record)
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        self.node.checkpoint(out);
    }

    fn begin_checkpoint(&self, out: &mut Checkpoint<'_>) -> LaterRecords {
        self.node.begin_checkpoint(out)
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        self.lineage.started.update(|started| started + 1);
        self.number = self.lineage.started.get();
        self.call(cx, |node, cx| node.start(cx));
    }

    fn vouch(&mut self, cx: &mut Context<'_>) -> bool {
        let mut has_ended_wait = false;
        self.call(cx, |node, cx| has_ended_wait = node.vouch(cx));
        has_ended_wait
    }

    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>) {
        self.call(cx, |node, cx| node.on_net(cx, event));
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        self.call(cx, |node, cx| node.end_round(cx));
        if self.broken.is_none() {
            self.broken =
                self.check_round(cx.journal.committed()).err().map(|what| format!("{BROKEN}: {what}"));
        }
    }

    fn before_early_commit(&mut self) {
        self.node.before_early_commit();
    }

    fn deadline(&self) -> Option<Time> {
        self.node.deadline()
    }

    fn halted(&self) -> Option<&str> {
        self.broken.as_deref().or(self.node.halted())
    }
}

impl Engine for Shadowed {
    fn request(&mut self, cx: &mut Context<'_>, ticket: Ticket, request: Request) {
        self.call(cx, |node, cx| node.request(cx, ticket, request));
    }

    fn take_outputs(&mut self, outputs: &mut Vec<Output>) {
        self.node.take_outputs(outputs);
    }

    fn set_shortage(&mut self, shortage: Shortage) {
        self.node.set_shortage(shortage);
    }

    fn node(&self) -> &Node {
        &self.node
    }
}

/// A journal that also replays each record.
struct Tee<'a> {
    journal: &'a mut dyn Journal,
    replayed: &'a mut Node,
    first: Option<Position>,
    broken: &'a mut Option<String>,
}

impl Tee<'_> {
    fn replay(&mut self, record: &[u8], position: Position) -> Position {
        self.replayed.replay(record).expect("a node reads its own records");
        self.first.get_or_insert(position);
        position
    }
}

#[warn(clippy::missing_trait_methods)]
impl Journal for Tee<'_> {
    fn append(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        let position = self.journal.append(urgency, record);
        self.replay(record, position)
    }

    fn append_alone(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        let position = self.journal.append_alone(urgency, record);
        self.replay(record, position)
    }

    fn archive(&mut self, entry: Entry) -> Position {
        self.journal.archive(entry)
    }

    fn find(&mut self, key: &EntryKey) -> Option<Vec<u8>> {
        let found = self.journal.find(key);
        // The store could be down now, and that would stop the node.
        if found.is_some() && self.journal.fetch(key, Whereabouts::OnDisk) >= Whereabouts::InStore {
            tracing::debug!("the row was read at {}", std::backtrace::Backtrace::force_capture());
            *self.broken = Some(format!("{BROKEN}: it read a row of the store that it had not sent for"));
        }
        found
    }

    fn fetch(&mut self, key: &EntryKey, waits_for: Whereabouts) -> Whereabouts {
        self.journal.fetch(key, waits_for)
    }

    fn day_keys(&self) -> &tallow_journal::DayKeys {
        self.journal.day_keys()
    }

    fn has_owner(&mut self, owner: &str) -> bool {
        self.journal.has_owner(owner)
    }

    fn values_after(&mut self, place: u64) -> Option<(Vec<Vec<u8>>, u64)> {
        self.journal.values_after(place)
    }

    fn history_height(&self) -> u64 {
        self.journal.history_height()
    }

    fn fetch_values(&mut self, place: u64) -> bool {
        self.journal.fetch_values(place)
    }

    fn flush(&mut self) -> Position {
        self.journal.flush()
    }

    fn read_barrier(&mut self) -> Position {
        self.journal.read_barrier()
    }

    fn committed(&self) -> Position {
        self.journal.committed()
    }

    fn lag(&self, now: Time) -> Duration {
        self.journal.lag(now)
    }

    fn round_trip(&self) -> Duration {
        self.journal.round_trip()
    }

    fn has_accepted_loss(&self) -> bool {
        self.journal.has_accepted_loss()
    }

    fn is_restoring(&self) -> bool {
        self.journal.is_restoring()
    }

    fn boot(&self) -> Option<Boot> {
        self.journal.boot()
    }

    fn restored_in(&self) -> u64 {
        self.journal.restored_in()
    }

    fn is_restoring_from_backup(&self) -> bool {
        self.journal.is_restoring_from_backup()
    }

    fn has_backup(&self) -> bool {
        self.journal.has_backup()
    }

    fn backed_up(&mut self, position: Position) -> BackedUp {
        self.journal.backed_up(position)
    }

    fn mark_as_old(&mut self) {
        self.journal.mark_as_old();
    }

    fn is_witnessed(&self) -> bool {
        self.journal.is_witnessed()
    }

    fn is_on_one_machine(&self) -> bool {
        self.journal.is_on_one_machine()
    }

    fn has_mirrors(&self) -> bool {
        self.journal.has_mirrors()
    }

    fn is_stalled(&self, now: Time) -> bool {
        self.journal.is_stalled(now)
    }
}
