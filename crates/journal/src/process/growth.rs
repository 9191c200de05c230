//! How long the own disk will last, at the rate at which the history has lately grown.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::Time;

use crate::Disk;

const SAMPLED_EVERY: Duration = Duration::from_secs(5);
/// The rate is that of the last one to two of these, so that a busy hour does not pass for a day.
const DAY: Duration = Duration::from_secs(24 * 3_600);
/// Nor does a burst just after the start.
const SHORTEST_SPAN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    pub free_bytes: u64,
    /// By the archive and its index.
    pub bytes_per_day: u64,
}

impl DiskStatus {
    /// Infinite while the history does not grow.
    pub fn days_left(self) -> f64 {
        if self.free_bytes == 0 { 0.0 } else { self.free_bytes as f64 / self.bytes_per_day as f64 }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    used: u64,
}

#[derive(Default)]
pub struct Growth {
    /// One from over a day ago if there is any, the one that will take its place, and the latest.
    samples: Option<[Sample; 3]>,
    free_bytes: u64,
}

impl Growth {
    /// `used` is what the history takes of the disk.
    pub fn observe(&mut self, now: Time, disk: &mut dyn Disk, used: impl FnOnce() -> u64) {
        if self.samples.is_some_and(|[.., latest]| now < latest.at + SAMPLED_EVERY) {
            return;
        }
        let latest = Sample { at: now, used: used() };
        let [old, next, _] = self.samples.unwrap_or([latest; 3]);
        self.samples = Some(if now < next.at + DAY { [old, next, latest] } else { [next, latest, latest] });
        self.free_bytes = disk.free_bytes();
    }

    pub fn status(&self) -> Option<DiskStatus> {
        let [old, _, latest] = self.samples?;
        let days = latest.at.since(old.at).max(SHORTEST_SPAN).div_duration_f64(DAY);
        let bytes_per_day = (latest.used.saturating_sub(old.used) as f64 / days) as u64;
        Some(DiskStatus { free_bytes: self.free_bytes, bytes_per_day })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::MemoryDisk;

    #[test]
    fn the_days_left_follow_the_last_two_days() {
        let (mut growth, mut disk) = (Growth::default(), MemoryDisk::default());
        disk.capacity = Some(1_000);
        let days_left = [0, 100, 200, 210, 220, 220].into_iter().zip(0..).map(|(used, day)| {
            growth.observe(Time(0) + DAY * day, &mut disk, || used);
            growth.status().unwrap().days_left()
        });
        assert_eq!(Vec::from_iter(days_left), [f64::INFINITY, 10.0, 10.0, 100.0, 100.0, f64::INFINITY]);
    }
}
