//! Routes in memory, with a clock that jumps to the next deadline.

mod amounts;
mod gossip;
mod learning;
mod parsing;
mod paths;
mod size;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_money::{Amount, Method, Ppm};
use tallow_wire::{NodeId, Now, SecretKey, earliest, sha256};

use super::announcement::Announcement;
use super::*;

const DELAY: Duration = Duration::from_millis(2);
const USD: usize = 0;
const KES: usize = 1;

fn key(node: usize) -> SecretKey {
    SecretKey::from_seed(sha256(&node.to_le_bytes()))
}

fn method(index: usize) -> Method {
    Method::new(["USD", "KES", "PHP", "MXN"][index], "hub").unwrap()
}

/// What the nodes announce.
#[derive(Clone)]
struct Map {
    ids: Vec<NodeId>,
    profiles: Vec<Profile>,
}

impl Map {
    fn new(nodes: usize) -> Self {
        let ids = (0..nodes).map(|node| key(node).public().node_id()).collect();
        Self { ids, profiles: vec![Profile::default(); nodes] }
    }

    /// Each chain is a run of dollar lanes.
    fn of_chains(chains: &[&[usize]]) -> Self {
        let mut map = Self::new(chains.concat().into_iter().max().unwrap() + 1);
        chains.iter().for_each(|chain| map.chain(chain, USD));
        map
    }

    /// A ring with random chords, so that it is in one piece.
    fn random(nodes: usize, chords: usize, seed: u64) -> Self {
        let (mut map, mut rng) = (Self::new(nodes), ChaCha8Rng::seed_from_u64(seed));
        for node in 0..nodes {
            map.chain(&[node, (node + 1) % nodes], USD);
            (0..chords).for_each(|_| map.chain(&[node, (node + rng.random_range(1..nodes)) % nodes], USD));
        }
        map
    }

    fn offer(&mut self, node: usize, peer: usize, in_method: usize) {
        let (largest_packet, largest_bundle) = (Amount::whole(20), Amount::whole(400));
        let offer = Offer {
            peer: self.ids[peer],
            method: method(in_method),
            largest_packet,
            largest_bundle,
            largest_bundle_in: largest_bundle,
        };
        self.profiles[node].lanes.push(offer);
    }

    fn chain(&mut self, nodes: &[usize], in_method: usize) {
        for pair in nodes.windows(2) {
            self.offer(pair[0], pair[1], in_method);
            self.offer(pair[1], pair[0], in_method);
        }
    }

    fn maker(&mut self, node: usize, methods: &[usize], spread: u32) {
        let methods = methods.iter().copied().map(method).collect();
        self.profiles[node].converts = Some(Conversions { methods, spread: Ppm(spread) });
    }

    fn number(&self, id: NodeId) -> usize {
        self.ids.iter().position(|known| *known == id).unwrap()
    }

    fn peers(&self, node: usize) -> Vec<usize> {
        let mut peers: Vec<_> =
            self.profiles[node].lanes.iter().map(|offer| self.number(offer.peer)).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    fn nodes_of(&self, path: &Path) -> Vec<usize> {
        path.steps.iter().map(|step| self.number(step.node)).collect()
    }

    fn announcement(&self, node: usize, sequence: u64) -> Announcement {
        Announcement::sign(&key(node), sequence, &self.profiles[node])
    }

    /// A node that has just started.
    fn start(&self, node: usize, now: Now) -> Routes {
        let mut routes = Routes::new(&key(node));
        routes.announce(now, 1, self.profiles[node].clone());
        routes
    }

    /// A node that has the whole table, and all its links up.
    fn informed(&self, node: usize) -> Routes {
        let mut routes = self.start(node, Now::default());
        (0..self.ids.len()).for_each(|other| _ = routes.table.admit(self.announcement(other, 1)));
        self.peers(node).into_iter().for_each(|peer| routes.link_up(Now::default(), self.ids[peer]));
        routes
    }

    fn want(&self, from: usize, to: usize, to_method: usize) -> Want<'static> {
        Want { from: method(from), to: self.ids[to], to_method: method(to_method), avoid: &[] }
    }

    /// The nodes of the first choice.
    fn route(&self, routes: &mut Routes, now: Now, want: Want<'_>) -> Result<Vec<usize>, NoRoute> {
        routes.find(now, &want, &mut |_| true).map(|path| self.nodes_of(&path))
    }
}

struct Mesh {
    map: Map,
    nodes: Vec<Routes>,
    numbers: HashMap<NodeId, usize>,
    now: Now,
    /// Nodes that send summaries and never answer.
    silent: Vec<usize>,
    messages: usize,
    bytes_to: Vec<usize>,
}

impl Mesh {
    /// All nodes start together.
    fn new(map: Map) -> Self {
        let (count, now) = (map.ids.len(), Now::default());
        let nodes = (0..count).map(|node| map.start(node, now)).collect();
        let numbers = map.ids.iter().copied().zip(0..).collect();
        let mut mesh =
            Self { map, nodes, numbers, now, silent: vec![], messages: 0, bytes_to: vec![0; count] };
        (0..count).for_each(|node| mesh.connect(node));
        mesh
    }

    fn converged(map: Map) -> Self {
        let mut mesh = Self::new(map);
        mesh.run(Duration::from_secs(10));
        assert!(mesh.agrees());
        (mesh.messages, mesh.bytes_to) = (0, vec![0; mesh.nodes.len()]);
        mesh
    }

    fn connect(&mut self, node: usize) {
        for peer in self.map.peers(node) {
            self.nodes[node].link_up(self.now, self.map.ids[peer]);
            self.nodes[peer].link_up(self.now, self.map.ids[node]);
        }
    }

    fn restart(&mut self, node: usize) {
        self.nodes[node] = self.map.start(node, self.now);
        self.connect(node);
    }

    fn agrees(&self) -> bool {
        self.nodes.iter().all(|node| node.table.digest() == self.nodes[0].table.digest())
    }

    fn run(&mut self, span: Duration) {
        let (end, mut wire) = (self.now.time + span, VecDeque::<(usize, usize, Vec<u8>)>::new());
        while self.now.time < end || !wire.is_empty() {
            for (from, to, bytes) in wire.drain(..) {
                assert!(bytes.len() <= MAX_GOSSIP_BYTES);
                (self.messages, self.bytes_to[to]) = (self.messages + 1, self.bytes_to[to] + bytes.len());
                self.nodes[to].receive(self.now, self.map.ids[from], &bytes).unwrap();
            }
            for (from, node) in self.nodes.iter_mut().enumerate().filter(|_| self.now.time < end) {
                node.poll(self.now, &mut |to, bytes| {
                    let is_summary =
                        matches!(message::Message::decode(bytes), Ok(Some(message::Message::Summary(_))));
                    if is_summary || !self.silent.contains(&from) {
                        wire.push_back((from, self.numbers[&to], bytes.to_vec()));
                    }
                });
            }
            let idle_until = earliest(self.nodes.iter().map(Routes::deadline)).unwrap_or(end).min(end);
            let next = self.now.time + DELAY;
            self.now.time = if wire.is_empty() { idle_until.max(next) } else { next };
        }
    }
}

fn after(millis: u64) -> Now {
    Now { time: Time(millis * 1000), ..Now::default() }
}
