//! What the system says of a process, and where it may run.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::fs::{Advice, fadvise};
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity};

const COLD_EVERY: Duration = Duration::from_millis(100);
const MIB: f64 = (1 << 20) as f64;

/// A child that is stopped when this is dropped.
pub struct Started(pub Child);

impl Drop for Started {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).ok();
            self.0.wait().ok();
        }
    }
}

/// The CPUs that this process may use, as lists for `taskset`.
pub struct Cpus {
    pub node: String,
    pub others: String,
}

impl Cpus {
    /// The first `count` are the node's. If that is odd the next is left idle, since it may be the other half of a core.
    pub fn divide(count: usize) -> anyhow::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let cpus = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).map(|cpu| cpu.to_string());
        let (cpus, kept) = (cpus.collect::<Vec<_>>(), count.next_multiple_of(2));
        ensure!(cpus.len() > kept, "this needs at least {} CPUs", kept + 1);
        Ok(Self { node: cpus[..count].join(","), others: cpus[kept..].join(",") })
    }
}

/// All its threads, and so all that they start.
pub fn pin(pid: u32, cpus: &str) -> anyhow::Result<()> {
    let status =
        Command::new("taskset").args(["-apc", cpus, &pid.to_string()]).stdout(Stdio::null()).status();
    ensure!(status.context("cannot run taskset")?.success(), "cannot move process {pid} to CPUs {cpus}");
    Ok(())
}

pub struct Usage {
    pub cpu_s: f64,
    pub resident_mib: f64,
    /// By name. The logic's thread has the program's.
    thread_s: BTreeMap<String, f64>,
}

impl Usage {
    pub fn of(pid: u32) -> anyhow::Result<Self> {
        let (mut usage, _) = Self::read(Path::new(&format!("/proc/{pid}")))?;
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        for (thread, name) in threads.filter_map(|thread| Self::read(&thread.path()).ok()) {
            *usage.thread_s.entry(name).or_default() += thread.cpu_s;
        }
        Ok(usage)
    }

    /// The microseconds that each of `count` things has taken since `before`: in all, and on each busy thread.
    pub fn describe_each(&self, before: &Self, count: u64) -> String {
        let each = |seconds: f64| seconds * 1e6 / count as f64;
        let threads = (self.thread_s.iter())
            .map(|(name, seconds)| (name, each(seconds - before.thread_s.get(name).unwrap_or(&0.0))))
            .filter(|(_, micros)| *micros >= 0.1)
            .map(|(name, micros)| format!("{name} {micros:.1}"));
        format!("{:.1} µs each ({})", each(self.cpu_s - before.cpu_s), threads.collect::<Vec<_>>().join(", "))
    }

    /// Of a process or a thread, with its name.
    fn read(folder: &Path) -> anyhow::Result<(Self, String)> {
        let line = fs::read_to_string(folder.join("stat"))?;
        let (name, rest) = line.split_once('(').and_then(|it| it.1.rsplit_once(')')).context("no name")?;
        let after_name: Vec<_> = rest.split_whitespace().collect();
        // Numbered as in proc_pid_stat(5).
        let field = |number: usize| after_name[number - 3].parse::<f64>();
        let usage = Self {
            cpu_s: (field(14)? + field(15)?) / clock_ticks_per_second() as f64,
            resident_mib: field(24)? * page_size() as f64 / MIB,
            thread_s: BTreeMap::new(),
        };
        Ok((usage, name.into()))
    }
}

/// Keeps a folder's files out of the page cache, as if they were far larger than the memory.
pub fn keep_cold(folder: &Path) -> ! {
    loop {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        for file in entries.flat_map(|entry| fs::File::open(entry.path())) {
            fadvise(file, 0, None, Advice::DontNeed).ok();
        }
        std::thread::sleep(COLD_EVERY);
    }
}

pub fn mib_in(path: &Path) -> f64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| mib_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0.0, |file| file.len() as f64 / MIB),
    }
}
