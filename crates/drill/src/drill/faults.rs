//! The faults that are done to a process from outside: kills, what they do to its disk, and pauses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use rustix::process::Signal;
use tallow_journal::FileId;
use tallow_lab::plan::{Instance, Target};
use tallow_lab::scenario::{Disk, Fault};

use super::cores;
use crate::mesh::{Mesh, ProcessFolder};

/// How much older than its kill an `old` disk is.
const OLD: Duration = Duration::from_secs(10);
/// How often it looks for processes that stopped by themselves, and starts them again.
const WATCH: Duration = Duration::from_millis(500);
/// A damaged log has a bit flipped here, in its first record.
const DAMAGE_AT: u64 = 50;
/// The exit code of a Rust program that panics and unwinds.
const PANIC: i32 = 101;
const MAX_NOTED: usize = 20;

pub struct Faults<'a> {
    mesh: &'a Mesh,
    changes: VecDeque<(Duration, Instance)>,
    /// When to copy whose disk, and for the kill at which time.
    copies: VecDeque<(Duration, Instance, Duration)>,
    killed: BTreeSet<Instance>,
    /// To some of the cores.
    confined: BTreeSet<Instance>,
    /// When each process that limps next stops or goes on.
    limps: BTreeMap<Instance, Duration>,
    /// When each process that has been restarted last started.
    started: BTreeMap<Instance, Duration>,
    /// The processes that stopped by themselves. Only a full disk excuses that, and nothing excuses a crash.
    violations: Vec<String>,
}

impl<'a> Faults<'a> {
    pub fn new(mesh: &'a Mesh) -> Self {
        let (schedule, mut copies) = (&mesh.plan.schedule, BTreeSet::new());
        for process in mesh.instances() {
            let old = schedule
                .episodes(Target::Process(process.process))
                .iter()
                .filter(|e| e.fault == Fault::Kill(Disk::Old));
            copies.extend(old.map(|kill| (kill.from.saturating_sub(OLD), process, kill.from)));
        }
        let is_here = |&(_, process): &(_, _)| mesh.plan.placement.machine_of(process) == mesh.machine;
        let changes = (schedule.changes().into_iter())
            .flat_map(|(at, process)| mesh.plan.instances_of(process).map(move |it| (at, it)))
            .filter(is_here)
            .collect();
        let (killed, confined, limps, started, violations) = Default::default();
        Self {
            mesh,
            changes,
            copies: copies.into_iter().collect(),
            killed,
            confined,
            limps,
            started,
            violations,
        }
    }

    /// Does nothing from that time on.
    pub fn stop_at(&mut self, end: Duration) {
        self.changes.retain(|&(at, _)| at < end);
    }

    /// Returns only if it fails.
    pub async fn apply(&mut self) -> anyhow::Result<std::convert::Infallible> {
        loop {
            let now = self.mesh.clock.now();
            let mut due = self.exited();
            while let Some((_, process, kill)) = self.copies.pop_front_if(|copy| copy.0 <= now) {
                self.copy_disk(process, kill)
                    .with_context(|| format!("cannot copy the disk of {process}"))?;
                due.insert(process);
            }
            // Changes are taken a moment at a time, so that a late wake-up cannot skip a short kill.
            let moment = self.changes.front().map_or(now, |change| change.0.min(now));
            while let Some((_, process)) = self.changes.pop_front_if(|change| change.0 <= moment) {
                due.insert(process);
            }
            due.extend(self.limps.extract_if(.., |_, at| *at <= moment).map(|(process, _)| process));
            self.bring_into_line(&due, moment)?;
            let limp = self.limps.values().min().copied();
            let next =
                [self.changes.front().map(|change| change.0), self.copies.front().map(|copy| copy.0), limp];
            self.mesh.clock.sleep_until(next.into_iter().flatten().fold(now + WATCH, Duration::min)).await;
        }
    }

    /// Looks for the last time.
    pub fn violations(mut self) -> Vec<String> {
        self.exited();
        self.violations
    }

