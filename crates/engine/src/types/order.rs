//! What a customer asks to have paid.

pub(crate) mod mode;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name, Ppm, Total};
use utoipa::ToSchema;

pub use self::mode::Mode;
use crate::business::{Id, PayeeDetails, Payer, QuoteId};
use crate::types::payee::Payee;

pub(crate) const DEFAULT_SLIPPAGE: Ppm = Ppm(10_000);

/// A payment, or a swap if `to` is the sender's own account in another method.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Order {
    pub account: Name,
    /// The same key with the same order names the same payment, for ever.
    pub key: String,
    pub from: Method,
    pub to: Payee,
    /// What the account pays, fees included. With an exact minimum, the most that it pays.
    pub amount: Total,
    pub minimum: Minimum,
    pub mode: Mode,
    /// The largest part. Without it, parts are as large as the route allows.
    pub packet: Option<Amount>,
    pub memo: String,
    /// No attempt starts later than this many seconds after the payment was accepted, or an atomic one's last piece arrived.
    pub timeout_s: u32,
    /// The quote whose fee applies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote: Option<Box<QuoteId>>,
    /// The receiver's invoice that it pays.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub invoice: Option<Id>,
    /// The receiver is told the account's address, so that it can refund the payment.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub refundable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer: Option<Box<Payer>>,
    /// With one, the receiver says what became of the money.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<Box<PayeeDetails>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Minimum {
    /// The least that must arrive, in the receiver's method.
    Amount(Total),
    /// This far under the node's quote at the start, rounded down.
    Slippage(Ppm),
    /// Exactly this arrives, and the account pays only what that takes.
    Exact(Total),
}

/// What its caller knows of an order's key. It matters only after a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// No other key stands for the same debt.
    Plain,
    /// It is a try of a file's row, which another try may have paid.
    Row,
    /// It sends nothing, and only books what had arrived under its key.
    Lost,
    /// It came in a batch, which may be a file's.
    Batch,
}
