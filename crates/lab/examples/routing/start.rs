//! Every node starts at once, and later a sixth of them restart at once.

use std::time::{Duration, Instant};

use rayon::prelude::*;
use tallow_engine::routes::Routes;
use tallow_lab::plan::Plan;
use tallow_wire::NodeId;

use crate::world::{World, at};

/// The time that a message takes.
const ROUND: Duration = Duration::from_millis(5);

struct Mesh<'a> {
    world: World<'a>,
    nodes: Vec<Routes>,
    clock: Duration,
}

pub fn run(plan: &Plan) {
    let world = World::new(plan);
    let nodes = (0..plan.nodes.len()).map(|node| world.start(node).routes).collect();
    let mut mesh = Mesh { world, nodes, clock: Duration::ZERO };
    (0..plan.nodes.len()).for_each(|node| mesh.connect(node));
    mesh.settle("all start");

    let restarted = || (0..plan.nodes.len()).step_by(6);
    restarted().for_each(|node| mesh.nodes[node] = mesh.world.start(node).routes);
    restarted().for_each(|node| mesh.connect(node));
    mesh.settle("a sixth restart");

    mesh.nodes[0].announce(at(mesh.clock), 2, mesh.world.profiles[0].clone());
    mesh.settle("one announces");
}

impl Mesh<'_> {
    fn connect(&mut self, node: usize) {
        let planned = &self.world.plan.nodes;
        for &peer in &planned[node].peers {
            self.nodes[node].link_up(at(self.clock), planned[peer].id);
            self.nodes[peer].link_up(at(self.clock), planned[node].id);
        }
    }

    /// Runs until nothing more is sent.
    fn settle(&mut self, title: &str) {
        let (count, started) = (self.nodes.len(), self.clock);
        let mut inboxes = vec![Vec::<(NodeId, Vec<u8>)>::new(); count];
        let (mut messages, mut bytes, mut work, mut informed) = (0, 0, Duration::ZERO, Duration::ZERO);
        loop {
            let (now, mut quiet) = (at(self.clock), true);
            let round = |(routes, inbox): (&mut Routes, &mut Vec<(NodeId, Vec<u8>)>)| {
                let (began, mut sent) = (Instant::now(), Vec::new());
                for (peer, bytes) in inbox.drain(..) {
                    routes.receive(now, peer, &bytes).expect("honest gossip is well formed");
                }
                routes.poll(now, &mut |peer, bytes| sent.push((peer, bytes.to_vec())));
                (sent, began.elapsed())
            };
            let rounds: Vec<_> = self.nodes.par_iter_mut().zip(&mut inboxes).map(round).collect();
            for (planned, (sent, took)) in self.world.plan.nodes.iter().zip(rounds) {
                work += took;
                for (peer, message) in sent {
                    (messages, bytes, quiet) = (messages + 1, bytes + message.len(), false);
                    inboxes[self.world.numbers[&peer]].push((planned.id, message));
                }
            }
            self.clock += ROUND;
            if self.nodes.iter().any(|routes| routes.known_nodes() < count) {
                informed = self.clock - started;
            }
            if quiet && self.nodes.iter().all(|routes| routes.deadline().is_none()) {
                break;
            }
        }
        let (silent, mib) = (self.clock - started, bytes >> 20);
        println!("{title}: all know all after {informed:?}, silent after {silent:?}");
        println!("    {messages} messages, {mib} MiB, {work:.1?} of work");
        self.clock += Duration::from_secs(10);
    }
}
