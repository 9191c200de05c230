//! Requests for snapshots that this node has sent and that are not yet answered.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_wire::{NodeId, Time};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Who wants the answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Waiter {
    /// This node.
    Own,
    /// This node, for a second opinion.
    Panel,
    /// A peer, with the id of its own ask.
    Peer(NodeId, u64),
}

pub(super) struct Ask {
    /// From the peer that was asked to the maker. Never empty.
    pub via: Vec<NodeId>,
    pub sent: Time,
    /// No relay's copy will do.
    pub is_for_maker: bool,
    pub waiters: Vec<Waiter>,
}

#[derive(Default)]
pub(super) struct Asks {
    /// Ids rise with time, so the first one times out first.
    open: BTreeMap<u64, Ask>,
    by_route: BTreeMap<Vec<NodeId>, u64>,
    last_id: u64,
}

impl Ask {
    /// Whether only peers wait for it.
    pub fn is_relayed(&self) -> bool {
        self.waiters.iter().all(|waiter| matches!(waiter, Waiter::Peer(..)))
    }

    pub fn maker(&self) -> NodeId {
        self.via[self.via.len() - 1]
    }
}

impl Asks {
    /// Returns an id if the ask must be sent. Only waiters with the same route share an ask: otherwise one
    /// peer could hold up everybody's by naming a route that swallows it.
    pub fn join(&mut self, now: Time, via: &[NodeId], is_for_maker: bool, waiter: Waiter) -> Option<u64> {
        if let Some(ask) = self.by_route.get(via).and_then(|id| self.open.get_mut(id)) {
            // The panel counts its answers.
            if waiter == Waiter::Panel || !ask.waiters.contains(&waiter) {
                ask.waiters.push(waiter);
            }
            return None;
        }
        self.last_id += 1;
        self.by_route.insert(via.to_vec(), self.last_id);
        self.open
            .insert(self.last_id, Ask { via: via.to_vec(), sent: now, is_for_maker, waiters: vec![waiter] });
        Some(self.last_id)
    }

    pub fn is_open(&self, via: &[NodeId]) -> bool {
        self.by_route.contains_key(via)
    }

    /// Only the peer that was asked can answer, and only once.
    pub fn answered(&mut self, peer: NodeId, id: u64) -> Option<Ask> {
        self.open.get(&id).filter(|ask| ask.via[0] == peer)?;
        self.close(id)
    }

    pub fn timed_out(&mut self, now: Time) -> Option<Ask> {
        self.deadline().filter(|deadline| *deadline <= now)?;
        self.close(*self.open.keys().next()?)
    }

    pub fn link_down(&mut self, peer: NodeId) -> Vec<Ask> {
        for ask in self.open.values_mut() {
            ask.waiters.retain(|waiter| !matches!(waiter, Waiter::Peer(asker, _) if *asker == peer));
        }
        self.sent_to(peer)
    }

    /// Closes the asks that `peer` has yet to answer.
    pub fn sent_to(&mut self, peer: NodeId) -> Vec<Ask> {
        let lost: Vec<u64> =
            self.open.iter().filter(|(_, ask)| ask.via[0] == peer).map(|(id, _)| *id).collect();
        lost.into_iter().filter_map(|id| self.close(id)).collect()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.open.values().next().map(|ask| ask.sent + TIMEOUT)
    }

    fn close(&mut self, id: u64) -> Option<Ask> {
        let ask = self.open.remove(&id)?;
        self.by_route.remove(&ask.via);
        Some(ask)
    }
}
