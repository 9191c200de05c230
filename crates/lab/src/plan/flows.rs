//! Where the traffic is expected to go, from a sample of payments and the routes that nodes will choose.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tallow_engine::routes::{Conversions, Offer, Path, Planner, Profile};
use tallow_money::Method;
use tallow_wire::NodeId;

use super::Plan;
use super::fees::{SWAP_COST, fee};
use crate::scenario::Sizing;

/// Payments sampled for each node in the network. Busy senders get more of them than quiet ones.
const SAMPLES_PER_NODE: f64 = 40.0;
const FEWEST_SAMPLES: usize = 24;

/// What passes in a second, before any surge.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Flow {
    pub packets: f64,
    pub usd: f64,
}

/// The flow over something as a first choice, and as the choice after one failure.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Flows {
    pub first: Flow,
    pub second: Flow,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Lane { lane: usize, side: usize },
    Ladder { maker: usize, method: usize },
}

impl Flow {
    fn add(&mut self, other: Self) {
        self.packets += other.packets;
        self.usd += other.usd;
    }
}

impl Flows {
    /// The most that passes when first choices fail.
    pub fn at_most(&self) -> Flow {
        Flow { packets: self.first.packets + self.second.packets, usd: self.first.usd + self.second.usd }
    }
}

/// Fills in the flows of lanes and makers, and the loads of nodes and hubs.
pub fn estimate(plan: &mut Plan) {
    let survey = Survey::new(plan);
    // The sums are taken in the senders' order, so the number of threads changes nothing.
    let found: Vec<_> = (0..plan.nodes.len()).into_par_iter().map(|sender| survey.sender(sender)).collect();
    for (place, flows) in found.into_iter().flatten() {
        let sum = match place {
            Place::Lane { lane, side } => &mut plan.lanes[lane].flows[side],
            Place::Ladder { maker, method } => plan.nodes[maker].swaps.entry(method).or_default(),
        };
        sum.first.add(flows.first);
        sum.second.add(flows.second);
    }
    for lane in &plan.lanes {
        let packets = lane.flows[0].first.packets + lane.flows[1].first.packets;
        plan.hubs[plan.methods[lane.method].hub].load += packets;
        lane.ends.iter().for_each(|&end| plan.nodes[end].load += packets);
    }
}

/// What one node offers as a sender.
pub fn offered(plan: &Plan, sender: usize) -> Flow {
    let traffic = &plan.scenario.traffic;
    let packets = traffic.packets_per_s * plan.demand.sends[sender];
    Flow { packets, usd: packets * plan.home(sender).mean_packet_usd(traffic) }
}

struct Survey<'a> {
    plan: &'a Plan,
    planner: Planner,
    nodes: BTreeMap<NodeId, usize>,
    methods: BTreeMap<Method, usize>,
}

impl<'a> Survey<'a> {
    fn new(plan: &'a Plan) -> Self {
        let profiles: Vec<_> = (0..plan.nodes.len()).map(|node| profile(plan, node)).collect();
        let ids = || plan.nodes.iter().map(|node| node.id);
        Self {
            plan,
            planner: Planner::new(ids().zip(&profiles)),
            nodes: ids().zip(0..).collect(),
            methods: plan.methods.iter().map(|method| method.name).zip(0..).collect(),
        }
    }

    fn sender(&self, sender: usize) -> BTreeMap<Place, Flows> {
        let (plan, mut found) = (self.plan, BTreeMap::<_, Flows>::new());
        let Some(mut choices) = self.planner.from(plan.nodes[sender].id, plan.home(sender).name) else {
            return found;
        };
        let samples = plan.demand.sends[sender] * plan.nodes.len() as f64 * SAMPLES_PER_NODE;
        let samples = (samples as usize).max(FEWEST_SAMPLES);
        let (mut rng, mut receivers) = (plan.rng("survey", sender), BTreeMap::<_, f64>::new());
        for _ in 0..samples {
            *receivers.entry(plan.demand.draw_receiver(sender, &mut rng)).or_default() +=
                1.0 / samples as f64;
        }

        let all = offered(plan, sender);
        for (receiver, share) in receivers {
            let flow = Flow { packets: all.packets * share, usd: all.usd * share };
            let (to, method) = (plan.nodes[receiver].id, plan.home(receiver).name);
            let Some(first) = choices.path(to, method, &[]) else { continue };
            self.walk(sender, receiver, &first, |place| found.entry(place).or_default().first.add(flow));
            // Second choices are most of the work, and only planned limits allow for them.
            if plan.scenario.limits.sizing == Sizing::Operator {
                continue;
            }
            let Some(second) = choices.path(to, method, &[first]) else { continue };
            self.walk(sender, receiver, &second, |place| found.entry(place).or_default().second.add(flow));
        }
        found
    }

    fn walk(&self, sender: usize, receiver: usize, path: &Path, mut visit: impl FnMut(Place)) {
        let plan = self.plan;
        let steps = path.steps.iter().map(|step| (self.nodes[&step.node], self.methods[&step.method]));
        let (mut at, mut holding) = (sender, plan.nodes[sender].home);
        for (next, method) in steps.chain([(receiver, plan.nodes[receiver].home)]) {
            if method != holding {
                [holding, method].into_iter().for_each(|method| visit(Place::Ladder { maker: at, method }));
            }
            if let Some(lane) = plan.lane_between(at, next, method) {
                visit(Place::Lane { lane, side: plan.lanes[lane].side(at) });
            }
            (at, holding) = (next, method);
        }
    }
}

/// What a node will announce, as far as that decides routes.
pub fn profile(plan: &Plan, node: usize) -> Profile {
    let offer = |&lane: &usize| {
        let lane = &plan.lanes[lane];
        let (peer, method) = (plan.nodes[lane.peer_of(node)].id, plan.methods[lane.method].name);
        Offer::unlimited(peer, method)
    };
    let methods: Vec<_> = plan.traded(node).into_iter().map(|method| plan.methods[method].name).collect();
    Profile {
        fee: fee(&plan.nodes[node]),
        lanes: plan.nodes[node].lanes.iter().map(offer).collect(),
        converts: (!methods.is_empty()).then_some(Conversions { methods, spread: SWAP_COST }),
    }
}
