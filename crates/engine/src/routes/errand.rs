//! The way for a bundle that is worth nothing. Any node passes one from any lane to any other, so it needs no maker.

use super::MAX_PATH_STEPS;
use super::cost::{HOP_PRICE, Queue, Tolls, UNREACHED, add};
use super::graph::{Graph, Hop, NodeIndex};

/// Dijkstra's search over nodes. Returns the lanes, and the number of edges looked at.
pub(super) fn cheapest(
    graph: &Graph,
    home: NodeIndex,
    to: NodeIndex,
    tolls: &impl Tolls,
) -> (Option<Vec<Hop>>, usize) {
    // For each node: its cost, how many lanes lead there, and the last of them.
    let mut best = vec![(UNREACHED, 0, None::<Hop>); graph.nodes().len()];
    let (mut queue, mut work) = (Queue::default(), 0);
    best[home as usize].0 = 0;
    queue.push(0, home);
    while let Some((cost, node)) = queue.pop().filter(|(_, node)| *node != to) {
        let (least, steps, _) = best[node as usize];
        if cost > least || steps == MAX_PATH_STEPS {
            continue;
        }
        let hops = graph.node(node).vertices.clone().flat_map(|port| graph.hops_from(port));
        for hop in hops.filter(|hop| graph.is_lane(*hop)) {
            let (next, cost) = (graph.owner(hop.to), add(cost, add(HOP_PRICE, tolls(hop))));
            if cost < best[next as usize].0 {
                best[next as usize] = (cost, steps + 1, Some(hop));
                queue.push(cost, next);
            }
            work += 1;
        }
    }
    let back = std::iter::successors(best[to as usize].2, |hop| best[graph.owner(hop.from) as usize].2);
    let mut hops = Vec::from_iter(back);
    hops.reverse();
    (Some(hops).filter(|hops| !hops.is_empty()), work)
}
