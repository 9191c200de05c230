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
    /// There is none until the second reading.
    share: Option<f64>,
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
        // On a full machine, that many rounds take seconds, for which a new process would act as on an idle one.
        let is_wanted = self.rounds >= SAMPLE_ROUNDS || self.share.is_none();
        if is_wanted && now.since(self.read_at) >= SAMPLE {
            (self.read_at, self.rounds) = (now, 0);
            if let (Some(before), Some(after)) = (std::mem::replace(&mut self.last, read()), self.last)
                && after.all > before.all
            {
                let idle = after.idle.saturating_sub(before.idle) as f64 / (after.all - before.all) as f64;
                let busy = 1.0 - idle.min(1.0);
                // A backlog grows for as long as a surge is doubted.
                self.share =
                    Some(if busy >= CROWDED { busy } else { busy.midpoint(self.share.unwrap_or(0.0)) });
            }
        }
        self.share.unwrap_or(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_process_finds_its_machine_full_however_few_rounds_it_gets() {
        let mut crowding = Crowding::default();
        let shares =
            [1, 2].map(|n| crowding.share(Time(0) + SAMPLE * n, || Some(Ticks { idle: 0, all: n.into() })));
        assert_eq!(shares, [0.0, 1.0]);
    }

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
