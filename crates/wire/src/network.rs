//! What the logic asks of a network. Real sockets and the simulator both provide it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::PublicKey;

/// A connection that sends a longer frame is closed.
pub const LARGEST_FRAME: usize = 256 * 1024;

/// One authenticated connection. A process never sees the same number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Conn(pub u64);

/// Where a process listens (`host:port`), and the key that it must prove.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub key: PublicKey,
    pub address: String,
}

/// At most one connection to a key is up at a time: `Down` for the old one comes before `Up` for the new.
/// Frames arrive whole and in order, and none arrives after `Down`.
#[derive(Clone, Copy, Debug)]
pub enum NetEvent<'a> {
    Up(Conn, PublicKey),
    Frame(Conn, &'a [u8]),
    Down(Conn),
}

pub trait Network {
    /// Dials, and dials again with back-off, whenever no connection to this key is up. Both ends may.
    fn keep(&mut self, endpoint: &Endpoint);

    /// Undoes [`Network::keep`]. A connection that is up stays up.
    fn forget(&mut self, key: PublicKey);

    /// Queues a frame for the end of the round. It is dropped if the connection is gone, and a connection
    /// with too many unsent bytes is closed.
    fn send(&mut self, conn: Conn, frame: &[u8]);

    /// Makes one try at writing what is queued, and closes. No frame follows; a `Down` does.
    fn close(&mut self, conn: Conn);

    /// In a long round, this connection is written to as the round goes on, and is read last. So what it was sent
    /// can be answered within the round.
    fn expedite(&mut self, _conn: Conn) {}

    /// Marks a caller as a stranger. Strangers share a few connections and a little reading, and are closed when
    /// others need the room. A connection that this end dialled is never restricted.
    fn restrict(&mut self, _conn: Conn) {}

    /// Undoes [`Network::restrict`]. It is cheap to repeat.
    fn admit(&mut self, _conn: Conn) {}

    /// Bytes queued for this connection that the other end has had no room for.
    fn unsent(&self, conn: Conn) -> usize;
}
