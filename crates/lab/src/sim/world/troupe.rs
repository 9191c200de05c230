//! Runs the scripts. They are futures on one thread, which only the simulator's events wake, so a seed fixes their order.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_channel::{mpsc, oneshot};
use futures_executor::LocalPool;
use futures_util::task::LocalSpawnExt;
use tallow_engine::{Output, Request, Ticket};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, Time};

use super::points::Points;
use super::stage::{Answer, Stage};
use super::{Counts, Script, World};
use crate::plan::{Condition, Episode, Instance, Plan, Process};
use crate::scenario::Disk;
use crate::sim::agenda::Agenda;
use crate::sim::{Mesh, Notice};

/// Scripts' tickets are numbered apart from the scenario's.
const FIRST_TICKET: u64 = 1 << 48;

/// One stretch of faults and work, which ends when all its scripts have.
#[derive(Clone, Debug)]
pub struct Act {
    pub number: usize,
    /// On the run's clock. From then on scripts begin no new work and no fault.
    pub until: Duration,
    /// The honest nodes whose books stand.
    pub nodes: Vec<usize>,
    /// The nodes and hubs that may be put back whole.
    pub put_back: Vec<Process>,
}

pub struct Troupe {
    shared: Rc<Shared>,
    pool: LocalPool,
}

pub(super) struct Shared {
    pub plan: Plan,
    pub origin: Time,
    pub is_mild: bool,
    pub put_back: Vec<Process>,
    /// The run's mesh while a script runs, and an empty one otherwise.
    pub mesh: RefCell<Mesh>,
    pub state: RefCell<State>,
}

#[derive(Default)]
pub(super) struct State {
    /// What each node's operator has asked to write off on a lane, beyond what Fulfills had made lost.
    pub forgiven: Vec<((usize, PublicKey, Method), Total)>,
    running: Vec<&'static str>,
    /// What scripts have paid in, by node and method, until the treasury is told.
    pub banked: Vec<(usize, usize, Total)>,
    pub timers: Agenda<oneshot::Sender<()>>,
    asked: BTreeMap<Ticket, Asked>,
    issued: u64,
    pub listeners: Vec<(usize, mpsc::UnboundedSender<Output>)>,
    /// How often each process has become ready, and why it has stopped by itself.
    pub starts: BTreeMap<Process, u32>,
    pub halts: BTreeMap<Process, String>,
    /// The faults that scripts have added to the scenario's.
    pub struck: BTreeMap<Instance, Vec<Episode>>,
    /// Those that an operator keeps stopped, whatever fault ends meanwhile.
    pub stopped: BTreeMap<Instance, Disk>,
    /// Each node with a peer that its operator has asked to remove, until the node confirms that it is back.
    pub removed_peers: BTreeSet<(usize, Name)>,
    /// When the first fault begins that may make a payment fail.
    pub troubled_from: Duration,
    /// When a script last did something else to a process that may take its links down.
    pub touched: BTreeMap<Process, Duration>,
    /// Until when a process's store last failed or was slow. `Duration::MAX` while no point has been stored since.
    pub store_troubled_until: BTreeMap<Process, Duration>,
    pub points: Points,
    pub has_stalled: bool,
    /// By how much all clocks have jumped.
    pub jumped: Duration,
    pub findings: Findings,
}

#[derive(Default)]
pub struct Findings {
    pub violations: Vec<String>,
    pub counts: Counts,
    /// By node: what the scripts' customers paid it, and what they got from it.
    pub flows: BTreeMap<usize, (Total, Total)>,
}

struct Asked {
    node: usize,
    request: Request,
    is_repeated: bool,
    answer: oneshot::Sender<Answer>,
}

impl State {
    /// The receiver is cancelled if the request is not to be repeated, and the node is down or goes down.
    pub fn ask(
        &mut self,
        mesh: &mut Mesh,
        node: usize,
        request: Request,
        is_repeated: bool,
    ) -> oneshot::Receiver<Answer> {
        self.issued += 1;
        let (ticket, (answer, answered)) = (Ticket(FIRST_TICKET + self.issued), oneshot::channel());
        if mesh.request(node, ticket, request.clone()) || is_repeated {
            self.asked.insert(ticket, Asked { node, request, is_repeated, answer });
        }
        answered
    }
}

impl Shared {
    /// The scenario's and the scripts', earliest first.
    pub fn episodes(&self, instance: Instance) -> Vec<Episode> {
        let mut episodes = self.plan.schedule.episodes_of(instance);
        episodes.extend(self.state.borrow().struck.get(&instance).into_iter().flatten().cloned());
        episodes.sort_by_key(|episode| episode.from);
        episodes
    }

