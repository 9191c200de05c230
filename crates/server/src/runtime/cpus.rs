//! Reads how much of their time this process's CPUs have been idle.

use std::fs;

use tallow_scheduler::Ticks;

pub fn read() -> Option<Ticks> {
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

/// The format is that of proc_stat(5), whose columns after the eighth count some time twice. The eighth is time that
/// the host took. Fewer rounds would not bring that back, so it counts for neither side.
fn add_up(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Ticks {
    let mut sum = Ticks::default();
    for (cpu, columns) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        if cpu.parse().is_ok_and(&is_allowed) {
            let ticks = || columns.split(' ').take(7).filter_map(|column| column.parse::<u64>().ok());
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
        assert_eq!(add_up(stat, |cpu| cpu == 1), Ticks { idle: 3, all: 99 });
        assert_eq!(add_up(stat, |_| true), Ticks { idle: 103, all: 200 });
    }
}
