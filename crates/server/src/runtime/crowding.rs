//! How busy this process's CPUs are. That is the price of a round: nothing on an idle machine, and others' time
//! on a full one.

use std::fs;
use std::time::Duration;

use tallow_wire::Time;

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

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl Crowding {
    /// The share of the CPUs' time that lately went to work, to waiting for a disk, or to the host. It is 0 on a
    /// system that does not say. Call it once a round.
    pub fn share(&mut self, now: Time) -> f64 {
        self.rounds += 1;
        if self.rounds >= SAMPLE_ROUNDS && now.since(self.read_at) >= SAMPLE {
            (self.read_at, self.rounds) = (now, 0);
            if let (Some(before), Some(after)) = (std::mem::replace(&mut self.last, read()), self.last)
                && after.all > before.all
            {
                let idle = after.idle.saturating_sub(before.idle) as f64 / (after.all - before.all) as f64;
                self.share = self.share.midpoint(1.0 - idle.min(1.0));
            }
        }
        self.share
    }
}

fn read() -> Option<Ticks> {
    Some(add_up(&fs::read_to_string("/proc/stat").ok()?, allowed_cpus()?))
}

#[cfg(target_os = "linux")]
fn allowed_cpus() -> Option<impl Fn(usize) -> bool> {
    use rustix::thread::{CpuSet, sched_getaffinity};
    let allowed = sched_getaffinity(None).ok()?;
    Some(move |cpu| cpu < CpuSet::MAX_CPU && allowed.is_set(cpu))
}

#[cfg(not(target_os = "linux"))]
fn allowed_cpus() -> Option<fn(usize) -> bool> {
    None
}

/// The format is that of proc_stat(5), whose columns after the eighth count some time twice.
fn add_up(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Ticks {
    let mut sum = Ticks::default();
    for (cpu, columns) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        if cpu.parse().is_ok_and(&is_allowed) {
            let ticks = || columns.split(' ').take(8).filter_map(|column| column.parse::<u64>().ok());
            sum.idle += ticks().nth(3).unwrap_or(0);
            sum.all += ticks().sum::<u64>();
        }
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cpus_that_the_process_may_use_count() {
        let stat =
            "cpu  91 0 5 103 1 0 0 2 7 0\ncpu0 1 0 0 100 0 0 0 0 0 0\ncpu1 90 0 5 3 1 0 0 2 7 0\nctxt 9\n";
        assert_eq!(add_up(stat, |cpu| cpu == 1), Ticks { idle: 3, all: 101 });
        assert_eq!(add_up(stat, |_| true), Ticks { idle: 103, all: 202 });
    }
}
