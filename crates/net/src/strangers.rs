//! The small share of connections and of reading that goes to callers whom the logic does not know.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_wire::{Budget, Conn, Time};

use crate::eviction::{EvictionQueue, Source};
use crate::files::FileLimit;

/// Of each kind: handshakes, and connections that are up.
const MAX_STRANGERS: usize = 1024;
/// A hub's standby is watched by every member, and cannot tell those from strangers.
const MAX_WATCHERS: usize = 14_336;
/// What one turn reads from a stranger.
pub const TURN_BYTES: usize = 512;
/// The first turn needs no waiting, and is longer, so that a caller can say who it is amid a flood.
pub const FIRST_TURN_BYTES: usize = 2048;
const TURNS_PER_SECOND: u32 = 400;
const TURNS_AT_ONCE: u32 = 64;
/// Turns are dealt in groups, so that strangers do not keep an idle process awake.
const PAUSE: Duration = Duration::from_millis(50);

pub struct Strangers {
    max: usize,
    /// Callers that have proved no key yet. The oldest goes first.
    pub handshakes: EvictionQueue<Conn, Source, Time>,
    /// Up, with a key that the logic does not know. The oldest goes first.
    pub restricted: EvictionQueue<Conn, Source, Time>,
    /// Those that wait to hear this instance take over. They send nothing.
    pub watchers: EvictionQueue<Conn, Source, Time>,
    max_watchers: usize,
    /// Those with something to read, in turn.
    waiting: VecDeque<Conn>,
    turns: Budget,
    next_deal: Time,
}

impl Strangers {
    pub fn new(files: FileLimit) -> Self {
        Self {
            max: files.share(8, MAX_STRANGERS),
            handshakes: EvictionQueue::default(),
            restricted: EvictionQueue::default(),
            watchers: EvictionQueue::default(),
            max_watchers: files.share(2, MAX_WATCHERS),
            waiting: VecDeque::new(),
            turns: Budget::new(TURNS_PER_SECOND, TURNS_AT_ONCE),
            next_deal: Time(0),
        }
    }

    /// A connection that is over the strangers' share.
    pub fn excess(&self) -> Option<Conn> {
        let handshake = self.handshakes.victim().filter(|_| self.handshakes.count() > self.max);
        let watcher = self.watchers.victim().filter(|_| self.watchers.count() > self.max_watchers);
        handshake.or(self.restricted.victim().filter(|_| self.restricted.count() > self.max)).or(watcher)
    }

    /// The connection to close when the process has room for no more.
    pub fn victim(&self) -> Option<Conn> {
        self.restricted.victim().or(self.watchers.victim()).or(self.handshakes.victim())
    }

    /// Returns whether it was waiting for a turn.
    pub fn remove(&mut self, conn: Conn) -> bool {
        self.handshakes.remove(conn);
        self.watchers.remove(conn);
        let was_restricted = self.restricted.remove(conn);
        let place = was_restricted.then(|| self.waiting.iter().position(|other| *other == conn));
        place.flatten().and_then(|place| self.waiting.remove(place)).is_some()
    }

    pub fn wait_for_turn(&mut self, conn: Conn) {
        self.waiting.push_back(conn);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.waiting.front().map(|_| self.next_deal)
    }

    pub fn next_turn(&mut self, now: Time) -> Option<Conn> {
        self.deadline().filter(|due| *due <= now)?;
        if self.turns.take(now, 1) {
            return self.waiting.pop_front();
        }
        self.next_deal = now + PAUSE;
        None
    }
}
