//! One small node starts in a network that is too large for its table, and asks the way to the others.
//!
//! Only it and its peers run. The guides are handed every announcement, and two of them stand in for the guides of its
//! small peers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tallow_engine::routes::{GUIDE_PEERS, Path, Planner, Routes};
use tallow_lab::plan::Plan;
use tallow_wire::Now;

use crate::heap_bytes;
use crate::world::{World, at};

/// The time that a message takes.
const DELAY: Duration = Duration::from_millis(150);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const STAND_INS: usize = 2;

struct Vicinity<'a> {
    world: &'a World<'a>,
    home: usize,
    nodes: BTreeMap<usize, Routes>,
    /// From whom, to whom and what.
    wire: Vec<(usize, usize, Vec<u8>)>,
    clock: Duration,
    cost: Cost,
}

/// Of the node that is measured.
#[derive(Default)]
struct Cost {
    heap: isize,
    most_heap: isize,
    work: Duration,
    longest: Duration,
    received: usize,
}

/// It asks for `receivers` of the nodes, evenly spaced.
pub fn run(plan: &Plan, receivers: usize) {
    let (world, home) = (World::new(plan), plan.nodes.len() - 1);
    let mut vicinity = Vicinity::new(&world, home);
    let planner = Planner::new(plan.nodes.iter().map(|node| node.id).zip(&world.profiles));
    let mut best = planner.from(plan.nodes[home].id, plan.home(home).name).expect("it has lanes");

    let (mut waits, mut hops, mut fewest, mut missed, mut cut_off) = (Vec::new(), 0, 0, 0, 0);
    for receiver in (0..home).rev().step_by(home.div_ceil(receivers)) {
        let (began, work) = (vicinity.clock, vicinity.cost.work);
        let found = vicinity.find(receiver);
        match (found, best.path(plan.nodes[receiver].id, plan.home(receiver).name, &[])) {
            (Some(found), Some(best)) => {
                (hops, fewest) = (hops + found.steps.len(), fewest + best.steps.len());
                waits.push(vicinity.clock - began + (vicinity.cost.work - work));
            }
            (None, Some(_)) => missed += 1,
            (_, None) => cut_off += 1,
        }
    }
    let (Cost { most_heap, work, longest, received, .. }, reached) = (vicinity.cost, waits.len());
    println!("reached                   {reached}; {missed} missed; {cut_off} have no path at all");
    println!("start to the first path   {:.2?}, with round trips of {:?}", waits[0], 2 * DELAY);
    waits.sort();
    println!("a later one               {:.2?}; at most {:.2?}", waits[reached / 2], waits[reached - 1]);
    println!("hops, against the best    {:.3}", hops as f64 / fewest as f64);
    println!("most memory               {} KiB", most_heap / 1024);
    println!(
        "for each receiver         {:.2?} of work, {} KiB",
        work / reached as u32,
        received / reached / 1024
    );
    println!("longest step              {longest:.2?}");
}

impl<'a> Vicinity<'a> {
    /// The peers have long been running, and the links of `home` have just come up.
    fn new(world: &'a World<'a>, home: usize) -> Self {
        let planned = &world.plan.nodes;
        let is_guide = |node: &usize| planned[*node].peers.len() >= GUIDE_PEERS;
        let members = planned[home].peers.iter().copied().chain(0..STAND_INS);
        let mut nodes: BTreeMap<_, _> = members.map(|node| (node, world.start(node).routes)).collect();
        for other in (0..planned.len()).map(|node| world.start(node).routes) {
            for (_, guide) in nodes.iter_mut().filter(|(node, _)| is_guide(node)) {
                guide.adopt(Now::default(), &other);
                while guide.deadline().is_some_and(|due| due <= Now::default().time) {
                    guide.poll(Now::default(), &mut |_, _| {});
                }
            }
        }
        println!("a guide knows             {} nodes", nodes[&0].known_nodes());
        let mut all =
            Self { world, home, nodes, wire: Vec::new(), clock: Duration::ZERO, cost: Cost::default() };
        for peer in planned[home].peers.iter().filter(|peer| !is_guide(peer)) {
            let guides = planned[*peer].peers.iter().copied().filter(is_guide).count();
            (0..guides.min(STAND_INS)).for_each(|guide| all.connect(*peer, guide));
        }
        (0..10).for_each(|_| all.step());
        all.nodes.insert(home, world.start(home).routes);
        planned[home].peers.iter().for_each(|peer| all.connect(home, *peer));
        all
    }

    fn connect(&mut self, one: usize, other: usize) {
        for (node, peer) in [(one, other), (other, one)] {
            let id = self.world.plan.nodes[peer].id;
            self.call(node, |routes, now| routes.link_up(now, id));
        }
    }

    fn find(&mut self, receiver: usize) -> Option<Path> {
        let (want, end) = (self.world.want(self.home, receiver, &[]), self.clock + GIVE_UP_AFTER);
        while self.clock < end {
            match self.call(self.home, |routes, now| routes.find(now, &want, &mut |_| true).is_ok()) {
                true => {
                    return self.nodes.get_mut(&self.home)?.find(at(self.clock), &want, &mut |_| true).ok();
                }
                false => self.step(),
            }
        }
        None
    }

    /// Each node does all that is due, and then what they sent arrives.
    fn step(&mut self) {
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            while self.nodes[&node].deadline().is_some_and(|due| due <= at(self.clock).time) {
                let mut sent = Vec::new();
                self.call(node, |routes, now| {
                    routes.poll(now, &mut |peer, bytes| sent.push((peer, bytes.to_vec())))
                });
                self.wire
                    .extend(sent.iter().map(|(peer, bytes)| (node, self.world.numbers[peer], bytes.clone())));
                self.call(node, |_, _| drop(sent));
            }
        }
        self.clock += DELAY;
        for (from, to, bytes) in std::mem::take(&mut self.wire) {
            let peer = self.world.plan.nodes[from].id;
            self.cost.received += if to == self.home { bytes.len() } else { 0 };
            self.call(to, |routes, now| {
                routes.receive(now, peer, &bytes).expect("honest gossip is well formed")
            });
        }
    }

    fn call<T>(&mut self, node: usize, act: impl FnOnce(&mut Routes, Now) -> T) -> T {
        let (heap, began) = (heap_bytes(), Instant::now());
        let result = act(self.nodes.get_mut(&node).expect("it runs"), at(self.clock));
        if node == self.home {
            let (cost, took) = (&mut self.cost, began.elapsed());
            cost.heap += heap_bytes() - heap;
            (cost.most_heap, cost.work, cost.longest) =
                (cost.most_heap.max(cost.heap), cost.work + took, cost.longest.max(took));
        }
        result
    }
}
