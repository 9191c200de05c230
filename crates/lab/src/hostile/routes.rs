//! `false-routes`: lies in gossip, to draw payments in and to wear honest nodes out.

use std::collections::VecDeque;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::routes::{Conversions, Offer, Profile, Routes};
use tallow_money::{Method, Ppm};
use tallow_wire::{Conn, NetEvent, NodeId, Now, SecretKey, Time, earliest};

use super::voice::Voice;
use super::{Cue, Part};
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
    /// The real lanes, and those to accomplices.
    lanes: Vec<Offer>,
    methods: Vec<Method>,
    invented: VecDeque<NodeId>,
    voice: Voice,
    rng: ChaCha8Rng,
    next_lie: Time,
}

impl FalseRoutes {
    pub fn new(part: &Part<'_>) -> Self {
        let peers = part.settings.peers.values();
        let real = peers.flat_map(|peer| peer.lanes.keys().map(|method| (peer.key, *method)));
        let methods = part.brief.methods.clone();
        let false_ones = part.brief.hostile.iter().map(|accomplice| (*accomplice, methods[0]));
        Self {
            cue: part.cue.clone(),
            key: part.key.clone(),
            lanes: real
                .chain(false_ones)
                .map(|(peer, method)| Offer::unlimited(peer.node_id(), method))
                .collect(),
            methods,
            invented: VecDeque::new(),
            voice: Voice::new(part),
            rng: ChaCha8Rng::from_seed(part.key.derive("false routes")),
            next_lie: Time(0),
        }
    }

    fn lie(&mut self, now: Now) {
        let Some(voice) = &mut self.voice.routes else { return };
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
}

impl Layer for FalseRoutes {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        self.voice.inbound(wire, event)
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        self.voice.outbound(wire, conn, frame)
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if self.next_lie <= wire.now.time {
            self.next_lie = wire.now.time + LIE_GAP;
            self.voice.set_speaking(wire, (self.cue)(Act::FalseRoutes));
            self.lie(wire.now);
        }
        self.voice.poll(wire, |bytes| {
            if bytes.len() > SMALLEST_ANNOUNCEMENT && self.rng.random_bool(FORGED_SHARE) {
                bytes[bytes.len() - IN_SIGNATURE] ^= 1;
            }
        });
    }

    fn deadline(&self) -> Option<Time> {
        earliest([Some(self.next_lie), self.voice.deadline()])
    }
}
