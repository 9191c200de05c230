//! Receives from any STREAM sender. The secret derives from the address, so a connection costs nothing until
//! money arrives, and then only its receipt in the history.

use data_encoding::BASE64URL_NOPAD;
use tallow_ilp::stream::{ErrorCode, Frame, Kind, Packet};
use tallow_ilp::{Code, Reject};
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, SCALE, Total};
use tallow_wire::{SecretKey, hmac, sha256};

use super::StreamDetails;
use crate::address::Address;
use crate::frame::{Bundle, Part, Proof, Rejection};
use crate::history::{Activity, Receipt};
use crate::node::Node;
use crate::payments::envelope::Envelope;
use crate::store::Party;
use crate::switch::Passage;

/// Starts the segment after the account in an address that this node gave out.
const MARK: &str = "~s";

/// Makes the addresses and secrets that outside senders pay to. The node's key is all the state there is.
pub struct Invitations([u8; 32]);

pub(crate) fn is_invited(rest: &str) -> bool {
    rest.starts_with(MARK)
}

impl Invitations {
    pub fn new(key: &SecretKey) -> Self {
        Self(key.derive("stream secrets"))
    }

    /// Each `nonce` is a connection of its own, with one receipt.
    pub fn invite(&self, to: &Address, nonce: [u8; 16]) -> StreamDetails {
        let destination = format!("{to}.{MARK}{}", BASE64URL_NOPAD.encode(&nonce));
        StreamDetails { secret: self.secret(&destination), destination }
    }

    fn secret(&self, destination: &str) -> [u8; 32] {
        hmac(&self.0, destination.as_bytes())
    }
}

impl std::fmt::Debug for Invitations {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Invitations").finish_non_exhaustive()
    }
}

impl Node {
    pub(crate) fn receive_invited(
        &mut self,
        cx: &mut Context<'_>,
        passage: Passage,
        to: Address,
        bundle: &Bundle<'_>,
    ) -> Result<(), Rejection> {
        let envelope = Envelope::new(self.payments.invitations.secret(bundle.destination));
        let unexpected =
            || Rejection::new(Code::F06_UNEXPECTED_PAYMENT, "the packet is not for this receiver");
        let [Part { amount, condition, data }] = bundle.parts[..] else { return Err(unexpected()) };
        let request = envelope.open_part(data).ok_or_else(unexpected)?;
        if !self.settings.accounts.contains_key(&to.account) {
            return Err(Rejection::new(Code::F07_CANNOT_RECEIVE, "there is no such account"));
        }

        let (key, receipt) = Receipt::open(cx, &to, bundle.destination);
        let preimage = envelope.preimage(data);
        // A rate probe has a condition that nothing fulfils, and learns what it wanted from the Reject.
        let acceptable = sha256(&preimage) == condition && amount.0 >= request.amount && !receipt.closed;
        let total = Some(receipt.delivered + amount).filter(|total| acceptable && *total <= Total::MAX);
        let frames = reply_frames(&request, &receipt, total.unwrap_or(receipt.delivered));
        let kind = if total.is_some() { Kind::Fulfill } else { Kind::Reject };
        let reply = envelope.seal(&Packet { kind, sequence: request.sequence, amount: amount.0, frames });
        let Some(total) = total else {
            return Err(Reject { data: reply, ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") }.into());
        };

        if amount > Amount::ZERO {
            self.check_ceiling(&to, amount)?;
            self.afford_receipt(cx, &passage, to.method)?;
        }
        self.note_arrival(cx, key, receipt, total, closes(&request));
        self.fulfill(
            cx,
            passage,
            Party::Account(to.account, to.method),
            vec![Proof { preimage, data: &reply }],
        );
        self.traffic.packets_received += 1;
        Ok(())
    }

    fn note_arrival(
        &mut self,
        cx: &mut Context<'_>,
        key: EntryKey,
        before: Receipt,
        total: Total,
        closed: bool,
    ) {
        let paid = total > before.delivered;
        if paid || (closed && total > Total::ZERO) {
            let packets = before.packets.saturating_add(paid.into());
            Activity::Received(Receipt { delivered: total, packets, closed, ..before }).archive(cx, key);
        }
    }
}

fn closes(request: &Packet) -> bool {
    request.frames.iter().any(|frame| matches!(frame, Frame::ConnectionClose { .. }))
}

fn reply_frames(request: &Packet, receipt: &Receipt, total: Total) -> Vec<Frame> {
    let mut frames = Vec::new();
    if request.frames.iter().any(|frame| matches!(frame, Frame::ConnectionNewAddress { .. })) {
        frames.push(Frame::ConnectionAssetDetails { code: receipt.method.asset().to_string(), scale: SCALE });
        // An account takes money, and has nowhere to put data.
        frames.push(Frame::ConnectionMaxData { max_offset: 0 });
    }
    if request.frames.iter().any(|frame| matches!(frame, Frame::StreamMoney { stream: 1, .. })) {
        frames.push(Frame::StreamMaxMoney {
            stream: 1,
            receive_max: u64::MAX,
            total_received: total.saturating_amount().0,
        });
    }
    if receipt.closed {
        frames.push(Frame::ConnectionClose { code: ErrorCode::NO_ERROR, message: String::new() });
    }
    frames
}
