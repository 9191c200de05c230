//! Acts on the bundles that pass through a node, and on their answers.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_engine::Engine;
use tallow_engine::frame::{Bundle, BundleId, Frame, Timing};
use tallow_money::{Amount, Method, Ppm};
use tallow_wire::{Conn, NetEvent, Now, PublicKey, Time, decode, encode, with_encoded};

use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

/// These would hide one another, so a node that performs several gives each a share of its bundles.
const RIVALS: [Act; 3] = [Act::Stall, Act::FulfilLate, Act::BadPreimage];
/// A late Fulfill leaves up to this long after its deadline, so that some are too close to call.
const LATEST: Duration = Duration::from_millis(1000);
const ECHO_AFTER: Duration = Duration::from_millis(100);
/// What an overspender adds to each of its node's bundles.
const COPIES: u64 = 100;
/// It floods a connection only while less than this waits on it. With much more the connection would break, and all
/// would be sent again on the next.
const FULLEST: usize = 2 << 20;
/// A skimmer takes up to this much, so that some thefts fit inside the sender's slippage.
pub const GREEDIEST_PPM: u64 = 30_000;

/// Performs one of `stall`, `stall-money`, `fulfil-late`, `fulfil-twice`, `bad-preimage`, `skim` and `overspend`.
pub struct Meddler {
    act: Act,
    cue: Cue,
    /// It takes the bundles whose ids leave the first number when divided by the second.
    share: (u64, u64),
    /// Each lane's largest packet.
    lanes: BTreeMap<PublicKey, BTreeMap<Method, Amount>>,
    /// In this round, which no connection counts as unsent yet.
    flooded_bytes: BTreeMap<Conn, usize>,
    deadlines: BTreeMap<(Conn, BundleId), Time>,
    delayed: BTreeMap<(Time, Conn, BundleId), Vec<u8>>,
}

impl Meddler {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        let rivals: Vec<_> = RIVALS.iter().filter(|rival| part.brief.acts.contains(rival)).collect();
        let place = rivals.iter().position(|rival| **rival == act);
        let largest = |peer: &tallow_engine::Peer| {
            (peer.key, peer.lanes.iter().map(|(method, limits)| (*method, limits.largest_packet)).collect())
        };
        Self {
            act,
            cue: part.cue.clone(),
            share: place.map_or((0, 1), |place| (place as u64, rivals.len() as u64)),
            lanes: part.settings.peers.values().map(largest).collect(),
            flooded_bytes: BTreeMap::new(),
            deadlines: BTreeMap::new(),
            delayed: BTreeMap::new(),
        }
    }

    /// A frame of one of these kinds to or from a peer, while the act is in force.
    fn read<'a>(&self, wire: &Wire<'_>, conn: Conn, frame: &'a [u8], kinds: &[Kind]) -> Option<Frame<'a>> {
        Kind::is_among(kinds, frame).then_some(())?;
        wire.conns().get(&conn).filter(|key| self.lanes.contains_key(key) && (self.cue)(self.act))?;
        decode(frame).ok()
    }

    fn takes(&self, id: BundleId) -> bool {
        id.0 % self.share.1 == self.share.0
    }

    /// Sends copies that nobody can fulfil, of the largest packets, whatever the credit and the caps.
    fn flood(&mut self, wire: &mut Wire<'_>, conn: Conn, mut bundle: Bundle<'_>) {
        let Some(&largest) = self.lanes[&wire.conns()[&conn]].get(&bundle.method) else { return };
        bundle.parts.iter_mut().for_each(|part| (part.amount, part.condition) = (largest, [0; 32]));
        bundle.timing = Timing::Durable;
        let (first, flooded) = (bundle.id.0, self.flooded_bytes.entry(conn).or_default());
        let (room, mut frame) = (FULLEST.saturating_sub(wire.net.unsent(conn)), Frame::Prepare(bundle));
        for copy in 1..=COPIES {
            let (Frame::Prepare(bundle), true) = (&mut frame, *flooded < room) else { return };
            bundle.id = BundleId(first.wrapping_add(copy));
            with_encoded(&frame, |bytes| {
                *flooded += bytes.len();
                wire.net.send(conn, bytes);
            });
        }
    }
}

