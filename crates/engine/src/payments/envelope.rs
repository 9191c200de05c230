//! What a sender and a receiver say to each other inside STREAM, where no hop can read or change it.
//!
//! Each of Tallow's frames holds one postcard value. A bundle whose `value` is zero closes its payment. A
//! probe is one part of no value, with sequence 0 and none of these frames.

use data_encoding::BASE64URL_NOPAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_ilp::stream::{Frame, Keys, Kind, Packet};
use tallow_money::{Amount, Total};
use tallow_wire::{ExchangeKey, NodeId, WallTime, decode, encode, hmac, sha256};

use crate::business::{Id, PayeeDetails, Payer, Unpayable};
use crate::types::address::{Address, PAYMENT_MARK};
use crate::types::likeness::Mark;
use crate::types::order::Order;
use crate::types::origin::{Origin, Recall, SoFar, Voucher};

/// STREAM frame types that the RFC leaves unassigned.
const TALLOW_FRAME: u8 = 0x70;
const STRIPE_FRAME: u8 = 0x71;
const PARTICULARS_FRAME: u8 = 0x72;
const WHOLE_FRAME: u8 = 0x73;
const AIM_FRAME: u8 = 0x74;
const UNPAID_FRAME: u8 = 0x75;
const NOTE_FRAME: u8 = 0x76;
const ORIGIN_FRAME: u8 = 0x77;
const PIECES_FRAME: u8 = 0x78;
const RETURN_FRAME: u8 = 0x79;
const PAYEE_FRAME: u8 = 0x7a;
const SO_FAR_FRAME: u8 = 0x7b;
const MARK_FRAME: u8 = 0x7c;
const TRY_FRAME: u8 = 0x7d;
const EARLIER_FRAME: u8 = 0x7e;
const VOUCHER_FRAME: u8 = 0x7f;
const COUNTED_FRAME: u8 = 0x80;
const ARRIVAL_FRAME: u8 = 0x81;
const OLD_RETURN_FRAME: u8 = 0x82;

/// What one bundle is. Its first part carries this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// The stretch of the sender's amount that the bundle stands for.
    pub offset: Total,
    pub value: Amount,
    pub parts: u16,
    /// The least that the payment must have delivered in all, once this bundle is added.
    pub least: Total,
    /// Nothing follows this bundle.
    pub last: bool,
    /// When the sender stops trying, by its own clock, unless the receiver has asked for a later date. It never
    /// falls within a payment, so to close this date is to close every earlier bundle's too.
    pub date: WallTime,
    pub memo: String,
    /// It has a frame of its own.
    #[serde(skip)]
    pub stripe: Option<StripeTerms>,
    /// Few payments have any, so they too have a frame of their own.
    #[serde(skip)]
    pub particulars: Option<Box<Particulars>>,
    #[serde(skip)]
    pub payee: Option<Box<PayeeDetails>>,
    /// The whole payment's amount, if more is to follow and no other frame says how much. It has its own too.
    #[serde(skip)]
    pub whole: Option<Total>,
    /// Only a remittance has this frame.
    #[serde(skip)]
    pub origin: Option<Origin>,
    #[serde(skip)]
    pub pieces: Option<Pieces>,
    /// The payment that this one returns.
    #[serde(skip)]
    pub recall: Option<Recall>,
    /// For what has come back of that.
    #[serde(skip)]
    pub voucher: Option<Box<Voucher>>,
    /// It is a return that its sender's lost books may have made already. An empty frame says so.
    #[serde(skip)]
    pub may_be_old_return: bool,
    #[serde(skip)]
    pub in_series: Option<Try>,
    #[serde(skip)]
    pub mark: Option<Mark>,
    /// What the sender has counted as delivered, if anything. Only a closing has this frame, and none of 7ee4699c.
    #[serde(skip)]
    pub counted: Option<Total>,
}

/// Makes a payment one of a series of tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Try {
    pub series: [u8; 16],
    pub number: u32,
    /// Its sender may have lost later ones.
    pub may_be_old: bool,
}

/// Makes a bundle a piece of an atomic payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pieces {
    /// The least that they bring together.
    pub total: Total,
    /// How long the next may take. It is no date, so the two ends' clocks need not agree.
    pub timeout_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Particulars {
    /// The account is credited with this in all, and no more.
    pub exact: Option<Total>,
    pub invoice: Option<Id>,
    pub return_address: Option<Address>,
    pub payer: Option<Box<Payer>>,
}

/// Makes a bundle one of a volley. All of a volley have the same offset, each has its own `least`, and none is `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StripeTerms {
    pub volley: u32,
    pub index: u8,
    /// Of the whole payment, which ends when the receiver has taken this much.
    pub amount: Total,
}

