//! What is kept of a payment that has ended before its receiver closed it.

use tallow_money::{Method, Name};
use tallow_wire::{ExchangeKey, NodeId, WallTime};

#[derive(Clone, Debug)]
pub(crate) struct Closing {
    pub account: Name,
    pub from: Method,
    pub exit: (NodeId, Method),
    pub destination: String,
    pub key: ClosingKey,
    /// The sealed packet, and its number.
    pub data: Vec<u8>,
    pub sequence: u64,
    pub until: WallTime,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ClosingKey {
    Mesh(ExchangeKey),
    Stream([u8; 32]),
}
