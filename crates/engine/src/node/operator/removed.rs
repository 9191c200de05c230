//! Parts with removed peers: lets what is in flight end, closes the link, and forgets the peer so that it costs no
//! memory. A lane that was ever funded stays, or P1 would start again.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::{Context, Position, Urgency};
use tallow_money::Total;
use tallow_wire::{PublicKey, Time};

use crate::books::LaneId;
use crate::link::LinkId;
use crate::node::Node;
use crate::store::Record;
use crate::switch::LONGEST_EXPIRY;

const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A top-up that the peer ordered before it heard of the removal may take this long to reach the hub.
const TOP_UP_CROSSES: Duration = Duration::from_secs(5);

/// Removed peers that are still heard, or of which something may yet be forgotten.
#[derive(Debug, Default)]
pub(crate) struct RemovedPeers {
    peers: BTreeMap<PublicKey, Parting>,
    sweep_at: Option<Time>,
}

#[derive(Debug)]
struct Parting {
    began_at: Time,
    /// The end of the journal when the present step was first seen done. Once that has committed, the gate holds
    /// nothing that names the peer's link or lanes.
    done_at: Option<Position>,
}

impl RemovedPeers {
    pub fn deadline(&self) -> Option<Time> {
        self.sweep_at
    }
}

impl Node {
    pub(super) fn begin_parting(&mut self, cx: &mut Context<'_>, peer: PublicKey) {
        let link = self.links.find_or_add(peer);
        self.links[link].is_leaving = true;
        self.removed.peers.insert(peer, Parting { began_at: cx.now.time, done_at: None });
        self.removed.sweep_at.get_or_insert(cx.now.time);
    }

    /// Runs after the gate and funding have had their turns in the round.
    pub(in crate::node) fn forget_removed_peers(&mut self, cx: &mut Context<'_>) {
        let mut peers = std::mem::take(&mut self.removed.peers);
        peers.retain(|peer, parting| !self.part_with(cx, *peer, parting));
        let sweep_at = (!peers.is_empty()).then_some(cx.now.time + SWEEP_EVERY);
        self.removed = RemovedPeers { peers, sweep_at };
    }

    /// Returns whether there is no more to do.
    fn part_with(&mut self, cx: &mut Context<'_>, peer: PublicKey, parting: &mut Parting) -> bool {
        let Some(id) = self.links.find(peer.node_id()).filter(|id| !self.links[*id].wanted) else {
            return true;
        };
        (!self.links[id].is_leaving || self.try_to_close(cx, id, parting))
            && self.try_to_forget(cx, id, parting)
    }

    /// Each end must have its answers first, or it would lose what the other has counted.
    fn try_to_close(&mut self, cx: &mut Context<'_>, id: LinkId, parting: &mut Parting) -> bool {
        let link = &self.links[id];
        let mut lanes = link.lanes.iter().map(|(_, id)| &self.books[*id]);
        let is_busy = !link.replies.is_empty()
            || lanes.any(|lane| {
                lane.flying_in.count + lane.flying_out.count > 0
                    || self.funding.unreturned(lane).0 > Total::ZERO
            });
        if is_busy && cx.now.time < parting.began_at + LONGEST_EXPIRY {
            self.links.ping(cx, id); // With its Pong the peer says which answers it has.
            return false;
        }
        if link.conn().is_some() && !self.has_passed_gate(cx, parting) {
            return false;
        }
        let link = &mut self.links[id];
        (link.is_leaving, parting.done_at) = (false, None);
        cx.net.forget(link.key);
        link.close(cx);
        true
    }

    fn has_passed_gate(&self, cx: &mut Context<'_>, parting: &mut Parting) -> bool {
        self.gate.has_passed(*parting.done_at.get_or_insert_with(|| cx.journal.flush()))
    }

    fn try_to_forget(&mut self, cx: &mut Context<'_>, id: LinkId, parting: &mut Parting) -> bool {
        let link = &self.links[id];
        let blank: Vec<_> =
            link.lanes.iter().map(|(_, id)| *id).filter(|id| self.books[*id].is_blank()).collect();
        if blank.is_empty() && !link.lanes.is_empty() {
            return true;
        }
        let is_unused = |id: &LaneId| {
            let lane = &self.books[*id];
            lane.flying_in.count + lane.flying_out.count == 0
                && cx.now.time >= parting.began_at + TOP_UP_CROSSES
                && self.funding.knows_all_holds(lane.method.hub())
        };
        if !link.is_unused() || !blank.iter().all(is_unused) {
            return false;
        }
        if !self.has_passed_gate(cx, parting) {
            return false;
        }
        for lane in blank {
            Record::LaneForgotten(lane).append(cx, Urgency::Soon);
            self.payments.leave_lane(cx.now.time, lane);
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
