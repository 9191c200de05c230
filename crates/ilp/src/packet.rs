//! ILPv4 packets (RFC 27).

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::oer::{self, Malformed, Reader, Write};
use crate::{Code, address, timestamp};

pub const MAX_DATA_BYTES: usize = 32_767;
const MAX_MESSAGE_BYTES: usize = 8_191;
/// A Reject with every field at its limit.
pub const MAX_PACKET_BYTES: usize = 41_997;

/// Fulfills a request to a `peer.` address, which carries no money.
pub const PEER_PREIMAGE: [u8; 32] = [0; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    Prepare = 12,
    Fulfill = 13,
    Reject = 14,
}

impl TryFrom<u8> for Kind {
    type Error = Malformed;
    fn try_from(byte: u8) -> oer::Result<Self> {
        let known = [Self::Prepare, Self::Fulfill, Self::Reject];
        known.into_iter().find(|kind| *kind as u8 == byte).ok_or(Malformed::Type(byte))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare {
    pub amount: u64,
    /// Since 1970.
    pub expires_at_ms: u64,
    pub condition: [u8; 32],
    pub destination: String,
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fulfill {
    pub preimage: [u8; 32],
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reject {
    pub code: Code,
    /// An address, or empty.
    pub triggered_by: String,
    pub message: String,
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

/// What a Prepare gets back.
pub type Answer = Result<Fulfill, Reject>;

pub fn condition_of(preimage: &[u8; 32]) -> [u8; 32] {
    Sha256::digest(preimage).into()
}

impl Prepare {
    /// A request to the other end of the link, such as `peer.config`.
    pub fn to_peer(destination: &str, expires_at_ms: u64, data: Vec<u8>) -> Self {
        let condition = condition_of(&PEER_PREIMAGE);
        Self { amount: 0, expires_at_ms, condition, destination: destination.into(), data }
    }

    pub fn encode(&self) -> Vec<u8> {
        envelope(Kind::Prepare, self.destination.len() + self.data.len(), |out| {
            out.extend(self.amount.to_be_bytes());
            out.extend(timestamp::encode_fixed(self.expires_at_ms));
            out.extend(self.condition);
            out.put_bytes(&self.destination);
            out.put_bytes(&self.data);
        })
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut body = open_envelope(Kind::Prepare, bytes)?;
        Ok(Self {
            amount: body.u64()?,
            expires_at_ms: timestamp::decode_fixed(body.take(17)?)?,
            condition: body.array()?,
            destination: body.address()?,
            data: body.bytes_up_to(MAX_DATA_BYTES)?.into(),
        })
    }
}

impl Fulfill {
    pub fn encode(&self) -> Vec<u8> {
        envelope(Kind::Fulfill, self.data.len(), |out| {
            out.extend(self.preimage);
            out.put_bytes(&self.data);
        })
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut body = open_envelope(Kind::Fulfill, bytes)?;
        Ok(Self { preimage: body.array()?, data: body.bytes_up_to(MAX_DATA_BYTES)?.into() })
    }
}

impl Reject {
    pub fn new(code: Code, triggered_by: impl Into<String>, message: impl Into<String>) -> Self {
        Self { code, triggered_by: triggered_by.into(), message: message.into(), data: Vec::new() }
    }

    /// An F08. Both amounts are in the units of the link that the Prepare came in on.
    pub fn too_large(triggered_by: impl Into<String>, received: u64, largest: u64) -> Self {
        let message = format!("a packet of {received} is over the limit of {largest}");
        let data = [received.to_be_bytes(), largest.to_be_bytes()].concat();
        Self { data, ..Self::new(Code::F08_AMOUNT_TOO_LARGE, triggered_by, message) }
    }

    /// The amount received and the largest allowed, if this is an F08 that gives them.
    pub fn limit(&self) -> Option<(u64, u64)> {
        let mut data = (self.code == Code::F08_AMOUNT_TOO_LARGE).then_some(Reader(&self.data))?;
        data.u64().ok().zip(data.u64().ok())
    }

    pub fn encode(&self) -> Vec<u8> {
        let message = &self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        envelope(Kind::Reject, self.triggered_by.len() + message.len() + self.data.len(), |out| {
            out.extend(self.code.0);
            out.put_bytes(&self.triggered_by);
            out.put_bytes(message);
            out.put_bytes(&self.data);
        })
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut body = open_envelope(Kind::Reject, bytes)?;
        let (code, triggered_by) = (body.array::<3>()?, body.text()?);
        if !code.iter().all(u8::is_ascii_graphic) {
            return Err(Malformed::Code);
        }
        if !triggered_by.is_empty() && !address::is_valid(&triggered_by) {
            return Err(Malformed::Address);
        }
        let message = oer::utf8(body.bytes_up_to(MAX_MESSAGE_BYTES)?)?;
        Ok(Self { code: Code(code), triggered_by, message, data: body.bytes_up_to(MAX_DATA_BYTES)?.into() })
    }
}

pub fn encode_answer(answer: &Answer) -> Vec<u8> {
    answer.as_ref().map_or_else(Reject::encode, Fulfill::encode)
}

pub fn decode_answer(bytes: &[u8]) -> oer::Result<Answer> {
    match Kind::try_from(Reader(bytes).u8()?)? {
        Kind::Fulfill => Fulfill::decode(bytes).map(Ok),
        Kind::Prepare | Kind::Reject => Reject::decode(bytes).map(Err),
    }
}

fn envelope(kind: Kind, variable_bytes: usize, body: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    /// The fixed fields and the length prefixes of the largest kind.
    const FIXED_BYTES: usize = 67;
    let mut out = Vec::with_capacity(FIXED_BYTES + variable_bytes);
    out.push(kind as u8);
    out.put_nested(body);
    out
}

fn open_envelope(kind: Kind, bytes: &[u8]) -> oer::Result<Reader<'_>> {
    let mut packet = Reader(bytes);
    match packet.u8()? {
        byte if byte == kind as u8 => packet.bytes().map(Reader),
        other => Err(Malformed::Type(other)),
    }
}
