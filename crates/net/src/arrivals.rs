//! What has been read and not yet delivered, in one buffer.

use std::ops::Range;

use tallow_wire::{Conn, NetEvent, PublicKey};

/// Reading pauses at this much, so that frames are delivered while they are still in the processor's cache.
const ENOUGH_BYTES: usize = 32 << 10;
/// A buffer that one busy connection grew past this is not kept.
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

    pub fn has_enough(&self) -> bool {
        self.bytes.len() >= ENOUGH_BYTES
    }

    pub fn clear(&mut self) {
        self.events.clear();
        self.events.shrink_to(KEPT_BYTES / size_of::<Arrival>());
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
    }
}
