//! What the system says of a process, and where it may run.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, bail, ensure};
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity};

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
    /// The first is the node's. The second is left idle, since it may be the other half of that core.
    pub fn divide() -> anyhow::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let cpus = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).map(|cpu| cpu.to_string());
        match &cpus.collect::<Vec<_>>()[..] {
            [node, _idle, others @ ..] if !others.is_empty() => {
                Ok(Self { node: node.clone(), others: others.join(",") })
            }
            _ => bail!("this needs at least 3 CPUs"),
        }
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
}

impl Usage {
    pub fn of(pid: u32) -> anyhow::Result<Self> {
        let line = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let after_name: Vec<_> = line.rsplit_once(')').context("no name")?.1.split_whitespace().collect();
        // Numbered as in proc_pid_stat(5).
        let field = |number: usize| after_name[number - 3].parse::<f64>();
        Ok(Self {
            cpu_s: (field(14)? + field(15)?) / clock_ticks_per_second() as f64,
            resident_mib: field(24)? * page_size() as f64 / MIB,
        })
    }
}

pub fn mib_in(path: &Path) -> f64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| mib_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0.0, |file| file.len() as f64 / MIB),
    }
}
