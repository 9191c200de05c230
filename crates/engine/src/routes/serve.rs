//! The answering side of gossip.

use serde_bytes::Bytes;

use super::announcement::{Fingerprint, MAX_ANNOUNCEMENT_BYTES};
use super::message::{MAX_LISTED, Message};
use super::table::{Position, Table};

/// An answer has at most this many messages, so that packets do not wait long behind it.
const MAX_MESSAGES: usize = 4;
/// The most that postcard puts before an announcement.
const LENGTH_BYTES: usize = 3;

pub(super) enum Request {
    List { tag: u32, after: Position },
    Fetch { tag: u32, fingerprints: Vec<Fingerprint> },
}

impl Request {
    pub fn answer(&self, table: &Table) -> Vec<Vec<u8>> {
        match self {
            Self::List { tag, after } => vec![listing(table, *tag, *after)],
            Self::Fetch { tag, fingerprints } => {
                in_messages(table, fingerprints, |announcements, dealt_with| {
                    Message::Fetched { tag: *tag, announcements, dealt_with }.encode()
                })
            }
        }
    }
}

fn listing(table: &Table, tag: u32, after: Position) -> Vec<u8> {
    let mut later = table.after(after);
    let listed: Vec<_> = later.by_ref().take(MAX_LISTED).map(|(_, fingerprint)| fingerprint).collect();
    let through = later.next().map_or(table.head(), |(position, _)| position - 1);
    Message::Listing { tag, through, fingerprints: listed.as_flattened() }.encode()
}

/// The answer to a peer that asked the way.
pub(super) fn directions(table: &Table, tag: u32, found: &[Fingerprint]) -> Vec<Vec<u8>> {
    in_messages(table, found, |announcements, dealt_with| {
        Message::Answer { tag, announcements, is_last: dealt_with.is_some() }.encode()
    })
}

/// `message` is told, for the last one, how many of the fingerprints have been dealt with.
fn in_messages(
    table: &Table,
    fingerprints: &[Fingerprint],
    message: impl Fn(Vec<&Bytes>, Option<u16>) -> Vec<u8>,
) -> Vec<Vec<u8>> {
    let (mut messages, mut announcements, mut bytes, mut dealt_with) = (Vec::new(), Vec::new(), 0, 0);
    for fingerprint in fingerprints {
        if let Some(held) = table.find(fingerprint) {
            let size = held.bytes().len() + LENGTH_BYTES;
            if bytes + size > MAX_ANNOUNCEMENT_BYTES + LENGTH_BYTES {
                if messages.len() + 1 == MAX_MESSAGES {
                    break;
                }
                messages.push(message(announcements, None));
                (announcements, bytes) = (Vec::new(), 0);
            }
            announcements.push(Bytes::new(held.bytes()));
            bytes += size;
        }
        dealt_with += 1;
    }
    messages.push(message(announcements, Some(dealt_with)));
    messages
}
