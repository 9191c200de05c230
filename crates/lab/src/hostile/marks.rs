//! `false-marks`: a node withholds and spoils its marks, and makes up those that it waits for.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::frame::{Bundle, Frame, Mark, Timing};
use tallow_wire::{Conn, NetEvent, Time, decode, encode};

use super::peers::Peers;
use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

pub struct Marker {
    cue: Cue,
    peers: Peers,
    rng: ChaCha8Rng,
}

impl Marker {
    pub fn new(part: &Part<'_>) -> Self {
        Self {
            cue: part.cue.clone(),
            peers: Peers::new(part),
            rng: ChaCha8Rng::from_seed(part.key.derive("marks")),
        }
    }

    fn read<'a>(&self, wire: &Wire<'_>, conn: Conn, frame: &'a [u8], kind: Kind) -> Option<Frame<'a>> {
        let is_meant = Kind::is_among(&[kind], frame)
            && self.peers.at(wire, conn).is_some()
            && (self.cue)(Act::FalseMarks);
        is_meant.then(|| decode(frame).ok())?
    }
}

impl Layer for Marker {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, frame) = event
            && let Some(Frame::Prepare(Bundle { id, deadline, timing: Timing::Early, .. })) =
                self.read(wire, conn, frame, Kind::Prepare)
            && self.rng.random_ratio(1, 3)
        {
            wire.deliver(
                conn,
                encode(&Frame::Marks(
                    vec![Mark { id, deadline, tail: Some(Default::default()) }],
                    Vec::new(),
                )),
            );
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        let Some(Frame::Marks(marks, forgotten)) = self.read(wire, conn, frame, Kind::Marks) else {
            return Verdict::Pass;
        };
        let spoil = |mark: Mark| match self.rng.random_range(0..6) {
            0 => vec![],
            1 => vec![Mark { tail: None, ..mark }],
            2 => vec![Mark { tail: Some(self.rng.random()), ..mark }],
            3 => vec![Mark { deadline: Time(0), ..mark }],
            4 => vec![Mark { deadline: mark.deadline + Duration::from_secs(60), ..mark }],
            _ => vec![mark, mark],
        };
        wire.net.send(conn, &encode(&Frame::Marks(marks.into_iter().flat_map(spoil).collect(), forgotten)));
        Verdict::Drop
    }
}
