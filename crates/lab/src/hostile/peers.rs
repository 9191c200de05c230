//! What an act needs to know of its node's peers in order to send bundles of its own.

use std::collections::BTreeMap;

use tallow_engine::frame::Frame;
use tallow_wire::{Conn, PublicKey, Time, decode};

use super::Part;
use crate::kind::Kind;
use crate::layer::Wire;

/// For each peer, the last reading of its clock: the connection, the peer's time and our own.
pub struct Peers(BTreeMap<PublicKey, Option<(Conn, Time, Time)>>);

impl Peers {
    pub fn new(part: &Part<'_>) -> Self {
        Self(part.settings.peers.values().map(|peer| (peer.key, None)).collect())
    }

    /// The peer at the other end of a connection, unless that is a hub.
    pub fn at(&self, wire: &Wire<'_>, conn: Conn) -> Option<PublicKey> {
        wire.conns().get(&conn).copied().filter(|key| self.0.contains_key(key))
    }

    /// Notes a peer's clock, if the frame shows it.
    pub fn hear(&mut self, wire: &Wire<'_>, conn: Conn, bytes: &[u8]) {
        if Kind::is_among(&[Kind::Ping, Kind::Pong], bytes)
            && let Some(key) = self.at(wire, conn)
            && let Ok(Frame::Ping(clock) | Frame::Pong(clock)) = decode(bytes)
        {
            self.0.insert(key, Some((conn, clock, wire.now.time)));
        }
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
