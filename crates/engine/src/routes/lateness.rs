//! How much later than usual money comes back through a node. It is one signal for all that makes a hop slow.
//!
//! Its averages go by time and not by count, or a busy sender would take a slow relay for the usual within
//! milliseconds, and one hiccup for a hundred. Probes are not timed: they wait for no commit, and a hop can favour them.

use std::time::Duration;

use tallow_wire::Time;

/// The usual delay is about that of this long, or of this many deliveries if those take longer.
const USUAL_OVER: (Duration, f32) = (Duration::from_secs(16), 32.0);
/// The same for a node's lateness.
const LATE_OVER: (Duration, f32) = (Duration::from_secs(1), 2.0);
/// A delivery is late beyond the mean and this many mean deviations. So distances that vary make nothing late.
const DEVIATIONS: f32 = 2.0;
/// A node that is avoided cannot show that it has recovered, so it is tried again once this has worn its toll down.
const HALF_LIFE: Duration = Duration::from_secs(16);
/// Less costs nothing, so that a calm mesh has no tolls.
const NOISE_MS: f32 = 10.0;
const PPM_PER_MS: f32 = 100.0;
/// Its toll is then the default slippage, beyond which no other route would do.
const MOST_MS: f32 = 110.0;

/// How long a bundle of money has been away.
#[derive(Clone, Copy, Debug)]
pub enum Trip {
    Took(Duration),
    /// It is overdue.
    Lasts(Duration),
}

/// Of all this node's deliveries, in milliseconds.
#[derive(Default)]
pub(super) struct Usual {
    mean: f32,
    deviation: f32,
    samples: f32,
    at: Time,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Lateness {
    ms: f32,
    at: Time,
}

fn millis(span: Duration) -> f32 {
    span.as_secs_f32() * 1e3
}

/// What a sample weighs that comes `gap` after the last.
fn weight(gap: Duration, (span, samples): (Duration, f32)) -> f32 {
    gap.div_duration_f32(span).min(samples.recip())
}

impl Usual {
    /// A few samples say little, so there is room to spare until there are more.
    fn limit(&self) -> f32 {
        self.mean + DEVIATIONS * self.deviation + self.mean / self.samples
    }

    pub fn excess_ms(&self, took: Duration) -> f32 {
        if self.samples == 0.0 { 0.0 } else { (millis(took) - self.limit()).max(0.0) }
    }

    pub fn add(&mut self, now: Time, took: Duration) {
        let sample = if self.samples == 0.0 { millis(took) } else { millis(took).min(2.0 * self.limit()) };
        self.samples += 1.0;
        let weight = weight(now.since(self.at), USUAL_OVER).max(self.samples.recip());
        self.mean += weight * (sample - self.mean);
        self.deviation += weight * ((sample - self.mean).abs() - self.deviation);
        self.at = now;
    }
}

impl Lateness {
    fn ms(self, now: Time) -> f32 {
        self.ms * (-now.since(self.at).div_duration_f32(HALF_LIFE)).exp2()
    }

    /// How likely the node is to be why a path was late, against the others on it.
    pub fn suspicion(self, now: Time) -> f32 {
        self.ms(now) + NOISE_MS
    }

    pub fn add(&mut self, now: Time, excess_ms: f32) {
        let before = self.ms(now);
        let ms = before + weight(now.since(self.at), LATE_OVER) * (excess_ms - before);
        *self = Self { ms: ms.min(MOST_MS), at: now };
    }

    pub fn is_high(self, now: Time) -> bool {
        self.ms(now) > MOST_MS / 2.0
    }

    /// In parts per million, for what is clearly beyond the `common` lateness. A search asks at every edge.
    pub fn toll(self, now: Time, common: Self) -> u32 {
        if self.ms <= NOISE_MS {
            return 0;
        }
        ((self.ms(now) - 2.0 * common.ms(now) - NOISE_MS) * PPM_PER_MS) as u32
    }
}
