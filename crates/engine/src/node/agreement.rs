//! Peers tell each other which lanes they have open, and at which hubs.
//!
//! Only a payee can give a hold back. One that has no such lane, or means another hub by the same name, would never
//! see the hold. So a lane is funded only while both ends agree on it, and no
//! agreement outlasts its connection.

use tallow_journal::Context;
use tallow_money::{Method, Total};
use tallow_wire::{Conn, PublicKey, encode};

use crate::frame::{Features, Frame};
use crate::gate::Held;
use crate::link::LinkId;
use crate::node::Node;
use crate::settings::Change;

/// Far more than a node may open with one peer. The rest of a longer list is ignored.
const MAX_HEARD: usize = 256;

impl Node {
    /// The peer funds on this word, so it waits for the disk.
    pub(super) fn state_lanes(&mut self, cx: &mut Context<'_>, link: LinkId) {
        let open = self.links[link].lanes.iter().filter(|(_, id)| self.books[*id].limits.is_some());
        let lanes = open.filter_map(|(method, _)| Some((*method, self.hub_key(*method)?))).collect();
        self.gate.hold(cx.journal.flush(), Held::Frame(link, encode(&Frame::Lanes(lanes)).into()));
    }

    /// Asks the next hops about what version 3 left in doubt, once none of it can be counted any more.
    pub(super) fn inquire(&mut self, cx: &mut Context<'_>) {
        if self.switch.is_resuming(cx.now.time) {
            return;
        }
        for id in self.switch.old_doubts.lanes() {
            let (lane, peer) = (&self.books[id], self.books[id].peer.node_id());
            let conn = self.links.find(peer).and_then(|link| self.links[link].conn());
            if lane.agreed && conn.is_some_and(|conn| self.switch.old_doubts.ask(id, conn)) {
                self.links.send_to(cx, peer, &Frame::Inquiry(lane.method));
            }
        }
    }

    /// An honest peer asks again only once it has the answer, so no flood can fill the gate.
    pub(super) fn answer_inquiry(&mut self, cx: &mut Context<'_>, link: LinkId, method: Method) {
        let lane = self.links[link].lane(method);
        let Some(id) = lane.filter(|id| self.gate.has_passed(self.books[*id].answered_at)) else { return };
        self.books[id].answered_at = cx.journal.flush();
        let total = encode(&Frame::Capturing(method, self.books[id].capturable()));
        self.gate.hold(self.books[id].answered_at, Held::Frame(link, total.into()));
        self.gate.hold(self.books[id].answered_at, Held::Frame(link, encode(&Frame::Told(method)).into()));
    }

    pub(super) fn hear_told(&mut self, cx: &mut Context<'_>, link: LinkId, method: Method) {
        if let Some(lane) = self.links[link].lane(method) {
            self.switch.old_doubts.hear_end(cx, &mut self.books, lane);
        }
    }

    pub(super) fn hear_capture(&mut self, link: LinkId, method: Method, total: Total) {
        if let Some(lane) = self.links[link].lane(method) {
            self.switch.old_doubts.hear_total(&self.books, lane, total);
        }
    }

    pub(super) fn hear_lanes(&mut self, link: LinkId, lanes: Vec<(Method, PublicKey)>) {
        self.links[link].peers_lanes = lanes[..lanes.len().min(MAX_HEARD)].to_vec();
        self.compare_lanes(link);
    }

    pub(super) fn peers_affected_by(&self, change: &Change) -> Vec<PublicKey> {
        let peers = &self.settings.peers;
        match change {
            Change::Peer(_, Some(peer)) => vec![peer.key],
            Change::Peer(name, None) | Change::Lane(name, ..) => {
                peers.get(name).map(|peer| peer.key).into_iter().collect()
            }
            Change::Hub(..) => peers.values().map(|peer| peer.key).collect(),
            _ => Vec::new(),
        }
    }

    /// After a change to the lanes with this peer, or to their hubs.
    pub(super) fn restate_lanes(&mut self, cx: &mut Context<'_>, peer: PublicKey) {
        let link = self.links.find_or_add(peer);
        self.compare_lanes(link);
        if self.links[link].conn().is_some() {
            self.state_lanes(cx, link);
        }
    }

    /// A removed peer's connections are closed, so each is first used to ask for what is left of this node's holds.
    pub(super) fn ask_removed_peer_to_release(&self, cx: &mut Context<'_>, conn: Conn, peer: PublicKey) {
        let Some(link) =
            self.links.find(peer.node_id()).map(|id| &self.links[id]).filter(|link| !link.is_heard())
        else {
            return;
        };
        let owing =
            link.lanes.iter().filter(|(_, id)| self.funding.unreturned(&self.books[*id]).0 > Total::ZERO);
        let asks: Vec<_> = owing.map(|(method, _)| Frame::Release(*method, Total::MAX)).collect();
        if !link.lanes.is_empty() {
            let opening = [Frame::Hello(Features::OWN), Frame::Ping(cx.now.time), Frame::Lanes(Vec::new())];
            opening.iter().chain(&asks).for_each(|frame| cx.net.send(conn, &encode(frame)));
        }
    }

    fn compare_lanes(&mut self, link: LinkId) {
        for (method, id) in self.links[link].lanes.clone() {
            let (ours, link) = (self.hub_key(method), &mut self.links[link]);
            let theirs = link.peers_lanes.iter().find(|(of, _)| *of == method).map(|(_, hub)| *hub);
            let agreed = theirs.is_some() && theirs == ours;
            if std::mem::replace(&mut self.books[id].agreed, agreed) != agreed {
                self.books.touch(id);
            }
            if let Some(hub) = theirs.filter(|_| !agreed)
                && !std::mem::replace(&mut link.warned_of_hub, true)
            {
                tracing::warn!(peer = %link.key, %method, %hub, "the peer means another hub, so the lane is not funded");
            }
        }
    }

    fn hub_key(&self, method: Method) -> Option<PublicKey> {
        self.settings.hubs.get(&method.hub()).map(|hub| hub.key)
    }
}
