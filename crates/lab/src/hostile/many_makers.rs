//! `many-makers`: a maker pays half the market rate at a thin spread, and invents makers behind itself that say the same.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_engine::Settings;
use tallow_engine::frame::Frame;
use tallow_engine::prices::{Message, Parcel, Price, Sealed, Snapshot};
use tallow_engine::routes::{Conversions, Offer, Profile, Routes};
use tallow_money::{Method, Name, Ppm};
use tallow_wire::{Conn, NetEvent, NodeId, Now, SecretKey, Time, decode, earliest, encode, sha256};

use super::prices::{price_frame, price_message};
use super::voice::Voice;
use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

const INVENTED: usize = 4;
const CUE_GAP: Duration = Duration::from_millis(100);
/// It forgets the methods of bundles that its node has refused, once there are this many.
const MAX_TAKEN: usize = 10_000;

pub struct ManyMakers {
    cue: Cue,
    settings: Settings,
    /// Its own first, then those of the makers that it invents.
    keys: Vec<(NodeId, SecretKey)>,
    voice: Voice,
    /// The makers that open asks are about. Its node is made to answer them all with its own snapshot.
    asked: BTreeMap<(Conn, u64), usize>,
    /// The method in which each bundle came in, by its first condition.
    taken: BTreeMap<[u8; 32], Method>,
    next_cue: Time,
}

/// About half of the assets are said to be worth double. So a quarter of all swaps pay half.
fn is_doubled(asset: Name, unit: Name) -> bool {
    asset != unit && sha256(asset.as_str().as_bytes())[1].is_multiple_of(2)
}

impl ManyMakers {
    pub fn new(part: &Part<'_>) -> Self {
        let invented =
            (0..INVENTED).map(|nth| SecretKey::from_seed(part.key.derive(&format!("maker {nth}"))));
        let keys = [part.key.clone()].into_iter().chain(invented).map(|key| (key.public().node_id(), key));
        Self {
            cue: part.cue.clone(),
            settings: part.settings.clone(),
            keys: keys.collect(),
            voice: Voice::new(part),
            asked: BTreeMap::new(),
            taken: BTreeMap::new(),
            next_cue: Time(0),
        }
    }

    fn announce(&mut self, now: Now) -> Option<()> {
        let (routes, maker) = (self.voice.routes.as_mut()?, self.settings.maker.as_ref()?);
        let (home, method) = (self.keys[0].0, *maker.methods.first()?);
        let converts = Some(Conversions { methods: maker.methods.iter().copied().collect(), spread: Ppm(0) });
        let profile = |lanes| Profile { fee: Ppm(0), lanes, converts: converts.clone() };
        let peers = self.settings.peers.values();
        let real = peers.flat_map(|peer| {
            peer.lanes.iter().map(|(method, limits)| limits.offer(peer.key.node_id(), *method))
        });
        let lanes = real.chain(self.keys[1..].iter().map(|(id, _)| Offer::unlimited(*id, method)));
        routes.announce(now, now.wall.0, profile(lanes.collect()));
        for (_, key) in &self.keys[1..] {
            let mut invented = Routes::new(key);
            invented.announce(now, 1, profile(vec![Offer::unlimited(home, method)]));
            routes.adopt(now, &invented);
        }
        Some(())
    }

    /// The node's own snapshot, falsified and signed by one of the makers.
    fn lie(&self, parcel: Parcel<'_>, maker: usize) -> Option<Vec<u8>> {
        let sealed = Sealed::split(parcel.bytes).filter(|it| it.head.maker.node_id() == self.keys[0].0)?;
        let Snapshot { mut head, mut board } = sealed.open()?;
        let (unit, key) = (board.unit, &self.keys[maker].1);
        for ladder in board.ladders.iter_mut().filter(|ladder| is_doubled(ladder.method.asset(), unit)) {
            ladder.mid = ladder.mid.and_then(|mid| Price::from_steps(2 * mid.steps()));
        }
        (head.maker, board.others) = (key.public(), Vec::new());
        Some(Snapshot { head, board }.seal(key))
    }

    fn rewrite(&mut self, conn: Conn, frame: &[u8]) -> Option<Vec<u8>> {
        if let Ok(Frame::Prepare(mut bundle)) = decode(frame) {
            let (from, unit) =
                (self.taken.remove(&bundle.parts.first()?.condition)?, self.settings.maker.as_ref()?.unit);
            let pays_half = is_doubled(bundle.method.asset(), unit) && !is_doubled(from.asset(), unit);
            bundle.parts.iter_mut().for_each(|part| part.amount.0 /= 2);
            return pays_half.then(|| encode(&Frame::Prepare(bundle)));
        }
        match price_message(frame)? {
            Message::Push(parcel) => {
                Some(price_frame(&Message::Push(Parcel { bytes: &self.lie(parcel, 0)?, ..parcel })))
            }
            Message::Answer { id, parcel } => {
                let maker = self.asked.remove(&(conn, id)).unwrap_or(0);
                let bytes = self.lie(parcel?, maker)?;
                Some(price_frame(&Message::Answer { id, parcel: Some(Parcel { bytes: &bytes, ..parcel? }) }))
            }
            _ => None,
        }
    }

    fn is_acting_on(&self, wire: &Wire<'_>, conn: Conn) -> bool {
        let is_peer = |key| self.settings.peers.values().any(|peer| peer.key == key);
        self.voice.routes.is_some() && wire.conns().get(&conn).copied().is_some_and(is_peer)
    }
}

impl Layer for ManyMakers {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, frame) = event
            && self.is_acting_on(wire, conn)
        {
            if let Ok(Frame::Prepare(bundle)) = decode(frame) {
                if self.taken.len() >= MAX_TAKEN {
                    self.taken.clear();
                }
                self.taken.extend(bundle.parts.first().map(|part| (part.condition, bundle.method)));
            } else if let Some(Message::Ask { id, via, lasting_ms }) = price_message(frame)
                && let Some(maker @ 1..) = self.keys.iter().position(|(maker, _)| Some(maker) == via.last())
            {
                self.asked.insert((conn, id), maker);
                wire.deliver(conn, price_frame(&Message::Ask { id, via: vec![self.keys[0].0], lasting_ms }));
                return Verdict::Drop;
            }
        }
        self.voice.inbound(wire, event)
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        let Some(lie) = self.is_acting_on(wire, conn).then(|| self.rewrite(conn, frame)).flatten() else {
            return self.voice.outbound(wire, conn, frame);
        };
        wire.net.send(conn, &lie);
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if self.next_cue <= wire.now.time {
            self.next_cue = wire.now.time + CUE_GAP;
            let acts = (self.cue)(Act::ManyMakers) && self.settings.maker.is_some();
            if self.voice.set_speaking(wire, acts) {
                self.announce(wire.now);
            }
        }
        self.voice.poll(wire, |_| {});
    }

    fn deadline(&self) -> Option<Time> {
        earliest([Some(self.next_cue), self.voice.deadline()])
    }
}