    fn exited(&mut self) -> BTreeSet<Instance> {
        let (exited, now) = (self.mesh.children().reap(), self.mesh.clock.now());
        for &(process, status) in &exited {
            let started = self.started.get(&process).copied().unwrap_or_default();
            let mut episodes = self.mesh.plan.schedule.episodes(Target::Process(process.process)).iter();
            let had_full_disk = episodes.any(|episode| {
                episode.fault == Fault::DiskFull && episode.from <= now && started < episode.until
            });
            let is_crash = status.signal().is_some() || status.code() == Some(PANIC);
            if (is_crash || !had_full_disk) && self.violations.len() < MAX_NOTED {
                let words = self.mesh.folder.of(process).last_words();
                self.violations.push(format!("P7: {process} stopped ({status}): {words}"));
            }
        }
        exited.into_iter().map(|(process, _)| process).collect()
    }

    /// Kills, starts, pauses and resumes these processes as the schedule has them at `at`.
    fn bring_into_line(&mut self, processes: &BTreeSet<Instance>, at: Duration) -> anyhow::Result<()> {
        let mesh = self.mesh;
        let condition = |process| mesh.plan.schedule.condition_of(process, at);
        let dying = processes.iter().copied().filter(|&process| condition(process).dead.is_some());
        let dying: Vec<_> = dying.filter(|&process| self.killed.insert(process)).collect();
        mesh.children().kill(&dying);
        for &process in processes {
            let condition = condition(process);
            if let Some(disk) = condition.dead {
                if dying.contains(&process) {
                    let harmed = harm(&mesh.folder.of(process), disk, at);
                    harmed.with_context(|| format!("cannot make the disk of {process} {disk:?}"))?;
                }
                continue;
            }
            self.killed.remove(&process);
            if !condition.disk_full && mesh.children().id(process).is_none() {
                mesh.start(process)?;
                self.started.insert(process, at);
            }
            let was_confined = self.confined.remove(&process);
            if let Some(id) =
                mesh.children().id(process).filter(|_| was_confined || condition.stolen.is_some())
            {
                cores::confine(&mesh.plan.placement, process, id, condition.stolen)
                    .with_context(|| format!("cannot change the cores of {process}"))?;
            }
            self.confined.extend(condition.stolen.map(|_| process));
            self.limps.extend(condition.limp.map(|limp| (process, limp.phase(at).1)));
            mesh.children()
                .signal(process, if condition.stands_still(at) { Signal::STOP } else { Signal::CONT });
        }
        Ok(())
    }

    /// Leaves the process paused.
    fn copy_disk(&self, process: Instance, kill: Duration) -> io::Result<()> {
        let folder = self.mesh.folder.of(process);
        self.mesh.children().signal(process, Signal::STOP);
        copy_tree(&folder.data(), &old_data(&folder, kill))
    }
}

fn old_data(folder: &ProcessFolder, kill: Duration) -> PathBuf {
    folder.0.join(format!("data-for-{}", kill.as_millis()))
}

fn harm(folder: &ProcessFolder, disk: Disk, at: Duration) -> io::Result<()> {
    match disk {
        // The process's own disk has already held back its last writes.
        Disk::Kept | Disk::UnsyncedLost => Ok(()),
        Disk::Empty => if_present(fs::remove_dir_all(folder.data())),
        Disk::Old => {
            if_present(fs::remove_dir_all(folder.data()))?;
            if_present(fs::rename(old_data(folder, at), folder.data()))
        }
        // Either file may be the live one.
        Disk::Corrupt => (0..2)
            .try_for_each(|turn| if_present(flip_bit(&folder.data().join(FileId::Log(turn).to_string())))),
    }
}

fn flip_bit(path: &Path) -> io::Result<()> {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path)?, [0]);
    file.read_at(&mut byte, DAMAGE_AT)?;
    file.write_all_at(&[byte[0] ^ 0x10], DAMAGE_AT)
}

/// A file may go while the process is coming to a stop.
fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return if_present(fs::copy(from, to).map(drop));
    }
    fs::create_dir_all(to)?;
    fs::read_dir(from)?
        .try_for_each(|entry| entry.and_then(|entry| copy_tree(&entry.path(), &to.join(entry.file_name()))))
}

fn if_present(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
