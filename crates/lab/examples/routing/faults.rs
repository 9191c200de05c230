//! How many tries payments need while nodes are dead or hostile. Lanes have no limits here, so senders do
//! not affect each other and each is simulated alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tallow_engine::routes::{Conversions, Offer, Outcome, Path, Refusal, Routes};
use tallow_lab::plan::{Plan, Process, Target, WARM_UP};
use tallow_lab::traffic::Traffic;
use tallow_money::Ppm;

use crate::tally::{MAX_TRIES, Tally, Timeline, merge, sum};
use crate::world::{World, at};

/// One way over one link.
const HOP: Duration = Duration::from_millis(5);
/// How long a node takes to notice that a peer has lost power.
const NOTICE: Duration = Duration::from_millis(300);
/// How long a stalled packet takes to expire.
const EXPIRY: Duration = Duration::from_secs(3);

/// What hostile nodes do with every packet.
#[derive(Clone, Copy, Debug)]
enum Act {
    Stall,
    Skim,
    /// They refuse, or stall, in another hop's name.
    Frame,
}

pub fn crash(plan: &Plan) {
    let timeline = &simulate(&World::new(plan), Act::Stall);
    for (second, tally) in timeline.iter().filter(|(_, tally)| tally.has_retries()) {
        println!("{second:>3} s  {tally}");
    }
    println!("  all  {}", sum(timeline));
}

pub fn hostile(plan: &Plan) {
    let mut world = World::new(plan);
    for routes in ["true", "false"] {
        for act in [Act::Stall, Act::Skim, Act::Frame] {
            println!("{act:?}, {routes} routes:\t{}", sum(&simulate(&world, act)));
        }
        lure(&mut world);
    }
}

/// Hostile nodes claim to charge nothing, to convert everything, and to be linked with each other.
fn lure(world: &mut World<'_>) {
    let plan = world.plan;
    let hostile: Vec<_> = (0..plan.nodes.len()).filter(|&node| plan.schedule.is_hostile(node)).collect();
    let methods: Vec<_> = plan.methods.iter().map(|method| method.name).collect();
    for &node in &hostile {
        let profile = &mut world.profiles[node];
        profile.fee = Ppm(0);
        profile.converts = Some(Conversions { methods: methods.clone(), spread: Ppm(0) });
        profile.lanes.extend(
            hostile.iter().map(|&accomplice| Offer::unlimited(plan.nodes[accomplice].id, methods[0])),
        );
    }
}

fn simulate(world: &World<'_>, act: Act) -> Timeline {
    let library = std::sync::Mutex::new(world.library());
    let changes = noticed_changes(world.plan);
    let send = |node: usize| {
        let (routes, _) = world.informed(node, &mut library.lock().expect("no thread panics"));
        let rng = world.plan.rng("routing", node);
        let peers = &world.plan.nodes[node].peers;
        let link_changes = changes.iter().rev().copied().filter(|(_, peer)| peers.contains(peer)).collect();
        let (answers, timeline) = Default::default();
        Sender { world, node, act, routes, rng, answers, link_changes, timeline }.run()
    };
    (0..world.plan.nodes.len()).into_par_iter().map(send).reduce(Timeline::new, merge)
}

struct Sender<'a> {
    world: &'a World<'a>,
    node: usize,
    act: Act,
    routes: Routes,
    rng: ChaCha8Rng,
    /// By the time of arrival and the payment's number.
    answers: BTreeMap<(Duration, u64), (Payment, Outcome)>,
    /// When this node notices that a peer has gone or come back, latest first.
    link_changes: Vec<(Duration, usize)>,
    timeline: Timeline,
}

struct Payment {
    number: u64,
    due: Duration,
    receiver: usize,
    tried: Vec<Path>,
}

