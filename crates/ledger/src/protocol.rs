//! What a hub and its clients say to each other. The connection's key names the caller.
//!
//! A client sends [`ToHub`] frames, and gets one [`FromHub::Answer`] for each. Nothing that a hub sends
//! shows a change before that change is durable.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_journal::JournalStatus;
use tallow_money::{Name, Signed, Total};
use tallow_oversight as oversight;
use tallow_wire::{PublicKey, SecretKey, Signature, WallTime};
use utoipa::ToSchema;

use crate::office;
use crate::wire::if_sent;

/// The most orders in one batch.
pub const LARGEST_BATCH: usize = 1024;
/// The most rows in one page or update. A shorter page is the last.
pub const PAGE: usize = 1024;
/// The most pages in one node's list of arrears.
pub const ARREARS_PAGES: u8 = 20;
/// The most peers that a subscription may name. One that names more is told of every hold.
pub const MAX_WATCHED_PEERS: usize = 2048;
/// What the signature in [`Request::ActFor`] is for.
pub(crate) const PROXY_PURPOSE: &str = "hub proxy";

/// Chosen by the caller. A key moves money once, however often and however late it is sent again.
pub type MovementKey = [u8; 16];

/// Begins the key of a deposit or withdrawal that makes good what a hub has lost. It is a stored format.
const MAKES_GOOD: &[u8] = b"mended";

pub fn making_good(mut key: MovementKey) -> MovementKey {
    key[..MAKES_GOOD.len()].copy_from_slice(MAKES_GOOD);
    key
}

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
    /// A transfer whose sender must be able to tell which one it was, if it comes back.
    TracedTransfer { to: PublicKey, asset: Name, amount: Total, memo: Name },
    /// A transfer that sends back what came in on `line` of the caller's statement, or on several lines from that one
    /// on. What goes back to the operator came from outside, so it leaves the hub again.
    Refund { to: PublicKey, asset: Name, amount: Total, line: u64 },
}

impl Movement {
    pub fn asset(&self) -> Name {
        let (Self::Deposit { asset, .. }
        | Self::Withdraw { asset, .. }
        | Self::Sweep { asset, .. }
        | Self::Transfer { asset, .. }
        | Self::TracedTransfer { asset, .. }
        | Self::Refund { asset, .. }) = self;
        *asset
    }

    pub(crate) fn memo(&self) -> Option<Name> {
        match *self {
            Self::Transfer { memo, .. } => memo,
            Self::TracedTransfer { memo, .. } => Some(memo),
            _ => None,
        }
    }
}

/// Orders on a hold name its new total, so one that is repeated or late changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Fund {
        payee: PublicKey,
        asset: Name,
        total: Total,
    },
    Capture {
        payer: PublicKey,
        asset: Name,
        total: Total,
    },
    Release {
        payer: PublicKey,
        asset: Name,
        total: Total,
    },
    Move {
        key: MovementKey,
        movement: Movement,
    },
    /// The same, but refused as [`Refusal::OutOfTurn`] until the caller's movement under `earlier` has been made.
    MoveAfter {
        earlier: MovementKey,
        key: MovementKey,
        movement: Movement,
    },
    /// A [`Order::Move`] that the hub may have made before its restore. If it takes money out of the hub, it is listed as
    /// one that may have been paid, and does not wait for the restore's end.
    MoveAgain {
        key: MovementKey,
        movement: Movement,
    },
}

impl Order {
    pub fn movement(&self) -> Option<(MovementKey, Movement)> {
        match *self {
            Self::Move { key, movement }
            | Self::MoveAfter { key, movement, .. }
            | Self::MoveAgain { key, movement } => Some((key, movement)),
            _ => None,
        }
    }
}

/// Outside money for a node's customer. It is booked to the operator and transferred from there, both or neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustomerDeposit {
    pub deposit_key: MovementKey,
    pub transfer_key: MovementKey,
    pub node: PublicKey,
    pub customer: Name,
    pub asset: Name,
    pub amount: Total,
    /// The node's key cannot have been mistyped. Otherwise it must have an account, or be connected.
    pub key_is_checked: bool,
}

/// What has become of a [`CustomerDeposit`] that is booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// The node is not there to say.
    Booked,
    /// The node is connected, and has yet to read it.
    Unread,
    Credited,
    /// The node has refused it, and will send it back.
    Returning,
    /// It came back, and has left the hub.
    Returned,
    /// The node screens the account, and its operator has yet to release the deposit or return it.
    Held,
}

