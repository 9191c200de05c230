//! The way from a remittance's receiver back to its sender.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Total};
use tallow_wire::NodeId;

use crate::business::Id;

/// Where a remittance came from, by its sender's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub node: NodeId,
    pub method: Method,
    /// It means something only to that node.
    pub ticket: [u8; 16],
}

/// Names a payment to its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recall {
    pub id: Id,
    pub ticket: [u8; 16],
}

/// What a receiver adds when it asks for a return's minimum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SoFar {
    /// Of the payment, in its sender's method.
    pub taken: Total,
    /// The sender's, for what has come back.
    pub voucher: Option<Voucher>,
}

/// A receiver's word that it keeps this much of an atomic payment, or of a return, apart. Only that node can check the seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Voucher {
    pub pieces: Total,
    pub seal: [u8; 16],
}
