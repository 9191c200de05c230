//! How much money goes where: hold limits, and the opening balances of nodes and customers.

use tallow_money::Total;

use super::flows::{Flows, offered};
use super::{Plan, Target};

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

/// Spreads the scenario's budget over the lanes in proportion to what each is expected to carry.
pub fn size_holds(plan: &mut Plan) {
    let weight = |flows: &Flows| flows.first.usd + SECOND_CHOICE * flows.second.usd;
    let weights: f64 = plan.lanes.iter().flat_map(|lane| &lane.flows).map(weight).sum();
    let usd_per_weight = if weights > 0.0 { plan.hold_budget_usd() * BUDGET_USED / weights } else { 0.0 };
    let floor_usd = plan.scenario.limits.hold_floor_usd;
    for lane in &mut plan.lanes {
        let method = &plan.methods[lane.method];
        let floor = method.worth(floor_usd);
        let floor = if method.in_usd(floor) < floor_usd { floor + method.unit() } else { floor };
        lane.hold = lane.flows.map(|flows| floor + method.worth(weight(&flows) * usd_per_weight));
    }
}

impl Plan {
    /// The most that all hold limits may add up to, above their floors.
    pub fn hold_budget_usd(&self) -> f64 {
        let offered_usd: f64 = (0..self.nodes.len()).map(|node| offered(self, node).usd).sum();
        self.scenario.limits.hold_s * offered_usd * self.highest_surge() * BUDGET_HOPS
    }

    pub fn hold_limits_usd(&self) -> f64 {
        self.lanes.iter().map(|lane| self.methods[lane.method].in_usd(lane.hold[0] + lane.hold[1])).sum()
    }

    /// The sum of the limits of the holds that a node pays into, in one method.
    pub fn holds_of(&self, node: usize, method: usize) -> Total {
        let lanes = self.nodes[node].lanes.iter().map(|&lane| &self.lanes[lane]);
        lanes.filter(|lane| lane.method == method).map(|lane| lane.hold[lane.side(node)]).sum()
    }

    /// A node's own money at the hub, before it funds a hold.
    pub fn opening_balance(&self, node: usize, method: usize) -> Total {
        let planned = &self.methods[method];
        planned.worth(planned.in_usd(self.holds_of(node, method)) * self.scenario.network.funding)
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

    pub fn highest_surge(&self) -> f64 {
        let surges = &self.schedule;
        let edges = surges.episodes(Target::Traffic).iter().flat_map(|surge| [surge.from, surge.until]);
        edges.filter(|&at| at < self.end()).map(|at| surges.factor(Target::Traffic, at)).fold(1.0, f64::max)
    }
}
