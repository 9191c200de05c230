//! One scenario from start to audit: start up, traffic and faults, then calm, progress and settlement.

mod acts;
mod chores;
mod inspect;

use std::rc::Rc;
use std::time::Duration;

pub(super) use acts::run_world;
use chores::Chore;
use rand_chacha::ChaCha8Rng;
use tallow_engine::{Engine, Request, Ticket};
use tallow_ledger::HoldId;
use tallow_money::Total;
use tallow_wire::{Time, WallTime};

use super::agenda::Agenda;
use super::cast::{self, Acts, Short};
use super::clients::{Clients, has_way};
use super::hardware::Hardware;
use super::mesh::{FIRST_WALL, Mesh};
use super::world::{Counts, Troupe, World};
use crate::audit::{Evidence, Moment, audit, conclude};
use crate::market::Market;
use crate::plan::{HEALING, Lane, Plan, Process, SWAP_COST, WARM_UP};
use crate::report::{Gauges, Report, judge_takeovers, list_takeovers};
use crate::scenario::Act;
use crate::traffic::{Payment, Traffic};
use crate::treasury::Treasury;

/// How often a phase looks whether it is over, and the promises are checked.
const GLANCE: Duration = Duration::from_millis(250);
/// A network that is short of money never funds every lane.
const LONGEST_START: Duration = Duration::from_secs(30);
/// How long each of the closing phases may take before it is a violation.
const LONGEST_PHASE: Duration = Duration::from_secs(90);
/// For the runner's own requests.
const OWN: Ticket = Ticket(0);

/// What a scenario file does not say.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub hardware: Hardware,
    /// Connections that break by themselves, over the whole network, until the traffic ends.
    pub resets_per_s: f64,
    /// The same for operators who freeze a peer or close a lane, and undo it within two seconds.
    pub changes_per_s: f64,
}

#[derive(Debug)]
pub struct Outcome {
    pub report: Report,
    pub evidence: Evidence,
    /// Two runs with the same one sent the same bytes at the same times.
    pub fingerprint: u32,
    pub rounds: u64,
    /// How many cores were busy in the measured time, by the simulator's own table of costs.
    pub cores_busy: f64,
    /// What the nodes that were killed had in flight then.
    pub in_flight_at_kills_usd: f64,
    pub counts: Counts,
}

struct Run<'a> {
    plan: &'a Plan,
    market: &'a Market,
    options: Options,
    mesh: Mesh,
    clients: Clients<'a>,
    traffic: Traffic,
    treasuries: Vec<Treasury>,
    acts: Vec<Acts>,
    shorts: Vec<Rc<Short>>,
    chores: Agenda<Chore>,
    rng: ChaCha8Rng,
    /// When the run's clock starts.
    origin: Option<Time>,
    /// By node: whether its lanes are funded, its routes known, and its first quote given.
    prepared: Vec<bool>,
    violations: Vec<String>,
    in_flight_at_kills_usd: f64,
    gauges: [Gauges; 2],
    troupe: Option<Troupe>,
    /// A node has broken an invariant. It would do so at each start, so the run waits for nothing more.
    is_broken: bool,
    /// Those whose books may go back, once that has begun. The audit is then over.
    put_back: Vec<Process>,
}

/// Fails only if a node refuses its settings.
pub fn run(plan: &Plan, options: Options) -> Result<Outcome, String> {
    let market = Market::new(plan);
    let mut run = Run::new(plan, &market, options, None)?;
    let origin = run.start_up();
    let cores_busy = run.play(origin);
    Ok(run.conclude(origin, cores_busy))
}

