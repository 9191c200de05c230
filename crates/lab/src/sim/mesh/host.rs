//! One simulated machine's life: its starts, its rounds, its writes and its deaths.

use std::time::Duration;

use rand::RngExt;
use tallow_engine::{Engine, Request, Ticket};
use tallow_journal::{FileId, Io};
use tallow_wire::{Now, Time, WallTime};

use super::{FIRST_WALL, Mesh, Notice};
use crate::plan::Condition;
use crate::scenario::Disk as Damage;
use crate::sim::disk::Disk;
use crate::sim::network::{HostId, Reach};
use crate::sim::program::{Program, Running};

/// A process that stops by itself is started again after this long, as a supervisor would do.
const RESTART: Duration = Duration::from_millis(250);

pub(super) struct Host {
    pub program: Program,
    pub condition: Condition,
    pub disk: Disk,
    /// After a death it stays, for its witness.
    pub running: Running,
    /// Counts deaths. What was put on the agenda in an earlier life is void.
    pub deaths: u32,
    pub life: Option<Life>,
}

#[derive(Default)]
pub(super) struct Life {
    born: Time,
    pub ready: bool,
    pub requests: Vec<(Ticket, Request)>,
    free_at: Time,
    round_is_due: bool,
    /// The earliest [`Task::Alarm`] on the agenda.
    alarm: Option<Time>,
}

pub(super) enum Task {
    Start,
    Round,
    Alarm,
    EndWrite(FileId),
}

impl Mesh {
    fn schedule(&mut self, id: HostId, at: Time, task: Task) {
        self.agenda.add(at.max(self.now), (id, self.hosts[id].deaths, task));
    }

    pub(super) fn perform(&mut self, id: HostId, task: Task) {
        let host = &mut self.hosts[id];
        match task {
            Task::Start => {
                let loaded = host.program.load(self.hardware, self.rng.random());
                let mut earlier = std::mem::replace(&mut host.running, loaded.expect("it loaded before"));
                host.running.succeed(&mut earlier);
                self.start(id);
            }
            Task::Round => self.round(id),
            Task::Alarm => {
                if let Some(life) = host.life.as_mut().filter(|life| life.alarm == Some(self.now)) {
                    life.alarm = None;
                    self.set_alarm(id);
                }
            }
            Task::EndWrite(file) => {
                host.disk.end_write(file, host.condition.disk_full);
                self.wake(id);
            }
        }
    }

    pub(super) fn start(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        host.life = Some(Life { born: self.now, ..Life::default() });
        let now = Now { time: Time(0), wall: host.wall(self.now) };
        host.running.service().start(&mut Io {
            now,
            net: &mut self.net.socket(id),
            disk: &mut host.disk.memory,
        });
        self.net.flush();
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
        self.notices.push_back((self.processes[id], notice));
    }

    pub(super) fn update_reach(&mut self, id: HostId) {
        let Host { condition: Condition { mute, deaf, paused, .. }, ref life, .. } = self.hosts[id];
        self.net.set_reach(id, Reach { mute, deaf, still: paused || life.is_none() });
    }

    pub(super) fn wake_readers(&mut self) {
        while let Some(id) = self.net.next_woken() {
            self.wake(id);
        }
    }

    pub(super) fn wake(&mut self, id: HostId) {
        if let Some(life) = self.hosts[id].life.as_mut().filter(|life| !life.round_is_due) {
            life.round_is_due = true;
            let at = life.free_at;
            self.schedule(id, at, Task::Round);
        }
    }

    fn set_alarm(&mut self, id: HostId) {
        let Host { running, life: Some(life), .. } = &mut self.hosts[id] else { return };
        let Some(due) = running.service().deadline().map(|due| life.born + due.since(Time(0))) else {
            return;
        };
        if due <= self.now {
            self.wake(id);
        } else if life.alarm.is_none_or(|alarm| due < alarm) {
            life.alarm = Some(due);
            self.schedule(id, due, Task::Alarm);
        }
    }

    fn round(&mut self, id: HostId) {
        let wall = self.hosts[id].wall(self.now);
        let Host { running, disk, condition, life: Some(life), .. } = &mut self.hosts[id] else { return };
        life.round_is_due = false;
        if condition.paused {
            return;
        }
        self.rounds += 1;

        let _span = tracing::info_span!("sim", at = self.now.0, process = ?self.processes.get(id)).entered();
        let now = Now { time: Time(0) + self.now.since(life.born), wall };
        let mut frames = 0;
        self.net.read(id, |net, event| {
            frames += 1;
            let io = &mut Io { now, net, disk: &mut disk.memory };
            running.service().on_net(io, event);
            if self.hardware.commits_early {
                running.service().commit_early(io);
            }
        });
        let io = &mut Io { now, net: &mut self.net.socket(id), disk: &mut disk.memory };
        life.free_at = self.now + self.hardware.round;
        if let Running::Node(process) = running {
            life.free_at = life.free_at.max(self.now + self.hardware.frame * frames);
            for (ticket, request) in life.requests.drain(..) {
                process.call(io, |node, cx| node.request(cx, ticket, request));
            }
        }
        running.service().end_round(io);

        if let Some(cause) = running.service().halted().map(String::from) {
            let disk_failed = disk.failed;
            self.kill(id, Damage::Kept, Notice::Halted { cause, disk_failed });
            return self.schedule(id, self.now + RESTART, Task::Start);
        }
        self.post_notices(id);
        self.net.flush();
        self.schedule_writes(id);
        self.set_alarm(id);
        self.wake_readers();
    }

    fn post_notices(&mut self, id: HostId) {
        let Host { running, life: Some(life), .. } = &mut self.hosts[id] else { return };
        let Some(&process) = self.processes.get(id) else { return };
        if !life.ready && running.service().is_ready() {
            life.ready = true;
            self.notices.push_back((process, Notice::Ready));
        }
        if let Running::Node(node) = running {
            node.machine_mut().take_outputs(&mut self.outputs);
            self.notices.extend(self.outputs.drain(..).map(|output| (process, Notice::Output(output))));
        }
    }

    fn schedule_writes(&mut self, id: HostId) {
        while let Some(file) = self.hosts[id].disk.next_started() {
            let takes = self.hardware.sync.mul_f64(self.rng.random_range(1.0..2.0));
            self.schedule(id, self.now + takes + self.hosts[id].condition.sync_delay, Task::EndWrite(file));
        }
    }
}

impl Host {
    pub(super) fn wall(&self, now: Time) -> WallTime {
        WallTime((FIRST_WALL + now.since(Time(0))).0.saturating_add_signed(self.condition.skew_ms))
    }
}
