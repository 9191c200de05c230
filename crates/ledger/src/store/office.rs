//! What the [office](crate::office) stores. As in [`super::v1`], nothing here is ever edited, and an enum may gain
//! variants at its end.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use jiff::civil::Date;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_journal::{Context, Entry, EntryKey};
use tallow_money::{Name, Total};
use tallow_oversight::Notice;
use tallow_wire::{PublicKey, WallTime, encode, sha256};

use super::rows::read_v1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Record {
    Name(PublicKey, Option<Name>),
    /// The last number that was given, or passed over.
    Withdrawals(u64),
    /// The withdrawals from one number to another, which follow all that are pending.
    Pending(u64, u64),
    Settled(u64),
    Owed(Name, Total),
    Closed(u32, Date),
    /// The day of an account's last cut, and how many it has.
    Cut(PublicKey, u32, u32),
    /// The withdrawals up to this number were listed before a restore.
    Restored(u64),
    /// The backup has this day, and all before it.
    BackedUp(Date),
    Decimals(Name, u8),
}

#[derive(Serialize, Deserialize)]
pub enum Remark {
    Text(String),
    Withdrawal(u64),
}

/// A withdrawal.
#[derive(Serialize, Deserialize)]
pub struct Exit {
    pub member: PublicKey,
    pub key: [u8; 16],
    pub asset: Name,
    pub amount: Total,
    pub at: WallTime,
    pub returns: Option<String>,
    pub ending: Option<Ending>,
}

#[derive(Serialize, Deserialize)]
pub struct Ending {
    pub has_failed: bool,
    pub note: String,
    pub at: WallTime,
}

#[derive(Serialize, Deserialize)]
pub struct Closing {
    pub number: u32,
    pub previous: Option<Date>,
    pub at: WallTime,
    /// What was available, in holds, and in pending withdrawals.
    pub totals: BTreeMap<Name, [Total; 3]>,
}

/// An account as it was at every close since its last cut, up to that of `day`.
#[derive(Default, Serialize, Deserialize)]
pub struct Cut {
    pub day: u32,
    pub lines: u64,
    pub name: Option<Name>,
    pub assets: BTreeMap<Name, Figures>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Figures {
    pub available: Total,
    pub funded: Total,
    pub released: Total,
    pub captured: Total,
    pub in_holds: Total,
}

/// The place of a row that is in no account's statement.
pub struct Row<T>(EntryKey, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Row<T> {
    fn named(name: impl Serialize) -> Self {
        Self(*sha256(&encode(&name)).first_chunk().expect("a hash is longer than a key"), PhantomData)
    }

    pub fn find(&self, cx: &mut Context<'_>) -> Option<T> {
        cx.journal.find(&self.0).map(|bytes| read_v1(&bytes).expect("the hub reads its own history"))
    }

    pub fn keep(&self, cx: &mut Context<'_>, value: &T) {
        cx.journal.archive(Entry {
            key: self.0,
            owner: String::new(),
            at: cx.now.wall,
            value: encode(&(1u8, value)),
        });
    }
}

pub fn reference(key: [u8; 16]) -> Row<String> {
    Row::named(("reference", key))
}

pub fn remark(account: PublicKey, line: u64) -> Row<Remark> {
    Row::named(("remark", account, line))
}

pub fn exit(number: u64) -> Row<Exit> {
    Row::named(("withdrawal", number))
}

/// It is there for a withdrawal that was ordered again after a restore.
pub fn repeat(number: u64) -> Row<()> {
    Row::named(("repeated withdrawal", number))
}

/// What those come to for a member, since the restore that followed the withdrawal `restored`.
pub fn repeated_sum(restored: u64, member: PublicKey, asset: Name) -> Row<Total> {
    Row::named(("repeated withdrawals", restored, member, asset))
}

pub fn closing(day: Date) -> Row<Closing> {
    Row::named(("closing", day))
}

/// An account's cuts count from 0.
pub fn cut(account: PublicKey, number: u32) -> Row<Cut> {
    Row::named(("account's cut", account, number))
}

pub fn notice(key: EntryKey) -> Row<Notice> {
    Row(key, PhantomData)
}

/// For a row of any kind.
pub fn read_notice(value: &[u8]) -> Option<Notice> {
    read_v1(value).ok()
}

pub fn rejection(key: EntryKey) -> Row<Name> {
    Row(key, PhantomData)
}
