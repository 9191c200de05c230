//! Acts on `Open`, `Forget` and the answers that they keep alive.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::frame::{Bundle, BundleId, Frame, Open, Rejection, Timing, Wait};
use tallow_ilp::Code;
use tallow_wire::{Conn, NetEvent, PublicKey, Time, decode, encode};

use super::peers::Peers;
use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

const BURST_GAP: Duration = Duration::from_millis(100);
/// The ids of its own bundles that it remembers for each peer.
const STOCK: usize = 64;
const LONGEST_WAIT_MS: u64 = 60_000;

/// Performs one of `false-open`, `never-forget`, `recant` and `pose-as-previous`.
pub struct Asker {
    act: Act,
    cue: Cue,
    peers: Peers,
    sent: BTreeMap<PublicKey, VecDeque<BundleId>>,
    rng: ChaCha8Rng,
    next_burst: Time,
}

impl Asker {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        let rng = ChaCha8Rng::from_seed(part.key.derive("asking"));
        Self {
            act,
            cue: part.cue.clone(),
            peers: Peers::new(part),
            sent: BTreeMap::new(),
            rng,
            next_burst: Time(0),
        }
    }

    fn takes(&self, wire: &Wire<'_>, conn: Conn, frame: &[u8], kinds: &[Kind]) -> bool {
        Kind::is_among(kinds, frame) && self.peers.at(wire, conn).is_some() && (self.cue)(self.act)
    }

    /// Each of its bundles, answered or not, is left out, called overdue, given any deadline, or forgotten. One id is invented.
    /// A second last page closes the link, so that is rare.
    fn lie(&mut self, peer: PublicKey, clock: Time) -> [Frame<'static>; 2] {
        let (mut flights, mut forgotten) = (Vec::new(), Vec::new());
        for &id in self.sent.get(&peer).into_iter().flatten().chain([&BundleId(self.rng.random())]) {
            let until = clock + Duration::from_millis(self.rng.random_range(0..LONGEST_WAIT_MS));
            match self.rng.random_range(0..5) {
                0 => {}
                1 => forgotten.push(id),
                2 => flights.push((id, Wait::Overdue)),
                _ => flights.push((id, Wait::Until(until))),
            }
        }
        [Frame::Forget(forgotten), Frame::Open(Open { flights, is_last: self.rng.random_ratio(1, 20) })]
    }
}

impl Layer for Asker {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        self.peers.hear(wire, conn, frame);
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        match self.act {
            // An old release says no `Hello`, and sends its bundles again.
            Act::PoseAsPrevious if self.takes(wire, conn, frame, &[Kind::Hello, Kind::Prepare]) => {
                if let Ok(Frame::Prepare(bundle)) = decode(frame) {
                    wire.net
                        .send(conn, &encode(&Frame::Prepare(Bundle { timing: Timing::Resent, ..bundle })));
                }
                return Verdict::Drop;
            }
            Act::NeverForget if self.takes(wire, conn, frame, &[Kind::Forget, Kind::Open]) => {
                return Verdict::Drop;
            }
            Act::NeverForget if self.takes(wire, conn, frame, &[Kind::Marks]) => {
                if let Ok(Frame::Marks(marks, _)) = decode(frame) {
                    wire.net.send(conn, &encode(&Frame::Marks(marks, Vec::new())));
                }
                return Verdict::Drop;
            }
            Act::FalseOpen if self.takes(wire, conn, frame, &[Kind::Prepare]) => {
                if let (Ok(Frame::Prepare(bundle)), Some(peer)) = (decode(frame), self.peers.at(wire, conn)) {
                    let sent = self.sent.entry(peer).or_default();
                    sent.push_front(bundle.id);
                    sent.truncate(STOCK);
                }
            }
            Act::Recant if self.takes(wire, conn, frame, &[Kind::Notice]) && self.rng.random() => {
                return Verdict::Drop;
            }
            // Its node has counted the bundle, and captures for it. Half of the denials come too late to be believed.
            Act::Recant if self.takes(wire, conn, frame, &[Kind::Fulfill]) => {
                if let Ok(Frame::Fulfill(id, ..)) = decode(frame) {
                    let denial = Rejection::new(Code::T01_PEER_UNREACHABLE, "it did not arrive");
                    let mut frames = [encode(&Frame::Reject(id, denial)), frame.into()];
                    frames.rotate_left(self.rng.random_range(0..2));
                    frames.iter().for_each(|frame| wire.net.send(conn, frame));
                    return Verdict::Drop;
                }
            }
            _ => {}
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if self.deadline().is_none_or(|due| wire.now.time < due) {
            return;
        }
        self.next_burst = wire.now.time + BURST_GAP;
        for peer in Vec::from_iter(self.peers.keys().filter(|_| (self.cue)(self.act))) {
            let Some((conn, clock)) = self.peers.reach(wire, peer) else { continue };
            self.lie(peer, clock).iter().for_each(|frame| wire.net.send(conn, &encode(frame)));
        }
    }

    fn deadline(&self) -> Option<Time> {
        (self.act == Act::FalseOpen).then_some(self.next_burst)
    }
}