impl<'a> Run<'a> {
    fn new(
        plan: &'a Plan,
        market: &'a Market,
        options: Options,
        world: Option<&World>,
    ) -> Result<Self, String> {
        let acts: Vec<_> = plan.nodes.iter().map(|_| Acts::default()).collect();
        let shorts: Vec<_> = plan.nodes.iter().map(|_| Rc::default()).collect();
        Ok(Self {
            plan,
            market,
            options,
            mesh: cast::mesh(plan, options.hardware, &acts, &shorts, world)?,
            clients: Clients::new(plan, market),
            traffic: Traffic::new(plan, 0..plan.nodes.len()),
            treasuries: (0..plan.hubs.len()).map(|hub| Treasury::new(plan, hub)).collect(),
            acts,
            shorts,
            chores: Agenda::default(),
            rng: plan.rng("resets", 0),
            origin: None,
            prepared: vec![false; plan.nodes.len()],
            violations: Vec::new(),
            in_flight_at_kills_usd: 0.0,
            gauges: Default::default(),
            troupe: None,
            is_broken: false,
            put_back: Vec::new(),
        })
    }

    /// Traffic and faults, until all is calm again. Gives how many cores were busy.
    fn play(&mut self, origin: Time) -> f64 {
        self.schedule_chores(origin);
        self.advance(origin + WARM_UP);
        let warm = self.mesh.cpu_time();
        let second = Gauges::first_at(self.plan.scenario.traffic.seconds);
        self.gauges = [second, self.plan.end()].map(|at| {
            self.advance(origin + at);
            self.read_gauges()
        });
        let cores_busy = (self.mesh.cpu_time() - warm).as_secs_f64() / self.plan.scenario.traffic.seconds;
        self.calm_down(origin);
        cores_busy
    }

    fn conclude(&mut self, origin: Time, cores_busy: f64) -> Outcome {
        self.demand_progress();
        self.settle();
        let mut evidence = self.evidence();
        self.read_statements(&mut evidence);
        self.outcome(evidence, origin, cores_busy)
    }

    fn start_up(&mut self) -> Time {
        for (hub, treasury) in self.plan.hubs.iter().zip(&self.treasuries) {
            self.mesh.order(hub.key, treasury.opening(self.plan));
        }
        self.chores.add(Time(0), Chore::Feed);
        self.wait(LONGEST_START, |run| {
            for node in (0..run.prepared.len()).filter(|&node| !run.prepared[node]) {
                run.mesh.request(node, OWN, Request::Status);
            }
            run.mesh.operator().is_done() && !run.prepared.contains(&false)
        });
        if self.plan.scenario.traffic.remittances {
            self.clients.open_firms(&mut self.mesh);
            self.wait(LONGEST_START, |run| run.clients.is_idle());
        }
        *self.origin.insert(self.mesh.now())
    }

    /// Once the last fault is undone, every process must come back and every payment must end.
    fn calm_down(&mut self, origin: Time) {
        let last_change = self.plan.schedule.changes().last().map_or(Duration::ZERO, |(at, _)| *at);
        // Scripts strike too.
        let last_change = if self.troupe.is_some() { Duration::MAX } else { last_change };
        self.advance(origin + last_change.min(self.plan.end() + HEALING));
        let is_down = |mesh: &Mesh, process| !mesh.is_ready(process);
        let is_calm = |run: &mut Self| {
            run.clients.is_idle() && !run.plan.processes().any(|process| is_down(&run.mesh, process))
        };
        self.wait(LONGEST_PHASE, is_calm);
        for process in self.plan.processes().filter(|process| is_down(&self.mesh, *process)) {
            self.violations.push(format!("P7: {process} is not ready, long after the last fault"));
        }
        self.give_up();
    }

    /// What got through once must get through again, unless something that never heals is in its way.
    fn demand_progress(&mut self) {
        let dead_lanes = audit(self.plan, &self.evidence(), Moment::Settled).lanes_dead != Some(0);
        // A node that has only pretended to fund its holds goes on believing that it did.
        let never_funds =
            (0..self.plan.nodes.len()).any(|node| self.plan.schedule.ever_performs(node, Act::NeverFund));
        if dead_lanes || never_funds || self.plan.scenario.network.funding < 1.0 {
            return;
        }
        self.withdraw_scripts_takings();
        self.wait(LONGEST_PHASE, |run| {
            let at = run.clock();
            run.clients.probe(&mut run.mesh, at);
            run.clients.is_idle()
        });
        self.wait(LONGEST_PHASE, |run| run.clients.is_idle());
        self.give_up();
        for payment in Vec::from_iter(self.clients.unproven().filter(|it| !self.needs_a_spent_hold(it))) {
            let [from, to] = [payment.sender, payment.receiver].map(Process::Node);
            self.violations.push(format!("P7: {from} can no longer pay {to}, long after the last fault"));
        }
    }

