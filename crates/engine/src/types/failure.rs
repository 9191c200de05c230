//! Why a payment fell short, what it tried, and what its owner can do next.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name};
use tallow_wire::{NodeId, WallTime};
use utoipa::ToSchema;
use utoipa::openapi::{RefOr, Schema};

use crate::types::demand::Lack;

pub(crate) const PAST_COVER: &str =
    "the price or the relays' fees have moved past what the firm quote covers";
pub(crate) const TAKES_NO_PAYEE: &str = "the receiver's release takes no details of a payee";
pub(crate) const OVERTAKEN: &str = "the route was late, so another was tried";
pub(crate) const NOT_ARRIVED: &str = "the bundle did not arrive";
pub(crate) const CANCELLED: &str = "the payment was cancelled";
pub(crate) const TAKEN_BACK: &str = "the payment was taken back while it waited for approval";
pub(crate) const AWAITS_STORE: &str =
    "the node's backup must have the payment before it leaves, and its store is down";
pub(crate) const AWAITS_HUB: &str =
    "a hub must count the payment before it leaves, in case of a restore, and none answers";
pub(crate) const INHERITED: &str = "the node has been restored, which stops the payments that were under way";
pub(crate) const SUPERSEDED: &str = "a later try of this payment has arrived, and a restore has lost it";
pub(crate) const PAID_ELSEWHERE: &str =
    "this try has arrived with another address or amount, and a restore has lost it";
pub(crate) const UNFOUND: &str =
    "this try had not arrived, and none is sent during a restore, which may have lost another that did";
pub(crate) const UNFOUND_AGAIN: &str = "this try had not arrived at this address either";
pub(crate) const REJECTED: &str =
    "an approver rejected the payment, so it only asks what had arrived before the restore";
const UNDECIDED: &str =
    "the node has been restored, and may have paid this before: see `tallow restore --undecided`";
/// A hub's name goes between these.
const HUB_DOWN: [&str; 2] = ["the lane has too little credit while the hub ", " is down"];

pub(crate) fn hub_is_down(hub: Name) -> String {
    HUB_DOWN.join(hub.as_str())
}

/// The hub that a refusal's message says is down.
pub(crate) fn down_hub_in(message: &str) -> Option<Name> {
    message.strip_prefix(HUB_DOWN[0])?.strip_suffix(HUB_DOWN[1])?.parse().ok()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "AdvisedFailure")]
pub struct Failure {
    pub code: String,
    pub message: String,
}

/// The advice follows from the rest, so it is not stored.
#[derive(Serialize, ToSchema)]
pub(crate) struct AdvisedFailure {
    /// An ILP code: F08 for too large, F04 for under the minimum, F02 for no route.
    pub code: String,
    /// In the words of the node that refused.
    pub message: String,
    /// What to do next, in this node's words.
    pub advice: &'static str,
}

/// One or more tries that went the same way and ended alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoggedAttempt {
    /// When the first of them ended, and the last.
    pub at: WallTime,
    pub last_at: WallTime,
    pub count: u32,
    /// How long the slowest of them waited for its answer. Absent if nothing left, or the node restarted meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub took_ms: Option<u32>,
    /// Empty if nothing left this node, or if it restarted before the answer came.
    pub route: Vec<RouteHop>,
    /// The node that refused, by the word of those before it. It is absent if that was this node, or none did.
    pub refused_by: Option<NodeId>,
    /// Absent if the receiver took the bundle.
    pub code: Option<String>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RouteHop {
    pub node: NodeId,
    /// In which the money reaches the node.
    pub method: Method,
}

impl Failure {
    pub(crate) fn cancelled() -> Self {
        Self { code: tallow_ilp::Code::F00_BAD_REQUEST.to_string(), message: CANCELLED.into() }
    }

    pub(crate) fn taken_back() -> Self {
        Self { message: TAKEN_BACK.into(), ..Self::cancelled() }
    }

    pub(crate) fn undecided() -> Self {
        Self { code: tallow_ilp::Code::T04_INSUFFICIENT_LIQUIDITY.to_string(), message: UNDECIDED.into() }
    }

