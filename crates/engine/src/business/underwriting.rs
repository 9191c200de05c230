//! What the operator promises from its own money: firm quotes, and a whole refund of a payment that comes back.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Ppm, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::QuoteId;
use crate::types::address::Address;

/// Two conversions and their relays' fees usually cost less.
pub const USUAL_COVER: Ppm = Ppm(30_000);
pub const USUAL_MARGIN: Ppm = Ppm(5_000);
const MAX_SHARE: Ppm = Ppm(500_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BudgetTerms {
    /// The most that the operator may lose, counted from its best result so far.
    pub amount: Total,
    /// The share of a payment that is reserved for a move of the market, or for the cost of its return.
    pub cover_ppm: Ppm,
    /// How far a firm quote lies under the confirmed price.
    pub margin_ppm: Ppm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Budget {
    pub method: Method,
    #[serde(flatten)]
    pub terms: BudgetTerms,
    /// Since the best result, or the last renewal.
    pub lost: Total,
    /// The covers of open quotes, and of payments that may yet come back.
    pub reserved: Total,
    pub free: Total,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirmOrder {
    pub account: Name,
    pub key: String,
    pub from: Method,
    pub to: Address,
    pub fixed: Fixed,
    pub expires_in_s: u32,
    /// It reserves nothing of the account. Only the operator may ask for that.
    pub unfunded: bool,
}

/// The side of a quote that its customer names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fixed {
    Paid(Total),
    Delivered(Total),
}

/// The account pays exactly `amount`, and exactly `delivered` arrives, or else nothing does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FirmQuote {
    /// A payment of `amount` to `to` names it as its `quote`.
    pub id: QuoteId,
    pub account: Name,
    pub key: String,
    pub from: Method,
    pub to: Address,
    pub amount: Total,
    /// The part of `amount` that is the operator's fee.
    pub fee: Total,
    pub delivered: Total,
    /// What arrives for each unit that is left after `fee`, rounded down.
    pub rate: Total,
    pub at: WallTime,
    pub expires_at: WallTime,
    /// If the price moves against the payment by more than this, the payment may fail, and then costs nothing.
    pub cover_ppm: Ppm,
    /// `amount` is not reserved in the account.
    pub unfunded: bool,
    /// What the relays on the quoted route take together.
    #[serde(skip)]
    pub(crate) route_fee: Ppm,
    /// The account that gets `fee`.
    #[serde(skip)]
    pub(crate) collector: Option<Name>,
}

impl BudgetTerms {
    pub(crate) fn check(&self) -> Result<(), String> {
        if self.cover_ppm == Ppm(0) || self.cover_ppm.max(self.margin_ppm) > MAX_SHARE {
            return Err(format!(
                "the cover is above zero, and it and the margin are at most {} ppm",
                MAX_SHARE.0
            ));
        }
        Ok(())
    }
}
