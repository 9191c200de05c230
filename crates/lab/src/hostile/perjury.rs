//! A receiver signs false statuses, and sends them ahead of each true one. Every hostile node does so, all the time.

use std::collections::BTreeSet;

use tallow_engine::business::{RemittanceState, SignedStatus};
use tallow_engine::frame::{Bundle, Frame, Part};
use tallow_engine::own_account;
use tallow_ilp::stream::{self, Packet};
use tallow_money::{Amount, Total};
use tallow_wire::{Conn, ExchangeKey, NetEvent, SecretKey, decode, encode, sha256};

use super::deny::{contents, keys_for, sender_of};
use crate::kind::Kind;
use crate::layer::{Layer, Verdict, Wire};

/// These are as the engine's `payments/envelope.rs` and `notes.rs` give them.
const NOTE_FRAME: u8 = 0x76;
const STATUSES: u8 = 4;

type Statuses = Vec<([u8; 16], SignedStatus)>;

pub struct Perjurer {
    key: SecretKey,

    senders: BTreeSet<ExchangeKey>,
}

impl Perjurer {
    pub fn new(key: SecretKey) -> Self {
        Self { key, senders: BTreeSet::new() }
    }

    fn lie(&self, truth: &SignedStatus, choice: u8) -> SignedStatus {
        let said = |state, number| SignedStatus { state, number, ..truth.clone() };
        let lie = match choice % 8 {
            0 => said(RemittanceState::PaidOut, 3),
            1 => said(RemittanceState::Returned, 3),
            2 => said(RemittanceState::Cancelled, 3),
            3 => said(RemittanceState::Taken, 2),
            4 => said(RemittanceState::Waiting, 1),
            5 => said(RemittanceState::Waiting, 4),
            6 => SignedStatus { amount: Total(1), ..said(RemittanceState::PaidOut, 3) },
            _ => return said(RemittanceState::Returned, 3),
        };
        lie.signed(&self.key)
    }

    /// `None` unless it is a note of statuses.
    fn falsify(&self, bundle: Bundle<'_>) -> Option<Vec<u8>> {
        let [Part { amount: Amount::ZERO, data, .. }] = bundle.parts[..] else { return None };
        let mut shared =
            self.senders.iter().filter_map(|sender| keys_for(&self.key, sender, bundle.destination));
        let (packet, keys) =
            shared.find_map(|keys| Some((keys.open_packet(stream::Kind::Prepare, data)?, keys)))?;
        let (STATUSES, statuses) = decode::<(u8, Statuses)>(contents(&packet, NOTE_FRAME)?).ok()? else {
            return None;
        };
        let (ticket, truth) = statuses.first()?;
        let lies = truth.signature.0[..2].iter().map(|choice| (*ticket, self.lie(truth, *choice)));
        let data = encode(&(STATUSES, Statuses::from_iter(lies.chain([(*ticket, truth.clone())]))));
        let note = Packet { frames: vec![stream::Frame::Unknown { kind: NOTE_FRAME, data }], ..packet };
        let data = keys.seal_packet(*sha256(&note.encode()).first_chunk()?, &note);
        let part = Part { amount: Amount::ZERO, condition: sha256(&keys.preimage(&data)), data: &data };
        Some(encode(&Frame::Prepare(Bundle { parts: vec![part], ..bundle })))
    }
}

fn bundle_in(bytes: &[u8]) -> Option<Bundle<'_>> {
    match Kind::is_among(&[Kind::Prepare], bytes).then(|| decode(bytes)) {
        Some(Ok(Frame::Prepare(bundle))) => Some(bundle),
        _ => None,
    }
}

impl Layer for Perjurer {
    fn inbound(&mut self, _: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(_, bytes) = event
            && let Some(bundle) = bundle_in(bytes).filter(|it| it.route.is_empty())
        {
            self.senders.extend(sender_of(bundle.destination));
        }
        Verdict::Pass
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let may_be_note = |it: &Bundle<'_>| it.destination.contains(own_account().as_str());
        let Some(lies) = bundle_in(bytes).filter(may_be_note).and_then(|it| self.falsify(it)) else {
            return Verdict::Pass;
        };
        wire.net.send(conn, &lies);
        Verdict::Drop
    }
}
