//! The other design: each hop picks the next, from path vectors that its peers advertise, as BGP does.
//!
//! A destination is a node and its home method. Destinations do not affect each other, so each is simulated
//! alone, with the costs, delays and payments that source routes get.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use tallow_engine::routes::HOP_PRICE;
use tallow_lab::plan::Plan;
use tallow_lab::traffic::{Payment, Traffic};

use crate::faults::{HOP, Timeline, is_dead, merge, noticed_changes, print, tally, until_noticed};
use crate::world::World;

/// A node gathers changes for this long before it advertises them.
const BATCH: Duration = Duration::from_millis(20);
/// A sender has no other path to try, so it waits this long for the routes to change.
const RETRY: Duration = Duration::from_millis(100);
const MOST_TRIES: usize = 10;
const LONGEST: usize = 12;

/// One method at one node.
#[derive(Default)]
struct Port {
    node: usize,
    /// The port at the other end of each lane, and this lane's place in that port's list.
    lanes: Vec<(usize, usize)>,
}

#[derive(Clone, PartialEq)]
struct Route {
    cost: u32,
    /// The nodes from the destination back to the one that advertises it.
    nodes: Rc<[usize]>,
    next: Option<usize>,
}

struct Network<'a> {
    world: &'a World<'a>,
    ports: Vec<Port>,
    of_node: Vec<Vec<usize>>,
    homes: Vec<usize>,
    changes: Vec<(Duration, usize)>,
}

enum Event {
    Advertise(usize),
    Noticed(usize),
    Try(Payment, usize),
}

struct Destination<'a> {
    network: &'a Network<'a>,
    node: usize,
    /// What each port last heard on each lane, and what it last said.
    heard: Vec<Vec<Option<Route>>>,
    said: Vec<Option<Route>>,
    down: Vec<bool>,
    due: Vec<bool>,
    events: BTreeMap<(Duration, usize), Event>,
    scheduled: usize,
    updates: u64,
    timeline: Timeline,
}

pub fn run(plan: &Plan) {
    let world = World::new(plan);
    let (mut ports, mut index) = (Vec::<Port>::new(), HashMap::new());
    let mut of_node = vec![Vec::new(); plan.nodes.len()];
    for (node, own) in of_node.iter_mut().enumerate() {
        for method in plan.methods_of(node) {
            index.insert((node, method), ports.len());
            own.push(ports.len());
            ports.push(Port { node, lanes: Vec::new() });
        }
    }
    for lane in &plan.lanes {
        let [a, b] = lane.ends.map(|node| index[&(node, lane.method)]);
        let places = (ports[a].lanes.len(), ports[b].lanes.len());
        ports[a].lanes.push((b, places.1));
        ports[b].lanes.push((a, places.0));
    }
    let homes = plan.nodes.iter().enumerate().map(|(node, planned)| index[&(node, planned.home)]).collect();
    let network = Network { world: &world, ports, of_node, homes, changes: noticed_changes(plan) };

    let (mut traffic, mut payments) =
        (Traffic::new(plan, 0..plan.nodes.len()), vec![Vec::new(); plan.nodes.len()]);
    while let Some(payment) = traffic.pop(plan, Duration::MAX) {
        if payment.counts(plan) {
            payments[payment.receiver].push(payment);
        }
    }
    let results =
        payments.into_par_iter().enumerate().map(|(node, payments)| network.simulate(node, payments));
    let add = |a: ([u64; 2], Timeline), b: ([u64; 2], Timeline)| {
        ([a.0[0] + b.0[0], a.0[1] + b.0[1]], merge(a.1, b.1))
    };
    let ([at_start, later], timeline) = results.reduce(Default::default, add);
    print(&timeline);
    println!("route updates: {at_start} to start, {later} for the crash and the return");
}

impl Network<'_> {
    fn simulate(&self, node: usize, payments: Vec<Payment>) -> ([u64; 2], Timeline) {
        let nodes = self.of_node.len();
        let mut destination = Destination {
            network: self,
            node,
            heard: self.ports.iter().map(|port| vec![None; port.lanes.len()]).collect(),
            said: vec![None; self.ports.len()],
            down: vec![false; nodes],
            due: vec![false; nodes],
            events: BTreeMap::new(),
            scheduled: 0,
            updates: 0,
            timeline: Timeline::new(),
        };
        destination.touch(Duration::ZERO, node);
        destination.run();
        let at_start = std::mem::take(&mut destination.updates);
        self.changes.iter().for_each(|&(at, node)| destination.schedule(at, Event::Noticed(node)));
        for payment in payments {
            tally(&mut destination.timeline, payment.due).offer();
            destination.schedule(payment.due, Event::Try(payment, 1));
        }
        destination.run();
        ([at_start, destination.updates], destination.timeline)
    }
}

