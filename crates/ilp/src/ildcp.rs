//! ILDCP (RFC 31): a child asks its parent for its address and its asset.

use crate::oer::{self, Reader, Write};

pub const DESTINATION: &str = "peer.config";

/// The data of the Fulfill.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    pub address: String,
    pub scale: u8,
    pub asset: String,
}

impl Config {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_bytes(&self.address);
        out.push(self.scale);
        out.put_bytes(&self.asset);
        out
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut data = Reader(bytes);
        Ok(Self { address: data.address()?, scale: data.u8()?, asset: data.text()? })
    }
}
