//! What a hub and its clients say to each other. The connection's key names the caller.
//!
//! A client sends [`ToHub`] frames, and gets one [`FromHub::Answer`] for each. Nothing that a hub sends
//! shows a change before that change is durable.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_journal::JournalStatus;
use tallow_money::{Name, Total};
use tallow_wire::{Malformed, PublicKey, WallTime};
use utoipa::ToSchema;

/// The most orders in one batch.
pub const LARGEST_BATCH: usize = 1024;
/// The most rows in one page or update. A shorter page is the last.
pub const PAGE: usize = 1024;
/// The same for a statement, whose lines come from disk.
pub const STATEMENT_PAGE: usize = 256;

/// Chosen by the caller. A key moves money once, however often and however late it is sent again.
pub type MovementKey = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HoldId {
    pub payer: PublicKey,
    pub payee: PublicKey,
    pub asset: Name,
}

/// Three counters that only grow, with `captured + released <= funded`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    pub funded: Total,
    pub captured: Total,
    pub released: Total,
}

impl Hold {
    /// All that the payee has taken or can take.
    pub fn credit(&self) -> Total {
        self.funded.saturating_sub(self.released)
    }

    /// The later of two reports. One may be late, so a lower counter is no news.
    pub fn merged(self, other: Self) -> Self {
        Self {
            funded: self.funded.max(other.funded),
            captured: self.captured.max(other.captured),
            released: self.released.max(other.released),
        }
    }

    /// The money that is still locked in it.
    pub fn locked(&self) -> Total {
        self.funded.saturating_sub(self.captured + self.released)
    }
}

/// One account's money in one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// Not locked in any hold.
    pub available: Total,
    /// All that ever came in from outside the hub.
    pub deposited: Total,
    /// All that ever left the hub.
    pub withdrawn: Total,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Movement {
    /// Outside money comes in. Operator only. The first deposit, which may be zero, opens the account.
    Deposit { account: PublicKey, asset: Name, amount: Total },
    /// Money leaves the hub. By the owner or the operator.
    Withdraw { account: PublicKey, asset: Name, amount: Total },
    /// Withdraws up to `most`, as far as that leaves `leave` available. By the owner or the operator.
    Sweep { account: PublicKey, asset: Name, most: Total, leave: Total },
    /// From the caller's account. A node credits a transfer to the customer's account that `memo` names.
    Transfer { to: PublicKey, asset: Name, amount: Total, memo: Option<Name> },
}

/// Orders on a hold name its new total, so one that is repeated or late changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Fund { payee: PublicKey, asset: Name, total: Total },
    Capture { payer: PublicKey, asset: Name, total: Total },
    Release { payer: PublicKey, asset: Name, total: Total },
    Move { key: MovementKey, movement: Movement },
}

/// What an order moved: for a repeated [`Order::Move`], what it moved the first time.
pub type Outcome = Result<Total, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Orders are applied in turn, and each stands or is refused alone. The hub keeps the highest `sequence`
    /// for each account, from which a node can tell that its own disk is old. Other callers send zero.
    Batch {
        sequence: u64,
        orders: Vec<Order>,
    },
    /// Sends the caller's balances and holds as updates, then the answer, then every later change.
    Subscribe,
    Ping,
    /// `None` reads every account, which only the operator may. The same goes for another's account.
    Balances {
        account: Option<PublicKey>,
        after: Option<(PublicKey, Name)>,
    },
    /// With an account: the holds that it is either end of.
    Holds {
        account: Option<PublicKey>,
        after: Option<HoldId>,
    },
    /// An account's movements, from number `after + 1`.
    Statement {
        account: PublicKey,
        after: u64,
    },
    /// How the hub's journal and mirrors are doing. Operator only.
    Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Batch(Vec<Outcome>),
    Subscribed {
        decimals: BTreeMap<Name, u8>,
        sequence: u64,
    },
    Pong,
    Balances(Vec<((PublicKey, Name), Balance)>),
    Holds(Vec<(HoldId, Hold)>),
    Statement(Vec<Line>),
    /// Nothing of the request was done.
    Refused(Refusal),
    Status(JournalStatus),
}

/// Money that moved other than through a hold. `None` is the world outside the hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posting {
    pub from: Option<PublicKey>,
    pub to: Option<PublicKey>,
    pub asset: Name,
    pub amount: Total,
}

/// A line of an account's statement. Numbers count from 1, without gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub number: u64,
    pub at: WallTime,
    pub key: MovementKey,
    pub posting: Posting,
    pub memo: Option<Name>,
}

/// The present state of what has changed for a subscriber. A caller's own changes come before its answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub balances: Vec<(Name, Balance)>,
    pub holds: Vec<(HoldId, Hold)>,
    /// The statement line of the latest transfer into this account, or zero.
    pub last_receipt: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToHub {
    /// Echoed in the answer.
    pub id: u64,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromHub {
    Answer {
        id: u64,
        reply: Reply,
    },
    Update(Update),
    /// The hub could not read a frame, and closes the connection.
    Unreadable(String),
}

/// A refused order changes nothing and is not remembered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the hub is busy: send the request again shortly")]
    Busy,
    #[error("a batch has at most {LARGEST_BATCH} orders")]
    BatchTooLarge,
    #[error(
        "only the hub's operator may deposit, see its status, or read or withdraw from another's account"
    )]
    NotAllowed,
    #[error("the account is not open: the hub's operator opens it with a first deposit")]
    NoAccount,
    #[error("the other party has no account at this hub: the hub's operator opens it with a first deposit")]
    NoCounterparty,
    #[error("both parties are the same account")]
    SameAccount,
    #[error("this hub does not keep that asset")]
    UnknownAsset,
    #[error("this hub keeps that asset to {decimals} decimals, and amounts are never rounded")]
    TooFine { decimals: u8 },
    #[error("the amount is zero")]
    Zero,
    #[error("the deposit would take the asset's total past what the hub can count")]
    TooLarge,
    #[error("the account has only {available} available")]
    Short { available: Total },
    #[error("the hold has only {locked} left in it")]
    OverHold { locked: Total },
    #[error("the account funds as many holds as it may")]
    TooManyHolds,
    #[error("the idempotency key was already used for a different movement")]
    KeyReused,
}

/// A frame or a stored value, as bytes that start with the version of its format.
pub trait Frame: Serialize + DeserializeOwned {
    const VERSION: u8 = 1;

    fn to_bytes(&self) -> Vec<u8> {
        tallow_wire::encode(&(Self::VERSION, self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes.split_first() {
            Some((version, body)) if *version == Self::VERSION => tallow_wire::decode(body),
            _ => Err(Malformed(format!("it is not in version {} of the hub's format", Self::VERSION))),
        }
    }
}

impl Frame for ToHub {}
impl Frame for FromHub {}
