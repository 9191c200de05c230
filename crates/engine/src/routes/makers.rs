//! Finds makers whose prices are worth a second opinion.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallow_wire::NodeId;

use super::graph::{Graph, NodeIndex};

/// Trusted makers are asked wherever they are, but only this many of them.
const MAX_TRUSTED: usize = 3;

/// Ways from a peer to each of up to `count` makers, over any lanes. Keys are free, so the nearest maker behind
/// each peer comes before a second one behind any. The nearest `trusted` makers are added to those.
pub(super) fn nearest(
    graph: &Graph,
    home: NodeIndex,
    is_linked: impl Fn(NodeId) -> bool,
    count: usize,
    trusted: &BTreeSet<NodeId>,
) -> Vec<Vec<NodeId>> {
    // For each node reached: the peer that leads to it, and the node before it.
    let mut reached: Vec<Option<(NodeIndex, NodeIndex)>> = vec![None; graph.nodes().len()];
    let (mut queue, mut found_behind) = (VecDeque::from([home]), BTreeMap::<NodeIndex, usize>::new());
    let (mut ranked, mut chosen) = (Vec::new(), Vec::new());
    let max_chosen = trusted.len().min(MAX_TRUSTED);
    while let Some(node) =
        queue.pop_front().filter(|_| found_behind.len() < count || chosen.len() < max_chosen)
    {
        let through = reached[node as usize].map(|(peer, _)| peer);
        if let Some(peer) = through.filter(|_| graph.is_desk(graph.node(node).vertices.end - 1)) {
            if chosen.len() < max_chosen && trusted.contains(&graph.node(node).id) {
                chosen.push(node);
            } else {
                let rank = found_behind.entry(peer).or_default();
                ranked.push((*rank, node));
                *rank += 1;
            }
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
    ranked.sort_by_key(|(rank, _)| *rank);
    chosen.into_iter().chain(ranked.into_iter().map(|(_, node)| node).take(count)).map(way).collect()
}
