//! The hub's movements, kept in the journal's history so that memory stays flat.
//!
//! A movement is stored under its caller's idempotency key, and as a numbered line for each account.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_journal::{Context, Entry, EntryKey, Journal};
use tallow_money::Total;
use tallow_wire::{Malformed, PublicKey, WallTime, decode, encode, sha256};

use super::unknown_version;
use super::v1::{self, Place};
pub use super::v1::{Done, Tracked};
use crate::{Line, Movement, MovementKey, Trace};

pub fn find_movement(journal: &mut dyn Journal, caller: PublicKey, key: MovementKey) -> Option<Done> {
    Place::Movement(caller, key).load(journal, read_v1)
}

pub fn keep_movement(
    cx: &mut Context<'_>,
    caller: PublicKey,
    key: MovementKey,
    movement: Movement,
    moved: Total,
) {
    Place::Movement(caller, key).store(cx, 1, &Done { movement: movement.into(), moved });
}

/// With its place among all accounts' lines, which is zero if it is older than marks.
fn load_line(
    journal: &mut dyn Journal,
    account: PublicKey,
    number: u64,
) -> Option<(v1::Line, Option<v1::Trace>, u64)> {
    Place::Line(account, number).load(journal, read_line)
}

fn read_line(bytes: &[u8]) -> Result<(v1::Line, Option<v1::Trace>, u64), Malformed> {
    match bytes {
        [3, body @ ..] => decode(body),
        [2, body @ ..] => decode(body).map(|(line, trace)| (line, Some(trace), 0)),
        _ => read_v1(bytes).map(|line| (line, None, 0)),
    }
}

pub fn find_line(journal: &mut dyn Journal, account: PublicKey, number: u64) -> Option<Line> {
    load_line(journal, account, number).map(|(line, trace, _)| line_of(line, trace))
}

/// The line of a statement that an entry of history holds, if it holds one.
pub fn line_in(entry: &Entry) -> Option<Line> {
    let (line, trace, _) = read_line(&entry.value).ok()?;
    (Place::Line(entry.owner.parse().ok()?, line.number).key() == entry.key).then(|| line_of(line, trace))
}

fn line_of(v1::Line { number, at, key, posting, memo }: v1::Line, trace: Option<v1::Trace>) -> Line {
    let trace = trace.map(|trace| match trace {
        v1::Trace::Wanted => Trace::Wanted,
        v1::Trace::Returns(key) => Trace::Returns(key),
    });
    Line { number, at, key, posting: posting.into(), memo, trace }
}

/// How many of its `lines` come before the first that `is_later`, by its time and its place.
pub fn lines_before(
    journal: &mut dyn Journal,
    account: PublicKey,
    lines: u64,
    is_later: impl Fn(WallTime, u64) -> bool,
) -> u64 {
    let (mut least, mut most) = (0, lines);
    while least < most {
        let middle = most - (most - least) / 2;
        if load_line(journal, account, middle).is_some_and(|(line, _, place)| is_later(line.at, place)) {
            most = middle - 1;
        } else {
            least = middle;
        }
    }
    least
}

pub fn keep_line(cx: &mut Context<'_>, account: PublicKey, line: Line, place: u64) {
    let Line { number, at, key, posting, memo, trace } = line;
    let trace = trace.map(|trace| match trace {
        Trace::Wanted => v1::Trace::Wanted,
        Trace::Returns(key) => v1::Trace::Returns(key),
    });
    let line = v1::Line { number, at, key, posting: posting.into(), memo };
    Place::Line(account, number).store(cx, 3, &(line, trace, place));
}

pub fn find_deposit(journal: &mut dyn Journal, node: PublicKey, key: MovementKey) -> Option<Tracked> {
    Place::Deposit(node, key).load(journal, read_v1)
}

pub fn keep_deposit(cx: &mut Context<'_>, node: PublicKey, key: MovementKey, deposit: &Tracked) {
    Place::Deposit(node, key).store(cx, 1, deposit);
}

pub(super) fn read_v1<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match bytes {
        [1, body @ ..] => decode(body),
        _ => Err(unknown_version(bytes)),
    }
}

impl Place {
    fn key(&self) -> EntryKey {
        *sha256(&encode(self)).first_chunk().expect("a hash is longer than a key")
    }

    fn load<T>(
        &self,
        journal: &mut dyn Journal,
        read: impl FnOnce(&[u8]) -> Result<T, Malformed>,
    ) -> Option<T> {
        journal.find(&self.key()).map(|bytes| read(&bytes).expect("the hub reads its own history"))
    }

    fn store(&self, cx: &mut Context<'_>, version: u8, value: &impl Serialize) {
        let (Self::Movement(owner, _) | Self::Line(owner, _) | Self::Deposit(owner, _)) = self;
        let (key, owner) = (self.key(), owner.to_string());
        cx.journal.archive(Entry { key, owner, at: cx.now.wall, value: encode(&(version, value)) });
    }
}

impl Done {
    pub fn is_of(&self, movement: Movement) -> bool {
        self.movement == movement.into()
    }
}

/// Every kind of transfer is stored alike, so one that was first sent as a plain one is still known as a repeat.
impl From<Movement> for v1::Movement {
    fn from(movement: Movement) -> Self {
        match movement {
            Movement::Deposit { account, asset, amount } => Self::Deposit { account, asset, amount },
            Movement::Withdraw { account, asset, amount } => Self::Withdraw { account, asset, amount },
            Movement::Sweep { account, asset, most, leave } => Self::Sweep { account, asset, most, leave },
            Movement::Transfer { to, asset, amount, memo } => Self::Transfer { to, asset, amount, memo },
            Movement::TracedTransfer { to, asset, amount, memo } => {
                Self::Transfer { to, asset, amount, memo: Some(memo) }
            }
            Movement::Refund { to, asset, amount, .. } => Self::Transfer { to, asset, amount, memo: None },
        }
    }
}
