//! What is journalled of remittances, beside their payments and receipts.

use tallow_money::{Method, Name, Ppm, Signed, Total};
use tallow_wire::WallTime;

use super::Party;
use crate::types::origin::{Origin, Voucher};

/// At the receiver: an atomic payment of which some pieces have come. They are in the node's own account.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gathering {
    /// Where its first piece came from.
    pub source: Party,
    pub account: Name,
    pub method: Method,
    /// The least that all its pieces bring.
    pub total: Total,
    pub pieces: Total,
    /// What it has set aside under the account's ceiling, the pieces included.
    pub room: Total,
    pub until: WallTime,
    /// It came with a restore, so the lost books may have completed it.
    pub is_inherited: bool,
}

/// At the receiver: money in the node's own account that is to go back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Return {
    pub source: Party,
    pub origin: Origin,
    pub method: Method,
    pub left: Total,
    pub tries: u32,
    /// It is what an inherited gathering had, so it becomes a review and does not go by itself.
    pub is_inherited: bool,
}

/// What one payment has reserved of its method's budget.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cover {
    pub amount: Total,
    /// Of what was sent, a return may cost no more than this.
    pub share: Ppm,
}

/// At the sender: a payment that has ended, and whose customer may yet be restored.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Recourse {
    pub account: Name,
    pub method: Method,
    pub cover: Option<Cover>,
    /// Its customer has asked for it back, so the cover pays nothing if that is why it comes.
    pub is_waived: bool,
    /// The operator has said that the cover pays even so. Nothing takes that back.
    pub is_granted: bool,
    /// The cover ends then, and so does the rest unless it is awaited.
    pub until: WallTime,
    /// What the operator gained on the way out. The budget counts it when the cover ends.
    pub gain: Signed,
    /// It fell short, or some of it has come back.
    pub is_awaited: bool,
    /// What has come back, and is in the node's own account.
    pub waiting: Total,
    /// The part of that which a restore had lost, as a voucher has shown, or may have lost at both ends.
    pub recovered: Total,
    /// The part of a charged doubt that its receiver says never arrived.
    pub unarrived: Total,
    /// The customer's own, lower minimum.
    pub accepted: Option<Total>,
    /// If it fell short.
    pub voucher: Option<Voucher>,
}