    /// Whether every way needs a hold that is spent: on bundles that its payer's books never saw, or that its hostile
    /// payee has swallowed and cannot yet answer for, or has counted without showing a Fulfill.
    fn needs_a_spent_hold(&self, payment: &Payment) -> bool {
        let (plan, usd) = (self.plan, |method| self.market.usd(method, self.clock()));
        let needed_usd = payment.amount().total().to_f64() * usd(plan.nodes[payment.sender].home);
        let is_mute = |peer| !plan.schedule.condition(Process::Node(peer), self.clock()).acts.is_empty();
        let is_spent = |node: usize, lane: &Lane| {
            let method = &plan.methods[lane.method];
            let [payer, payee] = [node, lane.peer_of(node)].map(|it| plan.nodes[it].key);
            let id = HoldId { payer, payee, asset: method.name.asset() };
            let left = self.mesh.ledger(method.hub).map(|ledger| ledger.hold(&id).locked());
            let swallowed = Some(self.mesh.node(node).layer.overdue(payee, method.name))
                .filter(|it| *it > Total::ZERO && is_mute(lane.peer_of(node)));
            let left = left.map(|left| left.saturating_sub(swallowed.unwrap_or_default()));
            (plan.schedule.ever_performs(node, Act::PumpAndCapture)
                || self
                    .left_by_denials(node, lane)
                    .is_some_and(|it| it.to_f64() * usd(lane.method) < needed_usd)
                || swallowed.is_some())
                && left.is_some_and(|left| left.to_f64() * usd(lane.method) < needed_usd)
        };
        let [from, to] = [payment.sender, payment.receiver].map(|node| plan.nodes[node].home);
        // Where a payment needs no swap, two of them are no way round if they cost more than its slippage.
        let keeps_method = from == to
            && plan.scenario.traffic.slippage_ppm < 2 * SWAP_COST.0
            && has_way(plan, payment, |_, lane| lane.method == from);
        // Only a swap's route comes back to its sender.
        let goes_back =
            |node, lane: &Lane| lane.peer_of(node) == payment.sender && payment.sender != payment.receiver;
        !has_way(plan, payment, |node, lane| {
            !is_spent(node, lane) && !goes_back(node, lane) && (lane.method == from || !keeps_method)
        })
    }

    /// The most that a lane's limit lets its hold have, beside what its payee has counted and then denied, if it has.
    fn left_by_denials(&self, payer: usize, lane: &Lane) -> Option<Total> {
        let (plan, payee) = (self.plan, lane.peer_of(payer));
        [Act::Recant, Act::BadPreimage].iter().find(|it| plan.schedule.ever_performs(payee, **it))?;
        let [out, inward] = [payer, payee].map(|node| {
            let books = self.mesh.node(node).node().books();
            Some(&books[books.find(plan.nodes[lane.peer_of(node)].key, plan.methods[lane.method].name)?])
        });
        let denied = inward?.counters().earned.saturating_sub(out?.counters().owed);
        Some(out?.limits?.hold.saturating_sub(denied)).filter(|_| denied > Total::ZERO)
    }

    fn settle(&mut self) {
        for (hub, treasury) in self.treasuries.iter_mut().enumerate() {
            self.mesh.order(self.plan.hubs[hub].key, treasury.refills(self.plan, Duration::MAX));
            self.clients.evidence.add_treasury(hub, treasury);
        }
        self.wait(LONGEST_PHASE, |run| run.mesh.operator().is_done() && run.clients.is_idle());
        self.wait(LONGEST_PHASE, |run| {
            let evidence = run.evidence();
            let all_closed = run.unclosed(&evidence).next().is_none();
            let done = all_closed
                && run.mesh.operator().is_done()
                && audit(run.plan, &evidence, Moment::Settled).violations.is_empty();
            if !done {
                run.clients.read_closing_balances(&mut run.mesh);
            }
            done
        });
    }

