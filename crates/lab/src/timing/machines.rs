//! What the machines spent the measured time on, by their kernels' counters.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Seen, Spread};
use crate::plan::Instance;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Empty where the system does not tell.
    pub periods: Vec<Period>,
    /// Only in a timed run.
    pub processes: BTreeMap<Instance, Threads>,
    pub launcher: Threads,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    /// From the start of the measured time.
    pub from: Duration,
    pub length: Duration,
    /// Of the cores that the run may use.
    pub ticks: Ticks,
    pub cores: usize,
    /// Of the whole machine.
    pub disk_writes: u64,
    pub disk_bytes: u64,
    pub segments: u64,
    pub segments_resent: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ticks {
    pub computing: u64,
    pub kernel: u64,
    pub disk: u64,
    pub idle: u64,
    pub stolen: u64,
}

/// A process's threads. Its main one runs the logic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Threads {
    pub ran: Duration,
    /// For a core.
    pub waited: Duration,
    pub slices: u64,
    pub main_ran: Duration,
    pub main_waited: Duration,
}

/// The share of each machine's time that its host gave to others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stolen {
    #[serde(flatten)]
    pub spread: Spread,
    pub by_machine: BTreeMap<usize, f64>,
}

impl Stolen {
    pub fn of(machines: &[(usize, Seen)]) -> Option<Self> {
        let share = |(machine, seen): &(usize, Seen)| Some((*machine, seen.usage.share(|it| it.stolen)?));
        let by_machine = BTreeMap::from_iter(machines.iter().filter_map(share));
        Some(Self { spread: Spread::of(by_machine.values().copied())?, by_machine })
    }
}

impl Usage {
    pub(super) fn seconds(&self) -> f64 {
        self.periods.iter().map(|period| period.length.as_secs_f64()).sum()
    }

    pub(super) fn share(&self, part: impl Fn(&Ticks) -> u64) -> Option<f64> {
        let sum =
            |of: &dyn Fn(&Ticks) -> u64| self.periods.iter().map(|it| of(&it.ticks)).sum::<u64>() as f64;
        Some(sum(&part) / sum(&Ticks::all)).filter(|share| share.is_finite())
    }

    pub(super) fn per_s(&self, count: impl Fn(&Period) -> u64) -> Option<f64> {
        Some(self.periods.iter().map(count).sum::<u64>() as f64 / self.seconds()).filter(|it| it.is_finite())
    }
}

impl Ticks {
    pub fn all(&self) -> u64 {
        self.computing + self.kernel + self.disk + self.idle + self.stolen
    }
}

/// The kernel's count of waits for the disk can go back.
impl Sub for Ticks {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            computing: self.computing.saturating_sub(earlier.computing),
            kernel: self.kernel.saturating_sub(earlier.kernel),
            disk: self.disk.saturating_sub(earlier.disk),
            idle: self.idle.saturating_sub(earlier.idle),
            stolen: self.stolen.saturating_sub(earlier.stolen),
        }
    }
}

impl AddAssign for Threads {
    fn add_assign(&mut self, other: Self) {
        self.ran += other.ran;
        self.waited += other.waited;
        self.slices += other.slices;
        self.main_ran += other.main_ran;
        self.main_waited += other.main_waited;
    }
}
