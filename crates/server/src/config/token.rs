//! A bearer token for the API.

use std::fmt;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use tallow_engine::business::Role;
use tallow_wire::{SecretKey, sha256};

use super::random_bytes;

const MIN_LENGTH: usize = 16;

/// Too long to guess, and kept out of logs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Token(String);

impl Token {
    pub fn random() -> Self {
        Self(HEXLOWER.encode(&random_bytes::<20>()))
    }

    /// For `init`, which thus writes a lost config again with the tokens that the journal began with.
    pub fn first(key: &SecretKey, role: Role) -> Self {
        Self(HEXLOWER.encode(&key.derive(&format!("first {role} token"))[..20]))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Takes the same time wherever the two differ.
    pub fn matches(&self, offered: &str) -> bool {
        verify_slices_are_equal(&sha256(self.0.as_bytes()), &sha256(offered.as_bytes())).is_ok()
    }
}

impl TryFrom<String> for Token {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text.len() < MIN_LENGTH || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!("a token is {MIN_LENGTH} or more ASCII characters, without spaces"));
        }
        Ok(Self(text))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}
