//! Simulated machines on a simulated network, under one clock. Everything that varies comes from one seed.

mod backups;
mod host;
mod round;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::{Engine, Output, Request, Ticket};
use tallow_journal::JournalStatus;
use tallow_ledger::{Ledger, Order};
use tallow_wire::{Conn, Endpoint, PublicKey, SecretKey, Time, WallTime, earliest};

use self::host::{Host, Task};
use super::agenda::Agenda;
use super::cpu::Processors;
use super::hardware::Hardware;
use super::network::{HostId, Net};
use super::operator::Operator;
use super::program::{Program, Role, Running};
use crate::layer::Layered;
use crate::plan::{Condition, Instance, Process};
use crate::witness::Witness;

/// The start of 2027.
pub const FIRST_WALL: WallTime = WallTime(1_798_761_600_000);

/// What a client or a supervisor would learn of a process.
#[derive(Debug)]
pub enum Notice {
    Ready,
    Output(Output),
    /// Requests that it has not answered are lost.
    Killed,
    /// The same, by its own decision.
    Halted {
        cause: String,
        disk_failed: bool,
    },
}

pub struct Mesh {
    now: Time,
    net: Net,
    /// The hubs' operator comes last.
    hosts: Vec<Host>,
    /// By host. A process's instances are neighbours, in the order of their numbers.
    processes: Vec<Process>,
    /// The instance that was last ready, which has the witness.
    ids: BTreeMap<Process, HostId>,
    /// When each instance first committed as a primary.
    pub starts: Vec<(Time, Instance)>,
    agenda: Agenda<(HostId, u32, Task)>,
    hardware: Hardware,
    cores: Processors,
    rng: ChaCha8Rng,
    notices: VecDeque<(Process, Notice)>,
    outputs: Vec<Output>,
    rounds: u64,
}

impl Mesh {
    /// Starts every process. `delay` is one way, and is added to the hardware's.
    pub fn new(
        programs: Vec<(Process, Program)>,
        operator: SecretKey,
        delay: impl Fn(Instance, Process) -> Duration + 'static,
        hardware: Hardware,
        mut rng: ChaCha8Rng,
    ) -> Result<Self, String> {
        let (processes, mut programs): (Vec<_>, Vec<_>) = programs.into_iter().unzip();
        let hubs = programs.iter().filter(|program| matches!(program.role, Role::Hub(_)));
        let hubs = hubs.map(|hub| Endpoint { key: hub.key.public(), address: String::new() }).collect();
        programs.push(Program::new(operator, Vec::new(), Role::Operator { hubs }));

        let keys: Vec<_> = programs.iter().map(|program| program.key.public()).collect();
        let number = |program: &Program| program.instance.unwrap_or(1);
        let placed =
            processes.iter().zip(&programs).map(|(&process, it)| Instance { process, number: number(it) });
        let placed = Vec::from_iter(placed);
        let distance = move |a: HostId, b: HostId| {
            hardware.delay
                + placed.get(a).zip(placed.get(b)).map_or(Duration::ZERO, |(a, b)| delay(*a, b.process))
        };
        let is_first = |id: &usize| programs[*id].instance.is_none_or(|number| number == 1);
        let mut mesh = Self {
            now: Time(0),
            net: Net::new(&keys, Box::new(distance), hardware.delay, ChaCha8Rng::from_rng(&mut rng)),
            hosts: Vec::new(),
            cores: Processors::new(hardware.cores_for(processes.chunk_by(PartialEq::eq).count())),
            ids: (0..processes.len()).filter(is_first).map(|id| (processes[id], id)).collect(),
            starts: Vec::new(),
            processes,
            agenda: Agenda::default(),
            hardware,
            rng,
            notices: VecDeque::new(),
            outputs: Vec::new(),
            rounds: 0,
        };
        for program in programs {
            let running = program.load(hardware, mesh.rng.random())?;
            let (condition, disk) = Default::default();
            mesh.hosts.push(Host {
                key: program.key.public(),
                program,
                condition,
                disk,
                running,
                deaths: 0,
                jumped: Duration::ZERO,
                life: None,
            });
            mesh.start(mesh.hosts.len() - 1);
        }
        Ok(mesh)
    }

