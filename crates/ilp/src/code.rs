//! The codes of a Reject (RFC 27).

use std::fmt;

use serde::{Deserialize, Serialize};

/// Final (`F`), temporary (`T`) or relative (`R`). Codes that are not listed here are relayed as they came.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Code(pub [u8; 3]);

impl Code {
    pub const F00_BAD_REQUEST: Self = Self(*b"F00");
    pub const F01_INVALID_PACKET: Self = Self(*b"F01");
    pub const F02_UNREACHABLE: Self = Self(*b"F02");
    pub const F03_INVALID_AMOUNT: Self = Self(*b"F03");
    pub const F04_INSUFFICIENT_DESTINATION_AMOUNT: Self = Self(*b"F04");
    pub const F05_WRONG_CONDITION: Self = Self(*b"F05");
    pub const F06_UNEXPECTED_PAYMENT: Self = Self(*b"F06");
    pub const F07_CANNOT_RECEIVE: Self = Self(*b"F07");
    pub const F08_AMOUNT_TOO_LARGE: Self = Self(*b"F08");
    pub const F99_APPLICATION_ERROR: Self = Self(*b"F99");
    pub const T00_INTERNAL_ERROR: Self = Self(*b"T00");
    pub const T01_PEER_UNREACHABLE: Self = Self(*b"T01");
    pub const T02_PEER_BUSY: Self = Self(*b"T02");
    pub const T03_CONNECTOR_BUSY: Self = Self(*b"T03");
    pub const T04_INSUFFICIENT_LIQUIDITY: Self = Self(*b"T04");
    pub const T05_RATE_LIMITED: Self = Self(*b"T05");
    pub const T99_APPLICATION_ERROR: Self = Self(*b"T99");
    pub const R00_TRANSFER_TIMED_OUT: Self = Self(*b"R00");
    pub const R01_INSUFFICIENT_SOURCE_AMOUNT: Self = Self(*b"R01");
    pub const R02_INSUFFICIENT_TIMEOUT: Self = Self(*b"R02");
    pub const R99_APPLICATION_ERROR: Self = Self(*b"R99");

    /// Whether only a party that has turned the packet down says this. Connectors also say F00, T00 or T01 when their
    /// request to the next hop breaks, after that hop may have taken it. `ilp-connector` then says F02, which only its
    /// `message` tells from a missing route.
    pub fn is_refusal(self, message: &str) -> bool {
        !message.starts_with("failed to send packet")
            && matches!(
                &self.0,
                [b'F', b'0', b'2'..=b'4' | b'6'..=b'8'] | [b'T', b'0', b'2'..=b'5'] | b"F99" | b"R01" | b"R02"
            )
    }

    /// The same packet may succeed later.
    pub fn is_temporary(self) -> bool {
        self.0[0] == b'T'
    }
}

impl fmt::Display for Code {
    /// A peer chooses the bytes, so they are escaped.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
