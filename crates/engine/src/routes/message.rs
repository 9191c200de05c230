//! What peers say to keep their tables alike: a version byte, then one message.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tallow_wire::{Malformed, NodeId, encode_into, take};

use super::announcement::{Fingerprint, MAX_ANNOUNCEMENT_BYTES};
use super::guidance::Guidance;
use super::lookup::Question;
use super::table::Position;

const VERSION: u8 = 2;
/// No gossip payload is longer.
pub const MAX_GOSSIP_BYTES: usize = 64 * 1024;
/// The most fingerprints in a listing.
pub(super) const MAX_LISTED: usize = 4096;
/// The most fingerprints in a fetch.
pub(super) const MAX_FETCHED: usize = 512;

const _: () = assert!(MAX_ANNOUNCEMENT_BYTES + 1024 < MAX_GOSSIP_BYTES);
const _: () = assert!(MAX_LISTED * size_of::<Fingerprint>() + 1024 < MAX_GOSSIP_BYTES);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    pub head: Position,
    pub digest: u128,
    pub nodes: u32,
}

/// An answer repeats its request's `tag`, so that a late one is not taken for the next.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message<'a> {
    /// Sent when the link comes up and when the table has changed.
    Summary(Summary),
    List {
        tag: u32,
        after: Position,
    },
    Listing {
        tag: u32,
        through: Position,
        #[serde(with = "serde_bytes")]
        fingerprints: &'a [u8],
    },
    Fetch {
        tag: u32,
        #[serde(with = "serde_bytes")]
        fingerprints: &'a [u8],
    },
    /// The last message of an answer says how many of the fingerprints the answer has dealt with.
    Fetched {
        tag: u32,
        #[serde(borrow)]
        announcements: Vec<&'a Bytes>,
        dealt_with: Option<u16>,
    },
    /// The sender's own announcement, when it has changed. Release 0873548 ignores this kind and those below.
    Own(#[serde(with = "serde_bytes")] &'a [u8]),
    /// It is answered in kind, the first time.
    Guidance(Guidance),
    Ask {
        tag: u32,
        question: Question,
    },
    Answer {
        tag: u32,
        #[serde(borrow)]
        announcements: Vec<&'a Bytes>,
        is_last: bool,
    },
    /// Asks for the announcements of the receiver and of the nodes `beyond` it, which it passes on to the first of.
    Trace {
        tag: u32,
        beyond: Vec<NodeId>,
    },
}

impl<'a> Message<'a> {
    const KINDS: u32 = 10;

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![VERSION];
        encode_into(self, &mut bytes);
        bytes
    }

    /// `None` for a kind that only a newer peer knows. Such a peer may also add fields at the end.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<Self>, Malformed> {
        match bytes {
            _ if bytes.len() > MAX_GOSSIP_BYTES => {
                Err(Malformed(format!("gossip over {MAX_GOSSIP_BYTES} bytes")))
            }
            [VERSION, message @ ..] => {
                let kind: u32 = take(&mut { message })?;
                (kind < Self::KINDS).then(|| take(&mut { message })).transpose()
            }
            [version, ..] => Err(Malformed(format!("gossip of unknown version {version}"))),
            [] => Err(Malformed("empty gossip".into())),
        }
    }
}

pub(super) fn read_fingerprints(bytes: &[u8], most: usize) -> Result<&[Fingerprint], Malformed> {
    match bytes.as_chunks() {
        (fingerprints, []) if fingerprints.len() <= most => Ok(fingerprints),
        _ => Err(Malformed(format!("{} bytes are not a list of at most {most} fingerprints", bytes.len()))),
    }
}
