//! Reads a node's own sums over many accounts, which may be larger than any total that it would take in.

use serde::{Deserialize, Deserializer, de};

use crate::{Signed, Total};

/// For `#[serde(deserialize_with)]`.
pub fn read_sum<'de, D: Deserializer<'de>>(from: D) -> Result<Total, D::Error> {
    unsigned(Signed::deserialize(from)?)
}

pub fn read_optional_sum<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Total>, D::Error> {
    Option::deserialize(from)?.map(unsigned).transpose()
}

fn unsigned<E: de::Error>(sum: Signed) -> Result<Total, E> {
    sum.0.try_into().map(Total).map_err(|_| E::custom(format_args!("{sum} is below zero")))
}
