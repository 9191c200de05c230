//! One simulated machine's life: its starts, its alarms, its writes and its deaths.

use std::time::Duration;

use rand::RngExt;
use tallow_engine::Engine;
use tallow_journal::{FileId, Io, Watch, is_fenced};
use tallow_wire::{Now, PublicKey, Time, WallTime};

use super::round::{Rounds, Step};
use super::{FIRST_WALL, Mesh, Notice};
use crate::plan::{Condition, Instance};
use crate::scenario::Disk as Damage;
use crate::sim::disk::Disk;
use crate::sim::network::{Conns, HostId, Reach};
use crate::sim::program::{Program, Running};
use crate::sim::shadow::BROKEN;

/// A process that stops by itself is started again after this long, as a supervisor would do.
const RESTART: Duration = Duration::from_millis(250);
const THAW_POLL: Duration = Duration::from_millis(2);
/// A process of a world whose deadline is past after so many rounds in a row burns a core for nothing.
const MAX_HURRIED_ROUNDS: u32 = 500;

pub(super) struct Host {
    pub key: PublicKey,
    pub program: Program,
    pub condition: Condition,
    pub disk: Disk,
    /// After a death it stays, for its witness.
    pub running: Running,
    /// Counts deaths. What was put on the agenda in an earlier life is void.
    pub deaths: u32,
    /// How far its wall clock has jumped.
    pub jumped: Duration,
    pub life: Option<Life>,
}

pub(super) struct Life {
    pub born: Time,
    /// How far its monotonic clock has jumped.
    pub jumped: Duration,
    pub ready: bool,
    has_committed: bool,
    /// It began with its operator's word, and no commit has recorded that yet.
    accepts_loss: bool,
    pub rounds: Rounds,
    hurried_rounds: u32,
    watch: Watch,
    /// The earliest [`Task::Alarm`] on the agenda.
    alarm: Option<Time>,
}

pub(super) enum Task {
    Start,
    Round(Step),
    CommitRound,
    Alarm,
    Watch,
    EndWrite(FileId),
}

impl Mesh {
    pub(super) fn schedule(&mut self, id: HostId, at: Time, task: Task) {
        self.agenda.add(at.max(self.now), (id, self.hosts[id].deaths, task));
    }

    pub(super) fn perform(&mut self, id: HostId, task: Task) {
        let host = &mut self.hosts[id];
        match task {
            Task::Start => {
                let loaded = host.program.load(self.hardware, self.rng.random());
                host.program.yields = false;
                let mut earlier = std::mem::replace(&mut host.running, loaded.expect("it loaded before"));
                host.running.succeed(&mut earlier);
                self.start(id);
            }
            Task::Round(step) => self.step(id, step),
            Task::CommitRound => self.commit_round(id),
            Task::Alarm => {
                if let Some(life) = host.life.as_mut().filter(|life| life.alarm == Some(self.now)) {
                    life.alarm = None;
                    self.set_alarm(id);
                }
            }
            Task::Watch if host.condition.paused => self.schedule(id, self.now + THAW_POLL, Task::Watch),
            Task::Watch => self.wake_watch(id),
            Task::EndWrite(file) => {
                host.disk.end_write(file, host.condition.disk_full);
                self.wake_for_io(id, true);
            }
        }
    }

    pub(super) fn start(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        let rounds = Rounds::new(host.program.pace());
        host.life = Some(Life {
            born: self.now,
            jumped: Duration::ZERO,
            ready: false,
            has_committed: false,
            accepts_loss: host.program.accepts_loss,
            rounds,
            hurried_rounds: 0,
            watch: Watch::default(),
            alarm: None,
        });
        let now = Now { time: Time(0), wall: host.wall(self.now) };
        host.running.service().start(&mut Io {
            now,
            net: &mut self.net.socket(id),
            disk: &mut host.disk.memory,
        });
        self.net.flush(id, Conns::All);
        self.update_reach(id);
        self.wake(id);
    }

    pub(super) fn kill(&mut self, id: HostId, damage: Damage, notice: Notice) {
        let host = &mut self.hosts[id];
        host.deaths += 1;
        host.life = None;
        host.disk.crash(damage, &mut self.rng);
        self.net.kill(id, damage == Damage::UnsyncedLost && self.rng.random());
        self.update_reach(id);
        let process = self.processes[id];
        if self.ids[&process] == id || matches!(notice, Notice::Halted { .. }) {
            self.notices.push_back((process, notice));
        }
    }

    pub(super) fn update_reach(&mut self, id: HostId) {
        let Host { condition: Condition { mute, deaf, paused, .. }, ref life, .. } = self.hosts[id];
        self.net.set_reach(id, Reach { mute, deaf, still: paused || life.is_none() });
    }

