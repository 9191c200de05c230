//! A request to be paid one amount, once.

use serde::{Deserialize, Serialize};
use tallow_money::Total;
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::Id;
use crate::address::Address;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Invoice {
    pub id: Id,
    pub key: String,
    /// The account that is to be paid, and the method.
    pub address: Address,
    pub amount: Total,
    /// For the account's own records. The payer does not see it.
    pub reference: String,
    pub at: WallTime,
    pub expires_at: WallTime,
    pub state: InvoiceState,
    /// The payment that paid it.
    pub payment: Option<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum InvoiceState {
    Open,
    Paid,
    Expired,
}

/// Why a receiver will not take a payment for an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unpayable {
    Unknown,
    Paid,
    Expired,
    OtherAmount,
}

impl Invoice {
    /// Nothing is written when an invoice expires, so whoever reads one must ask this.
    pub fn expire_by(&mut self, now: WallTime) {
        if self.state == InvoiceState::Open && now >= self.expires_at {
            self.state = InvoiceState::Expired;
        }
    }
}

impl Unpayable {
    pub fn cause(self) -> &'static str {
        match self {
            Self::Unknown => "this address has no such invoice",
            Self::Paid => "the invoice has already been paid",
            Self::Expired => "the invoice has expired: ask for a new one",
            Self::OtherAmount => "the invoice is for another amount",
        }
    }
}
