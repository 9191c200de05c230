//! The frames of a STREAM packet.

use crate::oer::{self, Reader, Write};

/// Why a stream or a connection was closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ErrorCode(pub u8);

impl ErrorCode {
    pub const NO_ERROR: Self = Self(0x01);
    pub const FLOW_CONTROL_ERROR: Self = Self(0x04);
    pub const PROTOCOL_VIOLATION: Self = Self(0x08);
    pub const APPLICATION_ERROR: Self = Self(0x09);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    ConnectionClose {
        code: ErrorCode,
        message: String,
    },
    ConnectionNewAddress {
        address: String,
    },
    ConnectionMaxData {
        max_offset: u64,
    },
    ConnectionDataBlocked {
        max_offset: u64,
    },
    ConnectionMaxStreamId {
        max_stream: u64,
    },
    ConnectionStreamIdBlocked {
        max_stream: u64,
    },
    ConnectionAssetDetails {
        code: String,
        scale: u8,
    },
    StreamClose {
        stream: u64,
        code: ErrorCode,
        message: String,
    },
    StreamMoney {
        stream: u64,
        shares: u64,
    },
    StreamMaxMoney {
        stream: u64,
        receive_max: u64,
        total_received: u64,
    },
    StreamMoneyBlocked {
        stream: u64,
        send_max: u64,
        total_sent: u64,
    },
    StreamData {
        stream: u64,
        offset: u64,
        data: Vec<u8>,
    },
    StreamMaxData {
        stream: u64,
        max_offset: u64,
    },
    StreamDataBlocked {
        stream: u64,
        max_offset: u64,
    },
    StreamReceipt {
        stream: u64,
        receipt: Vec<u8>,
    },
    /// An extension. An endpoint that does not know its type skips it.
    Unknown {
        kind: u8,
        data: Vec<u8>,
    },
}

impl Frame {
    fn kind(&self) -> u8 {
        match self {
            Self::ConnectionClose { .. } => 0x01,
            Self::ConnectionNewAddress { .. } => 0x02,
            Self::ConnectionMaxData { .. } => 0x03,
            Self::ConnectionDataBlocked { .. } => 0x04,
            Self::ConnectionMaxStreamId { .. } => 0x05,
            Self::ConnectionStreamIdBlocked { .. } => 0x06,
            Self::ConnectionAssetDetails { .. } => 0x07,
            Self::StreamClose { .. } => 0x10,
            Self::StreamMoney { .. } => 0x11,
            Self::StreamMaxMoney { .. } => 0x12,
            Self::StreamMoneyBlocked { .. } => 0x13,
            Self::StreamData { .. } => 0x14,
            Self::StreamMaxData { .. } => 0x15,
            Self::StreamDataBlocked { .. } => 0x16,
            Self::StreamReceipt { .. } => 0x17,
            Self::Unknown { kind, .. } => *kind,
        }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.kind());
        out.put_nested(|out| self.encode_fields(out));
    }

    fn encode_fields(&self, out: &mut Vec<u8>) {
        let mut put_uints = |values: &[&u64]| values.iter().for_each(|value| out.put_uint(**value));
        match self {
            Self::ConnectionClose { code, message } => {
                out.push(code.0);
                out.put_bytes(message);
            }
            Self::ConnectionNewAddress { address } => out.put_bytes(address),
            Self::ConnectionMaxData { max_offset } | Self::ConnectionDataBlocked { max_offset } => {
                put_uints(&[max_offset]);
            }
            Self::ConnectionMaxStreamId { max_stream } | Self::ConnectionStreamIdBlocked { max_stream } => {
                put_uints(&[max_stream]);
            }
            Self::ConnectionAssetDetails { code, scale } => {
                out.put_bytes(code);
                out.push(*scale);
            }
            Self::StreamClose { stream, code, message } => {
                put_uints(&[stream]);
                out.push(code.0);
                out.put_bytes(message);
            }
            Self::StreamMoney { stream, shares } => put_uints(&[stream, shares]),
            Self::StreamMaxMoney { stream, receive_max, total_received } => {
                put_uints(&[stream, receive_max, total_received]);
            }
            Self::StreamMoneyBlocked { stream, send_max, total_sent } => {
                put_uints(&[stream, send_max, total_sent])
            }
            Self::StreamData { stream, offset, data } => {
                put_uints(&[stream, offset]);
                out.put_bytes(data);
            }
            Self::StreamMaxData { stream, max_offset } | Self::StreamDataBlocked { stream, max_offset } => {
                put_uints(&[stream, max_offset]);
            }
            Self::StreamReceipt { stream, receipt } => {
                put_uints(&[stream]);
                out.put_bytes(receipt);
            }
            Self::Unknown { data, .. } => out.extend_from_slice(data),
        }
    }

    pub(super) fn decode(packet: &mut Reader<'_>) -> oer::Result<Self> {
        let (kind, mut body) = (packet.u8()?, Reader(packet.bytes()?));
        Ok(match kind {
            0x01 => Self::ConnectionClose { code: ErrorCode(body.u8()?), message: body.text()? },
            // Deployed senders that cannot receive put an empty address here, so it is not validated.
            0x02 => Self::ConnectionNewAddress { address: body.text()? },
            0x03 => Self::ConnectionMaxData { max_offset: body.uint()? },
            0x04 => Self::ConnectionDataBlocked { max_offset: body.uint()? },
            0x05 => Self::ConnectionMaxStreamId { max_stream: body.uint()? },
            0x06 => Self::ConnectionStreamIdBlocked { max_stream: body.uint()? },
            0x07 => Self::ConnectionAssetDetails { code: body.text()?, scale: body.u8()? },
            0x10 => {
                Self::StreamClose { stream: body.uint()?, code: ErrorCode(body.u8()?), message: body.text()? }
            }
            0x11 => Self::StreamMoney { stream: body.uint()?, shares: body.uint()? },
            0x12 => Self::StreamMaxMoney {
                stream: body.uint()?,
                receive_max: body.saturating_uint()?,
                total_received: body.uint()?,
            },
            0x13 => Self::StreamMoneyBlocked {
                stream: body.uint()?,
                send_max: body.saturating_uint()?,
                total_sent: body.uint()?,
            },
            0x14 => {
                Self::StreamData { stream: body.uint()?, offset: body.uint()?, data: body.bytes()?.into() }
            }
            0x15 => Self::StreamMaxData { stream: body.uint()?, max_offset: body.uint()? },
            0x16 => Self::StreamDataBlocked { stream: body.uint()?, max_offset: body.uint()? },
            0x17 => Self::StreamReceipt { stream: body.uint()?, receipt: body.bytes()?.into() },
            _ => Self::Unknown { kind, data: body.0.into() },
        })
    }
}
