//! Takes a node's gossip over, so that an act can announce what it likes.

use std::collections::{BTreeMap, BTreeSet};

use tallow_engine::frame::Frame;
use tallow_engine::routes::Routes;
use tallow_wire::{Conn, NetEvent, NodeId, PublicKey, SecretKey, Time, decode, encode};

use super::Part;
use crate::kind::Kind;
use crate::layer::{Verdict, Wire};

pub struct Voice {
    key: SecretKey,
    peers: BTreeSet<PublicKey>,
    /// Present while it speaks for the node.
    pub routes: Option<Routes>,
    /// The connection on which each peer last spoke.
    opened: BTreeMap<NodeId, Conn>,
}

impl Voice {
    pub fn new(part: &Part<'_>) -> Self {
        let peers = part.settings.peers.values().map(|peer| peer.key).collect();
        Self { key: part.key.clone(), peers, routes: None, opened: BTreeMap::new() }
    }

    /// Returns whether that is a change. Gossip starts afresh with each connection, so a change needs new ones.
    pub fn set_speaking(&mut self, wire: &mut Wire<'_>, speaks: bool) -> bool {
        if speaks == self.routes.is_some() {
            return false;
        }
        self.routes = speaks.then(|| Routes::new(&self.key));
        let links = wire.conns().iter().filter(|(_, key)| self.peers.contains(key));
        links.map(|(conn, _)| *conn).collect::<Vec<_>>().into_iter().for_each(|conn| wire.net.close(conn));
        true
    }

    pub fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        let (Some((peer, bytes)), Some(routes)) = (self.gossip(wire, conn, frame), &mut self.routes) else {
            return Verdict::Pass;
        };
        // A peer speaks once its end of the link is open, so that is when the voice starts too.
        if self.opened.insert(peer, conn) != Some(conn) {
            routes.link_up(wire.now, peer);
        }
        // Accomplices send rubbish too.
        _ = routes.receive(wire.now, peer, bytes);
        Verdict::Drop
    }

    pub fn outbound(&self, wire: &Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        self.gossip(wire, conn, frame).map_or(Verdict::Pass, |_| Verdict::Drop)
    }

    /// Sends what is due, each message after `edit` has had it.
    pub fn poll(&mut self, wire: &mut Wire<'_>, mut edit: impl FnMut(&mut [u8])) {
        let Some(routes) = &mut self.routes else { return };
        routes.poll(wire.now, &mut |peer, bytes| {
            let mut bytes = bytes.to_vec();
            edit(&mut bytes);
            wire.net.send(self.opened[&peer], &encode(&Frame::Gossip(&bytes)));
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        self.routes.as_ref().and_then(Routes::deadline)
    }

    fn gossip<'a>(&self, wire: &Wire<'_>, conn: Conn, frame: &'a [u8]) -> Option<(NodeId, &'a [u8])> {
        self.routes.as_ref().filter(|_| Kind::is_among(&[Kind::Gossip], frame))?;
        let peer = wire.conns().get(&conn).filter(|key| self.peers.contains(key))?;
        match decode(frame) {
            Ok(Frame::Gossip(bytes)) => Some((peer.node_id(), bytes)),
            _ => None,
        }
    }
}
