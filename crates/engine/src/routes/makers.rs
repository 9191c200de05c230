//! Finds makers whose prices are worth a second opinion.

use std::collections::{BTreeSet, VecDeque};

use tallow_wire::NodeId;

use super::graph::{Graph, NodeIndex};

/// Ways from a peer to each of up to `count` makers, over any lanes. Keys are free, so the nearest maker behind
/// each peer comes before a second one behind any.
pub(super) fn nearest(
    graph: &Graph,
    home: NodeIndex,
    is_linked: impl Fn(NodeId) -> bool,
    count: usize,
) -> Vec<Vec<NodeId>> {
    // For each node reached: the peer that leads to it, and the node before it.
    let mut reached: Vec<Option<(NodeIndex, NodeIndex)>> = vec![None; graph.nodes().len()];
    let (mut queue, mut seated, mut firsts, mut spares) =
        (VecDeque::from([home]), BTreeSet::new(), Vec::new(), Vec::new());
    while let Some(node) = queue.pop_front().filter(|_| firsts.len() < count) {
        let through = reached[node as usize].map(|(peer, _)| peer);
        if let Some(peer) = through.filter(|_| graph.is_desk(graph.node(node).vertices.end - 1)) {
            if seated.insert(peer) { firsts.push(node) } else { spares.push(node) }
        }
        for next in graph.peers(node).filter(|next| *next != home) {
            if reached[next as usize].is_none() && (node != home || is_linked(graph.node(next).id)) {
                reached[next as usize] = Some((through.unwrap_or(next), node));
                queue.push_back(next);
            }
        }
    }
    let way = |maker: NodeIndex| {
        let back =
            std::iter::successors(Some(maker), |node| reached[*node as usize].map(|(_, before)| before));
        let mut way: Vec<_> = back.filter(|node| *node != home).map(|node| graph.node(node).id).collect();
        way.reverse();
        way
    };
    firsts.into_iter().chain(spares).take(count).map(way).collect()
}
