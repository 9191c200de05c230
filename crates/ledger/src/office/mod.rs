//! What ties a hub to its bank: members' names, the bank's references, withdrawals that have yet to be paid, and days.

mod days;
mod members;
mod references;
mod statement;
mod withdrawals;

use std::collections::BTreeMap;

pub use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_oversight::Refusal;
use tallow_wire::PublicKey;

pub use self::days::{Day, DayTotals};
pub use self::members::{Member, MemberPage};
pub use self::references::{LONGEST_REFERENCE, MAKE_GOOD, keys_of_reference};
pub use self::statement::{AssetDay, DayLine, DayStatement};
pub use self::withdrawals::{Withdrawal, WithdrawalPage, WithdrawalState};
use crate::Hub;
use crate::store::office::Record;
use crate::store::records;
use crate::wire::if_sent;

/// A member may ask for the first two about its own account. The rest are the operator's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Those of the same page of a statement.
    References {
        account: PublicKey,
        after: u64,
    },
    DayStatement {
        account: PublicKey,
        day: Date,
        page: u64,
    },
    Members {
        after: Option<PublicKey>,
    },
    Member(Name),
    SetName(PublicKey, Option<Name>),
    /// The operator's movements under its [keys](keys_of_reference) will show it.
    NoteReference(String),
    /// A page of those that are pending.
    Withdrawals {
        after: u64,
        /// The caller shows the note of a pending one.
        #[serde(deserialize_with = "if_sent")]
        shows_notes: Option<()>,
    },
    Withdrawal {
        number: u64,
        #[serde(deserialize_with = "if_sent")]
        shows_notes: Option<()>,
    },
    Confirm {
        number: u64,
        reference: String,
    },
    /// One that was confirmed fails only if it `came_back`.
    Fail {
        number: u64,
        reason: String,
        came_back: bool,
    },
    /// Newest first, from this one on.
    Days {
        from: Option<Date>,
    },
    Close(Date),
    /// As [`Self::SetName`], unless the member's name is no longer what it `was`.
    Rename {
        key: PublicKey,
        name: Name,
        was: Option<Name>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// By the number of the line.
    References(BTreeMap<u64, String>),
    DayStatement(Box<DayStatement>),
    Members(MemberPage),
    Member(Member),
    Withdrawals(WithdrawalPage),
    Withdrawal(Box<Withdrawal>),
    Days(Vec<Day>),
    Day(Day),
}

/// What is kept in memory. The rest is in rows of the history.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Office {
    names: BTreeMap<PublicKey, Name>,
    /// In lower case.
    by_name: BTreeMap<String, PublicKey>,
    withdrawals: u64,
    /// The last that was listed before a restore.
    restored: u64,
    /// Runs of numbers, each from its first to its last. So an operator who never confirms any keeps only one.
    pending: BTreeMap<u64, u64>,
    /// What those come to.
    owed: BTreeMap<Name, Total>,
    /// With its number, counted from 1.
    last_day: Option<(u32, Date)>,
    /// The last that the backup is known to have.
    pub backed_up_day: Option<Date>,
    /// The decimals in which each asset has last moved, at a hub with standbys.
    pub decimals: BTreeMap<Name, u8>,
    /// For each account: the day of its last cut, and how many it has.
    cuts: BTreeMap<PublicKey, (u32, u32)>,
}

impl Request {
    pub fn withdrawals(after: u64) -> Self {
        Self::Withdrawals { after, shows_notes: Some(()) }
    }

    pub fn withdrawal(number: u64) -> Self {
        Self::Withdrawal { number, shows_notes: Some(()) }
    }

    /// The member that may ask for it.
    pub(crate) fn member(&self) -> Option<PublicKey> {
        if let Self::References { account, .. } | Self::DayStatement { account, .. } = self {
            Some(*account)
        } else {
            None
        }
    }

    /// Whether somebody outside Tallow acts on it.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Confirm { .. } | Self::Fail { .. } | Self::Close(_) | Self::SetName(..))
    }
}

