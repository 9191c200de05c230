//! What an account's history lists.

mod outcome;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, WallTime};
use utoipa::ToSchema;

pub(crate) use self::outcome::Derived;
pub use self::outcome::PaymentOutcome;
use crate::business::{Action, Id, Invoice, Review};
use crate::business::{PayeeDetails, Payer, PaymentStatus};
use crate::prices::{Hedge, Trade};
use crate::types::address::Address;
use crate::types::cause::FailureCause;
pub(crate) use crate::types::failure::Failure;
use crate::types::failure::LoggedAttempt;
use crate::types::order::Order;
use crate::types::origin::Origin;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    Sent(Box<Payment>),
    Received(Receipt),
    Credit(Credit),
    Payout(Payout),
    /// The operator took back the credit with this key.
    Reversal(Credit),
    /// In the operator's account: what one payment of a customer brought.
    Fee(Credit),
    /// What the account got back of its payment with this key.
    Return(Credit),
    Invoice(Box<Invoice>),
    /// Money that screening keeps apart. Its receipt or credit is listed only once it is released.
    Review(Box<Review>),
    /// In no account's history: what an operator asked to change.
    Action(Box<Action>),
    /// Nor are these: a maker's swaps, and what its operator has traded outside.
    Trade(Trade),
    Hedge(Box<Hedge>),
    /// Only dates an ILP client's packets for statements. No history or stream of events lists it.
    #[serde(skip)]
    Packets(Name, Method),
    /// A step of an approval, or a use of the node's key. Only the operator's events list it.
    #[serde(skip)]
    Oversight(Box<tallow_oversight::Notice>),
}

/// A payment as its sender sees it. Once it has ended, `sent` and `delivered` are exact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Payment {
    pub order: Order,
    pub at: WallTime,
    /// Absent until it has ended, and if an earlier release ended it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_at: Option<WallTime>,
    /// How its sending ended. One that arrived stays `complete` even if it comes back.
    pub state: PaymentState,
    /// What has become of it, by its state, its status and its return together.
    #[serde(default, skip_serializing_if = "Derived::is_skipped")]
    #[schema(value_type = PaymentOutcome)]
    pub outcome: Derived,
    /// Unknown until the first quote, if the order gave a slippage.
    pub minimum: Option<Total>,
    /// Taken from the account. Once the payment has ended, it includes `fee`.
    pub sent: Total,
    /// Credited to the receiver, by its own authenticated word.
    pub delivered: Total,
    /// What an outside receiver says has arrived. It is under `delivered` only if that receiver took a packet and then
    /// reported less than the packet's minimum.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported: Option<Total>,
    /// What the receiver may have taken beyond `sent`, once the payment is abandoned. It stays reserved.
    pub in_doubt: Total,
    /// What was in doubt when the operator chose to bear it. The account has it back.
    pub written_off: Total,
    /// Packets that the receiver took.
    pub packets: u32,
    /// Bundles that left this node.
    pub attempts: u32,
    /// The links that the last bundle's route crossed.
    pub hops: u8,
    /// Why the last attempt failed, unless the payment is complete.
    // `Serialize for Payment` writes it, since its advice depends on the state.
    #[serde(skip_serializing_if = "Option::is_some")]
    pub failure: Option<Failure>,
    /// What an outside receiver counts in, by its own word.
    pub outside_asset: Option<Name>,
    /// The order's exact amount is what an incoming payment lacked, so a repeat need not state it. Only a lookup by key
    /// has this.
    #[serde(rename = "for_due", default, skip_serializing_if = "Derived::is_skipped")]
    pub is_for_due: bool,
    /// The receiver's receipt has the same. A payment has one from its first bundle, unless its receiver is outside Tallow.
    pub id: Option<Id>,
    /// What this node's operator took. Until the payment ends, the most that it may take.
    pub fee: Total,
    /// Its attempts: at most the first four and the last four that differ.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attempt_log: Vec<LoggedAttempt>,
    /// Its owner has asked to stop it, so no batch tries its row again. `outcome` says whether that was in time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancelled: bool,
    /// What became of it after it arrived, if it names a payee and the receiver has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<Box<PaymentStatus>>,
    /// The receiver's seal on a remittance's arrival, until a status takes its place. It shows a receiver that has been
    /// restored what its lost books took.
    #[serde(skip)]
    pub arrival_seal: Option<Box<[u8; 16]>>,
    #[serde(skip)]
    pub news: News,
    /// If it comes back within a day, the operator bears the cost of the round trip. A cancellation gives that up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub covered: bool,
    /// Present once an atomic payment has fallen short, or money has come back.
    #[serde(rename = "return", default, skip_serializing_if = "Option::is_none")]
    pub returned: Option<Box<Returned>>,
    /// What the receiver's node took beyond `sent`, by fulfilling both copies of a late piece. The operator bears it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub taken_twice: Option<Box<Total>>,
    /// What left the node, if a firm price made that differ from what the account paid.
    #[serde(skip)]
    pub cost: Option<Box<Total>>,
    /// The part of `sent` that was in doubt when the operator charged it, and the part of that which the next hop may
    /// have been paid for.
    #[serde(skip)]
    pub unconfirmed: Option<Box<(Total, Total)>>,
}