    fn is_receiver_full(&self) -> bool {
        self.message.contains("ceiling") || self.message.contains("review")
    }

    /// What the network would need more of, if that is the cause.
    pub(crate) fn lack(&self) -> Option<Lack> {
        match self.code.as_str() {
            "F02" if !self.message.contains("account") => Some(Lack::Lane),
            "T04" if self.is_receiver_full() => None,
            "T04" | "F08" if self.message.contains("maker") => Some(Lack::MakerRoom),
            "T04" | "T05" | "F08" => Some(Lack::RouteRoom),
            _ => None,
        }
    }

    pub fn awaits_store(&self) -> bool {
        [AWAITS_STORE, AWAITS_HUB].contains(&&*self.message)
    }

    /// A failed payment keeps its key, so paying again always takes a new one.
    pub fn advice(&self) -> &'static str {
        let says = |words| self.message.contains(words);
        match self.code.as_str() {
            "F00" if says(CANCELLED) || says(INHERITED) || says(REJECTED) => {
                "To pay after all, use a new key."
            }
            "F00" if says(TAKEN_BACK) => {
                "To pay after all, use a new key. But a file's row is not stopped: its next try asks for approval anew."
            }
            "F00" if says(SUPERSEDED) || says(PAID_ELSEWHERE) => {
                "Do not pay under a new key: it has been paid. To book it, repeat the run that paid it."
            }
            "F00" if says(UNFOUND) || says(UNFOUND_AGAIN) => {
                "Repeat any later tries that were made. If none had arrived, try again once the restore is finished."
            }
            "F00" if says("frozen") || says("closed") => "Ask the node's operator about the account.",
            "F02" => "Check the address. If it is right, ask the node's operator for a peer that reaches it.",
            "F04" if says(PAST_COVER) => "Get a new quote, and pay it under a new key.",
            "F04" => "Get a new quote, and pay under a new key with a lower minimum or a larger amount.",
            "F07" if says("invoice") => {
                "Ask the receiver whether the invoice is still due, and for how much."
            }
            "F07" if says(TAKES_NO_PAYEE) => {
                "Pay under a new key without a payee, or ask the receiver to upgrade."
            }
            "F06" | "F07" => "Ask the receiver for its present address.",
            "F08" => "Pay under a new key in the mode auto, or atomic for all or nothing, or pay less.",
            "R01" => "Pay a larger amount, under a new key.",
            "T00" if says(AWAITS_STORE) => {
                "Ask the node's operator to mend the store. If the payment has failed by then, pay under a new key."
            }
            "T04" if says(UNDECIDED) => "Wait for the node's operator, and do not pay under a new key.",
            "T04" if says(HUB_DOWN[0]) => "Pay under a new key once the hub is back, or pay less.",
            "T04" if self.is_receiver_full() => {
                "Ask the receiver to make room in its account, and then pay under a new key."
            }
            "T04" if says("maker") => {
                "Pay less, or pay later when the maker has room, under a new key. The mode auto uses several makers."
            }
            "T04" | "T05" => {
                "Pay under a new key in the mode auto, or later. If it keeps happening, ask the node's operator \
                 for larger or better funded lanes."
            }
            "T99" if says("minimum") => "State a minimum, and pay under a new key.",
            "T99" if says("no live price") => {
                "Pay under a new key when a maker quotes these assets again. If one does, ask the node's operator \
                 to check its clock, which must be within half a second of the maker's."
            }
            "T99" => "Pay under a new key when a maker quotes these assets again.",
            "T01" | "R00" => "Pay under a new key once the receiver is reachable, or with a longer timeout.",
            code if code.starts_with(['T', 'R']) => "Pay again later, under a new key.",
            _ => "Show this payment to the node's operator.",
        }
    }
}

impl From<Failure> for AdvisedFailure {
    fn from(failure: Failure) -> Self {
        Self { advice: failure.advice(), code: failure.code, message: failure.message }
    }
}

impl utoipa::PartialSchema for Failure {
    fn schema() -> RefOr<Schema> {
        AdvisedFailure::schema()
    }
}

impl ToSchema for Failure {}
