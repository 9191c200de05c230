//! What an act needs to know of its node's peers in order to send bundles of its own.

use std::collections::BTreeMap;

use tallow_engine::frame::Frame;
use tallow_wire::{Conn, PublicKey, Time, decode};

use super::Part;
use crate::layer::Wire;

/// For each peer, the last reading of its clock: the connection, the peer's time and our own.
pub struct Peers(BTreeMap<PublicKey, Option<(Conn, Time, Time)>>);

impl Peers {
    pub fn new(part: &Part<'_>) -> Self {
        Self(part.settings.peers.values().map(|peer| (peer.key, None)).collect())
    }

    /// Reads a frame, if it is to or from a peer.
    pub fn read<'a>(&self, wire: &Wire<'_>, conn: Conn, bytes: &'a [u8]) -> Option<(PublicKey, Frame<'a>)> {
        let key = wire.conns().get(&conn).filter(|key| self.0.contains_key(key))?;
        Some((*key, decode(bytes).ok()?))
    }

    /// Reads a frame from a peer, and notes its clock.
    pub fn hear<'a>(&mut self, wire: &Wire<'_>, conn: Conn, bytes: &'a [u8]) -> Option<Frame<'a>> {
        let (key, frame) = self.read(wire, conn, bytes)?;
        if let Frame::Ping(clock) | Frame::Pong(clock) = frame {
            self.0.insert(key, Some((conn, clock, wire.now.time)));
        }
        Some(frame)
    }

    /// The connection to a peer, and the time on the peer's clock.
    pub fn reach(&self, wire: &Wire<'_>, peer: PublicKey) -> Option<(Conn, Time)> {
        let (conn, clock, read_at) = (*self.0.get(&peer)?)?;
        wire.conns().contains_key(&conn).then(|| (conn, clock + wire.now.time.since(read_at)))
    }

    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.0.keys().copied()
    }
}