    pub(super) fn wake_readers(&mut self) {
        while let Some(id) = self.net.next_woken() {
            self.wake_for_io(id, false);
        }
    }

    pub(super) fn set_alarm(&mut self, id: HostId) {
        let Host { running, life: Some(life), .. } = &mut self.hosts[id] else { return };
        let due = running.service().deadline().map(|due| life.born + due.since(Time(0) + life.jumped));
        life.hurried_rounds =
            if due.is_some_and(|due| due <= self.now) { life.hurried_rounds + 1 } else { 0 };
        let Some(due) = due else { return };
        if due <= self.now {
            self.wake(id);
        } else if life.alarm.is_none_or(|alarm| due < alarm) {
            life.alarm = Some(due);
            self.schedule(id, due, Task::Alarm);
        }
    }

    pub(super) fn stop_if_halted(&mut self, id: HostId) -> bool {
        let Host { running, disk, program, life, .. } = &mut self.hosts[id];
        let spins = program.lineage.is_some()
            && life.as_ref().is_some_and(|it| it.hurried_rounds > MAX_HURRIED_ROUNDS);
        let spin = spins.then(|| format!("{BROKEN}: it always wants its next round at once"));
        let Some(cause) = running.service().halted().map(String::from).or(spin) else { return false };
        let disk_failed = disk.failed;
        let is_replaced = program.instance.is_some() && is_fenced(&cause);
        self.kill(
            id,
            Damage::Kept,
            if is_replaced { Notice::Killed } else { Notice::Halted { cause, disk_failed } },
        );
        self.schedule(id, self.now + RESTART, Task::Start);
        true
    }

    fn wake_watch(&mut self, id: HostId) {
        let now = self.clock(id).time;
        if let Some(due) = self.hosts[id].life.as_mut().and_then(|life| life.watch.wake(now)) {
            self.schedule(id, self.now + due.since(now), Task::Watch);
        }
    }

    /// Unlike a real one, it does not drain first.
    pub(super) fn hand_over_if_starved(&mut self, id: HostId) -> bool {
        let now = self.clock(id).time;
        let Host { running, program, life: Some(Life { watch, .. }), .. } = &mut self.hosts[id] else {
            return false;
        };
        program.yields = match running {
            Running::Node(process) => process.should_hand_over(now, watch),
            Running::Hub(process) => process.should_hand_over(now, watch),
            _ => false,
        };
        if program.yields {
            self.kill(id, Damage::Kept, Notice::Killed);
            self.schedule(id, self.now + RESTART, Task::Start);
            return true;
        }
        if watch.needs_start() {
            self.wake_watch(id);
        }
        false
    }

    pub(super) fn post_notices(&mut self, id: HostId) {
        let Host { running, program, life: Some(life), .. } = &mut self.hosts[id] else { return };
        let Some(&process) = self.processes.get(id) else { return };
        if life.accepts_loss && running.service().has_committed() {
            (life.accepts_loss, program.accepts_loss) = (false, false);
        }
        if let Some(number) = program
            .instance
            .filter(|_| life.ready && !life.has_committed && running.service().has_committed())
        {
            life.has_committed = true;
            self.starts.push((self.now, Instance { process, number }));
        }
        if !life.ready && running.service().is_ready() {
            life.ready = true;
            self.notices.push_back((process, Notice::Ready));
            let earlier = self.ids.insert(process, id).unwrap_or(id);
            if let Ok([new, old]) = self.hosts.get_disjoint_mut([id, earlier]) {
                new.running.succeed(&mut old.running);
            }
        }
        if let Running::Node(node) = &mut self.hosts[id].running {
            node.machine_mut().take_outputs(&mut self.outputs);
            // A client that has moved to the successor no longer listens to the old primary.
            let outputs = self.outputs.drain(..).filter(|_| self.ids[&process] == id);
            self.notices.extend(outputs.map(|output| (process, Notice::Output(output))));
        }
    }

    pub(super) fn schedule_writes(&mut self, id: HostId) {
        while let Some(file) = self.hosts[id].disk.next_started() {
            let takes = self.hardware.sync.mul_f64(self.rng.random_range(1.0..2.0));
            let mut start = self.now;
            // Simulated logs are short, so that runs meet many checkpoints. Real ones are too rare to charge for.
            if matches!(file, FileId::Log(_)) && !self.hardware.costs.sync.is_zero() {
                start = self.cores.take(id, self.now, self.hardware.costs.sync);
                self.cores.wait_for_disk(takes);
            }
            self.schedule(id, start + takes + self.hosts[id].condition.sync_delay, Task::EndWrite(file));
        }
    }
}

impl Host {
    pub(super) fn wall(&self, now: Time) -> WallTime {
        WallTime(
            (FIRST_WALL + now.since(Time(0)) + self.jumped).0.saturating_add_signed(self.condition.skew_ms),
        )
    }
}
