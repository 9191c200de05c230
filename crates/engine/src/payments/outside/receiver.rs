//! Receives from any STREAM sender. The secret derives from the address, so a connection costs nothing until
//! money arrives, and then only its receipt in the history. Once the sender closes it, the same address and secret
//! open another, with a receipt of its own.

use data_encoding::BASE64URL_NOPAD;
use tallow_ilp::stream::{ErrorCode, Frame, Kind, Packet};
use tallow_ilp::{Code, Reject};
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, SCALE, Total};
use tallow_wire::{NodeId, SecretKey, hmac, sha256};

use super::StreamDetails;
use super::misses::{Offer, Ruling};
use crate::business::{Id, Invoice, Unpayable};
use crate::frame::{Bundle, Part, Rejection};
use crate::payments::Payments;
use crate::payments::envelope::{Envelope, aim_of, unpaid_of};
use crate::payments::host::Host;
use crate::payments::receive::receipts::{check_at_hand, fetch_receipt};
use crate::store::{Needs, Outside};
use crate::switch::{Passage, Reception};
use crate::types::address::{Address, INVITATION_MARK};
use crate::types::history::Receipt;
use crate::types::upstream::Upstream;

/// AES-GCM is safe for twice as many under one key, and both ends use it.
const MAX_PACKETS: u64 = 1 << 31;
/// A stream costs this receiver nothing, so a sender may open as many as it likes.
const MAX_STREAM: u64 = u32::MAX as u64;
/// Other senders number their packets from 1. A Tallow payer starts at random, even one too old to name its aim.
const MAX_UNPAID_PACKETS: u64 = 1 << 12;
const NO_ACCOUNT: &str = "there is no such account";

/// Makes the addresses and secrets that outside senders pay to. The node's key is all the state there is.
pub struct Invitations([u8; 32]);

impl Invitations {
    pub fn new(key: &SecretKey) -> Self {
        Self(key.derive("stream secrets"))
    }

    /// Each `nonce` gives an address of its own.
    pub fn invite(&self, to: &Address, nonce: [u8; 16]) -> StreamDetails {
        let destination = format!("{to}.{INVITATION_MARK}{}", BASE64URL_NOPAD.encode(&nonce));
        let secret = self.secret(&destination);
        StreamDetails::new(destination, secret)
    }

    pub(super) fn secret(&self, destination: &str) -> [u8; 32] {
        hmac(&self.0, destination.as_bytes())
    }
}

impl std::fmt::Debug for Invitations {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Invitations").finish_non_exhaustive()
    }
}

