//! How busy this process's CPUs are. That is the price of a round: nothing on an idle machine, and others' time
//! on a full one.

use std::time::Duration;

use tallow_wire::Time;

use super::CROWDED;

/// A reading waits for both of these, so that a process at rest hardly ever takes one.
const SAMPLE: Duration = Duration::from_millis(250);
const SAMPLE_ROUNDS: u32 = 24;

#[derive(Default)]
pub struct Crowding {
    read_at: Time,
    rounds: u32,
    last: Option<Ticks>,
    share: f64,
}

/// The CPUs' time so far, in any unit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ticks {
    pub idle: u64,
    pub all: u64,
}

impl Crowding {
    /// The share of the CPUs' time that lately went to work, or to waiting for a disk. It is 0 on a
    /// system that does not say. Call it once a round.
    pub fn share(&mut self, now: Time, read: impl FnOnce() -> Option<Ticks>) -> f64 {
        self.rounds += 1;
        if self.rounds >= SAMPLE_ROUNDS && now.since(self.read_at) >= SAMPLE {
            (self.read_at, self.rounds) = (now, 0);
            if let (Some(before), Some(after)) = (std::mem::replace(&mut self.last, read()), self.last)
                && after.all > before.all
            {
                let idle = after.idle.saturating_sub(before.idle) as f64 / (after.all - before.all) as f64;
                let busy = 1.0 - idle.min(1.0);
                // A backlog grows for as long as a surge is doubted.
                self.share = if busy >= CROWDED { busy } else { self.share.midpoint(busy) };
            }
        }
        self.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_machine_is_believed_at_once_and_any_other_reading_by_half() {
        let (mut crowding, mut now, mut ticks) = (Crowding::default(), Time(0), Ticks::default());
        let share_after = |idle: u64| {
            (now, ticks) = (now + SAMPLE, Ticks { idle: ticks.idle + idle, all: ticks.all + 100 });
            (0..SAMPLE_ROUNDS).fold(0.0, |_, _| crowding.share(now, || Some(ticks)))
        };
        assert_eq!([100, 50, 0, 100].map(share_after), [0.0, 0.25, 1.0, 0.5]);
    }
}
