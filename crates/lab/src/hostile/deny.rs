//! `deny`: a receiver lies in its sealed totals. It takes an exact amount and says that nothing has arrived, or turns
//! any other payment away and says that it took nearly all.

use data_encoding::BASE64URL_NOPAD;
use tallow_engine::frame::{Bundle, Frame, Proof, Rejection};
use tallow_ilp::stream::{self, Keys, Packet};
use tallow_ilp::{Code, Reject};
use tallow_money::{Amount, Total};
use tallow_wire::{ExchangeKey, NetEvent, SecretKey, decode, encode, hmac, sha256, take};

use super::peers::Peers;
use super::{Cue, Part};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};
use crate::scenario::Act;

/// These are as the engine's `payments/envelope.rs` gives them.
const PAYMENT_MARK: &str = "~1";
const TALLOW_FRAME: u8 = 0x70;
const PARTICULARS_FRAME: u8 = 0x72;
const TAKEN: u8 = 0;
const SPENT: u8 = 1;

pub struct Denier {
    key: SecretKey,
    cue: Cue,
    peers: Peers,
}

impl Denier {
    pub fn new(part: &Part<'_>) -> Self {
        Self { key: part.key.clone(), cue: part.cue.clone(), peers: Peers::new(part) }
    }

    /// `None` leaves the bundle to the node.
    fn answer(&self, bundle: &Bundle<'_>) -> Option<Vec<u8>> {
        let arrived = bundle.value().ok().filter(|value| *value > Amount::ZERO && bundle.route.is_empty())?;
        let keys = keys_for(&self.key, &sender_of(bundle.destination)?, bundle.destination)?;
        let first = keys.open_packet(stream::Kind::Prepare, bundle.parts[0].data)?;
        let (offset, value): (Total, Amount) = take(&mut contents(&first, TALLOW_FRAME)?).ok()?;
        let seal = |kind, verdict: u8, taken: Total, closed: bool| {
            let data = encode(&(verdict, taken, Total::ZERO, 1u32, closed));
            let frames = vec![stream::Frame::Unknown { kind: TALLOW_FRAME, data }];
            let reply = Packet { kind, sequence: first.sequence, amount: arrived.0, frames };
            keys.seal_packet(*sha256(&reply.encode()).first_chunk().expect("32 bytes hold 12"), &reply)
        };
        if contents(&first, PARTICULARS_FRAME).is_none() {
            let data = seal(stream::Kind::Reject, SPENT, (offset + value).saturating_sub(Total(1)), true);
            let reject = Reject { data, ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") };
            return Some(encode(&Frame::Reject(bundle.id, Rejection::from(reject))));
        }
        let reply = seal(stream::Kind::Fulfill, TAKEN, offset + value, false);
        let proofs = bundle.parts.iter().map(|part| Proof { preimage: keys.preimage(part.data), data: &[] });
        let mut proofs = Vec::from_iter(proofs);
        proofs[0].data = &reply;
        Some(encode(&Frame::Fulfill(bundle.id, arrived, proofs)))
    }
}

pub(super) fn sender_of(destination: &str) -> Option<ExchangeKey> {
    let token = BASE64URL_NOPAD.decode(destination.rsplit_once(PAYMENT_MARK)?.1.as_bytes()).ok()?;
    token.first_chunk().copied().map(ExchangeKey)
}

pub(super) fn keys_for(own: &SecretKey, other: &ExchangeKey, destination: &str) -> Option<Keys> {
    Some(Keys::new(&hmac(&own.agree(other)?, destination.as_bytes())))
}

pub(super) fn contents(packet: &Packet, wanted: u8) -> Option<&[u8]> {
    packet.frames.iter().find_map(|frame| match frame {
        stream::Frame::Unknown { kind, data } if *kind == wanted => Some(&data[..]),
        _ => None,
    })
}

impl Layer for Denier {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, bytes) = event
            && Kind::is_among(&[Kind::Prepare], bytes)
            && self.peers.at(wire, conn).is_some()
            && (self.cue)(Act::Deny)
            && let Ok(Frame::Prepare(bundle)) = decode(bytes)
            && let Some(answer) = self.answer(&bundle)
        {
            wire.net.send(conn, &answer);
            return Verdict::Drop;
        }
        Verdict::Pass
    }
}
