//! Finds makers whose prices are worth a second opinion.

use std::collections::{BTreeSet, VecDeque};

use tallow_wire::NodeId;

use super::cost::{Cost, HOP_PRICE};
use super::detour::LAST_RESORT;
use super::errand;
use super::graph::{Graph, Hop, NodeIndex};

const FAILURE_TOLL: Cost = 8 * HOP_PRICE;
/// Trusted makers are asked wherever they are, but only this many of them until a quote is unconfirmed.
const MAX_TRUSTED: usize = 3;
/// When a quote is unconfirmed, each is asked by this many ways that share no node: any node can withhold an answer.
const WAYS_TO_TRUSTED: usize = 4;

/// Ways from a peer to each of up to `count` makers, over any lanes. Keys are free, so the nearest maker behind
/// each peer comes before a second one behind any, and ways from different peers share no node. The nearest
/// `trusted` makers are added to those. `route` starts at a peer, and the other peers' ways go round it.
pub(super) fn nearest(
    graph: &Graph,
    home: NodeIndex,
    is_linked: impl Fn(NodeId) -> bool,
    count: usize,
    route: &[NodeId],
    trusted: &BTreeSet<NodeId>,
) -> Vec<Vec<NodeId>> {
    let id = |node: &NodeIndex| graph.node(*node).id;
    let mut peers = Vec::from_iter(BTreeSet::from_iter(graph.peers(home)));
    peers.retain(|peer| is_linked(id(peer)));
    peers.sort_by_key(|peer| !graph.is_maker(*peer));

    let mut ways: Vec<Vec<NodeIndex>> = Vec::new();
    let is_seated = |ways: &[Vec<NodeIndex>], node| ways.iter().any(|way| way.last() == Some(&node));
    let seats = if route.is_empty() { MAX_TRUSTED } else { count };
    while ways.len() < trusted.len().min(seats) {
        let is_goal = |node| graph.is_maker(node) && trusted.contains(&id(&node)) && !is_seated(&ways, node);
        let Ok(way) = shortest(graph, &peers, |node| node != home, is_goal) else { break };
        ways.push(way);
    }

    for first in if route.is_empty() { Vec::new() } else { ways[..ways.len().min(MAX_TRUSTED)].to_vec() } {
        let (maker, mut used) = (first[first.len() - 1], first);
        for _ in (1..WAYS_TO_TRUSTED).filter(|_| !peers.contains(&maker)) {
            let is_open = |node| node == maker || (node != home && !used.contains(&node));
            let starts = Vec::from_iter(peers.iter().copied().filter(|peer| is_open(*peer)));
            let Ok(way) = shortest(graph, &starts, is_open, |node| node == maker) else { break };
            used.extend(&way);
            ways.push(way);
        }
    }

    // For each node, the only peer whose ways may pass it.
    let mut owners = vec![None; graph.nodes().len()];
    let route: Vec<_> = route.iter().filter_map(|id| graph.node_index(*id)).collect();
    route.iter().for_each(|node| owners[*node as usize] = Some(route[0]));
    peers.iter().chain([&home]).for_each(|node| owners[*node as usize] = Some(*node));
    // The route's own peer can confirm nothing, so it must not take a maker that another could reach.
    peers.sort_by_key(|peer| route.first() == Some(peer));
    let (mut turns, wanted) = (VecDeque::from(peers), ways.len() + count);
    while let Some(peer) = turns.pop_front().filter(|_| ways.len() < wanted) {
        let is_open = |node: NodeIndex| owners[node as usize].is_none_or(|owner| owner == peer);
        let found = shortest(graph, &[peer], is_open, |node| graph.is_maker(node) && !is_seated(&ways, node));
        // Where one peer has found nothing, no other need look.
        let (Ok(nodes) | Err(nodes)) = &found;
        nodes.iter().for_each(|node| owners[*node as usize] = Some(peer));
        if let Ok(way) = found {
            ways.push(way);
            turns.push_back(peer);
        }
    }
    ways.iter().map(|way| way.iter().map(id).collect()).collect()
}

/// The way from a peer to `maker` over any lanes, through the nodes that the fewest of the `failed` ways have passed.
pub(super) fn way_to(
    graph: &Graph,
    home: NodeIndex,
    is_linked: impl Fn(NodeId) -> bool,
    maker: NodeIndex,
    failed: &[Vec<NodeId>],
) -> Option<Vec<NodeId>> {
    let id = |node: NodeIndex| graph.node(node).id;
    let tolls = |hop: Hop| match id(graph.owner(hop.to)) {
        next if graph.owner(hop.from) == home && !is_linked(next) => LAST_RESORT,
        next => failed.iter().filter(|way| way.contains(&next)).count() as Cost * FAILURE_TOLL,
    };
    let hops = errand::cheapest(graph, home, maker, &tolls).0?;
    let way = Vec::from_iter(hops.iter().map(|hop| id(graph.owner(hop.to))));
    is_linked(*way.first()?).then_some(way)
}

/// The fewest nodes from one of `starts` to a goal, or else all the nodes that were reached.
fn shortest(
    graph: &Graph,
    starts: &[NodeIndex],
    is_open: impl Fn(NodeIndex) -> bool,
    is_goal: impl Fn(NodeIndex) -> bool,
) -> Result<Vec<NodeIndex>, Vec<NodeIndex>> {
    // Each node, and the place here of the one before it.
    let mut reached: Vec<(NodeIndex, Option<usize>)> = starts.iter().map(|start| (*start, None)).collect();
    let mut is_reached = vec![false; graph.nodes().len()];
    starts.iter().for_each(|start| is_reached[*start as usize] = true);
    let mut place = 0;
    while let Some(&(node, _)) = reached.get(place) {
        if is_goal(node) {
            let back = std::iter::successors(Some(place), |place| reached[*place].1);
            let mut way: Vec<_> = back.map(|place| reached[place].0).collect();
            way.reverse();
            return Ok(way);
        }
        for next in graph.peers(node).filter(|next| is_open(*next)) {
            if !std::mem::replace(&mut is_reached[next as usize], true) {
                reached.push((next, Some(place)));
            }
        }
        place += 1;
    }
    Err(reached.into_iter().map(|(node, _)| node).collect())
}
