//! A copy of the journal in a store of objects, for the day when all its voters are lost.
//!
//! A [`Keeper`] adds what has been committed, and a [`Reader`] finds the latest point that is whole. Both are futures
//! with no clock or I/O of their own, so the server and the simulator run the same code. No commit waits for either.

mod catalog;
mod editions;
mod ends;
mod keeper;
mod objects;
mod reader;
mod scrub;
mod shelf;
mod stock;
mod tidying;
mod volumes;

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tallow_wire::{Now, WallTime};

use crate::log::{Mark, Tail};
pub use editions::{Draft, Retention};
pub use ends::Ends;
pub use keeper::Keeper;
pub use reader::{ArchiveFile, Backup, Extent, Folder, Reader};
pub use stock::Stock;
pub use volumes::{BLOCK_BYTES, Edition, PART_BYTES, Shelved, Volume, Volumes};

/// How often a point is stored.
pub const PERIOD: Duration = Duration::from_secs(5);
/// The same while money waits to leave Tallow.
pub const HURRIED_PERIOD: Duration = Duration::from_millis(250);
/// How often that money looks whether it may go.
pub const POLL: Duration = Duration::from_millis(20);
/// A backup that is further behind than this is a problem.
pub const MAX_LAG: Duration = Duration::from_secs(15);
const _: () = assert!(2 * PERIOD.as_secs() < MAX_LAG.as_secs(), "one round may fail");

/// A store that the operator has just named has this object until its first point, so it is not taken for emptied.
pub const NEW_STORE: &str = "trial/new";

/// One journal's part of a store. An object appears whole or not at all, and a call that fails may have taken effect.
pub trait Bucket {
    /// The names that begin with `folder/`, and sort after `after`.
    fn list(&self, folder: &str, after: &str) -> impl Future<Output = io::Result<Vec<String>>>;

    /// All of it, or as much of a range as it has.
    fn get(&self, name: &str, range: Option<Range<u64>>) -> impl Future<Output = io::Result<Option<Bytes>>>;

    /// Leaves an object that has this name as it is.
    fn put(&self, name: &str, bytes: Bytes) -> impl Future<Output = io::Result<()>>;

    /// A name that is not there is no error.
    fn delete(&self, name: &str) -> impl Future<Output = io::Result<()>>;
}

/// A keeper's way to its process.
pub trait Source {
    /// [`Process::snapshot`](crate::Process::snapshot), once [`Process::is_committed`](crate::Process::is_committed).
    fn snapshot(&self, stored: Stored) -> impl Future<Output = Option<Snapshot>>;

    /// Reads the process's own archive file.
    fn read_archive(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// For [`Process::hear_keeper`](crate::Process::hear_keeper).
    fn report(&self, news: News);
}

/// What a store holds, as a keeper has just seen it.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    pub(crate) latest: Option<Reach>,
    pub(crate) latest_at: Option<WallTime>,
    /// What this keeper can go on from.
    pub(crate) own: Option<Mark>,
    /// It takes a draft of this much more.
    pub(crate) edition_bytes: u64,
    /// It has taken the draft that follows this edition, or the first.
    pub(crate) drafted_after: Option<Option<Volume>>,
    /// The store lacks some of this edition.
    pub(crate) lacking: Option<Volume>,
    /// Some of that are rows.
    pub(crate) lacks_rows: bool,
}

/// How far a point in the store has the journal. All of it was committed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    pub mark: Mark,
    /// The number of the last epoch that accepted a loss, or zero.
    pub restored_in: u64,
}

/// What a store lacks of the log.
#[derive(Debug)]
pub struct Snapshot {
    pub(crate) tail: Tail<'static>,
    pub(crate) restored_in: u64,
    /// The own file has the archive up to here, and the log has the rest.
    pub(crate) settled: u64,
    /// It holds all that was confirmed before this.
    pub(crate) at: Now,
    /// As far as that is committed.
    pub(crate) retention: Retention,
    /// An earlier point has been stored.
    pub(crate) is_backed_up: bool,
    pub(crate) draft: Option<Draft>,
}

#[derive(Debug)]
pub enum News {
    /// A round has ended. That of a process which serves has stored all that was confirmed before this time.
    Stored(Result<Option<Now>, BackupError>),
    Tidied(Result<(), BackupError>),
    /// With any edition that the store now has all of.
    Shelved(Result<Option<Shelved>, BackupError>),
    /// What the store has of the old history that the last point names.
    Counted(Stock),
    /// This object was missing or damaged, and is being stored again.
    Lost(String),
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("the store does not work: {0}")]
    Store(io::Error),
    #[error("{0} is damaged in the store")]
    Damaged(String),
    #[error("{0} is missing from the store")]
    Missing(String),
    #[error("the store lists an object that it does not give ({1}): {0}")]
    Unreadable(String, String),
    #[error("the data folder's archive is damaged at byte {0}")]
    OwnArchive(u64),
    #[error("cannot use the data folder: {0}")]
    Folder(io::Error),
    #[error("the store has no whole backup for this key")]
    NoBackup,
    #[error("{0}")]
    Unusable(String),
}

impl BackupError {
    /// Whether the store answers, and the fault lies with one object.
    fn is_of_object(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Missing(_) | Self::Unreadable(..))
    }
}
