//! What a process and its mirror say to each other. The process's key names the journal.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::log::{Epoch, Log, Tail};
use crate::store::Summary;

/// An archive is sent in pieces of at most this size, one at a time, so that no commit queues behind it for long.
pub const ARCHIVE_PIECE_BYTES: u64 = 256 << 10;
/// The same for a piece that a mirror takes from its own log.
pub const COPIED_PIECE_BYTES: u64 = 2 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Asks for a [`Report`] that carries this token.
    Ask {
        token: u64,
    },
    /// Fences all earlier epochs. What follows on this connection counts only while it is the latest.
    Claim(Epoch),
    Extend(Tail<'a>),
    WriteArchive {
        offset: u64,
        source: Source,
    },
    ReadLog,
    ReadArchive {
        offset: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Source {
    Bytes(ByteBuf),
    /// Bytes that the mirror has already: see [`Log::read_groups`].
    Groups {
        skip: usize,
        length: usize,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply<'a> {
    Report(Report),
    Log(Cow<'a, Log>),
    Archive { offset: u64, bytes: ByteBuf },
}

/// Sent when asked, and whenever more is durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    /// From the last [`Request::Ask`].
    pub token: u64,
    /// The latest epoch claimed, durable yet or not.
    pub claimed: Epoch,
    pub durable: Summary,
}
