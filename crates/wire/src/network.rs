//! What the logic asks of a network. Real sockets and the simulator both provide it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::PublicKey;

/// A connection that sends a longer frame is closed.
pub const LARGEST_FRAME: usize = 256 * 1024;

/// One authenticated connection. A process never sees the same number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Conn(pub u64);

/// A primary and its standbys together.
pub const MAX_INSTANCES: u8 = 7;

/// Where a process listens (`host:port`), and the key that it must prove. One that has standbys has an address for
/// each instance, with commas between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub key: PublicKey,
    pub address: String,
}

impl Endpoint {
    /// Says what is wrong with an address that could never be dialled.
    pub fn check_address(address: &str) -> Result<(), String> {
        let has_port =
            |(host, port): (&str, &str)| !host.is_empty() && port.parse().is_ok_and(|it: u16| it > 0);
        match address.split(',').map(str::trim).find(|one| !one.rsplit_once(':').is_some_and(has_port)) {
            Some(one) => Err(format!("the address {one:?} is not a host:port, such as node.example:7700")),
            None => Ok(()),
        }
    }
}

/// One of several processes that share a key: a primary, or a standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instance {
    /// From 1 to [`MAX_INSTANCES`]. No two that run have the same.
    pub number: u8,
    /// The epoch under which it serves. A standby has none.
    pub epoch: Option<u64>,
    /// Those of all the instances, as in an [`Endpoint`].
    pub addresses: String,
}

impl PublicKey {
    /// The name of one instance of this key, and the way back from it. Number 0 is the key itself.
    ///
    /// Nobody holds a key that differs from another's in three bits, so a name cannot be taken for a stranger's.
    pub fn of_instance(mut self, number: u8) -> Self {
        self.0[31] ^= number & MAX_INSTANCES;
        self
    }

    /// The names of all its instances lie in this range.
    pub fn instances(self) -> RangeInclusive<Self> {
        let first = self.of_instance(self.0[31]);
        first..=first.of_instance(MAX_INSTANCES)
    }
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

    /// Reads nothing more from the connection, so that its other end is held back. Frames that were read already may
    /// still follow, and so does its `Down`.
    fn ignore(&mut self, _conn: Conn) {}

    /// In a long round, this connection is written to as the round goes on, and is read last. So what it was sent
    /// can be answered within the round.
    fn expedite(&mut self, _conn: Conn) {}

    /// Marks a caller as a stranger. Strangers share a few connections and a little reading, and are closed when
    /// others need the room. A connection that this end dialled is never restricted.
    fn restrict(&mut self, _conn: Conn) {}

    /// Undoes [`Network::restrict`]. It is cheap to repeat.
    fn admit(&mut self, _conn: Conn) {}

    /// Says which instance this process is. It takes no callers until it has an epoch. Those who dial its key then
    /// leave any instance with an earlier one. While a round of its own drags on, its expedited connections may get empty frames.
    fn announce(&mut self, _instance: &Instance) {}

    /// From now on each instance of a caller's key has a connection of its own, under [`PublicKey::of_instance`].
    fn tell_instances_apart(&mut self) {}

    /// Bytes queued for this connection that the other end has had no room for.
    fn unsent(&self, conn: Conn) -> usize;
}
