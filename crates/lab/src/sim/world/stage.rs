//! All that a script can do: draw, wait, ask a node, strike a process, and say what it has found.

use std::cell::{RefCell, RefMut};
use std::fmt::Arguments;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_channel::{mpsc, oneshot};
use rand::RngExt;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tallow_engine::{Output, Refusal, Reply, Request};
use tallow_money::{Method, Name, Total};
use tallow_wire::{NodeId, PublicKey, WallTime};

use super::points::Clearance;
use super::troupe::{Act, Shared};
use crate::plan::{Condition, Episode, HEALING, Instance, Plan, Process};
use crate::scenario::{Disk, Fault};
use crate::sim::Mesh;

pub type Answer = Result<Reply, Refusal>;

pub const SECOND: Duration = Duration::from_secs(1);
/// How long anything may take once the last fault is undone.
const PATIENCE: Duration = Duration::from_secs(120);
/// How long a request waits for a row of old history.
const WAIT_FOR_ROW: Duration = Duration::from_secs(15);
/// An outage that is no longer than this must not make a payment fail.
const BLINK: Duration = Duration::from_millis(100);

/// Each script has its own dice, so a new one changes no other's draws.
#[derive(Clone)]
pub struct Stage {
    shared: Rc<Shared>,
    pub act: Rc<Act>,
    name: &'static str,
    dice: Rc<RefCell<ChaCha8Rng>>,
}

/// Whether a fault may make a payment fail, then or later.
pub fn is_grave(Episode { from, until, fault }: &Episode) -> bool {
    match fault {
        Fault::Surge { .. } => false,
        Fault::Kill(Disk::Kept | Disk::UnsyncedLost) | Fault::Pause | Fault::Cut { .. } => {
            *until - *from > BLINK
        }
        _ => true,
    }
}

impl Stage {
    pub(super) fn new(shared: Rc<Shared>, act: Act, name: &'static str) -> Self {
        let dice = Rc::new(shared.plan.rng(name, act.number).into());
        Self { shared, act: Rc::new(act), name, dice }
    }

    pub fn plan(&self) -> &Plan {
        &self.shared.plan
    }

