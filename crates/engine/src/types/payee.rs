//! Whom a payment is for.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tallow_money::{Name, Total};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::types::address::Address;

/// In JSON it is one string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Payee {
    Mesh(Address),
    /// Any other STREAM receiver, as the caller named it: by a payment pointer, or by an ILP address.
    Outside(String),
}

/// What a STREAM sender needs from its receiver. SPSP carries it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamDetails {
    pub destination: String,
    pub secret: [u8; 32],
    /// What Open Payments says of the receiver.
    pub bill: Option<Bill>,
    /// Others may pay with the same details, so the receiver's total does not show whose money has arrived.
    pub may_be_shared: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bill {
    pub asset: Name,
    pub scale: u8,
    /// What is still to arrive, if there is an amount. A payment ends once it has brought that.
    pub due: Option<Total>,
}

impl StreamDetails {
    pub fn new(destination: String, secret: [u8; 32]) -> Self {
        Self { destination, secret, bill: None, may_be_shared: false }
    }

    /// For a URL that takes no payment now. The `due` of a `bill` is then what has filled it.
    pub fn unpayable(bill: Option<Bill>) -> Self {
        Self { bill, ..Self::new(String::new(), [0; 32]) }
    }

    pub fn is_payable(&self) -> bool {
        !self.destination.is_empty()
    }

    pub fn due(&self) -> Option<Total> {
        self.bill?.due
    }
}

impl fmt::Debug for StreamDetails {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("StreamDetails").field("destination", &self.destination).finish_non_exhaustive()
    }
}

impl Payee {
    pub fn address(&self) -> Option<&Address> {
        match self {
            Self::Mesh(address) => Some(address),
            Self::Outside(_) => None,
        }
    }
}

impl From<Address> for Payee {
    fn from(address: Address) -> Self {
        Self::Mesh(address)
    }
}

impl fmt::Display for Payee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mesh(address) => address.fmt(f),
            Self::Outside(name) => name.fmt(f),
        }
    }
}

impl Serialize for Payee {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { Self::serialize(self, to) }
    }
}

impl<'de> Deserialize<'de> for Payee {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return Self::deserialize(from);
        }
        let text = String::deserialize(from)?;
        Ok(text.parse().map_or(Self::Outside(text), Self::Mesh))
    }
}

impl PartialSchema for Payee {
    fn schema() -> RefOr<Schema> {
        String::schema()
    }
}

impl ToSchema for Payee {}
