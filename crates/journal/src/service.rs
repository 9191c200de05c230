//! The contract between a process's logic and its driver, which is the server or the simulator.

use tallow_wire::{Conn, NetEvent, Network, Now, Time};

use crate::Disk;

/// The world, as a driver lends it for one call.
pub struct Io<'a> {
    pub now: Now,
    pub net: &'a mut dyn Network,
    pub disk: &'a mut dyn Disk,
}

/// A sketch of a set of connections, which fall into 64 places.
#[derive(Clone, Copy, Default)]
pub struct Heard(u64);

impl Heard {
    pub fn and(self, conn: Conn) -> Self {
        // Fibonacci hashing, since numbers may be any multiple apart.
        Self(self.0 | 1 << (conn.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58))
    }

    pub fn and_all(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    pub fn places(self) -> u32 {
        self.0.count_ones()
    }
}

/// A [`Process`](crate::Process) or a [`Mirror`](crate::Mirror).
///
/// A driver calls `start`, then runs rounds: any number of `on_net`, then one `end_round`, then it writes to its
/// sockets. A round is due after `start`, after a network event or a disk completion, and at the deadline.
pub trait Service {
    /// Reads the disk.
    fn start(&mut self, io: &mut Io<'_>);

    fn on_net(&mut self, io: &mut Io<'_>, event: NetEvent<'_>);

    /// Starts to commit what need not wait for the round's end. A driver may call it between events, in a long round.
    fn commit_early(&mut self, _: &mut Io<'_>) {}

    fn end_round(&mut self, io: &mut Io<'_>);

    /// Whether a commit is in flight, and too few copies have answered for a round to end it.
    fn awaits_copies(&self) -> bool {
        false
    }

    /// The connections whose commits have come by way of a gateway, since the last call.
    fn take_carried(&mut self) -> Heard {
        Heard::default()
    }

    /// Until then it needs no round, whatever comes. A driver may use that to give one round to several events.
    fn dozes_until(&self) -> Option<Time> {
        None
    }

    /// It may lie in the past, which asks for another round at once.
    fn deadline(&self) -> Option<Time>;

    /// Whether it has caught up, and answers.
    fn is_ready(&self) -> bool;

    /// Whether it has committed anything since it became ready.
    fn has_committed(&self) -> bool {
        false
    }

    /// Why the process must exit, if it must. The driver checks this before it writes to its sockets.
    fn halted(&self) -> Option<&str>;
}