    /// Not to be kept across an `await`.
    pub fn mesh(&self) -> RefMut<'_, Mesh> {
        self.shared.mesh.borrow_mut()
    }

    pub fn one_of<T: Copy>(&self, choices: &[T]) -> T {
        self.any_of(choices).expect("there is a choice")
    }

    pub fn any_of<T: Copy>(&self, choices: &[T]) -> Option<T> {
        choices.choose(&mut *self.dice.borrow_mut()).copied()
    }

    pub fn within<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.dice.borrow_mut().random_range(range)
    }

    pub fn once_in(&self, times: u32) -> bool {
        self.within(0..times) == 0
    }

    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        self.dice.borrow_mut().random()
    }

    pub fn millis(&self, choices: &[u64]) -> Duration {
        Duration::from_millis(self.one_of(choices))
    }

    /// What is left of the act's work, or some of it.
    pub fn some_time(&self) -> Duration {
        self.act.until.saturating_sub(self.now()).mul_f64(self.within(0.0..1.0))
    }

    /// An account's name, which no other act uses.
    pub fn name(&self, word: &str) -> Name {
        format!("{word}{}", self.act.number).parse().expect("a word and a number make a name")
    }

    /// This share of the smallest hold limit, in a node's home method.
    pub fn of_hold(&self, node: usize, share: f64) -> Total {
        let usd = share * self.plan().scenario.limits.hold_floor_usd;
        Total((usd / self.plan().home(node).usd * Total::whole(1).0 as f64) as u128)
    }

    /// What an amount at one node buys at another, at the opening prices.
    pub fn worth(&self, amount: Total, from: usize, to: usize) -> Total {
        Total((amount.0 as f64 * self.plan().home(from).usd / self.plan().home(to).usd) as u128)
    }

    /// The run's clock.
    pub fn now(&self) -> Duration {
        self.mesh().now().since(self.shared.origin)
    }

    pub fn wall(&self, node: usize) -> WallTime {
        self.mesh().wall(Process::Node(node))
    }

    pub fn is_over(&self) -> bool {
        self.now() >= self.act.until
    }

    /// Whether nothing has happened yet that would excuse a payment for failing.
    pub fn is_calm(&self) -> bool {
        self.now() < self.shared.state.borrow().troubled_from
    }

    /// Whether this run is to stay calm.
    pub fn is_mild(&self) -> bool {
        self.shared.is_mild && self.act.put_back.is_empty()
    }

    /// Whether it is one that the second act puts back. Its mirrors are its own, and on no machine of the plan's.
    pub fn is_apart(&self, process: Process) -> bool {
        self.shared.put_back.contains(&process)
    }

    pub fn has_hostile_nodes(&self) -> bool {
        (0..self.plan().nodes.len()).any(|node| self.plan().schedule.is_hostile(node))
    }

    /// How many faults have struck a process, its standbys or its mirrors, from well before `since` until now.
    pub fn faults_since(&self, process: Process, since: Duration) -> usize {
        let (now, mirrors) = (self.now(), self.mesh().mirrors_of(process));
        let is_near = |it: &Episode| it.from <= now && it.until.saturating_add(10 * SECOND) > since;
        let instances = self.plan().instances_of(process).chain(mirrors.into_iter().map(Instance::from));
        let mut episodes = Vec::from_iter(instances.flat_map(|it| self.shared.episodes(it)).filter(is_near));
        episodes.sort_by_key(|it| (it.from, it.until));
        episodes.dedup();
        episodes.len()
            + usize::from(
                self.shared.state.borrow().touched.get(&process).is_some_and(|at| *at + 10 * SECOND > since),
            )
    }

    /// Every process wakes this much later, as if all machines had been suspended. The run's clock stays.
    pub fn jump(&self, span: Duration) {
        self.plan().processes().for_each(|process| self.touch(process));
        self.shared.state.borrow_mut().jumped += span;
        self.mesh().jump(span);
    }

    pub fn jumped(&self) -> Duration {
        self.shared.state.borrow().jumped
    }

    /// The treasury leaves this with the node, unless the scenario keeps nodes short.
    pub fn note_banked(&self, node: usize, amount: Total) {
        if self.plan().scenario.network.funding >= 1.0 {
            self.raise_worth(node, self.plan().nodes[node].home, amount);
        }
    }

    /// From now on the treasury keeps this account so much higher.
    pub fn raise_worth(&self, node: usize, method: usize, amount: Total) {
        self.shared.state.borrow_mut().banked.push((node, method, amount));
    }

    /// Notes what is no fault of a machine's, and may yet make the process fail a payment or drop a link.
    pub fn touch(&self, process: Process) {
        self.trouble();
        let now = self.now();
        self.shared.state.borrow_mut().touched.insert(process, now);
    }

    pub fn note_removal(&self, node: usize, peer: Name) {
        self.shared.state.borrow_mut().removed_peers.insert((node, peer));
    }

    pub fn end_removal(&self, node: usize, peer: Name) {
        self.shared.state.borrow_mut().removed_peers.remove(&(node, peer));
    }

    pub fn may_lack_peer(&self, node: usize, peer: Name) -> bool {
        self.shared.state.borrow().removed_peers.contains(&(node, peer))
    }

    /// Notes that somebody outside sits on a packet, which may then expire.
    pub fn stall(&self) {
        self.shared.state.borrow_mut().has_stalled = true;
    }

    /// Whether no bundle has had any reason to expire.
    pub fn is_prompt(&self) -> bool {
        self.is_calm() && !self.shared.state.borrow().has_stalled
    }

    /// From now on a payment may fail.
    fn trouble(&self) {
        let (now, from) = (self.now(), &mut self.shared.state.borrow_mut().troubled_from);
        *from = now.min(*from);
    }

    pub async fn sleep(&self, span: Duration) {
        let (ring, rung) = oneshot::channel();
        let at = self.mesh().now() + span;
        self.shared.state.borrow_mut().timers.add(at, ring);
        _ = rung.await;
    }

    /// Until the act's last fault is undone.
    pub async fn await_healing(&self) {
        self.sleep((self.act.until + HEALING).saturating_sub(self.now())).await;
    }

    /// Looks once a second until it finds something, and fails if that takes too long after the last fault.
    pub async fn until<T>(&self, what: &str, look: impl AsyncFnMut() -> Result<Option<T>>) -> Result<T> {
        self.until_limit(self.limit(), what, look).await
    }

    /// When a wait that begins now has taken too long.
    pub fn limit(&self) -> Duration {
        self.now().max(self.act.until + HEALING) + PATIENCE
    }

    /// The rest of a wait that has begun earlier. It fails without a look if the limit has passed.
    pub async fn until_limit<T>(
        &self,
        limit: Duration,
        what: &str,
        mut look: impl AsyncFnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        while self.now() < limit {
            if let Some(found) = look().await? {
                return Ok(found);
            }
            self.sleep(SECOND).await;
        }
        bail!("waited in vain until {what}")
    }

    /// The same for a check, whose last failure is then the script's.
    pub async fn eventually(&self, check: impl AsyncFn(&Self) -> Result<()>) -> Result<()> {
        let mut last = Ok(());
        let look = async || {
            last = check(self).await;
            Ok(last.is_ok().then_some(()))
        };
        _ = self.until("", look).await;
        last
    }

    /// Asks again after each start of the node, until it answers.
    pub async fn ask(&self, node: usize, request: impl Into<Request>) -> Answer {
        self.send(node, request.into(), true).await.expect("it is asked until it answers")
    }

    /// `None` if the node is down, or has started again without an answer.
    pub async fn ask_once(&self, node: usize, request: impl Into<Request>) -> Option<Answer> {
        self.send(node, request.into(), false).await
    }

    /// As a careful client asks: also again for as long as it is told to wait.
    pub async fn insist(&self, node: usize, request: impl Into<Request>) -> Result<Answer> {
        let request = request.into();
        let is_put_off = |answer: &Answer| match answer {
            Err(Refusal::Invalid(cause)) => cause.contains("still arriving"),
            answer => matches!(answer, Err(it) if it.is_temporary()),
        };
        let ask = async || Ok(Some(self.ask(node, request.clone()).await).filter(|it| !is_put_off(it)));
        self.until("a request was taken", ask).await.map_err(|error| error.context(format!("{request:?}")))
    }

    /// The same, for a request that must be taken.
    pub async fn must(&self, node: usize, request: impl Into<Request>) -> Result<Reply> {
        let request = request.into();
        match self.insist(node, request.clone()).await? {
            Ok(reply) => Ok(reply),
            Err(refusal) => bail!("node{node} refused {request:?}: {refusal}"),
        }
    }

    /// What the backup lacks is as unconfirmed as what got no answer.
    async fn send(&self, node: usize, request: Request, is_repeated: bool) -> Option<Answer> {
        let mut answer = self.hand_in(node, request.clone(), is_repeated).await;
        let is_lacking = |answer: &Option<Answer>| matches!(answer, Some(Err(Refusal::NotBackedUp)));
        if !is_lacking(&answer) {
            return answer;
        }
        if !is_repeated {
            return None;
        }
        self.sleep(SECOND).await;
        let repeat = async || {
            answer = self.hand_in(node, request.clone(), true).await;
            Ok((!is_lacking(&answer)).then_some(()))
        };
        if let Err(error) = self.until("the backup had a request", repeat).await {
            self.fail(format_args!("node{node} {error}: {request:?}"));
        }
        answer
    }

    async fn hand_in(&self, node: usize, request: Request, is_repeated: bool) -> Option<Answer> {
        tracing::trace!(at = ?self.now(), script = self.name, node, ?request);
        let receiver = if let Request::Pay { order, .. } = &request {
            order.to.address().map(|to| to.node)
        } else {
            None
        };
        let since = self.now();
        let answer = loop {
            let (asked_at, before) = (self.now(), self.jumped());
            let answer =
                self.shared.state.borrow_mut().ask(&mut self.mesh(), node, request.clone(), is_repeated);
            let (answer, jumped) = (answer.await.ok(), self.jumped() - before);
            // A jump has used up its wait, so the node rightly says to ask again.
            let is_cut_short = !jumped.is_zero() && self.now() - asked_at + jumped >= WAIT_FOR_ROW;
            if !(is_repeated && is_cut_short && matches!(answer, Some(Err(Refusal::Unavailable)))) {
                break answer;
            }
        };
        if let Some(Err(Refusal::HubDown(hub))) = answer
            && !self.may_lack_hub(hub, (node, receiver), since)
        {
            self.fail(format_args!("node{node} says that the sound hub {hub} is down"));
        }
        if let Some(Err(Refusal::NotBackedUp)) = answer
            && !self.had_store_trouble(node, since)
            && self.faults_since(Process::Node(node), since) == 0
        {
            self.fail(format_args!("node{node} says that its sound store is down"));
        }
        tracing::trace!(at = ?self.now(), script = self.name, node, ?answer);
        answer
    }

    /// The world has made a call to the process's store fail, or a point slow.
    pub fn begin_store_trouble(&self, process: Process) {
        self.shared.state.borrow_mut().store_troubled_until.insert(process, Duration::MAX);
    }

    pub fn end_store_trouble(&self, process: Process) {
        let now = self.now();
        self.shared
            .state
            .borrow_mut()
            .store_troubled_until
            .entry(process)
            .and_modify(|it| *it = now.min(*it));
    }

    pub fn note_point(&self, process: Process, begun: WallTime) {
        let stored = self.mesh().wall(process);
        self.shared.state.borrow_mut().points.note(process, begun, stored);
    }

    /// What the node's store did in time for a payment that was ordered `at` that time.
    pub fn clearance(&self, node: usize, at: WallTime, timeout_s: u32) -> Clearance {
        self.shared.state.borrow().points.clearance(Process::Node(node), at, timeout_s)
    }

    pub fn had_store_trouble(&self, node: usize, since: Duration) -> bool {
        self.shared
            .state
            .borrow()
            .store_troubled_until
            .get(&Process::Node(node))
            .is_some_and(|it| *it >= since)
    }

    /// Waits a second for a return from this node, and gives the new time to give up. A return waits for a point, so a
    /// second does not count while the world keeps the node's store from taking one. That trouble ends only with a
    /// point, so it counts no longer than any other wait.
    pub async fn await_return(&self, node: usize, give_up: Duration) -> Duration {
        self.sleep(SECOND).await;
        let is_excused =
            give_up < self.act.until + HEALING + PATIENCE && self.had_store_trouble(node, self.now());
        give_up + SECOND * is_excused.into()
    }

    /// Whether a fault has struck the hub, or an end of the payment.
    fn may_lack_hub(&self, hub: Name, (sender, receiver): (usize, Option<NodeId>), since: Duration) -> bool {
        let hub = self.plan().hubs.iter().position(|it| it.name == hub).map(Process::Hub);
        let receiver = self.plan().nodes.iter().position(|it| Some(it.id) == receiver).map(Process::Node);
        [hub, Some(Process::Node(sender)), receiver]
            .into_iter()
            .flatten()
            .any(|it| self.faults_since(it, since) > 0)
    }

    /// All that a node says from now on, other than replies.
    pub fn outputs(&self, node: usize) -> mpsc::UnboundedReceiver<Output> {
        let (to, outputs) = mpsc::unbounded();
        self.shared.state.borrow_mut().listeners.push((node, to));
        outputs
    }

    /// It grows with each start, and each takeover.
    pub fn starts(&self, process: Process) -> u32 {
        self.shared.state.borrow().starts.get(&process).copied().unwrap_or(0)
    }

    /// Why the process has stopped by itself since this was last asked, if it has.
    pub fn take_halt(&self, process: Process) -> Option<String> {
        self.shared.state.borrow_mut().halts.remove(&process)
    }

    /// Puts a fault on each of these, and undoes it. In a mild run it lasts only a blink.
    pub async fn strike(&self, instances: &[Instance], fault: Fault, lasts: Duration) {
        if self.is_over() {
            return;
        }
        let (from, lasts) = (self.now(), if self.is_mild() { lasts.min(BLINK) } else { lasts });
        let until = (from + lasts.max(Duration::from_millis(1))).min(self.act.until + HEALING);
        let episode = Episode { from, until, fault };
        self.tell(format_args!("{instances:?} are struck: {episode:?}"));
        if is_grave(&episode) {
            self.trouble();
        }
        for &instance in instances {
            self.shared.state.borrow_mut().struck.entry(instance).or_default().push(episode.clone());
        }
        for wait in [Duration::ZERO, until - from] {
            self.sleep(wait).await;
            for &instance in instances {
                let condition = self.shared.condition(instance, self.now());
                self.mesh().set_condition(instance, condition);
            }
        }
    }

    /// Undoes every fault of an instance, and starts it or keeps it dead until the next call.
    pub fn set_dead(&self, instance: Instance, dead: Option<Disk>) {
        let stopped = &mut self.shared.state.borrow_mut().stopped;
        stopped.remove(&instance);
        stopped.extend(dead.map(|disk| (instance, disk)));
        self.mesh().set_condition(instance, Condition { dead, ..Condition::default() });
    }

    /// Neither side reaches the other, and all else reaches both.
    pub async fn partition(&self, sides: [&[Instance]; 2], lasts: Duration) {
        if self.is_over() {
            return;
        }
        self.tell(format_args!("{sides:?} are parted for {lasts:?}"));
        self.count("partitions");
        let set = |is_parted| {
            for pair in sides[0].iter().flat_map(|one| sides[1].iter().map(|other| [*one, *other])) {
                pair.iter().for_each(|it| self.touch(it.process));
                self.mesh().set_parted(pair, is_parted);
            }
        };
        set(true);
        self.sleep(lasts.min(self.act.until + HEALING - self.now())).await;
        set(false);
    }

    /// Kills the instance that serves the node, which starts again at once.
    pub async fn crash(&self, node: usize) {
        let (instance, disk) = (self.mesh().primary(Process::Node(node)), [Disk::Kept, Disk::UnsyncedLost]);
        self.strike(&[instance], Fault::Kill(self.one_of(&disk)), self.millis(&[1, 30])).await;
    }

    /// For `tallow sim --log debug`.
    pub fn tell(&self, what: Arguments<'_>) {
        tracing::debug!("at {:.3?}: {}: {what}", self.now(), self.name);
    }

    /// A sweep shows how often each of these happened, since a check proves nothing about what never does.
    pub fn count(&self, what: &'static str) {
        *self.shared.state.borrow_mut().findings.counts.entry(what).or_default() += 1;
    }

    /// For the audit: what a customer paid its node, and what one got from it, in the node's home method.
    pub fn book(&self, node: usize, paid: Total, got: Total) {
        let mut state = self.shared.state.borrow_mut();
        let sums = state.findings.flows.entry(node).or_default();
        *sums = (sums.0 + paid, sums.1 + got);
    }

    /// The operator asks to write off this much on a node's lane that no Fulfill explains.
    pub fn forgive(&self, lane: (usize, PublicKey, Method), amount: Total) {
        self.shared.state.borrow_mut().forgiven.push((lane, amount));
    }

    pub fn forgiven(&self, lane: (usize, PublicKey, Method)) -> Total {
        self.shared.state.borrow().forgiven.iter().filter(|it| it.0 == lane).map(|it| it.1).sum()
    }

    /// For a script that goes on. Any other returns its error.
    pub fn fail(&self, what: Arguments<'_>) {
        let violation = format!("at {:.2?}: {}: {what}", self.now(), self.name);
        self.shared.state.borrow_mut().findings.violations.push(violation);
    }
}