impl Destination<'_> {
    fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }

    fn touch(&mut self, now: Duration, node: usize) {
        if !std::mem::replace(&mut self.due[node], true) {
            self.schedule(now + HOP + BATCH, Event::Advertise(node));
        }
    }

    fn run(&mut self) {
        while let Some(((now, _), event)) = self.events.pop_first() {
            match event {
                Event::Advertise(node) => self.advertise(now, node),
                Event::Noticed(node) => self.noticed(now, node),
                Event::Try(payment, tries) => self.forward(now, payment, tries),
            }
        }
    }

    /// The best that a port can do now. A hop switches to a spare route as soon as it has one.
    fn best(&self, port: usize) -> Option<Route> {
        let network = self.network;
        let node = network.ports[port].node;
        let profile = &network.world.profiles[node];
        let spread = profile.converts.as_ref().map(|converts| converts.spread.0);
        let exits = network.of_node[node]
            .iter()
            .filter_map(|&exit| Some((exit, if exit == port { 0 } else { spread? })));
        if node == self.node {
            let (_, cost) = exits.into_iter().find(|(exit, _)| *exit == network.homes[node])?;
            return Some(Route { cost, nodes: [node].into(), next: None });
        }
        let offers = exits.flat_map(|(exit, spread)| {
            let heard = self.heard[exit].iter().zip(&network.ports[exit].lanes);
            heard.filter_map(move |(route, (next, _))| {
                Some((route.as_ref()?.cost + spread, *next, route.as_ref()?))
            })
        });
        // Ties fall differently at each node, as they do for source routes.
        let (cost, next, route) =
            offers.min_by_key(|(cost, next, _)| (*cost, (next * 7919 + node * 104_729) % 1009))?;
        let nodes = route.nodes.iter().copied().chain([node]).collect();
        Some(Route { cost: cost + HOP_PRICE + profile.fee.0, nodes, next: Some(next) })
    }

    fn advertise(&mut self, now: Duration, node: usize) {
        self.due[node] = false;
        let network = self.network;
        for &port in &network.of_node[node] {
            let best = self.best(port);
            if !self.down[node] && best != self.said[port] {
                self.said[port] = best;
                (0..network.ports[port].lanes.len()).for_each(|lane| self.send(now, port, lane));
            }
        }
    }

    fn send(&mut self, now: Duration, port: usize, lane: usize) {
        let (peer, place) = self.network.ports[port].lanes[lane];
        let node = self.network.ports[peer].node;
        let route = self.said[port]
            .clone()
            .filter(|route| !route.nodes.contains(&node) && route.nodes.len() <= LONGEST);
        if !self.down[node] && self.heard[peer][place] != route {
            self.heard[peer][place] = route;
            self.updates += 1;
            self.touch(now, node);
        }
    }

    fn noticed(&mut self, now: Duration, node: usize) {
        let network = self.network;
        self.down[node] = is_dead(network.world.plan, node, now);
        for &port in &network.of_node[node] {
            self.said[port] = None;
            for (lane, &(peer, place)) in network.ports[port].lanes.iter().enumerate() {
                (self.heard[port][lane], self.heard[peer][place]) = (None, None);
                self.touch(now, network.ports[peer].node);
                self.send(now, peer, place);
            }
        }
        self.touch(now, node);
    }

    fn forward(&mut self, now: Duration, payment: Payment, tries: usize) {
        let (network, plan) = (self.network, self.network.world.plan);
        let (mut port, mut took) = (network.homes[payment.sender], Duration::ZERO);
        for hops in 0..=LONGEST {
            let node = network.ports[port].node;
            if is_dead(plan, node, now) {
                took += until_noticed(plan, node, now);
                break;
            }
            let is_stale = self.due[node];
            let route = if is_stale { self.best(port) } else { self.said[port].clone() };
            match route.map(|route| route.next) {
                Some(Some(next)) => (port, took) = (next, took + HOP * 2),
                Some(None) => {
                    return tally(&mut self.timeline, payment.due).deliver(
                        tries,
                        now + took - payment.due,
                        hops,
                    );
                }
                None => break,
            }
        }
        if tries < MOST_TRIES {
            self.schedule(now + took + RETRY, Event::Try(payment, tries + 1));
        }
    }
}
