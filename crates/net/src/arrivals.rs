//! What one round has read, in one buffer.

use std::ops::Range;

use tallow_wire::{Conn, NetEvent, PublicKey};

/// A buffer that one busy round grew past this is not kept for the next.
const KEPT_BYTES: usize = 256 << 10;

enum Arrival {
    Up(Conn, PublicKey),
    Frame(Conn, Range<usize>),
    Down(Conn),
}

#[derive(Default)]
pub struct Arrivals {
    events: Vec<Arrival>,
    bytes: Vec<u8>,
}

impl Arrivals {
    pub fn push(&mut self, event: NetEvent<'_>) {
        self.events.push(match event {
            NetEvent::Up(conn, key) => Arrival::Up(conn, key),
            NetEvent::Down(conn) => Arrival::Down(conn),
            NetEvent::Frame(conn, frame) => {
                let start = self.bytes.len();
                self.bytes.extend_from_slice(frame);
                Arrival::Frame(conn, start..self.bytes.len())
            }
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = NetEvent<'_>> {
        self.events.iter().map(|arrival| match arrival {
            Arrival::Up(conn, key) => NetEvent::Up(*conn, *key),
            Arrival::Frame(conn, range) => NetEvent::Frame(*conn, &self.bytes[range.clone()]),
            Arrival::Down(conn) => NetEvent::Down(*conn),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn clear(&mut self) {
        self.events.clear();
        self.events.shrink_to(KEPT_BYTES / size_of::<Arrival>());
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
    }
}
