//! Messages of any size over a connection that carries bounded frames and holds few unsent bytes.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_wire::{Conn, LARGEST_FRAME, Malformed, Network, Time};

const VERSION: u8 = 1;
/// A frame is the version, a byte that is 1 if the message goes on, and a piece of the message.
const PIECE_BYTES: usize = LARGEST_FRAME / 2;
/// It bounds a whole log, and so a machine's checkpoint.
pub const LARGEST_MESSAGE_BYTES: usize = 1 << 30;
const MOST_UNSENT_BYTES: usize = 1 << 20;
/// The network does not say when it has room again, so a channel with a backlog asks this often.
const RETRY: Duration = Duration::from_millis(2);

pub struct Channel {
    pub conn: Conn,
    incoming: Vec<u8>,
    outgoing: VecDeque<Vec<u8>>,
    /// When frames last went out, or were held back.
    tried_at: Time,
}

impl Channel {
    pub fn new(conn: Conn) -> Self {
        Self { conn, incoming: Vec::new(), outgoing: VecDeque::new(), tried_at: Time(0) }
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
        let bytes = tallow_wire::encode(message);
        let pieces = bytes.chunks(PIECE_BYTES);
        let last = pieces.len() - 1;
        let frames =
            pieces.enumerate().map(|(index, piece)| [&[VERSION, u8::from(index < last)], piece].concat());
        self.outgoing.extend(frames);
    }

    /// How many frames wait for room.
    pub fn backlog(&self) -> usize {
        self.outgoing.len()
    }

    /// Hands the network what it has room for. Call it once a round.
    pub fn send(&mut self, now: Time, net: &mut dyn Network) {
        self.tried_at = now;
        let mut unsent = if self.outgoing.is_empty() { return } else { net.unsent(self.conn) };
        while let Some(frame) = self.outgoing.pop_front_if(|_| unsent < MOST_UNSENT_BYTES) {
            unsent += frame.len();
            net.send(self.conn, &frame);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.outgoing.is_empty()).then(|| self.tried_at + RETRY)
    }
}
