//! A signed, sequenced, expiring board, and the messages that carry it between peers.
//!
//! A snapshot is the head, the board and extension bytes in postcard, and then an Ed25519 signature. The
//! extension lists each ladder's two spreads, position limit and lean, and a reader ignores what follows
//! them. The board has only the widest spread, so a reader without the list is quoted less than it gets.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tallow_wire::{
    Malformed, NodeId, Now, PublicKey, SecretKey, Signature, Time, WallTime, decode, encode, take,
};

use super::board::Board;

pub const MAX_SNAPSHOT_BYTES: usize = 4096;
pub const MAX_VALIDITY: Duration = Duration::from_secs(60);
/// How far ahead of this node's clock a snapshot or a reading may be dated.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(500);
const PURPOSE: &str = "snapshot 2";

/// All that the cheap checks need. The times are on the maker's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub maker: PublicKey,
    pub sequence: u64,
    pub issued: WallTime,
    /// When the oldest feed reading behind it was taken, through any chain of followers.
    pub read_at: WallTime,
    pub expires: WallTime,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub head: Head,
    pub board: Board,
}

/// A snapshot's bytes, split but not yet believed.
pub struct Sealed<'a> {
    pub head: Head,
    board: &'a [u8],
    extension: &'a [u8],
    text: &'a [u8],
    signature: Signature,
}

/// A snapshot on its way to a peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parcel<'a> {
    /// How long the sender would still use it. This keeps a slow wall clock from lengthening its life. It is not
    /// signed, so it binds only until another copy claims more.
    pub left_ms: u32,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    /// Turns on or off a `Push` of each of the receiver's own snapshots.
    Subscribe(bool),
    Push(#[serde(borrow)] Parcel<'a>),
    /// `via` starts at the receiver and ends at the maker. A copy that lasts `lasting_ms` will do.
    Ask {
        id: u64,
        via: Vec<NodeId>,
        lasting_ms: u32,
    },
    Answer {
        id: u64,
        parcel: Option<Parcel<'a>>,
    },
}

/// A snapshot that this node signed or verified.
pub(super) struct Held {
    pub snapshot: Snapshot,
    pub bytes: Vec<u8>,
    /// Its expiry, fixed on the monotonic clock so that no jump of the wall clock revives it.
    pub until: Time,
    /// What its signed expiry came to on arrival. No copy moves `until` past this.
    pub signed_until: Time,
}

impl<'a> Message<'a> {
    const KINDS: u32 = 4;

    /// `None` for a kind that only a newer peer knows. Such a peer may also add fields at the end.
    pub fn read(mut bytes: &'a [u8]) -> Result<Option<Self>, Malformed> {
        let kind: u32 = take(&mut { bytes })?;
        (kind < Self::KINDS).then(|| take(&mut bytes)).transpose()
    }

    pub fn parcel(&self) -> Option<Parcel<'a>> {
        match self {
            Self::Push(parcel) => Some(*parcel),
            Self::Answer { parcel, .. } => *parcel,
            Self::Subscribe(_) | Self::Ask { .. } => None,
        }
    }
}

impl Snapshot {
    /// The ladders' own spreads and leanings are left out of a board that leaves no room for them.
    pub fn seal(&self, key: &SecretKey) -> Vec<u8> {
        let extension = Vec::from_iter(self.board.ladders.iter().map(|it| (it.spreads, it.leaning)));
        Some(self.seal_extended(key, &encode(&extension)))
            .filter(|bytes| bytes.len() <= MAX_SNAPSHOT_BYTES)
            .unwrap_or_else(|| self.seal_extended(key, &[]))
    }

    /// The most bytes that a sealed snapshot of this board takes.
    pub(super) fn longest_with(board: Board) -> usize {
        let (key, last) = (SecretKey::from_seed([0; 32]), WallTime(u64::MAX));
        let head =
            Head { maker: key.public(), sequence: u64::MAX, issued: last, read_at: last, expires: last };
        Self { head, board }.seal(&key).len()
    }

    /// `extension` is signed and relayed with the rest. This version gives it no meaning.
    pub fn seal_extended(&self, key: &SecretKey, extension: &[u8]) -> Vec<u8> {
        let mut bytes = encode(&(self.head, Bytes::new(&encode(&self.board)), Bytes::new(extension)));
        bytes.extend(key.sign(PURPOSE, &bytes).0);
        bytes
    }
}

impl<'a> Sealed<'a> {
    pub fn split(bytes: &'a [u8]) -> Option<Self> {
        let (text, signature) = bytes.split_last_chunk().filter(|_| bytes.len() <= MAX_SNAPSHOT_BYTES)?;
        let (head, board, extension) = decode::<(Head, &Bytes, &Bytes)>(text).ok()?;
        Some(Self { head, board, extension, text, signature: Signature(*signature) })
    }

    pub fn is_genuine(&self) -> bool {
        self.head.maker.verifies(PURPOSE, self.text, &self.signature)
    }

    pub fn open(&self) -> Option<Snapshot> {
        let mut board: Board = decode(self.board).ok()?;
        let extension: Vec<_> = take(&mut { self.extension }).unwrap_or_default();
        board
            .ladders
            .iter_mut()
            .zip(extension)
            .for_each(|(ladder, own)| (ladder.spreads, ladder.leaning) = own);
        board.is_sound().then_some(Snapshot { head: self.head, board })
    }
}

impl Held {
    pub fn is_live(&self, now: Time) -> bool {
        now < self.until
    }

    /// By the wall clock, even if that is as far ahead as an honest one may be.
    pub fn is_long_expired(&self, now: WallTime) -> bool {
        now >= self.snapshot.head.expires + CLOCK_TOLERANCE
    }

    /// Takes another copy's word for its life, if that is longer. Returns whether it was.
    pub fn extend(&mut self, until: Time) -> bool {
        let before = self.until;
        self.until = before.max(until.min(self.signed_until));
        self.until > before
    }

    pub fn left(&self, now: Time) -> Duration {
        self.until.since(now)
    }

    pub fn parcel(&self, now: Time) -> Parcel<'_> {
        Parcel { left_ms: millis(self.left(now)), bytes: &self.bytes }
    }
}

/// When a wall time falls on the monotonic clock. The wall clock drops fractions of a millisecond, so this
/// errs early by one.
pub(super) fn monotonic(now: Now, wall: WallTime) -> Time {
    now.time + wall.since(now.wall) - Duration::from_millis(1)
}

pub(super) fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}
