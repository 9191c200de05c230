//! How much money goes where: hold limits, and the opening balances of nodes and customers.

use rand::RngExt;
use tallow_money::Total;

use super::flows::{Flows, offered};
use super::{Lane, Plan, Target, WARM_UP};
use crate::scenario::{SizedFor, Sizing};

/// The scenario's budget for holds assumes routes of this many hops.
const BUDGET_HOPS: f64 = 4.0;
/// Packets are rounded down to the hub's unit, so the value offered is a little under its estimate.
const BUDGET_USED: f64 = 0.99;
/// What a flow counts for on its second choice, against 1 on its first.
const SECOND_CHOICE: f64 = 0.3;
/// A customer can go on sending for this long when a refill is late.
const FLOAT_S: f64 = 20.0;
/// And can send this many of the largest payments at once.
const FLOAT_PAYMENTS: f64 = 10.0;
/// An operator's idea of its volume is wrong by up to this factor, either way.
const VOLUME_ERROR: f64 = 2.0;
/// Without foresight, one lane may take one part in this many of the capital.
const CAPITAL_PARTS: f64 = 3.0;

pub fn size_holds(plan: &mut Plan) {
    match plan.scenario.limits.sizing {
        Sizing::Planned => size_by_flows(plan),
        Sizing::Operator => (0..plan.nodes.len()).for_each(|node| size_by_volume(plan, node)),
    }
}

/// Spreads the scenario's budget over the lanes in proportion to what each is expected to carry.
fn size_by_flows(plan: &mut Plan) {
    let weight = |flows: &Flows| flows.first.usd + SECOND_CHOICE * flows.second.usd;
    let weights: f64 = plan.lanes.iter().flat_map(|lane| &lane.flows).map(weight).sum();
    let usd_per_weight = if weights > 0.0 { plan.hold_budget_usd() * BUDGET_USED / weights } else { 0.0 };
    for lane in &mut plan.lanes {
        let method = &plan.methods[lane.method];
        let floor = method.worth_at_least(plan.scenario.limits.hold_floor_usd);
        lane.hold = lane.flows.map(|flows| floor + method.worth(weight(&flows) * usd_per_weight));
    }
}

/// Gives all of a node's lanes in a method the same limit, whatever each will carry.
fn size_by_volume(plan: &mut Plan, node: usize) {
    let mut rng = plan.rng("volume", node);
    for method in plan.methods_of(node) {
        let error = VOLUME_ERROR.powf(rng.random_range(-1.0..1.0));
        let volume = plan.true_volume_usd(node, method) * error;
        plan.nodes[node].volumes.insert(method, volume);

        let planned = &plan.methods[method];
        let share = planned.worth(planned.in_usd(plan.capital(node, method)) / CAPITAL_PARTS);
        let hold = share.max(planned.worth_at_least(plan.scenario.limits.hold_floor_usd));
        for &lane in &plan.nodes[node].lanes {
            let lane = &mut plan.lanes[lane];
            if lane.method == method {
                lane.hold[lane.side(node)] = hold;
            }
        }
    }
}

impl Plan {
    /// The dollars offered in a second, before any surge.
    fn offered_usd(&self) -> f64 {
        (0..self.nodes.len()).map(|node| offered(self, node).usd).sum()
    }

    /// The same over the measured time, with its surges.
    pub fn mean_offered_usd(&self) -> f64 {
        let (mut at, mut surged_s) = (WARM_UP, 0.0);
        while at < self.end() {
            let until = self.schedule.next_change(Target::Traffic, at).min(self.end());
            surged_s += self.schedule.factor(Target::Traffic, at) * (until - at).as_secs_f64();
            at = until;
        }
        self.offered_usd() * surged_s / self.scenario.traffic.seconds
    }

    /// The larger of what a node sends and receives in a method in a second, at the peak, on the cheapest routes.
    pub(super) fn true_volume_usd(&self, node: usize, method: usize) -> f64 {
        let usd = |payer: fn(&Lane, usize) -> usize| {
            self.lanes_in(node, method).map(|lane| lane.flows[payer(lane, node)].first.usd).sum::<f64>()
        };
        usd(Lane::side).max(usd(|lane, node| 1 - lane.side(node))) * self.foreseen_surge()
    }

    pub fn lanes_in(&self, node: usize, method: usize) -> impl Iterator<Item = &Lane> {
        let lanes = self.nodes[node].lanes.iter().map(|&lane| &self.lanes[lane]);
        lanes.filter(move |lane| lane.method == method)
    }

    /// The most that all hold limits may add up to, above their floors.
    pub fn hold_budget_usd(&self) -> f64 {
        self.scenario.limits.hold_s * self.offered_usd() * self.foreseen_surge() * BUDGET_HOPS
    }

    pub fn hold_limits_usd(&self) -> f64 {
        self.lanes.iter().map(|lane| self.methods[lane.method].in_usd(lane.hold[0] + lane.hold[1])).sum()
    }

    /// The most that a node means to have prepaid in one method. With planned limits, that is their sum.
    pub fn capital(&self, node: usize, method: usize) -> Total {
        let (lanes, limits) = (self.lanes_in(node, method), &self.scenario.limits);
        let Some(volume) = self.nodes[node].volumes.get(&method) else {
            return lanes.map(|lane| lane.hold[lane.side(node)]).sum();
        };
        let planned = &self.methods[method];
        let floors: Total = lanes.map(|_| planned.worth_at_least(limits.hold_floor_usd)).sum();
        floors + planned.worth(limits.hold_s * volume)
    }

    /// A node's own money at the hub, before it funds a hold.
    pub fn opening_balance(&self, node: usize, method: usize) -> Total {
        let planned = &self.methods[method];
        planned.worth(planned.in_usd(self.capital(node, method)) * self.scenario.network.funding)
    }

    /// What a node's customer starts with, in its home method. It grows with what the customer receives too,
    /// since payouts come out of the node's share of it.
    pub fn float(&self, node: usize) -> Total {
        let traffic = &self.scenario.traffic;
        let packets = traffic.packets_per_s * (self.demand.sends[node] + self.demand.receives[node]);
        let packet_usd =
            self.methods.iter().map(|method| method.mean_packet_usd(traffic)).fold(0.0, f64::max);
        let flow_usd = packets * packet_usd * self.highest_surge();
        let usd =
            flow_usd * (FLOAT_S + 2.0 * self.unrestored_s()) + FLOAT_PAYMENTS * self.largest_payment_usd();
        self.home(node).worth(usd)
    }

    pub(super) fn largest_payment_usd(&self) -> f64 {
        let traffic = &self.scenario.traffic;
        let packet_usd = self.methods.iter().map(|method| method.packet_usd(traffic)[1]).fold(0.0, f64::max);
        packet_usd * f64::from(traffic.packets_per_payment[1])
    }

    /// The longest that traffic runs without the treasury.
    pub(super) fn unrestored_s(&self) -> f64 {
        self.treasury_period().as_secs_f64()
    }

    /// The surge for which limits are set.
    pub(super) fn foreseen_surge(&self) -> f64 {
        if self.scenario.limits.sized_for == SizedFor::Peak { self.highest_surge() } else { 1.0 }
    }

    pub fn highest_surge(&self) -> f64 {
        let surges = &self.schedule;
        let edges = surges.episodes(Target::Traffic).iter().flat_map(|surge| [surge.from, surge.until]);
        edges.filter(|&at| at < self.end()).map(|at| surges.factor(Target::Traffic, at)).fold(1.0, f64::max)
    }
}
