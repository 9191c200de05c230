//! Reads how much of their time this process's CPUs have been idle.

use std::fs;

use tallow_scheduler::Ticks;

pub fn read() -> Option<Ticks> {
    Some(add_up(&cpu_columns()?))
}

/// The ticks of each CPU that this process may use, as in proc_stat(5). Its columns after the eighth count some time twice.
pub fn cpu_columns() -> Option<Vec<[u64; 8]>> {
    Some(parse(&fs::read_to_string("/proc/stat").ok()?, allowed_cpus()?))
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

fn parse(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Vec<[u64; 8]> {
    let lines = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    let columns =
        lines.filter(|(cpu, _)| cpu.parse().is_ok_and(&is_allowed)).map(|(_, line)| line.split(' '));
    columns
        .map(|mut words| [(); 8].map(|()| words.next().and_then(|it| it.parse().ok()).unwrap_or(0)))
        .collect()
}

/// The eighth column is time that the host took. Fewer rounds would not bring that back, so it counts for neither side.
fn add_up(cpus: &[[u64; 8]]) -> Ticks {
    Ticks { idle: cpus.iter().map(|cpu| cpu[3]).sum(), all: cpus.iter().flat_map(|cpu| &cpu[..7]).sum() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cpus_that_the_process_may_use_count() {
        let stat =
            "cpu  91 0 5 103 1 0 0 2 7 0\ncpu0 1 0 0 100 0 0 0 0 0 0\ncpu1 90 0 5 3 1 0 0 2 7 0\nctxt 9\n";
        assert_eq!(add_up(&parse(stat, |cpu| cpu == 1)), Ticks { idle: 3, all: 99 });
        assert_eq!(add_up(&parse(stat, |_| true)), Ticks { idle: 103, all: 200 });
    }
}
