//! Money that is kept apart from its account: until the operator has screened it, or the account has paid it out.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, WallTime};
use utoipa::ToSchema;

use super::{Disbursement, Id, PayeeDetails, Payer, key_of_line};
use crate::types::address::Address;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Review {
    /// That of the payment, if it was one.
    pub id: Id,
    pub account: Name,
    pub method: Method,
    pub amount: Total,
    pub at: WallTime,
    pub state: ReviewState,
    /// More of the payment may come.
    pub is_arriving: bool,
    /// As on its receipt: what the whole payment was to deliver, and whether less than that has come.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub intended: Option<Total>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub short: bool,
    pub memo: String,
    pub payer: Option<Box<Payer>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<Box<PayeeDetails>>,
    /// If the account pays out. It is then `released` once it has been paid out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payout: Option<Box<Disbursement>>,
    /// Where it goes if it is returned: at first the payer's own word, and then the operator's.
    pub return_address: Option<Box<Address>>,
    pub invoice: Option<Id>,
    /// If it came through the hub, and not as a payment.
    pub deposit: Option<HubDeposit>,
    /// The node is sending it back by itself, to the node that it came from.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) goes_to_origin: bool,
    /// The address that the payer gave, if a return has been sent to another since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payers_address: Option<Box<Address>>,
    /// When it was released, or began to go back by itself.
    #[serde(skip)]
    pub(crate) decided_at: Option<WallTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReviewState {
    Held,
    Released,
    /// It will never be the account's, and has not yet reached its payer.
    Returning,
    Returned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HubDeposit {
    /// Of the node's statement at the hub.
    pub line: u64,
    /// The hub account that sent it.
    pub from: Option<PublicKey>,
    /// How often the hub had numbered its lines anew by then.
    #[serde(skip)]
    pub(crate) rewinds: u32,
}

impl HubDeposit {
    pub(crate) fn key(&self, hub: Name) -> String {
        key_of_line(hub, self.rewinds, self.line)
    }
}

/// A place in the list of open reviews.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReviewCursor(pub(crate) WallTime, pub(crate) [u8; 16]);

impl Review {
    pub(crate) fn new(id: Id, account: Name, method: Method, amount: Total, at: WallTime) -> Self {
        let (memo, payer, return_address, invoice, deposit) = Default::default();
        let (state, is_arriving) = (ReviewState::Held, false);
        Self {
            id,
            account,
            method,
            amount,
            at,
            state,
            is_arriving,
            intended: None,
            payee: None,
            payout: None,
            short: false,
            memo,
            payer,
            return_address,
            invoice,
            deposit,
            goes_to_origin: false,
            payers_address: None,
            decided_at: None,
        }
    }

    /// Its return needs no further request.
    pub fn is_on_its_way(&self) -> bool {
        (self.deposit.is_some() || self.goes_to_origin) && self.state == ReviewState::Returning
    }

    /// It is for its account to decide on, and not for the operator.
    pub fn awaits_payout(&self) -> bool {
        self.state == ReviewState::Held && self.payout.as_ref().is_some_and(|payout| !payout.screened)
    }

    /// Its account has returned it, and must ask again if that try fails.
    pub(crate) fn awaits_return(&self) -> bool {
        self.state == ReviewState::Returning
            && !self.is_on_its_way()
            && self.payout.as_ref().is_some_and(|payout| !payout.screened)
    }

    pub fn cursor(&self) -> ReviewCursor {
        ReviewCursor(self.at, self.id.bytes)
    }
}
