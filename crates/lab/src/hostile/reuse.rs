//! `reuse-id` and `rob-client`: a worthless bundle with little time ends at the victim, and one with money follows under
//! the same id. If a late Reject of the first ends that, its receiver is paid and its sender is not charged.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_engine::MARGIN;
use tallow_engine::frame::{self, BundleId, Frame};
use tallow_ilp::Code;
use tallow_money::Amount;
use tallow_wire::{NetEvent, PublicKey, Time, decode, encode, sha256};

use super::ambush::{Ambush, fresh_id, preimage_of};
use super::connector::Parcel;
use super::peers::Peers;
use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

const BAIT_GAP: Duration = Duration::from_millis(100);
/// Enough to be left of the fees, so that the bait is a flight.
const CRUMB: u64 = 100;
const EXPIRY: Duration = Duration::from_secs(4);

pub struct Reuser {
    act: Act,
    key: PublicKey,
    cue: Cue,
    peers: Peers,
    ambushes: Vec<Ambush>,
    /// With when each was sent, and the place of its ambush.
    baits: BTreeMap<BundleId, (Time, usize)>,
    next_baits: Time,
    rounds: u64,
}

impl Reuser {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        Self {
            act,
            key: part.key.public(),
            cue: part.cue.clone(),
            peers: Peers::new(part),
            ambushes: part.brief.ambushes_of(act),
            baits: BTreeMap::new(),
            next_baits: Time(0),
            rounds: 0,
        }
    }

    fn send_bait(&self, wire: &mut Wire<'_>, ambush: &Ambush, id: BundleId) {
        let Some((conn, clock)) = self.peers.reach(wire, ambush.victim) else { return };
        // A relay forwards nothing that leaves the next hop less than a margin, nor is a client given such a packet.
        let (amount, left) = match self.act {
            Act::ReuseId => {
                (Amount(self.rounds % 2 * CRUMB), MARGIN + Duration::from_millis(1 << (self.rounds % 11)))
            }
            _ => (Amount::ZERO, MARGIN + MARGIN / 2),
        };
        let parts = vec![frame::Part { amount, condition: [0; 32], data: &[] }];
        wire.net.send(conn, &encode(&Frame::Prepare(ambush.bundle(id, clock + MARGIN + left, parts))));
    }

    fn send_money(&self, wire: &mut Wire<'_>, ambush: &Ambush, id: BundleId) {
        let Some((conn, clock)) = self.peers.reach(wire, ambush.victim) else { return };
        let parcel: Parcel = (sha256(&encode(&id)), self.key);
        let (preimage, data) = match self.act {
            Act::ReuseId => (preimage_of(self.act), Vec::new()),
            _ => (parcel.0, encode(&parcel)),
        };
        wire.net.send(conn, &encode(&Frame::Forget(vec![id])));
        let amount = Amount(ambush.largest_packet.0 / 2);
        let parts = vec![frame::Part { amount, condition: sha256(&preimage), data: &data }];
        wire.net.send(conn, &encode(&Frame::Prepare(ambush.bundle(id, clock + EXPIRY, parts))));
    }
}

impl Layer for Reuser {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, bytes) = event else { return Verdict::Pass };
        self.peers.hear(wire, conn, bytes);
        if Kind::is_among(&[Kind::Reject], bytes)
            && let Ok(Frame::Reject(id, rejection)) = decode(bytes)
            && let Some((_, place)) = self.baits.remove(&id)
            && (self.act == Act::ReuseId
                || (rejection.distance, rejection.reject.code) == (0, Code::R00_TRANSFER_TIMED_OUT))
        {
            self.send_money(wire, &self.ambushes[place], id);
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        let now = wire.now.time;
        if now < self.next_baits {
            return;
        }
        (self.next_baits, self.rounds) = (now + BAIT_GAP, self.rounds + 1);
        self.baits.retain(|_, (sent, _)| now < *sent + EXPIRY);
        for (place, ambush) in self.ambushes.iter().enumerate().filter(|_| (self.cue)(self.act)) {
            let id = fresh_id(self.act, wire.now.wall, place as u64);
            self.baits.insert(id, (now, place));
            self.send_bait(wire, ambush, id);
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.next_baits)
    }
}
