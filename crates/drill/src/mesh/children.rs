//! The processes that a launcher started. It signals no others, and none of them outlives it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, Signal, getppid, kill_process};
use tallow_lab::plan::Instance;

/// Gives a child the id of its launcher.
const LAUNCHER: &str = "TALLOW_LAUNCHER";

/// A child stays in here until it is reaped, so its id cannot have gone to another process.
#[derive(Default)]
pub struct Children(BTreeMap<Instance, Child>);

#[derive(Clone, Copy, Debug)]
pub struct CpuTime {
    /// Of the launcher and of all its children, living or dead.
    pub all: Duration,
    pub launcher: Duration,
}

/// Has the system kill this process when its launcher dies, however that dies. Without a launcher it does nothing.
pub fn tether() -> anyhow::Result<()> {
    let Ok(launcher) = std::env::var(LAUNCHER) else { return Ok(()) };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(getppid()).to_string() == launcher, "the launcher has gone");
    Ok(())
}

/// Runs this program again. The child is tied to the calling thread, so call it on one that lasts.
pub fn spawn(process: Instance, arguments: &[OsString], log: &Path) -> anyhow::Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    Command::new(std::env::current_exe()?)
        .args(arguments)
        .env(LAUNCHER, std::process::id().to_string())
        // Ctrl-C reaches only the launcher, which stops the others in order.
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn()
        .with_context(|| format!("cannot start {process}"))
}

impl Children {
    pub fn add(&mut self, process: Instance, child: Child) {
        assert!(self.0.insert(process, child).is_none(), "{process} was started twice");
    }

    pub fn id(&self, process: impl Into<Instance>) -> Option<u32> {
        self.0.get(&process.into()).map(Child::id)
    }

    pub fn ids(&self) -> impl Iterator<Item = (Instance, u32)> {
        self.0.iter().map(|(&process, child)| (process, child.id()))
    }

    pub fn signal(&self, process: impl Into<Instance>, signal: Signal) {
        if let Some(child) = self.0.get(&process.into()) {
            // It can only fail for a child that has just exited.
            kill_process(Pid::from_child(child), signal).ok();
        }
    }

    /// Kills them all at once, and returns when they are gone.
    pub fn kill(&mut self, processes: &[Instance]) {
        processes.iter().for_each(|&process| self.signal(process, Signal::KILL));
        for mut child in processes.iter().filter_map(|process| self.0.remove(process)) {
            child.wait().ok();
        }
    }

    pub fn kill_all(&mut self) {
        self.kill(&Vec::from_iter(self.0.keys().copied()));
    }

    /// Those that have exited by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(Instance, ExitStatus)> {
        let exited =
            self.0.iter_mut().filter_map(|(&process, child)| Some((process, child.try_wait().ok()??)));
        let exited: Vec<_> = exited.collect();
        self.0.retain(|process, _| exited.iter().all(|(gone, _)| gone != process));
        exited
    }

    /// `None` unless the system tells it.
    pub fn cpu_time(&self) -> Option<CpuTime> {
        // After the name come user and system time, and then the same for reaped children.
        let time = |id: u32, fields: usize| {
            let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
            let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(fields);
            let ticks = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
            Some(Duration::from_secs_f64(ticks as f64 / clock_ticks_per_second() as f64))
        };
        let ids = self.0.values().map(Child::id).chain([std::process::id()]);
        let all = ids.map(|id| time(id, 4)).sum::<Option<Duration>>()?;
        Some(CpuTime { all, launcher: time(std::process::id(), 2)? })
    }

    /// All of a child's resident memory, and the part of it that is not shared with other processes.
    pub fn resident_kib(&self, process: impl Into<Instance>) -> Option<(u64, u64)> {
        let statm = fs::read_to_string(format!("/proc/{}/statm", self.id(process)?)).ok()?;
        let kib = |field| {
            Some(statm.split_whitespace().nth(field)?.parse::<u64>().ok()? * page_size() as u64 / 1024)
        };
        Some((kib(1)?, kib(1)?.saturating_sub(kib(2)?)))
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.kill_all();
    }
}
