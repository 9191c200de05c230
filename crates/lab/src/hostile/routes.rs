//! `false-routes`: lies in gossip, to draw payments in and to wear honest nodes out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::frame::Frame;
use tallow_engine::routes::{Conversions, Offer, Profile, Routes};
use tallow_money::{Method, Ppm};
use tallow_wire::{Conn, NetEvent, NodeId, Now, PublicKey, SecretKey, Time, decode, earliest, encode};

use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

/// An honest node announces once in days. This one does so again after each gap, and invents a node.
const LIE_GAP: Duration = Duration::from_millis(500);
/// The invented nodes that it keeps lanes to. The older ones stay behind in everybody's tables.
const INVENTED_PEERS: usize = 16;
/// The share of its messages in which it forges an announcement, by spoiling the signature.
const FORGED_SHARE: f64 = 0.2;
/// This far from the end of a message lies the signature of its last announcement.
const IN_SIGNATURE: usize = 16;
const SMALLEST_ANNOUNCEMENT: usize = 128;

/// Speaks for the node in all gossip. It claims to charge nothing, to convert everything, and to have lanes
/// to every accomplice, who say the same, and to nodes that do not exist.
pub struct FalseRoutes {
    cue: Cue,
    key: SecretKey,
    peers: BTreeSet<PublicKey>,
    /// The real lanes, and those to accomplices.
    lanes: Vec<Offer>,
    methods: Vec<Method>,
    invented: VecDeque<NodeId>,
    /// Present while the act is in force.
    voice: Option<Routes>,
    /// The connection on which each peer last spoke.
    opened: BTreeMap<NodeId, Conn>,
    rng: ChaCha8Rng,
    next_lie: Time,
}

impl FalseRoutes {
    pub fn new(part: &Part<'_>) -> Self {
        let peers = part.settings.peers.values();
        let real = peers.clone().flat_map(|peer| peer.lanes.keys().map(|method| (peer.key, *method)));
        let methods = part.brief.methods.clone();
        let false_ones = part.brief.hostile.iter().map(|accomplice| (*accomplice, methods[0]));
        Self {
            cue: part.cue.clone(),
            key: part.key.clone(),
            peers: peers.map(|peer| peer.key).collect(),
            lanes: real
                .chain(false_ones)
                .map(|(peer, method)| Offer::unlimited(peer.node_id(), method))
                .collect(),
            methods,
            invented: VecDeque::new(),
            voice: None,
            opened: BTreeMap::new(),
            rng: ChaCha8Rng::from_seed(part.key.derive("false routes")),
            next_lie: Time(0),
        }
    }

    fn lie(&mut self, now: Now) {
        let Some(voice) = &mut self.voice else { return };
        let (home, method) = (self.key.public().node_id(), self.methods[0]);
        let key = SecretKey::from_seed(self.rng.random());
        let (id, mut invented) = (key.public().node_id(), Routes::new(&key));
        invented.announce(
            now,
            1,
            Profile { lanes: vec![Offer::unlimited(home, method)], ..Profile::default() },
        );
        self.invented.truncate(INVENTED_PEERS - 1);
        self.invented.push_front(id);

        let lanes =
            self.lanes.iter().copied().chain(self.invented.iter().map(|id| Offer::unlimited(*id, method)));
        let converts = Some(Conversions { methods: self.methods.clone(), spread: Ppm(0) });
        voice.announce(now, now.wall.0, Profile { fee: Ppm(0), lanes: lanes.collect(), converts });
        voice.adopt(now, &invented);
    }

    fn gossip<'a>(&self, wire: &Wire<'_>, conn: Conn, frame: &'a [u8]) -> Option<(NodeId, &'a [u8])> {
        self.voice.as_ref().filter(|_| Kind::is_among(&[Kind::Gossip], frame))?;
        let peer = wire.conns().get(&conn).filter(|key| self.peers.contains(key))?;
        match decode(frame) {
            Ok(Frame::Gossip(bytes)) => Some((peer.node_id(), bytes)),
            _ => None,
        }
    }
}

impl Layer for FalseRoutes {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        let (Some((peer, bytes)), Some(voice)) = (self.gossip(wire, conn, frame), &mut self.voice) else {
            return Verdict::Pass;
        };
        // A peer speaks once its end of the link is open, so that is when the voice starts too.
        if self.opened.insert(peer, conn) != Some(conn) {
            voice.link_up(wire.now, peer);
        }
        // Accomplices send rubbish too.
        _ = voice.receive(wire.now, peer, bytes);
        Verdict::Drop
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        self.gossip(wire, conn, frame).map_or(Verdict::Pass, |_| Verdict::Drop)
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if self.next_lie <= wire.now.time {
            self.next_lie = wire.now.time + LIE_GAP;
            if (self.cue)(Act::FalseRoutes) != self.voice.is_some() {
                // Gossip starts afresh with each connection, so a change of speaker needs new ones.
                self.voice = self.voice.is_none().then(|| Routes::new(&self.key));
                let links = wire.conns().iter().filter(|(_, key)| self.peers.contains(key));
                links
                    .map(|(conn, _)| *conn)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|conn| wire.net.close(conn));
            }
            self.lie(wire.now);
        }
        let Some(voice) = &mut self.voice else { return };
        voice.poll(wire.now, &mut |peer, bytes| {
            let mut bytes = bytes.to_vec();
            if bytes.len() > SMALLEST_ANNOUNCEMENT && self.rng.random_bool(FORGED_SHARE) {
                let at = bytes.len() - IN_SIGNATURE;
                bytes[at] ^= 1;
            }
            wire.net.send(self.opened[&peer], &encode(&Frame::Gossip(&bytes)));
        });
    }

    fn deadline(&self) -> Option<Time> {
        earliest([Some(self.next_lie), self.voice.as_ref().and_then(Routes::deadline)])
    }
}