    fn read_statements(&mut self, evidence: &mut Evidence) {
        let plan = self.plan;
        let wallets = Vec::from_iter((0..plan.nodes.len()).map(|node| plan.wallet(node)));
        for (node, &wallet) in wallets.iter().enumerate() {
            self.mesh
                .instruct(|operator| operator.read_statement(plan.hubs[plan.home(node).hub].key, wallet));
        }
        self.wait(LONGEST_PHASE, |run| run.mesh.operator().is_done());
        let (epoch, now) = (self.epoch(), self.clock());
        for (node, wallet) in wallets.iter().enumerate() {
            if let Some(lines) = self.mesh.operator().statements.get(wallet) {
                evidence.payouts(node).add_statement(lines, epoch, now);
            }
        }
    }

    /// Honest nodes that still have payouts pending. One that is kept short of money may.
    fn unclosed(&self, evidence: &Evidence) -> impl Iterator<Item = usize> {
        let funded = self.plan.scenario.network.funding >= 1.0;
        let is_open = |node: &usize| evidence.customers.get(node).is_none_or(|held| held.balance.is_none());
        (0..self.plan.nodes.len())
            .filter(move |node| funded && !self.plan.schedule.is_hostile(*node) && is_open(node))
    }

    fn outcome(&mut self, evidence: Evidence, origin: Time, cores_busy: f64) -> Outcome {
        let plan = self.plan;
        let unpaid: Vec<_> = self.unclosed(&evidence).map(Process::Node).collect();
        self.violations.extend(unpaid.iter().map(|node| format!("P6: {node} never finished its payouts")));
        let refused = self.mesh.operator().refused.iter();
        self.violations.extend(refused.map(|(order, refusal)| format!("a hub refused {order:?}: {refusal}")));

        let mut report = self.clients.tally.report(plan.scenario.traffic.seconds);
        conclude(plan, &evidence, &mut report);
        report.audit.violations.splice(..0, self.violations.drain(..));
        report.processes = Some(plan.instances().count());
        let starts =
            Vec::from_iter(self.mesh.starts.iter().map(|(at, instance)| (at.since(origin), *instance)));
        (report.failover_ms, report.needless_takeovers) = judge_takeovers(plan, &starts);
        report.takeovers_s = list_takeovers(&starts);
        report.start_up_s = Some(origin.since(Time(0)).as_secs_f64());
        report.judge(&plan.scenario.expect);
        report.compare_tenths(plan.scenario.traffic.seconds, &self.clients.tally, self.gauges);
        let (fingerprint, rounds) = (self.mesh.fingerprint(), self.mesh.rounds());
        Outcome {
            report,
            evidence,
            fingerprint,
            rounds,
            cores_busy,
            in_flight_at_kills_usd: self.in_flight_at_kills_usd,
            counts: Counts::new(),
        }
    }

    /// Hostile acts have ended too, so no node on the way can keep a payment between honest ones from ending.
    fn give_up(&mut self) {
        for payment in self.clients.give_up(self.clock()).into_iter().filter(|it| it.is_honest(self.plan)) {
            let (sender, key) = (Process::Node(payment.sender), payment.key());
            self.violations.push(format!("P7: payment {key} at {sender} never ended"));
        }
    }

    /// The wall time at which the run's clock started.
    fn epoch(&self) -> WallTime {
        FIRST_WALL + self.origin.unwrap_or_default().since(Time(0))
    }

    /// The run's clock.
    fn clock(&self) -> Duration {
        self.origin.map_or(Duration::ZERO, |origin| self.mesh.now().since(origin))
    }

    fn wait(&mut self, longest: Duration, mut done: impl FnMut(&mut Self) -> bool) {
        let limit = self.mesh.now() + longest;
        while self.mesh.now() < limit && !self.is_broken && !done(self) {
            self.advance(self.mesh.now() + GLANCE);
        }
    }
}
