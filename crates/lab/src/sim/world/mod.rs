//! One random world, in which every feature meets every fault.
//!
//! A seed draws a long scenario, with its makers, hostile peers and faults, and scripts run beside its traffic. A script
//! is an `async fn` that plays one kind of user through a [`Stage`], and checks what it is told. **A new feature joins
//! the world by a script in [`SCRIPTS`], or a step in one that is there.**

mod approvals;
mod backups;
mod bank;
mod bills;
mod books;
mod counter;
mod crowds;
mod days;
mod dealing;
mod desk;
mod edge;
mod faults;
mod keys;
mod limits;
mod lost_business;
mod lost_exits;
mod lost_pieces;
mod lost_receipts;
mod lost_remittances;
mod lost_spending;
mod lost_window;
mod old_history;
mod points;
mod remittances;
mod rollbacks;
mod settings;
mod stage;
mod status;
mod swallowed;
mod trading;
mod treasurer;
mod troupe;
mod underwriting;
mod vouching;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::stage::{Stage, is_grave};
pub(super) use self::troupe::{Act, Findings, Troupe};
use super::random::{Draw, Shape};
use super::run::{Outcome, run_world};
use crate::plan::{Plan, Process};

/// How often each thing that scripts try has happened.
pub type Counts = BTreeMap<&'static str, u64>;

pub(super) type Script = (&'static str, fn(Stage) -> LocalBoxFuture<'static, anyhow::Result<()>>);

/// They run side by side. A run leaves each out one time in four, since a busy one can hide what another would show.
const SCRIPTS: &[Script] = &[
    ("trading", |stage| Box::pin(trading::play(stage))),
    ("edge", |stage| Box::pin(edge::play(stage))),
    ("crowds", |stage| Box::pin(crowds::play(stage))),
    ("bills", |stage| Box::pin(bills::play(stage))),
    ("dealing", |stage| Box::pin(dealing::play(stage))),
    ("treasurer", |stage| Box::pin(treasurer::play(stage))),
    ("keys", |stage| Box::pin(keys::play(stage))),
    ("settings", |stage| Box::pin(settings::play(stage))),
    ("status", |stage| Box::pin(status::play(stage))),
    ("faults", |stage| Box::pin(faults::play(stage))),
    ("underwriting", |stage| Box::pin(underwriting::play(stage))),
    ("backups", |stage| Box::pin(backups::play(stage))),
    ("approvals", |stage| Box::pin(approvals::play(stage))),
    ("days", |stage| Box::pin(days::play(stage))),
    ("books", |stage| Box::pin(books::play(stage))),
];

/// Only in the second act.
const ROLLBACKS: [Script; 3] = [
    ("rollbacks", |stage| Box::pin(rollbacks::play(stage))),
    ("counter", |stage| Box::pin(counter::play(stage))),
    ("bank", |stage| Box::pin(bank::play(stage))),
];

/// Only if a script of the first act still waits, long after the work.
pub(super) const CHECK_SWALLOWED: Script = ("swallowed", |stage| Box::pin(swallowed::play(stage)));

/// They run one after another, once those have ended.
pub(super) const AT_REST: [Script; 4] = [
    ("limits", |stage| Box::pin(limits::play(stage))),
    ("books at rest", |stage| Box::pin(books::check(stage))),
    ("trades at rest", |stage| Box::pin(dealing::check(stage))),
    ("status at rest", |stage| Box::pin(status::check(stage))),
];

const ROUGH: Shape = Shape {
    seconds: &[46.0, 46.0, 46.0, 60.0, 130.0],
    outages_s: &[0.001, 0.01, 0.1, 0.4, 1.0, 1.0, 2.0, 7.0, 14.0, 20.0, 35.0, 120.0],
    has_lulls: true,
    ..Shape::SHORT
};
/// Nothing in it excuses a payment for failing.
const MILD: Shape = Shape {
    seconds: &[46.0],
    outages_s: &[0.001, 0.01, 0.09],
    kinds: &["kill", "kill", "hub-kill", "mirror-kill", "pause", "hub-pause", "cut", "hub-cut"],
    is_mild: true,
    ..ROUGH
};
/// With many more, a connection to another country breaks about as often as it opens.
const MILD_RESETS_PER_S: f64 = 2.0;
/// What the scripts may move, in hold limits.
const VOLUME: f64 = 50.0;
const SECOND_ACT: Duration = Duration::from_secs(30);

