//! What is journalled of a node's last restore.

use tallow_wire::WallTime;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Restore {
    /// See [`Journal::restored_in`](tallow_journal::Journal::restored_in).
    pub epoch: u64,
    pub finished_at: Option<WallTime>,
}

/// Whether books that a restore has lost had this payment too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Repeat {
    No,
    Maybe,
    /// Its receiver says that they completed it.
    Completed,
    /// The operator has said what it cost them, with its fee.
    Stated,
    /// The backup had it under way to this node, and its owner has yet to repeat it.
    Awaited,
    /// It goes to this node, and only the operator can say.
    Undecided,
    /// The operator says that they made it, so it is made again.
    Resumed,
    /// A swap or an invoice's payment to this node, which is tried on today's terms. If that fails, only the operator can say.
    Tried,
}

/// See `restore/exits.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ExitCount {
    /// The latest number. `None` until the node has had a backup.
    pub last: Option<u32>,
    pub search: Option<Search>,
}

/// For the exits that the last restore has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Search {
    /// The restored books' count, and one for each that has been booked since.
    pub found: u32,
    /// The lost books' count, as far as the hubs have shown it.
    pub shown: u32,
    /// Whether the hubs have all of that count.
    pub is_counted: bool,
    pub ended_at: Option<WallTime>,
}