/// How far a payment has come back. All but `reached` are in the method that it was paid from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Returned {
    /// What the receiver's node took, and has to send back, in the receiver's method.
    pub reached: Total,
    /// The account is restored once this much has come back.
    pub minimum: Total,
    pub came_back: Total,
    /// What the account has been given of `sent`. Absent until then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<Total>,
    /// The part of `restored` that is its fee. 7ee4699c did not record it.
    #[serde(skip)]
    pub fee: Option<Total>,
    /// The charged doubt that never arrived, and has counted as back.
    #[serde(skip)]
    pub unarrived: Total,
}

/// Why a payment's row was last written, and so which event that is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum News {
    #[default]
    Ended,
    /// Money has come back to its account.
    Returned,
    Status,
    TakenTwice,
    /// Its owner has cancelled it after its end. That is no event.
    Cancelled,
}

impl Payment {
    pub fn met_refusal(&self) -> bool {
        self.attempt_log.iter().any(|attempt| attempt.code.is_some())
    }

    /// Whether its log shows a second copy of a late piece.
    pub fn was_copied(&self) -> bool {
        self.attempt_log.iter().any(|attempt| attempt.cause == Some(FailureCause::Overtaken))
    }

    /// The method or asset of `minimum` and `delivered`, for people. Empty until an outside receiver has said.
    pub fn delivered_in(&self) -> String {
        match self.order.to.address() {
            Some(address) => address.method.to_string(),
            None => self.outside_asset.map(|asset| asset.to_string()).unwrap_or_default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Pending,
    Complete,
    /// Only some arrived. A whole payment never ends so.
    Partial,
    /// Nothing arrived, nothing will, and nothing was charged.
    Failed,
    /// Stopped by the operator. More than `delivered` may have arrived: see `in_doubt` and `written_off`.
    Abandoned,
    /// An atomic payment fell short. The receiver's account gets nothing, and its node has yet to send the pieces back.
    Returning,
    /// They have come back: see `return`.
    Returned,
}

impl PaymentState {
    /// It has ended, and its receiver has nothing of it.
    pub fn is_void(self) -> bool {
        matches!(self, Self::Failed | Self::Returned)
    }
}

/// A payment that is still arriving after this long can be decided on or refunded, so that no payer can put that off.
const MAX_ARRIVING: Duration = Duration::from_secs(60);

/// A date far ahead is from a wrong clock, and is not waited for.
pub(crate) fn has_just_begun(at: WallTime, now: WallTime) -> bool {
    now.since(at).max(at.since(now)) < MAX_ARRIVING
}

/// A payment as its receiver sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub account: Name,
    pub method: Method,
    pub at: WallTime,
    /// Credited to the account so far.
    pub delivered: Total,
    /// How much of the sender's amount that stands for, in the sender's method. An outside sender does not say.
    pub taken: Total,
    pub packets: u32,
    /// What the whole payment was to deliver: an exact amount, or else the sender's amount at the rate so far. Absent if
    /// the sender has not said, as one outside Tallow cannot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub intended: Option<Total>,
    /// `delivered` is only a part of the payment. If the receipt is also `closed`, it has fallen short.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub short: bool,
    /// Nothing more will be taken.
    pub closed: bool,
    pub memo: String,
    /// The last volley of stripes that anything was taken from, and a bit for each stripe of it that was.
    #[serde(skip)]
    pub(crate) volley: (u32, u16),
    /// The payer's payment has the same. Receipts from before there were ids have none.
    pub id: Option<Id>,
    /// The invoice that it paid.
    pub invoice: Option<Id>,
    /// Where a refund goes, by the payer's own word.
    pub return_address: Option<Box<Address>>,
    pub payer: Option<Box<Payer>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<Box<PayeeDetails>>,
    /// The part of `delivered` that screening holds or has returned, if that began while the payment was arriving.
    #[serde(default)]
    pub withheld: Total,
    /// What an outside sender is told that its connection has brought. Only that sender's close restarts it.
    #[serde(skip)]
    pub(crate) stream_total: Total,
    #[serde(skip)]
    pub(crate) origin: Option<Box<Origin>>,
    /// The part of `delivered` that went to the node's own account: an atomic payment's pieces, or a return.
    #[serde(skip)]
    pub(crate) apart: Total,
    /// By this a restored sender tells its order from another with the same key.
    #[serde(skip)]
    pub(crate) mark: Option<[u8; 4]>,
}

impl Receipt {
    /// Ends it before its last piece. One that an earlier release began has yet to be marked as a part.
    pub(crate) fn close(&mut self) {
        self.short |= !self.closed && self.taken > Total::ZERO;
        self.closed = true;
    }

