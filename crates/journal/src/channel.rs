//! Messages of any size over a connection that carries bounded frames and holds few unsent bytes.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_wire::{Conn, LARGEST_FRAME, Malformed, Network, Time};

const VERSION: u8 = 1;
/// A frame is the version, a byte that is 1 if the message goes on, and a piece of the message.
const HEADER_BYTES: usize = 2;
const PIECE_BYTES: usize = LARGEST_FRAME / 2;
/// It bounds a whole log, and so a machine's checkpoint.
pub const LARGEST_MESSAGE_BYTES: usize = 1 << 30;
const MOST_UNSENT_BYTES: usize = 1 << 20;
/// The network does not say when it has room again, so a channel with a backlog asks this often.
const RETRY: Duration = Duration::from_millis(2);

pub struct Channel {
    pub conn: Conn,
    incoming: Vec<u8>,
    /// Whole messages, each behind room for a header.
    outgoing: VecDeque<Vec<u8>>,
    /// How much of the first has gone.
    sent: usize,
    /// When frames last went out, or were held back.
    tried_at: Time,
}

impl Channel {
    pub fn new(conn: Conn) -> Self {
        Self { conn, incoming: Vec::new(), outgoing: VecDeque::new(), sent: 0, tried_at: Time(0) }
    }

    /// The message that this frame completes, if any.
    pub fn receive<T: DeserializeOwned>(&mut self, frame: &[u8]) -> Result<Option<T>, Malformed> {
        let [VERSION, more @ (0 | 1), piece @ ..] = frame else {
            return Err(Malformed(format!("not version {VERSION} of the mirror protocol")));
        };
        if *more == 0 && self.incoming.is_empty() {
            return tallow_wire::decode(piece).map(Some);
        }
        if self.incoming.len() + piece.len() > LARGEST_MESSAGE_BYTES {
            return Err(Malformed(format!("a message is over {LARGEST_MESSAGE_BYTES} bytes")));
        }
        self.incoming.extend_from_slice(piece);
        (*more == 0).then(|| tallow_wire::decode(&std::mem::take(&mut self.incoming))).transpose()
    }

    pub fn queue(&mut self, message: &impl Serialize) {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + tallow_wire::encoded_length(message));
        bytes.resize(HEADER_BYTES, 0);
        tallow_wire::encode_into(message, &mut bytes);
        self.outgoing.push_back(bytes);
    }

    /// How many bytes wait for room.
    pub fn backlog(&self) -> usize {
        self.outgoing.iter().map(Vec::len).sum::<usize>() - self.sent
    }

    /// Hands the network what it has room for. Call it once a round.
    pub fn send(&mut self, now: Time, net: &mut dyn Network) {
        self.tried_at = now;
        let mut unsent = if self.outgoing.is_empty() { return } else { net.unsent(self.conn) };
        while unsent < MOST_UNSENT_BYTES
            && let Some(message) = self.outgoing.front_mut()
        {
            // Each header overwrites the end of the piece before, so that no piece is copied.
            let rest = &mut message[self.sent..];
            let length = rest.len().min(HEADER_BYTES + PIECE_BYTES);
            let goes_on = length < rest.len();
            rest[..HEADER_BYTES].copy_from_slice(&[VERSION, goes_on.into()]);
            net.send(self.conn, &rest[..length]);
            unsent += length;
            self.sent += PIECE_BYTES;
            if !goes_on {
                self.outgoing.pop_front();
                self.sent = 0;
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.outgoing.is_empty()).then(|| self.tried_at + RETRY)
    }
}
