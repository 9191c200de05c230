//! Messages of any size over a connection that carries bounded frames and holds few unsent bytes.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_wire::{Conn, LARGEST_FRAME, Malformed, Network, Time};

const VERSION: u8 = 2;
/// A frame is the version, one of the three kinds below, and a body.
const HEADER_BYTES: usize = 2;
/// The body is a whole message.
const WHOLE: u8 = 0;
/// The body is the length of a message that follows in pieces, so that it can be refused before it is held.
const LENGTH: u8 = 1;
const PIECE: u8 = 2;
const PIECE_BYTES: usize = LARGEST_FRAME / 2;
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// The network does not say when it has room again, so a channel with a backlog asks this often.
const RETRY: Duration = Duration::from_millis(2);

pub struct Channel {
    pub conn: Conn,
    /// The pieces so far. None if their message was refused.
    incoming: Option<Vec<u8>>,
    /// How much of that message is still to come.
    awaited: usize,
    /// Whole messages, each behind room for a header.
    outgoing: VecDeque<Vec<u8>>,
    /// How much of the first has gone.
    sent: usize,
    /// When frames last went out, or were held back.
    tried_at: Time,
    is_blocked: bool,
}

impl Channel {
    pub fn new(conn: Conn) -> Self {
        let (incoming, awaited, outgoing, sent, tried_at, is_blocked) = Default::default();
        Self { conn, incoming, awaited, outgoing, sent, tried_at, is_blocked }
    }

    /// The message that this frame completes, if any. A long one is skipped unless `admit` accepts its length.
    pub fn receive<T: DeserializeOwned>(
        &mut self,
        frame: &[u8],
        admit: impl FnOnce(usize) -> bool,
    ) -> Result<Option<T>, Malformed> {
        // What follows the fields that this version knows is ignored.
        let read = |mut message: &[u8]| tallow_wire::take(&mut message);
        match frame {
            // The sign of life from a primary whose round drags on.
            [] => Ok(None),
            [VERSION, WHOLE, message @ ..] if self.awaited == 0 => read(message).map(Some),
            [VERSION, LENGTH, length @ ..] if self.awaited == 0 => {
                self.awaited = tallow_wire::decode(length)?;
                self.incoming = admit(self.awaited).then(Vec::new);
                Ok(None)
            }
            [VERSION, PIECE, piece @ ..] if piece.len() <= self.awaited => {
                self.awaited -= piece.len();
                self.incoming.iter_mut().for_each(|incoming| incoming.extend_from_slice(piece));
                self.incoming.take_if(|_| self.awaited == 0).map(|message| read(&message)).transpose()
            }
            [VERSION, ..] => Err(Malformed("a frame out of its place".into())),
            _ => Err(Malformed(format!("not version {VERSION} of the mirror protocol"))),
        }
    }

    pub fn queue(&mut self, message: &impl Serialize) {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + tallow_wire::encoded_length(message));
        bytes.resize(HEADER_BYTES, 0);
        tallow_wire::encode_into(message, &mut bytes);
        self.outgoing.push_back(bytes);
    }

    /// How many bytes wait to be sent.
    pub fn backlog(&self) -> usize {
        self.outgoing.iter().map(Vec::len).sum::<usize>() - self.sent
    }

    /// Whether the network had no room for all that was queued, at the last [`Channel::send`].
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Hands the network what it has room for. Call it once a round.
    pub fn send(&mut self, now: Time, net: &mut dyn Network) {
        self.tried_at = now;
        let mut unsent = if self.outgoing.is_empty() { return } else { net.unsent(self.conn) };
        while unsent < MAX_UNSENT_BYTES
            && let Some(message) = self.outgoing.front_mut()
        {
            let total = message.len() - HEADER_BYTES;
            let kind = if total > PIECE_BYTES { PIECE } else { WHOLE };
            if kind == PIECE && self.sent == 0 {
                net.send(self.conn, &tallow_wire::encode(&(VERSION, LENGTH, total)));
            }
            // Each header overwrites the end of the piece before, so that no piece is copied.
            let rest = &mut message[self.sent..];
            let length = rest.len().min(HEADER_BYTES + PIECE_BYTES);
            rest[..HEADER_BYTES].copy_from_slice(&[VERSION, kind]);
            net.send(self.conn, &rest[..length]);
            unsent += length;
            self.sent += PIECE_BYTES;
            if self.sent >= total {
                self.outgoing.pop_front();
                self.sent = 0;
            }
        }
        self.is_blocked = !self.outgoing.is_empty();
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.outgoing.is_empty()).then(|| self.tried_at + RETRY)
    }
}