    /// One with no process.
    pub fn empty(operator: SecretKey) -> Self {
        let (hardware, rng) = (Hardware::default(), ChaCha8Rng::seed_from_u64(0));
        Self::new(Vec::new(), operator, |_, _| Duration::ZERO, hardware, rng).expect("it has no settings")
    }

    /// Gives the hardware's line to each pair of these processes.
    pub fn slow_lines(&mut self, is_slow: impl Fn(Process) -> bool) {
        for (id, _) in self.processes.iter().enumerate().filter(|(_, process)| is_slow(**process)) {
            self.net.set_line(id, self.hardware.line_kbit);
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn wall(&self, process: Process) -> WallTime {
        self.host(process).wall(self.now)
    }

    /// Runs until there is a notice, or else until `limit`.
    pub fn run_until(&mut self, limit: Time) -> Option<(Process, Notice)> {
        while self.notices.is_empty() {
            let Some(next) =
                earliest([self.agenda.next_due(), self.net.next_due()]).filter(|at| *at <= limit)
            else {
                self.now = self.now.max(limit);
                self.net.advance(self.now);
                return None;
            };
            self.now = next;
            self.net.advance(next);
            self.wake_readers();
            while let Some((id, deaths, task)) = self.agenda.pop_due(next) {
                if deaths == self.hosts[id].deaths {
                    self.perform(id, task);
                }
            }
        }
        self.notices.pop_front()
    }

    /// False, with nothing done, unless the node is ready.
    pub fn request(&mut self, node: usize, ticket: Ticket, request: Request) -> bool {
        let id = self.ids[&Process::Node(node)];
        let has_backlog =
            matches!(&self.hosts[id].running, Running::Node(it) if it.machine().node().has_backlog());
        let Some(life) = self.hosts[id].life.as_mut().filter(|life| life.ready) else { return false };
        let costs = self.hardware.costs;
        let spent = if has_backlog { costs.refusal } else { costs.api };
        life.rounds.requests.push_back((ticket, request, costs.api - spent));
        self.cores.take(id, self.now, spent);
        self.wake(id);
        true
    }

    pub fn order(&mut self, hub: PublicKey, orders: impl IntoIterator<Item = Order>) {
        self.instruct(|operator| operator.order(hub, orders));
    }

    /// Gives the hubs' operator work.
    pub fn instruct(&mut self, instruct: impl FnOnce(&mut Operator)) {
        let id = self.processes.len();
        if let Running::Operator(operator) = &mut self.hosts[id].running {
            instruct(operator);
        }
        self.wake(id);
    }

    pub fn operator(&self) -> &Operator {
        let Running::Operator(operator) = &self.hosts[self.processes.len()].running else { unreachable!() };
        operator
    }

    pub fn is_ready(&self, process: Process) -> bool {
        self.host(process).life.as_ref().is_some_and(|life| life.ready)
    }

    /// The node inside its witness, even if it is dead.
    pub fn node(&self, node: usize) -> &Layered<Witness> {
        let Running::Node(process) = &self.host(Process::Node(node)).running else { unreachable!() };
        process.machine()
    }

    /// `None` unless the hub is ready.
    pub fn ledger(&self, hub: usize) -> Option<&Ledger> {
        let Running::Hub(process) = &self.host(Process::Hub(hub)).running else { unreachable!() };
        self.is_ready(Process::Hub(hub)).then(|| process.machine().ledger())
    }

    pub fn condition(&self, process: Process) -> &Condition {
        &self.host(process).condition
    }

    pub fn set_condition(&mut self, instance: impl Into<Instance>, condition: Condition) {
        let id = self.id_of(instance.into());
        let was_dead = self.hosts[id].condition.dead.is_some();
        let dead = condition.dead;
        self.hosts[id].condition = condition;
        match dead {
            Some(damage) if !was_dead => self.kill(id, damage, Notice::Killed),
            None if was_dead => self.perform(id, Task::Start),
            _ => self.wake(id),
        }
        self.update_reach(id);
    }

    /// Keeps it to the cores that `left` picks, out of how many there are. `None` gives it all.
    pub fn confine(
        &mut self,
        instance: Instance,
        left: impl FnOnce(usize) -> Option<std::ops::Range<usize>>,
    ) {
        self.cores.confine(self.id_of(instance), left(self.cores.count()));
    }

    /// Takes the last `span` off the monotonic clock of a process that was paused for it, as a hypervisor may.
    pub fn hide_pause(&mut self, process: Process, span: Duration) {
        let life = self.hosts[self.ids[&process]].life.as_mut().expect("only the living are paused");
        life.born = life.born + span;
    }

    /// Both clocks of every machine leap ahead, while all that is under way stays as it is.
    pub fn jump(&mut self, span: Duration) {
        for id in 0..self.hosts.len() {
            let host = &mut self.hosts[id];
            host.jumped += span;
            host.life.iter_mut().for_each(|life| life.jumped += span);
            self.wake(id);
        }
    }

    /// The instance that was last ready.
    pub fn primary(&self, process: Process) -> Instance {
        Instance { process, number: self.host(process).program.instance.unwrap_or(1) }
    }

    pub fn mirrors_of(&self, process: Process) -> Vec<Process> {
        let listed = &self.host(process).program.mirrors;
        let is_listed = |it: &Process| listed.iter().any(|mirror| mirror.key == self.host(*it).key);
        self.ids.keys().copied().filter(is_listed).collect()
    }

    /// `None` unless it is a node or a hub, and runs.
    pub fn journal_status(&self, instance: Instance) -> Option<JournalStatus> {
        let id = self.id_of(instance);
        let (host, now) = (&self.hosts[id], self.clock(id).time);
        match &host.running {
            Running::Node(process) => host.life.as_ref().map(|_| process.status(now)),
            Running::Hub(process) => host.life.as_ref().map(|_| process.status(now)),
            _ => None,
        }
    }

    /// Leaves the operator's word for the instance's next start, as `tallow restore` does.
    pub fn accept_loss(&mut self, instance: Instance) {
        let id = self.id_of(instance);
        self.hosts[id].program.accepts_loss = true;
    }

    /// Takes the copy that a later kill with an old disk brings back.
    pub fn copy_disk(&mut self, instance: Instance) {
        let id = self.id_of(instance);
        self.hosts[id].disk.take_copy();
    }

    /// A cut between these two alone.
    pub fn set_parted(&mut self, pair: [Instance; 2], is_parted: bool) {
        self.net.set_parted(pair.map(|it| self.id_of(it)), is_parted);
    }

    pub fn reset_between(&mut self, one: Process, other: Process) {
        self.net.reset_between(self.id_of(self.primary(one)), self.id_of(self.primary(other)));
    }

    pub fn conn_between(&self, one: Process, other: Process) -> Option<Conn> {
        self.net.conn_between(self.id_of(self.primary(one)), self.id_of(self.primary(other)))
    }

    pub fn reset_a_connection(&mut self, process: Process) {
        self.net.reset_one(self.ids[&process]);
    }

    pub fn since_reset(&self, process: Process, other: Process) -> Option<Duration> {
        self.net.since_reset(self.ids[&process], self.ids[&other])
    }

    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// What all work so far has been charged.
    pub fn cpu_time(&self) -> Duration {
        self.cores.spent()
    }

    /// Stands for every byte that was sent, and when.
    pub fn fingerprint(&self) -> u32 {
        self.net.fingerprint()
    }

    fn id_of(&self, Instance { process, number }: Instance) -> HostId {
        let last_ready = self.ids[&process];
        last_ready + usize::from(number) - usize::from(self.hosts[last_ready].program.instance.unwrap_or(1))
    }

    fn host(&self, process: Process) -> &Host {
        &self.hosts[self.ids[&process]]
    }
}
