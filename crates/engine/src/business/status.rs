//! What became of a remittance after it arrived, in its receiver's signed words.

use serde::{Deserialize, Serialize};
use tallow_money::Total;
use tallow_wire::{Hash, NodeId, PublicKey, SecretKey, Signature, WallTime, encode, sha256};
use utoipa::ToSchema;

use super::{Id, PayeeDetails};
use crate::address::Address;

const PURPOSE: &str = "status";
const MAX_SIBLINGS: usize = 5;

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
    /// Statuses that are signed together form a tree of hashes. These, at most five, lead from this one to its root.
    #[serde(default)]
    pub siblings: Vec<Hash>,
}

/// The last signature that was found to be genuine, with its key and text.
#[derive(Debug, Default)]
pub(crate) struct Verified(Option<(PublicKey, Signature, Vec<u8>)>);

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
    /// It cannot be taken or cancelled until the operator has released it.
    pub screened: bool,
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
    pub fn signed(mut self, key: &SecretKey) -> Self {
        Self::sign_together(std::slice::from_mut(&mut self), key);
        self
    }

    /// A signature's check is the dearest step of a remittance. Each status can still be shown without the others.
    pub(crate) fn sign_together(statuses: &mut [Self], key: &SecretKey) {
        assert!((1..=1 << MAX_SIBLINGS).contains(&statuses.len()), "one signature covers only a few");
        let signature = key.sign(PURPOSE, &Self::join(statuses));
        statuses.iter_mut().for_each(|it| (it.key, it.signature) = (key.public(), signature));
    }

    /// Gives each its siblings, and returns the text of the root.
    fn join(statuses: &mut [Self]) -> Vec<u8> {
        if let [only] = statuses {
            only.siblings.clear();
            return only.message();
        }
        let (left, right) = statuses.split_at_mut(statuses.len() / 2);
        let (of_left, of_right) = (Hash(sha256(&Self::join(left))), Hash(sha256(&Self::join(right))));
        left.iter_mut().for_each(|it| it.siblings.push(of_right));
        right.iter_mut().for_each(|it| it.siblings.push(of_left));
        pair(of_left, of_right)
    }

    pub fn is_genuine(&self) -> bool {
        self.is_genuine_after(&mut Verified::default())
    }

    pub(crate) fn is_genuine_after(&self, Verified(last): &mut Verified) -> bool {
        if self.siblings.len() > MAX_SIBLINGS || self.key.node_id() != self.to.node {
            return false;
        }
        let root = self.siblings.iter().fold(self.message(), |text, other| pair(Hash(sha256(&text)), *other));
        let signed = (self.key, self.signature, root);
        let is_genuine =
            last.as_ref() == Some(&signed) || self.key.verifies(PURPOSE, &signed.2, &self.signature);
        *last = is_genuine.then_some(signed);
        is_genuine
    }

    /// A published format: each field as JSON shows it, with its length in front.
    fn message(&self) -> Vec<u8> {
        let Self { sender, to, id, amount, payee, number, state, note, at, .. } = self;
        let fields: [&dyn ToString; 10] =
            [sender, to, id, amount, &payee.name, &payee.account, number, &state.as_str(), note, &at.0];
        encode(&fields.map(ToString::to_string))
    }
}

/// No status begins with a zero, so neither can pass for the other.
fn pair(one: Hash, other: Hash) -> Vec<u8> {
    [&[0][..], &one.min(other).0, &one.max(other).0].concat()
}

impl Disbursement {
    pub(crate) fn waiting(at: WallTime, screened: bool) -> Self {
        Self { state: RemittanceState::Waiting, at, note: String::new(), key: None, screened }
    }

    pub(crate) fn advance(&mut self, state: RemittanceState, note: String, at: WallTime) {
        assert!(self.state.number() < state.number(), "no status goes backwards");
        (self.state, self.note, self.at) = (state, note, at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_a_few_that_were_signed_together_holds_alone_and_lends_no_other_its_signature() {
        let key = SecretKey::from_seed([1; 32]);
        let node = key.public().node_id();
        let status = |number| SignedStatus {
            sender: node,
            to: Address { node, method: "KES@hub".parse().unwrap(), account: "shop".parse().unwrap() },
            id: Id { bytes: [number; 16] },
            amount: Total(1),
            payee: PayeeDetails::default(),
            number: 3,
            state: RemittanceState::PaidOut,
            note: String::new(),
            at: WallTime(0),
            key: key.public(),
            signature: Signature([0; 64]),
            siblings: Vec::new(),
        };
        for count in [1, 2, 3, 24, 32] {
            let (mut all, last) = (Vec::from_iter((0..count).map(status)), &mut Verified::default());
            SignedStatus::sign_together(&mut all, &key);
            for it in all {
                assert!(it.is_genuine() && it.is_genuine_after(last));
                let raised = SignedStatus { amount: Total(2), ..it.clone() };
                assert!(!raised.is_genuine_after(last) && !raised.is_genuine_after(last));
                let unsigned = SignedStatus { signature: Signature([0; 64]), ..it.clone() };
                assert!(it.is_genuine_after(last) && !unsigned.is_genuine_after(last));
            }
        }
    }
}