/// The receiver's account of the whole payment so far. Every reply carries one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tally {
    pub verdict: Verdict,
    pub taken: Total,
    pub delivered: Total,
    pub packets: u32,
    pub closed: bool,
    /// In a frame of its own, while the pieces are kept apart.
    #[serde(skip)]
    pub voucher: Option<Voucher>,
    /// In a frame of its own too, and only if the bundle is not taken.
    #[serde(skip)]
    pub earlier: Option<Earlier>,
    /// Likewise. It is that of the order which brought the money.
    #[serde(skip)]
    pub mark: Option<Mark>,
    /// In a frame of its own, once all of a payment that names a payee has arrived.
    #[serde(skip)]
    pub arrival_seal: Option<[u8; 16]>,
}

/// What a sender that has been restored may not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Earlier {
    /// The payment's last bundle has come.
    Completed,
    /// The try with this number has arrived, so this one never will.
    ReplacedBy(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Taken,
    /// The bundle does not start where the last one ended, or the payment is closed.
    Spent,
    UnderMinimum,
    NoAccount,
    /// The receiver has closed the bundle's date. The payment may go on under this one.
    Outdated(WallTime),
    Unpayable(Unpayable),
    /// The account has no room just now. The Reject's own code and message say why.
    Full,
    /// The receiver has had too many payments of next to nothing. A sender that cannot read this goes by the Reject's T05.
    Dust,
}

/// The keys of one payment.
#[derive(Debug)]
pub(super) struct Envelope {
    keys: Keys,
}

#[derive(Debug)]
pub(super) struct SealedPart {
    pub data: Vec<u8>,
    pub condition: [u8; 32],
}

pub(super) fn sender_of(destination: &str) -> Option<ExchangeKey> {
    let token = BASE64URL_NOPAD.decode(destination.rsplit_once(PAYMENT_MARK)?.1.as_bytes()).ok()?;
    token.first_chunk().copied().map(ExchangeKey)
}

impl Particulars {
    pub fn of(home: NodeId, order: &Order) -> Option<Box<Self>> {
        let exact = order.exact();
        let return_address =
            order.refundable.then_some(Address { node: home, method: order.from, account: order.account });
        (exact.is_some() || order.refundable || order.payer.is_some()).then(|| {
            Box::new(Self { exact, invoice: order.invoice, return_address, payer: order.payer.clone() })
        })
    }
}