impl Layer for Meddler {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        // Its node would say that they had not arrived, and they are to stay overdue.
        if self.act == Act::Stall && self.read(wire, conn, frame, &[Kind::Open]).is_some() {
            return Verdict::Drop;
        }
        if matches!(self.act, Act::Stall | Act::StallMoney | Act::FulfilLate)
            && let Some(Frame::Prepare(bundle)) = self.read(wire, conn, frame, &[Kind::Prepare])
            && self.takes(bundle.id)
        {
            match self.act {
                Act::FulfilLate => _ = self.deadlines.insert((conn, bundle.id), bundle.deadline),
                Act::StallMoney if bundle.value() == Ok(Amount::ZERO) => {}
                _ => return Verdict::Drop,
            }
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        if matches!(self.act, Act::FulfilLate | Act::BadPreimage)
            && self.read(wire, conn, frame, &[Kind::Notice]).is_some()
        {
            return Verdict::Drop;
        }
        let kinds: &[_] = match self.act {
            Act::FulfilLate => &[Kind::Fulfill, Kind::Reject],
            Act::FulfilTwice | Act::BadPreimage => &[Kind::Fulfill],
            Act::Skim | Act::Overspend => &[Kind::Prepare],
            _ => &[],
        };
        match (self.act, self.read(wire, conn, frame, kinds)) {
            (Act::FulfilLate, Some(Frame::Reject(id, _))) => _ = self.deadlines.remove(&(conn, id)),
            (Act::FulfilLate, Some(Frame::Fulfill(id, ..))) => {
                let Some(deadline) = self.deadlines.remove(&(conn, id)) else { return Verdict::Pass };
                let late = LATEST * u32::from(id.0.to_be_bytes()[0]) / u32::from(u8::MAX);
                self.delayed.insert((deadline + late, conn, id), frame.into());
                return Verdict::Drop;
            }
            (Act::FulfilTwice, Some(Frame::Fulfill(id, ..))) => {
                wire.net.send(conn, frame);
                self.delayed.insert((wire.now.time + ECHO_AFTER, conn, id), frame.into());
            }
            (Act::BadPreimage, Some(Frame::Fulfill(id, value, mut proofs))) if self.takes(id) => {
                proofs.last_mut().into_iter().for_each(|proof| proof.preimage[0] ^= 1);
                wire.net.send(conn, &encode(&Frame::Fulfill(id, value, proofs)));
                return Verdict::Drop;
            }
            (Act::Skim, Some(Frame::Prepare(mut bundle))) => {
                let cut = Ppm((bundle.id.0 % GREEDIEST_PPM) as u32);
                bundle.parts.iter_mut().for_each(|part| part.amount = cut.take_from(part.amount));
                // No honest hop further on notices, so none can name the skimmer.
                bundle.route.iter_mut().for_each(|hop| hop.least = Amount::ZERO);
                wire.net.send(conn, &encode(&Frame::Prepare(bundle)));
                return Verdict::Drop;
            }
            (Act::Overspend, Some(Frame::Prepare(bundle))) => {
                wire.net.send(conn, frame);
                self.flood(wire, conn, bundle);
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        while let Some(due) = self.delayed.first_entry().filter(|first| first.key().0 <= wire.now.time) {
            let ((_, conn, _), frame) = due.remove_entry();
            wire.net.send(conn, &frame);
        }
    }

    fn round_ended(&mut self, _: Now, _: &dyn Engine) {
        self.flooded_bytes.clear();
    }

    fn deadline(&self) -> Option<Time> {
        self.delayed.first_key_value().map(|((at, ..), _)| *at)
    }
}
