//! Forgets removed peers, so that they cost no memory. A lane that was ever funded stays, or P1 would start again.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::{Context, Position, Urgency};
use tallow_wire::{PublicKey, Time};

use crate::books::LaneId;
use crate::node::Node;
use crate::store::Record;

const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// Removed peers of which something may yet be forgotten.
#[derive(Debug, Default)]
pub(crate) struct RemovedPeers {
    /// With the end of the journal when the peer was first seen unused. Once that has committed, the gate holds
    /// nothing that names its link or lanes.
    peers: BTreeMap<PublicKey, Option<Position>>,
    sweep_at: Option<Time>,
}

impl RemovedPeers {
    pub fn add(&mut self, now: Time, peer: PublicKey) {
        self.peers.insert(peer, None);
        self.sweep_at.get_or_insert(now);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.sweep_at
    }
}

impl Node {
    /// Runs after the gate and funding have had their turns in the round.
    pub(in crate::node) fn forget_removed_peers(&mut self, cx: &mut Context<'_>) {
        if self.removed.sweep_at.is_some_and(|at| at <= cx.now.time) {
            let mut peers = std::mem::take(&mut self.removed.peers);
            peers.retain(|peer, unused_since| !self.try_to_forget(cx, *peer, unused_since));
            let sweep_at = (!peers.is_empty()).then_some(cx.now.time + SWEEP_EVERY);
            self.removed = RemovedPeers { peers, sweep_at };
        }
    }

    /// Returns whether there is no more to do.
    fn try_to_forget(
        &mut self,
        cx: &mut Context<'_>,
        peer: PublicKey,
        unused_since: &mut Option<Position>,
    ) -> bool {
        let Some(id) = self.links.find(peer.node_id()).filter(|id| !self.links[*id].wanted) else {
            return true;
        };
        let link = &self.links[id];
        let blank: Vec<_> =
            link.lanes.iter().map(|(_, id)| *id).filter(|id| self.books[*id].is_blank()).collect();
        if blank.is_empty() && !link.lanes.is_empty() {
            return true;
        }
        let is_unused = |id: &LaneId| {
            let lane = &self.books[*id];
            lane.flying_in.count + lane.flying_out.count == 0
                && self.funding.knows_all_holds(lane.method.hub())
        };
        if !link.is_unused() || !blank.iter().all(is_unused) || self.switch.has_deferred() {
            return false;
        }
        if !self.gate.has_passed(*unused_since.get_or_insert_with(|| cx.journal.flush())) {
            return false;
        }
        for lane in blank {
            Record::LaneForgotten(lane).append(cx, Urgency::Soon);
            self.funding.forget(lane, self.books[lane].method);
            self.forget_lane(lane);
        }
        // A peer that was frozen is still frozen if it is added again.
        if self.links[id].lanes.is_empty() && !self.links[id].frozen {
            self.links.forget(id);
        }
        true
    }

    /// Replay comes here too.
    pub(in crate::node) fn forget_lane(&mut self, id: LaneId) {
        let link = self.links.find_or_add(self.books.forget(id).peer);
        self.links[link].lanes.retain(|(_, lane)| *lane != id);
    }
}