    pub fn condition(&self, instance: Instance, at: Duration) -> Condition {
        let struck = Condition::at(&self.episodes(instance), at);
        Condition { dead: self.state.borrow().stopped.get(&instance).copied().or(struck.dead), ..struck }
    }
}

impl Troupe {
    /// A network that never `is_prepared`, such as one whose maker has no price, is never calm.
    pub fn new(world: &World, origin: Time, is_prepared: bool) -> Self {
        let (World { plan, is_mild, put_back, .. }, troubled_from) =
            (world, if is_prepared { world.troubled_from() } else { Duration::ZERO });
        let (mesh, state) =
            (Mesh::empty(plan.treasury_key()).into(), State { troubled_from, ..State::default() }.into());
        let shared = Rc::new(Shared {
            plan: plan.clone(),
            origin,
            is_mild: *is_mild,
            put_back: put_back.clone(),
            mesh,
            state,
        });
        Self { shared, pool: LocalPool::new() }
    }

    pub fn begin(&mut self, mesh: &mut Mesh, act: &Act, scripts: &[Script]) {
        for &(name, script) in scripts {
            let stage = Stage::new(self.shared.clone(), act.clone(), name);
            let shared = self.shared.clone();
            shared.state.borrow_mut().running.push(name);
            let play = async move {
                if let Err(error) = script(stage.clone()).await {
                    stage.fail(format_args!("{error:#}"));
                }
                shared.state.borrow_mut().running.retain(|it| *it != name);
            };
            self.pool.spawner().spawn_local(play).expect("the pool is there");
        }
        self.play(mesh);
    }

    pub fn is_done(&self) -> bool {
        self.shared.state.borrow().running.is_empty()
    }

    pub fn next_due(&self) -> Option<Time> {
        self.shared.state.borrow().timers.next_due()
    }

    pub fn take_banked(&mut self) -> Vec<(usize, usize, Total)> {
        std::mem::take(&mut self.shared.state.borrow_mut().banked)
    }

    /// With the scripts' own faults.
    pub fn condition(&self, instance: Instance, at: Duration) -> Condition {
        self.shared.condition(instance, at)
    }

    /// Keeps the replies to scripts, and gives all else back.
    pub fn hear(&mut self, mesh: &mut Mesh, process: Process, notice: Notice) -> Option<Notice> {
        let mut state = self.shared.state.borrow_mut();
        let is_from = |node| Process::Node(node) == process;
        match notice {
            Notice::Output(Output::Reply(ticket, reply)) if ticket.0 >= FIRST_TICKET => {
                if let Some(asked) = state.asked.remove(&ticket) {
                    _ = asked.answer.send(reply);
                }
                return None;
            }
            Notice::Output(Output::Reply(..)) => {}
            Notice::Output(ref output) => {
                state
                    .listeners
                    .retain(|(node, to)| !is_from(*node) || to.unbounded_send(output.clone()).is_ok());
            }
            Notice::Ready => {
                *state.starts.entry(process).or_default() += 1;
                state.asked.retain(|_, asked| !is_from(asked.node) || asked.is_repeated);
                for (ticket, asked) in state.asked.iter().filter(|(_, asked)| is_from(asked.node)) {
                    mesh.request(asked.node, *ticket, asked.request.clone());
                }
            }
            Notice::Halted { ref cause, disk_failed: false } => {
                _ = state.halts.insert(process, cause.clone())
            }
            Notice::Killed => state.points.note_death(process, mesh.wall(process)),
            Notice::Halted { .. } => {}
        }
        Some(notice)
    }

    /// Runs every script that can go on.
    pub fn play(&mut self, mesh: &mut Mesh) {
        while let Some(timer) = self.shared.state.borrow_mut().timers.pop_due(mesh.now()) {
            _ = timer.send(());
        }
        std::mem::swap(mesh, &mut self.shared.mesh.borrow_mut());
        self.pool.run_until_stalled();
        std::mem::swap(mesh, &mut self.shared.mesh.borrow_mut());
    }

    /// What the act's scripts have found. One that has not ended is stopped, and that is a violation.
    pub fn end_act(&mut self) -> Findings {
        self.pool = LocalPool::new();
        let mut state = self.shared.state.borrow_mut();
        for name in std::mem::take(&mut state.running) {
            let asked = Vec::from_iter(state.asked.values().map(|it| (it.node, &it.request)));
            let violation = format!("P7: {name} never ended. These got no answer: {asked:?}");
            state.findings.violations.push(violation);
        }
        std::mem::take(&mut state.findings)
    }
}
