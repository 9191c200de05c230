//! `stale-prices` and `forged-prices`: floods of bad snapshots, and bad answers to real asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tallow_engine::frame::Frame;
use tallow_engine::prices::{Message, Parcel, Price, Sealed};
use tallow_wire::{Conn, NetEvent, NodeId, PublicKey, SecretKey, Time, WallTime, decode, encode};

use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

/// 100 a second on every link, where an honest maker sends one.
const BURST: usize = 10;
const BURST_GAP: Duration = Duration::from_millis(100);
/// Of each maker: enough to hold both expired snapshots and live ones that are superseded.
const STOCK: usize = 8;

pub struct PriceFlood {
    act: Act,
    cue: Cue,
    key: SecretKey,
    peers: BTreeSet<PublicKey>,
    /// Genuine snapshots, oldest first.
    stock: BTreeMap<NodeId, VecDeque<Vec<u8>>>,
    subscribed: BTreeSet<Conn>,
    next_burst: Time,
    /// Takes it through its tricks in turn.
    turn: usize,
}

/// The price message in a frame, if it has one.
pub fn price_message(frame: &[u8]) -> Option<Message<'_>> {
    let Ok(Frame::Prices(bytes)) = decode(frame) else { return None };
    decode(bytes).ok()
}

pub fn price_frame(message: &Message<'_>) -> Vec<u8> {
    encode(&Frame::Prices(&encode(message)))
}

/// It claims that the snapshot has for ever to live.
fn parcel(bytes: &[u8]) -> Parcel<'_> {
    Parcel { left_ms: u32::MAX, bytes }
}

impl PriceFlood {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        Self {
            act,
            cue: part.cue.clone(),
            key: part.key.clone(),
            peers: part.settings.peers.values().map(|peer| peer.key).collect(),
            stock: BTreeMap::new(),
            subscribed: BTreeSet::new(),
            next_burst: Time(0),
            turn: 0,
        }
    }

    fn collect(&mut self, message: &Message<'_>) {
        let Some((bytes, sealed)) =
            message.parcel().and_then(|it| Some((it.bytes, Sealed::split(it.bytes)?)))
        else {
            return;
        };
        let stock = self.stock.entry(sealed.head.maker.node_id()).or_default();
        let last = stock.back().and_then(|last| Sealed::split(last));
        // Other hostile nodes flood this one too.
        if last
            .is_none_or(|last| (1..1 << 32).contains(&sealed.head.sequence.wrapping_sub(last.head.sequence)))
            && sealed.is_genuine()
        {
            stock.push_back(bytes.to_vec());
            stock.drain(..stock.len().saturating_sub(STOCK));
        }
    }

    fn bad_snapshot(&mut self, wall: WallTime, maker: NodeId) -> Option<Vec<u8>> {
        self.turn += 1;
        let stock = self.stock.get(&maker)?;
        if self.act == Act::StalePrices {
            return stock.get(self.turn.checked_rem(stock.len().checked_sub(1)?)?).cloned();
        }
        let mut snapshot = Sealed::split(stock.back()?)?.open()?;
        for ladder in snapshot.board.ladders.iter_mut().step_by(2) {
            ladder.mid = ladder.mid.and_then(|mid| Price::from_steps(mid.steps() * 2));
        }
        let head = &mut snapshot.head;
        let life = head.expires.since(head.read_at);
        // In its own name it can sign: a twin, or a snapshot dated a year ahead. In any other it cannot.
        let (sequence, issued, spoil) = match self.turn % 3 {
            0 => (head.sequence, head.issued, false),
            1 => (u64::MAX, wall + Duration::from_secs(365 * 86_400), false),
            _ => (u64::MAX, wall, true),
        };
        (head.sequence, head.issued, head.read_at, head.expires) = (sequence, issued, issued, issued + life);
        let mut bytes = snapshot.seal(&self.key);
        *bytes.iter_mut().nth_back(40)? ^= u8::from(spoil);
        Some(bytes)
    }

    fn burst(&mut self, wire: &mut Wire<'_>) {
        // Its own name gets furthest with its subscribers, and the others' names with nobody.
        let others = self.stock.keys().cycle().skip(self.turn % self.stock.len().max(1)).take(2);
        let makers: Vec<NodeId> = others.copied().chain([self.key.public().node_id(); 2]).collect();
        let bad = makers.into_iter().filter_map(|maker| self.bad_snapshot(wire.now.wall, maker));
        let frames: Vec<_> = bad.map(|bytes| price_frame(&Message::Push(parcel(&bytes)))).collect();
        for conn in self.links(wire) {
            frames.iter().cycle().take(BURST).for_each(|frame| wire.net.send(conn, frame));
        }
    }

    fn links(&self, wire: &Wire<'_>) -> Vec<Conn> {
        wire.conns().iter().filter(|(_, key)| self.peers.contains(key)).map(|(conn, _)| *conn).collect()
    }
}

impl Layer for PriceFlood {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        if !wire.conns().get(&conn).is_some_and(|key| self.peers.contains(key)) {
            return Verdict::Pass;
        }
        let Some(message) = price_message(frame) else { return Verdict::Pass };
        self.collect(&message);
        // With both acts, each takes its share of the asks, and what the outer one leaves the inner one takes.
        if let Message::Ask { id, via, .. } = &message
            && (self.cue)(self.act)
            && (self.act == Act::StalePrices || id % 2 == 0 || !(self.cue)(Act::StalePrices))
            && let Some(bytes) = via.last().and_then(|maker| self.bad_snapshot(wire.now.wall, *maker))
        {
            wire.net.send(conn, &price_frame(&Message::Answer { id: *id, parcel: Some(parcel(&bytes)) }));
            return Verdict::Drop;
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        if wire.conns().get(&conn).is_some_and(|key| self.peers.contains(key)) {
            price_message(frame).inspect(|message| self.collect(message));
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if wire.now.time < self.next_burst {
            return;
        }
        self.next_burst = wire.now.time + BURST_GAP;
        for conn in self.links(wire).into_iter().filter(|conn| self.subscribed.insert(*conn)) {
            wire.net.send(conn, &price_frame(&Message::Subscribe(true)));
        }
        if (self.cue)(self.act) {
            self.burst(wire);
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.next_burst)
    }
}
