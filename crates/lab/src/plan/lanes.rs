//! Which methods each link carries, so that every node reaches the makers in its own method by several
//! ways, and can swap to itself.

use std::collections::{BTreeSet, VecDeque};

use tallow_money::Total;

use super::topology::{ANCHORS, core_size};
use super::{DOLLAR, Flows, PlannedNode};
use crate::scenario::Network;

/// This many of a node's ways to the makers also carry a second method, for swaps.
const SWAP_WAYS: usize = 2;

#[derive(Clone, Debug)]
pub struct Lane {
    pub method: usize,
    /// The lower node first.
    pub ends: [usize; 2],
    /// The limit of the hold that each end pays into.
    pub hold: [Total; 2],
    /// What each end is expected to pay.
    pub flows: [Flows; 2],
}

impl Lane {
    /// A node's place in `ends`.
    pub fn side(&self, node: usize) -> usize {
        usize::from(self.ends[1] == node)
    }

    pub fn peer_of(&self, node: usize) -> usize {
        self.ends[1 - self.side(node)]
    }
}

pub fn lay(network: &Network, nodes: &mut [PlannedNode]) -> Vec<Lane> {
    let core = core_size(nodes);
    let mut laid = BTreeSet::new();
    let mut lay = |a: usize, b: usize, method: usize| laid.insert(([a.min(b), a.max(b)], method));

    for (node, planned) in nodes.iter().enumerate() {
        for &peer in &planned.peers {
            if peer < core || nodes[peer].home == planned.home {
                lay(node, peer, planned.home);
            } else if node >= core {
                lay(node, peer, DOLLAR);
            }
        }
    }

    let ways = ways_to_core(nodes, core);
    for (node, planned) in nodes.iter().enumerate().skip(core) {
        let second = if planned.home == DOLLAR { 1 % network.methods } else { DOLLAR };
        let mut exits: Vec<_> = planned.peers.iter().map(|&peer| &ways[peer]).collect();
        exits.retain(|way| !way.is_empty() && !way.contains(&node));
        exits.sort_by_key(|way| way.len());
        let apart = network.disjoint_ways.then(|| disjoint_ways(nodes, core, node));
        let exits = apart.as_ref().map_or(exits, Vec::from_iter);
        for (rank, way) in exits.into_iter().take(ANCHORS).enumerate() {
            for (&from, &to) in [node].iter().chain(way).zip(way) {
                lay(from, to, planned.home);
                if rank < SWAP_WAYS {
                    lay(from, to, second);
                }
            }
        }
    }

    for (lane, (ends, _)) in laid.iter().enumerate() {
        ends.iter().for_each(|&end| nodes[end].lanes.push(lane));
    }
    let idle = |(ends, method)| Lane { method, ends, hold: [Total::ZERO; 2], flows: Default::default() };
    laid.into_iter().map(idle).collect()
}

/// Each is the shortest from a peer to a maker that keeps off those before it.
fn disjoint_ways(nodes: &[PlannedNode], core: usize, node: usize) -> Vec<Vec<usize>> {
    let mut taken = BTreeSet::from([node]);
    let next = || {
        let (mut seen, mut ways) = (taken.clone(), VecDeque::from([Vec::new()]));
        while let Some(way) = ways.pop_front() {
            for &peer in nodes[*way.last().unwrap_or(&node)].peers.iter().filter(|peer| seen.insert(**peer)) {
                let longer = [&way[..], &[peer]].concat();
                if peer < core {
                    taken.extend(&longer);
                    return Some(longer);
                }
                ways.push_back(longer);
            }
        }
        None
    };
    std::iter::from_fn(next).take(ANCHORS).collect()
}

/// For each node, the nodes from itself to its nearest maker. Empty if it reaches none.
fn ways_to_core(nodes: &[PlannedNode], core: usize) -> Vec<Vec<usize>> {
    let mut ways = vec![Vec::new(); nodes.len()];
    (0..core).for_each(|maker| ways[maker].push(maker));
    let mut reached = VecDeque::from_iter(0..core);
    while let Some(node) = reached.pop_front() {
        for &peer in &nodes[node].peers {
            if ways[peer].is_empty() {
                ways[peer] = [&[peer], &ways[node][..]].concat();
                reached.push_back(peer);
            }
        }
    }
    ways
}
