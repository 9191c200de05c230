//! The nodes of a plan, as far as routes know them.

use std::collections::HashMap;
use std::time::Duration;

use tallow_engine::routes::{Path, Profile, Routes, Want};
use tallow_lab::plan::{Plan, Process, profile};
use tallow_wire::{NodeId, Now, Time, earliest};

pub struct World<'a> {
    pub plan: &'a Plan,
    pub profiles: Vec<Profile>,
    pub numbers: HashMap<NodeId, usize>,
}

/// One node's routes.
pub struct Member {
    pub id: NodeId,
    pub routes: Routes,
}

pub fn at(since_start: Duration) -> Now {
    Now { time: Time(0) + since_start, ..Now::default() }
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let profiles = (0..plan.nodes.len()).map(|node| profile(plan, node)).collect();
        Self { plan, profiles, numbers: plan.nodes.iter().map(|node| node.id).zip(0..).collect() }
    }

    /// A node that knows only itself.
    pub fn start(&self, node: usize) -> Member {
        let mut routes = Routes::new(&self.plan.secret_key(Process::Node(node)));
        routes.announce(Now::default(), 1, self.profiles[node].clone());
        Member { id: self.plan.nodes[node].id, routes }
    }

    /// An outsider that knows every node, from which any of them can get the table.
    pub fn library(&self) -> Member {
        let key = self.plan.treasury_key();
        let mut library = Member { id: key.public().node_id(), routes: Routes::new(&key) };
        (0..self.profiles.len())
            .for_each(|node| library.routes.adopt(Now::default(), &self.start(node).routes));
        library
    }

    /// A node with the whole table and its links up, and the bytes that it was sent.
    pub fn informed(&self, node: usize, library: &mut Member) -> (Routes, usize) {
        let mut member = self.start(node);
        let bytes = member.meet(library);
        assert_eq!(member.routes.known_nodes(), self.profiles.len());
        for &peer in &self.plan.nodes[node].peers {
            member.routes.link_up(Now::default(), self.plan.nodes[peer].id);
        }
        (member.routes, bytes)
    }

    pub fn want<'w>(&self, sender: usize, receiver: usize, avoid: &'w [Path]) -> Want<'w> {
        let plan = self.plan;
        Want {
            from: plan.home(sender).name,
            to: plan.nodes[receiver].id,
            to_method: plan.home(receiver).name,
            avoid,
        }
    }
}

impl Member {
    /// Gossips over a passing link until both have all that either had. Returns the bytes sent to `self`.
    fn meet(&mut self, other: &mut Self) -> usize {
        let mut now = Now::default();
        self.routes.link_up(now, other.id);
        other.routes.link_up(now, self.id);
        let mut bytes = 0;
        while let Some(next) = earliest([self.routes.deadline(), other.routes.deadline()]) {
            now.time = now.time.max(next);
            self.tell(now, other);
            bytes += other.tell(now, self);
        }
        self.routes.link_down(other.id);
        other.routes.link_down(self.id);
        bytes
    }

    fn tell(&mut self, now: Now, other: &mut Self) -> usize {
        let mut sent = 0;
        self.routes.poll(now, &mut |_, bytes| {
            sent += bytes.len();
            other.routes.receive(now, self.id, bytes).expect("honest gossip is well formed");
        });
        sent
    }
}
