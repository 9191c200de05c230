//! What is journalled of a node's last restore.

use tallow_wire::WallTime;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Restore {
    /// See [`Journal::restored_in`](tallow_journal::Journal::restored_in).
    pub epoch: u64,
    /// The books have all that waited for a backup.
    pub is_from_backup: bool,
    /// Payments that the books know nothing of may have left Tallow.
    pub may_lack_exits: bool,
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
}

/// What the node's batch numbers say to one hub about its backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BackupNews {
    /// The [store](tallow_journal::Journal::backup_store) that the node has had since they last leapt.
    pub store: Option<u32>,
    pub leap: Leap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Leap {
    #[default]
    Never,
    /// The hub has yet to confirm a number since the last.
    Untold,
    Told,
}
