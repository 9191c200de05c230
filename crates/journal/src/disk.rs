//! What the journal asks of a disk. Real files and the simulator both provide it.

use std::{fmt, io};

use tallow_wire::PublicKey;

/// One of the few files in a data folder. A file that was never written is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileId {
    /// One of the two files (0 and 1) that take turns to hold the log. Commits wait for these.
    Log(u8),
    /// One journal's history. No commit waits for it.
    Archive(PublicKey),
    /// The batches of an earlier epoch, up to this number, that a copy had and the journal does not.
    Tail { epoch: u64, tip: u64 },
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log(turn) => write!(f, "journal-{turn}"),
            Self::Archive(key) => write!(f, "archive-{key}"),
            Self::Tail { epoch, tip } => write!(f, "tail-{epoch}-{tip}"),
        }
    }
}

/// A write and the sync that follows it. A crash before its completion may leave any part of it behind.
#[derive(Clone, Debug)]
pub struct Write {
    pub file: FileId,
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// The file is to end with these bytes. A crash may leave what followed them.
    pub truncates: bool,
    /// It has no bytes. The file is to reach to `offset`, and all before that is given up and reads as zeros.
    pub drops: bool,
}

/// The end of a [`Write`]: it is durable, or it has failed.
#[derive(Debug)]
pub struct Completion {
    pub file: FileId,
    pub result: io::Result<()>,
}

/// A file has at most one write in flight. Writes to different files may complete in any order.
/// Whatever a process finds on its disk when it starts must be durable.
pub trait Disk {
    /// Starts a write. The driver runs a round once it has completed.
    fn write(&mut self, write: Write);

    fn completed(&mut self) -> Option<Completion>;

    /// Returns fewer bytes only at the end of the file. It is used to start, to check and to repair, never to commit.
    fn read(&mut self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    fn size(&mut self, file: FileId) -> io::Result<u64>;

    /// About how much of its start has been [given up](Write::drops).
    fn dropped(&mut self, _file: FileId) -> u64 {
        0
    }

    /// By how much the files could still grow.
    fn free_bytes(&mut self) -> u64;
}