impl Office {
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Name(key, name) => {
                self.names.remove(&key).map(|old| self.by_name.remove(&old.as_str().to_lowercase()));
                self.names.extend(name.map(|name| (key, name)));
                self.by_name.extend(name.map(|name| (name.as_str().to_lowercase(), key)));
            }
            Record::Withdrawals(count) => self.withdrawals = count,
            Record::Restored(last) => self.restored = last,
            Record::Pending(first, last) => {
                self.withdrawals = self.withdrawals.max(last);
                let before = self.pending.last_key_value().filter(|(_, end)| **end + 1 == first);
                self.pending.insert(before.map_or(first, |(start, _)| *start), last);
            }
            Record::Settled(number) => {
                let (&first, &last) = self.pending.range(..=number).next_back().expect("it was pending");
                self.pending.remove(&first);
                self.pending.extend(
                    [(first, number - 1), (number + 1, last)].into_iter().filter(|(from, to)| from <= to),
                );
            }
            Record::Owed(asset, Total::ZERO) => _ = self.owed.remove(&asset),
            Record::Owed(asset, amount) => _ = self.owed.insert(asset, amount),
            Record::Closed(number, day) => self.last_day = Some((number, day)),
            Record::BackedUp(day) => self.backed_up_day = Some(day),
            Record::Decimals(asset, decimals) => _ = self.decimals.insert(asset, decimals),
            Record::Cut(key, day, count) => _ = self.cuts.insert(key, (day, count)),
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record> {
        (self.names.iter().map(|(key, name)| Record::Name(*key, Some(*name))))
            .chain((self.withdrawals > 0).then_some(Record::Withdrawals(self.withdrawals)))
            .chain((self.restored > 0).then_some(Record::Restored(self.restored)))
            .chain(self.pending.iter().map(|(first, last)| Record::Pending(*first, *last)))
            .chain(self.owed.iter().map(|(asset, amount)| Record::Owed(*asset, *amount)))
            .chain(self.last_day.map(|(number, day)| Record::Closed(number, day)))
            .chain(self.backed_up_day.map(Record::BackedUp))
            .chain(self.decimals.iter().map(|(asset, decimals)| Record::Decimals(*asset, *decimals)))
            .chain(self.cuts.iter().map(|(key, (day, count))| Record::Cut(*key, *day, *count)))
    }
}

impl Hub {
    pub(crate) fn serve_office(&mut self, cx: &mut Context<'_>, request: Request) -> Result<Reply, Refusal> {
        let withdrawal = |it: Withdrawal| Reply::Withdrawal(it.into());
        Ok(match request {
            Request::References { account, after } => Reply::References(self.references(cx, account, after)),
            Request::DayStatement { account, day, page } => {
                Reply::DayStatement(self.day_statement(cx, account, day, page)?.into())
            }
            Request::Members { after } => Reply::Members(self.members(after)),
            Request::Member(name) => Reply::Member(self.member_named(name)?),
            Request::SetName(key, name) => Reply::Member(self.set_name(cx, key, name)?),
            Request::Rename { .. } => {
                return Err(Refusal::Forbidden("that takes an operator's token".into()));
            }
            Request::NoteReference(reference) => {
                references::note(cx, &reference);
                Reply::Done
            }
            Request::Withdrawals { after, shows_notes } => {
                let page = self.withdrawals(cx, after);
                page.withdrawals.iter().try_for_each(|it| it.check_shown(shows_notes))?;
                Reply::Withdrawals(page)
            }
            Request::Withdrawal { number, shows_notes } => {
                let found = self.withdrawal(cx, number)?;
                found.check_shown(shows_notes)?;
                withdrawal(found)
            }
            Request::Confirm { number, reference } => withdrawal(self.confirm(cx, number, reference)?),
            Request::Fail { number, reason, came_back } => {
                withdrawal(self.fail(cx, number, reason, came_back)?)
            }
            Request::Days { from } => Reply::Days(self.days(cx, from)),
            Request::Close(day) => Reply::Day(self.close(cx, day)?),
        })
    }

    pub(crate) fn record(&mut self, cx: &mut Context<'_>, record: Record) {
        records::append_office(cx, record);
        self.ledger.office.apply(record);
    }
}
