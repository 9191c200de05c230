//! Who peers with whom. Makers form a dense core, every other node is tied to a few of them, and the
//! remaining links stay mostly inside a country.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{PlannedNode, rng};
use crate::scenario::Scenario;

/// A node is tied to this many makers where there is room, which gives it as many disjoint ways out.
pub const ANCHORS: usize = 3;
/// The share of nodes with more than `d` peers falls as `d` to the power of minus this.
const TAIL: f64 = 2.0;
/// How often a free link looks inside its own country first.
const AT_HOME: f64 = 0.9;
/// Random partners to try before searching all of them.
const TRIES: usize = 16;

/// The best-connected nodes: the makers, or one node if there are none.
pub fn core_size(nodes: &[PlannedNode]) -> usize {
    nodes.iter().filter(|node| node.is_maker()).count().max(1)
}

pub fn link(scenario: &Scenario, nodes: &mut [PlannedNode]) {
    let (count, core) = (nodes.len(), core_size(nodes));
    let [least, most] = scenario.network.peers.map(|peers| peers.min(count - 1));
    let pareto = |rank: usize| least as f64 * (count as f64 / (rank + 1) as f64).powf(1.0 / TAIL);
    let mut wanted: Vec<_> = (0..count).map(|rank| (pareto(rank) as usize).clamp(least, most)).collect();
    wanted[0] = most;
    // No other node may outgrow a maker, and the last one stays at the least.
    let mut ceiling: Vec<_> =
        (0..count).map(|node| if node < core { most } else { wanted[core - 1] }).collect();
    ceiling[count - 1] = least;

    let mut countries = vec![Vec::new(); scenario.network.countries];
    nodes.iter().enumerate().for_each(|(index, node)| countries[node.country].push(index));
    let mut graph = Graph { nodes, rng: rng(scenario.seed, "topology", 0) };
    let everyone: Vec<_> = (0..count).collect();

    graph.span(core, &countries, &vec![most; count]);
    graph.weave_core(core, &wanted, most);
    for _ in 1..ANCHORS {
        for (node, &wanted) in wanted.iter().enumerate().skip(core) {
            if graph.degree(node) < wanted {
                graph.anchor(node, core, &countries, &ceiling);
            }
        }
    }
    for node in 0..count {
        let home = &countries[graph.nodes[node].country];
        while graph.degree(node) < wanted[node] {
            let must_grow = node < core || graph.degree(node) < least;
            let joined = graph.rng.random_bool(AT_HOME) && graph.join(node, home, &wanted)
                || graph.join(node, &everyone, &wanted)
                || must_grow && (graph.join(node, home, &ceiling) || graph.join(node, &everyone, &ceiling));
            if !joined {
                break;
            }
        }
    }
}

struct Graph<'a> {
    nodes: &'a mut [PlannedNode],
    rng: ChaCha8Rng,
}

impl Graph<'_> {
    fn degree(&self, node: usize) -> usize {
        self.nodes[node].peers.len()
    }

    /// Links `node` to a random one of `among` that is under its limit, if there is one.
    fn join(&mut self, node: usize, among: &[usize], limit: &[usize]) -> bool {
        let nodes = &*self.nodes;
        let fits = |&other: &usize| {
            other != node && nodes[other].peers.len() < limit[other] && !nodes[node].peers.contains(&other)
        };
        let lucky = (0..TRIES).filter_map(|_| among.choose(&mut self.rng).copied()).find(fits);
        let search = || among.iter().copied().filter(fits).collect::<Vec<_>>().choose(&mut self.rng).copied();
        let Some(other) = lucky.or_else(search) else { return false };
        self.nodes[node].peers.push(other);
        self.nodes[other].peers.push(node);
        true
    }

    /// Ties a node to one more maker, in its own country if it can.
    fn anchor(&mut self, node: usize, core: usize, countries: &[Vec<usize>], limit: &[usize]) -> bool {
        let home = &countries[self.nodes[node].country];
        self.join(node, &home[..home.partition_point(|&other| other < core)], limit)
            || self.join(node, &Vec::from_iter(0..core), limit)
    }

    /// Links each node to an earlier one, so that the network is in one piece.
    fn span(&mut self, core: usize, countries: &[Vec<usize>], limit: &[usize]) {
        for node in 1..self.nodes.len() {
            if node < core || !self.anchor(node, core, countries, limit) {
                self.join(node, &Vec::from_iter(0..node), limit);
            }
        }
    }

    /// Gives each maker enough others that most pairs have a peer in common, and keeps room for anchors.
    fn weave_core(&mut self, core: usize, wanted: &[usize], most: usize) {
        let makers = Vec::from_iter(0..core);
        let limit: Vec<_> = makers.iter().map(|&maker| self.degree(maker).midpoint(most + 2)).collect();
        let limit: Vec<_> = limit.into_iter().map(|limit| limit.min(most)).collect();
        for maker in 0..core {
            let enough = (wanted[maker] / 3).max(2 * core.isqrt());
            let in_core = |graph: &Self| graph.nodes[maker].peers.iter().filter(|&&peer| peer < core).count();
            while in_core(self) < enough
                && self.degree(maker) < limit[maker]
                && self.join(maker, &makers, &limit)
            {}
        }
    }
}
