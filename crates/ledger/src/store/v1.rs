//! The first version of all that a hub stores. The order of fields and variants is the format.
//!
//! Nothing here is ever edited, and no type here is one of the protocol's. An enum may gain variants at its end.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Total};
use tallow_wire::{PublicKey, WallTime};

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    Change(Change),
    /// A checkpoint is every operator, every account, every hold, and then its end.
    Account(PublicKey, Account),
    Hold(HoldId, Hold),
    EndOfCheckpoint,
    /// Named tokens, the policy and approvals, in a format of their own.
    Oversight(Vec<u8>),
    Office(super::office::Record),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Hold(HoldId, Hold),
    Post(Posting),
    Sequence(PublicKey, u64),
    Operator(PublicKey),
    KeysImported,
    InOffice(PublicKey),
    Run { at: WallTime, from: (u64, u128), is_doubtful: bool, accepts_loss: bool },
    Lost(WallTime),
    Standing(Standing),
    Attribute { account: PublicKey, asset: Name, deposited: i128, withdrawn: i128 },
    Attributed(PublicKey, u64),
    Decisions(WallTime, u64),
    OnRoll(PublicKey, bool),
    Advance(PublicKey, Name, Total),
    Repay(PublicKey, Name, Total),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Standing {
    Unused,
    Used,
    Assumed,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Account {
    pub balances: BTreeMap<Name, Balance>,
    pub lines: u64,
    /// No transfer came in after this line.
    pub last_receipt: u64,
    pub sequence: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Balance {
    pub available: Total,
    pub deposited: Total,
    pub withdrawn: Total,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HoldId {
    pub payer: PublicKey,
    pub payee: PublicKey,
    pub asset: Name,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Hold {
    pub funded: Total,
    pub captured: Total,
    pub released: Total,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Posting {
    pub from: Option<PublicKey>,
    pub to: Option<PublicKey>,
    pub asset: Name,
    pub amount: Total,
}

/// Names a row of the history by its hash. If that changed, an old key would move money again.
#[derive(Serialize)]
pub enum Place {
    /// A [`Done`], by its caller and key.
    Movement(PublicKey, [u8; 16]),
    /// A [`Line`], by its account and number.
    Line(PublicKey, u64),
    /// A [`Tracked`], by its node and the key of its transfer.
    Deposit(PublicKey, [u8; 16]),
}

#[derive(Serialize, Deserialize)]
pub struct Done {
    pub movement: Movement,
    pub moved: Total,
}

/// As much of a movement as tells a repeat from another use of its key.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub enum Movement {
    Deposit { account: PublicKey, asset: Name, amount: Total },
    Withdraw { account: PublicKey, asset: Name, amount: Total },
    Sweep { account: PublicKey, asset: Name, most: Total, leave: Total },
    Transfer { to: PublicKey, asset: Name, amount: Total, memo: Option<Name> },
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub number: u64,
    pub at: WallTime,
    pub key: [u8; 16],
    pub posting: Posting,
    pub memo: Option<Name>,
}

/// Version 2 of a line is version 1 followed by this. Version 3 has an optional one, and then how many lines the whole
/// ledger had with this one.
#[derive(Serialize, Deserialize)]
pub enum Trace {
    Wanted,
    Returns([u8; 16]),
}

/// A deposit for a node's customer.
#[derive(Serialize, Deserialize)]
pub struct Tracked {
    /// In the node's statement.
    pub line: u64,
    pub returned: bool,
}
