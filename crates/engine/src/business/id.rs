//! The name of a payment or an invoice, which both of its ends know.

use std::fmt;
use std::str::FromStr;
use tallow_money::Name;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

/// 32 hexadecimal digits, which nobody can guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Id {
    pub(crate) bytes: [u8; 16],
}

impl Id {
    pub fn as_bytes(&self) -> &[u8; 16] {
        &self.bytes
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(HEXLOWER.encode_mut_str(&self.bytes, &mut [0; 32]))
    }
}

impl FromStr for Id {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(|bytes| Self { bytes }).ok_or("an id has 32 hexadecimal digits, in lower case")
    }
}

serde_as_text!(Id);

/// Names what a statement line led to, in the node's history.
pub(crate) fn key_of_line(hub: Name, rewinds: u32, line: u64) -> String {
    if rewinds == 0 { format!("{hub}/{line}") } else { format!("{hub}/{rewinds}/{line}") }
}
