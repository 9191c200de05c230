//! Rule 6: what a hostile node gained or made others lose, over all lanes and clients, is within its own bound.

use std::collections::BTreeMap;

use super::lanes::flows;
use super::{Evidence, Findings};
use crate::plan::{Plan, Process};

/// A maker may have converted a bundle at a price that has moved by this much since the opening.
const MAKERS_PLAY: f64 = 1.1;

/// In dollars, at the opening prices.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    /// What it captured from its own holds unearned.
    taken: f64,
    /// What honest lanes lost that nobody else's bundles can explain.
    on_other_lanes: f64,
    /// Its packets that ILP clients took unpaid, and what customers paid it for nothing.
    to_clients: f64,
    pub bound: f64,
}

/// An honest node with hostile neighbours.
#[derive(Default)]
struct Victim {
    /// What its honest lanes lost beyond all that it sent for honest parties and never saw end.
    unexplained: f64,
    /// By neighbour: its cost without that, and the most of that which its bundles can explain.
    neighbours: BTreeMap<usize, (Cost, f64)>,
}

impl Cost {
    pub fn total(&self) -> f64 {
        self.taken + self.on_other_lanes + self.to_clients
    }

    fn plus(self, other: Self) -> Self {
        Self {
            taken: self.taken + other.taken,
            on_other_lanes: self.on_other_lanes + other.on_other_lanes,
            to_clients: self.to_clients + other.to_clients,
            bound: self.bound + other.bound,
        }
    }

    fn check(&self, who: String, whom: String, found: &mut Findings) {
        let Self { taken, on_other_lanes, to_clients, bound } = self;
        if self.total() > *bound {
            found.violations.push(format!(
                "rule 6: {who} cost {whom} {:.2} USD, over a bound of {bound:.2}: {taken:.2} from its holds, \
                 {on_other_lanes:.2} on other lanes and {to_clients:.2} from clients",
                self.total()
            ));
        }
    }
}

impl Victim {
    fn by_neighbour(&self) -> impl Iterator<Item = (usize, Cost)> {
        let explicable: f64 = self.neighbours.values().map(|(_, unended)| unended).sum();
        self.neighbours.iter().map(move |(&neighbour, &(cost, unended))| {
            (neighbour, Cost { on_other_lanes: (self.unexplained - (explicable - unended)).max(0.0), ..cost })
        })
    }

    /// Each of several could explain a loss that is too much for all of them.
    fn together(&self) -> Cost {
        let shared = Cost { on_other_lanes: self.unexplained, ..Cost::default() };
        self.neighbours.values().fold(shared, |sum, (cost, _)| sum.plus(*cost))
    }
}

fn victims(plan: &Plan, evidence: &Evidence) -> BTreeMap<usize, Victim> {
    let mut victims = BTreeMap::<_, Victim>::new();
    for flow in flows(plan, evidence).filter(|flow| flow.payer.honest) {
        let (victim, usd) =
            (victims.entry(flow.payer.node).or_default(), |amount| flow.method.in_usd(amount));
        let play = if plan.traded(flow.payer.node).is_empty() { 1.0 } else { MAKERS_PLAY };
        if !flow.payee.honest {
            let (cost, unended) = victim.neighbours.entry(flow.payee.node).or_default();
            let tally = flow.payer.tally.unwrap_or_default();
            cost.taken += usd(flow.loss());
            cost.to_clients += usd(tally.client_refused);
            cost.bound += usd(flow.bound);
            *unended += usd(tally.left_unended);
        } else if let Some(tally) = flow.payer.tally {
            victim.unexplained += usd(flow.loss().saturating_sub(tally.honestly_unended)) / play;
        }
    }
    victims
}

/// Over all of each one's victims.
pub fn by_hostile_node(plan: &Plan, evidence: &Evidence) -> BTreeMap<usize, Cost> {
    let receivers = evidence.customers.iter().filter(|(node, _)| plan.schedule.is_hostile(**node));
    let overpaid = |(&node, customer): (_, &super::Customer)| {
        (node, Cost { to_clients: customer.overpaid_usd, ..Cost::default() })
    };
    let mut costs = BTreeMap::<usize, Cost>::from_iter(receivers.map(overpaid));
    for (node, cost) in victims(plan, evidence).values().flat_map(Victim::by_neighbour) {
        costs.entry(node).and_modify(|sum| *sum = sum.plus(cost)).or_insert(cost);
    }
    costs
}

pub fn check(plan: &Plan, evidence: &Evidence, found: &mut Findings) {
    let name = |node| Process::Node(node).to_string();
    for (node, victim) in victims(plan, evidence) {
        victim.by_neighbour().for_each(|(neighbour, cost)| cost.check(name(neighbour), name(node), found));
        if victim.neighbours.len() > 1 {
            victim.together().check("hostile neighbours".into(), name(node), found);
        }
    }
    for (node, cost) in by_hostile_node(plan, evidence) {
        cost.check(name(node), "the network".into(), found);
    }
}
