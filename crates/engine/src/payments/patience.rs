//! Tells trouble that lasts from a hiccup.

use std::time::Duration;

use tallow_wire::{Budget, Time};

/// In microseconds a second: trouble may take up a fifth of the time.
const TOLERATED: u32 = 200_000;
/// Patience returns this long after the trouble was last too much.
const CALM: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Patience {
    left: Budget,
    looked_at: Time,
    returns_at: Time,
}

impl Patience {
    /// Trouble may last for `longest` at a time.
    pub fn new(longest: Duration) -> Self {
        Self { left: Budget::new(TOLERATED, micros(longest)), looked_at: Time(0), returns_at: Time(0) }
    }

    /// There has been trouble for the last `span`. What an earlier call covered does not count again.
    pub fn wear(&mut self, now: Time, span: Duration) {
        let span = span.min(now.since(std::mem::replace(&mut self.looked_at, now)));
        if !span.is_zero() && !self.left.take(now, micros(span)) {
            self.returns_at = now + CALM;
        }
    }

    pub fn is_lost(&self, now: Time) -> bool {
        now < self.returns_at
    }
}

fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}