/// A node's word on the operator's deposits. The hub keeps it only while the node is connected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositReport {
    /// The node has acted on its statement up to this line.
    pub read: u64,
    /// The lines that it has yet to send back. At most [`PAGE`].
    pub returning: Vec<u64>,
    /// The lines that it holds for review. At most [`PAGE`].
    pub held: Vec<u64>,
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
    Subscribe {
        /// Only the holds with these, so that other accounts cannot bury a node in holds that it has no use for.
        peers: Option<Vec<PublicKey>>,
        /// The last statement line that the caller has read.
        line: u64,
    },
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
    /// From now on this connection calls as `key`, which has signed the connection's own key. A hub keeps one connection
    /// for each key, so this is how several tools work for one account at once.
    ActFor {
        key: PublicKey,
        signature: Signature,
    },
    /// Operator only. A repeat books nothing more, and tells the deposit's fate by then.
    DepositFor(CustomerDeposit),
    Report(DepositReport),
    /// Operator only. The hub steps down for its standby, if it is this instance. So a repeat does not unseat the next.
    HandOver {
        instance: u8,
    },
    /// What a node knows from its last connection, which it asks before it subscribes.
    Standing {
        mark: Option<Mark>,
        /// When the last line that it has read was booked.
        line_at: Option<WallTime>,
        #[serde(deserialize_with = "if_sent")]
        decisions: Option<Decisions>,
    },
    /// What an account's statement comes to with its holds, at one moment.
    Summary {
        account: PublicKey,
    },
    /// From now on this connection calls as the operator, within the roles of this named token.
    SignIn {
        token: String,
    },
    /// Operator only.
    Oversight(oversight::Request),
    Office(office::Request),
    /// At a hub that has been restored: the transfers, top-ups and captures that a node has yet to make again. They stand
    /// until that page of its next list or the connection's end, and the hub sets them off against other nodes'.
    Arrears {
        /// Fewer than [`LARGEST_BATCH`] end the list.
        orders: Vec<Order>,
        /// Of the list and of the answer. It counts from 0, and is below [`ARREARS_PAGES`].
        #[serde(deserialize_with = "if_sent")]
        page: Option<u8>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The statement's last line at that moment.
    pub lines: u64,
    pub assets: BTreeMap<Name, Totals>,
}

/// One account's money in one asset. Its statement's lines, less `funded`, with the next two, make `available`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// What it has put into holds, and what their payees have released back to it.
    pub funded: Total,
    pub released: Total,
    /// What it has taken from others' holds.
    pub captured: Total,
    pub available: Total,
}

/// Statement lines, and then the sum of all holds' counters. Both only grow.
pub type Height = (u64, u128);

/// The hub's sealed word of how far its ledger had got, on the disk, in the run that began at `run`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub run: WallTime,
    /// When and from where it last started on data that may have been old.
    pub base: (WallTime, Height),
    /// The same for its last start that accepted a loss.
    pub accepted: Option<(WallTime, Height)>,
    pub height: Height,
    pub seal: [u8; 32],
}

/// Goes with a [`Mark`], and counts all that the hub had confirmed without moving money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    pub count: u64,
    pub seal: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Sound,
    /// A member has proved that the hub lacks what it once confirmed, so it moves no money. Or the caller has taken
    /// the loss of this very data as final.
    WentBack,
    /// Since the caller last heard from it, its operator has given up whatever it lacks.
    LossAccepted {
        /// Any later line that the caller has read is not the one that now has that number.
        shared_lines: u64,
    },
}

