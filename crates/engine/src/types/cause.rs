//! Why a payment fell short, as a value. Logic and advice go by this, and a message is only shown.

use serde::{Deserialize, Serialize};
use tallow_ilp::Code;
use utoipa::ToSchema;

/// Why a payment fell short, or a request was refused. A later release may add causes: treat one that you do not know
/// as `other`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureCause {
    // Only the payment's own node gives these.
    Cancelled,
    /// It was cancelled while it waited for approval.
    TakenBack,
    /// The paying account is frozen or closed.
    AccountBarred,
    StoppedByRestore,
    /// A later try has arrived, and a restore has lost it.
    Superseded,
    /// This try has arrived with another address or amount, and a restore has lost it.
    PaidElsewhere,
    /// After a restore it only asked whether it had arrived.
    HadNotArrived,
    HadNotArrivedAgain,
    RejectedByApprover,
    /// It may repeat a payment that a restore has lost.
    AwaitsOperator,
    AwaitsStore,
    AwaitsHub,
    NotBackedUp,
    /// The price has moved past what its firm quote covers.
    PastCover,
    /// The operator's budget has no room for a firm quote.
    NoCover,
    QuoteExpired,
    TakesNoPayee,
    /// No lanes are known to lead to the receiver, but some nodes have yet to be heard from.
    UnknownNode,
    /// The route was late, so another was tried.
    Overtaken,

    // Any node may give these.
    NoSuchAccount,
    InvoiceNotPayable,
    /// The receiving account is at its ceiling, or has too many reviews.
    ReceiverFull,
    MakerFull,
    NoLivePrice,
    /// Other makers do not confirm the price.
    NeedsMinimum,
    /// A lane's credit has run out while its hub is down.
    HubDown,
    /// A link broke before the next hop had the bundle.
    NotDelivered,
    /// A lane has no credit, since the node at its far end has no account at the hub.
    NoHubAccount,

    // These say no more than the ILP code. Whoever is outside the mesh gives only these.
    NoRoute,
    UnderMinimum,
    NotAccepted,
    TooLarge,
    TooSmall,
    NoRoom,
    NoPrice,
    Unreachable,
    TimedOut,
    Temporary,
    #[serde(other)]
    Other,
}

use FailureCause::*;

/// What one node can tell another. A cause's place is its number on the wire, so a new one goes at the end.
const HEARSAY: [FailureCause; 9] = [
    NoSuchAccount,
    InvoiceNotPayable,
    ReceiverFull,
    MakerFull,
    NoLivePrice,
    NeedsMinimum,
    HubDown,
    NotDelivered,
    NoHubAccount,
];

impl FailureCause {
    pub fn of_code(code: &[u8]) -> Self {
        match code {
            b"F02" => NoRoute,
            b"F04" => UnderMinimum,
            b"F06" | b"F07" => NotAccepted,
            b"F08" => TooLarge,
            b"R00" => TimedOut,
            b"R01" => TooSmall,
            b"T01" => Unreachable,
            b"T04" | b"T05" => NoRoom,
            b"T99" => NoPrice,
            [b'T' | b'R', ..] => Temporary,
            _ => Other,
        }
    }

    /// `None` for one that no other node is told.
    pub(crate) fn number(self) -> Option<u8> {
        HEARSAY.iter().position(|it| *it == self).map(|place| place as u8)
    }

    pub(crate) fn heard(number: Option<u8>, code: Code) -> Self {
        number.and_then(|it| HEARSAY.get(usize::from(it)).copied()).unwrap_or(Self::of_code(&code.0))
    }
}

/// Whose word a failure is. That of anyone but the payment's own node is hearsay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Giver {
    OwnNode,
    /// A relay or a maker.
    Relay,
    /// The receiver's node.
    Receiver,
    /// A connector or a receiver beyond the mesh.
    Outside,
    /// Releases up to 40d0345f did not record it.
    #[default]
    Unknown,
}

/// A cause that the node always gives in the same words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stock {
    pub cause: FailureCause,
    pub code: Code,
    pub message: &'static str,
}

macro_rules! stock {
    ($($name:ident: $cause:ident, $code:ident, $message:literal;)*) => {
        $(pub(crate) const $name: Stock = Stock { cause: $cause, code: Code::$code, message: $message };)*
        /// [Earlier releases](super::earlier_words) stored and sent these words alone. To reword one, leave the old there.
        pub(super) const STOCK: &[Stock] = &[$($name),*];
    };
}

stock! {
    CANCELLED: Cancelled, F00_BAD_REQUEST, "the payment was cancelled";
    TAKEN_BACK: TakenBack, F00_BAD_REQUEST, "the payment was taken back while it waited for approval";
    ACCOUNT_CLOSED: AccountBarred, F00_BAD_REQUEST, "the account was closed";
    ACCOUNT_FROZEN: AccountBarred, F00_BAD_REQUEST, "the account is frozen";
    INHERITED: StoppedByRestore, F00_BAD_REQUEST, "the node has been restored, which stops the payments that were under way";
    SUPERSEDED: Superseded, F00_BAD_REQUEST, "a later try of this payment has arrived, and a restore has lost it";
    PAID_ELSEWHERE: PaidElsewhere, F00_BAD_REQUEST,
        "this try has arrived with another address or amount, and a restore has lost it";
    UNFOUND: HadNotArrived, F00_BAD_REQUEST,
        "this try had not arrived, and none is sent during a restore, which may have lost another that did";
    UNFOUND_AGAIN: HadNotArrivedAgain, F00_BAD_REQUEST, "this try had not arrived at this address either";
    REJECTED: RejectedByApprover, F00_BAD_REQUEST,
        "an approver rejected the payment, so it only asks what had arrived before the restore";
    QUOTE_LOST: QuoteExpired, F00_BAD_REQUEST, "the quote has expired, or a restore has lost it: ask for a new one";
    UNDECIDED: AwaitsOperator, T04_INSUFFICIENT_LIQUIDITY,
        "the node has been restored, and may have paid this before: see `tallow restore --undecided`";
    AWAITS_STORE: AwaitsStore, T00_INTERNAL_ERROR,
        "the node's backup must have the payment before it leaves, and its store is down";
    AWAITS_HUB: AwaitsHub, T00_INTERNAL_ERROR,
        "a hub must count the payment before it leaves, in case of a restore, and none answers";
    PAST_COVER: PastCover, F04_INSUFFICIENT_DESTINATION_AMOUNT,
        "the price or the relays' fees have moved past what the firm quote covers";
    TAKES_NO_PAYEE: TakesNoPayee, F07_CANNOT_RECEIVE, "the receiver's release takes no details of a payee";
    OVERTAKEN: Overtaken, R00_TRANSFER_TIMED_OUT, "the route was late, so another was tried";
    NOT_ARRIVED: NotDelivered, T01_PEER_UNREACHABLE, "the bundle did not arrive";
}
