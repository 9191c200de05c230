//! What a node says about itself. All of it changes rarely: prices and liveness are never announced.

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Ppm};
use tallow_wire::{ExchangeKey, NodeId, PublicKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// What the node takes from each packet that it forwards.
    pub fee: Ppm,
    pub lanes: Vec<Offer>,
    pub converts: Option<Conversions>,
}

/// One end's word for a lane. The lane counts only if the peer offers it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub peer: NodeId,
    pub method: Method,
    /// A hint in the lane's method. It is announced rounded down to three significant digits.
    pub largest_packet: Amount,
    /// Hints like `largest_packet`, for what this end sends and for what it takes in.
    pub largest_bundle: Amount,
    pub largest_bundle_in: Amount,
}

impl Offer {
    pub fn unlimited(peer: NodeId, method: Method) -> Self {
        Self {
            peer,
            method,
            largest_packet: Amount::MAX,
            largest_bundle: Amount::MAX,
            largest_bundle_in: Amount::MAX,
        }
    }
}

/// A maker converts between any two of its methods.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversions {
    pub methods: Vec<Method>,
    /// What one conversion usually costs. It ranks routes; only a snapshot prices them.
    pub spread: Ppm,
}

/// What a node has signed about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeInfo {
    pub key: PublicKey,
    pub exchange_key: ExchangeKey,
    pub fee: Ppm,
    pub sequence: u64,
    /// It pays a client only against its record of the packet, and can open a sealed reimbursement.
    pub keeps_records: bool,
    /// It answers notes, gathers the pieces of an atomic payment, and takes a payee.
    pub knows_remittances: bool,
}