impl Request {
    pub fn act_for(account: &SecretKey, proxy: PublicKey) -> Self {
        Self::ActFor { key: account.public(), signature: account.sign(PROXY_PURPOSE, &proxy.0) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub decimals: BTreeMap<Name, u8>,
    pub operator: PublicKey,
    /// The caller's highest batch.
    pub sequence: u64,
    /// When the line that the caller named was booked. With `sequence`, it shows whether the hub has lost anything.
    pub line_at: Option<WallTime>,
    /// Whether the hub knows that its data is the latest. One that does not say is too old to talk to.
    #[serde(deserialize_with = "if_sent")]
    pub is_proven: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Batch(Vec<Outcome>),
    Subscribed(Subscription),
    Pong,
    Balances(Vec<((PublicKey, Name), Balance)>),
    Holds(Vec<(HoldId, Hold)>),
    Statement(Vec<Line>),
    /// Nothing of the request is confirmed, and nothing was done unless the refusal is temporary.
    Refused(Refusal),
    Status(#[serde(with = "crate::wire::json")] JournalStatus),
    Done,
    Deposited(Fate),
    Standing(Standing),
    Summary(Summary),
    UnknownToken,
    Oversight(oversight::Reply),
    /// As `Refused`, with the cause in words.
    Declined(oversight::Refusal),
    Office(office::Reply),
    /// A page of the transfers to the caller that others have listed.
    Arrears(Vec<Promise>),
}

/// A transfer that its payer has listed among its arrears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// It has no number yet.
    pub line: Line,
    /// So much of all that this payer has listed in the asset cannot be counted on.
    pub doubted: Total,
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
    pub trace: Option<Trace>,
}

impl Line {
    /// Whether it is a deposit or a withdrawal under a key from [`making_good`].
    pub fn makes_good(&self) -> bool {
        (self.posting.from.is_none() || self.posting.to.is_none()) && self.key.starts_with(MAKES_GOOD)
    }

    /// What it brings the account, and the other party.
    pub fn as_seen_by(&self, own: PublicKey) -> (Signed, Option<PublicKey>) {
        let Posting { from, to, amount, .. } = self.posting;
        let moved = |end| if end == Some(own) { amount.into() } else { Signed::ZERO };
        (moved(to) - moved(from), if to == Some(own) { from } else { to })
    }

    /// It gets its number when it is posted.
    pub(crate) fn new(at: WallTime, key: MovementKey, posting: Posting) -> Self {
        Self { number: 0, at, key, posting, memo: None, trace: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trace {
    /// A [`Movement::TracedTransfer`]. If it is refunded, that should be by itself.
    Wanted,
    /// The refund of the whole traced transfer that had this key.
    Returns(MovementKey),
}

/// The present state of what has changed for a subscriber. A caller's own changes come before its answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub balances: Vec<(Name, Balance)>,
    pub holds: Vec<(HoldId, Hold)>,
    /// The number of the account's latest statement line.
    pub last_line: u64,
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
    /// Follows each update, and comes within seconds of any other change to the ledger.
    Mark(Mark, #[serde(deserialize_with = "if_sent")] Option<Decisions>),
    /// Every key that was ever the operator's. If there are several, it comes before a subscription's answer and each
    /// page of the caller's statement.
    Operators(Vec<PublicKey>),
    /// The hub has stopped waiting for its nodes, and none has shown that its data is old.
    Proven,
    /// Stands for any kind that only a newer hub knows.
    #[serde(other)]
    Unknown,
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
    #[error("the account has money in as many holds as it may")]
    TooManyHolds,
    #[error("the idempotency key was already used for a different movement")]
    KeyReused,
    #[error("the movement that must come first has not been made")]
    OutOfTurn,
    #[error("the asset's name and the hub's are too long together for a method, so no node could credit it")]
    NameTooLong,
    #[error("the hub cannot read this request: it may be older than its client")]
    Unsupported,
    /// For reasons that are newer than the request.
    #[error("the hub refused it as `{reason}`{}", advice(reason))]
    Other { reason: Name, temporary: bool },
}

const NOT_BACKED_UP: &str = "not_backed_up";
const WENT_BACK: &str = "hub_went_back";

fn advice(reason: &Name) -> &'static str {
    match reason.as_str() {
        NOT_BACKED_UP => {
            ". Any change is in force, but the backup may lack it, or what the answer would show. Bring its store back, \
             or name another with `tallow backup set`, and ask again"
        }
        WENT_BACK => ". Its data is old: ask again once it has its latest data, or has been restored",
        _ => "",
    }
}

impl Refusal {
    pub fn went_back() -> Self {
        Self::Other { reason: WENT_BACK.parse().expect("it is a name"), temporary: true }
    }

    /// For an answer that a restore could make untrue, while the backup's store is down.
    pub fn not_backed_up() -> Self {
        Self::Other { reason: NOT_BACKED_UP.parse().expect("it is a name"), temporary: true }
    }

    /// For a withdrawal at a hub whose operator has yet to finish a restore.
    pub fn restoring() -> Self {
        Self::Other { reason: "restoring".parse().expect("it is a name"), temporary: true }
    }

    /// Whether the same order may pass later.
    pub fn is_temporary(&self) -> bool {
        matches!(
            self,
            Self::Busy
                | Self::Short { .. }
                | Self::NoAccount
                | Self::OutOfTurn
                | Self::Other { temporary: true, .. }
        )
    }
}
