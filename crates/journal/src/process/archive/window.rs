//! How much of the archive may be on its way to one mirror.
//!
//! Commits share the connection and wait behind it. So, as in LEDBAT (RFC 6817), the window grows while the link
//! takes it without a queue, and shrinks when one forms.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_wire::Time;

use crate::protocol::{MAX_WINDOW_BYTES, PIECE_BYTES};

const TARGET_QUEUE: Duration = Duration::from_millis(50);

pub struct Window {
    /// How far the mirror's archive will reach once all that was sent is durable.
    pub sent: u64,
    durable: u64,
    size: u64,
    /// Where each piece ends, and when it left.
    in_flight: VecDeque<(u64, Time)>,
    quickest: Duration,
}

impl Window {
    pub fn new(durable: u64) -> Self {
        Self {
            sent: durable,
            durable,
            size: PIECE_BYTES,
            in_flight: VecDeque::new(),
            quickest: Duration::MAX,
        }
    }

    pub fn has_room(&self) -> bool {
        self.sent - self.durable < self.size
    }

    pub fn send(&mut self, now: Time, length: u64) {
        self.sent += length;
        self.in_flight.push_back((self.sent, now));
    }

    pub fn acknowledge(&mut self, now: Time, durable: u64, round_trip: Duration) {
        while let Some((end, sent_at)) = self.in_flight.pop_front_if(|(end, _)| *end <= durable) {
            let (length, took) = (end - self.durable, now.since(sent_at));
            (self.durable, self.quickest) = (end, self.quickest.min(took).max(round_trip));
            let size = match took <= self.quickest + TARGET_QUEUE {
                true => self.size + length,
                false => self.size.saturating_sub(length / 2),
            };
            self.size = size.clamp(PIECE_BYTES, MAX_WINDOW_BYTES);
        }
    }
}
