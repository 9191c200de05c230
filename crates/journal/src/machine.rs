//! The contract between a state machine (a node's logic or a hub's) and the process that runs it.
//!
//! Work goes in rounds: any number of network events and requests, then one [`Machine::end_round`].
//! All that is appended or archived in one round commits together or not at all, but for [`Journal::append_alone`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Malformed, NetEvent, Network, Now, Time, WallTime};

use crate::{Boot, DayKeys};

/// A place in this run's journal. It only grows while the process lives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Something waits for this record.
    Now,
    /// It rides with the next commit, or makes one within about a second.
    Soon,
}

/// A hash, so that entries spread evenly whoever names them.
pub type EntryKey = [u8; 16];

/// A row of history: a payment or a movement of money. It outlives checkpoints, and is mirrored too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// A later entry with the same key replaces this one.
    #[serde(with = "serde_bytes")]
    pub key: EntryKey,
    /// Whose history lists it: an account. At most 64 bytes.
    pub owner: String,
    pub at: WallTime,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

impl Entry {
    pub const MAX_VALUE_BYTES: usize = 1 << 20;
}

/// How far away the answer to a lookup is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Whereabouts {
    AtHand,
    /// It is being read from there, and its arrival causes a round.
    OnDisk,
    InStore,
    /// The store has just failed to give it. That says nothing of whether there is such an entry.
    OutOfReach,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BackedUp {
    /// Or there is no backup.
    #[default]
    Yes,
    /// Ask again after [`POLL`](crate::backup::POLL).
    Soon,
    /// It fails, is very slow, or is not in this instance's config. The act goes on waiting, and its caller is told why.
    StoreIsDown,
}

pub trait Journal {
    /// Returns the position that [`Journal::committed`] reaches once the record is durable.
    fn append(&mut self, urgency: Urgency, record: &[u8]) -> Position;

    /// The same for a record that needs none of those that its round may yet append. So it can commit before a long
    /// round has ended, unless the round has already appended one of the other kind.
    fn append_alone(&mut self, urgency: Urgency, record: &[u8]) -> Position {
        self.append(urgency, record)
    }

    /// Appends, urgently, an entry to the history. It is never replayed to the machine.
    fn archive(&mut self, entry: Entry) -> Position;

    /// The value last archived under `key`, durable yet or not. A miss is cheap.
    ///
    /// Unless it is at hand, all waits for the disk or the store, and the process stops if that fails.
    fn find(&mut self, key: &EntryKey) -> Option<Vec<u8>>;

    /// Has another thread bring what [`Journal::find`] would wait for. Whatever a stranger can ask for comes here first.
    ///
    /// Only the disk tells whether a row is in the store. So a caller that would go on at `OnDisk` `waits_for` it here.
    fn fetch(&mut self, _key: &EntryKey, _waits_for: Whereabouts) -> Whereabouts {
        Whereabouts::AtHand
    }

    /// For the parts of entries that must one day be erased.
    fn day_keys(&self) -> &DayKeys;

    /// Whether any committed entry has this owner.
    fn has_owner(&mut self, owner: &str) -> bool;

    /// The next few values of the committed history, oldest first, and the place after them. `None` at its end. The first
    /// place is zero. A value that was replaced may be among them.
    fn values_after(&mut self, place: u64) -> Option<(Vec<Vec<u8>>, u64)>;

    /// As [`Journal::fetch`], for those values. Returns whether reading them would do without the store.
    fn fetch_values(&mut self, _place: u64) -> bool {
        true
    }

    /// It grows with each entry of history, and is zero only while no run has made one.
    fn history_height(&self) -> u64;

    /// Makes all that was appended urgent, and returns the position that covers it.
    fn flush(&mut self) -> Position;

    /// The same, for an answer that must not be stale. A process with mirrors may have been replaced unnoticed, so
    /// the position is passed only once they have been heard again.
    fn read_barrier(&mut self) -> Position {
        self.flush()
    }

    fn committed(&self) -> Position;

    /// How long the oldest urgent record that is not yet durable has waited, beyond [`Journal::round_trip`].
    fn lag(&self, now: Time) -> Duration;

