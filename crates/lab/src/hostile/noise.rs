//! `replay`, `garbage` and `reconnect-storm`: acts on the link itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::frame::{Bundle, Frame, Timing};
use tallow_wire::{Conn, NetEvent, PublicKey, Time, decode, encode};

use super::peers::Peers;
use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

const BURST_GAP: Duration = Duration::from_millis(100);
/// The frames that are kept for each peer, and sent again in each burst.
const STOCK: usize = 16;
const RENEWED_EXPIRY: Duration = Duration::from_secs(5);

pub struct Noise {
    act: Act,
    cue: Cue,
    peers: Peers,
    /// Garbage and storms break links, which would hide the node's other acts. So they spare some peers.
    spares: bool,
    stock: BTreeMap<PublicKey, VecDeque<Vec<u8>>>,
    rng: ChaCha8Rng,
    next_burst: Time,
}

impl Noise {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        Self {
            act,
            cue: part.cue.clone(),
            peers: Peers::new(part),
            spares: part.brief.acts.len() > 1,
            stock: BTreeMap::new(),
            rng: ChaCha8Rng::from_seed(part.key.derive("noise")),
            next_burst: Time(0),
        }
    }

    fn targets(&self) -> Vec<PublicKey> {
        let (first, step) = match self.act {
            Act::Garbage if self.spares => (0, 5),
            Act::ReconnectStorm if self.spares => (1, 5),
            _ => (0, 1),
        };
        self.peers.keys().skip(first).step_by(step).collect()
    }

    /// Half of the old Prepares get a new deadline, and half of those claim to be sent again after a broken connection.
    fn replayed(rng: &mut ChaCha8Rng, frame: &[u8], clock: Time) -> Vec<u8> {
        match decode(frame) {
            Ok(Frame::Prepare(bundle)) if rng.random() => encode(&Frame::Prepare(Bundle {
                deadline: clock + RENEWED_EXPIRY,
                timing: if rng.random() { Timing::Resent } else { Timing::Durable },
                ..bundle
            })),
            _ => frame.into(),
        }
    }

    /// Most still start like a real frame, so that they get deep into the parser.
    fn spoilt(rng: &mut ChaCha8Rng, frame: &[u8]) -> Vec<u8> {
        let (mut frame, at) = (frame.to_vec(), rng.random_range(0..frame.len()));
        match rng.random_range(0..8) {
            0 => frame.truncate(at),
            1 => rng.fill(&mut frame[at..]),
            2 => frame[at..].iter_mut().take(9).for_each(|byte| *byte = u8::MAX),
            _ => frame[at] ^= 1 << rng.random_range(0..8),
        }
        frame
    }
}

impl Layer for Noise {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, bytes) = event {
            self.peers.hear(wire, conn, bytes);
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let is_useful = match self.act {
            Act::Replay => Kind::is_among(
                &[Kind::Prepare, Kind::Fulfill, Kind::Reject, Kind::Forget, Kind::Open, Kind::Marks],
                bytes,
            ),
            act => act == Act::Garbage,
        };
        if is_useful && let Some(peer) = self.peers.at(wire, conn) {
            let stock = self.stock.entry(peer).or_default();
            let is_full = stock.len() == STOCK;
            let mut copy = stock.pop_front_if(|_| is_full).unwrap_or_default();
            bytes.clone_into(&mut copy);
            stock.push_back(copy);
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        if wire.now.time < self.next_burst {
            return;
        }
        self.next_burst = wire.now.time + BURST_GAP;
        for peer in self.targets().into_iter().filter(|_| (self.cue)(self.act)) {
            let Some((conn, clock)) = self.peers.reach(wire, peer) else { continue };
            let stock = self.stock.get(&peer).into_iter().flatten();
            match self.act {
                Act::Replay => {
                    stock.for_each(|frame| wire.net.send(conn, &Self::replayed(&mut self.rng, frame, clock)))
                }
                Act::Garbage => {
                    stock.for_each(|frame| wire.net.send(conn, &Self::spoilt(&mut self.rng, frame)))
                }
                _ => wire.net.close(conn),
            }
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.next_burst)
    }
}
