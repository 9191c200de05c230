//! A network that nobody designed: each newcomer links to earlier nodes, in proportion to the peers that they have.

use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{PlannedNode, ranked, rng};
use crate::scenario::Scenario;

/// Weighted draws to try before taking any node that has room.
const TRIES: usize = 64;

struct Growth {
    peers: Vec<Vec<usize>>,
    /// Both ends of every link, so that a uniform draw from it is weighted by degree.
    ends: Vec<usize>,
    most: usize,
    rng: ChaCha8Rng,
}

/// Nodes are numbered from the widest down, so the makers are whichever grew widest.
pub fn link(scenario: &Scenario, nodes: &mut [PlannedNode]) {
    let count = nodes.len();
    let [least, most] = scenario.network.peers.map(|peers| peers.min(count - 1));
    let rng = rng(scenario.seed, "topology", 0);
    let mut growth = Growth { peers: vec![Vec::new(); count], ends: Vec::new(), most, rng };
    // A newcomer brings at least as much room as it takes, so the next one always finds a peer.
    let first_links = least.min(most / 2).max(1);
    (1..count).for_each(|node| growth.widen(node, first_links, node));
    (0..count).rev().for_each(|node| growth.widen(node, least, count));
    // Both bounds are to be reached. The last to come stays at the least.
    growth.widen(growth.by_width()[0], most, count - 1);

    let order = growth.by_width();
    let mut rank = vec![0; count];
    order.iter().enumerate().for_each(|(place, &node)| rank[node] = place);
    for (planned, &node) in nodes.iter_mut().zip(&order) {
        planned.peers = growth.peers[node].iter().map(|&peer| rank[peer]).collect();
    }
}

impl Growth {
    /// Links `node` to others among the first `among`, until it has `wanted` peers or none has room.
    fn widen(&mut self, node: usize, wanted: usize, among: usize) {
        while self.peers[node].len() < wanted {
            let peers = &self.peers;
            let fits = |&other: &usize| {
                other < among
                    && other != node
                    && peers[other].len() < self.most
                    && !peers[node].contains(&other)
            };
            let drawn = (0..TRIES).filter_map(|_| self.ends.choose(&mut self.rng).copied()).find(fits);
            let any = || Vec::from_iter((0..among).filter(fits)).choose(&mut self.rng).copied();
            let Some(other) = drawn.or_else(any) else { return };
            self.peers[node].push(other);
            self.peers[other].push(node);
            self.ends.extend([node, other]);
        }
    }

    fn by_width(&self) -> Vec<usize> {
        ranked(self.peers.iter().map(|peers| peers.len() as f64))
    }
}
