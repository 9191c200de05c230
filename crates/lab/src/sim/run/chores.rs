//! The world around the mesh: traffic, faults, price feeds and the treasury, each at its time.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tallow_engine::{Change, Engine, Mode, Output, Reply, Request};
use tallow_ledger::Movement;
use tallow_money::{Method, Round, Total};
use tallow_wire::{Now, Time, earliest};

use super::{OWN, Run};
use crate::plan::{Churn, Condition, Process, Target, WARM_UP};
use crate::scenario::{Disk, Fault};
use crate::sim::Notice;
use crate::sim::shadow::BROKEN;
use crate::sim::world::{Act, CHECK_SWALLOWED, Troupe};
use crate::treasury::{READING_PERIOD, order};

/// The age of an old disk.
const OLD_DISK: Duration = Duration::from_secs(10);

pub(super) enum Chore {
    Feed,
    Treasury,
    ReadHolds,
    Check,
    Change(Process),
    CopyDisk(Process),
    Reset,
    Tinker,
    CheckSwallowed(Act),
    Operate(usize, Box<Request>),
    /// The next stop or go of a process that limps.
    Limp(Process),
}

impl Run<'_> {
    pub(super) fn schedule_chores(&mut self, origin: Time) {
        for process in self.plan.processes() {
            let episodes = self.plan.schedule.episodes(Target::Process(process)).iter();
            for episode in episodes.filter(|episode| episode.fault == Fault::Kill(Disk::Old)) {
                self.chores.add(origin + episode.from.saturating_sub(OLD_DISK), Chore::CopyDisk(process));
            }
        }
        for (at, process) in self.plan.schedule.changes() {
            self.chores.add(origin + at, Chore::Change(process));
        }
        for process in self.plan.processes() {
            let episodes = self.plan.instances_of(process).flat_map(|it| self.plan.schedule.episodes_of(it));
            for limp in episodes.filter(|episode| matches!(episode.fault, Fault::Limp(_))) {
                self.chores.add(origin + limp.from, Chore::Limp(process));
            }
        }
        for (at, node, churn) in self.plan.churn() {
            let change = match churn {
                Churn::Fee(fee) => Change::Fee(fee),
                Churn::Lane(peer, method, limits) => Change::Lane(peer, method, limits),
            };
            self.chores.add(origin + at, Chore::Operate(node, Box::new(Request::Change(change))));
        }
        self.chores.add(origin + self.plan.treasury_period(), Chore::Treasury);
        self.chores.add(origin + WARM_UP, Chore::ReadHolds);
        self.chores.add(origin, Chore::Check);
        self.repeat(Chore::Reset, self.options.resets_per_s);
        self.repeat(Chore::Tinker, self.options.changes_per_s);
    }

    pub(super) fn advance(&mut self, limit: Time) {
        loop {
            let payment_due = self.origin.zip(self.traffic.next_due()).map(|(origin, due)| origin + due);
            let retry_due = self.origin.zip(self.clients.next_retry()).map(|(origin, due)| origin + due);
            let script_due = self.troupe.as_ref().and_then(Troupe::next_due);
            let next = earliest([self.chores.next_due(), payment_due, script_due, retry_due])
                .filter(|next| *next <= limit);
            match (self.mesh.run_until(next.unwrap_or(limit)), next) {
                (Some((process, notice)), _) => self.on_notice(process, notice),
                (None, None) => return,
                (None, Some(_)) if next == script_due => {}
                (None, Some(next)) => {
                    if let Some(chore) = self.chores.pop_due(next) {
                        self.perform(chore);
                    } else if retry_due == Some(next) {
                        self.clients.retry(&mut self.mesh);
                    } else if let Some(payment) = self.traffic.pop(self.plan, Duration::MAX) {
                        self.clients.pay(&mut self.mesh, payment);
                    }
                    continue;
                }
            }
            if let Some(troupe) = &mut self.troupe {
                troupe.play(&mut self.mesh);
            }
        }
    }

    fn on_notice(&mut self, process: Process, notice: Notice) {
        let at = self.clock();
        if let Notice::Halted { cause, .. } = &notice {
            tracing::debug!(?at, %process, cause, "it has stopped");
            self.is_broken |= cause.starts_with(BROKEN);
        }
        let notice = match &mut self.troupe {
            Some(troupe) => troupe.hear(&mut self.mesh, process, notice),
            None => Some(notice),
        };
        let Some(notice) = notice else { return };
        match (process, notice) {
            (Process::Node(node), Notice::Ready) => {
                self.feed(node);
                if self.put_back.is_empty() {
                    self.clients.on_ready(&mut self.mesh, node);
                }
            }
            (Process::Node(node), Notice::Output(Output::Reply(OWN, Ok(Reply::Status(status))))) => {
                let knows_all = status.known_nodes == self.plan.nodes.len();
                if knows_all && status.lanes_funded == status.lanes {
                    let (to, amount) = self.plan.first_quote(node);
                    self.mesh.request(
                        node,
                        OWN,
                        Request::Quote {
                            from: self.plan.home(node).name,
                            to,
                            amount: amount.into(),
                            mode: Mode::default(),
                        },
                    );
                }
            }
            (Process::Node(node), Notice::Output(Output::Reply(OWN, Ok(Reply::Quote(quote))))) => {
                self.prepared[node] |= quote.needs_minimum.is_none();
            }
            (Process::Node(node), Notice::Output(Output::Reply(ticket, reply))) => {
                self.clients.on_reply(&mut self.mesh, at, node, ticket, reply);
            }
            (Process::Node(node), Notice::Killed) => {
                let usd = |(name, value): (Method, Total)| {
                    let method = self.plan.methods.iter().find(|method| method.name == name);
                    method.map_or(0.0, |method| method.in_usd(value))
                };
                self.in_flight_at_kills_usd += self.mesh.node(node).layer.in_flight().map(usd).sum::<f64>();
            }
            (_, Notice::Halted { cause, .. })
                if self.put_back.contains(&process) && !cause.starts_with(BROKEN) => {}
            (_, Notice::Halted { cause, disk_failed: false }) => {
                let violation = format!("P7: {process} stopped: {cause}");
                if !self.violations.contains(&violation) {
                    self.violations.push(violation);
                }
            }
            _ => {}
        }
    }

    fn perform(&mut self, chore: Chore) {
        let now = self.mesh.now();
        match chore {
            Chore::Feed => {
                (0..self.plan.nodes.len()).for_each(|node| self.feed(node));
                let period = Duration::from_millis(self.plan.scenario.prices.reprice_ms.into());
                self.chores.add(now + period, Chore::Feed);
            }
            Chore::Treasury => {
                self.run_treasury();
                self.chores.add(now + self.plan.treasury_period(), Chore::Treasury);
            }
            Chore::ReadHolds => {
                let at = self.clock();
                for (hub, treasury) in self.treasuries.iter_mut().enumerate() {
                    if let Some(ledger) = self.mesh.ledger(hub) {
                        treasury.observe(self.plan, at, ledger.balances(), ledger.holds());
                    }
                }
                self.chores.add(now + READING_PERIOD, Chore::ReadHolds);
            }
            Chore::Check if self.put_back.is_empty() => self.check(),
            Chore::Change(process) => self.change(process),
            Chore::Limp(process) => {
                self.change(process);
                let (plan, at) = (self.plan, self.clock());
                let limps =
                    plan.instances_of(process).filter_map(|it| plan.schedule.condition_of(it, at).limp);
                if let Some(next) = limps.map(|limp| limp.phase(at).1).min() {
                    self.chores.add(now + (next - at), Chore::Limp(process));
                }
            }
            Chore::CopyDisk(process) => {
                self.plan.instances_of(process).for_each(|it| self.mesh.copy_disk(it))
            }
            Chore::Reset if self.clock() < self.plan.end() => {
                let process = self.plan.processes().choose(&mut self.rng).expect("a plan has nodes");
                self.mesh.reset_a_connection(process);
                self.repeat(Chore::Reset, self.options.resets_per_s);
            }
            Chore::Tinker if self.clock() < self.plan.end() => {
                self.tinker();
                self.repeat(Chore::Tinker, self.options.changes_per_s);
            }
            // The second act has faults of its own, and begins only once no script of the first waits.
            Chore::CheckSwallowed(act)
                if self.put_back.is_empty() && self.troupe.as_ref().is_some_and(|it| !it.is_done()) =>
            {
                self.begin(&act, &[CHECK_SWALLOWED])
            }
            Chore::CheckSwallowed(_) | Chore::Check | Chore::Reset | Chore::Tinker => {}
            Chore::Operate(node, request) => self.clients.operate(&mut self.mesh, node, request),
        }
    }

    fn change(&mut self, process: Process) {
        let condition = self.plan.schedule.condition(process, self.clock());
        tracing::debug!(at = ?self.clock(), %process, ?condition);
        if let Process::Node(node) = process {
            self.acts[node].lock().expect("the simulator has one thread").clone_from(&condition.acts);
            self.shorts[node].funding.set(condition.short);
        }
        for instance in self.plan.instances_of(process) {
            let condition = match &self.troupe {
                Some(troupe) => troupe.condition(instance, self.clock()),
                None => self.plan.schedule.condition_of(instance, self.clock()),
            };
            let placement = &self.plan.placement;
            self.mesh
                .confine(instance, |cores| Some(placement.cores_left(instance, condition.stolen?, cores)));
            self.mesh.set_condition(
                instance,
                Condition { paused: condition.stands_still(self.clock()), ..condition },
            );
        }
    }

    fn tinker(&mut self) {
        let Some(lane) = self.plan.lanes.iter().choose(&mut self.rng) else { return };
        let node = lane.ends[self.rng.random_range(0..2)];
        let (peer, method) = (Process::Node(lane.peer_of(node)).name(), self.plan.methods[lane.method].name);
        let [change, undo] = if self.rng.random() {
            [true, false].map(|frozen| Request::Freeze { peer, frozen })
        } else {
            [None, Some(self.plan.limits(lane, node))]
                .map(|limits| Request::Change(Change::Lane(peer, method, limits)))
        };
        self.clients.operate(&mut self.mesh, node, Box::new(change));
        let lasts = Duration::from_millis(self.rng.random_range(0..2_000));
        self.chores.add(self.mesh.now() + lasts, Chore::Operate(node, Box::new(undo)));
    }

    fn repeat(&mut self, chore: Chore, per_s: f64) {
        let gap_s = self.rng.random_range(0.0..2.0) / per_s;
        if let Ok(gap) = Duration::try_from_secs_f64(gap_s) {
            self.chores.add(self.mesh.now() + gap, chore);
        }
    }

    fn feed(&mut self, node: usize) {
        if let Some(reading) =
            self.market.reading(self.plan, node, self.clock(), self.mesh.wall(Process::Node(node)))
        {
            self.mesh.request(node, OWN, Request::Feed(reading));
        }
    }

    /// What a script's customer sells to its own node stays in the same hub account, so the treasury sees no surplus.
    /// A maker that this has brought to its limit takes that much out, as its status advises.
    pub(super) fn withdraw_scripts_takings(&mut self) {
        for (&node, &(paid, got)) in &self.clients.evidence.others {
            let (home, process) = (self.plan.home(node), Process::Node(node));
            let now = Now { time: self.mesh.now(), wall: self.mesh.wall(process) };
            let view = self.mesh.is_ready(process).then(|| self.mesh.node(node).node().prices().view(now));
            let mut positions = view.and_then(|it| it.risk).into_iter().flat_map(|it| it.positions);
            let (account, asset) = (self.plan.nodes[node].key, home.name.asset());
            let full = positions.find(|it| it.asset == asset && it.long.0 >= it.limit.0 / 1_000 * 999);
            let most = full.map_or(Total::ZERO, |it| it.long.min(paid.saturating_sub(got)));
            let most = most.round_to(home.decimals, Round::Down);
            if most > Total::ZERO {
                let sweep = Movement::Sweep { account, asset, most, leave: Total::ZERO };
                self.mesh.order(self.plan.hubs[home.hub].key, [order("takings", node, sweep)]);
            }
        }
    }

    fn run_treasury(&mut self) {
        let (plan, at) = (self.plan, self.clock());
        for (node, method, amount) in self.troupe.iter_mut().flat_map(Troupe::take_banked) {
            self.treasuries[plan.methods[method].hub].leave(plan, node, method, amount);
        }
        for (hub, treasury) in self.treasuries.iter_mut().enumerate() {
            let key = plan.hubs[hub].key;
            let ledger = self.mesh.ledger(hub).filter(|_| self.mesh.operator().is_done_at(key));
            let restoring =
                ledger.map(|ledger| treasury.restore(plan, at, ledger.balances(), ledger.holds()));
            self.mesh.order(key, restoring.into_iter().flatten().chain(treasury.refills(plan, at)));
        }
        if at < plan.end() {
            self.clients.pay_out_surplus(&mut self.mesh);
        }
    }
}