impl Envelope {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { keys: Keys::new(&secret) }
    }

    /// `agreed` is what its sender and its receiver share.
    pub fn for_payment(agreed: &[u8; 32], destination: &str) -> Self {
        Self::new(hmac(agreed, destination.as_bytes()))
    }

    pub fn rest(&mut self) {
        self.keys.rest();
    }

    pub fn with_condition(&self, data: Vec<u8>) -> SealedPart {
        SealedPart { condition: sha256(&self.preimage(&data)), data }
    }

    pub fn seal_part(&self, sequence: u64, least: Amount, terms: Option<&Terms>) -> Vec<u8> {
        let frames = std::iter::once(Frame::StreamMoney { stream: 1, shares: 1 })
            .chain(terms.map(|terms| frame(TALLOW_FRAME, terms)))
            .chain(terms.and_then(|terms| terms.stripe).map(|stripe| frame(STRIPE_FRAME, &stripe)))
            .chain(terms.and_then(|terms| terms.particulars.as_ref()).map(|it| frame(PARTICULARS_FRAME, it)))
            .chain(terms.and_then(|terms| terms.payee.as_ref()).map(|payee| frame(PAYEE_FRAME, payee)))
            .chain(terms.and_then(|terms| terms.whole).map(|whole| frame(WHOLE_FRAME, &whole)))
            .chain(terms.and_then(|terms| terms.origin).map(|origin| frame(ORIGIN_FRAME, &origin)))
            .chain(terms.and_then(|terms| terms.pieces).map(|pieces| frame(PIECES_FRAME, &pieces)))
            .chain(terms.and_then(|terms| terms.recall).map(|recall| frame(RETURN_FRAME, &recall)))
            .chain(terms.and_then(|terms| terms.voucher.as_ref()).map(|it| frame(VOUCHER_FRAME, it)))
            .chain(terms.filter(|terms| terms.may_be_old_return).map(|_| frame(OLD_RETURN_FRAME, &())))
            .chain(terms.and_then(|terms| terms.in_series).map(|it| frame(TRY_FRAME, &it)))
            .chain(terms.and_then(|terms| terms.mark).map(|it| frame(MARK_FRAME, &it)))
            .chain(terms.and_then(|terms| terms.counted).map(|it| frame(COUNTED_FRAME, &it)))
            .collect();
        self.seal(&[], &Packet { kind: Kind::Prepare, sequence, amount: least.0, frames })
    }

    pub fn open_part(&self, sealed: &[u8]) -> Option<Packet> {
        self.keys.open_packet(Kind::Prepare, sealed)
    }

    pub fn preimage(&self, sealed: &[u8]) -> [u8; 32] {
        self.keys.preimage(sealed)
    }

    /// One sequence may be sealed with different contents, so the IV is made from the packet itself. Where payments can share a
    /// secret, `salt` tells their packets apart.
    pub fn seal(&self, salt: &[u8], packet: &Packet) -> Vec<u8> {
        self.keys.seal_repeatably(salt, packet)
    }

    pub fn open(&self, kind: Kind, sequence: u64, sealed: &[u8]) -> Option<Packet> {
        self.keys.open_packet(kind, sealed).filter(|packet| packet.sequence == sequence)
    }

    pub fn seal_reply(&self, kind: Kind, sequence: u64, arrived: Amount, tally: &Tally) -> Vec<u8> {
        let mut frames = vec![frame(TALLOW_FRAME, tally)];
        frames.extend(tally.voucher.map(|voucher| frame(VOUCHER_FRAME, &voucher)));
        frames.extend(tally.earlier.map(|earlier| frame(EARLIER_FRAME, &earlier)));
        frames.extend(tally.arrival_seal.map(|seal| frame(ARRIVAL_FRAME, &seal)));
        frames.extend(tally.mark.map(|mark| frame(MARK_FRAME, &mark)));
        self.seal(&[], &Packet { kind, sequence, amount: arrived.0, frames })
    }

    pub fn seal_note(&self, note: &impl Serialize, so_far: Option<SoFar>) -> SealedPart {
        let mut frames = vec![frame(NOTE_FRAME, note)];
        frames.extend(so_far.map(|it| frame(SO_FAR_FRAME, &it)));
        self.with_condition(self.seal_alone(Kind::Prepare, frames))
    }

    pub fn open_note<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<(T, Option<SoFar>)> {
        let packet = self.open(Kind::Prepare, 0, sealed)?;
        Some((contents(&packet, NOTE_FRAME)?, contents(&packet, SO_FAR_FRAME)))
    }

    pub fn seal_answer(&self, answer: &impl Serialize) -> Vec<u8> {
        self.seal_alone(Kind::Reject, vec![frame(NOTE_FRAME, answer)])
    }

    pub fn open_answer<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        contents(&self.open(Kind::Reject, 0, sealed)?, NOTE_FRAME)
    }

    fn seal_alone(&self, kind: Kind, frames: Vec<Frame>) -> Vec<u8> {
        self.seal(&[], &Packet { kind, sequence: 0, amount: 0, frames })
    }

    /// With what this bundle brought the receiver.
    pub fn open_reply(&self, kind: Kind, sequence: u64, sealed: &[u8]) -> Option<(Tally, Amount)> {
        let packet = self.open(kind, sequence, sealed)?;
        let tally = Tally {
            voucher: contents(&packet, VOUCHER_FRAME),
            earlier: contents(&packet, EARLIER_FRAME),
            mark: contents(&packet, MARK_FRAME),
            arrival_seal: contents(&packet, ARRIVAL_FRAME),
            ..contents(&packet, TALLOW_FRAME)?
        };
        Some((tally, Amount(packet.amount)))
    }
}

fn frame(kind: u8, contents: &impl Serialize) -> Frame {
    Frame::Unknown { kind, data: encode(contents) }
}

/// Tells a Tallow node's STREAM receiver what the payer takes to be due. Zero if it does not know.
pub(super) fn aim_frame(aim: Amount) -> Frame {
    frame(AIM_FRAME, &aim)
}

pub(super) fn aim_of(packet: &Packet) -> Option<Amount> {
    contents(packet, AIM_FRAME)
}

/// Tells the same receiver, as the payer closes, how much more the payment was to bring.
pub(super) fn unpaid_frame(unpaid: Total) -> Frame {
    frame(UNPAID_FRAME, &unpaid)
}

pub(super) fn unpaid_of(packet: &Packet) -> Option<Total> {
    contents(packet, UNPAID_FRAME)
}

pub(super) fn terms_of(packet: &Packet) -> Option<Terms> {
    Some(Terms {
        stripe: contents(packet, STRIPE_FRAME),
        payee: contents(packet, PAYEE_FRAME),
        particulars: contents(packet, PARTICULARS_FRAME),
        whole: contents(packet, WHOLE_FRAME),
        origin: contents(packet, ORIGIN_FRAME),
        pieces: contents(packet, PIECES_FRAME),
        recall: contents(packet, RETURN_FRAME),
        voucher: contents(packet, VOUCHER_FRAME),
        may_be_old_return: contents::<()>(packet, OLD_RETURN_FRAME).is_some(),
        in_series: contents(packet, TRY_FRAME),
        mark: contents(packet, MARK_FRAME),
        counted: contents(packet, COUNTED_FRAME),
        ..contents(packet, TALLOW_FRAME)?
    })
}

fn contents<T: DeserializeOwned>(packet: &Packet, wanted: u8) -> Option<T> {
    packet.frames.iter().find_map(|frame| match frame {
        Frame::Unknown { kind, data } if *kind == wanted => decode(data).ok(),
        _ => None,
    })
}
