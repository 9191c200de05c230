//! The memory that one account's messages take, over all its connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::Bytes;
use axum::extract::ws::Message;
use tallow_ilp::btp::Packet;

const BUDGET: usize = 32 << 20;
/// About what a message's place in a queue takes.
const OVERHEAD: usize = 128;

#[derive(Clone, Default)]
pub(super) struct Meter(Arc<AtomicUsize>);

struct Counted(Vec<u8>, Meter);

impl Meter {
    /// It counts until its last copy is dropped, wherever that waits.
    pub fn message(&self, packet: &Packet<'_>) -> Message {
        let bytes = packet.encode();
        self.0.fetch_add(bytes.len() + OVERHEAD, Ordering::Relaxed);
        Message::binary(Bytes::from_owner(Counted(bytes, self.clone())))
    }

    /// No more work is taken on, and answers lose their data.
    pub fn is_spent(&self) -> bool {
        self.0.load(Ordering::Relaxed) >= BUDGET
    }

    /// Even the smallest messages are too many.
    pub fn is_overrun(&self) -> bool {
        self.0.load(Ordering::Relaxed) >= BUDGET * 2
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.0.fetch_sub(self.0.len() + OVERHEAD, Ordering::Relaxed);
    }
}