/// The first act keeps to the fault model, and ends with the audit. Some worlds have a second, in which books go back.
pub struct World {
    pub draw: Draw,
    pub(super) plan: Plan,
    pub(super) is_mild: bool,
    /// Each has mirrors of its own, which go back with it.
    pub put_back: Vec<Process>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        // The scenario's own choices go by the seed's remainders of 3, 4 and 5.
        let is_mild = seed % 7 < 2;
        let mut draw = Draw::shaped(seed, if is_mild { &MILD } else { &ROUGH });
        // The script `settings` plays the operators.
        draw.options.changes_per_s = 0.0;
        if is_mild {
            draw.options.resets_per_s = draw.options.resets_per_s.min(MILD_RESETS_PER_S);
        }
        let mut world = Self { plan: draw.plan(), draw, is_mild, put_back: Vec::new() };
        // Where no payment must pass, makers may meet their limits.
        if world.troubled_from() > Duration::ZERO {
            world.plan.scripts_usd = VOLUME * world.plan.scenario.limits.hold_floor_usd;
        }
        let (plan, mut dice) = (&world.plan, world.plan.rng("rollbacks", 0));
        if let Some(&node) = world.honest_nodes().choose(&mut dice).filter(|_| dice.random_ratio(1, 3)) {
            let hub = *plan.hubs_of(node).choose(&mut dice).expect("a node has a hub");
            let both = [Process::Node(node), Process::Hub(hub)];
            world.put_back = [&both[..1], &both[1..], &both, &both].choose(&mut dice).expect("four").to_vec();
        }
        world
    }

    pub fn run(&self) -> Outcome {
        run_world(self).expect("a drawn scenario's settings are valid")
    }

    fn honest_nodes(&self) -> Vec<usize> {
        Vec::from_iter((0..self.plan.nodes.len()).filter(|node| !self.plan.schedule.is_hostile(*node)))
    }

    pub(super) fn first_act(&self) -> Act {
        Act { number: 1, until: self.plan.end(), nodes: self.honest_nodes(), put_back: Vec::new() }
    }

    pub(super) fn second_act(&self, from: Duration) -> Option<Act> {
        let (mut nodes, put_back) = (self.honest_nodes(), self.put_back.clone());
        nodes.retain(|node| !put_back.contains(&Process::Node(*node)));
        (!put_back.is_empty()).then_some(Act { number: 2, until: from + SECOND_ACT, nodes, put_back })
    }

    pub(super) fn scripts(&self, act: &Act) -> Vec<Script> {
        let mut dice = self.plan.rng("scripts", act.number);
        let drawn = SCRIPTS.iter().copied().filter(|_| dice.random_ratio(3, 4));
        drawn.chain(ROLLBACKS.into_iter().filter(|_| !act.put_back.is_empty())).collect()
    }

    /// When the scenario itself first gives a payment an excuse for failing.
    pub(super) fn troubled_from(&self) -> Duration {
        let (plan, schedule) = (&self.plan, &self.plan.schedule);
        if plan.scenario.network.funding < 1.0 || self.draw.options.resets_per_s > MILD_RESETS_PER_S {
            return Duration::ZERO;
        }
        let prices =
            (0..plan.methods.len()).flat_map(|it| schedule.episodes(crate::plan::Target::Price(it)).to_vec());
        let episodes = plan.instances().flat_map(|instance| schedule.episodes_of(instance)).chain(prices);
        episodes.filter(is_grave).map(|episode| episode.from).min().unwrap_or(Duration::MAX)
    }
}
