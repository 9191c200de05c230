//! A histogram of durations that is small and quick enough to keep for every link.

use std::time::Duration;

/// The upper bound of each bucket but the last.
const BOUNDS_US: [u64; 15] = [
    500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000,
    5_000_000, 10_000_000, 30_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Timings {
    sum_us: u64,
    counts: [u64; BOUNDS_US.len() + 1],
}

impl Timings {
    pub fn add(&mut self, took: Duration) {
        let micros = u64::try_from(took.as_micros()).unwrap_or(u64::MAX);
        self.sum_us = self.sum_us.saturating_add(micros);
        self.counts[BOUNDS_US.partition_point(|bound| *bound < micros)] += 1;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// Each bucket's upper bound, if it has one, and its own count.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> + use<> {
        BOUNDS_US.into_iter().map(|bound| Some(Duration::from_micros(bound))).chain([None]).zip(self.counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_belongs_to_its_own_bucket_and_the_last_has_none() {
        let mut timings = Timings::default();
        [1_000, 1_001, 31_000_000].map(Duration::from_micros).into_iter().for_each(|took| timings.add(took));
        let used = Vec::from_iter(timings.buckets().filter(|(_, count)| *count > 0));
        let up_to = |micros| (Some(Duration::from_micros(micros)), 1);
        assert_eq!(used, [up_to(1_000), up_to(2_500), (None, 1)]);
        assert_eq!((timings.count(), timings.sum()), (3, Duration::from_micros(31_002_001)));
    }
}