impl Sender<'_> {
    fn run(mut self) -> Timeline {
        let plan = self.world.plan;
        let mut traffic = Traffic::new(plan, [self.node]);
        loop {
            let next_answer = self.answers.first_key_value().map_or(Duration::MAX, |((at, _), _)| *at);
            if let Some(payment) = traffic.pop(plan, next_answer) {
                if payment.counts(plan) {
                    let (number, due, receiver) = (payment.number, payment.due, payment.receiver);
                    self.tally(due).payments += 1;
                    self.attempt(due, Payment { number, due, receiver, tried: Vec::new() });
                }
            } else if let Some(((now, _), (payment, outcome))) = self.answers.pop_first() {
                self.answered(now, payment, outcome);
            } else {
                return self.timeline;
            }
        }
    }

    fn attempt(&mut self, now: Duration, mut payment: Payment) {
        let world = self.world;
        while let Some((_, peer)) = self.link_changes.pop_if(|(at, _)| *at <= now) {
            match is_dead(world.plan, peer, now) {
                true => self.routes.link_down(world.plan.nodes[peer].id),
                false => self.routes.link_up(at(now), world.plan.nodes[peer].id),
            }
        }
        let started = Instant::now();
        let found =
            self.routes
                .find(at(now), &world.want(self.node, payment.receiver, &payment.tried), &mut |_| true);
        let tally = self.tally(payment.due);
        (tally.finds, tally.finding) = (tally.finds + 1, tally.finding + started.elapsed());
        let Ok(path) = found else { return };
        let (took, outcome) = self.travel(now, &path);
        payment.tried.push(path);
        self.answers.insert((now + took, payment.number), (payment, outcome));
    }

    fn travel(&mut self, now: Duration, path: &Path) -> (Duration, Outcome) {
        let (plan, hops) = (self.world.plan, path.steps.len());
        let round_trip = |hops: usize| HOP * 2 * hops as u32;
        for (by, step) in path.steps.iter().enumerate() {
            let node = self.world.numbers[&step.node];
            let condition = plan.schedule.condition(Process::Node(node), now);
            if condition.dead.is_some() {
                let outcome = Outcome::Refused { by, kind: Refusal::Unreachable };
                return (round_trip(by) + until_noticed(plan, node, now), outcome);
            }
            if !condition.acts.is_empty() {
                let framed = self.rng.random_range(1..=hops);
                return match self.act {
                    Act::Stall => (EXPIRY, Outcome::TimedOut { by: Some(by) }),
                    Act::Skim => (round_trip(hops), Outcome::Short),
                    Act::Frame if self.rng.random() => (EXPIRY, Outcome::TimedOut { by: Some(framed) }),
                    Act::Frame => {
                        (round_trip(by + 1), Outcome::Refused { by: framed, kind: Refusal::Unreachable })
                    }
                };
            }
        }
        (round_trip(hops), Outcome::Delivered { shortfall: Ppm(0), took: round_trip(hops) })
    }

    fn answered(&mut self, now: Duration, payment: Payment, outcome: Outcome) {
        let (tries, path) = (payment.tried.len(), payment.tried.last().expect("it was tried"));
        self.routes.report(at(now), path, outcome);
        if matches!(outcome, Outcome::Delivered { .. }) {
            self.tally(payment.due).deliver(tries, now - payment.due, path.steps.len());
        } else if tries < MAX_TRIES {
            self.attempt(now, payment);
        }
    }

    fn tally(&mut self, due: Duration) -> &mut Tally {
        self.timeline.entry(due.saturating_sub(WARM_UP).as_secs()).or_default()
    }
}

fn is_dead(plan: &Plan, node: usize, now: Duration) -> bool {
    plan.schedule.condition(Process::Node(node), now).dead.is_some()
}

/// When the peers of a node notice that its condition has changed, earliest first.
fn noticed_changes(plan: &Plan) -> Vec<(Duration, usize)> {
    let of_node =
        |(at, process)| if let Process::Node(node) = process { Some((at + NOTICE, node)) } else { None };
    plan.schedule.changes().into_iter().filter_map(of_node).collect()
}

/// How long a packet for a dead node waits before the hop that holds it gives up.
fn until_noticed(plan: &Plan, node: usize, now: Duration) -> Duration {
    let target = Target::Process(Process::Node(node));
    let died = plan.schedule.episodes(target).iter().map(|episode| episode.from).rfind(|from| *from <= now);
    (died.unwrap_or_default() + NOTICE).saturating_sub(now)
}