impl Payments {
    pub(crate) fn receive_invited(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        passage: Passage,
        to: Address,
        bundle: &Bundle<'_>,
    ) -> Result<Reception, Rejection> {
        let envelope = Envelope::new(self.invitations.secret(bundle.destination));
        let unexpected =
            || Rejection::new(Code::F06_UNEXPECTED_PAYMENT, "the packet is not for this receiver");
        let [Part { amount, condition, data }] = bundle.parts[..] else { return Err(unexpected()) };
        let request = envelope.open_part(data).ok_or_else(unexpected)?;
        let mut needs = Needs::default();
        let name = Address::split(bundle.destination).and_then(|(_, rest)| rest.split_once('.'));
        needs.invoice(cx, to.account, name.and_then(|(_, name)| self.invoice_id(to.node, to.account, name)));
        check_at_hand(&needs)?;
        let (key, mut receipt) = open_receipt(cx, &to, bundle.destination, self.restore.was_restored())?;
        let seal = |kind, amount: Amount, frames| {
            envelope.seal(data, &Packet { kind, sequence: request.sequence, amount: amount.0, frames })
        };
        let Some(overpay) = host.parts.settings.accounts.get(&to.account).map(|it| it.interledger.overpay)
        else {
            // Under seal and with the total, or its payer would stay in doubt.
            let close =
                Frame::ConnectionClose { code: ErrorCode::APPLICATION_ERROR, message: NO_ACCOUNT.into() };
            let frames = reply_frames(&request, &receipt, Amount::ZERO).chain([close]).collect();
            let data = seal(Kind::Reject, amount, frames);
            let reject = Reject { data, ..Reject::new(Code::F07_CANNOT_RECEIVE, "", NO_ACCOUNT) };
            // Its payer takes any reply to its close for the end, and does not close again.
            note_end(&mut receipt, &request, closes(&request));
            if !receipt.closed {
                return Err(reject.into());
            }
            let is_withheld = host.withholds(&receipt, passage.upstream, false);
            receipt.stream_total = Total::ZERO;
            host.book_receipt(cx, (key, receipt), Amount::ZERO, is_withheld);
            return Ok(Reception::Declined(reject));
        };

        let (preimage, violation) = (envelope.preimage(data), violation(&request));
        let mut invoice = self.invoice_of(cx, &to, bundle.destination);
        let (least, dust) = (Amount(request.amount), host.parts.settings.dust_of(to.method.asset()));
        let aim = aim_of(&request);
        let is_tallows = aim.is_some() || request.sequence > u64::from(receipt.packets) + MAX_UNPAID_PACKETS;
        let offer = Offer { arrived: amount, least, aim, is_tallows, dust, overpay };
        let credit = match &invoice {
            Some(Ok(invoice)) => invoice.credit_for(offer, receipt.delivered),
            Some(Err(_)) => (amount == Amount::ZERO).then_some(amount),
            None => Some(amount),
        };
        // A rate probe has a condition that nothing fulfils, and learns what it wanted from the Reject.
        let is_sound = sha256(&preimage) == condition && amount >= least && violation.is_none();
        // What others pay lowers the limit, but a sender may ignore a limit that falls (RFC 29, 4.4.4). It heeds an F08.
        let largest = of_invoice(&invoice, Amount::ZERO, |it| it.window(Amount::ZERO));
        if is_sound && credit.is_none() && offer.aim.is_none() && largest > Amount::ZERO && !closes(&request)
        {
            return Err(Reject::too_large("", amount.0, largest.0).into());
        }
        let ruling = match &invoice {
            _ if !is_sound || credit.is_none() || receipt.delivered + amount > Total::MAX => Ruling::Decline,
            Some(Ok(invoice)) => self.misses.rule(key, invoice, amount),
            _ => Ruling::Take,
        };
        let is_taken = ruling == Ruling::Take;
        let is_paid = is_taken && amount > Amount::ZERO;
        let (arrived, amount) = (amount, credit.filter(|_| is_taken).unwrap_or(amount));
        let is_doubted = matches!(&invoice, Some(Ok(it)) if self.restore.may_have_been_paid(it));
        let is_withheld = host.withholds(&receipt, passage.upstream, is_doubted);
        if is_paid {
            host.check_room_for_review(&to, is_doubted)?;
            self.check_ceiling(host, &to, amount)?;
            self.afford_receipt(cx, host, &passage, &to)?;
            if receipt.delivered > Total::ZERO && self.restore.expects_repeats(cx.now.wall) {
                let grown = Receipt::grown_since_restore(cx, to.account, Id { bytes: key });
                if grown.find(cx).is_none() {
                    grown.write(cx, &true);
                }
            }
            (receipt.delivered, receipt.packets) =
                (receipt.delivered + amount, receipt.packets.saturating_add(1));
            receipt.stream_total = (receipt.stream_total + amount).min(Total::MAX);
            if let Some(Ok(invoice)) = &mut invoice {
                if invoice.opened_by.is_some() && invoice.received == Total::ZERO {
                    self.dust.earn_invoice(invoice.id);
                }
                invoice.receive(cx, Id { bytes: key }, amount.total(), is_withheld);
                receipt.invoice = Some(invoice.id);
            }
        }
        // Deployed senders close with a packet that nothing fulfils.
        note_end(&mut receipt, &request, closes(&request) || violation.is_some());
        let missed_with = if ruling == Ruling::DeclineWithLeeway { arrived } else { Amount::ZERO };
        let room = of_invoice(&invoice, Amount::MAX, |it| {
            let wider = if amount < least { it.wider_window(least, dust) } else { Amount::ZERO };
            it.window(missed_with).max(wider)
        });
        let is_in_vain = !is_paid && offers_money(&request);
        let ending = violation.or_else(|| end_of_invoice(invoice?, &receipt, is_in_vain));
        let frames = reply_frames(&request, &receipt, room).chain(ending).collect();
        let kind = if is_taken { Kind::Fulfill } else { Kind::Reject };
        let reply = seal(kind, amount, frames);
        if receipt.closed {
            receipt.stream_total = Total::ZERO;
        }
        let is_news = is_paid || receipt.closed;
        if is_news {
            host.book_receipt(cx, (key, receipt), if is_paid { amount } else { Amount::ZERO }, is_withheld);
        }

        if is_taken {
            let surplus = arrived.saturating_sub(amount);
            return Ok(Reception::Taken { preimages: vec![preimage], data: reply, surplus });
        }
        let reject = Reject { data: reply, ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") };
        // This node's own payment reads a reply only in an outcome.
        let is_own = matches!(passage.upstream, Upstream::Payment { .. });
        if is_news || is_own { Ok(Reception::Declined(reject)) } else { Err(reject.into()) }
    }
}

impl Outside {
    /// On a node that was restored: whether it goes to the node's own receiver, which has only what the payment has counted.
    pub(in crate::payments) fn has_nothing_new_at(&self, cx: &mut Context<'_>, home: NodeId) -> bool {
        let Some(to) = self.tallow_receiver().filter(|to| to.node == home) else { return false };
        let counted = Amount(self.total.unwrap_or(0)).total();
        open_receipt(cx, &to, &self.details.destination, true).is_ok_and(|(_, it)| it.stream_total == counted)
    }
}

/// `otherwise` is for a connection that pays no invoice. One that is unknown takes nothing.
fn of_invoice(
    invoice: &Option<Result<Box<Invoice>, Unpayable>>,
    otherwise: Amount,
    amount: impl FnOnce(&Invoice) -> Amount,
) -> Amount {
    invoice.as_ref().map_or(otherwise, |it| it.as_deref().map_or(Amount::ZERO, amount))
}

/// The receipt of the address's present connection, which is the first that is not closed.
fn open_receipt(
    cx: &mut Context<'_>,
    to: &Address,
    destination: &str,
    was_restored: bool,
) -> Result<(EntryKey, Receipt), Rejection> {
    let mut fetch = |name: &str| {
        let (key, mut receipt) = fetch_receipt(cx, to, name)?;
        if was_restored {
            let (id, mut needs) = (Id { bytes: key }, Needs::default());
            needs.refundable(cx, to.account, id);
            check_at_hand(&needs)?;
            // The credit for a lost receipt ends it. Its sender may yet ask whether that money arrived.
            let lost = receipt.credited_beyond(cx, id);
            receipt.closed |= lost > Total::ZERO;
            receipt.stream_total = (receipt.stream_total + lost).min(Total::MAX);
        }
        Ok::<_, Rejection>((key, receipt))
    };
    let mut found = fetch(destination)?;
    let mut nth = |number: u64| fetch(&format!("{destination} {number}"));
    // Doubling and then halving, since an address may have been paid thousands of times.
    let (mut closed, mut open, mut carried) = (0, 0, Total::ZERO);
    while found.1.closed {
        (closed, open, carried) = (open, 2 * open + 1, found.1.stream_total);
        found = nth(open)?;
    }
    while closed + 1 < open {
        let middle = closed.midpoint(open);
        match nth(middle)? {
            (_, Receipt { closed: true, stream_total, .. }) => (closed, carried) = (middle, stream_total),
            earlier => (found, open) = (earlier, middle),
        }
    }
    // A review's decision closes a receipt under its sender, which may yet ask what has arrived.
    found.1.stream_total = found.1.stream_total.max(carried);
    Ok(found)
}

/// Whether the connection has ended, and how much its payer says is unpaid.
fn note_end(receipt: &mut Receipt, request: &Packet, is_last: bool) {
    receipt.closed = is_last && receipt.delivered > Total::ZERO;
    if let Some(unpaid) = unpaid_of(request) {
        receipt.short = unpaid > Total::ZERO;
        receipt.intended = Some((receipt.delivered + unpaid).min(Total::MAX));
    }
}

fn closes(request: &Packet) -> bool {
    request.frames.iter().any(|frame| matches!(frame, Frame::ConnectionClose { .. }))
}

fn offers_money(request: &Packet) -> bool {
    request.frames.iter().any(|frame| matches!(frame, Frame::StreamMoney { .. }))
}

/// The frame that closes the connection, if the packet breaks a rule of STREAM.
fn violation(request: &Packet) -> Option<Frame> {
    let in_frame = |frame: &Frame| match frame {
        Frame::StreamMoney { stream, .. } | Frame::StreamData { stream, .. } if stream % 2 == 0 => {
            Some((ErrorCode::PROTOCOL_VIOLATION, "a client's streams have odd numbers"))
        }
        // A Fulfill would say that the data was delivered.
        Frame::StreamData { data, .. } if !data.is_empty() => {
            Some((ErrorCode::FLOW_CONTROL_ERROR, "this receiver takes money, and no data"))
        }
        _ => None,
    };
    let is_spent = request.sequence >= MAX_PACKETS;
    let spent =
        is_spent.then_some((ErrorCode::PROTOCOL_VIOLATION, "the connection has had too many packets"));
    let (code, message) = spent.or_else(|| request.frames.iter().find_map(in_frame))?;
    Some(Frame::ConnectionClose { code, message: message.into() })
}

/// Tells a sender why an invoice takes nothing. One that has helped to pay it would report a failure, so it is told
/// only if it goes on sending.
fn end_of_invoice(
    invoice: Result<Box<Invoice>, Unpayable>,
    receipt: &Receipt,
    is_in_vain: bool,
) -> Option<Frame> {
    let why = invoice.and_then(|it| it.check_open()).err()?;
    // After a close with no error, `ilp-protocol-stream` first sends all that it still has.
    (why != Unpayable::Paid || receipt.delivered == Total::ZERO || is_in_vain)
        .then(|| Frame::ConnectionClose { code: ErrorCode::APPLICATION_ERROR, message: why.cause().into() })
}

/// The total is always given, so a sender that has lost an answer can learn what arrived.
fn reply_frames(request: &Packet, receipt: &Receipt, room: Amount) -> impl Iterator<Item = Frame> + use<> {
    let greets =
        |frame| matches!(frame, &Frame::ConnectionNewAddress { .. } | &Frame::ConnectionAssetDetails { .. });
    let greeting = (receipt.packets <= 1 || request.frames.iter().any(greets)).then(|| {
        [
            Frame::ConnectionAssetDetails { code: receipt.method.asset().to_string(), scale: SCALE },
            Frame::ConnectionMaxData { max_offset: 0 },
            Frame::ConnectionMaxStreamId { max_stream: MAX_STREAM },
        ]
    });
    let total_received = receipt.stream_total.saturating_amount().0;
    greeting.into_iter().flatten().chain([Frame::StreamMaxMoney {
        stream: 1,
        receive_max: total_received.saturating_add(room.0),
        total_received,
    }])
}