    /// Whether the account has less than the sender meant it to.
    pub(crate) fn is_part(&self) -> bool {
        self.short || self.withheld > Total::ZERO
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credit {
    pub account: Name,
    pub key: String,
    pub method: Method,
    pub amount: Total,
    pub at: WallTime,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Payout {
    pub account: Name,
    pub key: String,
    pub method: Method,
    pub amount: Total,
    /// The hub account that is paid. Without one, the money is withdrawn from the hub.
    pub to: Option<PublicKey>,
    /// If `to` is a node: the account there that is to be credited.
    pub memo: Option<Name>,
    pub at: WallTime,
    pub state: PayoutState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PayoutState {
    /// Taken from the account, and waiting for the hub.
    Pending,
    Paid,
    /// The hub refused for good, or the payee sent it back, for this reason, and the account has the money back.
    Returned(String),
}

/// No hub's name has a colon, so these keys are apart from those of refunds.
const CAPITAL_MARK: &str = "capital:";

impl Payout {
    pub(crate) fn capital_key(key: &str) -> String {
        format!("{CAPITAL_MARK}{key}")
    }

    /// It is paid from the operator's equity, and from no balance.
    pub(crate) fn is_capital(&self) -> bool {
        self.key.starts_with(CAPITAL_MARK) && self.account == own_account()
    }

    /// It sends back a deposit that the node could not credit.
    pub(crate) fn is_refund(&self) -> bool {
        self.account == own_account() && !self.is_capital()
    }
}

pub(crate) const OWN_ACCOUNT: &str = "_node";

/// Stands in the history for the node itself. No customer can have this name.
pub fn own_account() -> Name {
    OWN_ACCOUNT.parse().expect("it is a name")
}
