//! What became of a remittance after it arrived, in its receiver's signed words.

use serde::{Deserialize, Serialize};
use tallow_money::Total;
use tallow_wire::{NodeId, PublicKey, SecretKey, Signature, WallTime, encode};
use utoipa::ToSchema;

use super::{Id, PayeeDetails};
use crate::types::address::Address;

const PURPOSE: &str = "status";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RemittanceState {
    /// It has arrived, and nobody has been given it.
    Waiting,
    /// The receiver has begun to pay it out, so it cannot be cancelled.
    Taken,
    PaidOut,
    /// It is in the balance of an account that does not pay out.
    Credited,
    /// Only at the sender: it is returned or cancelled, and the money has yet to come back.
    Returning,
    Returned,
    Cancelled,
}

/// Of a payment that names a payee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentStatus {
    pub state: RemittanceState,
    pub receipt: SignedStatus,
}

/// Anyone can verify it. It proves only that the receiver has said so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedStatus {
    pub sender: NodeId,
    pub to: Address,
    /// The payment's.
    pub id: Id,
    /// What arrived, in the method of `to`.
    pub amount: Total,
    pub payee: PayeeDetails,
    /// 1 while it waits, 2 once it is taken, and 3 for a final state.
    pub number: u8,
    pub state: RemittanceState,
    /// The reference of a payout, or the reason for a return.
    pub note: String,
    pub at: WallTime,
    /// That of the node in `to`.
    pub key: PublicKey,
    pub signature: Signature,
}

/// How far an account that pays out has got with what a review holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Disbursement {
    pub state: RemittanceState,
    /// When that last changed.
    pub at: WallTime,
    /// The reference of the payout, or the reason for the return.
    pub note: String,
    /// The key under which it was taken.
    pub key: Option<String>,
    /// The name of the token that took it, or `(admin)`, or `(account)` for the account's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub taken_by: Option<String>,
    /// It cannot be taken or cancelled until the operator has released it.
    pub screened: bool,
    /// The operator has released it, so only its account can return it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub released: bool,
}

impl RemittanceState {
    /// A status takes the place only of one with a lower number.
    pub fn number(self) -> u8 {
        match self {
            Self::Waiting => 1,
            Self::Taken => 2,
            _ => 3,
        }
    }

    pub fn is_decided(self) -> bool {
        self.number() > Self::Taken.number()
    }

    pub fn goes_back(self) -> bool {
        matches!(self, Self::Returning | Self::Returned | Self::Cancelled)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Taken => "taken",
            Self::PaidOut => "paid_out",
            Self::Credited => "credited",
            Self::Returning => "returning",
            Self::Returned => "returned",
            Self::Cancelled => "cancelled",
        }
    }
}

impl SignedStatus {
    pub fn signed(self, key: &SecretKey) -> Self {
        Self { key: key.public(), signature: key.sign(PURPOSE, &self.message()), ..self }
    }

    pub fn is_genuine(&self) -> bool {
        self.key.node_id() == self.to.node && self.key.verifies(PURPOSE, &self.message(), &self.signature)
    }

    /// A published format: each field as JSON shows it, with its length in front.
    fn message(&self) -> Vec<u8> {
        let Self { sender, to, id, amount, payee, number, state, note, at, .. } = self;
        let fields: [&dyn ToString; 10] =
            [sender, to, id, amount, &payee.name, &payee.account, number, &state.as_str(), note, &at.0];
        encode(&fields.map(ToString::to_string))
    }
}

impl Disbursement {
    /// For the keys under which a restore may have lost its taking. If there are several, the operator decides.
    pub(crate) fn keep_for(&mut self, keys: &[String]) {
        self.key = keys.first().filter(|_| keys.len() == 1).cloned();
        self.screened |= keys.len() > 1 && self.state == RemittanceState::Waiting;
    }

    pub(crate) fn waiting(at: WallTime, screened: bool) -> Self {
        Self {
            state: RemittanceState::Waiting,
            at,
            note: String::new(),
            key: None,
            taken_by: None,
            screened,
            released: false,
        }
    }

    pub(crate) fn advance(&mut self, state: RemittanceState, note: String, at: WallTime) {
        assert!(self.state.number() < state.number(), "no status goes backwards");
        (self.state, self.note, self.at) = (state, note, at);
    }
}
