//! Framed TLS connections with pinned keys, for one thread that works in rounds.
//!
//! A round is [`Transport::wait`], [`Transport::deliver`] again for as long as [`Transport::read_more`] finds any,
//! any number of sends, then [`Transport::flush`].
//! Both ends prove an Ed25519 key. Whether a key is welcome is for the caller to say, by closing or restricting.

mod arrivals;
mod client;
mod connection;
mod crew;
mod dialler;
mod eviction;
mod expedited;
mod files;
mod greeting;
mod listener;
mod lookups;
mod passes;
mod pulse;
mod resolver;
mod shortcut;
mod sockets;
mod strangers;
mod stream;
mod tls;

use std::io;
use std::time::Duration;

use tallow_wire::{NetEvent, Network};

pub use client::Client;
pub use connection::{Fault, MAX_UNSENT};
pub use crew::Crew;
pub use eviction::{EvictionQueue, Source};
pub use files::FileLimit;
pub use greeting::Capabilities;
pub use listener::listen;
pub use lookups::Lookups;
pub use sockets::{FIRST_SHARED_TOKEN, Sockets};

/// Takes a round's events, and may answer them at once.
pub type Receiver<'a> = dyn FnMut(&mut dyn Network, NetEvent<'_>) + 'a;

/// What ended a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Woken {
    /// The time ran out.
    Nothing,
    /// Nothing but what [`Transport::wait_expedited`] waits for.
    Expedited,
    Other,
}

/// A network as the loop that drives it sees it.
pub trait Transport: Network {
    /// Sleeps until something arrives, a waker is called or the time is up, and reads the first of what is ready.
    fn wait(&mut self, timeout: Option<Duration>) -> io::Result<Woken>;

    /// The same, but only for expedited connections and the expedited waker. It reads nothing else, and returns
    /// false if the time ran out.
    fn wait_expedited(&mut self, timeout: Duration) -> io::Result<bool>;

    /// Reads the next of the connections that were ready, and returns whether there is anything to deliver.
    /// Those that a round leaves unread come first in the next.
    fn read_more(&mut self) -> bool;

    /// Hands over what has been read.
    fn deliver(&mut self, receiver: &mut Receiver<'_>);

    /// Writes once to each connection that has frames queued.
    fn flush(&mut self);
}
