//! A hub's frames as bytes, and how their format may grow. What the hub stores has versions of its own.
//!
//! A later release may add fields at the end of a frame, and variants at the end of an enum:
//!
//! - Both ends ignore bytes that follow a frame, and a client ignores kinds of frame that it does not know.
//! - A hub answers a request that it cannot read with [`crate::Refusal::Unsupported`], and keeps the connection.
//! - A new reply, or anything new inside one, answers only a new request. An old request that is refused for a new
//!   reason gets [`crate::Refusal::Other`].

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use tallow_wire::{Malformed, encode, take};

use crate::{FromHub, ToHub};

const VERSION: u8 = 2;

pub trait Frame: Serialize + DeserializeOwned {
    fn to_bytes(&self) -> Vec<u8> {
        encode(&(VERSION, self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        take(&mut body(bytes)?)
    }
}

impl Frame for ToHub {}
impl Frame for FromHub {}

/// Readable even when the request that follows it is not.
pub(crate) fn request_id(bytes: &[u8]) -> Result<u64, Malformed> {
    take(&mut body(bytes)?)
}

fn body(bytes: &[u8]) -> Result<&[u8], Malformed> {
    let other = || Malformed(format!("it is not in version {VERSION} of the hub's protocol"));
    bytes.strip_prefix(&[VERSION]).ok_or_else(other)
}

/// For a field at the end of a frame, which an earlier release does not send.
pub(crate) fn if_sent<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or_default())
}

/// For a field that only JSON has. A frame's reader works it out.
pub(crate) mod unsent {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(text: &str, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.serialize_str(text) } else { to.serialize_unit() }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        if from.is_human_readable() { String::deserialize(from) } else { Ok(String::new()) }
    }
}

/// For a type of another crate, whose fields may change: JSON names them.
pub(crate) mod json {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}
