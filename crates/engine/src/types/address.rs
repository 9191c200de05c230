//! ILP addresses inside the mesh: `g.tallow.<node id>.<asset>.<hub>.<account>`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tallow_money::{Method, Name};
use tallow_wire::NodeId;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

pub const PREFIX: &str = "g.tallow";
/// Starts the last segment of a Tallow payment's destination. It is also the version of what its two ends say to each other.
pub const PAYMENT_MARK: &str = "~1";
/// Starts the segment after the account in an address that this node gave out.
pub(crate) const INVITATION_MARK: &str = "~s";
const MAX_LENGTH: usize = 101;

/// One account's balance in one method at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub node: NodeId,
    pub method: Method,
    pub account: Name,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a Tallow address: expected {PREFIX}.<node id>.<asset>.<hub>.<account>")]
pub struct AddressError(String);

impl Address {
    /// The address that `destination` starts with, and the segments that follow it.
    pub fn split(destination: &str) -> Option<(Self, &str)> {
        let mut segments = destination.strip_prefix(PREFIX)?.strip_prefix('.')?.splitn(5, '.');
        let node = segments.next()?.parse().ok()?;
        let method = Method::new(segments.next()?, segments.next()?).ok()?;
        let account = segments.next()?.parse().ok()?;
        Some((Self { node, method, account }, segments.next().unwrap_or("")))
    }

    /// Each payment writes its address twice, and this is several times as fast as a format string.
    pub(crate) fn push_to(&self, text: &mut String) {
        text.push_str(PREFIX);
        text.push('.');
        self.node.push_to(text);
        let (asset, hub) = (self.method.asset(), self.method.hub());
        for segment in [&asset, &hub, &self.account] {
            text.push('.');
            text.push_str(segment.as_str());
        }
    }
}

impl FromStr for Address {
    type Err = AddressError;
    fn from_str(text: &str) -> Result<Self, AddressError> {
        match Self::split(text) {
            Some((address, "")) if !text.ends_with('.') => Ok(address),
            _ => Err(AddressError(text.into())),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = String::with_capacity(MAX_LENGTH);
        self.push_to(&mut text);
        f.write_str(&text)
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.collect_str(self)
        } else {
            (self.node, self.method, self.account).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return String::deserialize(from)?.parse().map_err(de::Error::custom);
        }
        let (node, method, account) = Deserialize::deserialize(from)?;
        Ok(Self { node, method, account })
    }
}

impl PartialSchema for Address {
    fn schema() -> RefOr<Schema> {
        String::schema()
    }
}

impl ToSchema for Address {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_reads_back_and_keeps_what_follows_it() {
        let address = Address {
            node: NodeId([7; 16]),
            method: "KES@nairobi".parse().unwrap(),
            account: "amina".parse().unwrap(),
        };
        assert!(tallow_ilp::address::is_valid(&address.to_string()));
        assert_eq!(address.to_string().parse(), Ok(address));
        assert_eq!(Address::split(&format!("{address}.a.b")), Some((address, "a.b")));
        for wrong in [format!("{address}.a"), format!("{address}."), format!("{PREFIX}.amina")] {
            assert!(wrong.parse::<Address>().is_err(), "{wrong}");
        }
    }
}