    /// What distance adds to every commit while one needs a far mirror. Less work would not shorten it.
    fn round_trip(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether the operator has let this run start from books that may lack confirmed records.
    fn has_accepted_loss(&self) -> bool {
        false
    }

    /// Whether the books come from a restore that the operator has yet to finish. They may then lack what has been done,
    /// so nothing may begin whose repeat would move money twice.
    fn is_restoring(&self) -> bool;

    /// Tells one accepted loss from another. It is zero for books that have never had one.
    fn restored_in(&self) -> u64 {
        0
    }

    /// At a restore's first start: whether it has a store's last point, and so all that [waited](Journal::backed_up) for that.
    fn is_restoring_from_backup(&self) -> bool {
        false
    }

    /// Whether or not this instance's config names it. Only `backup off` ends that.
    fn has_backup(&self) -> bool {
        false
    }

    /// An act that nobody else would recognize as a repeat after a restore waits until this says yes, however long that
    /// takes. Asking hurries the backup. Any position of this run covers all earlier runs.
    fn backed_up(&mut self, _position: Position) -> BackedUp {
        BackedUp::Yes
    }

    /// Records, urgently, that these books are known to lack what was once confirmed. From then on they replace no
    /// earlier copy that has anything which they lack.
    fn mark_as_old(&mut self) {}

    /// Whether mirrors vouched for the books at this run's start. Copies that have restarted may have gone back together.
    fn is_witnessed(&self) -> bool;

    fn has_mirrors(&self) -> bool {
        true
    }

    /// Whether one snapshot of one machine could have put most voters back.
    fn is_on_one_machine(&self) -> bool {
        false
    }

    /// None if the machine does not tell one boot from another.
    fn boot(&self) -> Option<Boot> {
        None
    }

    /// Whether commits have stopped, and are not merely slow. Less work would not help then.
    fn is_stalled(&self, now: Time) -> bool;
}

/// All that a machine may touch in a round.
pub struct Context<'a> {
    pub now: Now,
    pub net: &'a mut dyn Network,
    pub journal: &'a mut dyn Journal,
}

/// Takes the records that stand for a machine's whole state.
pub type Checkpoint<'a> = dyn FnMut(&[u8]) + 'a;

/// The end of a checkpoint, as the state was when that began.
pub type LaterRecords = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// As [`Journal::find`], in as much of the history as a process has before its start.
pub type Lookup<'a> = dyn FnMut(&EntryKey) -> Option<Vec<u8>> + 'a;

pub trait Machine {
    /// Whether these records could be replayed and started from. It is asked before the process fences its earlier
    /// runs, so that a program which cannot take over leaves them running.
    fn check(&self, _records: &[&[u8]], _history: &mut Lookup<'_>) -> Result<(), Malformed> {
        Ok(())
    }

    /// The same for what has been replayed, as far as that is quick to tell. A standby asks it as it follows a log.
    fn check_replayed(&self) -> Result<(), Malformed> {
        Ok(())
    }

    /// Shows the history before the start, whenever more of it is known. While the index lags, a lookup may give an older
    /// value than the last one did.
    fn preview(&mut self, _history: &mut Lookup<'_>) {}

    /// Drops all that was replayed, and says whether it could. A standby replays a long log ahead of its start only
    /// for a machine that can.
    fn forget(&mut self) -> bool {
        false
    }

    /// Applies one record of a checkpoint or of the log, before [`Machine::start`]. An error stops the process.
    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed>;

    /// Gives records whose replay rebuilds the state that all appended records describe. Called between rounds.
    fn checkpoint(&self, out: &mut Checkpoint<'_>);

    /// The same, for a state too large to write out between two rounds. What it returns is read over many rounds.
    fn begin_checkpoint(&self, out: &mut Checkpoint<'_>) -> LaterRecords {
        self.checkpoint(out);
        Box::new(std::iter::empty())
    }

    /// Called once, when the journal has caught up with its mirrors and all that was replayed is durable.
    fn start(&mut self, cx: &mut Context<'_>);

    /// Connections to mirrors never get here.
    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>);

    /// Fires timers, and lets out what has become durable. A commit always causes a round.
    fn end_round(&mut self, cx: &mut Context<'_>);

    /// The operator says that no disk went back. Returns whether that has ended a wait for others to show it.
    fn vouch(&mut self, _cx: &mut Context<'_>) -> bool {
        false
    }

    /// Records are about to leave in the middle of a round. A machine that keeps notes of its own writes them now.
    fn before_early_commit(&mut self) {}

    /// When the machine wants a round even if nothing happens.
    fn deadline(&self) -> Option<Time>;

    /// Why the process must stop, if it must.
    fn halted(&self) -> Option<&str> {
        None
    }
}
