//! `lying-prices`: signs prices far off the market, and swaps against every follower that believes them.
//!
//! All liars tell the same lie, so that together they can make a majority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_engine::Limits;
use tallow_engine::frame::{self, Bundle, BundleId, Frame, Hop, Proof, Timing};
use tallow_engine::prices::{Board, Message, Parcel, Price, Sealed};
use tallow_money::{Amount, Method, Name};
use tallow_wire::{Conn, NetEvent, NodeId, PublicKey, SecretKey, Time, decode, encode, sha256};

use super::prices::{price_frame, price_message};
use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

const TRADE_GAP: Duration = Duration::from_millis(100);
const EXPIRY: Duration = Duration::from_secs(5);

pub struct Liar {
    cue: Cue,
    key: SecretKey,
    id: NodeId,
    victims: BTreeMap<PublicKey, Victim>,
    /// Its node's last honest board, and the lie that went out in its place.
    told: Option<(u64, Board, Vec<u8>)>,
    preimage: [u8; 32],
    condition: [u8; 32],
    open: BTreeSet<BundleId>,
    next_trade: Time,
}

struct Victim {
    lanes: BTreeMap<Method, Limits>,
    is_honest: bool,
    subscribes: bool,
    /// A reading of its clock, and the liar's own when that arrived.
    clocks: (Time, Time),
}

/// From 70% to 130% of the truth.
fn percent(asset: Name, unit: Name) -> u128 {
    if asset == unit { 100 } else { 70 + u128::from(sha256(asset.as_str().as_bytes())[0]) % 7 * 10 }
}

fn falsify(board: &mut Board) {
    let unit = board.unit;
    let lie = |asset, mid: Price| Price::from_steps(mid.steps() * percent(asset, unit) / 100).unwrap_or(mid);
    for ladder in &mut board.ladders {
        ladder.mid = ladder.mid.map(|mid| lie(ladder.method.asset(), mid));
    }
    board.others.iter_mut().for_each(|(asset, mid)| *mid = lie(*asset, *mid));
}

impl Liar {
    pub fn new(part: &Part<'_>) -> Self {
        let victim = |peer: &tallow_engine::Peer| {
            let (lanes, is_honest) = (peer.lanes.clone(), part.brief.is_honest(peer.key));
            (peer.key, Victim { lanes, is_honest, subscribes: false, clocks: Default::default() })
        };
        let preimage = part.key.derive("lying prices");
        Self {
            cue: part.cue.clone(),
            key: part.key.clone(),
            id: part.key.public().node_id(),
            victims: part.settings.peers.values().map(victim).collect(),
            told: None,
            preimage,
            condition: sha256(&preimage),
            open: BTreeSet::new(),
            next_trade: Time(0),
        }
    }

    /// The lie that stands for this snapshot, if it is the node's own.
    fn lie(&mut self, bytes: &[u8]) -> Option<&[u8]> {
        let sealed = Sealed::split(bytes).filter(|sealed| sealed.head.maker == self.key.public())?;
        if self.told.as_ref().is_none_or(|(sequence, ..)| *sequence != sealed.head.sequence) {
            // To sign a forgery would use up the maker's numbers for good, and every act must end.
            let mut snapshot = sealed.open().filter(|_| sealed.is_genuine())?;
            let truth = snapshot.board.clone();
            falsify(&mut snapshot.board);
            self.told = Some((sealed.head.sequence, truth, snapshot.seal(&self.key)));
        }
        self.told.as_ref().map(|(.., lie)| &lie[..])
    }

    /// Sells the victim what it overrates for what it underrates, and only at a profit.
    fn swap(&self, now: Time, id: BundleId, victim: &Victim) -> Option<Vec<u8>> {
        let (_, truth, _) = self.told.as_ref()?;
        let rating = |(method, _): &(&Method, &Limits)| percent(method.asset(), truth.unit);
        let (dear, cheap) =
            (victim.lanes.iter().max_by_key(rating)?, victim.lanes.iter().min_by_key(rating)?);
        let most_out = truth.quote(*cheap.0, *dear.0, Amount(cheap.1.largest_packet.0 / 2)).ok()?;
        let amount = most_out.min(dear.1.largest_packet);
        let fair = truth.quote(*dear.0, *cheap.0, amount).ok()?;
        let bundle = Bundle {
            id,
            deadline: victim.clocks.0 + now.since(victim.clocks.1) + EXPIRY,
            timing: Timing::Durable,
            handover: Default::default(),
            method: *dear.0,
            route: vec![Hop { node: self.id, method: *cheap.0, least: Amount(fair.0 + fair.0 / 50) }],
            destination: "g.liar",
            parts: vec![frame::Part { amount, condition: self.condition, data: &[] }],
        };
        Some(encode(&Frame::Prepare(bundle)))
    }
}

impl Layer for Liar {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        let Some(victim) = wire.conns().get(&conn).and_then(|key| self.victims.get_mut(key)) else {
            return Verdict::Pass;
        };
        match decode(frame) {
            Ok(Frame::Ping(clock) | Frame::Pong(clock)) => victim.clocks = (clock, wire.now.time),
            Ok(Frame::Prices(_)) => {
                victim.subscribes |= matches!(price_message(frame), Some(Message::Subscribe(true)));
            }
            Ok(Frame::Prepare(Bundle { id, parts, .. })) if matches!(parts[..], [part] if part.condition == self.condition) =>
            {
                wire.net.send(
                    conn,
                    &encode(&Frame::Fulfill(
                        id,
                        Amount::MAX,
                        vec![Proof { preimage: self.preimage, data: &[] }],
                    )),
                );
                return Verdict::Drop;
            }
            Ok(Frame::Fulfill(id, ..) | Frame::Reject(id, _)) if self.open.remove(&id) => {
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        let is_peer = wire.conns().get(&conn).is_some_and(|key| self.victims.contains_key(key));
        let message = price_message(frame).filter(|_| is_peer && (self.cue)(Act::LyingPrices));
        let Some(parcel) = message.as_ref().and_then(Message::parcel) else { return Verdict::Pass };
        let Some(bytes) = self.lie(parcel.bytes) else { return Verdict::Pass };
        let parcel = Parcel { bytes, ..parcel };
        let lie = match message {
            Some(Message::Answer { id, .. }) => Message::Answer { id, parcel: Some(parcel) },
            _ => Message::Push(parcel),
        };
        wire.net.send(conn, &price_frame(&lie));
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if wire.now.time < self.next_trade {
            return;
        }
        self.next_trade = wire.now.time + TRADE_GAP;
        for (conn, key) in wire.conns().clone().into_iter().filter(|_| (self.cue)(Act::LyingPrices)) {
            let id = BundleId(wire.now.wall.0 << 16 | conn.0 & 0xffff);
            let believer = self.victims.get(&key).filter(|victim| victim.subscribes && victim.is_honest);
            if let Some(swap) = believer.and_then(|victim| self.swap(wire.now.time, id, victim)) {
                self.open.insert(id);
                wire.net.send(conn, &swap);
            }
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.next_trade)
    }
}
